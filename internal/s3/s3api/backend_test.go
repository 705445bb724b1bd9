package s3api

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// fakeBackend is one unreplicated shard, with the real state machine, whose bodies are in memory.
type fakeBackend struct {
	clusterMap atomic.Pointer[cluster.Map]
	// callCount counts the calls other than GetMap and SyncMap.
	callCount     atomic.Int64
	isControlDown atomic.Bool

	mutex    sync.Mutex
	database *pebble.DB
	machine  *shard.Machine
	index    uint64
	bodies   sync.Map
}

func newFakeBackend(t testing.TB) *fakeBackend {
	database, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), Directory: "/", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	backend := &fakeBackend{database: database.DB, machine: shard.NewMachine(0)}
	backend.clusterMap.Store(&cluster.Map{ClusterVersion: cluster.SupportedVersion, Buckets: map[string]*cluster.Bucket{}, AccessKeys: map[string]*cluster.AccessKey{}})
	return backend
}

func (b *fakeBackend) GetMap() *cluster.Map { return b.clusterMap.Load() }

func (b *fakeBackend) SyncMap(context.Context) (*cluster.Map, error) {
	if b.isControlDown.Load() {
		return nil, errors.New("control group has no leader")
	}
	return b.GetMap(), nil
}

func (b *fakeBackend) updateMap(update func(*cluster.Map) error) error {
	b.callCount.Add(1)
	next := *b.GetMap()
	next.Version, next.Buckets, next.AccessKeys = next.Version+1, maps.Clone(next.Buckets), maps.Clone(next.AccessKeys)
	err := update(&next)
	if err == nil {
		b.clusterMap.Store(&next)
	}
	return err
}

func (b *fakeBackend) CreateBucket(_ context.Context, _ *object.BucketRequest, template *cluster.Bucket) error {
	return b.updateMap(func(m *cluster.Map) error {
		template.ID, template.Revision, m.Buckets[template.Name] = cluster.BucketID(m.Version), m.Version, template
		return nil
	})
}

func (b *fakeBackend) UpdateBucket(_ context.Context, _ *object.BucketRequest, name string, update func(*cluster.Bucket) error) error {
	return b.updateMap(func(m *cluster.Map) error {
		bucket := *m.Buckets[name]
		err := update(&bucket)
		bucket.Revision, bucket.Versioning, m.Buckets[name] = m.Version, bucket.GetTargetVersioning(), &bucket
		bucket.PendingVersioning = cluster.VersioningOff
		return err
	})
}

func (b *fakeBackend) DeleteBucket(_ context.Context, _ *object.BucketRequest, name string) error {
	return b.updateMap(func(m *cluster.Map) error { delete(m.Buckets, name); return nil })
}

func (b *fakeBackend) Mutate(_ context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	b.callCount.Add(1)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := command.Reauthorize(b.GetMap().Buckets[bucket.Name]); err != nil {
		return nil, err
	}
	b.index++
	command.Version = cluster.SupportedVersion
	command.SetBucket(bucket)
	command.UnixMilli = time.Now().UnixMilli()
	batch := b.database.NewIndexedBatch()
	result, _, err := b.machine.Apply(batch, b.index, cluster.NewMembership([]cluster.NodeID{1}), command)
	return command.Call.CheckResult(result), errors.Join(err, batch.Commit(pebble.NoSync))
}

func (b *fakeBackend) Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (*object.Result, error) {
	b.callCount.Add(1)
	if body.Source != nil {
		return b.copyContent(ctx, bucket, command, body.Source)
	}
	data, err := io.ReadAll(body.Reader)
	digest := md5.Sum(data)
	if err != nil {
		return nil, err
	} else if body.ExpectedMD5 != nil && !bytes.Equal(body.ExpectedMD5, digest[:]) {
		return nil, object.ErrBadDigest
	}
	if len(data) > 0 {
		b.addChunk(command, data)
	}
	if etag := hex.EncodeToString(digest[:]); command.Put != nil {
		command.Put.ETag, command.Put.Checksum = etag, body.Reader.GetChecksum()
	} else {
		command.PutPart.ETag, command.PutPart.Checksum = etag, body.Reader.GetChecksum()
	}
	return b.Mutate(ctx, bucket, command)
}

func (b *fakeBackend) addChunk(command *object.Command, data []byte) {
	reference, content := chunk.NewReference(chunk.NewID(0, uint64(b.callCount.Add(1)), 0), data), command.GetContent()
	b.bodies.Store(reference.ID, data)
	content.Chunks = append(content.Chunks, chunk.Stored{Reference: reference, Receipts: []cluster.ReplicaID{cluster.NewReplicaID(1, 1)}})
}

func (b *fakeBackend) copyContent(ctx context.Context, bucket *cluster.Bucket, command *object.Command, source *object.StoredContent) (*object.Result, error) {
	for _, extent := range source.Result.Extents {
		data, isStored := b.bodies.Load(extent.Reference.ID)
		if !isStored {
			return nil, chunk.ErrMissing
		}
		b.addChunk(command, data.([]byte))
	}
	if err := source.PrepareCommit(); err != nil {
		return nil, err
	}
	return b.Mutate(ctx, bucket, command)
}

func (b *fakeBackend) Query(_ context.Context, _ *cluster.Bucket, query *object.Query) (*object.QueryResult, error) {
	b.callCount.Add(1)
	return shard.Query(b.database, 0, query)
}

func (b *fakeBackend) Download(ctx context.Context, bucket *cluster.Bucket, query *object.Query, start object.StartDownload) error {
	result, err := b.Query(ctx, bucket, query)
	if err != nil {
		return err
	}
	writer, err := start(result)
	if err != nil || writer == nil {
		return err
	}
	for _, extent := range result.Extents {
		data, isStored := b.bodies.Load(extent.Reference.ID)
		if !isStored {
			return chunk.ErrMissing
		}
		first, end := max(result.Offset, extent.Offset), min(result.Offset+result.Length, extent.GetEnd())
		if _, err := writer.Write(data.([]byte)[first-extent.Offset : end-extent.Offset]); err != nil {
			return err
		}
	}
	return nil
}

// removeBody makes every body with the given contents unreadable.
func (b *fakeBackend) removeBody(contents string) {
	b.bodies.Range(func(id, data any) bool {
		if string(data.([]byte)) == contents {
			b.bodies.Delete(id)
		}
		return true
	})
}
