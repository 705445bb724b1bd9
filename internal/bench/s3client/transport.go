package s3client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// writeBufferSize holds the header and the largest default body, so that a PUT is one system call.
	writeBufferSize = 260 << 10
	// maxIdleTime is below the usual server idle timeouts, so that a closed connection is rarely reused.
	maxIdleTime = 10 * time.Second
)

// ErrNotSent marks a failure before any byte of the request left the client.
var ErrNotSent = errors.New("request was not sent")

// DialFunc opens a connection to a HOST:PORT address.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Transport is an http.RoundTripper for plain HTTP/1.1 that does all I/O on the calling goroutine and never
// repeats a request. It keeps as many connections per address as there were concurrent requests.
type Transport struct {
	dial         DialFunc
	writeBuffers sync.Pool

	mutex           sync.Mutex
	idleConnections map[string][]*connection // Most recently used last.
}

type connection struct {
	net.Conn
	reader    *bufio.Reader
	address   string
	idleSince time.Time
}

// NewTransport returns a transport that opens connections with dial.
func NewTransport(dial DialFunc) *Transport { return newTransport(dial, writeBufferSize) }

func newTransport(dial DialFunc, bufferSize int) *Transport {
	transport := &Transport{dial: dial, idleConnections: map[string][]*connection{}}
	transport.writeBuffers.New = func() any { return new(make([]byte, bufferSize)) }
	return transport
}

// RoundTrip implements http.RoundTripper. The request's URL must have a port and its body a known length.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		defer request.Body.Close()
	}
	ctx := request.Context()
	conn, err := t.acquireConnection(ctx, request.URL.Host)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	stopWatching := context.AfterFunc(ctx, func() { conn.Close() })
	// A server may answer and close before it has read the body, so a write error does not end the exchange.
	writeErr := t.writeRequest(conn, request)
	response, err := http.ReadResponse(conn.reader, request)
	if err != nil {
		stopWatching()
		conn.Close()
		t.closeIdleConnectionsTo(conn.address) // After a server restart, all of them are broken.
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return nil, errors.Join(writeErr, err)
	}
	response.Body = &responseBody{
		reader: response.Body, transport: t, conn: conn, stopWatching: stopWatching,
		isReusable: writeErr == nil && !response.Close, isDrained: response.Body == http.NoBody,
	}
	return response, nil
}

func (t *Transport) writeRequest(conn *connection, request *http.Request) error {
	buffer := t.writeBuffers.Get().(*[]byte)
	defer t.writeBuffers.Put(buffer)
	output := appendStrings((*buffer)[:0], request.Method, " ", request.URL.RequestURI(), " HTTP/1.1\r\nHost: ", request.URL.Host, "\r\n")
	for name, values := range request.Header {
		for _, value := range values {
			output = appendStrings(output, name, ": ", value, "\r\n")
		}
	}
	if request.Method == http.MethodPut {
		output = appendStrings(output, "Content-Length: ", strconv.FormatInt(request.ContentLength, 10), "\r\n")
	}
	output = append(output, "\r\n"...)
	for remaining := request.ContentLength; len(output) > 0 || remaining > 0; output = output[:0] {
		count := int(min(remaining, int64(cap(output)-len(output))))
		if _, err := io.ReadFull(request.Body, output[len(output):len(output)+count]); err != nil {
			return err
		}
		remaining -= int64(count)
		if _, err := conn.Write(output[:len(output)+count]); err != nil {
			return err
		}
	}
	return nil
}

func appendStrings(output []byte, parts ...string) []byte {
	for _, part := range parts {
		output = append(output, part...)
	}
	return output
}

func (t *Transport) acquireConnection(ctx context.Context, address string) (*connection, error) {
	var conn *connection
	t.mutex.Lock()
	if idle := t.idleConnections[address]; len(idle) > 0 {
		conn, t.idleConnections[address] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	t.mutex.Unlock()
	if conn != nil {
		if time.Since(conn.idleSince) < maxIdleTime {
			return conn, nil
		}
		conn.Close()
		t.closeIdleConnectionsTo(address) // The others are older.
	}
	socket, err := t.dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: socket, reader: bufio.NewReader(socket), address: address}, nil
}

func (t *Transport) releaseConnection(conn *connection) {
	conn.idleSince = time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.idleConnections[conn.address] = append(t.idleConnections[conn.address], conn)
}

func (t *Transport) closeIdleConnectionsTo(address string) {
	t.mutex.Lock()
	idle := t.idleConnections[address]
	delete(t.idleConnections, address)
	t.mutex.Unlock()
	closeConnections(idle)
}

// CloseIdleConnections closes every connection that is not in use.
func (t *Transport) CloseIdleConnections() {
	t.mutex.Lock()
	idleConnections := t.idleConnections
	t.idleConnections = map[string][]*connection{}
	t.mutex.Unlock()
	for _, idle := range idleConnections {
		closeConnections(idle)
	}
}

func closeConnections(connections []*connection) {
	for _, conn := range connections {
		conn.Close()
	}
}

// responseBody returns its connection to the transport if it is closed after a complete read.
type responseBody struct {
	reader       io.Reader
	transport    *Transport
	conn         *connection
	stopWatching func() bool
	isReusable   bool
	isDrained    bool
}

func (b *responseBody) Read(output []byte) (int, error) {
	count, err := b.reader.Read(output)
	if err == io.EOF {
		b.isDrained = true
	}
	return count, err
}

func (b *responseBody) Close() error {
	conn := b.conn
	if conn == nil {
		return nil
	}
	b.conn = nil
	if b.stopWatching() && b.isReusable && b.isDrained {
		b.transport.releaseConnection(conn)
		return nil
	}
	return conn.Close()
}
