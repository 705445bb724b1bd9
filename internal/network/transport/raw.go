package transport

import (
	"context"
	"encoding/binary"
)

// A body that is marked as ciphertext crosses a connection as it is, between two TLS records. Its size is in the frame,
// inside TLS, and its receiver verifies it against a hash.

const (
	recordHeaderSize = 5
	// minReadSize is the size of the buffered read after such a body, because another may follow a short header.
	// A read that is filled makes the next one readSizeFactor times as large.
	minReadSize    = 4 << 10
	readSizeFactor = 8
)

// recordTracker follows the boundaries of the received TLS records. It keeps crypto/tls, which would otherwise read
// ahead, from taking the bytes after a record.
type recordTracker struct {
	header                    [recordHeaderSize]byte
	headerSize, remainingSize int
}

// limitRead shortens output to the remainder of the current header or payload.
func (t *recordTracker) limitRead(output []byte) []byte {
	if t.remainingSize > 0 {
		return output[:min(len(output), t.remainingSize)]
	}
	return output[:min(len(output), recordHeaderSize-t.headerSize)]
}

// consumeBytes advances over the result of a limited read.
func (t *recordTracker) consumeBytes(data []byte) {
	if t.remainingSize > 0 {
		t.remainingSize -= len(data)
	} else if t.headerSize += copy(t.header[t.headerSize:], data); t.headerSize == recordHeaderSize {
		t.headerSize, t.remainingSize = 0, int(binary.BigEndian.Uint16(t.header[3:]))
	}
}

func (s *socket) readRecord(output []byte) (int, error) {
	count, err := s.read(s.records.limitRead(output))
	s.records.consumeBytes(output[:count])
	return count, err
}

// rawReader reads the bytes between two TLS records, without a copy unless they are already buffered.
type rawReader struct{ socket *socket }

func (r rawReader) Read(output []byte) (int, error) {
	s := r.socket
	if s.readSize = minReadSize; len(s.unread) > 0 {
		return s.read(output)
	}
	count, err := s.Conn.Read(output)
	s.countRead(count)
	return count, err
}

// writeVectors writes records and then raw, which share a packet on an unpaced socket.
func (s *socket) writeVectors(ctx context.Context, records, raw []byte) error {
	if tcp, isTCP := s.Conn.(*tcpConnection); isTCP && s.class != ClassRepair && len(raw) > 0 {
		tcp.AnnounceBytes(len(records) + len(raw))
	}
	if err := s.writePaced(ctx, records); err != nil {
		return err
	}
	return s.writePaced(ctx, raw)
}
