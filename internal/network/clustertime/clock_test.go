package clustertime

import (
	"context"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

const year = 365 * 24 * time.Hour

// fixture has the Clock of the first node. time.Now is that node's monotonic clock.
type fixture struct {
	*transporttest.Cluster
	t     *testing.T
	clock *Clock
	// offsetNanos has, for each node, how far its wall clock is ahead of time.Now.
	offsetNanos  []atomic.Int64
	requestCount atomic.Int64
}

// runFixture starts one node for each letter of zones, which names its zone.
func runFixture(t *testing.T, zones string, test func(f *fixture)) {
	t.Run(zones, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{Cluster: transporttest.NewCluster(t, len(zones)), t: t, offsetNanos: make([]atomic.Int64, len(zones))}
			for index, endpoint := range f.Endpoints {
				f.changeNode(index, func(node *cluster.Node) { node.Zone = zones[index : index+1] })
				if index > 0 {
					readClock.Handle(endpoint, func(context.Context, cluster.NodeID, *peer.Empty) (*int64, error) {
						f.requestCount.Add(1)
						return new(f.readClock(index).UnixMicro()), nil
					})
				}
			}
			f.clock = Start(f.Endpoints[0], f.Maps, func() time.Time { return f.readClock(0) })
			defer f.clock.Close()
			test(f)
		})
	})
}

func (f *fixture) readClock(index int) time.Time {
	return time.Now().Add(time.Duration(f.offsetNanos[index].Load()))
}

func (f *fixture) setOffset(offset time.Duration, indexes ...int) {
	for _, index := range indexes {
		f.offsetNanos[index].Store(int64(offset))
	}
}

func (f *fixture) changeNode(index int, change func(*cluster.Node)) {
	clusterMap := *f.Maps.GetMap()
	node := *clusterMap.Nodes[f.Endpoints[index].Node()]
	change(&node)
	clusterMap.Nodes = maps.Clone(clusterMap.Nodes)
	clusterMap.Nodes[node.ID] = &node
	f.Maps.SetMap(&clusterMap)
}

func (f *fixture) waitForTime(since time.Time, voters ...cluster.NodeID) cluster.TimeInterval {
	f.t.Helper()
	now, err := f.clock.waitForTally(f.t.Context(), nil, since)
	if len(voters) > 0 {
		now, err = f.clock.WaitForGroupTime(f.t.Context(), cluster.NewMembership(voters), since)
	}
	require.NoError(f.t, err)
	return now
}

func (f *fixture) requireTime(offset time.Duration, now cluster.TimeInterval) {
	f.t.Helper()
	require.WithinDuration(f.t, time.Now().Add(offset), now.Earliest, 10*time.Millisecond)
	require.WithinDuration(f.t, time.Now().Add(offset), now.Latest, 10*time.Millisecond)
}

func TestStartingPeersConfirmNoClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 3)
		clock := Start(c.Endpoints[0], c.Maps, nil)
		defer clock.Close()
		_, err := clock.WaitForTime(t.Context())
		require.ErrorIs(t, err, object.ErrServiceUnavailable)
	})
}

func TestNodeWithoutAMapHoldsACallerOnlyBriefly(t *testing.T) {
	runFixture(t, "abc", func(f *fixture) {
		clusterMap, startTime := f.Maps.GetMap(), time.Now()
		f.Maps.SetMap(nil)
		_, err := f.clock.WaitForTime(f.t.Context())
		require.ErrorContains(f.t, err, "has not joined")
		require.ErrorIs(f.t, err, object.ErrServiceUnavailable)
		require.Less(f.t, time.Since(startTime), 300*time.Millisecond, "simulated time")

		time.AfterFunc(joinTimeout/2, func() { f.Maps.SetMap(clusterMap) })
		now, err := f.clock.WaitForTime(f.t.Context())
		require.NoError(f.t, err)
		f.requireTime(0, now)
	})
}

func TestOneFastPeerThatTheMapHasAsDownSetsNoClock(t *testing.T) {
	runFixture(t, "ab", func(f *fixture) {
		f.setOffset(time.Hour, 1)
		f.changeNode(1, func(node *cluster.Node) { node.IsDown = true })
		require.True(f.t, f.waitForTime(time.Time{}).IsAmbiguous())
		f.Hosts[1].Crash()
		time.Sleep(time.Millisecond)
		f.requireTime(0, f.waitForTime(time.Now()))
		_, err := f.clock.WaitForGroupTime(f.t.Context(), cluster.NewMembership([]cluster.NodeID{1, 2}), time.Now())
		require.Error(f.t, err, "a leader without a quorum")
	})
}

