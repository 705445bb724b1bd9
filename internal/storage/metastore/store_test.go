package metastore

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func openStore(fileSystem vfs.FS) (*Store, error) {
	return Open(Config{FileSystem: fileSystem, MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
}

func TestNewerFormatIsRefused(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, err := openStore(fileSystem)
	require.NoError(t, err)
	require.NoError(t, store.Set(SpaceNode.MakeNamedKey("format"), codec.Marshal(FormatVersion+1), pebble.Sync))
	require.NoError(t, store.Close())
	_, err = openStore(fileSystem)
	require.ErrorIs(t, err, ErrNewerFormat)
}

func TestPrefixIteratorSeesOneGroup(t *testing.T) {
	store, err := openStore(vfs.NewMem())
	require.NoError(t, err)
	defer store.Close()
	groups, id := []cluster.GroupID{254, 255, 256, cluster.ControlGroup}, chunk.NewID(1, 2, 3)
	for _, group := range groups {
		require.NoError(t, store.Set(SpaceMissing.MakeChunkKey(group, id), nil, pebble.NoSync))
	}
	for _, group := range groups {
		iterator, err := NewPrefixIterator(store, SpaceMissing.MakeGroupKey(group))
		require.NoError(t, err)
		require.True(t, iterator.First())
		require.Equal(t, group, ParseGroup(iterator.Key()))
		require.Equal(t, id, ParseChunkID(iterator.Key()))
		require.False(t, iterator.Next())
		require.NoError(t, iterator.Close())
	}
	isFound, err := GetRow(store, SpaceMissing.MakeChunkKey(1, id), nil)
	require.NoError(t, err)
	require.False(t, isFound)
}

func TestGetPrefixEndCarries(t *testing.T) {
	prefix := []byte{1, 2, 0xff}
	require.Equal(t, []byte{1, 3}, GetPrefixEnd(prefix))
	require.Equal(t, []byte{1, 2, 0xff}, prefix)
	require.Nil(t, GetPrefixEnd([]byte{0xff, 0xff}))
}
