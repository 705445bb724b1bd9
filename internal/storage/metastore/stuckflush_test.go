package metastore

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Open runs on the real clock, because Pebble holds its mutex during the delay of a failed read.
func TestOpenThatWaitsForADamagedTableEndsTheProcess(t *testing.T) {
	var image *vfs.MemFS
	var tableNames []string
	synctest.Test(t, func(t *testing.T) { image, _, tableNames = capturePendingIngests(t, rand.New(rand.NewPCG(1, 2))) })
	var exitError atomic.Pointer[error]
	// The damage ends with the process, or else at deadline, so that Open returns.
	deadline := time.Now().Add(time.Minute)
	store, err := Open(Config{
		FileSystem: failReads(image, func(path string) error {
			if slices.Contains(tableNames, path) && exitError.Load() == nil && time.Now().Before(deadline) {
				return pebble.ErrCorruption
			}
			return nil
		}),
		MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), ExitProcess: func(err error) { exitError.Store(&err) },
		stuckFlushTimeout: maxFlushRetryInterval + 3*retryDelay,
	})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NotNil(t, exitError.Load())
	require.ErrorIs(t, *exitError.Load(), ErrCorrupt)
	_, err = openStore(image)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOpenWhoseFlushKeepsFailingEndsTheProcess(t *testing.T) {
	image := vfs.NewMem()
	store, err := openStore(image)
	require.NoError(t, err)
	key := SpaceNode.MakeNamedKey("row")
	require.NoError(t, errors.Join(store.Set(key, nil, pebble.Sync), store.Close()))
	var exitError atomic.Pointer[error]
	// The errors end with the process, or else at deadline, so that Open returns.
	deadline := time.Now().Add(15 * time.Second)
	store, err = Open(Config{
		FileSystem: errorfs.Wrap(image, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) && exitError.Load() == nil && time.Now().Before(deadline) {
				return syscall.EROFS
			}
			return nil
		})),
		MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), ExitProcess: func(err error) { exitError.Store(&err) },
		stuckFlushTimeout: maxFlushRetryInterval + 3*retryDelay,
	})
	require.NoError(t, err)
	isFound, err := GetRow(store, key, nil)
	require.NoError(t, errors.Join(err, store.Close()))
	require.True(t, isFound)
	require.NotNil(t, exitError.Load())
	require.ErrorIs(t, *exitError.Load(), syscall.EROFS)
	require.NotErrorIs(t, *exitError.Load(), ErrCorrupt)
}
