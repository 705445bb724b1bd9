package chunkstore

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// badSectorFileSystem fails the reads that include one block, until a rename replaces its file.
type badSectorFileSystem struct {
	disk.FileSystem
	path   string
	offset int64
	// replaced is closed by that rename.
	replaced chan struct{}
	// delay precedes each failure.
	delay time.Duration
}

func (s badSectorFileSystem) OpenDirectory(path string) (disk.Directory, error) {
	opened, err := s.FileSystem.OpenDirectory(path)
	if err != nil || path != filepath.Dir(s.path) {
		return opened, err
	}
	return badSectorDirectory{opened, s}, nil
}

type badSectorDirectory struct {
	disk.Directory
	sector badSectorFileSystem
}

func (d badSectorDirectory) wrapFile(name string, open func(string) (disk.File, error)) (disk.File, error) {
	file, err := open(name)
	select {
	case <-d.sector.replaced:
	default:
		if err == nil && name == filepath.Base(d.sector.path) {
			file = badSectorFile{file, d.sector.offset, d.sector.delay}
		}
	}
	return file, err
}

func (d badSectorDirectory) Open(name string) (disk.File, error) {
	return d.wrapFile(name, d.Directory.Open)
}

func (d badSectorDirectory) OpenReadOnly(name string) (disk.File, error) {
	return d.wrapFile(name, d.Directory.OpenReadOnly)
}

func (d badSectorDirectory) Rename(oldName, newName string) error {
	if newName == filepath.Base(d.sector.path) {
		close(d.sector.replaced)
	}
	return d.Directory.Rename(oldName, newName)
}

type badSectorFile struct {
	disk.File
	badOffset int64
	delay     time.Duration
}

func (f badSectorFile) ReadAt(offset int64, buffers ...[]byte) error {
	if offset <= f.badOffset && f.badOffset < offset+sumLengths(buffers) {
		time.Sleep(f.delay)
		return syscall.EIO
	}
	return f.File.ReadAt(offset, buffers...)
}

func (f *fixture) setBadSector(path string, offset int64) { f.setSlowBadSector(path, offset, 0) }

func (f *fixture) setSlowBadSector(path string, offset int64, delay time.Duration) {
	f.wrapBodyFiles = func(fileSystem disk.FileSystem) disk.FileSystem {
		return badSectorFileSystem{fileSystem, path, offset, make(chan struct{}), delay}
	}
}

func TestBadSectorAnywhereInASegmentCostsAtMostOneRecord(t *testing.T) {
	for name, state := range map[string]struct{ isSealed, isIndexed bool }{
		"open": {false, true}, "open without index": {false, false}, "sealed without index": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				bodies := f.putBodies(4, 100)
				path, last := f.locate(bodies[3])
				if state.isSealed {
					f.restart()
				}
				waitForMaintenance()
				bodyImage, metadataImage := f.bodyFiles.Clone(), f.cloneSyncedMetadata()
				if !state.isIndexed {
					metadataImage = vfs.NewCrashableMem()
				}
				for offset := int64(0); offset < last.getEnd()+2*blockSize; offset += blockSize {
					f.setBadSector(path, offset)
					f.restartFrom(bodyImage.Clone(), metadataImage.CrashClone(vfs.CrashCloneCfg{}))
					waitForMaintenance()
					f.requireFirstDiskState(DiskActive)
					require.False(f.t, f.HasUnresolvedDamage())
					lostCount := 0
					for _, body := range bodies {
						if f.Verify(f.t.Context(), testSpace, body.Reference.ID) != nil {
							lostCount++
						}
					}
					require.LessOrEqual(f.t, lostCount, 1, "offset %d", offset)
					f.requireStored(f.putBodies(1, 100)...)
				}
			})
		})
	}
}

func TestBadSectorInTheLabelCostsNoBody(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(4, 100)
		f.setBadSector("/a/"+labelName, 0)
		f.restart()
		waitForMaintenance()
		f.requireFirstDiskState(DiskActive)
		f.requireStored(bodies...)
	})
}

func TestOutageDuringRecoverySkipsNoRecord(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(4, 100)
		path, _ := f.locate(bodies[0])
		image := f.bodyFiles.Clone()
		var endTime time.Time
		image.SetInjector(func(operation disktest.Operation, readPath string) error {
			if operation != disktest.OpRead {
				return nil
			}
			if readPath == path && endTime.IsZero() {
				endTime = time.Now().Add(time.Minute)
			}
			if time.Now().Before(endTime) {
				return syscall.EIO
			}
			return nil
		})
		f.restartFrom(image, vfs.NewCrashableMem())
		f.requireFirstDiskState(DiskFailed)
		time.Sleep(time.Minute)
		waitForMaintenance()
		f.requireStored(bodies...)
	})
}
