package cryptfs

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var testFiles = map[string][]byte{
	"/db/1.log": bytes.Repeat([]byte("secret log"), 2000), "/db/2.sst": []byte("secret"), "/db/MANIFEST-3": []byte("secret manifest"),
	"/db/empty": {}, "/db/snapshots/4.sst": bytes.Repeat([]byte("secret table"), 1000),
}

// newFilledDisk has testFiles, which are plain without keys.
func newFilledDisk(t *testing.T, keys ...Key) *vfs.MemFS {
	disk := newDisk(t)
	require.NoError(t, disk.MkdirAll("/db/snapshots", 0o700))
	for path, content := range testFiles {
		writeFile(t, disk, path, content)
	}
	if len(keys) > 0 {
		encryptDisk(t, disk, keys...)
	}
	return disk
}

func requireTestFiles(t *testing.T, fileSystem vfs.FS) {
	for path, expected := range testFiles {
		require.Equal(t, expected, readFile(t, fileSystem, path), path)
	}
}

func TestRewriteResumesAfterAPowerLossAtEachWrite(t *testing.T) {
	for _, earlierKeys := range [][]Key{nil, {firstKey}} {
		disk, random := newFilledDisk(t, earlierKeys...), rand.New(rand.NewPCG(1, 0))
		var images []*vfs.MemFS
		encryptDisk(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				for _, percent := range []int{0, 50, 100} {
					images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
				}
			}
			return nil
		})), secondKey, firstKey)
		require.Greater(t, len(images), 60)
		requireTestFiles(t, encryptDisk(t, disk.CrashClone(vfs.CrashCloneCfg{}), secondKey))
		for _, image := range images {
			if _, err := readFileHeader(image, "/db/1.log", nil); err == nil {
				_, err = CheckKeys(makeConfig(image))
				require.ErrorIs(t, err, ErrWrongKey)
			}
			encryptDisk(t, image, secondKey, firstKey)
			requireTestFiles(t, encryptDisk(t, image, secondKey))
			for path := range testFiles {
				require.NotContains(t, string(readFile(t, image, path)), "secret")
			}
		}
	}
}

func TestMissingOrWrongKeyWritesNothing(t *testing.T) {
	disk := newFilledDisk(t, firstKey)
	writeFile(t, disk, "/db/0-plain.sst", []byte("restored"))
	readOnly := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		require.Equal(t, errorfs.OpIsRead, op.Kind.ReadOrWrite(), op.Path)
		return nil
	}))
	_, _, err := EncryptDirectories(makeConfig(readOnly, secondKey))
	require.ErrorIs(t, err, ErrWrongKey)
	require.ErrorContains(t, err, firstKey.GetID().String())
	require.False(t, pebble.IsCorruptionError(err))
	_, err = CheckKeys(makeConfig(readOnly))
	require.ErrorIs(t, err, ErrWrongKey)
	require.NoError(t, disk.Remove("/db/"+completeMarkerName))
	_, err = CheckKeys(makeConfig(readOnly))
	require.ErrorContains(t, err, "MANIFEST-3")
}

// A manifest, a log and a table can all have an object key at the offset of the header's second copy.
func TestPlainFileWithTheBytesOfAHeaderStaysPlain(t *testing.T) {
	for name, forged := range map[string][]byte{
		"unknown key":       generateHeader(secondKey).encodeSectors(),
		"ID of a given key": append(generateHeader(firstKey).encodeSectors()[:headerBytes], bytes.Repeat([]byte("row"), sectorBytes)...),
	} {
		disk, expected := newDisk(t), append(bytes.Repeat([]byte("k"), sectorBytes), forged...)
		paths := []string{"/db/MANIFEST-1", "/db/2.log", "/db/3.sst"}
		for _, path := range paths {
			writeFile(t, disk, path, expected)
		}
		for _, keys := range [][]Key{nil, {firstKey}} {
			encryptedDirectories, err := CheckKeys(makeConfig(disk, keys...))
			require.NoError(t, err, name)
			require.Empty(t, encryptedDirectories, name)
			require.Equal(t, expected, readFile(t, NewReader(disk, keys), paths[1]), name)
		}
		fileSystem := encryptDisk(t, disk, firstKey)
		for _, path := range paths {
			require.Equal(t, expected, readFile(t, fileSystem, path), name)
			require.NotContains(t, string(readFile(t, disk, path)), "kkkkkkkk", name)
		}
	}
}

