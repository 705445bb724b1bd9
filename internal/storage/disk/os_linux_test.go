package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBlockCountsAreInUnitsOfTheFragmentSize(t *testing.T) {
	require.EqualValues(t, 4096, getBlockSize(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}))
}
