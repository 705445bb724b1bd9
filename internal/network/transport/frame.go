package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// A frame is laid out as follows, with little-endian integers:
//
//	kind uint8, method size uint8, body count uint16, header size uint32, ID uint64,
//	method, one uint32 size per body, header, bodies
const (
	framePrefixSize = 16
	maxMethodSize   = math.MaxUint8
	maxBodyCount    = math.MaxUint16
	// maxHeaderSize admits a cluster map that grew before its size was limited.
	maxHeaderSize = 512 << 20
	// maxFrameMemory bounds the memory that the header and the bodies of one frame occupy.
	maxFrameMemory = 1 << 30
	nilBodySize    = math.MaxUint32
	// rawBodyFlag is set in the size of a body that is outside TLS.
	rawBodyFlag = 1 << 31
	// headerGrowthSize is how much of a header is allocated before any of it has arrived.
	headerGrowthSize = 64 << 10
)

type frameKind uint8

const (
	// Sent by the dialer.
	frameRequest frameKind = iota + 1
	frameCancel
	frameOneWay
	framePing    // The ID is the send time, which framePong echoes.
	frameGoodbye // The dialer closes an idle connection.

	// Sent by the acceptor.
	frameResponse
	frameOverloaded
	frameFailure // The header is an error text.
	framePong
	frameKeepAlive // The acceptor is receiving bytes but has nothing to answer yet.

	// Sent by the dialer.
	frameCredit // The ID is the stream offset up to which the acceptor may write.
)

var errMalformedFrame = errors.New("malformed frame")

type frame struct {
	kind   frameKind
	id     uint64
	method string
	Message
	// allowsRawBodies means that the receiver knows rawBodyFlag.
	allowsRawBodies bool
}

func (f *frame) isRaw(body *buffer.Buffer) bool {
	return f.allowsRawBodies && body.IsCiphertext() && body.Len() > maxCopiedBodySize
}

// getBodyMemory returns the memory that a body of size bytes is charged.
func getBodyMemory(size int) int64 { return int64(buffer.AlignUp(max(size, 1))) }

// validate returns an error if the receiver would refuse f.
func (f *frame) validate() error {
	memoryBytes := int64(len(f.Header))
	for _, body := range f.Bodies {
		if body != nil {
			memoryBytes += getBodyMemory(body.Len())
		}
	}
	if len(f.method) > maxMethodSize || len(f.Header) > maxHeaderSize || len(f.Bodies) > maxBodyCount || memoryBytes > maxFrameMemory {
		return fmt.Errorf("message is too large: method of %d bytes, header of %d bytes, %d bodies, %d bytes in all",
			len(f.method), len(f.Header), len(f.Bodies), memoryBytes)
	}
	return nil
}

// appendTo appends all of f but the contents of its bodies.
func (f *frame) appendTo(output []byte) []byte {
	output = append(output, byte(f.kind), byte(len(f.method)))
	output = binary.LittleEndian.AppendUint16(output, uint16(len(f.Bodies)))
	output = binary.LittleEndian.AppendUint32(output, uint32(len(f.Header)))
	output = binary.LittleEndian.AppendUint64(output, f.id)
	output = append(output, f.method...)
	for _, body := range f.Bodies {
		size := uint32(nilBodySize)
		if body != nil {
			if size = uint32(body.Len()); f.isRaw(body) {
				size |= rawBodyFlag
			}
		}
		output = binary.LittleEndian.AppendUint32(output, size)
	}
	return append(output, f.Header...)
}

// frameReader parses frames. After readPrefix, the caller consumes the frame with readMessage or discardMessage.
type frameReader struct {
	source, rawSource io.Reader
	// scratch holds the prefix, the method and the body sizes of typical frames.
	scratch [128]byte

	kind       frameKind
	id         uint64
	method     []byte
	bodySizes  []byte
	headerSize int
	// memoryBytes is what the header and the bodies would occupy.
	memoryBytes int64
}

