// Package freespace keeps the metadata writable on a full volume, and tells when requests must stop adding to it.
package freespace

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	checkInterval = time.Second
	// ballastMemtableCount covers the logs and the flushes of one start.
	ballastMemtableCount = 8
	// restartMemtableCount covers one log, its flush and the next log.
	restartMemtableCount   = 3
	maxBallastReserveCount = 4
	maxBallastBytes        = 1 << 30
	// minFreeBytes is what a growing ballast leaves to the other files of the volume.
	minFreeBytes = 4 << 20
	// minFlushBytes keeps the periodic writes of an idle node from causing a flush each.
	minFlushBytes = 16 << 10
	// failedSnapshotLifetime is finite, because deletions can make the next snapshot smaller.
	failedSnapshotLifetime = 30 * time.Second
)

// Level classifies the free space of a metadata volume. Peers exchange its values.
type Level uint8

// Levels.
const (
	LevelNormal Level = iota
	// LevelLow means that less than half of the reserve is free. Bodies alone never cause it.
	LevelLow
	// LevelCritical means that the metadata has also used half of the ballast. The rest is for deletes and restarts.
	// It ends at a full ballast, because a follower then receives the entries that it refused, or a snapshot of any size.
	LevelCritical
)

func (l Level) String() string { return [...]string{"normal", "low", "critical"}[l] }

// Status is one measurement of the volume. FreeBytes excludes BallastBytes.
type Status struct {
	// MeasuredLevel is Level without the effect of a failed snapshot, which must not stop the node's other replicas.
	Level, MeasuredLevel                   Level
	CapacityBytes, FreeBytes, BallastBytes int64
}

// failedSnapshot lacked space after writtenBytes. Its replica cannot catch up, so the level is LevelCritical until
// expiryTime, or until that much fits beside a full ballast.
type failedSnapshot struct {
	writtenBytes int64
	expiryTime   time.Time
}

// Config configures NewGuard.
type Config struct {
	FileSystem vfs.FS
	// DataDirectory holds the metadata and the ballast.
	DataDirectory string
	Reserve       disk.Reserve
	Logger        *slog.Logger
	// ExitProcess receives ErrExhausted. If it returns, the failed operation is repeated.
	ExitProcess func(error)
	// DelayRetry separates the attempts of a write of Pebble, which may hold a mutex meanwhile. Nil sleeps.
	DelayRetry async.Delayer
}

// Guard is the file system of the metadata. It repeats an operation that lacks space after releasing some ballast.
type Guard struct {
	vfs.FS
	config          Config
	ballast         *ballast
	status          atomic.Pointer[Status]
	wakeup, changed chan struct{}
	pending         pendingEntries
	failedSnapshot  atomic.Pointer[failedSnapshot]
	// isNearlyExhausted means that free space and ballast are under a quarter of a full ballast.
	isNearlyExhausted atomic.Bool
	// recoveryBytes covers the flush of the present logs and a new manifest. It is zero before the first measurement.
	recoveryBytes atomic.Int64
	// nextAttemptTimes are failureDelay after the latest compaction and the latest snapshot that lacked space.
	nextAttemptTimes map[vfs.DiskWriteCategory]*atomic.Pointer[time.Time]
	// deferrableWriteTime is that of the latest deferrable write. exhaustionTime is when another one last waited for its space.
	deferrableWriteTime, exhaustionTime atomic.Pointer[time.Time]
}

// NewGuard adopts the ballast of an earlier run. It needs no free space.
func NewGuard(config Config) *Guard {
	g := &Guard{
		FS: config.FileSystem, config: config, wakeup: make(chan struct{}, 1), changed: make(chan struct{}, 1),
		ballast:          loadBallast(config.FileSystem, config.FileSystem.PathJoin(config.DataDirectory, BallastDirectoryName)),
		nextAttemptTimes: map[vfs.DiskWriteCategory]*atomic.Pointer[time.Time]{categoryCompaction: {}, CategorySnapshot: {}},
	}
	g.status.Store(&Status{})
	g.pending.headroomBytes.Store(math.MaxInt64)
	g.pending.deleteHeadroomBytes.Store(math.MaxInt64)
	return g
}

// GetStatus returns the latest measurement.
func (g *Guard) GetStatus() Status { return *g.status.Load() }

