// Package inventorytest provides a node's storage in memory, with a table of expected bodies that a test edits directly.
package inventorytest

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Shard is the shard of a Fixture.
const Shard cluster.GroupID = 7

// Fixture is the inventory of Shard. It must be used inside a synctest bubble.
type Fixture struct {
	inventory.Inventory
	Files *disktest.FileSystem
	// OldestOpenEpoch starts at 1.
	OldestOpenEpoch chunk.Epoch
	// WakeCount counts the calls of OnMissing.
	WakeCount atomic.Int64

	t         *testing.T
	bodyCount uint64
}

// New opens a chunk store on the given directories, which is closed when the test ends.
func New(t *testing.T, directories ...string) *Fixture {
	logger := slog.New(slog.DiscardHandler)
	metadata, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), MemoryBytes: 1 << 20, Logger: logger})
	require.NoError(t, err)
	f := &Fixture{Files: disktest.New(), OldestOpenEpoch: 1, t: t}
	store := &inventory.Store{
		Metadata: metadata, GetTable: func(cluster.GroupID) inventory.Table { return table{f} }, OnMissing: func(cluster.GroupID) { f.WakeCount.Add(1) },
	}
	f.Inventory = store.GetShard(Shard)
	store.Bodies, err = chunkstore.Open(chunkstore.Config{
		FileSystem: f.Files, Directories: directories, Node: 1, NodeName: "first", Metadata: metadata, Logger: logger,
		OnBodyLost: func(batch *pebble.Batch, _ chunkstore.SpaceID, id chunk.ID) {
			assert.NoError(t, f.AddMissing(batch, id, 0))
		},
		CheckReference: store.CheckReference,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(store.Bodies.Close(), metadata.Close())) })
	return f
}

// MakeBody returns a body of size bytes that is neither expected nor stored. IDs ascend within an epoch.
func (f *Fixture) MakeBody(epoch chunk.Epoch, size int) inventory.Body {
	f.bodyCount++
	id := chunk.NewID(epoch, f.bodyCount, 0)
	return inventory.Body{Reference: chunk.NewReference(id, MakeContent(id, size)), Bucket: 1}
}

// MakeContent returns the bytes of a result of MakeBody.
func MakeContent(id chunk.ID, size int) []byte { return bytes.Repeat(id[:], size/len(id)+1)[:size] }

// Expect adds bodies to the table.
func (f *Fixture) Expect(bodies ...inventory.Body) {
	for _, body := range bodies {
		require.NoError(f.t, f.Metadata.Set(append(f.Expected.MakeKeyPrefix(), body.ID[:]...), codec.Marshal(row{body.Reference, body.Bucket}), pebble.NoSync))
	}
}

// Put stores results of MakeBody.
func (f *Fixture) Put(bodies ...inventory.Body) {
	for _, body := range bodies {
		data := buffer.Copy(MakeContent(body.ID, int(body.Size)))
		require.NoError(f.t, f.Bodies.Put(f.t.Context(), chunkstore.ClassClient, chunkstore.Body{Space: f.Space, Reference: body.Reference, Data: data}))
		data.Release()
	}
}

// AddBodies returns count new bodies that are expected and stored.
func (f *Fixture) AddBodies(count, size int) (bodies []inventory.Body) {
	for range count {
		bodies = append(bodies, f.MakeBody(f.OldestOpenEpoch, size))
	}
	f.Expect(bodies...)
	f.Put(bodies...)
	return bodies
}

// Corrupt inverts the first byte of a stored body.
func (f *Fixture) Corrupt(body inventory.Body) {
	entry, err := chunkstore.GetIndexEntry(f.Metadata, f.Space, body.ID)
	require.NoError(f.t, err)
	name, offset, _ := entry.GetLocation()
	require.True(f.t, f.Files.CorruptByte(f.Files.ListFiles(name)[0], offset))
}

// HasBody reports whether body has a counted copy.
func (f *Fixture) HasBody(body inventory.Body) bool {
	hasBody, err := f.Bodies.HasCountedBody(f.Space, body.ID)
	require.NoError(f.t, err)
	return hasBody
}

// ListMissing returns the checked content of the missing set.
func (f *Fixture) ListMissing() (missing []inventory.Body) {
	require.NoError(f.t, f.WalkMissing(f.t.Context(), inventory.LogRange{Last: math.MaxUint64}, func(bodies []inventory.Body) error {
		missing = append(missing, bodies...)
		return nil
	}))
	return missing
}

// MakeReadOnly takes the disk in directory out of service. Its bodies stay readable.
func (f *Fixture) MakeReadOnly(directory string) {
	f.Files.SetInjector(disktest.RefuseWrites(directory))
	time.Sleep(5 * time.Second)
	require.True(f.t, slices.ContainsFunc(f.Bodies.ListDisks(), func(disk chunkstore.DiskStatus) bool { return disk.State == chunkstore.DiskFailed }))
}

type row struct {
	Reference chunk.Reference
	Bucket    cluster.BucketID
}

type table struct{ fixture *Fixture }

func (table) MakeKeyPrefix() []byte { return metastore.SpaceState.MakeGroupKey(Shard) }

func (table) ParseRow(_ chunk.ID, value []byte) (inventory.Body, error) {
	var parsed row
	err := codec.Unmarshal(value, &parsed)
	return inventory.Body{Reference: parsed.Reference, Bucket: parsed.Bucket}, err
}

func (t table) FindBody(reader pebble.Reader, id chunk.ID) (inventory.Body, bool, error) {
	var parsed row
	isFound, err := metastore.GetRow(reader, append(t.MakeKeyPrefix(), id[:]...), &parsed)
	return inventory.Body{Reference: parsed.Reference, Bucket: parsed.Bucket}, isFound, err
}

func (t table) ReadOldestOpenEpoch(pebble.Reader) (chunk.Epoch, error) {
	return t.fixture.OldestOpenEpoch, nil
}
