package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func (f *fixture) setLogSyncs(durations ...time.Duration) {
	for index, duration := range durations {
		f.Endpoints[index].SetLogHooks(transport.LogHooks{MeasureSync: func() time.Duration { return duration }, OnSlowNode: func(cluster.NodeID) {}})
	}
}

func TestLogSyncIsComparedWithThoseOfPeersAndOfTheObserver(t *testing.T) {
	const fast, slow = time.Millisecond, 200 * time.Millisecond
	for _, test := range []struct {
		logSyncs []time.Duration
		isSlow   bool
	}{
		{[]time.Duration{fast, slow, fast, fast, fast}, true},
		{[]time.Duration{fast, slow, slow, fast, fast}, true},
		{[]time.Duration{fast, slow, slow, slow, fast}, false},
		{[]time.Duration{slow, slow, fast, fast, fast}, false},
		{[]time.Duration{0, transport.MinSlowDelay, 0, 0, 0}, false},
		{[]time.Duration{fast, slow}, false},
	} {
		runSimulation(t, len(test.logSyncs), func(t *testing.T, f *fixture) {
			f.setLogSyncs(test.logSyncs...)
			f.client.ExamineNode(serverID)
			time.Sleep(2 * time.Second)
			require.Equal(t, test.isSlow, f.client.IsSlow(serverID), "log syncs %v", test.logSyncs)
		})
	}
}

func TestExaminationCostDoesNotGrowWithTheCluster(t *testing.T) {
	runSimulation(t, 100, func(t *testing.T, f *fixture) {
		f.client.ExamineNode(50)
		f.client.ExamineNode(999)
		time.Sleep(time.Minute)
		require.Equal(t, 5, f.getMetric(0, "kavrel_peer_delay_probes_total"))
	})
}

func TestQueueThatMovesBetweenSaturatedNodesIsNotSlowness(t *testing.T) {
	runSimulation(t, 5, func(t *testing.T, f *fixture) {
		examineFor := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				f.client.ExamineNode(serverID)
			}
		}
		const queueDelay = 25 * time.Millisecond
		for range 5 {
			f.setLogSyncs(queueDelay, queueDelay, queueDelay, queueDelay, queueDelay)
			examineFor(time.Second)
			f.setLogSyncs(0, 5*queueDelay, 0, 0, 0)
			examineFor(2 * time.Second)
		}
		require.False(t, f.client.IsSlow(serverID))
		examineFor(5 * time.Second)
		require.True(t, f.client.IsSlow(serverID), "the queue stays on one node")
	})
}

func TestShortPauseIsNotSlowness(t *testing.T) {
	runSimulation(t, 5, func(t *testing.T, f *fixture) {
		for range 10 {
			f.Network.Isolate(serverHost)
			f.client.ExamineNode(serverID)
			time.Sleep(290 * time.Millisecond)
			f.Network.Heal()
			time.Sleep(time.Second)
		}
		require.Zero(t, f.getMetric(0, "kavrel_peer_slow_verdicts_total"))
	})
}

func TestSilenceMustOutlastTheQueueAllowanceOfTheReferences(t *testing.T) {
	const allowance = 2 * time.Second
	for _, test := range []struct {
		isAllowanceShared, isSlow bool
		silence                   time.Duration
	}{
		{isAllowanceShared: true, silence: allowance},
		{isAllowanceShared: true, silence: allowance + time.Second, isSlow: true},
		{silence: time.Second, isSlow: true},
	} {
		runSimulation(t, 5, func(t *testing.T, f *fixture) {
			f.client.SetLogHooks(transport.LogHooks{
				MeasureSync: func() time.Duration { return 0 }, OnSlowNode: func(cluster.NodeID) {},
				GetQueueAllowance: func(node cluster.NodeID) time.Duration {
					if test.isAllowanceShared || node == serverID {
						return allowance
					}
					return 0
				},
			})
			f.client.ExamineNode(serverID)
			time.Sleep(time.Second)
			f.Network.Isolate(serverHost)
			f.client.ExamineNode(serverID)
			time.Sleep(test.silence)
			require.Equal(t, test.isSlow, f.client.IsSlow(serverID), "%+v", test)
		})
	}
}

func TestRoundsDoNotKeepThePhaseOfAPeriodicPause(t *testing.T) {
	runSimulation(t, 5, func(t *testing.T, f *fixture) {
		f.client.ExamineNode(serverID)
		time.Sleep(time.Second)
		// The connections are open. The fourth round starts at 195 ms, between the first two pauses.
		time.AfterFunc(45*time.Millisecond, func() { f.client.ExamineNode(serverID) })
		for range 6 {
			f.Network.Isolate(serverHost)
			time.Sleep(190 * time.Millisecond)
			f.Network.Heal()
			time.Sleep(10 * time.Millisecond)
		}
		require.True(t, f.client.IsSlow(serverID))
	})
}

func TestNodeLearnsThatItIsSlowFromAMajorityUntilItRestarts(t *testing.T) {
	runSimulation(t, 5, func(t *testing.T, f *fixture) {
		f.Network.Block(clientHost, serverHost)
		f.client.ExamineNode(serverID)
		time.AfterFunc(time.Second, f.Network.Heal)
		time.Sleep(5 * time.Second)
		require.True(t, f.client.IsSlow(serverID))
		require.False(t, f.server.IsSlow(serverID), "one observer is no majority")
		f.Network.SetConditions(transporttest.Conditions{Delay: 100 * time.Millisecond}, serverHost)
		time.Sleep(3 * time.Second)
		require.True(t, f.server.IsSlow(serverID))

		require.False(t, f.client.IsCongested(serverID))
		f.startCall(transport.ClassBody, "block", 0)
		require.True(t, f.client.IsCongested(serverID))

		f.Network.SetConditions(transporttest.Conditions{})
		f.restartServer()
		time.Sleep(3 * time.Second)
		for _, endpoint := range f.Endpoints {
			require.False(t, endpoint.IsSlow(serverID))
		}
	})
}