func TestTimeFollowsAMajorityOfZones(t *testing.T) {
	for zones, wrongIndexes := range map[string][]int{
		"abcb": {1, 3}, "abbbcacac": {1, 2, 3}, "aaabcbcbc": {0, 1, 2}, "abb": {0}, "abcdef": {0, 1},
	} {
		for _, offset := range []time.Duration{-year, year} {
			runFixture(t, zones, func(f *fixture) {
				f.setOffset(offset, wrongIndexes...)
				f.requireTime(0, f.waitForTime(time.Time{}))
				for _, index := range wrongIndexes {
					if index > 0 {
						f.Hosts[index].Crash()
						time.Sleep(time.Minute)
						f.requireTime(0, f.waitForTime(time.Time{}))
					}
				}
			})
		}
	}
}

// The third node is down, and this process has never read its clock.
func TestFourthNodeDecidesBetweenTwoClocks(t *testing.T) {
	for zones, wrongIndexes := range map[string][]int{"abcd": {0, 1, 3}, "aaaa": {0, 1, 3}, "abca": {0, 3}, "abcb": {1, 3}} {
		for _, wrongIndex := range wrongIndexes {
			for _, offset := range []time.Duration{-70 * time.Second, year} {
				runFixture(t, zones, func(f *fixture) {
					f.Hosts[2].Crash()
					f.setOffset(offset, wrongIndex)
					f.requireTime(0, f.waitForTime(time.Time{}, 1, 2, 3))
				})
			}
		}
	}
}

// If both clocks of this machine stand still, all other clocks seem to step ahead. If both jump, those seem to step back.
func TestStepsOfBothLocalClocksMisdateNothingWhileAVoterIsDown(t *testing.T) {
	for _, step := range []time.Duration{2 * time.Second, 20 * time.Second, -2 * time.Second, -29 * time.Second} {
		for _, zones := range []string{"abc", "abcd"} {
			runFixture(t, zones, func(f *fixture) {
				f.waitForTime(time.Time{})
				f.Hosts[2].Crash()
				for lead := step; lead.Abs() < 200*time.Second; lead += step {
					time.Sleep(time.Second)
					for index := 1; index < len(zones); index++ {
						f.setOffset(lead, index)
					}
					now, trueTime := f.waitForTime(time.Now(), 1, 2, 3), f.readClock(1)
					require.WithinRange(f.t, trueTime, now.Earliest, now.Latest)
					require.Equal(f.t, len(zones) == 3 && lead.Abs() > cluster.MaxClockDisagreement, now.IsAmbiguous(), "lead %v", lead)
				}
			})
		}
	}
}

func TestOtherNodesAloneNeverSetTheTimeOfAGroup(t *testing.T) {
	runFixture(t, "abcdef", func(f *fixture) {
		f.setOffset(year, 1, 2, 3)
		f.requireTime(0, f.waitForTime(time.Time{}, 1, 5, 6))
		f.Hosts[5].Crash()
		f.setOffset(-year, 4)
		time.Sleep(time.Millisecond)
		require.True(f.t, f.waitForTime(time.Now(), 1, 5, 6).IsAmbiguous())
	})
}

func TestSuspendThatTheWallClockShowsDiscardsTheSamples(t *testing.T) {
	runFixture(t, "abc", func(f *fixture) {
		f.waitForTime(time.Time{})
		f.setOffset(24*time.Hour, 0, 1, 2)
		f.requireTime(24*time.Hour, f.waitForTime(time.Time{}))
	})
}

func TestQuorumHasATimeWhateverElseIsUnreachable(t *testing.T) {
	for _, zones := range []string{"abcabcabcabb", "abcabcabcaba"} {
		runFixture(t, zones, func(f *fixture) {
			for _, host := range f.Hosts[1:11] {
				host.Crash()
			}
			f.requireTime(0, f.waitForTime(time.Time{}, 1, 3, 12))
		})
	}
}

func TestRequestsFollowThePeriodAndNotTheCallers(t *testing.T) {
	runFixture(t, "abcdefabcdef", func(f *fixture) {
		// The calls end before the round that starts after exactly one minute.
		for index := range 600 {
			time.Sleep(time.Duration(min(index, 1)) * 100 * time.Millisecond)
			f.waitForTime(time.Time{}, 1, 7, 12)
		}
		require.EqualValues(f.t, (peerCount+2)*int(time.Minute/sampleInterval), f.requestCount.Load())
	})
}

func TestClockOutsideTheSupportedRangeTakesNoSample(t *testing.T) {
	for jump, isSupported := range map[time.Duration]bool{150 * year: true, 160 * year: false} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(jump)
			c := transporttest.NewCluster(t, 2)
			other, clock := Start(c.Endpoints[1], c.Maps, nil), Start(c.Endpoints[0], c.Maps, nil)
			defer other.Close()
			defer clock.Close()
			_, err := clock.WaitForTime(t.Context())
			require.Equal(t, isSupported, err == nil)
		})
	}
}
