package replica

import (
	"bytes"
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// observedReader calls afterGet between a lookup and its return.
type observedReader struct {
	pebble.Reader
	afterGet func()
}

func (r *observedReader) Get(key []byte) ([]byte, io.Closer, error) {
	defer r.afterGet()
	return r.Reader.Get(key)
}

func openRowStore(t require.TestingT) *metastore.Store {
	store, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), Directory: "metadata", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return store
}

// describeRow returns the value of key, or the error of its lookup.
func describeRow(reader pebble.Reader, key []byte) string {
	value, closer, err := reader.Get(key)
	if err != nil {
		return err.Error()
	}
	defer closer.Close()
	return string(value)
}

func TestCachingReaderAgreesWithTheDatabaseAtEveryStepOfAWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := openRowStore(t)
		defer store.Close()
		batch, writes, isLeading, commitsDuringGet := store.NewIndexedBatch(), &writeTracker{}, true, false
		commit := func(t *rapid.T) {
			require.NoError(t, batch.Commit(pebble.NoSync))
			batch = store.NewIndexedBatch()
			writes.finishBatch()
		}
		source := &observedReader{store, func() {
			if commitsDuringGet {
				commit(t)
			}
		}}
		cache := newRowCache(8 * rowSlotBytes)
		drawKey := func(t *rapid.T) []byte { return metastore.SpaceState.MakeGroupKey(1, rapid.ByteMax(2).Draw(t, "key")) }
		drawValue := func(t *rapid.T) []byte {
			return bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, rapid.SampledFrom([]int{1, 0, rowSlotBytes}).Draw(t, "size"))
		}
		compareRow := func(t *rapid.T) {
			key := drawKey(t)
			commitsDuringGet = rapid.Bool().Draw(t, "commits")
			expected := describeRow(store, key)
			require.Equal(t, expected, describeRow(&cachingReader{source, cache, writes, func() bool { return isLeading }}, key))
		}
		track := func(write func(*rapid.T) error) func(*rapid.T) {
			return func(t *rapid.T) {
				defer writes.recordWrites(batch, batch.Len())
				require.NoError(t, write(t))
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"":       compareRow,
			"set":    track(func(t *rapid.T) error { return batch.Set(drawKey(t), drawValue(t), nil) }),
			"delete": track(func(t *rapid.T) error { return batch.Delete(drawKey(t), nil) }),
			"delete range": track(func(t *rapid.T) error {
				return batch.DeleteRange(drawKey(t), metastore.SpaceState.MakeGroupKey(2), nil)
			}),
			"commit": commit,
			"install snapshot": func(t *rapid.T) {
				commit(t)
				isLeading = false
				require.NoError(t, store.Set(drawKey(t), drawValue(t), pebble.NoSync))
				compareRow(t)
				writes.recordWriteOfAllRows()
				isLeading = true
			},
			"replace replica": func(t *rapid.T) {
				commit(t)
				require.NoError(t, store.Set(drawKey(t), drawValue(t), pebble.NoSync))
				writes = &writeTracker{}
			},
		})
	})
}

func TestUnchangedRowsAreReadFromTheDatabaseOnce(t *testing.T) {
	store := openRowStore(t)
	defer store.Close()
	present, absent, getCount := metastore.SpaceState.MakeGroupKey(1, 1), metastore.SpaceState.MakeGroupKey(1, 2), 0
	reader := &cachingReader{&observedReader{store, func() { getCount++ }}, newRowCache(1 << 20), &writeTracker{}, func() bool { return true }}
	require.NoError(t, store.Set(present, []byte("value"), pebble.NoSync))
	reader.writes.recordWriteOfAllRows()
	reader.writes.finishBatch()
	for _, key := range [][]byte{present, present, absent, absent} {
		require.Equal(t, describeRow(store, key), describeRow(reader, key))
	}
	require.Equal(t, 2, getCount)
}
