package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestExpiryThatALeaderChangeInterruptsIsPlannedAgain(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		// The preferred leader takes over from the first one meanwhile.
		time.Sleep(time.Minute)
		preferred, first, second := f.getShardMachines()
		// The next scans of these two are due in an hour.
		for _, m := range []*machine{first, second} {
			f.startLifecycleScan(m)
		}
		f.configureBucket(first, "lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>"+
			"<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>")
		for delay := time.Duration(0); delay < 10*time.Millisecond; delay += time.Millisecond / 2 {
			preferred.Stop()
			f.putObject(first, "key", objectSize)
			f.Network.Isolate(preferred.Name)
			f.startMachines(preferred)
			// After its first tick, the replica plans as soon as it leads.
			time.Sleep(4 * time.Second)
			f.Network.Reconnect(preferred.Name)
			group := preferred.GetNode().Host.GetGroup(onlyShard)
			for status := group.GetStatus(); !status.IsLeader; status = group.GetStatus() {
				select {
				case <-status.Changed:
				case <-time.After(time.Minute):
					t.Fatalf("%s does not lead the shard again", preferred)
				}
			}
			time.Sleep(delay)
			group.TransferLeadership(first.GetNode().Host.GetGroup(onlyShard).GetStatus().ID)
			time.Sleep(time.Minute)
			f.requireStatus(http.StatusNotFound, first, http.MethodGet, "key", nil)
		}
	})
}
