package headerlimit

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

// newTestConnection returns a connection on which input arrives in one write, followed by the end of the stream.
func newTestConnection(t *testing.T, input []byte) *Connection {
	server, client := net.Pipe()
	t.Cleanup(func() { _ = server.Close() })
	go func() {
		_, _ = client.Write(input)
		_ = client.Close()
	}()
	return &Connection{Conn: server, budget: semaphore.NewWeighted(int64(len(input)) * (fieldBytes + 1))}
}

func TestPipelinedHeaderIsCounted(t *testing.T) {
	const fieldCount = 1000
	// The last case ends a request whose other bytes were read ahead.
	for _, first := range []string{"GET / HTTP/1.1\r\n\r\n", "PUT / HTTP/1.1\r\nContent-Length: 4\r\n\r\nbody", "\r\n"} {
		connection := newTestConnection(t, []byte(first+"GET / HTTP/1.1\r\n"+strings.Repeat("a:\n", fieldCount)))
		_, err := connection.Read(make([]byte, 4096))
		require.NoError(t, err)
		RecordState(connection, http.StateActive)
		RecordState(connection, http.StateIdle)
		_, err = io.ReadAll(connection)
		require.NoError(t, err)
		require.Greater(t, connection.header.memoryBytes, int64(fieldCount*fieldBytes-unreservedBytes))
	}
}

func FuzzConnectionDeliversItsInput(f *testing.F) {
	f.Add([]byte("PUT / HTTP/1.1\r\n\r\n"+strings.Repeat("line\n", 2000)), uint16(4095))
	f.Add([]byte("a"+strings.Repeat("\n", 200)), uint16(70))
	f.Fuzz(func(t *testing.T, input []byte, bufferSize uint16) {
		var output bytes.Buffer
		_, err := io.CopyBuffer(struct{ io.Writer }{&output}, newTestConnection(t, input), make([]byte, int(bufferSize)+1))
		require.NoError(t, err)
		require.Equal(t, string(input), output.String())
	})
}
