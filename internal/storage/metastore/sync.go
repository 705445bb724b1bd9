package metastore

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sync makes every earlier write durable.
func (s *Store) Sync() error { return s.LogData(nil, pebble.Sync) }

// GuardLogSyncs returns a file system that calls exitProcess when a sync of a write-ahead log fails.
//
// Pebble never sees that error. It would panic with a mutex locked if the sync belongs to a log rotation, and
// otherwise at a later write. exitProcess may return only if the process can no longer affect a disk or a peer.
func GuardLogSyncs(fileSystem vfs.FS, exitProcess func(error)) vfs.FS {
	return syncGuard{fileSystem, exitProcess}
}

type syncGuard struct {
	vfs.FS
	exitProcess func(error)
}

func (g syncGuard) Unwrap() vfs.FS { return g.FS }

func (g syncGuard) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(path, category)
	return g.wrapLog(file, path), err
}

func (g syncGuard) wrapLog(file vfs.File, path string) vfs.File {
	if file == nil || !strings.HasSuffix(path, logSuffix) {
		return file
	}
	return guardedLog{file, path, g.exitProcess}
}

type guardedLog struct {
	vfs.File
	path        string
	exitProcess func(error)
}

func (f guardedLog) Sync() error {
	f.exitOnError(f.File.Sync())
	return nil
}

func (f guardedLog) SyncData() error {
	f.exitOnError(f.File.SyncData())
	return nil
}

func (f guardedLog) exitOnError(err error) {
	if err != nil {
		f.exitProcess(fmt.Errorf("metadata store: sync %s: %w", f.path, err))
	}
}
