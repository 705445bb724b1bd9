package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestSilentNodeIsSuspectedUntilItReturns(t *testing.T) {
	faults := map[string]func(*fixture){
		"requests blocked":  func(f *fixture) { f.Network.Block(clientHost, serverHost) },
		"responses blocked": func(f *fixture) { f.Network.Block(serverHost, clientHost) },
		"power loss":        func(f *fixture) { f.Hosts[serverIndex].CrashSilently() },
	}
	for name, injectFault := range faults {
		for class := range transport.ClassRepair + 1 {
			t.Run(name+"/"+class.String(), func(t *testing.T) {
				runSimulation(t, 2, func(t *testing.T, f *fixture) {
					result := f.startCall(class, "block", 0)
					time.Sleep(time.Second)
					injectFault(f)
					duration := measureDuration(func() { require.ErrorIs(t, <-result, transport.ErrConnectionLost) })
					require.InDelta(t, 2, duration.Seconds(), 0.5)

					for range 100 {
						require.True(t, f.client.IsSuspected(serverID))
						require.Zero(t, measureDuration(func() { require.ErrorIs(t, f.pingServer(), transport.ErrUnreachable) }))
						time.Sleep(700 * time.Millisecond)
					}
					require.Zero(t, f.blockedCount.Load(), "the handler of a silent caller is still running")

					f.restartServer()
					f.Network.Heal()
					time.Sleep(time.Second)
					require.False(t, f.client.IsSuspected(serverID))
					require.NoError(t, f.callServer(class, "echo", 0))
				})
			})
		}
	}
}

func TestOneWayTrafficDetectsSilence(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		for range 100 {
			require.True(t, f.client.Send(serverID, "note", nil))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		f.Network.Isolate(serverHost)
		require.True(t, f.client.Send(serverID, "note", nil))
		time.Sleep(2500 * time.Millisecond)
		require.False(t, f.client.Send(serverID, "note", nil))
	})
}

func TestRefusedDialsBackOffAndInboundHandshakeClearsSuspicion(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.Hosts[serverIndex].Crash()
		for range 1000 {
			require.ErrorIs(t, f.pingServer(), transport.ErrUnreachable)
			time.Sleep(3 * time.Millisecond)
		}
		require.Less(t, f.getMetric(0, "kavrel_peer_handshake_failures_total"), 15)
		require.True(t, f.client.IsSuspected(serverID))

		f.restartServer()
		f.server.Send(clientID, "note", nil)
		synctest.Wait()
		require.False(t, f.client.IsSuspected(serverID))
		require.NoError(t, f.pingServer())
	})
}

func TestSlowTransferIsNotSilence(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.Network.SetConditions(transporttest.Conditions{BytesPerSecond: 100_000})
		duration := measureDuration(func() { require.NoError(t, f.callServer(transport.ClassBody, "echo", 2_000_000)) })
		require.InDelta(t, 40, duration.Seconds(), 1)
	})
}

func TestIdleConnectionIsQuietAndClosesWithoutDisconnectEvent(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.client.Send(serverID, "note", nil)
		time.Sleep(2 * time.Second)
		sentBytes := f.getMetric(0, "kavrel_peer_sent_bytes_total")
		time.Sleep(20*time.Minute - 10*time.Second)
		require.Equal(t, sentBytes, f.getMetric(0, "kavrel_peer_sent_bytes_total"))
		require.Equal(t, 1, f.getMetric(serverIndex, "kavrel_peer_connections"))

		time.Sleep(15 * time.Second)
		require.Zero(t, f.getMetric(0, "kavrel_peer_connections")+f.getMetric(serverIndex, "kavrel_peer_connections"))
		require.Zero(t, f.disconnectCount.Load())
		require.False(t, f.client.IsSuspected(serverID))

		require.NoError(t, f.callServer(transport.ClassBody, "echo", 0))
		f.client.Send(serverID, "note", nil)
		synctest.Wait()
		f.Hosts[0].Crash()
		synctest.Wait()
		require.EqualValues(t, 1, f.disconnectCount.Load())
	})
}

func TestIdleConnectionsAreCapped(t *testing.T) {
	runSimulation(t, 180, func(t *testing.T, f *fixture) {
		for _, endpoint := range f.Endpoints[1:] {
			for class := range transport.ClassRepair + 1 {
				_, err := f.client.Call(t.Context(), endpoint.Node(), class, "echo", transport.Message{})
				require.NoError(t, err)
			}
		}
		require.Equal(t, 3*179, f.getMetric(0, "kavrel_peer_connections"))
		time.Sleep(11 * time.Second)
		require.Equal(t, 512, f.getMetric(0, "kavrel_peer_connections"))
	}, func(_ int, config *transport.Config) { config.MemoryBytes = 32 << 20 })
}

func TestHeartbeatsNeedFewPingsAndStillDetectSilence(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		exchangeHeartbeats := func(count int) {
			for range count {
				f.client.Send(serverID, "note", nil)
				f.server.Send(clientID, "note", nil)
				time.Sleep(500 * time.Millisecond)
			}
		}
		time.Sleep(time.Millisecond)
		exchangeHeartbeats(100)
		require.Less(t, f.getMetric(0, "kavrel_peer_sent_frames_total"), 125)
		f.Network.Block(clientHost, serverHost)
		exchangeHeartbeats(12)
		require.True(t, f.client.IsSuspected(serverID))
		require.True(t, f.server.IsSuspected(clientID))
	})
}

func TestProbesOfAnUnqueriedNodeBackOff(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.Hosts[serverIndex].Crash()
		require.ErrorIs(t, f.pingServer(), transport.ErrUnreachable)
		time.Sleep(2 * time.Minute)
		require.InDelta(t, 11, f.getMetric(0, "kavrel_peer_handshake_failures_total"), 2)
	})
}

func TestRoundTripTimeFollowsTheNetworkDuringRepair(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		require.Zero(t, f.client.GetRoundTripTime(serverID))
		f.startCall(transport.ClassRepair, "block", 0)
		for _, delay := range []time.Duration{5 * time.Millisecond, 40 * time.Millisecond} {
			f.Network.SetConditions(transporttest.Conditions{Delay: delay})
			time.Sleep(4 * time.Second)
			require.InEpsilon(t, 2*delay, f.client.GetRoundTripTime(serverID), 0.05)
		}
	})
}
