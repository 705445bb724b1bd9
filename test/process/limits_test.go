package process

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/testbed"
)

// runWrappedCluster is runCluster for three servers whose shell first runs preamble.
func runWrappedCluster(t *testing.T, preamble string, test func(context.Context, *testbed.Testbed) error) {
	config := buildConfig(t, 3)
	config.Binary = filepath.Join(t.TempDir(), "kavrel")
	script := fmt.Appendf(nil, "#!/bin/sh\nif [ \"$1\" = server ]; then %s; fi\nexec '%s' \"$@\"\n", preamble, binaryPath)
	// A child of another test would inherit the open script, which cannot be executed until it is closed.
	syscall.ForkLock.RLock()
	err := os.WriteFile(config.Binary, script, 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	require.NoError(t, testbed.Run(t.Context(), config, test))
}

func TestClusterWorksWhileNobodyReadsItsLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := syscall.Open(path, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, syscall.Close(pipe)) }()
	for err == nil {
		_, err = syscall.Write(pipe, make([]byte, 512))
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	runWrappedCluster(t, "exec 2>'"+path+"'", func(ctx context.Context, bed *testbed.Testbed) error {
		_, err := newGenerator(ctx, bed, bed.ListEndpoints(), 3)
		return err
	})
}

func TestClusterWorksAfterTheReaderOfItsLogHasExited(t *testing.T) {
	// Descriptor 3 is the only reader of the pipe.
	preamble := fmt.Sprintf(`pipe='%s/log'$$; mkfifo "$pipe"; exec 3<>"$pipe" 2>"$pipe" 3<&-`, t.TempDir())
	runWrappedCluster(t, preamble, func(ctx context.Context, bed *testbed.Testbed) error {
		_, err := newGenerator(ctx, bed, bed.ListEndpoints(), 3)
		return err
	})
}

func TestClientsCannotUseUpTheDescriptors(t *testing.T) {
	const descriptorLimit = 4096
	runWrappedCluster(t, fmt.Sprint("ulimit -n ", descriptorLimit), func(ctx context.Context, bed *testbed.Testbed) error {
		node := bed.GetNode(0)
		var connections []net.Conn
		for range descriptorLimit {
			connection, err := net.Dial("tcp", node.S3Address)
			require.NoError(t, err)
			defer connection.Close()
			connections = append(connections, connection)
		}
		first, last := connections[0], connections[descriptorLimit-1]
		// Without a free descriptor, the last connection would stay in the listener's queue.
		deadline := time.Now().Add(15 * time.Second)
		require.NoError(t, errors.Join(first.SetDeadline(deadline), last.SetDeadline(deadline)))
		_, err := io.WriteString(last, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
		require.NoError(t, err)
		statusLine, err := bufio.NewReader(last).ReadString('\n')
		require.NoError(t, err)
		require.Equal(t, "HTTP/1.1 403 Forbidden\r\n", statusLine)
		_, err = first.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		_, err = newGenerator(ctx, bed, listOtherEndpoints(bed, node), 3)
		return err
	})
}

func TestPeerHandshakesAreLimitedByTheDescriptors(t *testing.T) {
	runWrappedCluster(t, "ulimit -n 4096", func(_ context.Context, bed *testbed.Testbed) error {
		connections := make([]net.Conn, 600)
		for index := range connections {
			connection, err := net.Dial("tcp", bed.GetNode(0).PeerAddress)
			require.NoError(t, err)
			defer connection.Close()
			connections[index] = connection
		}
		admittedCount := 0
		// The node has accepted or closed every connection once it has answered or closed the last one.
		for _, connection := range slices.Backward(connections) {
			require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
			// An admitted connection gets a TLS alert for this record, which holds an empty ClientHello. For another, the write may fail.
			_, _ = connection.Write([]byte{22, 3, 1, 0, 4, 1, 0, 0, 0})
			response, err := io.ReadAll(connection)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			admittedCount += min(len(response), 1)
		}
		// The limit is a quarter of the descriptors above 2,048.
		require.LessOrEqual(t, admittedCount, 512)
		return nil
	})
}
