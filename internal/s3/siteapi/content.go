package siteapi

import (
	"encoding/binary"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/model/object"
)

// Content travels in frames of frameBytes, except for the last. Each is followed by its hash, whose seed is its offset in the version.
const frameBytes, hashBytes = 64 << 10, 8

// GetFramedSize returns the length of the FrameContent of size bytes.
func GetFramedSize(size int64) int64 { return size + (size+frameBytes-1)/frameBytes*hashBytes }

// FrameContent takes the bytes of a version from offset to end, and yields their frames.
func FrameContent(content io.Reader, offset, end int64) io.Reader {
	return &frameReader{source: content, offset: offset, end: end}
}

// VerifyFrames is the inverse of FrameContent. It yields no byte of a frame before it has verified its hash.
func VerifyFrames(frames io.Reader, offset, end int64) io.Reader {
	return &frameReader{source: frames, offset: offset, end: end, isVerifying: true}
}

type frameReader struct {
	source      io.Reader
	offset, end int64
	isVerifying bool
	// unread is the rest of the latest frame, in buffer. err follows it.
	buffer, unread []byte
	err            error
}

func (r *frameReader) Read(output []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.readFrame()
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	count := copy(output, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *frameReader) readFrame() ([]byte, error) {
	size := max(min(r.end-r.offset, frameBytes), 0)
	if r.buffer == nil {
		r.buffer = make([]byte, size+hashBytes)
	}
	if size == 0 {
		if _, err := io.ReadFull(r.source, r.buffer[:1]); err != nil {
			return nil, err
		}
		return nil, object.ErrBadDigest.WithMessage("The content has more than the expected %d bytes.", r.end)
	}
	content, frame := r.buffer[:size], r.buffer[:size+hashBytes]
	input := content
	if r.isVerifying {
		input = frame
	}
	if _, err := io.ReadFull(r.source, input); err == io.EOF || err == io.ErrUnexpectedEOF { //nolint:errorlint // A wrapped error is a failure of r.source.
		return nil, object.ErrBadDigest.WithMessage("The content ends in the frame at offset %d, expected %d bytes.", r.offset, r.end)
	} else if err != nil {
		return nil, err
	}
	hash := xxh3.HashSeed(content, uint64(r.offset))
	if r.offset += size; !r.isVerifying {
		return binary.BigEndian.AppendUint64(content, hash), nil
	} else if hash != binary.BigEndian.Uint64(frame[size:]) {
		return nil, object.ErrBadDigest.WithMessage("The frame at offset %d does not match its hash.", r.offset-size)
	}
	return content, nil
}
