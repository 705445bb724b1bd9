package metastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"github.com/stretchr/testify/require"
)

// encodeChunk returns a chunk with the header that chunkType has in Pebble.
func encodeChunk(chunkType byte, number uint32, syncOffset uint64, payload []byte) []byte {
	content := []byte{chunkType}
	if chunkType >= minShortChunkType {
		content = binary.LittleEndian.AppendUint32(content, number)
	}
	if chunkType >= minSyncChunkType {
		content = binary.LittleEndian.AppendUint64(content, syncOffset)
	}
	content = append(content, payload...)
	chunk := binary.LittleEndian.AppendUint32(nil, bits.RotateLeft32(crc32.Checksum(content, castagnoliTable), 17)+logChecksumDelta)
	return append(binary.LittleEndian.AppendUint16(chunk, uint16(len(payload))), content...)
}

// encodeDeletion returns a batch that deletes every row.
func encodeDeletion(t *testing.T, sequence uint64) []byte {
	batch := new(pebble.Batch)
	require.NoError(t, batch.DeleteRange([]byte("a"), []byte("z"), nil))
	encoded := slices.Clone(batch.Repr())
	binary.LittleEndian.PutUint64(encoded, sequence)
	return encoded
}

// encodeProofOfDamage returns chunks with three sync offsets from minSyncOffset on.
func encodeProofOfDamage(number uint32, minSyncOffset uint64) (chunks []byte) {
	for index := range uint64(3) {
		chunks = append(chunks, encodeChunk(minSyncChunkType, number, minSyncOffset+index, make([]byte, 12))...)
	}
	return chunks
}

func parseLogNumber(t *testing.T, fileSystem vfs.FS, path string) uint32 {
	number, _, isLog := wal.ParseLogFilename(fileSystem.PathBase(path))
	require.True(t, isLog, path)
	return uint32(number)
}

func writeSyncedRows(t *testing.T, store *Store) {
	for index := range int64(historyRowCount) {
		require.NoError(t, store.Set(makeRowKey(index), nil, pebble.Sync))
		synctest.Wait()
	}
}

func salvageEarlierRows(t *testing.T, image vfs.FS) vfs.FS {
	salvaged := vfs.NewMem()
	destination, err := Open(makeDamageConfig(salvaged))
	require.NoError(t, err)
	_, err = SalvageEarlierState(makeDamageConfig(image), destination)
	require.NoError(t, errors.Join(err, destination.Close()))
	return salvaged
}

func TestNoLogHasThePayloadOfAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, value := vfs.NewMem(), bytes.Repeat([]byte("chosen"), 1000)
		store, err := Open(makeDamageConfig(fileSystem))
		require.NoError(t, err)
		defer store.Close()
		for range 10 {
			require.NoError(t, errors.Join(store.Set(makeRowKey(0), value, pebble.Sync), store.Flush()))
			synctest.Wait()
			content, err := readFile(fileSystem, findNewestLog(t, fileSystem))
			require.NoError(t, err)
			require.NotContains(t, string(content), "chosen")
		}
	})
}

// A power loss keeps any of the unsynced sectors, so a payload can outlast its header or the rest of its chunk.
func TestChunksInsideATornPayloadAreIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(100) {
			fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
			store, err := Open(makeDamageConfig(fileSystem))
			require.NoError(t, err)
			writeSyncedRows(t, store)
			path := findNewestLog(t, fileSystem)
			number := parseLogNumber(t, fileSystem, path)
			durable := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			info, err := fileSystem.Stat(path)
			require.NoError(t, err)
			forged := append(encodeChunk(minSyncChunkType, number, uint64(info.Size()), encodeDeletion(t, 100)), encodeProofOfDamage(number, uint64(info.Size())+1)...)
			for range 1 + random.IntN(20) {
				require.NoError(t, store.Set([]byte("z"), bytes.Repeat(forged, 1+random.IntN(40)), pebble.NoSync))
			}
			require.NoError(t, store.Close())
			written, err := readFile(fileSystem, path)
			require.NoError(t, err)
			for offset := 0; offset < len(written); offset += sectorBytes {
				if end := min(offset+sectorBytes, len(written)); random.IntN(4) == 0 {
					clear(written[min(max(offset, int(info.Size())), end):end])
				}
			}
			rewriteFile(t, durable, path, func([]byte) []byte { return written })
			requireAllRows(t, durable, "torn log")
		}
	})
}

