// Package disk defines the file system that holds bodies, and implements it on the operating system.
package disk

import "errors"

// ErrNoSpace means that the volume or the quota is exhausted.
var ErrNoSpace = errors.New("no space left on the volume")

// ErrNotMounted means that a directory belongs on a volume that is not mounted.
var ErrNotMounted = errors.New("not mounted")

// FileSystem is safe for concurrent use. Errors for absent paths wrap fs.ErrNotExist.
type FileSystem interface {
	// MakeDirectory durably creates directory and its parents, if they are absent.
	MakeDirectory(directory string) error
	// List returns the sorted names in directory.
	List(directory string) ([]string, error)
	// OpenDirectory opens the directory that has path now.
	OpenDirectory(path string) (Directory, error)
	// GetDirectoryID identifies the directory that has path now.
	GetDirectoryID(path string) (DirectoryID, error)
	// GetUsage describes the volume that holds directory.
	GetUsage(directory string) (Usage, error)
	// GetRateLimits describes the device of Usage.DeviceNumber. It does not access that device.
	GetRateLimits(deviceNumber uint64) RateLimits
	// MayShareDisk is false only if two values of Usage.DeviceNumber are known to be on different disks. It accesses neither.
	MayShareDisk(deviceNumber, otherDeviceNumber uint64) bool
	// Create opens a new file for reading and writing. It fails if path exists.
	Create(path string) (File, error)
	Remove(path string) error
}

// DirectoryID differs between two directories that exist, or are open, at the same time.
type DirectoryID struct{ DeviceNumber, Inode uint64 }

// Directory stays the same directory when another one gets its path. It keeps its volume from being unmounted.
// It is safe for concurrent use. A creation, rename or removal is durable after Sync.
type Directory interface {
	GetID() DirectoryID
	// Lock excludes other processes until Unlock or Close, or returns ErrLocked.
	Lock() error
	// Unlock takes effect even while other calls are running.
	Unlock() error
	// List returns the sorted names.
	List() ([]string, error)
	Sync() error
	// Create opens a new file for reading and writing. It fails if name exists.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// OpenReadOnly opens an existing file for reading, which also works on a read-only volume.
	OpenReadOnly(name string) (File, error)
	GetSize(name string) (int64, error)
	// Rename atomically replaces newName.
	Rename(oldName, newName string) error
	Remove(name string) error
	Close() error
}

// Usage describes a volume.
type Usage struct {
	// DeviceNumber is equal for the directories of one file system.
	DeviceNumber  uint64
	CapacityBytes int64
	// FreeBytes is the space available to this process.
	FreeBytes int64
	// PrivilegedBytes is the further free space that the file system reserves for root or for itself.
	PrivilegedBytes int64
	// InodeCount and FreeInodeCount are zero on a file system without a limit, such as Btrfs.
	InodeCount, FreeInodeCount int64
	// IsInMemory means that the volume is a tmpfs, which has neither a device queue nor extents.
	IsInMemory bool
}

// File bypasses the page cache where the volume allows it. Every offset, length and buffer address
// must be a multiple of buffer.Alignment. All methods except Close are safe for concurrent use.
type File interface {
	// ReadAt fills buffers in order. It returns io.ErrUnexpectedEOF if the file ends first.
	ReadAt(offset int64, buffers ...[]byte) error
	// WriteAt writes buffers in order. The data is durable after Sync.
	WriteAt(offset int64, buffers ...[]byte) error
	// Sync makes the contents, the size and the holes durable.
	Sync() error
	// Allocate extends the file from offset, its size, by length zero bytes, and reserves their space if it can.
	Allocate(offset, length int64) error
	Truncate(size int64) error
	// PunchHole frees a range, which then reads as zeros. It does nothing if the volume has no holes.
	PunchHole(offset, length int64) error
	// FindData returns the first offset at or after offset that is not in a hole, or math.MaxInt64.
	FindData(offset int64) (int64, error)
	// FindHole returns the first offset at or after offset that is in a hole or beyond the end of the file.
	FindHole(offset int64) (int64, error)
	// GetSize returns an error wrapping fs.ErrNotExist if its name no longer refers to this file. It requires
	// that the Directory which opened the file is still open.
	GetSize() (int64, error)
	Close() error
}

// GetUsableBytes returns the free space that new files can take, which is none without a free inode.
func (u Usage) GetUsableBytes() int64 {
	if u.InodeCount > 0 && u.FreeInodeCount == 0 {
		return 0
	}
	return u.FreeBytes
}
