package cryptfs

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const testDirectory = "/db"

var firstKey, secondKey = Key("first key"), Key("second key")

func newDisk(t testing.TB) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	require.NoError(t, disk.MkdirAll(testDirectory, 0o700))
	require.NoError(t, NewReader(disk, nil).syncDirectory("/"))
	return disk
}

func makeConfig(disk vfs.FS, keys ...Key) Config {
	return Config{FileSystem: disk, Keys: keys, Directories: []string{testDirectory}, Logger: slog.New(slog.DiscardHandler)}
}

func encryptDisk(t testing.TB, disk vfs.FS, keys ...Key) *FileSystem {
	fileSystem, outdatedCount, err := EncryptDirectories(makeConfig(disk, keys...))
	require.NoError(t, err)
	require.Zero(t, outdatedCount)
	return fileSystem
}

func writeFile(t testing.TB, fileSystem vfs.FS, path string, content []byte) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close(), NewReader(fileSystem, nil).syncDirectory(fileSystem.PathDir(path))))
}

func readFile(t testing.TB, fileSystem vfs.FS, path string) []byte {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	info, err := fileSystem.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, len(content), info.Size())
	return content
}

func TestContentSurvivesAnyDivisionOfWritesAndReads(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk, expected := newDisk(t), make([]byte, 1+random.IntN(20000))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
		fileSystem := encryptDisk(t, disk, firstKey)
		output, err := fileSystem.Create("/db/file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for part := range slices.Chunk(expected, 1+random.IntN(5000)) {
			_, err := output.Write(part)
			require.NoError(t, err)
		}
		require.NoError(t, output.Close())
		input, err := fileSystem.Open("/db/file")
		require.NoError(t, err)
		actual, err := io.ReadAll(iotest.HalfReader(input))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "seed %d", seed)
		for range 50 {
			offset := random.IntN(len(expected))
			actual := make([]byte, random.IntN(len(expected)-offset+1))
			_, err := input.ReadAt(actual, int64(offset))
			require.NoError(t, err)
			require.Equal(t, expected[offset:][:len(actual)], actual, "seed %d, offset %d", seed, offset)
		}
	}
}

func TestFileHasTheDocumentedFormat(t *testing.T) {
	disk, expected := newDisk(t), bytes.Repeat([]byte("row"), 100)
	writeFile(t, encryptDisk(t, disk, firstKey), "/db/file", expected)
	stored := readFile(t, disk, "/db/file")
	require.Equal(t, "KAVRELE1", string(stored[:8]))
	require.Equal(t, stored[:4096], stored[4096:8192])
	keyID, err := hkdf.Key(sha256.New, firstKey, nil, "kavrel metadata key ID", 8)
	require.NoError(t, err)
	require.Equal(t, keyID, stored[8:16])
	fileKey, err := hkdf.Key(sha256.New, firstKey, stored[16:48], "kavrel metadata file", 32)
	require.NoError(t, err)
	block, err := aes.NewCipher(fileKey)
	require.NoError(t, err)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stored[8192:], stored[8192:])
	require.Equal(t, expected, stored[8192:])
}

