package s3api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// dialPipe opens a further connection to the server of runOverPipe. The caller closes it.
func (f *fixture) dialPipe() *rawConnection {
	clientSide, serverSide := net.Pipe()
	listener := &pipeListener{connections: make(chan net.Conn, 1)}
	listener.connections <- serverSide
	go func() { _ = f.server.Serve(listener) }()
	return &rawConnection{clientSide, f.t, bufio.NewReader(clientSide)}
}

func (f *fixture) getReservedDocumentBytes() int64 {
	synctest.Wait()
	f.server.documentMemory.mutex.Lock()
	defer f.server.documentMemory.mutex.Unlock()
	return minDocumentMemoryBytes - f.server.documentMemory.freeBytes
}

func TestStalledResponseLosesItsMemoryToAnotherRequest(t *testing.T) {
	runOverPipe(t, func(f *fixture, connection *rawConnection) {
		// The request and its response have over 1 MB each, and two reserve the share of a key.
		body := "<Delete>" + strings.Repeat("<Object><Key>"+strings.Repeat("k", 1024)+"</Key></Object>", 1000) + "</Delete>"
		oldest, newest := f.dialPipe(), f.dialPipe()
		defer oldest.Close()
		defer newest.Close()
		for _, stalled := range []*rawConnection{oldest, newest} {
			stalled.writeRequest(f.newRequest("POST", "/photos?delete", body), 0)
			time.Sleep(time.Second)
		}
		connection.writeRequest(f.newRequest("POST", "/photos?delete", body), 0)
		require.Equal(f.t, "SlowDown", connection.readResponse().code)

		time.Sleep(minEvictedStall)
		connection.writeRequest(f.newRequest("POST", "/photos?delete", body), 0)
		require.Equal(f.t, http.StatusOK, connection.readResponse().status)
		_, err := oldest.reader.ReadByte()
		require.ErrorIs(f.t, err, io.EOF)
		require.Equal(f.t, http.StatusOK, newest.readResponse().status)
		require.Zero(f.t, f.getReservedDocumentBytes())
	})
}

func TestFieldsOfIncompleteFormsShareTheDocumentMemory(t *testing.T) {
	runOverPipe(t, func(f *fixture, _ *rawConnection) {
		const fieldBytes, formCount = 60_000, 200
		var connections []*rawConnection
		startForm := func(size int) {
			connection := f.dialPipe()
			connections = append(connections, connection)
			_, err := fmt.Fprintf(connection, "POST /photos HTTP/1.1\r\nHost: pipe\r\nContent-Type: multipart/form-data; boundary=b\r\nContent-Length: 100000\r\n\r\n"+
				"--b\r\nContent-Disposition: form-data; name=\"x-ignore-a\"\r\n\r\n%s", strings.Repeat("x", size))
			require.NoError(f.t, err)
		}
		startForm(smallDocumentBytes)
		require.Zero(f.t, f.getReservedDocumentBytes())
		startForm(fieldBytes)
		require.Greater(f.t, f.getReservedDocumentBytes(), int64(fieldBytes))
		for range formCount {
			startForm(fieldBytes)
		}
		require.Less(f.t, f.getReservedDocumentBytes(), int64(minDocumentMemoryBytes/2+4*fieldBytes))
		require.Equal(f.t, "SlowDown", connections[len(connections)-1].readResponse().code)
		for _, connection := range connections {
			require.NoError(f.t, connection.Close())
		}
		require.Zero(f.t, f.getReservedDocumentBytes())
	})
}
