package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
)

// connectionLimiter bounds the connections of an HTTP server. At the limit, a new connection replaces the one that has
// waited longest for its client. If every other one waits for the response to a complete request, the new one is closed.
type connectionLimiter struct {
	maxCount int

	mutex sync.Mutex
	// idle has the connections that wait for their clients, oldest first. activeCount is the number of the others.
	idle        []net.Conn
	activeCount int
}

type connectionKey struct{}

// admitConnection is an http.Server.ConnContext.
func (l *connectionLimiter) admitConnection(ctx context.Context, connection net.Conn) context.Context {
	var evicted net.Conn
	l.mutex.Lock()
	if l.idle = append(l.idle, connection); len(l.idle)+l.activeCount > l.maxCount {
		evicted = l.idle[0]
		l.removeIdleLocked(evicted)
	}
	l.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close() // It fails only if the server has just closed it.
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// recordState must be called by the server's ConnState.
func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.removeIdleLocked(connection)
	}
}

func (l *connectionLimiter) removeIdleLocked(connection net.Conn) (wasIdle bool) {
	index := slices.Index(l.idle, connection)
	if index >= 0 {
		l.idle = slices.Delete(l.idle, index, index+1)
	}
	return index >= 0
}

// wrapHandler makes a connection active from the end of its request body until handler writes a response body or returns.
func (l *connectionLimiter) wrapHandler(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		connection, isActive := r.Context().Value(connectionKey{}).(net.Conn), false
		markActive := func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if l.removeIdleLocked(connection) {
				isActive = true
				l.activeCount++
			}
		}
		markIdle := func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if isActive {
				l.idle = append(l.idle, connection)
				isActive = false
				l.activeCount--
			}
		}
		defer markIdle()
		// net/http inspects the Body of the original request.
		request := *r
		if r.Body == http.NoBody {
			markActive()
		} else {
			request.Body = notifyingBody{r.Body, markActive}
		}
		handler(&notifyingWriter{w, markIdle}, &request)
	}
}

// notifyingWriter is passed by pointer, because runtime/trace compares its writer with ==, which panics on a function.
type notifyingWriter struct {
	http.ResponseWriter
	beforeWrite func()
}

// Unwrap lets a handler set the deadlines of its connection.
func (w *notifyingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *notifyingWriter) Write(data []byte) (int, error) {
	w.beforeWrite()
	return w.ResponseWriter.Write(data)
}

type notifyingBody struct {
	io.ReadCloser
	onEOF func()
}

func (b notifyingBody) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	if err == io.EOF {
		b.onEOF()
	}
	return count, err
}
