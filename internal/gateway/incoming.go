package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/gateway/spool"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

const (
	// A client below minFastBytesPerSecond is slow. Its rate is measured over each rateInterval.
	minFastBytesPerSecond = 2 << 20
	rateInterval          = 100 * time.Millisecond
	// spoolDelay is how long a client that seems fast waits for memory before it uses the spool. Without a delay
	// overload would add disk writes, and without a limit a burst of slow clients would take one rateInterval each.
	spoolDelay = 2 * time.Second
	// maxStoringChunkCount is the number of complete large chunks above which the gateway's link or CPU is busy anyway.
	// Forwarding the chunk of a fast client would then only add messages.
	maxStoringChunkCount = 1
)

func isSlowTransfer(size int, duration time.Duration) bool {
	return float64(size) < duration.Seconds()*minFastBytesPerSecond
}

// incomingChunk collects one chunk of an upload. In memory it is sealed and forwarded as it arrives. While memory is
// under pressure, the chunk of a slow client is in the spool until it is complete.
type incomingChunk struct {
	gateway *Gateway
	target  shardclient.Target
	// maxSize bounds the size of the body.
	maxSize int
	sealer  *chunk.Sealer

	// readStartTime is that of the read from the client that is in progress, or nil.
	readStartTime atomic.Pointer[time.Time]

	// lock guards the remaining fields against checkRate. It is a channel because it is held across disk operations.
	lock chan struct{}
	// Of the length bytes, the first sealedLength are ciphertext. checkedLength is the length at the last checkRate.
	length, sealedLength, checkedLength int
	// readDuration is the time of the completed reads since grantTime, at which the chunk got its memory.
	// checkedDuration is getReadDuration at the last checkRate.
	readDuration, checkedDuration time.Duration
	grantTime                     time.Time
	memory                        *admission.Reservation
	// The bytes are in body or in spooled.
	body      *buffer.Buffer
	spooled   *spool.Entry
	forwarder *forwarder
	// rateTimer is non-nil while the chunk is incomplete and in memory.
	rateTimer *time.Timer
	// err is why checkRate has dropped the bytes.
	err error
	// reference lacks the ID, which is drawn last because a slow chunk may outlast its epoch.
	reference chunk.Reference
	// isStoring means that the chunk counts in Gateway.storingChunkCount.
	isStoring bool
}

func (g *Gateway) newIncomingChunk(target shardclient.Target, maxContentSize int) *incomingChunk {
	return &incomingChunk{
		gateway: g, target: target, maxSize: chunk.GetSealedSize(maxContentSize), sealer: chunk.NewSealer(),
		lock: make(chan struct{}, 1), memory: g.writes.Memory.NewReservation(),
	}
}

func (c *incomingChunk) acquireLock() { c.lock <- struct{}{} }

func (c *incomingChunk) releaseLock() { <-c.lock }

// startRead returns the time at which the read of the next piece starts.
func (c *incomingChunk) startRead() time.Time {
	now := time.Now()
	c.readStartTime.Store(&now)
	return now
}

// getReadDuration includes the read that is in progress.
func (c *incomingChunk) getReadDuration() time.Duration {
	if startTime := c.readStartTime.Load(); startTime != nil {
		return c.readDuration + time.Since(*startTime)
	}
	return c.readDuration
}

func (c *incomingChunk) finishRead() {
	c.readDuration = c.getReadDuration()
	c.readStartTime.Store(nil)
}

// appendPiece adds content that does not end the chunk, and that took duration to arrive.
// Its size is a multiple of buffer.Alignment.
func (c *incomingChunk) appendPiece(ctx context.Context, piece []byte, duration time.Duration) error {
	c.acquireLock()
	defer c.releaseLock()
	c.finishRead()
	isSlow := isSlowTransfer(len(piece), duration)
	if isSlow {
		c.gateway.slowChunks.RecordArrival(len(piece))
	}
	if c.length == 0 {
		c.err = c.allocateStorage(ctx, isSlow)
	}
	switch {
	case c.err != nil:
		return c.err
	case c.spooled != nil:
		c.length += len(piece)
		return c.runInactive(func() error { return convertSpoolError(c.spooled.Append(ctx, piece)) })
	}
	c.appendToBody(piece, false)
	if c.forwarder != nil {
		c.forwarder.sendFragments(c.body.Bytes()[:c.sealedLength])
	}
	return nil
}