// GetMaxMemtableBytes returns the size of which ballastMemtableCount fit in the ballast of the volume's default reserve,
// or zero if the volume cannot be measured. The flush of a larger memtable could exhaust the ballast.
func (g *Guard) GetMaxMemtableBytes() int64 {
	usage, err := g.GetDiskUsage(g.config.DataDirectory)
	if err != nil {
		return 0
	}
	return maxBallastReserveCount * disk.Reserve{}.GetBytes(int64(usage.TotalBytes)) / ballastMemtableCount
}

// HasSpace reports whether the level is LevelNormal.
func (g *Guard) HasSpace() bool { return g.GetStatus().Level == LevelNormal }

// LacksSpace reports whether Status.MeasuredLevel is LevelCritical.
func (g *Guard) LacksSpace() bool { return g.GetStatus().MeasuredLevel == LevelCritical }

// LevelChanged signals one receiver after each change of the level.
func (g *Guard) LevelChanged() <-chan struct{} { return g.changed }

// Start sizes the ballast for store and measures the volume, and repeats that until stop is called.
func (g *Guard) Start(store *metastore.Store) (stop func()) {
	if err := g.checkVolume(store); err != nil {
		g.config.Logger.Warn("the metadata has no complete ballast, so a full volume may stop the node", "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-ctx.Done():
				return
			case <-g.wakeup:
			case <-time.After(async.GetTickDelay(checkInterval)):
			}
			if err := g.checkVolume(store); err != nil {
				g.config.Logger.Debug("check the metadata volume", "error", err)
			}
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func (g *Guard) checkVolume(store *metastore.Store) error {
	usage, err := g.GetDiskUsage(g.config.DataDirectory)
	if err != nil {
		return err
	}
	status := Status{CapacityBytes: int64(usage.TotalBytes), FreeBytes: int64(usage.AvailBytes), BallastBytes: g.ballast.getBytes()}
	usableBytes := status.FreeBytes + status.BallastBytes
	metrics := store.Metrics()
	// A compaction needs at most the size of the tables that it replaces.
	requiredBytes := int64(ballastMemtableCount*store.Options.MemTableSize + metrics.Table.Local.LiveSize)
	reserveBytes := g.config.Reserve.GetBytes(status.CapacityBytes)
	targetBytes := min(requiredBytes, maxBallastReserveCount*reserveBytes, maxBallastBytes)
	restartBytes := min(targetBytes/4, restartMemtableCount*int64(store.Options.MemTableSize))
	// The rows of the memtables will take about the size of their logs, and a restart needs its space after that flush too.
	unflushedBytes := int64(metrics.WAL.Size)
	g.pending.recordMeasurement(usableBytes-targetBytes/2, usableBytes-targetBytes/4, usableBytes-restartBytes-unflushedBytes)
	if usableBytes >= restartBytes && usableBytes < restartBytes+2*unflushedBytes && unflushedBytes >= minFlushBytes {
		// Without further deletes, no flush would return their budget.
		if _, err := store.AsyncFlush(); err != nil {
			return err
		}
	}
	g.recoveryBytes.Store(min(restartBytes, int64(metrics.WAL.Size+store.Options.MemTableSize)))
	g.isNearlyExhausted.Store(usableBytes < targetBytes/4)
	switch {
	case usableBytes < targetBytes/2, usableBytes < targetBytes && g.LacksSpace():
		status.MeasuredLevel = LevelCritical
	case status.FreeBytes < reserveBytes/2:
		status.MeasuredLevel = LevelLow
	}
	status.Level = status.MeasuredLevel
	if failed := g.failedSnapshot.Load(); failed != nil && time.Now().Before(failed.expiryTime) && usableBytes < targetBytes+failed.writtenBytes {
		status.Level = LevelCritical
	}
	if previous := g.status.Swap(&status); previous.Level != status.Level {
		g.config.Logger.Warn("the free space of the metadata volume is "+status.Level.String(),
			"directory", g.config.DataDirectory, "free_bytes", status.FreeBytes, "ballast_bytes", status.BallastBytes)
		async.Signal(g.changed)
	}
	return g.ballast.resize(targetBytes, status.FreeBytes-minFreeBytes)
}
