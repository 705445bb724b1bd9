package node

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// readBirthTime returns errors.ErrUnsupported if the file system records none.
func readBirthTime(path string) (time.Time, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status); err != nil {
		return time.Time{}, err
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}, errors.ErrUnsupported
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), nil
}