// appendLastPiece completes c.body and c.reference. An empty chunk has neither.
func (c *incomingChunk) appendLastPiece(ctx context.Context, piece []byte) error {
	c.acquireLock()
	defer c.releaseLock()
	c.finishRead()
	c.stopRateTimer()
	if c.err != nil || c.length+len(piece) == 0 {
		return c.err
	}
	if c.body == nil {
		c.maxSize = min(c.maxSize, chunk.GetSealedSize(c.length+len(piece)))
		if err := c.allocateBody(ctx); err != nil {
			return err
		}
	}
	if c.spooled != nil {
		defer c.spooled.Release()
		if err := c.spooled.ReadAll(ctx, c.body); err != nil {
			return convertSpoolError(err)
		}
	}
	c.appendToBody(piece, true)
	var trailer []byte
	c.reference, trailer = c.sealer.Finish(chunk.ID{})
	copy(c.body.Bytes()[c.length:], trailer)
	c.body.MarkCiphertext()
	c.body.Truncate(int(c.reference.Size))
	c.body.SetHash(c.reference.Hash)
	return nil
}

// forwardPaced stages a complete chunk one fragment at a time, after the slow chunks before it. The gateway's link then
// carries an even flow, behind which fast clients do not queue. Pacing ends when a request waits for memory.
func (c *incomingChunk) forwardPaced(ctx context.Context) {
	if c.sealedLength <= shardrpc.FragmentSize || c.forwarder != nil {
		return
	}
	g := c.gateway
	start, duration := g.slowChunks.ScheduleDeparture(c.sealedLength)
	waitForOffset := func(offset int) bool {
		delay := time.Until(start.Add(duration * time.Duration(offset) / time.Duration(c.sealedLength)))
		return delay <= 0 || g.writes.Memory.HasWaiters() || async.Sleep(ctx, delay)
	}
	if waitForOffset(0) {
		c.forwarder = g.startForwarder(c.target, c.body.Len())
	}
	for end := shardrpc.FragmentSize; c.forwarder != nil && end < c.sealedLength; end += shardrpc.FragmentSize {
		c.forwarder.sendFragments(c.body.Bytes()[:end])
		if !waitForOffset(end) {
			return
		}
	}
}

// startStore starts the copies of a complete chunk that is not empty.
func (c *incomingChunk) startStore(ctx context.Context) *bodyStore {
	if c.isStoring = c.maxSize > admission.MaxSmallBytes; c.isStoring {
		c.gateway.storingChunkCount.Add(1)
	}
	return c.gateway.startStore(ctx, c.target, c.body, c.reference, c.forwarder)
}

// appendToBody seals all whole blocks, or all bytes if piece is the last. It copies only the plaintext of blocks that
// are divided between pieces.
func (c *incomingChunk) appendToBody(piece []byte, isLast bool) {
	body, unsealedMask := c.body.Bytes(), chunk.BlockSize-1
	if isLast {
		unsealedMask = 0
	}
	headSize := copy(body[c.length:], piece[:min(len(piece), -c.length&(chunk.BlockSize-1))])
	c.length, piece = c.length+headSize, piece[headSize:]
	c.sealPrefix(c.length &^ unsealedMask)
	blocksSize := len(piece) &^ unsealedMask
	c.sealer.SealBlocks(body[c.length:], piece[:blocksSize])
	c.length, c.sealedLength, piece = c.length+blocksSize, c.sealedLength+blocksSize, piece[blocksSize:]
	c.length += copy(body[c.length:], piece)
}

func (c *incomingChunk) sealPrefix(length int) {
	blocks := c.body.Bytes()[c.sealedLength:length]
	c.sealer.SealBlocks(blocks, blocks)
	c.sealedLength = length
}

func (c *incomingChunk) allocateBody(ctx context.Context) error {
	err := c.memory.Grow(ctx, buffer.AlignUp(c.maxSize))
	if err == nil {
		c.body, c.grantTime, c.readDuration = buffer.Get(c.maxSize), time.Now(), 0
	}
	return err
}

