package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The gateway accepts each request while it is cut off, and reaches the other nodes only after the key has ended.
func TestEndedKeyHasNoEffectThroughAGatewayThatAcceptedIt(t *testing.T) {
	const keyLifetime = time.Minute
	for _, isRevoked := range []bool{true, false} {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			leader, gateway, _ := f.getShardMachines()
			f.putObject(leader, "key", objectSize)
			expiry := time.Now().Add(keyLifetime)
			key := requireAdminCall(t, leader, adminapi.CreateKey, adminapi.Key{CanConfigure: true, ExpiresUnixMilli: expiry.UnixMilli()})
			requests := []simcluster.Request{
				{Method: http.MethodPut, Target: "key", Body: makeBody(objectSize)},
				{Method: http.MethodDelete, Target: "key"},
				{Method: http.MethodPost, Target: "?delete", Body: []byte("<Delete><Object><Key>key</Key></Object></Delete>")},
				{Method: http.MethodPut, Target: "?acl", Header: http.Header{"X-Amz-Acl": {"public-read"}}},
			}
			f.Partition(gateway)
			f.waitUntil("another node leads the control group", keyLifetime/2, func() bool {
				leader := f.FindLeader(cluster.ControlGroup)
				return leader != nil && leader != gateway
			})
			if isRevoked {
				requireAdminCall(t, leader, adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: key.AccessKey})
				for _, target := range []string{"key", "?list-type=2", "?acl"} {
					requests = append(requests, simcluster.Request{Method: http.MethodGet, Target: target})
				}
			} else {
				time.Sleep(time.Until(expiry) - 100*time.Millisecond)
			}
			time.AfterFunc(200*time.Millisecond, f.Network.Heal)
			statuses := async.Map(requests, func(request simcluster.Request) int {
				request.Target, request.Key = "/"+bucketName+"/"+request.Target, key
				if response, err := gateway.SendS3Request(t.Context(), request); err == nil {
					return response.Status
				}
				return 0
			})
			require.Subset(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, statuses)
			require.Contains(t, statuses, http.StatusForbidden)
			f.requireObjects(leader)
			require.False(t, f.GetMap().Buckets[bucketName].IsListable())
		})
	}
}
