package transport_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueIdleConnectionsBlockNewPeerConnections(t *testing.T) {
	const handshakeLimit = 8
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		outsider := f.Network.StartHost("outsider")
		for range handshakeLimit {
			raw, err := outsider.Dial(t.Context(), f.server.Address())
			require.NoError(t, err)
			defer raw.Close()
		}
		time.Sleep(time.Second)
		var violation error
		if err := f.pingServer(); err != nil {
			violation = fmt.Errorf("call beside %d idle connections: %w", handshakeLimit, err)
		}
		knownissues.ExpectFailure(t, violation)
	}, func(_ int, config *transport.Config) { config.MaxHandshakeCount = handshakeLimit })
}
