package gateway

import (
	"context"
	"fmt"
	"hash"
	"io"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// chunker splits the body of an upload into chunks and computes its MD5. It reads pieces into a transfer buffer, so
// that a blocked read pins no chunk in memory.
type chunker struct {
	gateway   *Gateway
	target    shardclient.Target
	body      object.Body
	chunkSize int
	offset    int64
	// isFinished means that the reader has returned io.EOF, so that it has verified the body.
	isFinished bool

	digest  hash.Hash
	hashing sync.WaitGroup
	// piece, unless nil, is not in digest yet. reservedBytes is its share of Gateway.transferMemory.
	piece         *buffer.Buffer
	reservedBytes int
}

// getChunkSize returns the size of the first chunk of a body of bodySize, which may be object.UnknownSize.
func (g *Gateway) getChunkSize(bodySize int64) int {
	chunkSize := g.GetMap().ChunkSize
	if bodySize == object.UnknownSize {
		return chunkSize
	}
	return int(min(int64(chunkSize), bodySize))
}

// readChunk returns the next chunk, which is shorter than chunkSize, and may be empty, only if it is the last.
func (c *chunker) readChunk(ctx context.Context) (*incomingChunk, error) {
	size := c.chunkSize
	if c.body.Size != object.UnknownSize {
		size = int(min(int64(size), c.body.Size-c.offset))
	}
	incoming, startTime := c.gateway.newIncomingChunk(c.target, size), time.Now()
	if err := c.fillChunk(ctx, incoming, size); err != nil {
		incoming.release()
		return nil, fmt.Errorf("read upload at offset %d: %w", c.offset, err)
	}
	if isSlowTransfer(incoming.length, time.Since(startTime)) {
		incoming.forwardPaced(ctx)
	}
	return incoming, nil
}

func (c *chunker) fillChunk(ctx context.Context, incoming *incomingChunk, size int) error {
	for length := 0; ; {
		c.startHashing()
		startTime := incoming.startRead()
		if err := c.readPiece(min(size-length, shardrpc.FragmentSize-length%shardrpc.FragmentSize)); err != nil {
			return err
		}
		if length += c.piece.Len(); length == size || c.isFinished {
			return incoming.appendLastPiece(ctx, c.piece.Bytes())
		}
		if err := incoming.appendPiece(ctx, c.piece.Bytes(), time.Since(startTime)); err != nil {
			return err
		}
	}
}

// hashRemainder completes c.digest without storing the rest of the body.
func (c *chunker) hashRemainder() error {
	for c.finishHashing(); !c.isFinished; c.finishHashing() {
		if err := c.readPiece(shardrpc.FragmentSize); err != nil {
			return err
		}
	}
	return nil
}

// readPiece sets c.piece to at most maxSize bytes.
func (c *chunker) readPiece(maxSize int) error {
	c.reservedBytes = c.gateway.transferMemory.Reserve(maxSize)
	c.piece = buffer.Get(c.reservedBytes)
	count, err := c.readFull(c.piece.Bytes())
	if err != nil {
		return err
	}
	c.piece.Truncate(count)
	return c.verifySize()
}

// verifySize reads io.EOF once the declared size has arrived, and rejects a body of any other size.
func (c *chunker) verifySize() error {
	if c.offset == c.body.Size && !c.isFinished {
		if _, err := c.readFull(make([]byte, 1)); err != nil {
			return err
		}
	}
	if c.body.Size != object.UnknownSize && (c.offset > c.body.Size || c.isFinished && c.offset < c.body.Size) {
		return object.ErrInvalidRequest.WithMessage("The body does not have the declared size of %d bytes.", c.body.Size)
	}
	return nil
}

// readFull differs from io.ReadFull in that it drops no error and keeps io.EOF apart from io.ErrUnexpectedEOF.
func (c *chunker) readFull(destination []byte) (int, error) {
	return c.gateway.writes.WaitForClient(func() (length int, err error) {
		for length < len(destination) && err == nil {
			var count int
			count, err = c.body.Reader.Read(destination[length:])
			length += count
		}
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure, not a verified end.
			c.isFinished, err = true, nil
		}
		c.offset += int64(length)
		return length, err
	})
}

// startHashing consumes c.piece. MD5 is the slowest step of an upload, so a large piece overlaps with the next read.
func (c *chunker) startHashing() {
	c.hashing.Wait()
	piece, reservedBytes := c.piece, c.reservedBytes
	if piece == nil || piece.Len() < chunk.BlockSize {
		c.finishHashing()
		return
	}
	c.piece = nil
	c.hashing.Add(1)
	c.gateway.tasks.Go(func() {
		defer c.hashing.Done()
		c.hashPiece(piece, reservedBytes)
	})
}

// finishHashing completes c.digest and releases the transfer buffers.
func (c *chunker) finishHashing() {
	if c.hashing.Wait(); c.piece != nil {
		c.hashPiece(c.piece, c.reservedBytes)
		c.piece = nil
	}
}

func (c *chunker) hashPiece(piece *buffer.Buffer, reservedBytes int) {
	c.digest.Write(piece.Bytes())
	piece.Release()
	c.gateway.transferMemory.Release(reservedBytes)
}
