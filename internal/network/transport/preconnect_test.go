package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func (f *fixture) countClientHandshakes() int { return f.getMetric(0, "kavrel_peer_handshakes_total") }

// preconnectFor reports a request of the client every 10 ms.
func (f *fixture) preconnectFor(duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
		f.client.Preconnect()
	}
}

func TestPreconnectFollowsRequestsUntilAllNodesAreConnected(t *testing.T) {
	const peerCount = 20
	runSimulation(t, peerCount+1, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Minute)
		require.Zero(t, f.countClientHandshakes())
		f.client.Preconnect()
		time.Sleep(5 * time.Minute)
		require.Equal(t, 2*4, f.countClientHandshakes())

		f.preconnectFor(3 * time.Minute)
		require.Equal(t, 2*peerCount, f.countClientHandshakes())
		for _, endpoint := range f.Endpoints[1:] {
			for _, class := range []transport.Class{transport.ClassMetadata, transport.ClassBody} {
				_, err := f.client.Call(t.Context(), endpoint.Node(), class, "echo", transport.Message{})
				require.NoError(t, err)
			}
		}
		require.Equal(t, 2*peerCount, f.countClientHandshakes())
	})
}

func TestPreconnectSlowsDownWithTheHandshakes(t *testing.T) {
	runSimulation(t, 21, func(t *testing.T, f *fixture) {
		f.Network.SetConditions(transporttest.Conditions{Delay: 100 * time.Millisecond})
		// A handshake takes three round trips.
		f.preconnectFor(3 * time.Second)
		require.Equal(t, 2*5, f.countClientHandshakes())
	})
}

func TestPreconnectContinuesPastSilentNodes(t *testing.T) {
	runSimulation(t, 21, func(t *testing.T, f *fixture) {
		for _, host := range f.Hosts[1:11] {
			host.CrashSilently()
		}
		f.preconnectFor(30 * time.Second)
		require.Equal(t, 2*10, f.getMetric(0, "kavrel_peer_connections"))
	})
}

func TestPreconnectOpensNothingThatTheIdleLimitWouldClose(t *testing.T) {
	runSimulation(t, 258, func(t *testing.T, f *fixture) {
		f.preconnectFor(time.Second)
		require.Zero(t, f.countClientHandshakes())
	}, func(_ int, config *transport.Config) { config.MemoryBytes = 32 << 20 })
}
