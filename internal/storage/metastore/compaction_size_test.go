package metastore

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// compactionObserver calls onOutput before a compaction creates a table.
type compactionObserver struct {
	vfs.FS
	onOutput func()
}

func (o compactionObserver) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		o.onOutput()
	}
	return o.FS.Create(path, category)
}

func TestCompactionsOfASmallVolumeFitInItsBallast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// These are the values for a volume of 64 MiB, of whose ballast a compaction may use three quarters.
		const memtableBytes, usableBytes, valueBytes = 1 << 20, 6 << 20, 4 << 10
		var store *Store
		var mutex sync.Mutex
		var peakBytes int64
		store, err := Open(Config{
			MemoryBytes: 64 << 20, MaxMemtableBytes: memtableBytes, Logger: slog.New(slog.DiscardHandler),
			FileSystem: compactionObserver{vfs.NewMem(), func() {
				mutex.Lock()
				defer mutex.Unlock()
				peakBytes = max(peakBytes, store.Metrics().Compact.InProgressBytes)
			}},
		})
		require.NoError(t, err)
		defer store.Close()
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		for range 40 << 20 / valueBytes {
			_, _ = random.Read(value)
			require.NoError(t, store.Set(binary.BigEndian.AppendUint64([]byte{byte(SpaceState)}, random.Uint64()), value, pebble.NoSync))
			synctest.Wait()
		}
		require.Positive(t, peakBytes)
		require.Less(t, peakBytes, int64(usableBytes))
	})
}
