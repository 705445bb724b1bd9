package gcm

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCipherAccessesNoByteOutsideItsMessage(t *testing.T) {
	pageSize := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 3*pageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	page := memory[pageSize : 2*pageSize]
	require.NoError(t, unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE))
	c := NewCipher([KeySize]byte{})
	for size := range 600 {
		for _, data := range [][]byte{page[:size], page[pageSize-size:]} {
			tag := c.Seal(data, data, [NonceSize]byte{})
			require.True(t, c.Open(data, data, [NonceSize]byte{}, tag), "size %d", size)
		}
	}
}
