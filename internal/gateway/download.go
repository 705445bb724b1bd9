package gateway

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	// readAheadCount is the number of windows that a download fetches beyond the one it sends, if enough memory is free.
	readAheadCount = 2
	// unreservedBytes is what a download holds while the window memory is full. It is comparable to the other memory
	// of a connection, and is not counted.
	unreservedBytes = 8 << 10
	// pauseTimeout is the duration of a write after which a download releases all content but the piece that it writes.
	pauseTimeout = time.Minute
)

// download sends the selected bytes of one pinned version.
type download struct {
	gateway            *Gateway
	target             shardclient.Target
	writer             io.Writer
	start, offset, end int64
	// isAdmitted means that the download counts as an active read.
	isAdmitted bool
	// windows hold consecutive content, from the block at offset on. All but the first are prefetches.
	windows []*heldWindow
	// latestRead, which has no pieces, is the result of the latest read of latestChunk.
	latestChunk chunk.ID
	latestRead  readResult
	// pauseTimer, unless nil, runs releaseLaterPieces and then signals released.
	pauseTimer *time.Timer
	released   chan struct{}
}

// heldWindow is content that a download holds or is fetching.
type heldWindow struct {
	// start and end are the offsets of the pieces in the object.
	start, end    int64
	reservedBytes int
	// done, unless nil, is closed once readResult and err are set.
	done chan struct{}
	readResult
	err error
}

// Download runs a Get query and writes the selected bytes of that version. It implements s3api.Backend.
func (g *Gateway) Download(ctx context.Context, bucket *cluster.Bucket, query *object.Query, start object.StartDownload) error {
	if err := g.reads.AdmitRequest(); err != nil {
		return err
	}
	d := &download{gateway: g, target: shardclient.SelectKey(bucket, query.Key), isAdmitted: true}
	defer d.endAdmission()
	defer d.releaseWindows(0)
	query.BucketRevision = bucket.Revision
	startTime := g.shards.GetUptime()
	result, err := g.lookUpVersion(ctx, d.target, query, d)
	if err == nil && len(d.windows) == 0 {
		g.streams.lookupLatency.AddSample(g.shards.GetUptime() - startTime)
	}
	if result, err = g.checkBucketState(ctx, bucket, result, err); err != nil {
		return err
	}
	if d.writer, err = start(result); err != nil || d.writer == nil {
		return err
	}
	g.windowMemory.downloadCount.Add(1)
	defer g.windowMemory.downloadCount.Add(-1)
	d.start, d.offset, d.end = result.Offset, result.Offset, result.Offset+result.Length
	for extents := result.Extents; ; {
		if err := d.sendExtents(ctx, extents); err != nil {
			return fmt.Errorf("download key %q at offset %d: %w", query.Key, d.offset, err)
		}
		if d.offset == d.end {
			return nil
		}
		if extents, err = g.queryExtents(ctx, bucket, query.Key, result, d.offset); err != nil {
			return err
		}
	}
}

// queryExtents returns the page of extents at offset of the bytes that result, of a Get query for key, has selected.
func (g *Gateway) queryExtents(ctx context.Context, bucket *cluster.Bucket, key string, result *object.QueryResult, offset int64) ([]object.Extent, error) {
	page, err := g.shards.Query(ctx, shardclient.SelectKey(bucket, key), &object.Query{
		Bucket: bucket.ID, Key: key,
		Extents: &object.ExtentsQuery{Pin: result.Pin, Offset: offset, Length: result.Offset + result.Length - offset},
	})
	if err == nil {
		err = page.Error.AsError()
	}
	if err != nil {
		return nil, fmt.Errorf("query extents of key %q at offset %d: %w", key, offset, err)
	}
	return page.Extents, nil
}

// endAdmission is called before the first byte is sent. The window memory bounds the download from then on: of
// thousands of streams, many wait for a disk at any time without any overload.
func (d *download) endAdmission() {
	if d.isAdmitted {
		d.isAdmitted = false
		d.gateway.reads.FinishRequest()
	}
}

