package largenode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// rowsPerTable makes tables of about the size that Pebble's compactions write to the last level.
	rowsPerTable           = 500_000
	populateMemoryBytes    = 64 << 20
	compactionPollInterval = 200 * time.Millisecond
)

type row struct{ key, value []byte }

// template holds the object row, the chunk table row and the body index row of one real object.
type template struct {
	chunk shard.ChunkRow
	seal  chunk.Seal
	rows  []row
}

// populate adds objectCount synthetic objects of one chunk to each shard of a stopped node, and makes each replica
// require a reference scan. The rows are copies of a real object's with another key, chunk ID, hash and seal.
// Their bodies do not exist, so the node must not scrub.
func populate(ctx context.Context, dataDirectory string, shardCount, objectCount int) (metadataBytes int64, err error) {
	store, err := metastore.Open(metastore.Config{
		FileSystem: vfs.Default, Directory: filepath.Join(dataDirectory, "metadata"),
		MemoryBytes: populateMemoryBytes, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	tasks, taskCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for shardID := range cluster.GroupID(shardCount) {
		tasks.Go(func() error { return populateShard(taskCtx, store, shardID, objectCount) })
	}
	if err := tasks.Wait(); err != nil {
		return 0, err
	}
	for store.Metrics().Compact.NumInProgress > 0 {
		if !async.Sleep(ctx, compactionPollInterval) {
			return 0, ctx.Err()
		}
	}
	return store.Metrics().Total().TablesSize, nil
}

func populateShard(ctx context.Context, store *metastore.Store, shardID cluster.GroupID, objectCount int) error {
	original, err := readTemplate(store, shardID)
	if err != nil {
		return err
	}
	path := filepath.Join(store.Directory, fmt.Sprintf("synthetic-%s.tmp", shardID))
	for _, originalRow := range original.rows {
		for start := 0; start < objectCount; start += rowsPerTable {
			if err := original.writeTable(store, path, originalRow, start, min(start+rowsPerTable, objectCount)); err != nil {
				return err
			}
			if err := errors.Join(ctx.Err(), store.Ingest(ctx, []string{path})); err != nil {
				return err
			}
		}
	}
	if err := multiraft.RebuildDigest(store, shardID, shard.NewMachine(shardID)); err != nil {
		return err
	}
	return store.Delete(metastore.SpaceRepair.MakeGroupKey(shardID), pebble.Sync)
}

func readTemplate(store *metastore.Store, shardID cluster.GroupID) (*template, error) {
	references, err := listRows(store, shard.MakeChunkTablePrefix(shardID))
	if err != nil || len(references) == 0 {
		return nil, errors.Join(fmt.Errorf("shard %s has no reference to copy", shardID), err)
	}
	t := &template{}
	if t.chunk, err = shard.ParseChunkRow(metastore.ParseChunkID(references[0].key), references[0].value); err != nil {
		return nil, err
	}
	result, err := shard.Query(store, shardID, &object.Query{Bucket: t.chunk.Bucket, Key: t.chunk.Key, Get: &object.GetQuery{}})
	if err != nil || len(result.Extents) == 0 {
		return nil, errors.Join(fmt.Errorf("key %q of shard %s has no chunk", t.chunk.Key, shardID), err)
	}
	t.seal = result.Extents[0].Reference.Seal
	stateRows, stateErr := listRows(store, metastore.SpaceState.MakeGroupKey(shardID))
	indexRows, indexErr := listRows(store, metastore.SpaceBodyIndex.MakeGroupKey(shardID))
	t.rows = slices.DeleteFunc(append(stateRows, indexRows...), func(r row) bool {
		return !bytes.Contains(r.key, t.chunk.ID[:]) && !bytes.Contains(r.key, []byte(t.chunk.Key))
	})
	return t, errors.Join(stateErr, indexErr)
}

func listRows(store *metastore.Store, prefix []byte) (rows []row, err error) {
	err = metastore.ScanPrefix(store, prefix, func(key, value []byte) error {
		rows = append(rows, row{slices.Clone(key), slices.Clone(value)})
		return nil
	})
	return rows, err
}

// writeTable writes the copies of original with the indexes from start to end.
// The rows of one copy agree, because each table draws the same sequence of hashes.
func (t *template) writeTable(store *metastore.Store, path string, original row, start, end int) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), store.Options.MakeWriterOptions(0, store.TableFormat()))
	var random rand.ChaCha8
	var key, value, objectKey []byte
	originalObjectKey := []byte(t.chunk.Key)
	random.Seed(chunk.ComputeHash(fmt.Append(t.chunk.Hash[:], start)))
	for index := start; index < end && err == nil; index++ {
		var hash chunk.Hash
		_, _ = random.Read(hash[:])
		id := chunk.NewID(0, uint64(index), rand.NewPCG(uint64(index), 0).Uint64())
		objectKey = fmt.Appendf(objectKey[:0], "%0*d", len(originalObjectKey), index)
		key, value = append(key[:0], original.key...), append(value[:0], original.value...)
		for _, field := range [][]byte{key, value} {
			replaceInPlace(field, t.chunk.ID[:], id[:])
			replaceInPlace(field, t.chunk.Hash[:], hash[:])
			replaceInPlace(field, originalObjectKey, objectKey)
		}
		for _, secret := range [][]byte{t.seal.Key[:], t.seal.FirstTag[:]} {
			_, _ = random.Read(hash[:])
			if t.seal.ContentSize > 0 {
				replaceInPlace(value, secret, hash[:len(secret)])
			}
		}
		err = writer.Set(key, value)
	}
	return errors.Join(err, writer.Close())
}

// replaceInPlace overwrites the first occurrence of old in field with replacement, which has the same length.
func replaceInPlace(field, old, replacement []byte) {
	if offset := bytes.Index(field, old); offset >= 0 {
		copy(field[offset:], replacement)
	}
}
