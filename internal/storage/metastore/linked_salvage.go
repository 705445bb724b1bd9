package metastore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// lockFileName is the file that Pebble locks. A link would share that lock.
const lockFileName = "LOCK"

// SalvageWithLinks gives the same rows and result as Salvage, in a new database in directory. That shares the intact
// tables of the source by hard links, and so needs space only for the key ranges of the damaged ones. It is returned
// open, and runs no compaction, whose inputs the source would keep on disk. No file of the source changes.
//
// An error says nothing about whether Salvage would succeed.
func SalvageWithLinks(config Config, directory string) (destination *Store, result *SalvageResult, err error) {
	source, err := openDatabase(withMediaErrorCheck(config), true)
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err = errors.Join(err, source.Close()); err != nil && destination != nil {
			destination, err = nil, errors.Join(err, destination.Close())
		}
	}()
	damagedNames, replaced, err := source.findDamagedTables()
	if err == nil {
		err = source.linkFiles(config.FileSystem, directory, damagedNames)
	}
	if err != nil {
		return nil, nil, err
	}
	config.Directory, config.isLinkedCopy = directory, true
	if destination, err = openDatabase(config, false); err != nil {
		return nil, nil, err
	}
	// Each damaged table is within one range, so Pebble drops it without reading it.
	for _, r := range replaced {
		if err := destination.Excise(context.Background(), pebble.KeyRange{Start: r.Start, End: r.End}); err != nil {
			return destination, nil, fmt.Errorf("remove keys %x: %w", r, err)
		}
	}
	if result, err = copyRows(source, destination, replaced.containsKey); err != nil {
		return destination, nil, err
	}
	for _, r := range result.Unreadable {
		if !replaced.containsRange(r) {
			return destination, nil, fmt.Errorf("keys %x are unreadable, expected only those of the damaged tables %v", r, damagedNames)
		}
	}
	result.DamagedTableNames = damagedNames
	return destination, result, nil
}

// listTables stands in for SSTables, which fails if a file is absent. The caller has opened s for reading only.
func (s *Store) listTables() (tables []pebble.SSTableInfo) {
	for _, level := range s.DebugCurrentVersion().Levels {
		for table := range level.All() {
			tables = append(tables, pebble.SSTableInfo{TableInfo: table.TableInfo(), BackingSSTNum: table.TableBacking.DiskFileNum})
		}
	}
	return tables
}

func (s *Store) verifyNamedTable(name string) error {
	path := s.Options.FS.PathJoin(s.Directory, name)
	return verifyTwice(path, func() error { return s.verifyTable(context.Background(), path) })
}

// findDamagedTables returns the files that are absent or fail a checksum, and the keys that they may contain.
func (s *Store) findDamagedTables() (names []string, ranges KeyRanges, err error) {
	tables := s.listTables()
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for _, table := range tables {
		name := table.BackingSSTNum.String() + tableSuffix
		// Several tables can share a file.
		if !slices.Contains(names, name) {
			if err := s.verifyNamedTable(name); err == nil {
				continue
			} else if !errors.Is(err, ErrCorrupt) {
				return nil, nil, err
			}
			names = append(names, name)
		}
		r := KeyRange{Start: slices.Clone(table.Smallest.UserKey), End: append(slices.Clone(table.Largest.UserKey), 0)}
		if last := len(ranges) - 1; last < 0 || bytes.Compare(r.Start, ranges[last].End) > 0 {
			ranges = append(ranges, r)
		} else if bytes.Compare(r.End, ranges[last].End) > 0 {
			ranges[last].End = r.End
		}
	}
	return names, ranges, nil
}

// linkFiles relies on Pebble to write into no file that it finds at its start. It links no damaged table: before Pebble
// opens, it flushes the ingests in its logs, reads the tables that those overlap, and repeats a failed flush without end.
// An empty table stands in for each of damagedNames until the caller has excised it.
func (s *Store) linkFiles(fileSystem vfs.FS, directory string, damagedNames []string) error {
	names, err := fileSystem.List(s.Directory)
	if err = errors.Join(err, fileSystem.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	isLive := map[string]bool{}
	for _, table := range s.listTables() {
		isLive[table.BackingSSTNum.String()+tableSuffix] = true
	}
	for _, name := range names {
		if name == corruptionFlagName || name == lockFileName || slices.Contains(damagedNames, name) {
			continue
		}
		path := fileSystem.PathJoin(s.Directory, name)
		info, err := fileSystem.Stat(path)
		// Such a table is an unfinished output, or else that of an ingest, without which the copy fails to open.
		if err == nil && strings.HasSuffix(name, tableSuffix) && !isLive[name] {
			if err = s.verifyNamedTable(name); errors.Is(err, ErrCorrupt) {
				continue
			}
		}
		if err == nil && !info.IsDir() {
			err = fileSystem.Link(path, fileSystem.PathJoin(directory, name))
		}
		if err != nil {
			return err
		}
	}
	for _, name := range damagedNames {
		file, err := fileSystem.Create(fileSystem.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.Options.MakeWriterOptions(0, s.TableFormat())).Close()
		}
		if err != nil {
			return err
		}
	}
	return SyncDirectory(fileSystem, directory)
}

func (ranges KeyRanges) containsKey(key []byte) bool {
	return slices.ContainsFunc(ranges, func(r KeyRange) bool { return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0 })
}

func (ranges KeyRanges) containsRange(part KeyRange) bool {
	return slices.ContainsFunc(ranges, func(r KeyRange) bool {
		return bytes.Compare(r.Start, part.Start) <= 0 && bytes.Compare(part.End, r.End) <= 0
	})
}
