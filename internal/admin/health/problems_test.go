package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSummarizeCallErrorShortensOnlyDialErrors(t *testing.T) {
	require.Equal(t, "connection refused", summarizeCallError("peer is unreachable\ndial tcp 192.0.2.1:11000: connect: connection refused"))
	require.Equal(t, "peer is unreachable: handshake: wrong secret", summarizeCallError("peer is unreachable\nhandshake: wrong secret"))
}
