package transport

import (
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/kavrel/kavrel/internal/base/buffer"
)

const (
	// maxCopiedBodySize is the size up to which copying a body is cheaper than giving it a TLS record of its own.
	maxCopiedBodySize = 4 << 10
	// A paced run of bodies of up to maxCopiedRunSize is copied, which is cheaper than a system call of its own.
	maxCopiedRunSize = 32 << 10
	// maxPooledBatchSize keeps rare large batches out of the pool.
	maxPooledBatchSize = 256 << 10
	// maxControlQueuedBytes is the queue size at which a peer is taken to send frames without reading the answers.
	maxControlQueuedBytes = 2 * maxFrameMemory
)

// queuedBody is a retained body that belongs at offset of its batch's bytes.
type queuedBody struct {
	offset int
	body   *buffer.Buffer
	isRaw  bool
}

// frameBatch is a sequence of encoded frames that are flushed together.
type frameBatch struct {
	bytes  []byte
	bodies []queuedBody
	size   int64
}

var frameBatches = sync.Pool{New: func() any { return new(frameBatch) }}

// enqueueLocked appends f to the send queue of a connection that is not closed. It borrows the bodies of f.
func (c *connection) enqueueLocked(f *frame) {
	if c.queue == nil {
		c.queue = frameBatches.Get().(*frameBatch)
	}
	c.transport.metrics.sentFrames.Inc()
	defer c.scheduleCheck()
	batch := c.queue
	size := -len(batch.bytes)
	f.allowsRawBodies = c.isEstablished.Load()
	batch.bytes = f.appendTo(batch.bytes)
	for _, body := range f.Bodies {
		switch {
		case body == nil:
		case body.Len() <= maxCopiedBodySize:
			batch.bytes = append(batch.bytes, body.Bytes()...)
		default:
			batch.bodies = append(batch.bodies, queuedBody{len(batch.bytes), body.Retain(), f.isRaw(body)})
			size += body.Len()
		}
	}
	size += len(batch.bytes)
	batch.size += int64(size)
	c.addQueuedBytes(int64(size))
}

func (c *connection) addQueuedBytes(delta int64) {
	c.queuedBytes.Add(delta)
	if c.isInbound {
		c.transport.budgets[c.class].responseBytes.Add(delta)
	}
}

func (c *connection) releaseBatch(batch *frameBatch) {
	c.addQueuedBytes(-batch.size)
	for _, queued := range batch.bodies {
		queued.body.Release()
	}
	if cap(batch.bytes) <= maxPooledBatchSize {
		clear(batch.bodies)
		*batch = frameBatch{bytes: batch.bytes[:0], bodies: batch.bodies[:0]}
		frameBatches.Put(batch)
	}
}

// sendControl queues a frame without a message.
func (c *connection) sendControl(kind frameKind, id uint64) { c.sendFrame(&frame{kind: kind, id: id}) }

// sendFrame queues f regardless of maxQueuedBytes.
func (c *connection) sendFrame(f *frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeReason == nil {
		c.enqueueLocked(f)
		c.startWriterLocked()
	}
}

// claimWriterLocked reports whether the caller has to run writeQueue.
func (c *connection) claimWriterLocked() bool {
	if c.hasWriter || c.queue == nil || !c.isEstablished.Load() {
		return false
	}
	c.hasWriter = true
	return true
}

func (c *connection) startWriterLocked() {
	if c.claimWriterLocked() {
		c.transport.workers.Go(c.writeFunction)
	}
}

// writeQueue writes batches until the queue is empty. Frames that arrive during one write share the next.
func (c *connection) writeQueue() {
	// Goroutines that are ready to run may add frames first. With an idle processor, yielding costs no time.
	// A body shares no system call, and is still in this processor's cache.
	c.mutex.Lock()
	hasBody := c.queue != nil && len(c.queue.bodies) > 0
	c.mutex.Unlock()
	if !hasBody {
		runtime.Gosched()
	}
	for {
		c.mutex.Lock()
		batch := c.queue
		c.queue, c.hasWriter = nil, batch != nil
		c.mutex.Unlock()
		if batch == nil {
			return
		}
		err := c.writeBatch(batch)
		c.releaseBatch(batch)
		if err != nil {
			_ = c.close(err)
		}
	}
}

func (c *connection) writeBatch(batch *frameBatch) error {
	offset := 0
	for remaining := batch.bodies; len(remaining) > 0; {
		if err := c.writeBytes(c.stream, batch.bytes[offset:remaining[0].offset]); err != nil {
			return err
		}
		offset = remaining[0].offset
		count, err := c.writeBodies(remaining)
		if err != nil {
			return err
		}
		// Releasing immediately keeps the queue size accurate while a long batch is paced.
		for index, queued := range remaining[:count] {
			size := int64(queued.body.Len())
			batch.size -= size
			c.addQueuedBytes(-size)
			queued.body.Release()
			remaining[index].body = nil
		}
		remaining = remaining[count:]
	}
	if err := c.writeBytes(c.stream, batch.bytes[offset:]); err != nil {
		return err
	}
	return c.flush(nil)
}

// writeBodies writes the first count of bodies, which is at least one.
func (c *connection) writeBodies(bodies []queuedBody) (count int, err error) {
	first := bodies[0]
	if !first.isRaw {
		return 1, c.writeBytes(c.stream, first.body.Bytes())
	}
	if c.socket.pacer != nil {
		return c.writePacedRun(bodies)
	}
	// The monitor sees progress after each write.
	for data := range slices.Chunk(first.body.Bytes(), flushSize) {
		if err := c.flush(data); err != nil {
			return 0, err
		}
	}
	return 1, nil
}

// writePacedRun is writeBodies for raw bodies with a Pacer. Its slices span adjacent bodies, which saves a system call
// and a short packet for each.
func (c *connection) writePacedRun(bodies []queuedBody) (count int, err error) {
	var vectors [][]byte
	size := 0
	for _, next := range bodies {
		if size > 0 && (!next.isRaw || next.offset != bodies[0].offset || size+next.body.Len() > maxRatedSliceSize) {
			break
		}
		vectors, size = append(vectors, next.body.Bytes()), size+next.body.Len()
	}
	if size <= maxCopiedRunSize {
		return 1, c.writeBytes(&c.socket, vectors[0])
	}
	if err := c.flush(nil); err != nil {
		return 0, err
	}
	return len(vectors), c.socket.writeRepair(c.ctx, vectors...)
}

// writeBytes passes data through output into the socket's buffer, and flushes after every flushSize bytes.
func (c *connection) writeBytes(output io.Writer, data []byte) error {
	for len(data) > 0 {
		count, err := output.Write(data[:min(len(data), flushSize-c.unflushedBytes)])
		data = data[count:]
		if c.unflushedBytes += count; err == nil && c.unflushedBytes == flushSize {
			err = c.flush(nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) flush(raw []byte) error {
	c.unflushedBytes = 0
	return c.socket.flush(c.ctx, raw)
}
