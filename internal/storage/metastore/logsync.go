package metastore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Each write-ahead log has a sync record: a file named syncRecordPrefix and the log's number, to which every sync of the log
// appends the log's size (8 bytes, big-endian) and a CRC-32 of the log's number and that size. Its largest size is exact
// after the end of a process. After a power loss it is a lower bound, except under SyncRecordsWhile.
//
// Its directory entry is durable with that of the log. A log without one is from a release that recycled files.
const (
	syncRecordPrefix = "synced."
	syncEntryBytes   = 12
)

func makeSyncRecordPath(fileSystem vfs.FS, logPath string) string {
	return fileSystem.PathJoin(fileSystem.PathDir(logPath), syncRecordPrefix+strings.TrimSuffix(fileSystem.PathBase(logPath), logSuffix))
}

func encodeSyncEntry(number wal.NumWAL, size uint64) []byte {
	entry := binary.BigEndian.AppendUint64(make([]byte, 0, syncEntryBytes), size)
	return binary.BigEndian.AppendUint32(entry, crc32.Update(uint32(number), castagnoliTable, entry))
}

// SyncRecordsWhile makes each sync of the log sync its record too, whenever isRequired returns true. That is a second sync for
// each commit, and shows damage at the end of the log after a power loss. isRequired must not block or use the store.
func (s *Store) SyncRecordsWhile(isRequired func() bool) {
	s.logs.isRecordSyncRequired.Store(&isRequired)
}

// createLog precedes Pebble's sync of the directory.
func createLog(fileSystem vfs.FS, path string, number wal.NumWAL, category vfs.DiskWriteCategory, isRecordSyncRequired *atomic.Pointer[func() bool]) (vfs.File, error) {
	record, err := fileSystem.Create(makeSyncRecordPath(fileSystem, path), category)
	if err != nil {
		return nil, err
	}
	file, err := fileSystem.Create(path, category)
	if err != nil {
		return nil, errors.Join(err, record.Close())
	}
	return &logFile{File: file, number: number, record: record, isRecordSyncRequired: isRecordSyncRequired}, nil
}

// logFile maintains its sync record. Pebble writes and syncs a log from one goroutine at a time.
type logFile struct {
	vfs.File
	number wal.NumWAL
	size   uint64
	record vfs.File
	// isRecordSyncRequired has the argument of Store.SyncRecordsWhile, or nil.
	isRecordSyncRequired *atomic.Pointer[func() bool]
}

func (f *logFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.size += uint64(count)
	return count, err
}

// SyncData is the only sync that Pebble calls for a log.
func (f *logFile) SyncData() error {
	err := f.File.SyncData()
	if err == nil {
		// The rows are durable, and without this entry the record is still a lower bound.
		_, _ = f.record.Write(encodeSyncEntry(f.number, f.size))
		if isRequired := f.isRecordSyncRequired.Load(); isRequired != nil && (*isRequired)() {
			_ = f.record.SyncData()
		}
	}
	return err
}

func (f *logFile) Close() error {
	_ = f.record.Close()
	return f.File.Close()
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// applySyncRecord completes l with the sync record of the log at path. Damage in that record only lowers syncedSize.
func (l *logImage) applySyncRecord(fileSystem vfs.FS, path string) error {
	entries, err := readFile(fileSystem, makeSyncRecordPath(fileSystem, path))
	if err != nil && !isDamage(err) {
		return err
	}
	l.mayBeRecycled = errors.Is(err, fs.ErrNotExist)
	for entry := range slices.Chunk(entries[:len(entries)-len(entries)%syncEntryBytes], syncEntryBytes) {
		if size := binary.BigEndian.Uint64(entry); slices.Equal(entry, encodeSyncEntry(wal.NumWAL(l.number), size)) {
			l.syncedSize = max(l.syncedSize, int(size))
		}
	}
	return nil
}

// openVerifiedLog returns the intact chunks of a log, or ErrCorrupt if findSyncedDamage finds any.
func openVerifiedLog(fileSystem vfs.FS, path string, number wal.NumWAL) (vfs.File, error) {
	content, err := readFile(fileSystem, path)
	image := logImage{content: content, number: uint32(number)}
	if err == nil {
		err = image.applySyncRecord(fileSystem, path)
	}
	if err != nil {
		return nil, err
	}
	intactSize, isDamaged := image.findSyncedDamage()
	if isDamaged {
		return nil, fmt.Errorf("%s has no valid chunk at offset %d, which was synced: %w", path, intactSize, ErrCorrupt)
	}
	return vfs.NewMemFile(image.eraseAfter(intactSize)), nil
}

// removeOrphanedSyncRecords deletes the records whose logs an earlier release has deleted, or a crash has left uncreated.
func removeOrphanedSyncRecords(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if number, isRecord := strings.CutPrefix(name, syncRecordPrefix); isRecord && !slices.Contains(names, number+logSuffix) {
			err = errors.Join(err, ignoreAbsence(fileSystem.Remove(fileSystem.PathJoin(directory, name))))
		}
	}
	return err
}