// addWindow appends window, which is a part of extent, and takes over its reservation if it has one.
func (d *download) addWindow(extent *object.Extent, window *chunk.Window, isReserved bool) *heldWindow {
	w := &heldWindow{start: extent.Offset + int64(window.Start), end: extent.Offset + int64(window.End)}
	if isReserved {
		w.reservedBytes = window.GetSize()
	}
	d.windows = append(d.windows, w)
	return w
}

func (w *heldWindow) waitForContent() error {
	if w.done != nil {
		<-w.done
	}
	return w.err
}

// keepRange replaces the only piece of w with a copy of the object's bytes from start to at most end.
func (w *heldWindow) keepRange(start, end int64) {
	piece, end := w.pieces[0], min(end, w.end)
	defer piece.Release()
	w.pieces[0] = buffer.Copy(piece.Bytes()[start-w.start : end-w.start])
	w.start, w.end = start, end
}

// releaseWindows removes the windows from firstIndex on. It waits for their prefetches.
func (d *download) releaseWindows(firstIndex int) {
	for _, w := range d.windows[firstIndex:] {
		_ = w.waitForContent()
		buffer.ReleaseAll(w.pieces)
		d.gateway.windowMemory.release(w.reservedBytes)
	}
	d.windows = slices.Delete(d.windows, firstIndex, len(d.windows))
}

func (d *download) sendExtents(ctx context.Context, extents []object.Extent) error {
	if len(extents) > 1 || d.end-d.offset > chunk.MaxPieceSize {
		var cancelPrefetches context.CancelFunc
		ctx, cancelPrefetches = context.WithCancel(ctx)
		defer cancelPrefetches()
	}
	for len(extents) > 0 && d.offset < d.end {
		extent := &extents[0]
		if extent.Offset > d.offset || extent.GetEnd() <= d.offset {
			return fmt.Errorf("extent [%d, %d) does not contain the offset", extent.Offset, extent.GetEnd())
		}
		if len(d.windows) == 0 {
			if err := d.loadWindow(ctx, extent); err != nil {
				return err
			}
		}
		w := d.windows[0]
		if err := w.waitForContent(); err != nil {
			return err
		}
		if w.source != 0 {
			d.latestChunk, d.latestRead = extent.Reference.ID, readResult{opener: w.opener, source: w.source}
		}
		d.startPrefetches(ctx, extents)
		if err := d.sendWindow(w); err != nil {
			return err
		}
		if d.windows = slices.Delete(d.windows, 0, 1); d.offset == extent.GetEnd() {
			extents = extents[1:]
		}
	}
	return nil
}

func (d *download) getLatestRead(id chunk.ID) readResult {
	if id != d.latestChunk {
		return readResult{}
	}
	return d.latestRead
}

// loadWindow adds the window at d.offset, from the cache or from a replica.
func (d *download) loadWindow(ctx context.Context, extent *object.Extent) error {
	g, window := d.gateway, extent.GetWindow(d.offset, d.end)
	if piece, offset := g.cache.getPiece(getStartPosition(&window), d.offset == max(d.start, extent.Offset)); piece != nil {
		g.metrics.cacheHits.Inc()
		d.addCachedPiece(piece, extent.Offset+int64(offset))
		return nil
	}
	g.metrics.cacheMisses.Inc()
	if d.offset == d.start {
		window.LimitFirstRead()
	}
	read, err := d.admitRead(ctx)
	defer read.release()
	if err != nil {
		return err
	}
	isReserved := g.windowMemory.reserveWindow(&window, d.getMaxWindowSize(read))
	w := d.addWindow(extent, &window, isReserved)
	w.readResult, err = g.fetchWindow(ctx, d.target, window, isReserved, d.getLatestRead(window.Reference.ID))
	if err == nil && !isReserved {
		// The download takes the remainder of the block from the cache, or reads it again.
		w.keepRange(d.offset, d.offset+unreservedBytes)
	}
	return err
}

