package chunkstore

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	testSpace = SpaceID(7)
	// testCapacity gives segments of 1 MiB.
	testCapacity = 128 << 20
)

// fixture is a store on in-memory file systems.
type fixture struct {
	*Store
	t                            *testing.T
	config                       Config
	bodyFiles                    *disktest.FileSystem
	metadataFiles                *vfs.MemFS
	bodyLossCount, bulkLossCount atomic.Int64
	random                       *rand.Rand
	// wrapBodyFiles, unless nil, makes the file system of the next start.
	wrapBodyFiles func(disk.FileSystem) disk.FileSystem
}

// runWithStore runs test in a synctest bubble, and then checks that no file stays open.
func runWithStore(t *testing.T, directories []string, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, bodyFiles: disktest.New(), metadataFiles: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 2))}
		f.bodyFiles.SetCapacity(testCapacity)
		f.config = Config{
			Directories: directories, Node: 1, NodeName: "first", Maps: newTestMaps(testCluster), Logger: slog.New(slog.DiscardHandler),
			OnBodyLost:   func(*pebble.Batch, SpaceID, chunk.ID) { f.bodyLossCount.Add(1) },
			OnBodiesLost: func(*pebble.Batch) { f.bulkLossCount.Add(1) },
		}
		require.NoError(t, f.open())
		defer f.close()
		test(f)
	})
}

func runWithOneDisk(t *testing.T, test func(*fixture)) { runWithStore(t, []string{"/a"}, test) }

func runWithTwoDisks(t *testing.T, test func(*fixture)) { runWithStore(t, []string{"/a", "/b"}, test) }

func (f *fixture) open() (err error) {
	f.config.FileSystem, f.config.Registerer = f.bodyFiles, prometheus.NewPedanticRegistry()
	if f.wrapBodyFiles != nil {
		f.config.FileSystem = f.wrapBodyFiles(f.bodyFiles)
	}
	f.config.Metadata, err = metastore.Open(metastore.Config{
		FileSystem: f.metadataFiles, Directory: "", MemoryBytes: 1 << 20, Logger: f.config.Logger,
	})
	require.NoError(f.t, err)
	f.Store, err = Open(f.config)
	return err
}

func (f *fixture) close() {
	if f.Store != nil {
		require.NoError(f.t, f.Close())
	}
	require.NoError(f.t, f.config.Metadata.Close())
	synctest.Wait()
	require.Zero(f.t, f.bodyFiles.GetOpenFileCount()+f.bodyFiles.GetOpenDirectoryCount())
}

// restartFrom closes the store and opens it on the given images.
func (f *fixture) restartFrom(bodyFiles *disktest.FileSystem, metadataFiles *vfs.MemFS) {
	f.close()
	f.bodyFiles, f.metadataFiles = bodyFiles, metadataFiles
	require.NoError(f.t, f.open())
}

func (f *fixture) restart() { f.restartFrom(f.bodyFiles, f.metadataFiles) }

func (f *fixture) cloneSyncedMetadata() *vfs.MemFS {
	return f.metadataFiles.CrashClone(vfs.CrashCloneCfg{})
}

func (f *fixture) crash() {
	synctest.Wait()
	f.restartFrom(f.bodyFiles.CrashClone(f.random.Uint64(), 50), f.cloneSyncedMetadata())
}

func waitForMaintenance() {
	time.Sleep(5*checkInterval + time.Millisecond)
	synctest.Wait()
}

func (f *fixture) makeBody(size int) Body {
	data := buffer.Get(size)
	_, _ = rand.NewChaCha8([32]byte{byte(f.random.Uint64()), byte(f.random.Uint64())}).Read(data.Bytes())
	return Body{Space: testSpace, Reference: chunk.NewReference(chunk.NewID(1, f.random.Uint64(), 0), data.Bytes()), Data: data}
}

// putBodies stores each body in a record of its own.
func (f *fixture) putBodies(count, size int) (bodies []Body) {
	for range count {
		bodies = append(bodies, f.makeBody(size))
		require.NoError(f.t, f.Put(f.t.Context(), ClassClient, bodies[len(bodies)-1]))
	}
	return bodies
}

// putSealedSegments stores each body in a segment of its own.
func (f *fixture) putSealedSegments(count int) (bodies []Body) {
	for range count {
		bodies = append(bodies, f.putBodies(1, 10)...)
		synctest.Wait()
		f.volumes[0].retireIdleWriters(func(*segment) bool { return true })
	}
	waitForMaintenance()
	return bodies
}

func (f *fixture) deleteBodies(bodies ...Body) {
	require.NoError(f.t, f.DeleteNow(f.t.Context(), testSpace, listIDs(bodies)...))
}

func listIDs(bodies []Body) (ids []chunk.ID) {
	for _, body := range bodies {
		ids = append(ids, body.Reference.ID)
	}
	return ids
}

func (f *fixture) hasBody(body Body) bool {
	isFound, err := f.HasCountedBody(body.Space, body.Reference.ID)
	require.NoError(f.t, err)
	return isFound
}

func (f *fixture) requireStored(bodies ...Body) {
	f.t.Helper()
	for _, body := range bodies {
		require.True(f.t, f.hasBody(body))
	}
	f.requireReadable(bodies...)
}

func (f *fixture) requireReadable(bodies ...Body) {
	f.t.Helper()
	for _, body := range bodies {
		data, err := f.Get(context.Background(), ClassClient, body.Space, body.Reference.ID)
		require.NoError(f.t, err)
		require.NoError(f.t, body.Reference.Verify(data.Bytes()))
		data.Release()
	}
}

func (f *fixture) requireAbsent(bodies ...Body) {
	f.t.Helper()
	for _, body := range bodies {
		require.False(f.t, f.hasBody(body))
	}
}

func (f *fixture) locate(body Body) (path string, entry IndexEntry) {
	located, err := f.locateAnyCopy(bodyKey{body.Space, body.Reference.ID})
	require.NoError(f.t, err)
	return located.volume.device.getPath(f.catalog.getSegment(located.entry.segment).getName().String()), located.entry
}

func (f *fixture) corrupt(body Body) {
	path, entry := f.locate(body)
	require.True(f.t, f.bodyFiles.CorruptByte(path, entry.offset))
}

func (f *fixture) getUsedBytes() int64 {
	usage, err := f.bodyFiles.GetUsage("/a")
	require.NoError(f.t, err)
	return usage.CapacityBytes - usage.FreeBytes
}

// requireNoLeak deletes every indexed body and expects all segments to go.
func (f *fixture) requireNoLeak() {
	_, err := tableIndex.scan(f.config.Metadata, nil, func(key, _ []byte) (bool, error) {
		f.DeleteLater(testSpace, metastore.ParseChunkID(key))
		return true, nil
	})
	require.NoError(f.t, err)
	waitForMaintenance()
	require.Empty(f.t, f.bodyFiles.ListFiles(segmentSuffix))
	for _, status := range f.ListDisks() {
		require.Zero(f.t, status.LiveBytes+status.BodyCount+status.QuarantinedCount)
	}
}
