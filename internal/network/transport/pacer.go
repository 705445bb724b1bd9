package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// A Pacer writes pacerSliceDuration of its rate at a time, and at least minPacerSliceSize bytes.
	pacerSliceDuration = time.Millisecond
	minPacerSliceSize  = 48 << 10
	// maxPacerLag is how much of a late timer a Pacer makes up for.
	maxPacerLag = 2 * time.Millisecond
	// minPacerBytesPerSecond keeps each wait short, so that a new rate takes effect soon.
	minPacerBytesPerSecond = 256 << 10
	// minYieldingSliceSize is the slice of 128 MiB/s. That exceeds the floor of repair, which must hold on saturated cores too.
	minYieldingSliceSize = 128 << 10
)

// Pacer spreads the repair responses to one node evenly over time, so that a large response forms no queue in the network.
// A nil Pacer does nothing.
type Pacer struct {
	mutex          sync.Mutex
	bytesPerSecond int64
	sentBytes      int64
	nextWriteTime  time.Time
	hasWaited      atomic.Bool
}

// GetRepairPacer returns the pacer of this node's responses to the ClassRepair requests of node.
func (t *Transport) GetRepairPacer(node cluster.NodeID) *Pacer {
	return &t.getRemoteNode(node).repairPacer
}

// SetRate applies to responses that are already queued too. Zero, the initial rate, is unlimited.
func (p *Pacer) SetRate(bytesPerSecond int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bytesPerSecond = 0; bytesPerSecond != 0 {
		p.bytesPerSecond = max(bytesPerSecond, minPacerBytesPerSecond)
	}
}

// GetRate returns the bytes per second that are in effect, or zero if they are unlimited.
func (p *Pacer) GetRate() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.bytesPerSecond
}

// TakeSentBytes returns the bytes written since the previous call.
func (p *Pacer) TakeSentBytes() (sentBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sentBytes, p.sentBytes = p.sentBytes, 0
	return sentBytes
}

// TakeHasWaited reports whether a write has waited for the rate or for credit since the previous call.
func (p *Pacer) TakeHasWaited() bool { return p.hasWaited.Swap(false) }

// limitSlice returns how many of size bytes may be written at once.
func (p *Pacer) limitSlice(size int) int {
	if p == nil {
		return size
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bytesPerSecond == 0 {
		return size
	}
	return int(min(int64(size), max(p.bytesPerSecond/int64(time.Second/pacerSliceDuration), minPacerSliceSize)))
}

// waitAfter counts a write of size bytes, and waits until the next one is due.
func (p *Pacer) waitAfter(ctx context.Context, size int) error {
	if p == nil {
		return nil
	}
	if delay := p.recordWrite(time.Now(), size); delay > 0 {
		p.hasWaited.Store(true)
		async.Sleep(ctx, delay)
	} else if p.limitSlice(minYieldingSliceSize) == minYieldingSliceSize {
		async.YieldCore()
	}
	return ctx.Err()
}

func (p *Pacer) recordWrite(now time.Time, size int) (delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sentBytes += int64(size); p.bytesPerSecond == 0 {
		return 0
	}
	delay = max(p.nextWriteTime.Sub(now), -maxPacerLag) + time.Duration(size)*time.Second/time.Duration(p.bytesPerSecond)
	p.nextWriteTime = now.Add(delay)
	return delay
}
