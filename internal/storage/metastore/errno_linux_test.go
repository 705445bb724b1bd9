package metastore

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestErrorOfOneSectorIsCorruptionAndThatOfADeviceIsNot(t *testing.T) {
	for errno, isCorruption := range map[syscall.Errno]bool{
		syscall.ENODATA: true, syscall.EILSEQ: true, syscall.EREMOTEIO: true, syscall.ETIMEDOUT: true, syscall.ETIME: true,
		syscall.EBADMSG: true, syscall.EUCLEAN: true, syscall.ENOLINK: false, syscall.ENODEV: false, syscall.EBADE: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			image, _ := writeClosedHistory(t)
			names := listFileNames(t, image)
			path := image.PathJoin(damagedDirectory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, tableSuffix) })])
			_, err := countRows(t, failReadsOfFile(image.CrashClone(vfs.CrashCloneCfg{}), path, func() error { return errno }))
			require.Error(t, err)
			require.Equal(t, isCorruption, errors.Is(err, ErrCorrupt), "one file: %v", err)
			_, err = countRows(t, failReads(image.CrashClone(vfs.CrashCloneCfg{}), func(string) error { return errno }))
			require.ErrorIs(t, err, errno)
			require.NotErrorIs(t, err, ErrCorrupt)
		})
	}
}
