package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestTransitionBesideClientsWaitsForTheSlowStart(t *testing.T) {
	const chunkSize, gaugeName = 256 << 10, "kavrel_pace_admitted_bytes_per_second"
	runCodingScenario(t, simcluster.Config{NodeCount: 5, ChunkSize: chunkSize}, 5, "3+2", func(t *testing.T, f *fixture) {
		initialRate := f.sumMetric(gaugeName)
		f.putCodedObject("coded", 12*chunkSize)
		for startTime := time.Now(); len(f.listStripes()) < 4; time.Sleep(time.Second) {
			require.Less(t, time.Since(startTime), codingTimeout)
			f.putObjects(f.GetMachine(0), 1)
		}
		require.Greater(t, f.sumMetric(gaugeName), initialRate, "the rate grows only while a stripe waits")
		f.requireStripesHealed()
	})
}

func TestOnlyUrgentDecodesSkipTheSlowStart(t *testing.T) {
	const chunkSize, gaugeName = 256 << 10, "kavrel_pace_admitted_bytes_per_second"
	runCodingScenario(t, simcluster.Config{NodeCount: 5, ChunkSize: chunkSize}, 5, "3+2", func(t *testing.T, f *fixture) {
		f.putCodedObjects(1, 3*chunkSize)
		decoding, decoder := f.describeRebuild(), f.listHolders()[1].GetNode()
		for _, priority := range []fragments.Priority{1, 2} {
			decoding.Priority = priority
			decoder.Repair.Pacer.RecordLatency(pace.Commit, time.Millisecond)
			initialRate := f.sumMetric(gaugeName)
			var calls errgroup.Group
			for range 8 {
				calls.Go(func() error {
					_, bodies, err := fragments.DecodeMethod.CallWithBodies(t.Context(), decoder.Endpoint, decoder.Endpoint.Node(), &decoding.DecodeRequest)
					buffer.ReleaseAll(bodies)
					return err
				})
			}
			require.NoError(t, calls.Wait())
			// The rate grows only while a decode waits.
			require.Equal(t, !priority.IsUrgent(), f.sumMetric(gaugeName) > initialRate, "priority=%d", priority)
		}
	})
}

func TestTransitionYieldsToARebuild(t *testing.T) {
	const chunkSize, bytesPerSecond, replicatedCount, queuedCount = 64 << 10, 128 << 10, 75, 225
	for _, loss := range []string{"node", "bodies"} {
		t.Run(loss, func(t *testing.T) {
			runCodingScenario(t, simcluster.Config{NodeCount: 7, ChunkSize: chunkSize}, 7, "", func(t *testing.T, f *fixture) {
				leader, lost, _ := f.getShardMachines()
				f.putObject(leader, "replicated", replicatedCount*chunkSize)
				f.putCodedObject("queued", queuedCount*chunkSize)
				f.requireHealed()
				requireAdminCall(t, leader, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(bytesPerSecond)), ErasureCode: new("2+2")})
				f.waitUntil("the coding runs", time.Minute, func() bool { return len(f.listStripes()) > 0 })
				if loss == "node" {
					lost.Kill()
					requireAdminCall(t, leader, adminapi.RemoveNode, adminapi.RemoveRequest{Node: lost.Name})
				} else {
					f.wipeBodies(lost)
				}
				startTime, initialCount := time.Now(), len(f.listStripes())
				require.NoError(t, f.WaitHealed(healTimeout))
				healedCount := len(f.listStripes())
				t.Logf("%d stripes in %s", healedCount-initialCount, time.Since(startTime))
				// Two voters send the bodies, and the handshake reserve and the burst take 5/16 of this cap.
				require.Less(t, time.Since(startTime).Seconds(), 1.25*(replicatedCount+queuedCount)*chunkSize/(2*bytesPerSecond*11/16))
				require.Greater(t, healedCount, initialCount+1, "coding continues")
				require.Less(t, healedCount, initialCount+15)
				f.waitUntil("the coding has its full rate", 30*time.Second, func() bool { return len(f.listStripes()) > healedCount+5 })
			})
		})
	}
}
