package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

const stallVerdictMetric = "kavrel_peer_stall_verdicts_total"

// connectReferences opens the client's connections to the server and to its references.
func (f *fixture) connectReferences() {
	f.Network.SetConditions(transporttest.Conditions{Delay: 100 * time.Microsecond})
	for _, endpoint := range f.Endpoints {
		f.client.PrepareConnection(endpoint.Node(), transport.ClassMetadata)
	}
	time.Sleep(2 * time.Second)
}

// pauseServer reports whether the client finds the server stalled at the end of a pause.
func (f *fixture) pauseServer(duration time.Duration) bool {
	f.Network.Isolate(serverHost)
	f.client.ExamineNode(serverID)
	time.Sleep(duration)
	isStalled := f.client.IsStalled(serverID)
	f.Network.Heal()
	time.Sleep(time.Millisecond)
	require.False(f.t, f.client.IsStalled(serverID), "after the pause")
	require.Nil(f.t, f.client.WatchStallCheck(serverID))
	return isStalled
}

func TestPrematureStallVerdictIsNotRepeated(t *testing.T) {
	runSimulation(t, 5, func(t *testing.T, f *fixture) {
		f.connectReferences()
		require.True(t, f.pauseServer(20*time.Millisecond))
		time.Sleep(time.Minute)
		require.False(t, f.pauseServer(30*time.Millisecond))
		time.Sleep(time.Minute)
		require.True(t, f.pauseServer(100*time.Millisecond))
		for range 10 {
			time.Sleep(time.Minute)
			require.False(t, f.pauseServer(90*time.Millisecond))
		}
		time.Sleep(time.Hour)
		f.connectReferences()
		require.True(t, f.pauseServer(20*time.Millisecond), "after an hour without a pause")
	})
}

func TestLongPauseDoesNotDelayTheNextStallVerdict(t *testing.T) {
	runSimulation(t, 5, func(t *testing.T, f *fixture) {
		f.connectReferences()
		require.True(t, f.pauseServer(1500*time.Millisecond))
		time.Sleep(time.Minute)
		require.True(t, f.pauseServer(20*time.Millisecond))
	})
}

func TestRecentDelaysOfProbesPostponeAStallVerdict(t *testing.T) {
	runSimulation(t, 5, func(t *testing.T, f *fixture) {
		f.connectReferences()
		for pause := 10 * time.Millisecond; pause < time.Second; pause = pause * 3 / 2 {
			require.False(t, f.pauseServer(pause), "pause of %s", pause)
		}
	})
}

func TestDelayWithAnotherCauseIsNoStall(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"the observer is isolated": func(f *fixture) { f.Network.Isolate(clientHost) },
		"all nodes are delayed":    func(f *fixture) { f.Network.SetConditions(transporttest.Conditions{Delay: 30 * time.Millisecond}) },
		"the references are delayed too": func(f *fixture) {
			f.Network.SetConditions(transporttest.Conditions{Delay: 10 * time.Millisecond})
			f.Network.Isolate(serverHost)
		},
		"the node still sends": func(f *fixture) {
			f.server.PrepareConnection(f.client.Node(), transport.ClassMetadata)
			time.Sleep(time.Second)
			f.Network.Block(clientHost, serverHost)
			time.AfterFunc(10*time.Millisecond, func() { f.server.Send(f.client.Node(), "unknown", nil) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 5, func(t *testing.T, f *fixture) {
				f.connectReferences()
				injectFault(f)
				f.client.ExamineNode(serverID)
				require.NotNil(t, f.client.WatchStallCheck(serverID))
				time.Sleep(time.Second)
				require.Zero(t, f.getMetric(0, stallVerdictMetric))
			})
		})
	}
}

func TestStallTimeoutFollowsTheRoundTripOfADistantNode(t *testing.T) {
	runSimulation(t, 5, func(t *testing.T, f *fixture) {
		f.Network.SetDelayBetween([]string{clientHost}, []string{serverHost}, 80*time.Millisecond)
		f.connectReferences()
		f.client.ExamineNode(serverID)
		time.Sleep(time.Second)
		require.Zero(t, f.getMetric(0, stallVerdictMetric))

		f.Network.Isolate(serverHost)
		f.client.ExamineNode(serverID)
		time.Sleep(200 * time.Millisecond)
		require.True(t, f.client.IsStalled(serverID))
	})
}
