package disk

import (
	"io/fs"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestVolumesShareADiskUnlessTheirDisksAreKnownToDiffer(t *testing.T) {
	root := fstest.MapFS{
		"sys/devices/sda/sda1/partition": {}, "sys/devices/sda/sda2/partition": {}, "sys/devices/loop0/loop/backing_file": {},
	}
	for device, name := range map[string]string{
		"8:1": "sda/sda1", "8:2": "sda/sda2", "8:16": "sdb", "8:32": "sdc", "9:0": "md0", "253:0": "dm-0", "7:0": "loop0",
	} {
		root["sys/dev/block/"+device] = &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte("../../devices/" + name)}
	}
	for link, name := range map[string]string{"md0/slaves/sda2": "sda/sda2", "md0/slaves/sdb": "sdb", "dm-0/slaves/md0": "md0"} {
		root["sys/devices/"+link] = &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte("../../" + name)}
	}
	for name, test := range map[string]struct {
		device, otherDevice string
		expected            bool
	}{
		"one device":                         {"8:16", "8:16", true},
		"two partitions":                     {"8:1", "8:2", true},
		"logical volume on an array":         {"253:0", "8:1", true},
		"second member of that array":        {"253:0", "8:16", true},
		"file system without a block device": {"0:40", "8:1", true},
		"loop device":                        {"7:0", "8:1", true},
		"two disks":                          {"8:1", "8:16", false},
		"logical volume and another disk":    {"253:0", "8:32", false},
	} {
		assert.Equal(t, test.expected, mayShareDisk(root, test.device, test.otherDevice), name)
		assert.Equal(t, test.expected, mayShareDisk(root, test.otherDevice, test.device), name)
	}
}
