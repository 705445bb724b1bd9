package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

func TestUsageReportsInodes(t *testing.T) {
	directory := t.TempDir()
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	if status.Files == 0 {
		t.Skip("the file system has no inode limit")
	}
	usage, err := disk.OS{}.GetUsage(directory)
	require.NoError(t, err)
	require.Positive(t, usage.FreeInodeCount)
	require.Less(t, usage.FreeInodeCount, usage.InodeCount)
}

func TestUsageIdentifiesTheFileSystem(t *testing.T) {
	getDeviceNumber := func(directory string) uint64 {
		usage, err := disk.OS{}.GetUsage(directory)
		require.NoError(t, err)
		return usage.DeviceNumber
	}
	expected := getDeviceNumber(t.TempDir())
	require.Equal(t, expected, getDeviceNumber(t.TempDir()))
	require.NotEqual(t, expected, getDeviceNumber("/dev"))
}
