package metastore

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// SalvageEarlierState is Salvage for a database with a damaged manifest or write-ahead log. It copies the rows as they
// were before the first damaged record, so any of them may be out of date.
func SalvageEarlierState(config Config, destination *Store) (*SalvageResult, error) {
	config = withMediaErrorCheck(config)
	logs, err := loadLogRecords(config.FileSystem, config.Directory)
	if err != nil {
		return nil, err
	}
	prefixes := &prefixFileSystem{FS: logs}
	if err := verifyManifests(config.FileSystem, config.Directory, true); errors.Is(err, ErrCorrupt) {
		prefixes.hasGap.Store(true)
	} else if err != nil {
		return nil, err
	}
	config.FileSystem = prefixes
	return copyReadableRows(config, destination)
}

// prefixFileSystem ends a manifest or a log at its first damaged record. Pebble opens the manifest and then the logs in
// order, and all logs after a gap are empty.
type prefixFileSystem struct {
	vfs.FS
	hasGap atomic.Bool
}

func (f *prefixFileSystem) Unwrap() vfs.FS { return f.FS }

// List omits the checksums and sizes with which openDatabase would refuse the database. In place of a lost marker it
// names the newest manifest.
func (f *prefixFileSystem) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	hasMarker := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, manifestMarkerPrefix) })
	if newest := findNewestManifest(names); newest != "" && !hasMarker {
		names = append(names, formatMarkerFileName(manifestMarkerName, 1, newest))
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return strings.HasPrefix(name, checksumNamePrefix) || strings.HasPrefix(name, logRecordPrefix)
	}), err
}

func (f *prefixFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(path), syncRecordPrefix) {
		// openDatabase would refuse a log that ends before its synced size.
		return vfs.NewMemFile(nil), nil
	}
	number, _, isLog := wal.ParseLogFilename(f.PathBase(path))
	if !isLog && !strings.HasPrefix(f.PathBase(path), manifestPrefix) {
		return f.FS.Open(path, options...)
	}
	if isLog && f.hasGap.Load() {
		return vfs.NewMemFile(nil), nil
	}
	file, err := f.FS.Open(path)
	if isLog && (isDamage(err) || errors.Is(err, ErrCorrupt)) {
		f.hasGap.Store(true)
		return vfs.NewMemFile(nil), nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil && !isDamage(err) {
		return nil, err
	}
	if isLog {
		image := logImage{content: content, number: uint32(number)}
		if err := image.applySyncRecord(f.FS, path); err != nil {
			return nil, err
		}
		intactSize, _ := image.measureIntactChunks()
		content = image.eraseAfter(intactSize)
	}
	size, isComplete := measureIntactRecords(record.NewReader, content, number)
	if !isComplete || err != nil {
		f.hasGap.Store(true)
	}
	return vfs.NewMemFile(content[:size]), nil
}

// measureIntactRecords has a type parameter because Pebble does not export the type of a file number.
func measureIntactRecords[Number ~uint64](newReader func(io.Reader, Number) *record.Reader, content []byte, number wal.NumWAL) (size int64, isComplete bool) {
	for reader := newReader(bytes.NewReader(content), Number(number)); ; size = reader.Offset() {
		next, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return size, errors.Is(err, io.EOF)
		}
	}
}
