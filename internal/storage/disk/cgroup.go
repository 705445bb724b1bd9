package disk

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// RateLimit holds the limits of reads or of writes. Zero means none.
type RateLimit struct{ IOPS, BytesPerSecond int64 }

// RateLimits are the limits that the operating system sets on this process's use of one device.
type RateLimits struct{ Read, Write RateLimit }

// GetRateLimits implements FileSystem.
func (OS) GetRateLimits(deviceNumber uint64) RateLimits {
	return readCgroupLimits(os.DirFS("/"), formatDeviceNumber(deviceNumber))
}

// readCgroupLimits returns the lowest limits of the process's control group and its ancestors. device is "major:minor".
// A file that cannot be read sets no limit.
func readCgroupLimits(root fs.FS, device string) (limits RateLimits) {
	readFile := func(elements ...string) string {
		data, _ := fs.ReadFile(root, path.Join(elements...))
		return strings.TrimSpace(string(data))
	}
	target, err := fs.ReadLink(root, path.Join(deviceLinks, device))
	if err != nil {
		return limits
	}
	if readFile(deviceLinks, target, "partition") != "" {
		device = readFile(deviceLinks, target, "../dev")
	}
	fields := []struct {
		version1File, version2Prefix string
		limit                        *int64
	}{
		{"read_iops_device", "riops=", &limits.Read.IOPS}, {"read_bps_device", "rbps=", &limits.Read.BytesPerSecond},
		{"write_iops_device", "wiops=", &limits.Write.IOPS}, {"write_bps_device", "wbps=", &limits.Write.BytesPerSecond},
	}
	for line := range strings.SplitSeq(readFile("proc/self/cgroup"), "\n") {
		_, line, _ = strings.Cut(line, ":")
		controllers, group, _ := strings.Cut(line, ":")
		ancestor := ""
		for name := range strings.SplitSeq(strings.TrimSuffix(group, "/"), "/") {
			ancestor = path.Join(ancestor, name)
			if controllers == "" {
				table := readFile("sys/fs/cgroup", ancestor, "io.max")
				for _, field := range fields {
					lowerLimit(field.limit, table, device, field.version2Prefix)
				}
			} else if slices.Contains(strings.Split(controllers, ","), "blkio") {
				for _, field := range fields {
					lowerLimit(field.limit, readFile("sys/fs/cgroup/blkio", ancestor, "blkio.throttle."+field.version1File), device, "")
				}
			}
		}
	}
	return limits
}

// lowerLimit applies the number that follows prefix in the line of device.
func lowerLimit(limit *int64, table, device, prefix string) {
	for line := range strings.Lines(table) {
		values, isDevice := strings.CutPrefix(line, device+" ")
		for field := range strings.FieldsSeq(values) {
			digits, hasPrefix := strings.CutPrefix(field, prefix)
			if value, err := strconv.ParseInt(digits, 10, 64); isDevice && hasPrefix && err == nil && value > 0 && (*limit == 0 || value < *limit) {
				*limit = value
			}
		}
	}
}