func (r *frameReader) readPrefix() error {
	r.method, r.bodySizes = nil, nil
	prefix := r.scratch[:framePrefixSize]
	if _, err := io.ReadFull(r.source, prefix); err != nil {
		return err
	}
	methodSize, bodyCount := int(prefix[1]), int(binary.LittleEndian.Uint16(prefix[2:]))
	headerSize := binary.LittleEndian.Uint32(prefix[4:])
	if headerSize > maxHeaderSize {
		return fmt.Errorf("%w: header size %d exceeds %d", errMalformedFrame, headerSize, maxHeaderSize)
	}
	r.kind, r.id, r.headerSize = frameKind(prefix[0]), binary.LittleEndian.Uint64(prefix[8:]), int(headerSize)
	extension, err := readGrowing(r.source, r.scratch[:0], methodSize+4*bodyCount)
	if err != nil {
		return err
	}
	r.method, r.bodySizes = extension[:methodSize], extension[methodSize:]
	r.memoryBytes = int64(headerSize)
	for index := range bodyCount {
		size, _ := r.locateBody(index)
		if size == nilBodySize {
			continue
		}
		if size > buffer.MaxSize {
			return fmt.Errorf("%w: body size %d exceeds %d", errMalformedFrame, size, buffer.MaxSize)
		}
		r.memoryBytes += getBodyMemory(int(size))
	}
	if r.memoryBytes > maxFrameMemory {
		return fmt.Errorf("%w: size %d exceeds %d", errMalformedFrame, r.memoryBytes, maxFrameMemory)
	}
	return nil
}

func (r *frameReader) locateBody(index int) (size uint32, source io.Reader) {
	if size = binary.LittleEndian.Uint32(r.bodySizes[4*index:]); size != nilBodySize && size&rawBodyFlag != 0 {
		return size &^ rawBodyFlag, r.rawSource
	}
	return size, r.source
}

// readMessage reads the header, into headerMemory if it fits, and the bodies, which the caller owns.
func (r *frameReader) readMessage(headerMemory []byte) (Message, error) {
	header, err := readGrowing(r.source, headerMemory[:0], r.headerSize)
	if err != nil || len(r.bodySizes) == 0 {
		return Message{Header: header}, err
	}
	bodies := make([]*buffer.Buffer, len(r.bodySizes)/4)
	for index := range bodies {
		size, source := r.locateBody(index)
		if size == nilBodySize {
			continue
		}
		bodies[index] = buffer.Get(int(size))
		if err := r.readBody(source, bodies[index]); err != nil {
			buffer.ReleaseAll(bodies)
			return Message{}, err
		}
	}
	return Message{Header: header, Bodies: bodies}, nil
}

// readBody fills body. A large body of a request is one to be stored, which its handler verifies as a whole.
func (r *frameReader) readBody(source io.Reader, body *buffer.Buffer) error {
	if r.kind == frameRequest && body.Len() >= chunk.MinLargeSize {
		return chunk.ReadAndHash(source, body)
	}
	_, err := io.ReadFull(source, body.Bytes())
	return err
}

func (r *frameReader) discardMessage() error {
	err := discardBytes(r.source, int64(r.headerSize))
	for index := 0; err == nil && index < len(r.bodySizes)/4; index++ {
		if size, source := r.locateBody(index); size != nilBodySize {
			err = discardBytes(source, int64(size))
		}
	}
	return err
}

func discardBytes(source io.Reader, size int64) (err error) {
	if size > 0 {
		_, err = io.CopyN(io.Discard, source, size)
	}
	return err
}

// readGrowing extends output to size bytes from source. It allocates in proportion to the bytes that have arrived.
func readGrowing(source io.Reader, output []byte, size int) ([]byte, error) {
	for len(output) < size {
		offset := len(output)
		stepSize := min(size-offset, max(offset, headerGrowthSize))
		output = slices.Grow(output, stepSize)[:offset+stepSize]
		if _, err := io.ReadFull(source, output[offset:]); err != nil {
			return nil, err
		}
	}
	return output, nil
}
