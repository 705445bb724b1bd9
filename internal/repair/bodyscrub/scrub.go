// Package bodyscrub rehashes stored bodies, which finds rot that no reader meets.
package bodyscrub

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/background"
	"github.com/kavrel/kavrel/internal/repair/inventory"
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
	// maxBatchCost bounds the small bodies that are read without a pause.
	maxBatchCost = 1 << 20
)

// scrubProgress is the durable position of the periodic scrub.
type scrubProgress struct {
	// After is the index key behind which the running pass continues.
	After             []byte `cbor:"1,keyasint,omitempty"`
	LastPassUnixMilli int64  `cbor:"2,keyasint,omitempty"`
}

func makeScrubProgressKey() []byte { return metastore.SpaceNode.MakeNamedKey("scrub") }

// Config configures New.
type Config struct {
	Store         *inventory.Store
	Maps          cluster.MapSource
	HasClientLoad func() bool
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Scrubber rehashes the bodies of one node.
type Scrubber struct {
	config        Config
	scrubbedBytes prometheus.Counter
	wakeup        chan struct{}
	// adoptedReads bounds the adopted bodies that are being hashed.
	adoptedReads *semaphore.Weighted

	mutex        sync.Mutex
	suspectDisks map[chunkstore.DiskID]bool
}

// New returns a scrubber. Run starts its passes.
func New(config Config) *Scrubber {
	return &Scrubber{
		config: config, wakeup: make(chan struct{}, 1), suspectDisks: map[chunkstore.DiskID]bool{},
		adoptedReads: semaphore.NewWeighted(maxAdoptedReadCount),
		scrubbedBytes: promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "kavrel_repair_scrubbed_bytes_total", Help: "Size of the bodies that the scrub rehashed.",
		}),
	}
}

// Run runs the periodic passes, and the fast ones over suspect disks, until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	var fastPasses sync.WaitGroup
	defer fastPasses.Wait()
	fastPasses.Go(func() { s.runFastPasses(ctx) })
	s.runPeriodicPasses(ctx)
}

// getSettings returns the zero value, which pauses the scrub, until the node has a map.
func (s *Scrubber) getSettings() cluster.Settings {
	if clusterMap := s.config.Maps.GetMap(); clusterMap != nil {
		return clusterMap.Settings
	}
	return cluster.Settings{}
}

// sumCosts returns what a pass charges for the largest disk and for all disks, in bytes.
func (s *Scrubber) sumCosts() (largest, total int64) {
	for _, disk := range s.config.Store.Bodies.ListDisks() {
		cost := max(disk.LiveBytes, disk.BodyCount*s.getMinBodyCost())
		largest, total = max(largest, cost), total+cost
	}
	return largest, total
}

func (s *Scrubber) getBodyCost(body chunkstore.IndexedBody) int64 {
	return min(max(int64(body.Size), s.getMinBodyCost()), chunk.MaxSize)
}

func (s *Scrubber) getMinBodyCost() int64 {
	if s.config.HasClientLoad() {
		return minLoadedScrubCost
	}
	return minIdleScrubCost
}

// GetProgress returns when the latest pass ended, and an estimate of the duration of one.
func (s *Scrubber) GetProgress() (lastPassUnixMilli int64, passDuration time.Duration) {
	var progress scrubProgress
	_, err := metastore.GetRow(s.config.Store.Metadata, makeScrubProgressKey(), &progress)
	background.LogError(context.Background(), s.config.Logger, "read the scrub position", err)
	if settings := s.getSettings(); settings.ScrubBytesPerSecond > 0 {
		largestCost, _ := s.sumCosts()
		passDuration = time.Duration(largestCost/settings.ScrubBytesPerSecond) * time.Second
		passDuration = min(passDuration, cmp.Or(settings.GetScrubPeriod(), passDuration))
	}
	return progress.LastPassUnixMilli, passDuration
}

func (s *Scrubber) runPeriodicPasses(ctx context.Context) {
	for delay := scrubStartDelay; async.Sleep(ctx, delay); {
		start := time.Now()
		background.LogError(ctx, s.config.Logger, "scrub", s.runPeriodicPass(ctx))
		delay = max(minScrubInterval-time.Since(start), time.Second)
	}
}

func (s *Scrubber) runPeriodicPass(ctx context.Context) error {
	store := s.config.Store.Metadata
	var progress scrubProgress
	if _, err := metastore.GetRow(store, makeScrubProgressKey(), &progress); err != nil {
		return err
	}
	pass := scrubPass{scrubber: s, after: progress.After, rateFactor: 1}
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

// SuspectDiskOf schedules a fast pass over the disk that holds a body, whose index row still exists.
func (s *Scrubber) SuspectDiskOf(space chunkstore.SpaceID, id chunk.ID) error {
	entry, err := chunkstore.GetIndexEntry(s.config.Store.Metadata, space, id)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.suspectDisks[entry.DiskID] = true
	async.Signal(s.wakeup)
	return nil
}

func (s *Scrubber) runFastPasses(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wakeup:
		}
		s.mutex.Lock()
		pass := scrubPass{scrubber: s, disks: maps.Clone(s.suspectDisks), rateFactor: fastScrubFactor}
		s.mutex.Unlock()
		var err error
		for isDone := len(pass.disks) == 0; !isDone && err == nil; {
			isDone, err = pass.scrubPage(ctx)
		}
		background.LogError(ctx, s.config.Logger, "scrub a suspect disk", err)
		// The bad bodies that this pass found start no other.
		s.mutex.Lock()
		maps.DeleteFunc(s.suspectDisks, func(disk chunkstore.DiskID, _ bool) bool { return pass.disks[disk] })
		s.mutex.Unlock()
	}
}

