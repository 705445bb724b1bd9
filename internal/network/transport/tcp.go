package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

const (
	// maxCallSize bounds the time for which one system call keeps its processor.
	maxCallSize = 512 << 10
	// maxHeldSize is the size of the buffer in which net/http writes a header with the start of its body.
	maxHeldSize = 4 << 10
)

var heldBuffers = sync.Pool{New: func() any { return new([maxHeldSize]byte) }}

// tcpConnection is a TCP connection that makes its system calls with readDescriptor and writeDescriptor.
type tcpConnection struct {
	*net.TCPConn
	descriptor         syscall.RawConn
	receiving, sending transfer
	// announcedBytes is what remains to be written after AnnounceBytes. sending.mutex guards it and the following fields.
	announcedBytes int
	// held is a short write that waits, in heldBuffer, to share the system call of the next one.
	held       []byte
	heldBuffer *[maxHeldSize]byte
}

// transfer is the state of a Read or Write. It is part of the connection, so that neither allocates.
type transfer struct {
	mutex sync.Mutex
	// step is the callback for syscall.RawConn.
	step  func(descriptor uintptr) (isDone bool)
	data  []byte
	count int
	err   error
}

// run passes step to poll, which is a method of syscall.RawConn.
func (t *transfer) run(poll func(step func(uintptr) bool) error, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.count, t.err = data, 0, nil
	if err := poll(t.step); err != nil {
		t.err = err
	}
	t.data = nil
	return t.count, t.err
}

func wrapConnection(raw net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	c := &tcpConnection{TCPConn: raw.(*net.TCPConn)}
	if c.descriptor, err = c.SyscallConn(); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	c.receiving.step, c.sending.step = c.tryRead, c.tryWrite
	return c, nil
}

type tcpListener struct{ net.Listener }

func (l tcpListener) Accept() (net.Conn, error) { return wrapConnection(l.Listener.Accept()) }

// tryTransfer makes one non-blocking call on data, which is not empty. isDone is false if the caller has to wait.
func tryTransfer(call func(uintptr, []byte) (int, error), operation string, descriptor uintptr, data []byte) (count int, isDone bool, err error) {
	for {
		switch count, err := call(descriptor, data[:min(len(data), maxCallSize)]); {
		case err == nil && count == 0:
			return 0, true, io.EOF
		case err == nil:
			return count, true, nil
		case errors.Is(err, syscall.EAGAIN):
			return 0, false, nil
		case !errors.Is(err, syscall.EINTR):
			return 0, true, &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, err)}
		}
	}
}

func (c *tcpConnection) Read(output []byte) (int, error) {
	return c.receiving.run(c.descriptor.Read, output)
}

func (c *tcpConnection) tryRead(descriptor uintptr) (isDone bool) {
	t := &c.receiving
	t.count, isDone, t.err = tryTransfer(readDescriptor, "read", descriptor, t.data)
	return isDone
}

func (c *tcpConnection) Write(data []byte) (int, error) {
	return c.sending.run(c.descriptor.Write, data)
}

func (c *tcpConnection) tryWrite(descriptor uintptr) bool {
	t := &c.sending
	if size := len(t.data); t.count == 0 && c.heldBuffer == nil && size <= maxHeldSize && size < c.announcedBytes {
		c.heldBuffer = heldBuffers.Get().(*[maxHeldSize]byte)
		c.held, t.count, c.announcedBytes = append(c.heldBuffer[:0], t.data...), size, c.announcedBytes-size
	}
	write := func(descriptor uintptr, data []byte) (int, error) {
		return writeDescriptor(descriptor, c.held, data, len(data) < c.announcedBytes)
	}
	for t.count < len(t.data) && t.err == nil {
		count, isDone, err := tryTransfer(write, "write", descriptor, t.data[t.count:])
		if !isDone {
			return false
		}
		count -= c.consumeHeld(count)
		t.count, t.err, c.announcedBytes = t.count+count, err, max(c.announcedBytes-count, 0)
	}
	return true
}

// consumeHeld returns how many of count written bytes were held ones.
func (c *tcpConnection) consumeHeld(count int) int {
	count = min(count, len(c.held))
	if c.held = c.held[count:]; count > 0 && len(c.held) == 0 {
		heldBuffers.Put(c.heldBuffer)
		c.held, c.heldBuffer = nil, nil
	}
	return count
}

// AnnounceBytes promises that at least size bytes will be written. A short write or a partly filled packet may be held back
// until then, so that a header and its body share a system call and packets.
func (c *tcpConnection) AnnounceBytes(size int) {
	c.sending.mutex.Lock()
	defer c.sending.mutex.Unlock()
	c.announcedBytes = size
}
