package repair

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	scrubStartDelay  = time.Minute
	minScrubInterval = 5 * time.Minute
	scrubPageSize    = 256
	// fastScrubFactor multiplies the scrub rate on a disk that has produced a bad body.
	fastScrubFactor = 10
	// A small body is charged for its seek and, while the node serves clients, for the CPU time of its read.
	minIdleScrubCost, minLoadedScrubCost = 32 << 10, 256 << 10
)

// scrubProgress is the durable position of the periodic scrub.
type scrubProgress struct {
	// After is the index key behind which the running pass continues.
	After             []byte `cbor:"1,keyasint,omitempty"`
	LastPassUnixMilli int64  `cbor:"2,keyasint,omitempty"`
}

func makeScrubProgressKey() []byte { return metastore.SpaceNode.MakeNamedKey("scrub") }

// scrubber rehashes the stored bodies, which finds rot that no reader meets.
type scrubber struct {
	service *Service
	wakeup  chan struct{}
	// adoptedReads bounds the adopted bodies that are being hashed.
	adoptedReads *semaphore.Weighted

	mutex        sync.Mutex
	suspectDisks map[chunkstore.DiskID]bool
}

func newScrubber(service *Service) *scrubber {
	return &scrubber{
		service: service, wakeup: make(chan struct{}, 1), suspectDisks: map[chunkstore.DiskID]bool{},
		adoptedReads: semaphore.NewWeighted(maxAdoptedReadCount),
	}
}

// getRate returns the bytes per second for each disk. Zero pauses the scrub.
func (c *scrubber) getRate() int64 {
	if clusterMap := c.service.config.Maps.GetMap(); clusterMap != nil {
		return clusterMap.Settings.ScrubBytesPerSecond
	}
	return 0
}

func (c *scrubber) getMinBodyCost() int64 {
	if c.service.HasClientLoad() {
		return minLoadedScrubCost
	}
	return minIdleScrubCost
}

func (c *scrubber) getProgress() (lastPassUnixMilli int64, passDuration time.Duration) {
	var progress scrubProgress
	_, err := metastore.GetRow(c.service.config.Metadata, makeScrubProgressKey(), &progress)
	c.service.logError("read the scrub position", err)
	if bytesPerSecond := c.getRate(); bytesPerSecond > 0 {
		for _, disk := range c.service.bodies.ListDisks() {
			cost := max(disk.LiveBytes, disk.BodyCount*c.getMinBodyCost())
			passDuration = max(passDuration, time.Duration(cost/bytesPerSecond)*time.Second)
		}
	}
	return progress.LastPassUnixMilli, passDuration
}

func (c *scrubber) runPeriodicPasses(ctx context.Context) {
	for delay := scrubStartDelay; async.Sleep(ctx, delay); {
		start := time.Now()
		c.service.logError("scrub", c.runPeriodicPass(ctx))
		delay = max(minScrubInterval-time.Since(start), time.Second)
	}
}

func (c *scrubber) runPeriodicPass(ctx context.Context) error {
	store := c.service.config.Metadata
	var progress scrubProgress
	if _, err := metastore.GetRow(store, makeScrubProgressKey(), &progress); err != nil {
		return err
	}
	pass := scrubPass{scrubber: c, after: progress.After, rateFactor: 1}
	for {
		isDone, err := pass.scrubPage(ctx)
		if err != nil {
			return err
		}
		if progress.After = pass.after; isDone {
			progress = scrubProgress{LastPassUnixMilli: time.Now().UnixMilli()}
		}
		if err := store.Set(makeScrubProgressKey(), codec.Marshal(progress), pebble.NoSync); err != nil || isDone {
			return err
		}
	}
}

// suspectDiskOf schedules a fast pass over the disk that holds a body, whose index row still exists.
func (c *scrubber) suspectDiskOf(shard cluster.GroupID, id chunk.ID) error {
	entry, err := chunkstore.GetIndexEntry(c.service.config.Metadata, shard, id)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.suspectDisks[entry.DiskID] = true
	async.Signal(c.wakeup)
	return nil
}