// allocateStorage sets c.body or c.spooled.
func (c *incomingChunk) allocateStorage(ctx context.Context, isSlow bool) error {
	g := c.gateway
	switch {
	case c.maxSize <= admission.MaxSmallBytes || isSlow && c.memory.TryReserve(buffer.AlignUp(c.maxSize)):
		if err := c.allocateBody(ctx); err != nil {
			return err
		}
	case !isSlow && c.waitForBodyMemory(ctx):
		if g.storingChunkCount.Load() <= maxStoringChunkCount {
			c.forwarder = g.startForwarder(c.target, c.maxSize)
		}
	default:
		return c.runInactive(func() error { return c.moveToSpool(ctx) })
	}
	c.rateTimer = time.AfterFunc(rateInterval, func() { c.checkRate(ctx) })
	return nil
}

// runInactive runs wait while the request does not count as active. Thousands of slow clients wait together after a
// burst or a short delay of the spool, which is no overload of the cluster.
func (c *incomingChunk) runInactive(wait func() error) error {
	_, err := c.gateway.writes.WaitForClient(func() (int, error) { return 0, wait() })
	return err
}

// waitForBodyMemory reports whether it has set c.body. It gives up after spoolDelay, unless the queue waits for the
// cluster: the spool would then only add work, and hide the chunk from the estimate by which new writes are refused.
func (c *incomingChunk) waitForBodyMemory(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(spoolDelay, func() {
		if !c.gateway.writes.Memory.IsQueueMeasured() {
			cancel()
		}
	}).Stop()
	return c.runInactive(func() error { return c.allocateBody(ctx) }) == nil
}

// checkRate ends the forwarding for a slow client, and frees its memory if that is under pressure.
func (c *incomingChunk) checkRate(ctx context.Context) {
	c.acquireLock()
	defer c.releaseLock()
	if c.rateTimer == nil {
		return
	}
	// Only the time in reads counts. In the rest, the client waits for a busy gateway.
	duration := c.getReadDuration() - c.checkedDuration
	c.checkedDuration += duration
	if budget := c.gateway.writes.Memory; duration >= rateInterval/2 && isSlowTransfer(c.length-c.checkedLength, min(duration, rateInterval)) {
		c.stopForwarding()
		if budget.IsUnderPressure() {
			// Without a spool, the upload fails only for a request that cannot proceed otherwise.
			if err := c.moveToSpool(ctx); err == nil || budget.HasWaiters() {
				c.err = err
				c.releaseMemory()
				return
			}
		}
	}
	c.checkedLength = c.length
	c.rateTimer.Reset(rateInterval)
}

// moveToSpool sets c.spooled to an entry with the bytes that have arrived.
func (c *incomingChunk) moveToSpool(ctx context.Context) error {
	g := c.gateway
	entry, err := g.spool.NewEntry(ctx, c.maxSize)
	if err == nil && c.length > 0 {
		err = entry.Append(ctx, c.body.Bytes()[:c.length])
	}
	if err != nil {
		entry.Release()
		return convertSpoolError(err)
	}
	c.spooled = entry
	g.metrics.spooledChunks.Inc()
	return nil
}

func convertSpoolError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, disk.ErrNoSpace):
		return fmt.Errorf("%w: %w", object.ErrSlowDown.WithMessage("The node has neither memory nor spool space for another slow upload."), err)
	}
	return fmt.Errorf("spool: %w", err)
}

func (c *incomingChunk) stopRateTimer() {
	if c.rateTimer != nil {
		c.rateTimer.Stop()
		c.rateTimer = nil
	}
}

func (c *incomingChunk) stopForwarding() {
	c.forwarder.close()
	c.forwarder = nil
}

func (c *incomingChunk) releaseMemory() {
	c.stopRateTimer()
	c.stopForwarding()
	if c.body != nil {
		c.memory.RecordUse(time.Since(c.grantTime), c.getReadDuration())
	}
	c.body.Release()
	c.body = nil
	c.memory.Release()
}

// release frees all that the chunk holds.
func (c *incomingChunk) release() {
	c.acquireLock()
	defer c.releaseLock()
	c.releaseMemory()
	c.spooled.Release()
	if c.isStoring {
		c.gateway.storingChunkCount.Add(-1)
	}
}
