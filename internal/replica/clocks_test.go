package replica

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

const year = 365 * 24 * time.Hour

// clockFixture has the samples that node 1 takes of nodes 2 and 3. time.Now is node 1's clock.
type clockFixture struct {
	*transporttest.Cluster
	clocks *peerClocks
	// leadNanos is how far node 1 is ahead of the true time, which its peers have.
	leadNanos atomic.Int64
}

func newClockFixture(t *testing.T) *clockFixture {
	f := &clockFixture{Cluster: transporttest.NewCluster(t, 3)}
	clusterMap := *f.Maps.GetMap()
	clusterMap.ClusterVersion = cluster.Version3
	f.Maps.SetMap(&clusterMap)
	f.clocks = newPeerClocks(f.Endpoints[0], f.Maps, nil)
	for _, endpoint := range f.Endpoints[1:] {
		readClock.Handle(endpoint, f.handleReadClock)
		f.clocks.sampleClock(t.Context(), endpoint.Node())
	}
	return f
}

func (f *clockFixture) handleReadClock(context.Context, cluster.NodeID, *peer.Empty) (*int64, error) {
	return new(time.Now().Add(-time.Duration(f.leadNanos.Load())).UnixMicro()), nil
}

// advanceLocalClocks moves node 1's wall and monotonic clocks ahead by jump. Node 3 is down afterwards.
func (f *clockFixture) advanceLocalClocks(t *testing.T, jump time.Duration) {
	for _, endpoint := range f.Endpoints {
		require.NoError(t, endpoint.Close())
	}
	time.Sleep(jump)
	f.leadNanos.Add(int64(jump))
	readClock.Handle(f.RestartNode(t, 1), f.handleReadClock)
	f.clocks.endpoint = f.RestartNode(t, 0)
}

func TestClockOutsideTheSupportedRangeTakesNoSample(t *testing.T) {
	for jump, isSupported := range map[time.Duration]bool{150 * year: true, 160 * year: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newClockFixture(t)
			f.advanceLocalClocks(t, jump)
			f.clocks.sampleClock(t.Context(), 2)
			require.Equal(t, isSupported, time.Since(f.clocks.samples[2].sendTime) < jump)
		})
	}
}

func TestJumpOfBothClocksPostdatesNothing(t *testing.T) {
	for _, isAbsenceKnown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, membership := newClockFixture(t), cluster.NewMembership([]cluster.NodeID{1, 2, 3})
			f.advanceLocalClocks(t, year)
			f.clocks.sampleClock(t.Context(), 2)
			if isAbsenceKnown {
				f.clocks.sampleClock(t.Context(), 3)
			}
			result, _ := computeShardTime(membership, membership.Voters[0], time.Now(), f.clocks.samples, time.Time{}, time.Now())
			require.True(t, result.isAmbiguous)
		})
	}
}

func TestNodeWithoutARecentSampleRelaysNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newClockFixture(t)
		_, err := f.clocks.handleRelayClock(t.Context(), 2, new(cluster.NodeID(3)))
		require.NoError(t, err)
		f.advanceLocalClocks(t, year)
		_, err = f.clocks.handleRelayClock(t.Context(), 2, new(cluster.NodeID(3)))
		require.Error(t, err)
	})
}

func TestSmallJumpsOfBothClocksDoNotAddUpWhileAVoterIsDown(t *testing.T) {
	for _, jump := range []time.Duration{2 * time.Second, 20 * time.Second, 29 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f, membership := newClockFixture(t), cluster.NewMembership([]cluster.NodeID{1, 2, 3})
			for range 200 * time.Second / jump {
				f.advanceLocalClocks(t, jump)
				f.clocks.sampleClock(t.Context(), 2)
				f.clocks.sampleClock(t.Context(), 3)
				result, isKnown := computeShardTime(membership, membership.Voters[0], time.Now(), f.clocks.samples, time.Time{}, time.Now())
				require.True(t, isKnown)
				if !result.isAmbiguous {
					require.LessOrEqual(t, time.Until(result.latest)+time.Duration(f.leadNanos.Load()), maxClockDisagreement)
				}
			}
		})
	}
}

func TestStepsOfAPeerThatCancelOutKeepTheSampleOfAnAbsentVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newClockFixture(t)
		f.advanceLocalClocks(t, 0)
		for index := range int64(100) {
			time.Sleep(clockSampleInterval)
			f.leadNanos.Store(index % 2 * int64(2*time.Second))
			f.clocks.sampleClock(t.Context(), 2)
			f.clocks.sampleClock(t.Context(), 3)
		}
		require.NotZero(t, f.clocks.samples[3].reading)
	})
}

func TestGainDuringAnAbsenceDiscardsSamplesOnlyIfTheLocalClockCanHaveCausedIt(t *testing.T) {
	for name, test := range map[string]struct {
		absence, peerLag, localJump time.Duration
		isSampleKept                bool
	}{
		"the peer's clock stood still":       {absence: 75 * time.Second, peerLag: 70 * time.Second, isSampleKept: true},
		"the local clock jumped":             {absence: 20 * time.Second, localJump: 70 * time.Second},
		"either clock may have a wrong rate": {absence: 700 * time.Second, peerLag: 70 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, membership := newClockFixture(t), cluster.NewMembership([]cluster.NodeID{1, 2, 3})
			for _, jump := range []time.Duration{test.localJump, 0} {
				for _, endpoint := range f.Endpoints[1:] {
					require.NoError(t, endpoint.Close())
				}
				ctx, cancel := context.WithTimeout(t.Context(), test.absence/2)
				f.clocks.runSampler(ctx, func() map[cluster.NodeID]bool { return map[cluster.NodeID]bool{2: true, 3: true} })
				cancel()
				f.advanceLocalClocks(t, jump)
			}
			f.leadNanos.Add(int64(test.peerLag))
			f.clocks.sampleClock(t.Context(), 2)
			result, isKnown := computeShardTime(membership, membership.Voters[0], time.Now(), f.clocks.samples, time.Time{}, time.Now())
			require.True(t, isKnown, name)
			require.Equal(t, test.isSampleKept, !result.isAmbiguous, name)
		})
	}
}

func TestFollowerWhoseClocksStoodStillBackdatesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, membership := newClockFixture(t), cluster.NewMembership([]cluster.NodeID{1, 2, 3})
		for range 6 {
			// Here node 1 has the true time. Node 2's sample of node 3 lags as much as its own clock.
			f.advanceLocalClocks(t, 20*time.Second)
			relayClock.Handle(f.Endpoints[1], func(ctx context.Context, from cluster.NodeID, _ *cluster.NodeID) (*int64, error) {
				return f.handleReadClock(ctx, from, nil)
			})
			f.clocks.sampleClock(t.Context(), 2)
			f.clocks.sampleClock(t.Context(), 3)
			result, isKnown := computeShardTime(membership, membership.Voters[0], time.Now(), f.clocks.samples, time.Time{}, time.Now())
			require.True(t, isKnown)
			require.Zero(t, time.Since(result.latest))
		}
	})
}
