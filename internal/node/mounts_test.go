package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func TestUnmountedDiskIsOutOfServiceAndEmptiedDiskIsNot(t *testing.T) {
	root := t.TempDir()
	mountPoint, fstab := filepath.Join(root, "disk 1"), filepath.Join(root, "fstab")
	directory := filepath.Join(mountPoint, "kavrel")
	config := Config{DataDirectory: filepath.Join(root, "data"), BodyDirectories: []string{directory}}
	requireRefusal := func(expectedMessage string) {
		mounts, err := checkMounts(config, fstab)
		require.NoError(t, err)
		guard, logger := mountGuard{disk.OS{}, mounts}, slog.New(slog.DiscardHandler)
		metadata, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), Logger: logger})
		require.NoError(t, err)
		store, err := chunkstore.Open(chunkstore.Config{FileSystem: guard, Directories: []string{directory, t.TempDir()}, Metadata: metadata, Logger: logger})
		require.NoError(t, err)
		require.Equal(t, chunkstore.DiskFailed, store.ListDisks()[0].State)
		require.Contains(t, store.ListDisks()[0].Error, expectedMessage)
		require.True(t, store.IsUsable())
		require.NoError(t, errors.Join(store.Close(), metadata.Close()))
		_, err = guard.OpenDirectory(directory)
		require.ErrorIs(t, err, disk.ErrNotMounted)
		require.NoDirExists(t, directory)
	}
	require.NoError(t, os.Mkdir(mountPoint, 0o700))

	require.NoError(t, os.WriteFile(fstab, fmt.Appendf(nil, "/dev/sda / ext4 defaults\n/dev/sdb %s/disk\\0401/ xfs nofail 0 0\n", root), 0o600))
	requireRefusal("which is not mounted")
	_, err := checkMounts(Config{DataDirectory: directory}, fstab)
	require.ErrorIs(t, err, disk.ErrNotMounted)
	require.NoError(t, os.WriteFile(fstab, fmt.Appendf(nil, "#/dev/sdb %[1]s xfs defaults\n/a %[1]s none bind\n/dev/sdc %[1]s/disk xfs defaults\n", root), 0o600))
	for range 2 {
		mounts, err := checkMounts(config, fstab)
		require.NoError(t, err)
		require.NoError(t, mountGuard{disk.OS{}, mounts}.MakeDirectory(directory))
		require.NoError(t, os.RemoveAll(directory))
		mounts.recorded[directory] = mountPoint
		require.ErrorContains(t, mountGuard{disk.OS{}, mounts}.MakeDirectory(directory), "not mounted")
	}

	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, mountRecordName), fmt.Appendf(nil, "{%q:%q}", directory, mountPoint), 0o600))
	// The second start needs the record that the first one wrote.
	for range 2 {
		requireRefusal("was on " + mountPoint)
	}
	config.BodyDirectories = []string{"/kavrel-absent-mount-point/bodies"}
	_, err = checkMounts(config, fstab)
	require.ErrorContains(t, err, "would be on the root file system")
}

func TestDefaultBodyDirectoryWithBodiesMustStayListed(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), BodyDirectories: []string{t.TempDir()}}
	defaultDirectory := filepath.Join(config.DataDirectory, defaultBodyDirectoryName)
	require.NoError(t, os.Mkdir(defaultDirectory, 0o700))
	_, err := checkMounts(config, os.DevNull)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(filepath.Join(defaultDirectory, "0123456789abcdef.segment"), nil, 0o600))
	_, err = checkMounts(config, os.DevNull)
	require.ErrorContains(t, err, "add --body-dir "+defaultDirectory)

	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(defaultDirectory, link))
	config.BodyDirectories = append(config.BodyDirectories, link)
	_, err = checkMounts(config, os.DevNull)
	require.NoError(t, err)
}

func TestFindMountPoint(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("/dev", link))
	require.Equal(t, "/dev", findMountPoint("/dev/absent/bodies"))
	require.Equal(t, link, findMountPoint(filepath.Join(link, "absent")))
	require.Equal(t, "/", findMountPoint("/kavrel-absent-mount-point"))
}

func TestHungDisksDelayTheMountCheckByOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		found := inspectWithTimeout([]string{"/hung", "/good", "/hung"}, func(directory string) inspection {
			if directory == "/hung" {
				<-t.Context().Done()
			}
			return inspection{mountPoint: directory}
		})
		require.Equal(t, []inspection{{}, {mountPoint: "/good"}, {}}, found)
		require.Equal(t, inspectionTimeout, time.Since(startTime))
	})
}

func TestBodyDirectoryIsLockedUnlessItIsTheDataDirectory(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	mounts, err := checkMounts(config, os.DevNull)
	require.NoError(t, err)
	for directory, expected := range map[string]error{config.DataDirectory: nil, t.TempDir(): disk.ErrLocked} {
		lock, err := lockDataDirectory(directory, os.DevNull)
		require.NoError(t, err)
		opened, err := mountGuard{disk.OS{}, mounts}.OpenDirectory(directory)
		require.NoError(t, err)
		require.ErrorIs(t, opened.Lock(), expected)
		require.NoError(t, errors.Join(opened.Close(), lock.Close()))
	}
}

// A rename leaves the path as a lazy unmount does.
func TestBodyDirectoryIsNotCreatedInPlaceOfAnUnmountedDataDirectory(t *testing.T) {
	dataDirectory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	mounts, err := checkMounts(Config{DataDirectory: dataDirectory}, "")
	require.NoError(t, err)
	guard, directory := mountGuard{disk.OS{}, mounts}, filepath.Join(dataDirectory, defaultBodyDirectoryName)
	require.NoError(t, guard.MakeDirectory(directory))
	require.NoError(t, os.Rename(dataDirectory, dataDirectory+".unmounted"))
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.ErrorIs(t, guard.MakeDirectory(directory), disk.ErrNotMounted)
	require.NoError(t, guard.MakeDirectory(dataDirectory+"-bodies"))
	require.NoError(t, os.Remove(dataDirectory))
	require.NoError(t, os.Rename(dataDirectory+".unmounted", dataDirectory))
	require.NoError(t, guard.MakeDirectory(directory))
}