// addCachedPiece adds a window with piece, which starts at offset start of the object, or with as much of it as
// the download may hold.
func (d *download) addCachedPiece(piece *buffer.Buffer, start int64) {
	memory, size := d.gateway.windowMemory, piece.Len()
	w := &heldWindow{start: start, end: start + int64(size), readResult: readResult{pieces: []*buffer.Buffer{piece}}}
	d.windows = append(d.windows, w)
	switch blockSize := min(size, chunk.BlockSize); {
	case size <= memory.getShare() && memory.tryReserve(size, multiBlockLimit):
		w.reservedBytes = size
	case memory.tryReserve(blockSize, singleBlockLimit):
		if w.reservedBytes = blockSize; size > blockSize {
			w.keepRange(d.offset, d.offset-(d.offset-start)%chunk.BlockSize+chunk.BlockSize)
		}
	default:
		w.keepRange(d.offset, d.offset+unreservedBytes)
	}
}

// startPrefetches reads the remainders of the chunks that follow the held windows, while the window budget allows.
func (d *download) startPrefetches(ctx context.Context, extents []object.Extent) {
	g := d.gateway
	for index := 0; index < len(extents) && len(d.windows) <= readAheadCount; index++ {
		extent, start := &extents[index], d.windows[len(d.windows)-1].end
		if start >= d.end || start < extent.Offset {
			return
		}
		if start >= extent.GetEnd() {
			continue
		}
		window := extent.GetWindow(start, d.end)
		if window.GetSize() > g.windowMemory.getShare()/(1+readAheadCount) || g.cache.hasBlock(getStartPosition(&window)) ||
			!g.windowMemory.tryReserve(window.GetSize(), prefetchLimit) {
			return
		}
		g.metrics.cacheMisses.Inc()
		w, latestRead := d.addWindow(extent, &window, true), d.getLatestRead(window.Reference.ID)
		w.done = make(chan struct{})
		go func() {
			defer close(w.done)
			w.readResult, w.err = g.fetchWindow(ctx, d.target, window, true, latestRead)
		}()
	}
}

// sendWindow writes the selected bytes of w, and releases each piece once the client has taken it.
func (d *download) sendWindow(w *heldWindow) error {
	d.endAdmission()
	for len(w.pieces) > 0 {
		piece, size := w.pieces[0], w.pieces[0].Len()
		data := piece.Bytes()[d.offset-w.start : min(int64(size), d.end-w.start)]
		count, err := d.writePiece(data)
		if d.offset += int64(count); err != nil {
			return err
		}
		piece.Release()
		releasedBytes := size
		if w.pieces = slices.Delete(w.pieces, 0, 1); len(w.pieces) == 0 {
			releasedBytes = w.reservedBytes
		}
		d.gateway.windowMemory.release(releasedBytes)
		w.start, w.reservedBytes = w.start+int64(size), w.reservedBytes-releasedBytes
	}
	return nil
}

// writePiece writes data, which is from the first piece of the first window. If the client pauses, it releases the others.
func (d *download) writePiece(data []byte) (int, error) {
	switch {
	case len(d.windows) == 1 && len(d.windows[0].pieces) == 1:
		return d.writer.Write(data)
	case d.pauseTimer == nil:
		d.released = make(chan struct{})
		d.pauseTimer = time.AfterFunc(pauseTimeout, func() {
			d.releaseLaterPieces()
			d.released <- struct{}{}
		})
	default:
		d.pauseTimer.Reset(pauseTimeout)
	}
	defer func() {
		if !d.pauseTimer.Stop() {
			<-d.released
		}
	}()
	return d.writer.Write(data)
}

// releaseLaterPieces keeps only the first piece of the first window. The download reads the others again.
func (d *download) releaseLaterPieces() {
	w := d.windows[0]
	if len(w.pieces) > 1 {
		size := w.pieces[0].Len()
		buffer.ReleaseAll(w.pieces[1:])
		d.gateway.windowMemory.release(w.reservedBytes - size)
		w.pieces, w.end, w.reservedBytes = slices.Delete(w.pieces, 1, len(w.pieces)), w.start+int64(size), size
	}
	d.releaseWindows(1)
}
