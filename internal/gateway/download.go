package gateway

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
)

// readAheadCount is the number of chunks that a download fetches beyond the one it sends, if enough memory is free.
const readAheadCount = 2

// download sends the selected bytes of one pinned version.
type download struct {
	gateway     *Gateway
	shard       *shardRouter
	writer      io.Writer
	offset, end int64
	// memory holds the chunk that is being sent.
	memory   *reservation
	transfer *buffer.Buffer
	// prefetches belong to the extents that follow the one that is being sent.
	prefetches []*prefetch
}

type prefetch struct {
	memory *reservation
	done   chan struct{}
	err    error
}

// Download runs a Get query and writes the selected bytes of that version. It implements s3api.Backend.
func (g *Gateway) Download(ctx context.Context, bucket *cluster.Bucket, query *object.Query, start object.StartDownload) error {
	if err := g.reads.admitRequest(); err != nil {
		return err
	}
	defer g.reads.finishRequest()
	d := &download{gateway: g, shard: g.locateKey(bucket, query.Key), memory: g.reads.memory.newReservation()}
	defer d.close()
	query.BucketRevision = bucket.Revision
	startTime := time.Now()
	result, err := g.lookUpVersion(ctx, d.shard, query, d.memory)
	if err == nil && g.onLookupFinished != nil {
		g.onLookupFinished(startTime)
	}
	if result, err = g.checkBucketState(ctx, bucket, result, err); err != nil {
		return err
	}
	if d.writer, err = start(result); err != nil || d.writer == nil {
		return err
	}
	d.offset, d.end = result.Offset, result.Offset+result.Length
	for extents := result.Extents; ; {
		if err := d.sendExtents(ctx, extents); err != nil {
			return fmt.Errorf("download key %q at offset %d: %w", query.Key, d.offset, err)
		}
		if d.offset == d.end {
			return nil
		}
		page, err := g.QueryShard(ctx, d.shard.id, &object.Query{
			Bucket: query.Bucket, Key: query.Key,
			Extents: &object.ExtentsQuery{Pin: result.Pin, Offset: d.offset, Length: d.end - d.offset},
		})
		if err == nil {
			err = page.Error.AsError()
		}
		if err != nil {
			return fmt.Errorf("query extents of key %q at offset %d: %w", query.Key, d.offset, err)
		}
		extents = page.Extents
	}
}

func (d *download) close() {
	d.memory.release()
	d.gateway.reads.releaseTransferBuffer(d.transfer)
}

func (d *download) sendExtents(ctx context.Context, extents []object.Extent) error {
	if len(extents) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer func() {
			cancel()
			for _, p := range d.prefetches {
				<-p.done
				p.memory.release()
			}
			d.prefetches = nil
		}()
	}
	for index := 0; index < len(extents) && d.offset < d.end; index++ {
		extent := extents[index]
		if extent.Offset > d.offset || extent.GetEnd() <= d.offset {
			return fmt.Errorf("extent [%d, %d) does not contain the offset", extent.Offset, extent.GetEnd())
		}
		if len(d.prefetches) > 0 {
			next := d.prefetches[0]
			d.prefetches = d.prefetches[1:]
			<-next.done
			if d.memory = next.memory; next.err != nil {
				return next.err
			}
		}
		d.startPrefetches(ctx, extents[index+1:])
		if err := d.sendExtent(ctx, extent); err != nil {
			return err
		}
	}
	return nil
}

func (d *download) startPrefetches(ctx context.Context, following []object.Extent) {
	for len(d.prefetches) < min(readAheadCount, len(following)) {
		extent := following[len(d.prefetches)]
		p := &prefetch{memory: d.gateway.reads.memory.newReservation(), done: make(chan struct{})}
		if extent.Offset >= d.end || !p.memory.tryPin(int(extent.Reference.Size)) {
			return
		}
		d.prefetches = append(d.prefetches, p)
		go func() {
			defer close(p.done)
			if p.memory.body = d.gateway.getCachedBody(extent.Reference.ID); p.memory.body == nil {
				p.memory.body, p.err = d.fetchAndCacheBody(ctx, extent.Reference)
			}
		}()
	}
}

// sendExtent writes straight from a pinned chunk. Otherwise it writes through a transfer buffer, so that the chunk
// can be evicted while the client stalls, and is then fetched again.
func (d *download) sendExtent(ctx context.Context, extent object.Extent) error {
	defer func() { d.memory.release() }()
	end := min(extent.GetEnd(), d.end)
	for d.offset < end {
		isCounted := true
		if d.memory.body == nil {
			var err error
			if isCounted, err = d.loadBody(ctx, extent.Reference); err != nil {
				return err
			}
		}
		data := d.memory.body.Bytes()[d.offset-extent.Offset : end-extent.Offset]
		if !d.memory.isPinned {
			if d.transfer == nil {
				d.transfer = d.gateway.reads.getTransferBuffer()
			}
			data = d.transfer.Bytes()[:copy(d.transfer.Bytes(), data)]
			if !isCounted || d.offset+int64(len(data)) == end {
				d.memory.release()
			}
			d.memory.startStall()
		}
		count, err := d.gateway.reads.waitForClient(func() (int, error) { return d.writer.Write(data) })
		d.memory.stopStall()
		if d.offset += int64(count); err != nil {
			return err
		}
	}
	return nil
}

// loadBody sets d.memory.body. A cached body never waits for the budget; if it is not counted, it must be
// released before the download blocks.
func (d *download) loadBody(ctx context.Context, reference chunk.Reference) (isCounted bool, err error) {
	size := int(reference.Size)
	isCounted = d.memory.tryPin(size)
	if d.memory.body = d.gateway.getCachedBody(reference.ID); d.memory.body != nil {
		return isCounted, nil
	}
	if !isCounted {
		if err := d.memory.grow(ctx, size); err != nil {
			return false, err
		}
		// Another download may have cached the body during the wait.
		if d.memory.body = d.gateway.cache.getBody(reference.ID); d.memory.body != nil {
			return true, nil
		}
	}
	d.memory.body, err = d.fetchAndCacheBody(ctx, reference)
	return true, err
}

func (d *download) fetchAndCacheBody(ctx context.Context, reference chunk.Reference) (*buffer.Buffer, error) {
	body, err := d.gateway.fetchBody(ctx, d.shard, reference, nil)
	if err == nil {
		d.gateway.cache.addBody(reference.ID, body)
	}
	return body, err
}

func (g *Gateway) getCachedBody(id chunk.ID) *buffer.Buffer {
	body := g.cache.getBody(id)
	if body != nil {
		g.metrics.cacheHits.Inc()
	} else {
		g.metrics.cacheMisses.Inc()
	}
	return body
}
