package s3api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/headerlimit"
)

const (
	// maxWriteBytes per stallTimeout is the slowest download that is not taken for a stalled one.
	maxWriteBytes = 256 << 10
	// maxWriteTimeout bounds the time that earlier bytes add to the timeout of a write. It is the send_timeout of deploy/nginx.conf.
	maxWriteTimeout = 10 * time.Minute
	// maxDiscardBytes and discardTimeout bound the reading of a refused upload. They cover the default part sizes
	// of common clients.
	maxDiscardBytes = 32 << 20
	discardTimeout  = 10 * time.Second
	// Up to maxLargeDiscardCount refused uploads are read in large pieces, which saves an overloaded node system calls.
	smallDiscardReadBytes, largeDiscardReadBytes = 8 << 10, 128 << 10
	maxLargeDiscardCount                         = 32
	// deadlineRefreshInterval lets most reads skip updating the deadline.
	deadlineRefreshInterval = time.Second
)

// connectionReader reads the raw request body under stallTimeout and turns transport failures into S3 errors.
type connectionReader struct {
	writer     http.ResponseWriter
	request    *http.Request
	transfers  *transferTracker
	clientWait *clientWait
	// awaitsContinue is true while the client holds its body back for "100 Continue", which the first read sends.
	awaitsContinue bool
	refreshTime    time.Time
	byteCount      int64
	age            requestAge
	// err is sticky. The deadline must not be set after io.EOF: net/http then reads to detect a disconnect,
	// and a timeout of that read would cancel the request.
	err error
}

func (c *connectionReader) initialize(writer http.ResponseWriter, request *http.Request, transfers *transferTracker) {
	c.writer, c.request, c.transfers = writer, request, transfers
	c.awaitsContinue = strings.EqualFold(getFirstValue(request.Header, "Expect"), "100-continue")
	if request.ContentLength != 0 {
		// This also bounds net/http's own reading of a body that the handler ignores.
		c.setDeadline(stallTimeout)
		return
	}
	c.err = io.EOF
	if c.awaitsContinue {
		// net/http sends no 100 for an empty body, after which older versions of boto3 misread their next response.
		writer.WriteHeader(http.StatusContinue)
	}
}

func (c *connectionReader) setDeadline(timeout time.Duration) {
	c.refreshTime = time.Now()
	// This fails only on a closed connection, which the next read reports.
	_ = http.NewResponseController(c.writer).SetReadDeadline(c.refreshTime.Add(timeout))
}

func (c *connectionReader) Read(destination []byte) (int, error) {
	if c.err != nil {
		return 0, c.err
	}
	now := time.Now()
	if now.Sub(c.refreshTime) > deadlineRefreshInterval {
		c.setDeadline(stallTimeout)
	}
	c.awaitsContinue = false
	c.age.startRead(now)
	c.clientWait.begin(now)
	count, err := c.transfers.trackIO(c.request.Body.Read, destination)
	c.clientWait.finish()
	c.age.finishRead(time.Now(), count)
	c.byteCount += int64(count)
	switch {
	case err == nil || errors.Is(err, io.EOF):
		c.err = err
	case errors.Is(err, os.ErrDeadlineExceeded):
		c.err = errRequestTimeout
	default:
		c.err = errIncompleteBody
	}
	return count, c.err
}

// discardRemainder consumes the body of a refused request and reports whether the connection is reusable.
// Many clients read no response until they have sent everything, so closing would hide the error behind a reset.
func (c *connectionReader) discardRemainder() bool {
	if errors.Is(c.err, io.EOF) {
		return true
	}
	if c.err != nil || c.awaitsContinue || c.request.ContentLength-c.byteCount > maxDiscardBytes {
		return false
	}
	c.setDeadline(discardTimeout)
	size := smallDiscardReadBytes
	if c.request.ContentLength-c.byteCount > smallDiscardReadBytes {
		if c.transfers.largeDiscardCount.Add(1) <= maxLargeDiscardCount {
			size = largeDiscardReadBytes
		}
		defer c.transfers.largeDiscardCount.Add(-1)
	}
	scratch := buffer.Get(size)
	defer scratch.Release()
	// The wrapper hides the ReadFrom of io.Discard, which has its own small buffer.
	count, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.LimitReader(c.request.Body, maxDiscardBytes+1), scratch.Bytes())
	c.byteCount += count
	return err == nil && count <= maxDiscardBytes
}

