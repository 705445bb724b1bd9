package disk

import (
	"io/fs"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

// makeRoot returns files beside the disk 8:0 and its partition 8:1.
func makeRoot(files map[string]string) fs.FS {
	root := fstest.MapFS{
		"sys/dev/block/8:0":              {Mode: fs.ModeSymlink, Data: []byte("../../devices/sda")},
		"sys/dev/block/8:1":              {Mode: fs.ModeSymlink, Data: []byte("../../devices/sda/sda1")},
		"sys/devices/sda/dev":            {Data: []byte("8:0\n")},
		"sys/devices/sda/sda1/partition": {Data: []byte("1\n")},
	}
	for name, content := range files {
		root[name] = &fstest.MapFile{Data: []byte(content)}
	}
	return root
}

func TestLowestCgroupLimitsApply(t *testing.T) {
	for name, files := range map[string]map[string]string{
		"version 1": {
			"proc/self/cgroup": "8:pids:/other\n7:cpu,blkio:/a/b\n0::/\n",
			"sys/fs/cgroup/blkio/blkio.throttle.read_iops_device":       "8:16 5\n8:0 400\n",
			"sys/fs/cgroup/blkio/a/b/blkio.throttle.read_iops_device":   "8:0 900\n",
			"sys/fs/cgroup/blkio/a/b/blkio.throttle.write_bps_device":   "8:0 1000\n",
			"sys/fs/cgroup/blkio/other/blkio.throttle.write_bps_device": "8:0 5\n",
		},
		"version 2": {
			"proc/self/cgroup":         "0::/a/b\n",
			"sys/fs/cgroup/a/io.max":   "8:16 rbps=5 wbps=5 riops=5 wiops=5\n8:0 rbps=max wbps=2000 riops=400 wiops=max\n",
			"sys/fs/cgroup/a/b/io.max": "8:0 rbps=max wbps=1000 riops=900 wiops=max\n",
		},
		"container": {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/io.max": "8:0 rbps=max wbps=1000 riops=400 wiops=max\n"},
	} {
		expected := RateLimits{Read: RateLimit{IOPS: 400}, Write: RateLimit{BytesPerSecond: 1000}}
		assert.Equal(t, expected, readCgroupLimits(makeRoot(files), "8:0"), name)
		assert.Equal(t, expected, readCgroupLimits(makeRoot(files), "8:1"), name)
		assert.Zero(t, readCgroupLimits(makeRoot(files), "0:25"), name)
	}
}

func FuzzReadCgroupLimits(f *testing.F) {
	f.Add("0::/\n", "8:0 rbps=max wbps=1000 riops=-1 wiops=99999999999999999999\n")
	f.Fuzz(func(t *testing.T, groups, table string) {
		limits := readCgroupLimits(makeRoot(map[string]string{"proc/self/cgroup": groups, "sys/fs/cgroup/io.max": table}), "8:1")
		assert.GreaterOrEqual(t, min(limits.Read.IOPS, limits.Read.BytesPerSecond, limits.Write.IOPS, limits.Write.BytesPerSecond), int64(0))
	})
}
