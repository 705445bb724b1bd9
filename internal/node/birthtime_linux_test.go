package node

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBirthTimeThatAPowerLossHasDestroyedIsNoEvidence(t *testing.T) {
	const changeSeconds = 1_800_000_000
	for birthSeconds, expected := range map[int64]error{
		changeSeconds: nil, changeSeconds - 86400: nil,
		0: errors.ErrUnsupported, 4096: errors.ErrUnsupported, math.MinInt64: errors.ErrUnsupported, math.MaxInt64: errors.ErrUnsupported,
	} {
		status := unix.Statx_t{Mask: unix.STATX_BTIME, Btime: unix.StatxTimestamp{Sec: birthSeconds}, Ctime: unix.StatxTimestamp{Sec: changeSeconds}}
		_, err := parseBirthTime(&status)
		require.Equal(t, expected, err, "birth time of %d s", birthSeconds)
	}
}
