package s3api

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/transport"
)

func TestBlockedListenerKeepsItsQueueAndEstablishesNoConnection(t *testing.T) {
	listener, err := (&transport.OSNetwork{}).Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	queued, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer queued.Close()
	require.True(t, blockHandshakes(listener))
	_, err = net.DialTimeout("tcp", listener.Addr().String(), 200*time.Millisecond)
	require.True(t, os.IsTimeout(err), "error is %v, expected a timeout", err)

	require.True(t, hasQueuedConnection(listener))
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.False(t, hasQueuedConnection(listener))
	_, err = queued.Write([]byte("x"))
	require.NoError(t, err)
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, err)
}
