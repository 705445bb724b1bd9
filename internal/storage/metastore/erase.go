package metastore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	lastLevel = 6
	// eraseStepBytes is the size of the last level's tables at which a step ends.
	eraseStepBytes    = 16 << 20
	erasePollInterval = 100 * time.Millisecond
	// Pebble starts a new manifest when the current one has maxManifestBytes, and more edits than there are tables.
	maxManifestBytes = 1 << 20
	// paddingKeyBytes is the length of the key whose flush enlarges the manifest.
	paddingKeyBytes = 64 << 10
	// paddingSpace follows every Space, so that key is the upper bound of its table, which the manifest records.
	paddingSpace = 0xff
)

// RunEraseStep calls compact, which rewrites about byteCount, at a time of its choice.
type RunEraseStep func(ctx context.Context, byteCount int64, compact func() error) error

// EraseDeletedRows returns nil once no file of the database has a key or a value that was deleted or overwritten before
// the call. It rewrites every table, and waits for the snapshots and iterators that are open. Calls run one at a time.
//
// A DeleteRange during the call can keep such a key in its range, because Pebble splits it at the bounds of tables.
func (s *Store) EraseDeletedRows(ctx context.Context, runStep RunEraseStep) error {
	select {
	case s.eraseLock <- struct{}{}:
		defer func() { <-s.eraseLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := s.rewriteTables(ctx, runStep); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{s.waitForCompactions, s.waitForObsoleteTables, s.replaceManifest, s.replaceLogs} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return SyncDirectory(s.Options.FS, s.Directory)
}

// compactionTracker follows Pebble's compaction events.
type compactionTracker struct {
	mutex       sync.Mutex
	runningJobs []int
	// rewrittenTables has the tables that compactions have written, and not moved, to lastLevel. It is nil outside rewriteTables.
	rewrittenTables map[pebble.TableNum]bool
}

func (c *compactionTracker) recordStart(info pebble.CompactionInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningJobs = append(c.runningJobs, info.JobID)
}

func (c *compactionTracker) recordEnd(info pebble.CompactionInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningJobs = slices.DeleteFunc(c.runningJobs, func(id int) bool { return id == info.JobID })
	if c.rewrittenTables == nil || info.Err != nil || info.Output.Level != lastLevel {
		return
	}
	for _, output := range info.Output.Tables {
		c.rewrittenTables[output.FileNum] = !slices.ContainsFunc(info.Input, func(input pebble.LevelInfo) bool {
			return slices.ContainsFunc(input.Tables, func(table pebble.TableInfo) bool { return table.FileNum == output.FileNum })
		})
	}
}

func (c *compactionTracker) listRunningJobs() []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.runningJobs)
}

func (c *compactionTracker) setRewrittenTables(tables map[pebble.TableNum]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rewrittenTables = tables
}

// isStale reports whether table may have a row that was dead at sequence number barrier, or its tombstone.
// The file of a virtual table also has the rows that were excised from it.
func (c *compactionTracker) isStale(level int, table pebble.SSTableInfo, barrier pebble.SeqNum) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return table.SmallestSeqNum < barrier && (level < lastLevel || table.Virtual || !c.rewrittenTables[table.FileNum])
}

func pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if !async.Sleep(ctx, erasePollInterval) {
			return ctx.Err()
		}
	}
}

// waitForCompactions waits for those that run at the call.
func (s *Store) waitForCompactions(ctx context.Context) error {
	jobs := s.compactions.listRunningJobs()
	return pollUntil(ctx, func() (bool, error) {
		return !slices.ContainsFunc(s.compactions.listRunningJobs(), func(id int) bool { return slices.Contains(jobs, id) }), nil
	})
}

