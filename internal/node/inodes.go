package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

// inodeAwareFileSystem is a file system of the operating system on which a volume without a free inode is full.
type inodeAwareFileSystem struct{ vfs.FS }

func (f inodeAwareFileSystem) Unwrap() vfs.FS { return f.FS }

func (inodeAwareFileSystem) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := disk.OS{}.GetUsage(path)
	return vfs.DiskUsage{
		TotalBytes: uint64(usage.CapacityBytes), AvailBytes: uint64(usage.GetUsableBytes()), UsedBytes: uint64(usage.CapacityBytes - usage.FreeBytes),
	}, err
}
