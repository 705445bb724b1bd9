package transporttest

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// windowSize bounds the bytes that are in flight or unread in one direction.
	windowSize = 1 << 20
	// segmentSize is the unit in which the connections of a host with a bandwidth limit alternate.
	segmentSize = 16 << 10
)

// segment is data in flight or, if data is nil, the end of the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// socket is one end of a connection.
type socket struct {
	// hasDroppedWrite means that a write exceeded Conditions.MaxWriteBytes, so no later byte arrives.
	hasDroppedWrite bool

	host    *Host
	address address
	peer    *socket
	// changed is signalled when a blocked Read or Write of this socket may be able to continue.
	changed                     sync.Cond
	incoming                    []segment
	incomingBytes               int
	readDeadline, writeDeadline time.Time
	// err is returned by all I/O once the socket is closed or reset.
	err error
}

func newSocketLocked(host *Host, port string) *socket {
	s := &socket{host: host, address: address(net.JoinHostPort(host.name, port))}
	s.changed.L = &host.network.mutex
	host.sockets[s] = struct{}{}
	return s
}

func (s *socket) checkLocked(deadline time.Time) error {
	if s.err == nil && !deadline.IsZero() && !time.Now().Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	return s.err
}

func (s *socket) Read(output []byte) (int, error) {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for {
		if err := s.checkLocked(s.readDeadline); err != nil {
			return 0, err
		}
		if len(s.incoming) == 0 || s.host.network.isBlockedLocked(s.peer.host.name, s.host.name) {
			waitUntil(&s.changed, s.readDeadline)
			continue
		}
		first := &s.incoming[0]
		if time.Now().Before(first.arrivalTime) {
			waitUntil(&s.changed, s.readDeadline, first.arrivalTime)
			continue
		}
		if first.data == nil {
			return 0, io.EOF
		}
		count := copy(output, first.data)
		if first.data = first.data[count:]; len(first.data) == 0 {
			*first = segment{}
			s.incoming = s.incoming[1:]
		}
		if s.incomingBytes >= windowSize {
			s.peer.changed.Broadcast()
		}
		s.incomingBytes -= count
		return count, nil
	}
}

func (s *socket) Write(data []byte) (int, error) {
	network := s.host.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	var transmitEndTime time.Time
	for offset := 0; ; {
		if err := s.checkLocked(s.writeDeadline); err != nil || offset == len(data) {
			return offset, err
		}
		switch {
		case s.peer.err != nil && !s.peer.host.isSilent && !s.isPartitionedLocked():
			s.failLocked(syscall.ECONNRESET)
		case s.peer.incomingBytes >= windowSize:
			waitUntil(&s.changed, s.writeDeadline)
		case time.Now().Before(transmitEndTime):
			waitUntil(&s.changed, s.writeDeadline, transmitEndTime)
		default:
			size := min(len(data)-offset, windowSize)
			transmitEndTime = time.Now()
			if bandwidth := network.getConditionsLocked(s.host.name).BytesPerSecond; bandwidth > 0 {
				size = min(size, segmentSize)
				if s.host.transmitEndTime.After(transmitEndTime) {
					transmitEndTime = s.host.transmitEndTime
				}
				transmitEndTime = transmitEndTime.Add(time.Duration(int64(size) * int64(time.Second) / bandwidth))
				s.host.transmitEndTime = transmitEndTime
			}
			s.transmitLocked(bytes.Clone(data[offset:offset+size]), transmitEndTime)
			offset += size
		}
	}
}

func (s *socket) isPartitionedLocked() bool {
	network := s.host.network
	return network.isBlockedLocked(s.host.name, s.peer.host.name) || network.isBlockedLocked(s.peer.host.name, s.host.name)
}

func (s *socket) transmitLocked(data []byte, sendTime time.Time) {
	maxWriteBytes := s.host.network.getConditionsLocked(s.host.name).MaxWriteBytes
	if s.hasDroppedWrite = s.hasDroppedWrite || maxWriteBytes > 0 && len(data) > maxWriteBytes; s.hasDroppedWrite {
		return
	}
	receiver := s.peer.host
	if bandwidth := receiver.network.getConditionsLocked(receiver.name).ReceiveBytesPerSecond; bandwidth > 0 {
		if now := time.Now(); receiver.receiveEndTime.Before(now) {
			receiver.receiveEndTime = now
		}
		if receiver.receiveEndTime = receiver.receiveEndTime.Add(time.Duration(int64(len(data)) * int64(time.Second) / bandwidth)); receiver.receiveEndTime.After(sendTime) {
			sendTime = receiver.receiveEndTime
		}
	}
	arrivalTime := sendTime.Add(s.host.network.drawDelayLocked(s.host.name, s.peer.host.name))
	s.peer.incoming = append(s.peer.incoming, segment{data, arrivalTime})
	s.peer.incomingBytes += len(data)
	s.peer.changed.Broadcast()
}

func (s *socket) failLocked(err error) {
	if s.err == nil {
		s.err, s.incoming, s.incomingBytes = err, nil, 0
		delete(s.host.sockets, s)
		s.changed.Broadcast()
		s.peer.changed.Broadcast()
	}
}

func (s *socket) closeLocked() {
	if s.err == nil {
		s.transmitLocked(nil, time.Now())
		s.failLocked(net.ErrClosed)
	}
}

// update runs change with the mutex held and wakes blocked I/O.
func (s *socket) update(change func()) error {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	change()
	s.changed.Broadcast()
	return nil
}

func (s *socket) Close() error         { return s.update(s.closeLocked) }
func (s *socket) LocalAddr() net.Addr  { return s.address }
func (s *socket) RemoteAddr() net.Addr { return s.peer.address }

func (s *socket) SetDeadline(deadline time.Time) error {
	return s.update(func() { s.readDeadline, s.writeDeadline = deadline, deadline })
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	return s.update(func() { s.readDeadline = deadline })
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	return s.update(func() { s.writeDeadline = deadline })
}