// deleteUnusedKey writes a tombstone that deletes no row and closely follows prefix, and returns its key and its sequence number.
func (s *Store) deleteUnusedKey(prefix []byte) (key []byte, sequence pebble.SeqNum, err error) {
	key = slices.Concat(prefix, make([]byte, 16), []byte(rand.Text()))
	batch := s.NewBatch()
	defer batch.Close()
	err = errors.Join(batch.Delete(key, nil), batch.Commit(pebble.NoSync))
	return key, batch.SeqNum(), err
}

// rewriteTables compacts the key space from left to right, until no table is stale.
func (s *Store) rewriteTables(ctx context.Context, runStep RunEraseStep) error {
	_, barrier, err := s.deleteUnusedKey(nil)
	if err != nil {
		return err
	}
	// A compaction keeps the rows of every snapshot that was open at its start.
	err = pollUntil(ctx, func() (bool, error) {
		snapshots := s.Metrics().Snapshots
		return snapshots.Count == 0 || snapshots.EarliestSeqNum >= barrier, nil
	})
	if err != nil {
		return err
	}
	if err := errors.Join(s.waitForCompactions(ctx), s.flushMemtables(ctx)); err != nil {
		return err
	}
	s.compactions.setRewrittenTables(map[pebble.TableNum]bool{})
	defer s.compactions.setRewrittenTables(nil)
	for start := []byte{}; ; {
		levels, err := s.SSTables()
		if err != nil {
			return err
		}
		for level := range levels {
			levels[level] = slices.DeleteFunc(levels[level], func(table pebble.SSTableInfo) bool { return !s.compactions.isStale(level, table, barrier) })
		}
		if len(slices.Concat(levels...)) == 0 {
			return nil
		}
		step, err := s.planStep(start, levels)
		if err == nil && step.byteCount > 0 {
			err = runStep(ctx, step.byteCount, func() error { return s.compactStep(ctx, step) })
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if start = step.End; start[0] == paddingSpace {
			start = []byte{}
		}
	}
}

// eraseStep is a range of keys that one compaction of each level covers.
type eraseStep struct {
	KeyRange
	// byteCount is the size of the stale tables in the range, and lastTables are those of lastLevel.
	byteCount  int64
	lastTables []pebble.SSTableInfo
}

func (s *Store) planStep(start []byte, staleLevels [][]pebble.SSTableInfo) (eraseStep, error) {
	step := eraseStep{KeyRange: KeyRange{start, []byte{paddingSpace, paddingSpace}}}
	levels, err := s.SSTables(pebble.WithKeyRangeFilter(step.Start, step.End))
	if err != nil {
		return step, err
	}
	var rangeBytes uint64
	for _, table := range levels[lastLevel] {
		if rangeBytes += table.Size; rangeBytes >= eraseStepBytes && table.Largest.UserKey[0] != paddingSpace {
			step.End = append(bytes.Clone(table.Largest.UserKey), 0)
			break
		}
	}
	for level, tables := range staleLevels {
		for _, table := range tables {
			if bytes.Compare(table.Largest.UserKey, step.Start) < 0 || bytes.Compare(table.Smallest.UserKey, step.End) >= 0 {
				continue
			}
			if step.byteCount += max(int64(table.Size), 1); level == lastLevel {
				step.lastTables = append(step.lastTables, table)
			}
		}
	}
	return step, nil
}

// compactStep first writes tombstones that overlap step.lastTables, because Pebble rewrites a table of lastLevel only
// to merge another one into it. Their keys extend those of live rows: the bounds of a table may be deleted keys.
func (s *Store) compactStep(ctx context.Context, step eraseStep) error {
	bounds := [][]byte{step.Start, step.End}
	for _, table := range step.lastTables {
		liveKeys, err := s.findOverlappingKeys(table.Smallest.UserKey, table.Largest.UserKey)
		if err != nil {
			return err
		}
		for _, liveKey := range liveKeys {
			key, _, err := s.deleteUnusedKey(liveKey)
			if err != nil {
				return err
			}
			bounds = append(bounds, key)
		}
	}
	return s.Compact(ctx, slices.MinFunc(bounds, bytes.Compare), slices.MaxFunc(bounds, bytes.Compare), false)
}

// findOverlappingKeys returns a live key in [smallest, largest) or, without one, a key on each side of that range.
func (s *Store) findOverlappingKeys(smallest, largest []byte) ([][]byte, error) {
	iterator, err := s.NewIter(nil)
	if err != nil {
		return nil, err
	}
	before, after := []byte{}, []byte{paddingSpace, 1}
	if iterator.SeekGE(smallest) {
		if after = bytes.Clone(iterator.Key()); bytes.Compare(after, largest) < 0 {
			return [][]byte{after}, iterator.Close()
		}
	}
	if iterator.Error() == nil && iterator.SeekLT(smallest) {
		before = bytes.Clone(iterator.Key())
	}
	return [][]byte{before, after}, iterator.Close()
}

func (s *Store) listFiles(isSelected func(name string) bool) ([]string, error) {
	names, err := s.Options.FS.List(s.Directory)
	return slices.DeleteFunc(names, func(name string) bool { return !isSelected(name) }), err
}

func (s *Store) removeFiles(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, ignoreAbsence(s.Options.FS.Remove(s.Options.FS.PathJoin(s.Directory, name))))
	}
	return err
}

