package gateway

import (
	"context"

	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// These bound the reads of streams that any other request can queue behind. journal/large-body-cost.md has the
// measurements.
const (
	// maxStreamReadCount applies until a read is late, so that an unavailable shard does not stop other streams.
	maxStreamReadCount = 256
	// maxRecentStreamReadCount applies for a few times the latency of a lookup. That grows with the queues at
	// processors and links, but not with the latency of body disks, which therefore does not limit the throughput.
	maxRecentStreamReadCount = 16
)

// streamQueue admits the reads that continue large downloads, in order of arrival.
type streamQueue struct {
	reads, recentReads *admission.LeasePool
	lookupLatency      shardclient.SmoothedDuration
}

func newStreamQueue() *streamQueue {
	return &streamQueue{reads: admission.NewLeasePool(maxStreamReadCount), recentReads: admission.NewLeasePool(maxRecentStreamReadCount)}
}

// streamRead is the admission of one read. The zero value is that of a read that needs none.
type streamRead struct{ lease, recentLease admission.Lease }

// admitRead waits if the next read of d continues a large download. The caller releases read, also after an error.
func (d *download) admitRead(ctx context.Context) (read streamRead, err error) {
	if d.offset == d.start || d.end-d.start < chunk.MinLargeSize {
		return read, nil
	}
	queue, lateDelay := d.gateway.streams, d.gateway.hedges.getDelay(0)
	if read.lease, err = queue.reads.AcquireLease(ctx, lateDelay); err == nil {
		read.recentLease, err = queue.recentReads.AcquireLease(ctx, min(hedgeFactor*queue.lookupLatency.GetValue(), lateDelay))
	}
	return read, err
}

func (r streamRead) release() {
	r.recentLease.Release()
	r.lease.Release()
}

// getMaxWindowSize returns the share of d. Queued streams hold no windows, so a saturated gateway has the memory for
// reads of a whole piece, which cost less per byte.
func (d *download) getMaxWindowSize(read streamRead) int {
	share := d.gateway.windowMemory.getShare()
	if read.lease.WasQueued || read.recentLease.WasQueued {
		return max(share, chunk.MaxPieceSize)
	}
	return share
}
