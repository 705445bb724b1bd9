// Package headerlimit bounds the memory that the request headers of all connections of an HTTP/1 server take together.
// net/http bounds only the bytes of one header, whose parsed fields can take 25 times as much.
package headerlimit

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// MaxHeaderBytes is the value for http.Server.MaxHeaderBytes.
	MaxHeaderBytes = 32 << 10
	// fieldBytes is the memory of a parsed field, without its text.
	fieldBytes = 128
	// A header takes its memory above unreservedBytes from budgetBytes, which a listener's connections share.
	unreservedBytes = 8 << 10
	budgetBytes     = 16 << 20
	refusalTimeout  = time.Second
	// readAheadBytes is the size of the buffer into which net/http may read the next header along with a request.
	readAheadBytes = 4 << 10
	// maxReadAheadLines bounds the fields that enter this buffer uncounted.
	maxReadAheadLines = 32
)

var errBudgetExhausted = fmt.Errorf("the large request headers of all connections exceed %d MiB", budgetBytes>>20)

type listener struct {
	net.Listener
	budget *semaphore.Weighted
}

// NewListener returns a listener whose connections are of type *Connection. Those of source must yield plain text.
// The server's ConnState must call RecordState.
func NewListener(source net.Listener) net.Listener {
	return listener{source, semaphore.NewWeighted(budgetBytes)}
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Connection{Conn: accepted, budget: l.budget}, nil
}

// Connection answers 503 and fails the read if a header does not fit the budget.
type Connection struct {
	net.Conn
	budget *semaphore.Weighted
	mutex  sync.Mutex
	header headerState
	// withheldData was received, and is returned by the next calls of Read. Only Read uses it.
	withheldData []byte
}

type headerState struct {
	memoryBytes, reservedBytes int64
	// lineEndCount is the number of line feeds since the last text. Those before the request line do not count.
	lineEndCount        int
	hasText, isComplete bool
	fields              fieldScanner
}

// RecordState is an http.Server.ConnState for the connections of NewListener.
func RecordState(connection net.Conn, state http.ConnState) {
	c := connection.(*Connection)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state == http.StateActive {
		c.header.isComplete = true
		return
	}
	if c.header.reservedBytes > 0 {
		c.budget.Release(c.header.reservedBytes)
	}
	c.header = headerState{isComplete: state == http.StateClosed}
}

func (h *headerState) scanBytes(data []byte) {
	for index := 0; index < len(data) && !h.isComplete; index++ {
		if h.hasText && h.lineEndCount == 0 && h.fields.ignoresRestOfLine() {
			skippedCount := bytes.IndexByte(data[index:], '\n')
			if skippedCount < 0 {
				skippedCount = len(data) - index - 1
			}
			index, h.memoryBytes = index+skippedCount, h.memoryBytes+int64(skippedCount)
		}
		h.fields.scanByte(data[index])
		switch h.memoryBytes++; data[index] {
		case '\n':
			h.memoryBytes += fieldBytes
			h.lineEndCount++
			h.isComplete = h.hasText && h.lineEndCount == 2
		case '\r':
		default:
			h.hasText, h.lineEndCount = true, 0
		}
	}
}

func (c *Connection) Read(output []byte) (int, error) {
	count, err := c.readLines(output)
	if plain, isPlain := errors.AsType[tls.RecordHeaderError](err); isPlain && plain.Conn != nil {
		// net/http gives this answer only on a bare *tls.Conn.
		return 0, refuseRequest(plain.Conn, http.StatusBadRequest, errors.New("the client sent an HTTP request to an HTTPS server"))
	}
	if !c.reserveMemory(output[:count]) {
		return 0, refuseRequest(c.Conn, http.StatusServiceUnavailable, errBudgetExhausted)
	}
	return count, err
}

// readLines returns at most maxReadAheadLines lines, unless output is too large to be net/http's buffer.
func (c *Connection) readLines(output []byte) (int, error) {
	if available := c.withheldData[:min(len(c.withheldData), len(output))]; len(available) > 0 {
		count := copy(output, available[:getReadAheadLength(available)])
		c.withheldData = c.withheldData[count:]
		return count, nil
	}
	count, err := c.Conn.Read(output)
	if len(output) > readAheadBytes {
		return count, err
	}
	if end := getReadAheadLength(output[:count]); end < count {
		// The socket returns any error again after withheldData.
		c.withheldData = slices.Clone(output[end:count])
		return end, nil
	}
	return count, err
}

// getReadAheadLength returns the length of the first maxReadAheadLines lines of data.
func getReadAheadLength(data []byte) int {
	rest := data
	for range maxReadAheadLines {
		_, rest, _ = bytes.Cut(rest, []byte{'\n'})
	}
	return len(data) - len(rest)
}

// reserveMemory counts the part of data that belongs to a header, and reports whether it fits the budget.
func (c *Connection) reserveMemory(data []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.header.scanBytes(data)
	if missing := c.header.memoryBytes - unreservedBytes - c.header.reservedBytes; missing > 0 {
		if !c.budget.TryAcquire(missing) {
			return false
		}
		c.header.reservedBytes += missing
	}
	return true
}

// refuseRequest answers and closes connection. It returns an error to which net/http adds no response.
func refuseRequest(connection net.Conn, status int, cause error) error {
	_ = connection.SetWriteDeadline(time.Now().Add(refusalTimeout)) // The write reports a closed connection.
	_, err := fmt.Fprintf(connection, "HTTP/1.1 %d %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s",
		status, http.StatusText(status), len(cause.Error()), cause)
	return &net.OpError{Op: "read", Err: errors.Join(cause, err, connection.Close())}
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread data.
func (c *Connection) CloseWrite() error {
	if closer, isCloser := c.Conn.(interface{ CloseWrite() error }); isCloser {
		return closer.CloseWrite()
	}
	return errors.ErrUnsupported
}
