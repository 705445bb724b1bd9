package node

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// minBirthUnixSeconds is in 2020, before any origin file.
const minBirthUnixSeconds = 1_600_000_000

// readBirthTime returns errors.ErrUnsupported if the file system records none.
func readBirthTime(path string) (time.Time, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME|unix.STATX_CTIME, &status); err != nil {
		return time.Time{}, err
	}
	return parseBirthTime(&status)
}

// parseBirthTime also rejects a value that the file cannot have. Until 2025, btrfs did not log the birth time
// of a synced file, which had zero or garbage there after a power loss.
func parseBirthTime(status *unix.Statx_t) (time.Time, error) {
	if status.Mask&unix.STATX_BTIME == 0 || status.Btime.Sec < minBirthUnixSeconds || status.Btime.Sec > status.Ctime.Sec {
		return time.Time{}, errors.ErrUnsupported
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), nil
}
