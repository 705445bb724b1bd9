package scrub

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func openStore(t testing.TB) *metastore.Store {
	store, err := metastore.Open(metastore.Config{FileSystem: vfs.Default, Directory: t.TempDir(), MemoryBytes: 32 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestDigestDependsOnExactlyTheRowsOfItsGroup(t *testing.T) {
	store := openStore(t)
	states := []map[string]string{{}, {"a": ""}, {"a": "bc"}, {"ab": "c"}, {"a": "bd"}, {"a": "b", "c": ""}, {"a": "bc", "d": ""}}
	groupsByHash := map[[32]byte][]int{}
	for group := range 2 * len(states) {
		for key, value := range states[group%len(states)] {
			require.NoError(t, store.Set(metastore.SpaceState.MakeGroupKey(cluster.GroupID(group), []byte(key)...), []byte(value), pebble.NoSync))
		}
		var digest Digest
		require.NoError(t, digest.hashPage(store, cluster.GroupID(group), nil))
		groupsByHash[digest.Hash] = append(groupsByHash[digest.Hash], group)
	}
	for _, groups := range groupsByHash {
		require.Equal(t, []int{groups[0], groups[0] + len(states)}, groups)
	}
}

// BenchmarkPass measures both kinds of pass over a million rows of 110 bytes, of which 64 are random.
func BenchmarkPass(b *testing.B) {
	store, random, value := openStore(b), rand.NewChaCha8([32]byte{}), make([]byte, 84)
	for index := range 1_000_000 {
		_, _ = random.Read(value[:64])
		require.NoError(b, store.Set(metastore.SpaceState.MakeGroupKey(0, fmt.Appendf(nil, "%024d", index)...), value, pebble.NoSync))
	}
	require.NoError(b, store.Compact(b.Context(), []byte{0}, []byte{0xff}, false))
	b.Run("digest", func(b *testing.B) {
		for b.Loop() {
			var byteCount int64
			for start := []byte{}; start != nil; {
				var digest Digest
				require.NoError(b, digest.hashPage(store, 0, start))
				start, byteCount = digest.Next, byteCount+digest.ByteCount
			}
			b.SetBytes(byteCount)
		}
	})
	b.Run("files", func(b *testing.B) {
		for b.Loop() {
			var byteCount int64
			for cursor := uint64(math.MaxUint64); cursor != 0; {
				next, fileSize, err := store.VerifyNextFile(b.Context(), cursor)
				require.NoError(b, err)
				cursor, byteCount = next, byteCount+fileSize
			}
			b.SetBytes(byteCount)
		}
	})
}
