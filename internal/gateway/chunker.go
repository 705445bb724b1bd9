package gateway

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/object"
)

const (
	// minProgressBytes is the least that a client must send to end a stall.
	minProgressBytes = 4 << 10
	// prefixBytes of a large chunk must arrive before the whole chunk is reserved.
	prefixBytes = 64 << 10
)

// chunker splits the body of an upload into chunks.
type chunker struct {
	admission *admission
	// prefixMemory is apart from admission.memory, so that uploads which wait for a whole chunk hold none of that.
	prefixMemory *budget
	body         object.Body
	chunkSize    int
	offset       int64
	// isFinished means that the reader has returned io.EOF, so that it has verified the body.
	isFinished bool
}

// readChunk returns the next chunk, which is shorter than chunkSize, and may be empty, only if it is the last.
func (c *chunker) readChunk(ctx context.Context) (*reservation, error) {
	size := c.chunkSize
	if c.body.Size != object.UnknownSize {
		size = int(min(int64(size), c.body.Size-c.offset))
	}
	memory := c.admission.memory.newReservation()
	var length int
	var err error
	if memory.tryPin(buffer.AlignUp(size)) {
		memory.body = buffer.Get(size)
		length, err = c.readAtLeast(memory.body.Bytes(), size)
	} else {
		memory, length, err = c.readEvictable(ctx, size)
	}
	c.offset += int64(length)
	if err == nil {
		err = c.verifySize(memory)
	}
	if err != nil {
		memory.release()
		return nil, fmt.Errorf("read upload at offset %d: %w", c.offset, err)
	}
	memory.body.Truncate(length)
	return memory, nil
}

// readEvictable takes memory only after bytes have arrived, and holds no part of the chunk buffer while it waits
// for the client. It returns a reservation even with an error.
func (c *chunker) readEvictable(ctx context.Context, size int) (memory *reservation, length int, err error) {
	transfer := c.admission.getTransferBuffer()
	defer c.admission.releaseTransferBuffer(transfer)
	memory = c.admission.memory.newReservation()
	startTime := time.Now()
	for memory.body == nil || length < size && !c.isFinished {
		destination := transfer.Bytes()[:min(transfer.Len(), size-length)]
		count, err := c.readStalling(memory, destination, min(minProgressBytes, len(destination)))
		if err != nil {
			return memory, length, err
		}
		if memory.body == nil || length+count > memory.body.Len() {
			source, capacity := c.admission.memory, size
			if size > smallReservationBytes && length+count <= prefixBytes {
				source, capacity = c.prefixMemory, prefixBytes
			}
			larger := source.newReservation()
			larger.startTime = startTime
			if err := larger.grow(ctx, buffer.AlignUp(capacity)); err != nil {
				larger.release()
				return memory, length, err
			}
			larger.body = buffer.Get(capacity)
			if length > 0 {
				copy(larger.body.Bytes(), memory.body.Bytes()[:length])
				memory.release()
			}
			memory = larger
		}
		length += copy(memory.body.Bytes()[length:], destination[:count])
	}
	return memory, length, nil
}

// verifySize reads io.EOF once the declared size has arrived, and rejects a body of any other size.
func (c *chunker) verifySize(memory *reservation) error {
	if c.offset == c.body.Size && !c.isFinished {
		count, err := c.readStalling(memory, make([]byte, 1), 1)
		if err != nil {
			return err
		}
		c.offset += int64(count)
	}
	if c.body.Size != object.UnknownSize && (c.offset > c.body.Size || c.isFinished && c.offset < c.body.Size) {
		return object.ErrInvalidRequest.WithMessage("The body does not have the declared size of %d bytes.", c.body.Size)
	}
	return nil
}

func (c *chunker) readStalling(memory *reservation, destination []byte, minCount int) (int, error) {
	memory.startStall()
	count, err := c.readAtLeast(destination, minCount)
	if memory.stopStall() && err == nil {
		err = errEvicted
	}
	return count, err
}

// readAtLeast differs from io.ReadAtLeast in that it drops no error and keeps io.EOF apart from io.ErrUnexpectedEOF.
func (c *chunker) readAtLeast(destination []byte, minCount int) (int, error) {
	return c.admission.waitForClient(func() (length int, err error) {
		for length < minCount && err == nil {
			var count int
			count, err = c.body.Reader.Read(destination[length:])
			length += count
		}
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure, not a verified end.
			c.isFinished, err = true, nil
		}
		return length, err
	})
}
