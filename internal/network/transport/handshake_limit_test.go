package transport_test

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
)

const handshakeLimit = 8

// runWithIdleConnections opens handshakeLimit connections that send nothing.
func runWithIdleConnections(t *testing.T, test func(t *testing.T, f *fixture, idle []net.Conn)) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		outsider, idle := f.Network.StartHost("outsider"), []net.Conn{}
		for range handshakeLimit {
			raw, err := outsider.Dial(t.Context(), f.server.Address())
			require.NoError(t, err)
			defer raw.Close()
			idle = append(idle, raw)
			time.Sleep(time.Millisecond)
		}
		test(t, f, idle)
	}, func(_ int, config *transport.Config) { config.MaxHandshakeCount = handshakeLimit })
}

func TestNewPeerConnectionClosesTheOldestIdleConnection(t *testing.T) {
	runWithIdleConnections(t, func(t *testing.T, f *fixture, idle []net.Conn) {
		time.Sleep(time.Second)
		require.NoError(t, f.pingServer())
		for index, raw := range idle {
			require.NoError(t, raw.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
			_, err := raw.Read(make([]byte, 1))
			require.Equal(t, index == 0, errors.Is(err, io.EOF), "connection %d: %v", index, err)
		}
	})
}

func TestNewPeerConnectionClosesNoRecentHandshake(t *testing.T) {
	runWithIdleConnections(t, func(t *testing.T, f *fixture, _ []net.Conn) {
		require.Error(t, f.pingServer())
	})
}
