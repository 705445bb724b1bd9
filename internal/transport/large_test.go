package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/transport"
)

func TestHeaderOfALargeMapIsDelivered(t *testing.T) {
	const headerSize = 65 << 20
	client, _ := startLoopbackPair(t)
	response, err := client.Call(t.Context(), serverID, transport.ClassMetadata, "echo", transport.Message{Header: make([]byte, headerSize)})
	require.NoError(t, err)
	require.Len(t, response.Header, headerSize)
}
