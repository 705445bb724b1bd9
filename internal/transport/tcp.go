package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// maxCallSize bounds the time for which one system call keeps its processor.
const maxCallSize = 512 << 10

// tcpConnection is a TCP connection that makes its system calls with readDescriptor and writeDescriptor.
type tcpConnection struct {
	*net.TCPConn
	descriptor syscall.RawConn
}

func wrapConnection(raw net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	c := &tcpConnection{TCPConn: raw.(*net.TCPConn)}
	if c.descriptor, err = c.SyscallConn(); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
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

// transferResult is what a callback of syscall.RawConn passes back.
type transferResult struct {
	count int
	err   error
}

func (c *tcpConnection) Read(output []byte) (int, error) {
	if len(output) == 0 {
		return 0, nil
	}
	var result transferResult
	if err := c.descriptor.Read(func(descriptor uintptr) (isDone bool) {
		result.count, isDone, result.err = tryTransfer(readDescriptor, "read", descriptor, output)
		return isDone
	}); err != nil {
		return 0, err
	}
	return result.count, result.err
}

func (c *tcpConnection) Write(data []byte) (int, error) {
	var result transferResult
	if err := c.descriptor.Write(func(descriptor uintptr) bool {
		for result.count < len(data) && result.err == nil {
			count, isDone, err := tryTransfer(writeDescriptor, "write", descriptor, data[result.count:])
			if !isDone {
				return false
			}
			result = transferResult{result.count + count, err}
		}
		return true
	}); err != nil {
		return result.count, err
	}
	return result.count, result.err
}
