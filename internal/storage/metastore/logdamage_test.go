package metastore

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"github.com/stretchr/testify/require"
)

func findNewestLog(t *testing.T, fileSystem vfs.FS) string {
	names := slices.DeleteFunc(listFileNames(t, fileSystem), func(name string) bool { return !strings.HasSuffix(name, logSuffix) })
	return fileSystem.PathJoin(damagedDirectory, names[len(names)-1])
}

// Each damaged record has three successors. The rows before it remain for a recovery.
func TestDamageAmongSyncedLogRecordsIsCorruption(t *testing.T) {
	for name, test := range map[string]struct {
		isReopened bool
		valueBytes int
	}{"first log": {false, 8000}, "one block": {true, 100}, "low sync offsets": {true, 33_000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fileSystem := vfs.NewCrashableMem()
				store, err := Open(makeDamageConfig(fileSystem))
				require.NoError(t, err)
				if test.isReopened {
					require.NoError(t, store.Close())
					store, err = Open(makeDamageConfig(fileSystem))
					require.NoError(t, err)
				}
				defer store.Close()
				path := findNewestLog(t, fileSystem)
				var endOffsets []int64
				for index := range int64(7) {
					require.NoError(t, store.Set(makeRowKey(index), make([]byte, test.valueBytes), pebble.Sync))
					synctest.Wait()
					info, err := fileSystem.Stat(path)
					require.NoError(t, err)
					endOffsets = append(endOffsets, info.Size())
				}
				require.Equal(t, path, findNewestLog(t, fileSystem))
				for index, endOffset := range endOffsets[:len(endOffsets)-3] {
					image := fileSystem.CrashClone(vfs.CrashCloneCfg{})
					rewriteFile(t, image, path, func(content []byte) []byte {
						content[endOffset-1] ^= 1
						return content
					})
					_, err := countRows(t, image)
					require.ErrorIs(t, err, ErrCorrupt, "row %d", index)

					salvaged := vfs.NewMem()
					destination, err := Open(makeDamageConfig(salvaged))
					require.NoError(t, err)
					_, err = SalvageEarlierState(makeDamageConfig(image), destination)
					require.NoError(t, err)
					require.NoError(t, destination.Close())
					rowCount, err := countRows(t, salvaged)
					require.NoError(t, err)
					require.EqualValues(t, index, rowCount)
				}
			})
		})
	}
}

// A power loss may keep any of the unsynced pages.
func TestPowerLossAmongConcurrentLogWritesIsNoCorruption(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store, err := Open(makeDamageConfig(fileSystem))
	require.NoError(t, err)
	defer store.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	for seed := range uint64(4) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 200 {
				if err := store.Set(makeRowKey(0), make([]byte, random.IntN(20_000)), &pebble.WriteOptions{Sync: random.IntN(4) == 0}); err != nil {
					t.Error(err)
				}
				if random.IntN(10) > 0 {
					continue
				}
				image := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: random})
				names, _ := image.List(damagedDirectory)
				for _, name := range names {
					if number, _, isLog := wal.ParseLogFilename(name); isLog {
						if _, err := openVerifiedLog(image, image.PathJoin(damagedDirectory, name), number); err != nil {
							t.Error(err)
						}
					}
				}
			}
		})
	}
}

func FuzzFindSyncedDamage(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x01\x00\x09\x02\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00payload"))
	f.Add(slices.Concat(encodeChunk(minSyncChunkType, 2, 0, make([]byte, 12)), []byte("torn"), encodeChunk(minSyncChunkType, 2, 32, make([]byte, 12))))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, mayBeRecycled := range []bool{false, true} {
			image := logImage{content: slices.Clone(content), number: 2, mayBeRecycled: mayBeRecycled}
			intactSize, isFound := image.findSyncedDamage()
			if isFound {
				require.Less(t, intactSize+logChunkHeaderBytes, len(content))
			}
			size, _ := measureIntactRecords(record.NewReader, image.eraseAfter(intactSize), 2)
			require.LessOrEqual(t, size, int64(intactSize))
		}
	})
}
