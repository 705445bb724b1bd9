package metastore

import (
	"log/slog"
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

// The statistics job opens and reads the table of the first process, and the flush creates, writes and syncs another.
func TestBackgroundJobsBackOffDuringIOErrorsAndThenFinish(t *testing.T) {
	for name, kinds := range map[string][]errorfs.OpKind{
		"open": {errorfs.OpOpen}, "read": {errorfs.OpFileReadAt}, "create": {errorfs.OpCreate},
		"write": {errorfs.OpFileWrite}, "sync": {errorfs.OpFileSync, errorfs.OpFileSyncData},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// A job without a delay would stop the simulated clock, so the fault also ends after maxErrorCount.
				const faultDuration, maxErrorCount = 2 * time.Second, 1000
				var errorCount atomic.Int64
				config := Config{FileSystem: vfs.NewMem(), Directory: "metadata", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
				flushRow := func() {
					store, err := Open(config)
					require.NoError(t, err)
					require.NoError(t, store.Flush())
					require.NoError(t, store.Set(SpaceState.MakeGroupKey(1), nil, pebble.Sync))
					require.NoError(t, store.Flush())
					time.Sleep(2 * faultDuration)
					require.True(t, store.Metrics().Table.InitialStatsCollectionComplete)
					require.False(t, store.IsCorrupt())
					require.NoError(t, store.Close())
				}
				flushRow()
				names, err := config.FileSystem.List(config.Directory)
				require.NoError(t, err)
				// Open itself reads the oldest table, which has the format row.
				formatTable := slices.Min(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, tableSuffix) }))
				endTime := time.Now().Add(faultDuration)
				config.FileSystem = errorfs.Wrap(config.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if strings.HasSuffix(operation.Path, tableSuffix) && !strings.HasSuffix(operation.Path, formatTable) &&
						slices.Contains(kinds, operation.Kind) && time.Now().Before(endTime) && errorCount.Add(1) < maxErrorCount {
						return syscall.EIO
					}
					return nil
				}))
				flushRow()
				require.Positive(t, errorCount.Load())
				require.LessOrEqual(t, errorCount.Load(), int64(faultDuration/retryDelay))
			})
		})
	}
}