// The length of a chunk whose header starts in a lost sector may be that of its header alone.
func TestTornLengthDoesNotLeadIntoAPayload(t *testing.T) {
	for lostBytes := 1; lostBytes < logChunkHeaderBytes; lostBytes++ {
		intact := encodeChunk(minSyncChunkType, 2, 0, make([]byte, sectorBytes-lostBytes-logChunkHeaderBytes))
		payload := append(encodeProofOfDamage(2, 0), make([]byte, 256)...)
		content := slices.Concat(intact, encodeChunk(minSyncChunkType, 2, 1, slices.Concat(payload[:256], payload[:100])))
		clear(content[len(intact):sectorBytes])
		intactSize, isDamaged := logImage{content: content, number: 2}.findSyncedDamage()
		require.Equal(t, len(intact), intactSize)
		require.False(t, isDamaged, "%d lost bytes", lostBytes)
	}
}

// writeRecycledLog returns a database of a release that recycled logs. getTail returns the earlier content after its log's end.
func writeRecycledLog(t *testing.T, isClosed bool, getTail func(number uint32, size uint64) []byte) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	store, err := Open(makeDamageConfig(fileSystem))
	require.NoError(t, err)
	writeSyncedRows(t, store)
	image := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())
	if isClosed {
		image = fileSystem
	}
	path := findNewestLog(t, image)
	require.NoError(t, image.Remove(makeSyncRecordPath(image, path)))
	rewriteFile(t, image, path, func(content []byte) []byte {
		return append(content, getTail(parseLogNumber(t, image, path), uint64(len(content)))...)
	})
	return image
}

func TestRecycledLogIsNotReplayedBeyondItsEnd(t *testing.T) {
	const firstPartType, lastPartType = minSyncChunkType + 1, minSyncChunkType + 3
	deletion := encodeDeletion(t, 100)
	for name, getTail := range map[string]func(uint32, uint64) []byte{
		"no log number":   func(uint32, uint64) []byte { return encodeChunk(1, 0, 0, deletion) },
		"no sync offset":  func(number uint32, _ uint64) []byte { return encodeChunk(minShortChunkType, number, 0, deletion) },
		"low sync offset": func(number uint32, _ uint64) []byte { return encodeChunk(minSyncChunkType, number, 0, deletion) },
		"high sync offset": func(number uint32, size uint64) []byte {
			return encodeChunk(minSyncChunkType, number, size+1, deletion)
		},
		"distant sequence number": func(number uint32, size uint64) []byte {
			return encodeChunk(minSyncChunkType, number, size, encodeDeletion(t, 1<<32))
		},
		"no batch": func(number uint32, size uint64) []byte { return encodeChunk(minSyncChunkType, number, size, nil) },
		"two parts in one block": func(number uint32, size uint64) []byte {
			return append(encodeChunk(firstPartType, number, size, deletion[:4]), encodeChunk(lastPartType, number, size, deletion[4:])...)
		},
		"impossible proof of damage": func(number uint32, _ uint64) []byte {
			return append([]byte("key"), encodeProofOfDamage(number, 1<<40)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				requireAllRows(t, writeRecycledLog(t, true, getTail), "after a stop")
				requireAllRows(t, salvageEarlierRows(t, writeRecycledLog(t, false, getTail)), "after a salvage")
				requireAllRows(t, writeRecycledLog(t, false, getTail), "after a crash")
			})
		})
	}
}

func TestAmbiguousRecycledLogOpensAfterAStopAndIsSalvagedAfterACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getTail := func(number uint32, size uint64) []byte {
			return append([]byte("key"), encodeProofOfDamage(number, size)...)
		}
		requireAllRows(t, writeRecycledLog(t, true, getTail), "after a stop")
		image := writeRecycledLog(t, false, getTail)
		_, err := countRows(t, image)
		require.ErrorIs(t, err, ErrCorrupt)
		requireAllRows(t, salvageEarlierRows(t, image), "after a crash")
	})
}
