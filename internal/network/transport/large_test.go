package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport"
)

func TestHeaderOfALargeMapIsDelivered(t *testing.T) {
	const headerSize = 65 << 20
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		response, err := f.client.Call(t.Context(), serverID, transport.ClassMetadata, "echo", transport.Message{Header: make([]byte, headerSize)})
		require.NoError(t, err)
		require.Len(t, response.Header, headerSize)
	})
}
