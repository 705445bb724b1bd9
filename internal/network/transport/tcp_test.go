package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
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

func TestHeldWritesArriveInOrderThroughAFullSocket(t *testing.T) {
	sender, receiver := connectLoopback(t)
	require.NoError(t, sender.SetWriteBuffer(maxHeldSize))
	random := rand.NewChaCha8([32]byte{})
	expected := make([]byte, 1<<20)
	_, _ = random.Read(expected)
	var writer errgroup.Group
	writer.Go(func() error {
		for message := range slices.Chunk(expected, 3*maxHeldSize+1) {
			sender.AnnounceBytes(len(message))
			for part := range slices.Chunk(message, 1+int(random.Uint64()%(2*maxHeldSize))) {
				if count, err := sender.Write(part); count != len(part) {
					return errors.Join(io.ErrShortWrite, err, sender.Close())
				}
			}
		}
		return sender.Close()
	})
	actual, err := io.ReadAll(receiver)
	require.NoError(t, errors.Join(err, writer.Wait()))
	require.True(t, bytes.Equal(expected, actual))
}
