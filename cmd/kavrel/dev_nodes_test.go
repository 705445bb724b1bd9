package main

import (
	"bufio"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// backgroundTerminal fails its first errorCount reads, as a terminal does until its reader is the foreground job.
type backgroundTerminal struct {
	input      io.Reader
	errorCount int
}

func (b *backgroundTerminal) Read(buffer []byte) (int, error) {
	if b.errorCount--; b.errorCount >= 0 {
		return 0, &os.PathError{Op: "read", Path: "/dev/stdin", Err: syscall.EIO}
	}
	return b.input.Read(buffer)
}

func TestDevReadsCommandsAfterAReturnToTheForeground(t *testing.T) {
	lines := make(chan string, 1)
	require.NoError(t, readDevCommands(t.Context(), &backgroundTerminal{strings.NewReader("stop node1\n"), 2}, lines))
	require.Equal(t, "stop node1", <-lines)
}

func TestDevReportsAnOversizedLine(t *testing.T) {
	input := strings.NewReader(strings.Repeat("x", bufio.MaxScanTokenSize+1))
	require.ErrorIs(t, readDevCommands(t.Context(), input, nil), bufio.ErrTooLong)
}
