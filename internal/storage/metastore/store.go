// Package metastore opens the node's Pebble database and defines its key spaces.
package metastore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
)

var (
	// ErrNewerFormat means that the database was written by a later release.
	ErrNewerFormat = errors.New("disk format is newer than this release supports; run the release that wrote it, or a later one")
	// ErrCorrupt means that the database failed a checksum, lacks a file or has a bad sector.
	ErrCorrupt = errors.New("metadata is corrupt")
)

// Config configures Open.
type Config struct {
	FileSystem vfs.FS
	Directory  string
	// MemoryBytes is shared by the block cache and the memtables.
	MemoryBytes int64
	// MaxMemtableBytes, unless zero, lowers the size of one memtable, and with it that of a log file and of a flush.
	MaxMemtableBytes int64
	Logger           *slog.Logger
	// OnFatalError is called when Pebble cannot continue, for example after a failed sync.
	// It must not return. Nil panics.
	OnFatalError func(error)
	// ExitProcess, unless nil, is called when a failing flush may block Open or Close. It has the contract of GuardLogSyncs.
	ExitProcess func(error)
	// DelayRetry separates the attempts of a failed file operation, during which Pebble may hold a mutex. Nil sleeps.
	DelayRetry async.Delayer

	// isLinkedCopy opens a database that still has damaged tables, and starts no background job that would read them.
	isLinkedCopy bool
	// stuckFlushTimeout, unless zero, replaces defaultStuckFlushTimeout.
	stuckFlushTimeout time.Duration
}

// Store is the node's metadata database. All writes share one write-ahead log,
// so a synced write also makes every earlier write durable.
type Store struct {
	*pebble.DB
	// Options are those that the database was opened with.
	Options   *pebble.Options
	Directory string

	corruption corruptionReport
	// excisionLock has an element while a snapshot is being opened or rows are being excised. The latter waits for I/O.
	// It guards prefixSnapshots.
	excisionLock    chan struct{}
	prefixSnapshots []*PrefixSnapshot
	// eraseLock has an element during EraseDeletedRows.
	eraseLock   chan struct{}
	compactions compactionTracker
	logs        *logRecordingFileSystem
}