func (c *scrubber) runFastPasses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wakeup:
		}
		c.mutex.Lock()
		pass := scrubPass{scrubber: c, disks: maps.Clone(c.suspectDisks), rateFactor: fastScrubFactor}
		c.mutex.Unlock()
		var err error
		for isDone := len(pass.disks) == 0; !isDone && err == nil; {
			isDone, err = pass.scrubPage(ctx)
		}
		c.service.logError("scrub a suspect disk", err)
		// The bad bodies that this pass found start no other.
		c.mutex.Lock()
		maps.DeleteFunc(c.suspectDisks, func(disk chunkstore.DiskID, _ bool) bool { return pass.disks[disk] })
		c.mutex.Unlock()
	}
}

// scrubPass is one walk over the body index.
type scrubPass struct {
	scrubber *scrubber
	after    []byte
	// disks limits the pass to some disks. Nil selects all.
	disks      map[chunkstore.DiskID]bool
	rateFactor int64
	limiters   map[chunkstore.DiskID]*rate.Limiter
}

// scrubPage verifies the next bodies, all disks at once and each at its own rate.
func (p *scrubPass) scrubPage(ctx context.Context) (isDone bool, err error) {
	for p.scrubber.getRate() == 0 {
		if !async.Sleep(ctx, 10*time.Second) {
			return false, ctx.Err()
		}
	}
	bodiesByDisk, isDone, err := p.readPage()
	if err != nil {
		return false, err
	}
	var disks sync.WaitGroup
	for disk, bodies := range bodiesByDisk {
		if p.limiters == nil {
			p.limiters = map[chunkstore.DiskID]*rate.Limiter{}
		}
		if p.limiters[disk] == nil {
			p.limiters[disk] = rate.NewLimiter(1, chunk.MaxSize)
			p.limiters[disk].ReserveN(time.Now(), chunk.MaxSize)
		}
		limiter := p.limiters[disk]
		disks.Go(func() { p.verifyBodies(ctx, limiter, bodies) })
	}
	disks.Wait()
	return isDone, ctx.Err()
}

func (p *scrubPass) verifyBodies(ctx context.Context, limiter *rate.Limiter, bodies []chunkstore.IndexedBody) {
	s := p.scrubber.service
	for _, body := range bodies {
		if bytesPerSecond := p.scrubber.getRate(); bytesPerSecond > 0 {
			limiter.SetLimit(rate.Limit(bytesPerSecond * p.rateFactor))
		}
		if limiter.WaitN(ctx, min(max(int(body.Size), int(p.scrubber.getMinBodyCost())), chunk.MaxSize)) != nil {
			return
		}
		// The chunk store drops a bad copy and records it as missing. It reports an unreadable disk in its status.
		if err := s.bodies.Verify(ctx, body.Shard, body.ID); !chunkstore.IsAbsentOrCorrupt(err) && !errors.Is(err, chunk.ErrUnreadable) {
			s.logError("scrub a body", err)
		}
		s.metrics.scrubbedBytes.Add(float64(body.Size))
	}
}

func (p *scrubPass) readPage() (bodiesByDisk map[chunkstore.DiskID][]chunkstore.IndexedBody, isDone bool, err error) {
	bodies, position, err := p.scrubber.service.bodies.ListBodies(p.after, scrubPageSize)
	if err != nil {
		return nil, false, err
	}
	p.after, bodiesByDisk = position, map[chunkstore.DiskID][]chunkstore.IndexedBody{}
	for _, body := range bodies {
		if p.disks == nil || p.disks[body.DiskID] {
			bodiesByDisk[body.DiskID] = append(bodiesByDisk[body.DiskID], body)
		}
	}
	return bodiesByDisk, position == nil, nil
}
