package disk

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"
)

// deviceLinks has a symbolic link named "major:minor" for each block device.
const deviceLinks = "sys/dev/block"

func formatDeviceNumber(deviceNumber uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(deviceNumber), unix.Minor(deviceNumber))
}

// MayShareDisk implements FileSystem.
func (OS) MayShareDisk(deviceNumber, otherDeviceNumber uint64) bool {
	return mayShareDisk(os.DirFS("/"), formatDeviceNumber(deviceNumber), formatDeviceNumber(otherDeviceNumber))
}

// mayShareDisk takes devices as "major:minor". One that is no block device, as with Btrfs or ZFS, may be on any disk.
func mayShareDisk(root fs.FS, device, otherDevice string) bool {
	disks, otherDisks := listDisks(root, path.Join(deviceLinks, device)), listDisks(root, path.Join(deviceLinks, otherDevice))
	return disks == nil || otherDisks == nil || slices.ContainsFunc(disks, func(name string) bool { return slices.Contains(otherDisks, name) })
}

// listDisks returns the directories of the whole disks under the block device that link names, or nil if any is unknown.
func listDisks(root fs.FS, link string) (disks []string) {
	target, err := fs.ReadLink(root, link)
	if err != nil {
		return nil
	}
	directory := path.Join(path.Dir(link), target)
	if _, err := fs.Stat(root, path.Join(directory, "partition")); err == nil {
		directory = path.Dir(directory)
	}
	if _, err := fs.Stat(root, path.Join(directory, "loop")); err == nil {
		return nil
	}
	members, _ := fs.ReadDir(root, path.Join(directory, "slaves"))
	if len(members) == 0 {
		return []string{directory}
	}
	for _, member := range members {
		memberDisks := listDisks(root, path.Join(directory, "slaves", member.Name()))
		if memberDisks == nil {
			return nil
		}
		disks = append(disks, memberDisks...)
	}
	return disks
}
