package process

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/kavrel/kavrel/internal/localcluster"
)

// checkRetries sends the first attempt of some calls to one node, a newer write, and a second attempt to the other node.
// No call may take effect twice. The calls' records also enter the next comparison of the replicas.
func (a *archive) checkRetries(bucket string, nodes [2]*localcluster.Node) error {
	a.node = nodes[0]
	a.put(bucket, "")
	target, callCount := bucket+"/key", 0
	for _, client := range []struct {
		userAgent string
		// isReplay makes the second attempt a proxy's copy of the first.
		isReplay bool
		// mayBeRefused means that the client's invocation IDs can repeat, so its retry may get 503.
		mayBeRefused bool
	}{{"Botocore/1", false, false}, {"Botocore/1", true, false}, {"aws-sdk-cpp/1", false, true}} {
		for method, status := range map[string]int{http.MethodPut: http.StatusOK, http.MethodDelete: http.StatusNoContent} {
			for firstIndex := range nodes {
				callCount++
				headers := []string{"User-Agent: " + client.userAgent, fmt.Sprint("Amz-Sdk-Invocation-Id: ", callCount), "Amz-Sdk-Request: attempt=1"}
				if client.isReplay {
					headers = append(headers, fmt.Sprint("X-Kavrel-Proxy-Request-Id: ", callCount))
				}
				a.node = nodes[firstIndex]
				a.sendAs(a.root, status, method, target, nil, headers...)
				if a.put(target, "newer"); a.err != nil {
					return a.err
				}
				if a.node = nodes[1-firstIndex]; !client.isReplay {
					headers = append(slices.Clone(headers), "Amz-Sdk-Request: attempt=2")
				}
				second, err := a.roundTrip(a.root, method, target, nil, headers)
				stored := a.getAs(a.root, http.StatusOK, target)
				isAnswerRight := second.status == status || client.mayBeRefused && second.status == http.StatusServiceUnavailable
				if err != nil || a.err != nil || !isAnswerRight || string(stored.body) != "newer" {
					return errors.Join(err, a.err, fmt.Errorf("second attempt of %s %q on %s: status %d, and then the object %q, expected \"newer\"",
						method, headers, a.node.Name, second.status, stored.body))
				}
			}
		}
	}
	return nil
}
