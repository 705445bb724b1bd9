package scenarios

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueWebhookThatRefusesEveryEventGetsItsBacklogInEachPass(t *testing.T) {
	const eventCount, duration = 100, 30 * time.Second
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		receiver := f.AddReceiver("receiver")
		f.subscribeReceivers(receiver)
		var requestCount atomic.Int64
		receiver.SetStatus(func(simcluster.Notification) int {
			requestCount.Add(1)
			return http.StatusBadRequest
		})
		f.putObjects(f.GetMachine(0), eventCount)
		time.Sleep(time.Minute)
		require.Positive(t, requestCount.Swap(0))
		time.Sleep(duration)
		if count := requestCount.Load(); count > eventCount {
			violation = fmt.Errorf("after a minute of refusals, the webhook got %d requests in %s, expected at most one for each of %d events", count, duration, eventCount)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
