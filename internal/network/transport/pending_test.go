package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
)

func TestPendingCallsToAnInlineHandlerFinishInAnyOrder(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.server.HandleInline("inline", handleEcho)
		calls := make([]transport.PendingCall, 100)
		for index := range calls {
			calls[index] = f.client.StartCall(t.Context(), serverID, transport.ClassMetadata, "inline", transport.Message{Header: []byte{byte(index)}})
		}
		for index := len(calls) - 1; index >= 0; index-- {
			response, err := calls[index].Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, []byte{byte(index)}, response.Header)
			require.True(t, index == 0 || calls[index-1].IsDone())
		}
	})
}

func TestAbandonedCallsCancelTheirHandlersAndLeaveTheConnectionIdle(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		blocked := f.client.StartCall(t.Context(), serverID, transport.ClassBody, "block", makeMessage(0))
		answered := f.client.StartCall(t.Context(), serverID, transport.ClassBody, "download", makeMessage(0))
		time.Sleep(time.Second)
		require.EqualValues(t, 1, f.blockedCount.Load())
		require.False(t, blocked.IsDone())
		require.True(t, answered.IsDone())
		blocked.Abandon()
		answered.Abandon()
		time.Sleep(time.Second)
		require.Zero(t, f.blockedCount.Load())
		sentBytes := f.getMetric(0, "kavrel_peer_sent_bytes_total")
		time.Sleep(10 * time.Second)
		synctest.Wait()
		require.Equal(t, sentBytes, f.getMetric(0, "kavrel_peer_sent_bytes_total"), "a connection with a call is pinged")
	})
}