// Open opens or creates the database.
func Open(config Config) (*Store, error) {
	if _, err := config.FileSystem.Stat(config.FileSystem.PathJoin(config.Directory, corruptionFlagName)); err == nil {
		return nil, fmt.Errorf("open metadata in %s: %w", config.Directory, ErrCorrupt)
	}
	store, err := openDatabase(withMediaErrorCheck(config), false)
	if err != nil {
		return nil, err
	}
	if err = store.checkFormat(); err != nil && store.IsCorrupt() {
		err = errors.Join(ErrCorrupt, err)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// openDatabase with isSalvage opens for reading only, and accepts absent and truncated tables.
func openDatabase(config Config, isSalvage bool) (*Store, error) {
	logger := pebbleLogger{config.Logger, config.OnFatalError}
	memtableBytes := min(config.MemoryBytes/8, cmp.Or(config.MaxMemtableBytes, math.MaxInt64))
	options := &pebble.Options{
		Logger:                      logger,
		Cleaner:                     nonRecyclingCleaner{},
		ReadOnly:                    isSalvage,
		DisableConsistencyCheck:     isSalvage || config.isLinkedCopy,
		DisableAutomaticCompactions: config.isLinkedCopy,
		DisableTableStats:           config.isLinkedCopy,
		FormatMajorVersion:          pebbleFormat,
		CacheSize:                   config.MemoryBytes,
		MemTableSize:                uint64(min(max(memtableBytes, 256<<10), 8<<20)),
		MemTableStopWritesThreshold: 6,
		MaxManifestFileSize:         maxManifestBytes,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       200,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
	}
	limitCompactionSize(options, config.MaxMemtableBytes)
	// The default scheduler also polls ten times a second, in case the concurrency limit has risen during a compaction.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.FastestCompression }
	err := restoreMarkers(config.FileSystem, config.Directory)
	if err == nil {
		err = verifyManifests(config.FileSystem, config.Directory, isSalvage)
	}
	if err != nil {
		return nil, fmt.Errorf("open metadata in %s: %w", config.Directory, err)
	}
	logs, err := loadLogRecords(config.FileSystem, config.Directory)
	if err == nil && !isSalvage {
		err = removeOrphanedSyncRecords(logs, config.Directory)
	}
	if err != nil {
		return nil, fmt.Errorf("open metadata in %s: %w", config.Directory, err)
	}
	options.FS = guardedFileSystem{&backoffFileSystem{logs, config.DelayRetry}}
	store := &Store{
		Options: options, Directory: config.Directory, corruption: corruptionReport{errors: make(chan error, 1)},
		excisionLock: make(chan struct{}, 1), eraseLock: make(chan struct{}, 1), logs: logs,
	}
	options.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		if !isSalvage {
			store.handleCorruptBlock(info, config.DelayRetry)
		}
	}}
	options.EventListener.CompactionBegin, options.EventListener.CompactionEnd = store.compactions.recordStart, store.compactions.recordEnd
	if config.ExitProcess != nil {
		detector := &stuckFlushDetector{exitProcess: config.ExitProcess, timeout: cmp.Or(config.stuckFlushTimeout, defaultStuckFlushTimeout)}
		options.EventListener.FlushEnd = detector.recordFlush
		defer detector.isOpen.Store(true)
	}
	options.EventListener.BackgroundError = func(err error) {
		logger.Errorf("background error: %v", err)
		// Pebble's statistics job does not call DataCorruption.
		if pebble.IsCorruptionError(err) && pebble.ExtractDataCorruptionInfo(err) == nil {
			options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Path: config.Directory, Details: err})
		}
	}
	options.EventListener.WALCreated = func(info pebble.WALCreateInfo) {
		if info.Err != nil {
			return
		}
		if err := logs.recordNewLog(info.Path); err != nil {
			logger.Fatalf("record the log %s: %v", info.Path, err)
		}
	}
	options.EnsureDefaults()
	confirmDamagedInodes(config)
	store.DB, err = pebble.Open(config.Directory, options)
	if err != nil {
		return nil, fmt.Errorf("open metadata in %s: %w", config.Directory, markDamage(err))
	}
	return store, nil
}

// nonRecyclingCleaner deletes obsolete files, and keeps Pebble from writing a log over an earlier one. After a crash it would
// parse that one's payloads, which clients chose, as the log's next chunk.
type nonRecyclingCleaner struct {
	pebble.DeleteCleaner
	contentCleaner
}

// contentCleaner contributes the unexported method that turns recycling off. Its other methods are nested too deeply to be promoted.
type contentCleaner struct{ pebble.ArchiveCleaner }

// limitCompactionSize shrinks the base level and the tables for a maxMemtableBytes below defaultBaseLevelBytes.
// With Pebble's defaults, one compaction rewrites a whole small database, for which a full volume has no space.
func limitCompactionSize(options *pebble.Options, maxMemtableBytes int64) {
	const defaultBaseLevelBytes, minTableBytes = 64 << 20, 64 << 10
	if maxMemtableBytes == 0 || maxMemtableBytes >= defaultBaseLevelBytes {
		return
	}
	options.LBaseMaxBytes = maxMemtableBytes
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = max(maxMemtableBytes/16, minTableBytes)
	}
}

// GetRow decodes the value of key into row and reports whether the key exists. A nil row skips decoding.
func GetRow(reader pebble.Reader, key []byte, row any) (isFound bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("read key %x: %w", key, err)
	}
	defer closer.Close()
	if row == nil {
		return true, nil
	}
	return true, codec.Unmarshal(value, row)
}

// NewPrefixIterator returns an iterator over the keys that start with prefix.
func NewPrefixIterator(reader pebble.Reader, prefix []byte) (*pebble.Iterator, error) {
	return reader.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: GetPrefixEnd(prefix)})
}

type pebbleLogger struct {
	logger       *slog.Logger
	onFatalError func(error)
}

func (l pebbleLogger) Infof(format string, values ...any) {
	l.logger.Debug(fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Fatalf(format string, values ...any) {
	err := fmt.Errorf("metadata store: "+format, values...)
	if l.onFatalError != nil {
		l.onFatalError(err)
	}
	panic(err)
}
