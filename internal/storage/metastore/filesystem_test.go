package metastore

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestPowerLossWhileTheManifestChangesKeepsTheDatabase(t *testing.T) {
	fileSystem, key := vfs.NewCrashableMem(), SpaceNode.MakeNamedKey("row")
	store, err := openStore(fileSystem)
	require.NoError(t, err)
	require.NoError(t, store.Set(key, nil, pebble.Sync))
	require.NoError(t, store.Close())

	var images []*vfs.MemFS
	store, err = openStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.Contains(op.Path, manifestMarkerPrefix) {
			for seed := range uint64(32) {
				images = append(images, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 0))}))
			}
		}
		return nil
	})))
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NotEmpty(t, images)
	for _, image := range images {
		store, err := openStore(image)
		require.NoError(t, err)
		isFound, err := GetRow(store, key, nil)
		require.NoError(t, err)
		require.True(t, isFound)
		require.NoError(t, store.Close())
	}
}

func TestDamagedManifestTailIsCorruption(t *testing.T) {
	fileSystem := vfs.NewMem()
	store, err := openStore(fileSystem)
	require.NoError(t, err)
	require.NoError(t, store.Set(SpaceNode.MakeNamedKey("flushed"), nil, pebble.Sync))
	require.NoError(t, store.Flush())
	require.NoError(t, store.Set(SpaceNode.MakeNamedKey("logged"), nil, pebble.Sync))
	require.NoError(t, store.Close())
	manifest, err := fileSystem.UnsafeGetFileDataBuffer("MANIFEST-000001")
	require.NoError(t, err)
	manifest[len(manifest)-1] ^= 0xff
	_, err = openStore(fileSystem)
	require.ErrorIs(t, err, ErrCorrupt)
}
