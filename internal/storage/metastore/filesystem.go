package metastore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

const (
	manifestPrefix = "MANIFEST-"
	// manifestMarkerPrefix starts the name of the empty file with which Pebble selects its current manifest.
	manifestMarkerPrefix = "marker.manifest."
	// checksumNameFormat names an empty file after the size and the CRC-32 of a manifest's synced bytes, and its name.
	checksumNameFormat = checksumNamePrefix + "%d.%08x.%s"
	checksumNamePrefix = "checksum."
)

// guardedFileSystem closes two gaps in Pebble's handling of its manifest.
//
// Pebble syncs the directory entry of a new manifest together with that of the marker which names it, so a power
// loss could keep only the marker. And it takes a damaged last record for an unfinished write, so it would drop
// a flushed table but replay the newer log, which leaves a gap in the history that no later check can see.
type guardedFileSystem struct{ vfs.FS }

func (f guardedFileSystem) Unwrap() vfs.FS { return f.FS }

// Open verifies a log, and presents the options file as empty. That holds no row, but Pebble would refuse the database if it is damaged.
func (f guardedFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if isOptionsName(f.PathBase(path)) {
		return vfs.NewMemFile(nil), nil
	} else if number, _, isLog := wal.ParseLogFilename(f.PathBase(path)); isLog {
		return openVerifiedLog(f.FS, path, number)
	}
	return f.FS.Open(path, options...)
}

func (f guardedFileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	name := f.PathBase(path)
	file, err := f.FS.Create(path, category)
	if err != nil || !strings.HasPrefix(name, manifestPrefix) {
		return file, err
	}
	if err := SyncDirectory(f.FS, f.PathDir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &manifestFile{File: file, fileSystem: f.FS, directory: f.PathDir(path), name: name}, nil
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// createDirectory durably creates directory and its parents. It leaves any error of an existing one to the first use.
func createDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) || parent == directory {
		return nil
	}
	if err := errors.Join(createDirectory(fileSystem, parent), fileSystem.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// manifestFile records a checksum after each sync, and so before Pebble deletes what the manifest has made obsolete.
type manifestFile struct {
	vfs.File
	fileSystem      vfs.FS
	directory, name string
	size            int64
	checksum        uint32
	// checksumPath is empty before the first sync.
	checksumPath string
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.size, f.checksum = f.size+int64(len(data)), crc32.Update(f.checksum, crc32.IEEETable, data)
	return f.File.Write(data)
}

func (f *manifestFile) Sync() error {
	previousPath := f.checksumPath
	path := f.fileSystem.PathJoin(f.directory, fmt.Sprintf(checksumNameFormat, f.size, f.checksum, f.name))
	if err := f.File.Sync(); err != nil || path == previousPath {
		return err
	}
	file, err := f.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.checksumPath = path
	if err := errors.Join(file.Close(), SyncDirectory(f.fileSystem, f.directory)); err != nil || previousPath == "" {
		return err
	}
	return ignoreAbsence(f.fileSystem.Remove(previousPath))
}

// manifestChecksum is the content of a name in checksumNameFormat.
type manifestChecksum struct {
	manifestName string
	size         int64
	crc          uint32
}

func parseChecksumName(name string) (checksum manifestChecksum, isValid bool) {
	_, err := fmt.Sscanf(name, checksumNameFormat, &checksum.size, &checksum.crc, &checksum.manifestName)
	return checksum, err == nil
}

// verifyManifests returns ErrCorrupt if the current manifest in directory is absent or differs from one of its checksums.
// Otherwise, unless isReadOnly, it removes the checksums of earlier manifests.
func verifyManifests(fileSystem vfs.FS, directory string, isReadOnly bool) error {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	checksums := map[string]manifestChecksum{}
	currentName, err := atomicfs.ReadMarker(fileSystem, directory, manifestMarkerName)
	for _, name := range names {
		if checksum, isValid := parseChecksumName(name); isValid {
			checksums[name] = checksum
			currentName = slices.MaxFunc([]string{currentName, checksum.manifestName}, compareManifestNames)
		}
	}
	for name, checksum := range checksums {
		if checksum.manifestName == currentName {
			err = errors.Join(err, verifyManifest(fileSystem, fileSystem.PathJoin(directory, currentName), checksum.size, checksum.crc))
			delete(checksums, name)
		}
	}
	if err != nil || isReadOnly {
		return err
	}
	for name := range checksums {
		err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
	}
	return err
}

func verifyManifest(fileSystem vfs.FS, path string, size int64, expected uint32) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return markDamage(err)
	}
	defer file.Close()
	checksum := crc32.NewIEEE()
	count, err := io.Copy(checksum, io.LimitReader(file, size))
	if err == nil && (count != size || checksum.Sum32() != expected) {
		err = fmt.Errorf("the first %d bytes of %s differ from those that were synced: %w", size, path, ErrCorrupt)
	}
	return markDamage(err)
}

// ignoreAbsence returns nil if err says that a file does not exist.
func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