func TestPebbleRefusesAMarkedDirectory(t *testing.T) {
	disk := newDisk(t)
	fileSystem := encryptDisk(t, disk, firstKey)
	require.NoError(t, openDatabase(t, fileSystem).Close())
	names, err := fileSystem.List(testDirectory)
	require.NoError(t, err)
	require.NoError(t, fileSystem.MkdirAll("/linked", 0o700))
	require.NoError(t, fileSystem.Link("/db/"+names[0], "/linked/"+names[0]))
	for _, directory := range []string{testDirectory, "/linked"} {
		_, err = pebble.Open(directory, &pebble.Options{FS: disk})
		require.ErrorContains(t, err, "needs-metadata-key-file")
		require.False(t, pebble.IsCorruptionError(err))
	}
}

func TestFileThatCannotBeRewrittenStaysReadableAndIsCounted(t *testing.T) {
	faults := map[string]struct {
		kind          errorfs.OpKind
		path          string
		err           error
		expectedCount int
	}{
		"bad sector":  {errorfs.OpFileReadAt, "/db/1.log", syscall.EIO, 1},
		"full volume": {errorfs.OpFileWrite, "/db/" + temporaryName, syscall.ENOSPC, 3},
	}
	for name, fault := range faults {
		for _, earlierKeys := range [][]Key{nil, {firstKey}} {
			disk := newFilledDisk(t, earlierKeys...)
			toggle := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == fault.kind && op.Path == fault.path {
					return fault.err
				}
				return nil
			})}
			toggle.On()
			fileSystem, outdatedCount, err := EncryptDirectories(makeConfig(errorfs.Wrap(disk, toggle), secondKey, firstKey))
			require.NoError(t, err, name)
			require.Equal(t, fault.expectedCount, outdatedCount, name)
			toggle.Off()
			requireTestFiles(t, fileSystem)
			encryptDisk(t, disk, secondKey, firstKey)
			requireTestFiles(t, encryptDisk(t, disk, secondKey))
		}
	}
}

func TestDirectoryThatCannotBeListedOrChangedIsCounted(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpList, errorfs.OpCreate, errorfs.OpOpenDir} {
		disk := newFilledDisk(t)
		fileSystem, outdatedCount, err := EncryptDirectories(makeConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind && strings.HasPrefix(op.Path, "/db/snapshots") {
				return syscall.EIO
			}
			return nil
		})), firstKey))
		require.NoError(t, err)
		require.Equal(t, 1, outdatedCount)
		require.NotContains(t, string(readFile(t, disk, "/db/2.sst")), "secret")
		requireTestFiles(t, fileSystem)
		requireTestFiles(t, encryptDisk(t, disk, firstKey))
	}
}

func TestLogWithoutAHeaderIsCorruptionBesideAPlainFile(t *testing.T) {
	disk := newFilledDisk(t, firstKey)
	stored := readFile(t, disk, "/db/1.log")
	clear(stored[:ContentOffset])
	writeFile(t, disk, "/db/1.log", stored)
	fileSystem, outdatedCount, err := EncryptDirectories(makeConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == "/db/snapshots/4.sst" {
			return syscall.EIO
		}
		return nil
	})), firstKey))
	require.NoError(t, err)
	require.Equal(t, 1, outdatedCount)
	_, err = fileSystem.Open("/db/1.log")
	require.True(t, pebble.IsCorruptionError(err), "error: %v", err)
}

func BenchmarkRewrite(b *testing.B) {
	const fileCount, fileBytes = 32, 8 << 20
	config := makeConfig(vfs.Default, firstKey, secondKey)
	config.Directories = []string{b.TempDir()}
	for index := range fileCount {
		writeFile(b, vfs.Default, fmt.Sprintf("%s/%d.sst", config.Directories[0], index), make([]byte, fileBytes))
	}
	b.SetBytes(fileCount * fileBytes)
	for b.Loop() {
		slices.Reverse(config.Keys)
		_, outdatedCount, err := EncryptDirectories(config)
		require.NoError(b, err)
		require.Zero(b, outdatedCount)
	}
}
