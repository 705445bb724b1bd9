package scenarios

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const segmentSuffix = ".segment"

// getSealedBody returns the stored form of content, which is one of f.objects and has one block.
func (f *fixture) getSealedBody(content []byte) []byte {
	query := &object.Query{Bucket: f.GetMap().Buckets[bucketName].ID, Get: &object.GetQuery{}}
	for key, other := range f.objects {
		if bytes.Equal(content, other) {
			query.Key = key
		}
	}
	for _, m := range f.ListRunningMachines() {
		result, err := shard.Query(m.GetNode().Metadata, onlyShard, query)
		require.NoError(f.t, err)
		for _, extent := range result.Extents {
			blockCipher, err := aes.NewCipher(extent.Reference.Seal.Key[:])
			require.NoError(f.t, err)
			aead, err := cipher.NewGCM(blockCipher)
			require.NoError(f.t, err)
			if body := aead.Seal(nil, make([]byte, aead.NonceSize()), content, nil)[:len(content)]; extent.Reference.Verify(body) == nil {
				return body
			}
		}
	}
	require.FailNow(f.t, "no running machine has the reference", "key %q", query.Key)
	return nil
}

// findCopies returns the offset of a sealed body in each segment file of m that contains it.
func (f *fixture) findCopies(m *machine, body []byte) map[string]int64 {
	offsets := map[string]int64{}
	image := m.GetDisks().Bodies.Clone()
	for _, path := range image.ListFiles(segmentSuffix) {
		size, err := image.GetSize(path)
		require.NoError(f.t, err)
		file, err := image.Open(path)
		require.NoError(f.t, err)
		content := buffer.Get(int(size) &^ (buffer.Alignment - 1))
		require.NoError(f.t, file.ReadAt(0, content.Bytes()))
		if offset := bytes.Index(content.Bytes(), body); offset >= 0 {
			offsets[path] = int64(offset)
		}
		content.Release()
	}
	return offsets
}

// rotBody inverts the first byte of each copy of content on the disks of m.
func (f *fixture) rotBody(m *machine, content []byte) {
	f.t.Helper()
	f.rotStoredBytes(m, f.getSealedBody(content))
}

// rotStoredBytes is rotBody for the bytes that the disks have.
func (f *fixture) rotStoredBytes(m *machine, body []byte) {
	f.t.Helper()
	offsets := f.findCopies(m, body)
	require.NotEmpty(f.t, offsets, "%s has no copy of the body", m)
	for path, offset := range offsets {
		require.True(f.t, m.GetDisks().Bodies.CorruptByte(path, offset))
	}
}

// replaceBody stores content under id with a matching index row, so only the committed reference exposes it.
func (f *fixture) replaceBody(m *machine, id chunk.ID, content []byte) {
	store, data := m.GetNode().Bodies, buffer.Copy(content)
	defer data.Release()
	require.NoError(f.t, store.DeleteNow(f.t.Context(), onlySpace, id))
	require.NoError(f.t, store.Put(f.t.Context(), chunkstore.ClassClient, chunkstore.Body{Space: onlySpace, Reference: chunk.NewReference(id, content), Data: data}))
}

func deleteSegments(m *machine) {
	disk := m.GetDisks().Bodies
	for _, path := range disk.ListFiles(segmentSuffix) {
		disk.DeleteAll(path)
	}
}

func truncateSegments(m *machine) {
	disk := m.GetDisks().Bodies
	for _, path := range disk.ListFiles(segmentSuffix) {
		disk.TruncateFile(path, 5*objectSize)
	}
}

// setBodyInjector replaces the injector of m with one for its body disks.
func setBodyInjector(m *machine, injector disktest.Injector) {
	m.SetInjector(func(volume simcluster.Volume, kind disktest.Operation, path string) error {
		if volume != simcluster.VolumeBodies {
			return nil
		}
		return injector(kind, path)
	})
}

// failBodyOperations fails the operations on the body disks of m, or only those of kinds, with err.
func failBodyOperations(m *machine, err error, kinds ...disktest.Operation) {
	setBodyInjector(m, func(kind disktest.Operation, _ string) error {
		if len(kinds) > 0 && !slices.Contains(kinds, kind) {
			return nil
		}
		return err
	})
}

// stall blocks selected I/O.
type stall struct {
	waiterCount atomic.Int32
	release     func()
}

// stallSegments blocks each operation of that kind on the segments of machines until release or the end of the test.
func (f *fixture) stallSegments(kind disktest.Operation, machines ...*machine) *stall {
	return f.stallOperations(machines, func(volume simcluster.Volume, operation disktest.Operation, path string) bool {
		return volume == simcluster.VolumeBodies && operation == kind && strings.HasSuffix(path, segmentSuffix)
	})
}

// stallLog blocks the log writer of m at the marker, which is part of each log sync.
func (f *fixture) stallLog(m *machine) *stall {
	return f.stallOperations([]*machine{m}, func(volume simcluster.Volume, _ disktest.Operation, _ string) bool {
		return volume == simcluster.VolumeRuntime
	})
}

func (f *fixture) stallOperations(machines []*machine, isStalled func(simcluster.Volume, disktest.Operation, string) bool) *stall {
	released := make(chan struct{})
	s := &stall{release: sync.OnceFunc(func() { close(released) })}
	f.stalls = append(f.stalls, s)
	for _, m := range machines {
		m.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, path string) error {
			if isStalled(volume, operation, path) {
				s.waiterCount.Add(1)
				<-released
			}
			return nil
		})
	}
	return s
}

func (f *fixture) releaseStalls() {
	for _, s := range f.stalls {
		s.release()
	}
}