// announcer is a connection that fills its packets across writes, once it knows that at least size bytes will follow.
// net/http writes a header with the first 4 KiB of its body, and crypto/tls writes each record by itself.
type announcer interface{ AnnounceBytes(size int) }

// connectionKey is the context key of a request's connection, below TLS.
type connectionKey struct{}

// headerLimitKey is the context key of a request's *headerlimit.Connection.
type headerLimitKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	ctx = context.WithValue(ctx, headerLimitKey{}, connection)
	return context.WithValue(ctx, connectionKey{}, getRawConnection(connection))
}

// getRawConnection returns the connection below the header limit and TLS.
func getRawConnection(connection net.Conn) net.Conn {
	connection = connection.(*headerlimit.Connection).Conn
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		return encrypted.NetConn()
	}
	return connection
}

// removeImpliedCacheControl keeps "Pragma: no-cache" from becoming an object's metadata.
func (r *request) removeImpliedCacheControl() error {
	if r.getHeader("Pragma") != "no-cache" || r.getHeader("Cache-Control") != "no-cache" {
		return nil
	}
	connection, isLimited := r.ctx.Value(headerLimitKey{}).(*headerlimit.Connection)
	if isLimited && !connection.RemoveImpliedCacheControl(r.http.Header) && r.isMutation() && r.http.Method != http.MethodDelete {
		r.setHeader("Connection", "close")
		return object.ErrServiceUnavailable.WithMessage("In a pipelined upload, Pragma: no-cache cannot be told from Cache-Control. Retry it on a new connection.")
	}
	return nil
}

// response writes the response under stallTimeout.
type response struct {
	writer          http.ResponseWriter
	transfers       *transferTracker
	clientWait      clientWait
	responseHeader  http.Header
	isHeaderWritten bool
	// status is the argument of writeStatus, or zero.
	status int
	// announcer is set only for the content of a GET. net/http discards the body of some other responses.
	announcer announcer
	// isKeptAlive means that startKeepAlive has sent the status 200 and the XML declaration.
	isKeptAlive   bool
	sentByteCount int64
	// drainTime is when a client at the lowest allowed rate has read all that was sent.
	drainTime time.Time
	// headerValues backs the value slices of responseHeader.
	headerValues     [8]string
	headerValueCount int
}

// setHeader sets a response header, spelled exactly as name, unless value is empty.
func (r *response) setHeader(name, value string) {
	switch index := r.headerValueCount; {
	case value == "":
	case index == len(r.headerValues):
		r.responseHeader[name] = []string{value}
	default:
		r.headerValues[index] = value
		r.responseHeader[name] = r.headerValues[index : index+1 : index+1]
		r.headerValueCount++
	}
}

func (r *response) setNumberHeader(name string, value int64) {
	r.setHeader(name, strconv.FormatInt(value, 10))
}

// refreshWriteDeadline starts stallTimeout at drainTime. The buffers of a client or proxy take megabytes at once, and then
// nothing until much of that has been read.
func (r *response) refreshWriteDeadline() {
	// This fails only on a closed connection, which the next write reports.
	_ = http.NewResponseController(r.writer).SetWriteDeadline(r.advanceDrainTime(0).Add(stallTimeout))
}

// advanceDrainTime adds the time for byteCount bytes to drainTime, and returns it.
func (r *response) advanceDrainTime(byteCount int) time.Time {
	now := time.Now()
	remaining := max(r.drainTime.Sub(now), 0) + stallTimeout*time.Duration(byteCount)/maxWriteBytes
	r.drainTime = now.Add(min(remaining, maxWriteTimeout-stallTimeout))
	return r.drainTime
}

// writeStatus sends the response header. Its result is always nil, for use in a handler's return statement.
func (r *response) writeStatus(status int) error {
	r.isHeaderWritten, r.status = true, status
	r.refreshWriteDeadline()
	r.writer.WriteHeader(status)
	return nil
}

// writeBody sends data after writeStatus.
func (r *response) writeBody(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		if r.sentByteCount > 0 {
			r.refreshWriteDeadline()
		}
		piece := data[offset:min(offset+maxWriteBytes, len(data))]
		if r.announcer != nil {
			r.announcer.AnnounceBytes(len(piece))
		}
		r.clientWait.begin(time.Now())
		count, err := r.transfers.trackIO(r.writer.Write, piece)
		r.clientWait.finish()
		offset += count
		r.sentByteCount += int64(count)
		r.advanceDrainTime(count)
		if err != nil {
			return offset, errClientDisconnected.WithMessage("Write the response: %v.", err)
		}
	}
	return len(data), nil
}