// scrubPass is one walk over the body index.
type scrubPass struct {
	scrubber *Scrubber
	after    []byte
	// disks limits the pass to some disks. Nil selects all.
	disks      map[chunkstore.DiskID]bool
	rateFactor int64
	limiters   map[chunkstore.DiskID]*rate.Limiter
}

// scrubPage verifies the next bodies, all disks at once and each at its own rate.
func (p *scrubPass) scrubPage(ctx context.Context) (isDone bool, err error) {
	for p.scrubber.getSettings().ScrubBytesPerSecond == 0 {
		if !async.Sleep(ctx, 10*time.Second) {
			return false, ctx.Err()
		}
	}
	bodiesByDisk, pageCost, isDone, err := p.readPage()
	if err != nil {
		return false, err
	}
	_, passCost := p.scrubber.sumCosts()
	var disks sync.WaitGroup
	for disk, bodies := range bodiesByDisk {
		if p.limiters == nil {
			p.limiters = map[chunkstore.DiskID]*rate.Limiter{}
		}
		if p.limiters[disk] == nil {
			p.limiters[disk] = rate.NewLimiter(1, chunk.MaxSize)
			p.limiters[disk].ReserveN(time.Now(), chunk.MaxSize)
		}
		limiter, costShare := p.limiters[disk], 0.0
		for _, body := range bodies {
			costShare += float64(p.scrubber.getBodyCost(body)) / float64(pageCost) * float64(passCost)
		}
		disks.Go(func() { p.verifyBodies(ctx, limiter, bodies, costShare) })
	}
	disks.Wait()
	return isDone, ctx.Err()
}

// getRate returns the bytes per second for one disk, or zero while the scrub is paused. costShare is the disk's part of
// the page, times the cost of the whole pass. At that over the period, each page ends within its own share of the period,
// however unevenly it is spread over the disks.
func (p *scrubPass) getRate(costShare float64) float64 {
	settings := p.scrubber.getSettings()
	bytesPerSecond := float64(settings.ScrubBytesPerSecond)
	if period := settings.GetScrubPeriod(); period > 0 && bytesPerSecond > 0 {
		bytesPerSecond = max(bytesPerSecond, costShare/period.Seconds())
	}
	return bytesPerSecond * float64(p.rateFactor)
}

func (p *scrubPass) verifyBodies(ctx context.Context, limiter *rate.Limiter, bodies []chunkstore.IndexedBody, costShare float64) {
	for len(bodies) > 0 {
		if bytesPerSecond := p.getRate(costShare); bytesPerSecond > 0 {
			limiter.SetLimit(rate.Limit(bytesPerSecond))
		}
		count, cost := p.scrubber.measureBatch(bodies)
		if limiter.WaitN(ctx, int(cost)) != nil {
			return
		}
		p.scrubber.verifyBatch(ctx, bodies[:count])
		bodies = bodies[count:]
	}
}

// measureBatch returns the length and the cost of the prefix of bodies that has one space and fits in maxBatchCost. The length is at least 1.
func (s *Scrubber) measureBatch(bodies []chunkstore.IndexedBody) (count int, cost int64) {
	for index, body := range bodies {
		bodyCost := s.getBodyCost(body)
		if index > 0 && (body.Space != bodies[0].Space || cost+bodyCost > maxBatchCost) {
			return index, cost
		}
		cost += bodyCost
	}
	return len(bodies), cost
}

// verifyBatch opens each segment once for bodies, which share a space. Only a body that fails that read is verified separately.
func (s *Scrubber) verifyBatch(ctx context.Context, bodies []chunkstore.IndexedBody) {
	store, areIntact := s.config.Store.Bodies, []bool{false}
	if len(bodies) > 1 {
		references := make([]chunk.Reference, len(bodies))
		for index, body := range bodies {
			references[index] = chunk.Reference{ID: body.ID, Size: body.Size, Hash: body.Hash}
		}
		areIntact = store.FindIntact(ctx, bodies[0].Space, references)
	}
	for index, body := range bodies {
		if !areIntact[index] {
			// The chunk store drops a bad copy and records it as missing. It reports an unreadable disk in its status.
			if err := store.Verify(ctx, body.Space, body.ID); !chunkstore.IsAbsentOrCorrupt(err) && !errors.Is(err, chunk.ErrUnreadable) {
				background.LogError(ctx, s.config.Logger, "scrub a body", err)
			}
		}
		s.scrubbedBytes.Add(float64(body.Size))
	}
}

// readPage includes the disks that the pass does not select in pageCost.
func (p *scrubPass) readPage() (bodiesByDisk map[chunkstore.DiskID][]chunkstore.IndexedBody, pageCost int64, isDone bool, err error) {
	bodies, position, err := p.scrubber.config.Store.Bodies.ListBodies(p.after, scrubPageSize)
	if err != nil {
		return nil, 0, false, err
	}
	p.after, bodiesByDisk = position, map[chunkstore.DiskID][]chunkstore.IndexedBody{}
	for _, body := range bodies {
		pageCost += p.scrubber.getBodyCost(body)
		if p.disks == nil || p.disks[body.DiskID] {
			bodiesByDisk[body.DiskID] = append(bodiesByDisk[body.DiskID], body)
		}
	}
	return bodiesByDisk, pageCost, position == nil, nil
}
