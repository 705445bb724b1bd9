package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const gatewayDelay = 20 * time.Millisecond

// raceBucketRequest sends request through a slow gateway, once for each of its round trips, and runs interrupt on the control
// leader during that one. interrupt returns once its change has committed. The result of isApplied must not change after that.
func (f *fixture) raceBucketRequest(request simcluster.Request, isApplied func(*cluster.Bucket) bool, interrupt func(leader *machine, name, keyID string)) {
	leader := f.waitForLeader(cluster.ControlGroup)
	gateway := excludeMachines(f.ListMachines(), leader)[0]
	f.Network.SetConditions(transporttest.Conditions{Delay: gatewayDelay}, gateway.Name)
	query := request.Target
	for round := 0; ; round++ {
		require.Less(f.t, round, 100, "the request never precedes the interruption")
		name := fmt.Sprint("bucket", round)
		if request.Method != http.MethodPut || query != "" {
			requireAdminCall(f.t, leader, adminapi.CreateBucket, adminapi.Bucket{Name: name})
		}
		request.Target, request.Key = "/"+name+query, requireAdminCall(f.t, leader, adminapi.CreateKey, adminapi.Key{CanConfigure: true})
		statuses := make(chan int, 1)
		go func() {
			response, err := gateway.SendS3Request(f.t.Context(), request)
			assert.NoError(f.t, err)
			statuses <- response.Status
		}()
		time.Sleep(time.Duration(round) * gatewayDelay / 2)
		interrupt(leader, name, request.Key.AccessKey)
		wasApplied := isApplied(f.syncMap(leader).Buckets[name])
		status := <-statuses
		require.Equal(f.t, wasApplied, isApplied(f.syncMap(leader).Buckets[name]), "round %d has status %d", round, status)
		if wasApplied {
			require.Positive(f.t, round)
			return
		}
		require.Equal(f.t, http.StatusForbidden, status, "round %d", round)
	}
}

func (f *fixture) syncMap(m *machine) *cluster.Map {
	current, err := m.GetNode().Control.SyncMap(f.t.Context())
	require.NoError(f.t, err)
	return current
}

// runUntilCommitted starts change, and returns once the map of leader satisfies isCommitted, without waiting for the other nodes.
func (f *fixture) runUntilCommitted(leader *machine, change func(), isCommitted func(*cluster.Map) bool) {
	go change()
	for !isCommitted(f.syncMap(leader)) {
		time.Sleep(time.Millisecond)
	}
}

func TestKeyThatIsRevokedDuringABucketCallChangesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		request   simcluster.Request
		isApplied func(*cluster.Bucket) bool
	}{
		"create": {simcluster.Request{Method: http.MethodPut}, func(bucket *cluster.Bucket) bool { return bucket != nil }},
		"update": {simcluster.Request{Method: http.MethodPut, Target: "?acl", Header: http.Header{"X-Amz-Acl": {"public-read"}}}, (*cluster.Bucket).IsListable},
		"delete": {simcluster.Request{Method: http.MethodDelete}, func(bucket *cluster.Bucket) bool { return bucket == nil }},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				f.raceBucketRequest(test.request, test.isApplied, func(leader *machine, _, keyID string) {
					f.runUntilCommitted(leader, func() { _, _ = leader.GetNode().Control.RevokeAccessKey(t.Context(), keyID) },
						func(m *cluster.Map) bool { return m.AccessKeys[keyID] == nil })
				})
			})
		})
	}
}

func TestDeletionDoesNotBeginAfterAPolicyHasDeniedIt(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		hasBegun := func(bucket *cluster.Bucket) bool { return bucket == nil || bucket.DeletionAttempt != 0 }
		f.raceBucketRequest(simcluster.Request{Method: http.MethodDelete}, hasBegun, func(leader *machine, name, _ string) {
			document := `{"Statement":[{"Effect":"Deny","Principal":"*","Action":"s3:DeleteBucket","Resource":"arn:aws:s3:::` + name + `"}]}`
			f.runUntilCommitted(leader, func() {
				_, _ = leader.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/" + name + "?policy", Body: []byte(document)})
			}, func(m *cluster.Map) bool { return m.Buckets[name] == nil || m.Buckets[name].Policy != "" })
		})
	})
}

func TestWrongClockDatesNoBucketAndNoKey(t *testing.T) {
	for _, offset := range []time.Duration{-365 * 24 * time.Hour, 365 * 24 * time.Hour} {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			for index, m := range f.ListMachines() {
				setClockOffsets(offset, m)
				time.Sleep(clockSampleDelay)
				bucket, err := m.GetNode().Control.CreateBucket(t.Context(), &object.BucketRequest{}, cluster.Bucket{Name: fmt.Sprint("bucket", index)})
				require.NoError(t, err)
				key, err := m.GetNode().Control.CreateAccessKey(t.Context(), cluster.AccessKey{})
				require.NoError(t, err)
				for _, unixMilli := range []int64{bucket.CreatedUnixMilli, f.syncMap(m).Buckets[bucket.Name].CreatedUnixMilli, key.CreatedUnixMilli} {
					require.WithinDuration(t, time.Now(), time.UnixMilli(unixMilli), 5*time.Second)
				}
				setClockOffsets(0, m)
				time.Sleep(clockSampleDelay)
			}
		})
	}
}
