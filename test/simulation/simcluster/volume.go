package simcluster

import (
	"errors"
	"reflect"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/storage/freespace"
)

// MetadataCapacityBytes is the size of every metadata volume.
const MetadataCapacityBytes = 128 << 20

// FillMetadataVolume lets another program take all but freeBytes of the free space, until ClearMetadataVolume.
// With negative freeBytes, it also takes that much of the ballast that the node releases.
func (m *Machine) FillMetadataVolume(freeBytes int64) {
	m.cluster.Logf("fill the metadata volume of %s, except for %d bytes", m, freeBytes)
	m.foreignBytes.Store(MetadataCapacityBytes - measureDirectory(m.GetDisks().Metadata, "/") - freeBytes)
}

// ClearMetadataVolume returns the space that FillMetadataVolume took.
func (m *Machine) ClearMetadataVolume() { m.foreignBytes.Store(0) }

// measureDirectory skips the files that are removed meanwhile.
func measureDirectory(fileSystem vfs.FS, directory string) int64 {
	return measureFiles(fileSystem, directory, map[any]bool{})
}

// statInode returns the description of a file of a vfs.MemFS, and a value that only its hard links share.
// vfs.MemFS reports no inode number, so that value is the address of the file's node.
func statInode(fileSystem vfs.FS, path string) (info vfs.FileInfo, inode any, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, nil, err
	}
	inode = reflect.ValueOf(file).Elem().FieldByName("n").UnsafePointer()
	info, err = file.Stat()
	return info, inode, errors.Join(err, file.Close())
}

func measureFiles(fileSystem vfs.FS, directory string, isCounted map[any]bool) (usedBytes int64) {
	names, _ := fileSystem.List(directory)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		switch info, inode, err := statInode(fileSystem, path); {
		case err != nil:
		case info.IsDir():
			usedBytes += measureFiles(fileSystem, path, isCounted)
		case fileSystem.PathBase(directory) == freespace.BallastDirectoryName:
			usedBytes += info.Size() * freespace.BallastFileBytes
		case !isCounted[inode]:
			isCounted[inode] = true
			usedBytes += info.Size()
		}
	}
	return usedBytes
}

// metadataVolume gives an in-memory file system a capacity.
type metadataVolume struct {
	vfs.FS
	process *process
}

// getFreeBytes saves the time of a measurement unless the volume is filled.
func (v metadataVolume) getFreeBytes() int64 {
	foreignBytes := v.process.machine.foreignBytes.Load()
	if foreignBytes == 0 || v.process.isDetached.Load() {
		return MetadataCapacityBytes
	}
	return max(MetadataCapacityBytes-foreignBytes-measureDirectory(v.FS, "/"), 0)
}

func (v metadataVolume) GetDiskUsage(string) (vfs.DiskUsage, error) {
	freeBytes := uint64(v.getFreeBytes())
	return vfs.DiskUsage{TotalBytes: MetadataCapacityBytes, AvailBytes: freeBytes, UsedBytes: MetadataCapacityBytes - freeBytes}, nil
}

func (v metadataVolume) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return volumeFile{file, v}, nil
}

func (v metadataVolume) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return v.wrapFile(v.FS.Create(path, category))
}

func (v metadataVolume) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return v.wrapFile(v.FS.OpenReadWrite(path, category, options...))
}

// volumeFile is a file that grows with each Write.
type volumeFile struct {
	vfs.File
	volume metadataVolume
}

func (f volumeFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data[:min(int64(len(data)), f.volume.getFreeBytes())])
	if err == nil && count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

// Preallocate is called only for ballast files. One byte stands for their blocks, which keeps copies of the disk small.
func (f volumeFile) Preallocate(_, length int64) error {
	if info, err := f.Stat(); err != nil || info.Size() > 0 {
		return err
	}
	if f.volume.getFreeBytes() < length {
		return syscall.ENOSPC
	}
	_, err := f.File.Write([]byte{0})
	return err
}
