package transport

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func connectLoopback(t *testing.T) (dialed *tcpConnection, accepted io.Reader) {
	network := &OSNetwork{}
	listener, err := network.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := network.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = sender.Close(), receiver.Close() })
	return sender.(*tcpConnection), receiver
}

func TestAnnouncementEndsWithItsLastByteAndTransfersDoNotAllocate(t *testing.T) {
	sender, receiver := connectLoopback(t)
	expected, actual := []byte("header and body"), make([]byte, len("header and body"))
	var remainingSizes [2]int
	allocationCount := testing.AllocsPerRun(100, func() {
		sender.AnnounceBytes(10)
		for index, part := range [][]byte{expected[:6], expected[6:]} {
			_, err := sender.Write(part)
			require.NoError(t, err)
			remainingSizes[index] = sender.announcedBytes
		}
		_, err := io.ReadFull(receiver, actual)
		require.NoError(t, err)
	})
	require.Equal(t, expected, actual)
	require.Equal(t, [2]int{4, 0}, remainingSizes)
	require.Zero(t, allocationCount)
}
