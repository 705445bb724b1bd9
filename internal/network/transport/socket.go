package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// flushSize is the amount of plaintext after which a writer flushes.
	flushSize = 256 << 10
	// socketBufferSize leaves capacity for TLS record overhead on flushSize bytes.
	socketBufferSize = flushSize + 32<<10
)

type socketBuffer [socketBufferSize]byte

var (
	socketBuffers = sync.Pool{New: func() any { return new(socketBuffer) }}

	errWriteBufferFull = errors.New("TLS write buffer is full")
)

// socket lies under a TLS connection and turns its record-sized reads and writes into large system calls.
// It holds a pooled buffer only while that buffer has unconsumed bytes.
type socket struct {
	net.Conn
	transport *Transport
	// class is valid, and writes are buffered, once isBuffering is set by the goroutine that made the handshake.
	class          Class
	isBuffering    bool
	handshakeBytes int
	permit         handshakePermit
	// pacer is nil unless the socket carries the responses of ClassRepair.
	pacer  *Pacer
	credit creditState
	// hasRead and hasWritten are set by I/O and cleared by the monitor.
	hasRead, hasWritten atomic.Bool
	onRead              func()
	// repairByteCount counts both directions on ClassRepair.
	repairByteCount atomic.Int64
	// hasPeerSent is remoteNode.hasSent. It is valid once isBuffering is set.
	hasPeerSent *atomic.Bool

	// descriptor is nil if the connection is not an operating system socket.
	descriptor   syscall.RawConn
	fillFunction func(descriptor uintptr) bool
	readBuffer   *socketBuffer
	unread       []byte
	readError    error
	// readSize bounds the next read into readBuffer.
	readSize int
	records  recordTracker

	// writeMutex is needed because TLS also writes alerts from the reading goroutine.
	writeMutex  sync.Mutex
	writeBuffer *socketBuffer
	writeSize   int
}

func (s *socket) attach(raw net.Conn) {
	s.Conn, s.readSize = raw, socketBufferSize
	if system, isSystem := raw.(syscall.Conn); isSystem {
		// On an error the descriptor stays nil, and Read reports the state of the connection.
		s.descriptor, _ = system.SyscallConn()
		s.fillFunction = s.fillReadBuffer
	}
}

// finishHandshake starts buffering. The handshake of a repair connection is charged to the limiter only now,
// because an acceptor does not know the class earlier.
func (s *socket) finishHandshake(class Class) {
	s.class, s.isBuffering = class, true
	s.countWritten(s.handshakeBytes)
	if limiter := s.transport.config.RepairLimiter; class == ClassRepair && limiter != nil {
		limiter.ReserveN(time.Now(), s.handshakeBytes)
	}
}

func (s *socket) Read(output []byte) (int, error) {
	if s.permit.semaphore == nil || len(s.unread) > 0 {
		return s.readRecord(output)
	}
	s.permit.release()
	count, err := s.readRecord(output)
	if err == nil {
		err = s.permit.acquire()
	}
	return count, err
}

func (s *socket) read(output []byte) (int, error) {
	if s.descriptor == nil {
		count, err := s.Conn.Read(output)
		s.countRead(count)
		return count, err
	}
	if len(s.unread) == 0 {
		if err := s.descriptor.Read(s.fillFunction); err != nil {
			return 0, err
		}
		if s.readError != nil {
			return 0, s.readError
		}
		s.countRead(len(s.unread))
	}
	count := copy(output, s.unread)
	if s.unread = s.unread[count:]; len(s.unread) == 0 {
		socketBuffers.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return count, nil
}

// fillReadBuffer makes one non-blocking read. It returns false, holding no buffer, if the caller has to wait.
func (s *socket) fillReadBuffer(descriptor uintptr) bool {
	memory := socketBuffers.Get().(*socketBuffer)
	count, isDone, err := tryTransfer(readDescriptor, "read", descriptor, memory[:s.readSize])
	if count == s.readSize {
		s.readSize = min(readSizeFactor*count, socketBufferSize)
	}
	if count > 0 {
		s.readBuffer, s.unread = memory, memory[:count]
	} else {
		socketBuffers.Put(memory)
	}
	s.readError = err
	return isDone
}

// Write buffers data until flush. After the handshake it never blocks, so TLS holds no lock across I/O.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		// A write ends a step of the handshake. The next step begins with a read, which acquires the permit again.
		s.permit.release()
		s.handshakeBytes += len(data)
		return s.Conn.Write(data)
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeSize+len(data) > socketBufferSize {
		return 0, errWriteBufferFull
	}
	if s.writeBuffer == nil {
		s.writeBuffer = socketBuffers.Get().(*socketBuffer)
	}
	s.writeSize += copy(s.writeBuffer[s.writeSize:], data)
	return len(data), nil
}

// flush writes the buffered bytes, and then raw. Only one goroutine calls it at a time.
func (s *socket) flush(ctx context.Context, raw []byte) error {
	s.writeMutex.Lock()
	memory, size := s.writeBuffer, s.writeSize
	s.writeBuffer, s.writeSize = nil, 0
	s.writeMutex.Unlock()
	if memory == nil {
		return s.writePaced(ctx, raw)
	}
	defer socketBuffers.Put(memory)
	return s.writeVectors(ctx, memory[:size], raw)
}

func (s *socket) writePaced(ctx context.Context, data []byte) error {
	if s.class == ClassRepair || len(data) == 0 {
		return s.writeRepair(ctx, data)
	}
	count, err := s.Conn.Write(data)
	s.countWritten(count)
	return err
}

func (s *socket) countRead(count int) {
	if count <= 0 {
		return
	}
	s.hasRead.Store(true)
	s.credit.readOffset += int64(count)
	s.onRead()
	if s.isBuffering {
		s.transport.metrics.classes[s.class].receivedBytes.Add(float64(count))
		if s.class == ClassRepair {
			s.repairByteCount.Add(int64(count))
		} else if !s.hasPeerSent.Load() {
			s.hasPeerSent.Store(true)
		}
	}
}

func (s *socket) countWritten(count int) {
	s.hasWritten.Store(true)
	s.transport.metrics.classes[s.class].sentBytes.Add(float64(count))
	if s.class == ClassRepair {
		s.credit.writeOffset += int64(count)
		s.repairByteCount.Add(int64(count))
		s.transport.metrics.repairUploadBytes.Add(float64(count))
	}
}