// The ciphertext of zeros is the keystream.
func TestNoKeystreamIsReused(t *testing.T) {
	disk, zeros, isUsed := newDisk(t), make([]byte, 64), map[string]bool{}
	fileSystem := encryptDisk(t, disk, firstKey)
	requireNewKeystream := func(disk vfs.FS, path string) {
		keystream := string(readFile(t, disk, path)[ContentOffset:])
		require.False(t, isUsed[keystream], path)
		isUsed[keystream] = true
	}
	restored := disk.CrashClone(vfs.CrashCloneCfg{})
	for _, disk := range []vfs.FS{disk, disk, restored} {
		writeFile(t, encryptDisk(t, disk, firstKey), "/db/1.log", zeros)
		requireNewKeystream(disk, "/db/1.log")
	}
	require.NoError(t, fileSystem.Link("/db/1.log", "/db/link.log"))
	for _, name := range []string{"/db/1.log", "/db/link.log"} {
		recycled, err := fileSystem.ReuseForWrite(name, name+"2", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = recycled.Write(zeros)
		require.NoError(t, err)
		_, err = recycled.WriteAt(zeros, 0)
		require.ErrorIs(t, err, errors.ErrUnsupported)
		requireNewKeystream(disk, name+"2")
	}
	_, err := fileSystem.OpenReadWrite("/db/1.log2", vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

func TestFailedWriteEndsTheFile(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	file, err := encryptDisk(t, errorfs.Wrap(newDisk(t), toggle), firstKey).Create("/db/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("first"))
	require.NoError(t, err)
	for _, change := range []func(){toggle.On, toggle.Off} {
		change()
		_, err = file.Write([]byte("second"))
		require.ErrorIs(t, err, errorfs.ErrInjected)
	}
}

func TestDamageStaysAtItsOffsets(t *testing.T) {
	expected := bytes.Repeat([]byte("row"), 5000)
	setUp := func() (*vfs.MemFS, []byte) {
		disk := newDisk(t)
		writeFile(t, encryptDisk(t, disk, firstKey), "/db/1.log", expected)
		return disk, readFile(t, disk, "/db/1.log")
	}
	readDamaged := func(disk vfs.FS, stored []byte) []byte {
		writeFile(t, disk, "/db/1.log", stored)
		return readFile(t, encryptDisk(t, disk, firstKey), "/db/1.log")
	}
	for offset := range headerBytes {
		for _, start := range []int{0, sectorBytes} {
			disk, stored := setUp()
			stored[start+offset] ^= 1
			require.Equal(t, expected, readDamaged(disk, stored))
		}
	}
	for _, size := range []int{0, 1, headerBytes, sectorBytes, ContentOffset, ContentOffset + 77} {
		disk, stored := setUp()
		require.Equal(t, expected[:max(size-ContentOffset, 0)], readDamaged(disk, stored[:size]))
	}
	disk, stored := setUp()
	stored[ContentOffset+100] ^= 1
	actual := readDamaged(disk, stored)
	actual[100] ^= 1
	require.Equal(t, expected, actual)

	badSector := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset < sectorBytes {
			return syscall.EIO
		}
		return nil
	})
	disk, stored = setUp()
	require.Equal(t, expected, readFile(t, encryptDisk(t, errorfs.Wrap(disk, badSector), firstKey), "/db/1.log"))

	clear(stored[:ContentOffset])
	writeFile(t, disk, "/db/1.log", stored)
	_, err := encryptDisk(t, disk, firstKey).Open("/db/1.log")
	require.True(t, pebble.IsCorruptionError(err), "error: %v", err)
}

func openDatabase(t testing.TB, fileSystem vfs.FS) *pebble.DB {
	database, err := pebble.Open(testDirectory, &pebble.Options{
		FS: fileSystem, MemTableSize: 64 << 10, FormatMajorVersion: pebble.FormatValueSeparation, Logger: quietLogger{pebble.DefaultLogger},
	})
	require.NoError(t, err)
	return database
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// The small memtable makes Pebble recycle its logs.
func TestDatabaseKeepsSyncedRowsThroughPowerLossesAndRotations(t *testing.T) {
	for seed := range uint64(10) {
		random, disk, syncedCount := rand.New(rand.NewPCG(seed, 0)), newDisk(t), 0
		for range 8 {
			keys := []Key{firstKey, secondKey}
			if random.IntN(3) == 0 {
				slices.Reverse(keys)
			}
			database := openDatabase(t, encryptDisk(t, disk, keys...))
			for index := range syncedCount {
				_, closer, err := database.Get(fmt.Append(nil, index))
				require.NoError(t, err, "seed %d, row %d", seed, index)
				require.NoError(t, closer.Close())
			}
			for range random.IntN(200) {
				require.NoError(t, database.Set(fmt.Append(nil, syncedCount), make([]byte, random.IntN(4000)), pebble.Sync))
				syncedCount++
			}
			for range random.IntN(30) {
				require.NoError(t, database.Set([]byte("unsynced"), make([]byte, 4000), pebble.NoSync))
			}
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random})
			require.NoError(t, database.Close())
		}
	}
}

func TestDatabaseFindsDamageAmongSyncedLogRecords(t *testing.T) {
	disk := newDisk(t)
	options := &pebble.Options{FS: encryptDisk(t, disk, firstKey), FormatMajorVersion: pebble.FormatValueSeparation, Logger: quietLogger{pebble.DefaultLogger}}
	database, err := pebble.Open(testDirectory, options)
	require.NoError(t, err)
	// The first log of a database precedes the format that records sync offsets.
	require.NoError(t, errors.Join(database.Set([]byte("key"), nil, nil), database.Flush()))
	for range 40 {
		require.NoError(t, database.Set([]byte("key"), make([]byte, 3000), pebble.Sync))
	}
	require.NoError(t, database.Close())
	stored, err := disk.UnsafeGetFileDataBuffer("/db/000004.log")
	require.NoError(t, err)
	clear(stored[ContentOffset+sectorBytes:][:sectorBytes])
	_, err = pebble.Open(testDirectory, options)
	require.True(t, pebble.IsCorruptionError(err), "error: %v", err)
}

func TestTornFirstWriteLeavesNoContentWithoutAHeader(t *testing.T) {
	disk, random := newDisk(t), rand.New(rand.NewPCG(1, 0))
	fileSystem := encryptDisk(t, disk, firstKey)
	file, err := fileSystem.Create("/db/1.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, errors.Join(err, fileSystem.syncDirectory(testDirectory)))
	_, err = file.Write(make([]byte, 4*sectorBytes))
	require.NoError(t, err)
	for range 100 {
		readFile(t, encryptDisk(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), firstKey), "/db/1.log")
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(append(generateHeader(firstKey).encodeSectors(), "content"...))
	f.Add(generateHeader(secondKey).encodeSectors()[:headerBytes])
	f.Fuzz(func(t *testing.T, stored []byte) {
		disk := newDisk(t)
		fileSystem := encryptDisk(t, disk, firstKey)
		writeFile(t, disk, "/db/file", stored)
		if _, err := fileSystem.Open("/db/file"); err != nil {
			require.NotEqual(t, errors.Is(err, ErrWrongKey), pebble.IsCorruptionError(err), "error: %v", err)
			return
		}
		require.Len(t, readFile(t, fileSystem, "/db/file"), max(len(stored)-ContentOffset, 0))
	})
}

func BenchmarkFile(b *testing.B) {
	directory := b.TempDir()
	config := makeConfig(vfs.Default, firstKey)
	config.Directories = nil
	encrypted, _, err := EncryptDirectories(config)
	require.NoError(b, err)
	for name, fileSystem := range map[string]vfs.FS{"plain": vfs.Default, "encrypted": encrypted} {
		path, content := fileSystem.PathJoin(directory, name), make([]byte, 4<<20)
		b.Run("write 4 MiB "+name, func(b *testing.B) {
			b.SetBytes(int64(len(content)))
			for b.Loop() {
				writeFile(b, fileSystem, path, content)
			}
		})
		b.Run("read 4 KiB "+name, func(b *testing.B) {
			file, err := fileSystem.Open(path)
			require.NoError(b, err)
			defer file.Close()
			for b.Loop() {
				if _, err := file.ReadAt(content[:4096], 12345); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
