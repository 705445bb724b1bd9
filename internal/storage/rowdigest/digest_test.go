package rowdigest

import (
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

const testGroup cluster.GroupID = 7

// getTestSection makes a section of each second byte that follows a first byte of 1.
func getTestSection(key []byte) int {
	if len(key) >= 2 && key[0] == 1 {
		return 2
	}
	return 0
}

func makeKey(suffix ...byte) []byte { return metastore.SpaceState.MakeGroupKey(testGroup, suffix...) }

func openStore(t require.TestingT) *metastore.Store {
	store, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), Directory: "metadata", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return store
}

func computeDigest(t require.TestingT, reader pebble.Reader) *Digest {
	digest := &Digest{}
	require.NoError(t, metastore.ScanPrefix(reader, makeKey(), func(key, value []byte) error {
		digest.AddRow(getTestSection, key, value)
		return nil
	}))
	return digest
}

func drawKey(t *rapid.T) []byte {
	return makeKey(rapid.SliceOfN(rapid.ByteMax(2), 0, 3).Draw(t, "key")...)
}

// commitRandomBatch mixes writes, reported reads and range deletions, which may be sections and may overlap.
func commitRandomBatch(t *rapid.T, store *metastore.Store, tracker *Tracker, digest *Digest, deletesRanges bool) {
	batch := store.NewIndexedBatch()
	defer batch.Close()
	tracker.BeginBatch(batch)
	for range rapid.IntRange(0, 12).Draw(t, "operation count") {
		switch key, kind := drawKey(t), rapid.IntRange(0, 9).Draw(t, "kind"); {
		case kind < 4:
			require.NoError(t, batch.Set(key, rapid.SliceOfN(rapid.ByteMax(1), 0, 2).Draw(t, "value"), nil))
		case kind == 4:
			require.NoError(t, batch.Delete(key, nil))
		case kind == 5:
			require.NoError(t, batch.Set(metastore.SpaceState.MakeGroupKey(testGroup+1, 1), key, nil))
		case kind == 6 && deletesRanges:
			require.NoError(t, metastore.DeletePrefix(batch, key))
		default:
			if value, closer, err := batch.Get(key); err == nil {
				tracker.RecordValue(key, value)
				require.NoError(t, closer.Close())
			} else {
				tracker.RecordAbsence(key)
			}
		}
	}
	_, err := tracker.FinishBatch(store, digest)
	require.NoError(t, err)
	require.NoError(t, batch.Commit(pebble.NoSync))
}

func TestMaintainedDigestEqualsThatOfTheRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, tracker, digest := openStore(t), NewTracker(testGroup, getTestSection), &Digest{}
		defer store.Close()
		// base is the digest of the rows at the latest NewPartial.
		var base *Digest
		for range 30 {
			commitRandomBatch(t, store, tracker, digest, true)
			switch isSwitching := rapid.IntRange(0, 3).Draw(t, "switch") == 0; {
			case !digest.IsPartial():
				require.Equal(t, computeDigest(t, store).GetSum(), digest.GetSum())
				encoded := codec.Marshal(digest)
				digest = &Digest{}
				require.NoError(t, codec.Unmarshal(encoded, digest))
				if isSwitching {
					base, digest = computeDigest(t, store), NewPartial()
				}
			case isSwitching:
				digest.Complete(base)
			}
		}
	})
}

func TestLaterWritesKeepTheDifferenceOfAWrongRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, tracker, digest := openStore(t), NewTracker(testGroup, getTestSection), &Digest{}
		defer store.Close()
		commitRandomBatch(t, store, tracker, digest, true)
		require.NoError(t, store.Set(drawKey(t), []byte("wrong"), pebble.NoSync))
		tracker.ForgetRows()
		difference := computeDigest(t, store).GetSum() - digest.GetSum()
		require.NotZero(t, difference)
		for range 10 {
			commitRandomBatch(t, store, tracker, digest, false)
			require.Equal(t, difference, computeDigest(t, store).GetSum()-digest.GetSum())
		}
	})
}

// countingReader counts lookups and scans.
type countingReader struct {
	pebble.Reader
	readCount int
}

func (r *countingReader) Get(key []byte) ([]byte, io.Closer, error) {
	r.readCount++
	return r.Reader.Get(key)
}

func (r *countingReader) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	r.readCount++
	return r.Reader.NewIter(options)
}

func TestKnownRowsAndSectionsAreNotReadAgain(t *testing.T) {
	store, tracker, digest := openStore(t), NewTracker(testGroup, getTestSection), &Digest{}
	defer store.Close()
	countReads := func(write func(*pebble.Batch) error) int {
		batch, reader := store.NewIndexedBatch(), &countingReader{Reader: store}
		defer batch.Close()
		tracker.BeginBatch(batch)
		require.NoError(t, write(batch))
		_, err := tracker.FinishBatch(reader, digest)
		require.NoError(t, err)
		require.NoError(t, batch.Commit(pebble.NoSync))
		require.Equal(t, computeDigest(t, store).GetSum(), digest.GetSum())
		return reader.readCount
	}
	require.Equal(t, 1, countReads(func(batch *pebble.Batch) error { return batch.Set(makeKey(0), []byte("a"), nil) }))
	require.Zero(t, countReads(func(batch *pebble.Batch) error { return batch.Set(makeKey(0), []byte("b"), nil) }))
	require.Zero(t, countReads(func(batch *pebble.Batch) error {
		tracker.RecordAbsence(makeKey(1, 5, 0))
		return batch.Set(makeKey(1, 5, 0), nil, nil)
	}))
	require.Zero(t, countReads(func(batch *pebble.Batch) error {
		tracker.RecordValue(makeKey(0), []byte("b"))
		return batch.Delete(makeKey(0), nil)
	}))
	require.Zero(t, countReads(func(batch *pebble.Batch) error { return metastore.DeletePrefix(batch, makeKey(1, 5)) }))
	require.Len(t, digest.Subtotals, 1)
}

// Stored digests and the sums of other releases depend on these values.
func TestHashOfARowNeverChanges(t *testing.T) {
	require.Equal(t, []uint64{0x578964e524385cb8, 0xe5226e2b187ba626}, []uint64{hashRow(makeKey('a'), nil), hashRow(makeKey('a'), make([]byte, 300))})
}