// waitForObsoleteTables waits until each table file is deleted, or turns out to be the output of a running job.
// Pebble deletes a replaced table after the last iterator that reads it.
func (s *Store) waitForObsoleteTables(ctx context.Context) error {
	names, err := s.listFiles(func(name string) bool { return strings.HasSuffix(name, tableSuffix) })
	if err != nil {
		return err
	}
	return pollUntil(ctx, func() (bool, error) {
		isPending := map[string]bool{}
		for _, name := range names {
			isPending[name] = true
		}
		levels, err := s.SSTables()
		if err != nil {
			return false, err
		}
		for _, table := range slices.Concat(levels...) {
			delete(isPending, table.BackingSSTNum.String()+tableSuffix)
		}
		names, err = s.listFiles(func(name string) bool { return isPending[name] })
		return len(names) == 0, err
	})
}

// replaceManifest deletes the existing manifests, which have the first and the last key of every earlier table.
// Pebble has no call that starts a new one, so this adds edits until it does.
func (s *Store) replaceManifest(ctx context.Context) error {
	names, err := s.listFiles(func(name string) bool { return strings.HasPrefix(name, manifestPrefix) })
	if err != nil {
		return err
	}
	newestName := findNewestManifest(names)
	err = pollUntil(ctx, func() (bool, error) {
		currentName, err := atomicfs.ReadMarker(s.Options.FS, s.Directory, manifestMarkerName)
		if err != nil || compareManifestNames(currentName, newestName) > 0 {
			return true, err
		}
		_, _, err = s.deleteUnusedKey(append([]byte{paddingSpace}, make([]byte, paddingKeyBytes)...))
		return false, errors.Join(err, s.flushMemtables(ctx))
	})
	if err != nil {
		return err
	}
	checksumNames, err := s.listFiles(func(name string) bool {
		checksum, isChecksum := parseChecksumName(name)
		return isChecksum && compareManifestNames(checksum.manifestName, newestName) <= 0
	})
	// The new marker must be durable first.
	if err = errors.Join(err, SyncDirectory(s.Options.FS, s.Directory)); err != nil {
		return err
	}
	return s.removeFiles(append(checksumNames, names...))
}

// replaceLogs deletes the existing write-ahead logs, which Pebble would do only after the flush has returned.
func (s *Store) replaceLogs(ctx context.Context) error {
	names, err := s.listFiles(func(name string) bool { return strings.HasSuffix(name, logSuffix) })
	if err = errors.Join(err, s.flushMemtables(ctx)); err != nil {
		return err
	}
	return s.removeFiles(names)
}
