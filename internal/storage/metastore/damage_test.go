package metastore

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const (
	damagedDirectory = "metadata"
	historyRowCount  = 9
)

func makeDamageConfig(fileSystem vfs.FS) Config {
	return Config{FileSystem: fileSystem, Directory: damagedDirectory, MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
}

func listFileNames(t *testing.T, fileSystem vfs.FS) []string {
	names, err := fileSystem.List(damagedDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	return names
}

// writeHistory opens a database three times, and returns it open, with rows in tables and in its log. oldImage is its
// state before the last Open.
func writeHistory(t *testing.T, fileSystem vfs.FS, memory *vfs.MemFS) (store *Store, oldImage *vfs.MemFS) {
	for index := range int64(historyRowCount) {
		if index%3 == 0 {
			if store != nil {
				require.NoError(t, store.Close())
				oldImage = memory.CrashClone(vfs.CrashCloneCfg{})
			}
			var err error
			store, err = Open(makeDamageConfig(fileSystem))
			require.NoError(t, err)
		}
		require.NoError(t, store.Set(makeRowKey(index), nil, pebble.Sync))
		if index%3 != 2 {
			require.NoError(t, store.Flush())
		}
		synctest.Wait()
	}
	return store, oldImage
}

func writeClosedHistory(t *testing.T) (fileSystem, oldImage *vfs.MemFS) {
	fileSystem = vfs.NewCrashableMem()
	store, oldImage := writeHistory(t, fileSystem, fileSystem)
	require.NoError(t, store.Close())
	return fileSystem, oldImage
}

// countRows returns the number of rows of writeHistory, which must have no gap, or the first error of opening or reading.
func countRows(t *testing.T, fileSystem vfs.FS) (rowCount int64, err error) {
	store, err := Open(makeDamageConfig(fileSystem))
	if err != nil {
		return 0, err
	}
	defer func() { require.NoError(t, store.Close()) }()
	for index := range int64(historyRowCount) {
		isFound, err := GetRow(store, makeRowKey(index), nil)
		if err != nil && store.IsCorrupt() {
			return 0, errors.Join(ErrCorrupt, err)
		} else if err != nil {
			return 0, err
		}
		if isFound {
			require.Equal(t, rowCount, index, "row %d follows a gap", index)
			rowCount++
		}
	}
	return rowCount, nil
}

func requireAllRows(t *testing.T, fileSystem vfs.FS, description string) {
	rowCount, err := countRows(t, fileSystem)
	require.NoError(t, err, description)
	require.EqualValues(t, historyRowCount, rowCount, description)
}

func rewriteFile(t *testing.T, fileSystem vfs.FS, path string, change func([]byte) []byte) {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(change(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

// failReads returns getError's result for each read of a file's content.
func failReads(fileSystem vfs.FS, getError func(path string) error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt {
			return getError(operation.Path)
		}
		return nil
	}))
}

func failReadsOfFile(fileSystem vfs.FS, failedPath string, getError func() error) vfs.FS {
	return failReads(fileSystem, func(path string) error {
		if path == failedPath {
			return getError()
		}
		return nil
	})
}

func holdsRows(name string) bool {
	return strings.HasSuffix(name, tableSuffix) || strings.HasSuffix(name, logSuffix) || strings.HasPrefix(name, manifestPrefix)
}

func TestDamageToAnyFileKeepsAllRowsOrIsCorruption(t *testing.T) {
	rewrite := func(change func([]byte) []byte) func(*testing.T, vfs.FS, string) vfs.FS {
		return func(t *testing.T, fileSystem vfs.FS, path string) vfs.FS {
			rewriteFile(t, fileSystem, path, change)
			return fileSystem
		}
	}
	for kind, damage := range map[string]func(*testing.T, vfs.FS, string) vfs.FS{
		"deleted": func(t *testing.T, fileSystem vfs.FS, path string) vfs.FS {
			require.NoError(t, fileSystem.Remove(path))
			return fileSystem
		},
		"emptied":   rewrite(func([]byte) []byte { return nil }),
		"truncated": rewrite(func(content []byte) []byte { return content[:len(content)/2] }),
		"zeroed":    rewrite(func(content []byte) []byte { return make([]byte, len(content)) }),
		"changed comparer": rewrite(func(content []byte) []byte {
			return []byte(strings.ReplaceAll(string(content), "BytewiseComparator", "bytewiseComparator"))
		}),
		"bad sector": func(_ *testing.T, fileSystem vfs.FS, path string) vfs.FS {
			return failReadsOfFile(fileSystem, path, func() error { return syscall.EIO })
		},
		"bad inode": func(_ *testing.T, fileSystem vfs.FS, path string) vfs.FS {
			return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Path == path && (operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpStat) {
					return syscall.EIO
				}
				return nil
			}))
		},
	} {
		t.Run(kind, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				image, _ := writeClosedHistory(t)
				for _, name := range listFileNames(t, image) {
					fileSystem := damage(t, image.CrashClone(vfs.CrashCloneCfg{}), image.PathJoin(damagedDirectory, name))
					switch rowCount, err := countRows(t, fileSystem); {
					case err != nil:
						require.ErrorIs(t, err, ErrCorrupt, name)
						require.True(t, holdsRows(name), "%s: %v", name, err)
					case strings.HasSuffix(name, logSuffix) && !strings.HasPrefix(kind, "bad") && kind != "deleted":
						// The end of the newest log resembles an unfinished write. The start-up check handles that rollback.
						require.GreaterOrEqual(t, rowCount, int64(historyRowCount-1), name)
					default:
						require.EqualValues(t, historyRowCount, rowCount, name)
					}
				}
			})
		})
	}
}

func TestOutdatedManifestMarkerKeepsAllRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, oldImage := writeClosedHistory(t)
		findMarker := func(fileSystem vfs.FS) string {
			names := listFileNames(t, fileSystem)
			return fileSystem.PathJoin(damagedDirectory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, manifestMarkerPrefix) })])
		}
		require.NotEqual(t, findMarker(fileSystem), findMarker(oldImage))
		require.NoError(t, fileSystem.Rename(findMarker(fileSystem), findMarker(oldImage)))
		requireAllRows(t, fileSystem, "outdated marker")
	})
}

func TestLossOfAnyTwoFilesKeepsAllRowsOrIsCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image, _ := writeClosedHistory(t)
		names := listFileNames(t, image)
		for index, first := range names {
			for _, second := range names[:index] {
				fileSystem := image.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, errors.Join(fileSystem.Remove(damagedDirectory+"/"+first), fileSystem.Remove(damagedDirectory+"/"+second)))
				expectedCount := int64(historyRowCount)
				if strings.HasPrefix(first, logRecordPrefix) && strings.HasSuffix(second, logSuffix) {
					// Without the newest log and its record, the database is as it was at an earlier time.
					expectedCount--
				}
				if rowCount, err := countRows(t, fileSystem); err != nil {
					require.ErrorIs(t, err, ErrCorrupt, "%s and %s", first, second)
				} else {
					require.GreaterOrEqual(t, rowCount, expectedCount, "%s and %s", first, second)
				}
			}
		}
	})
}

func TestLossOfAllEmptyFilesIsCorruptionAndTheRowsAreSalvaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, _ := writeClosedHistory(t)
		for _, name := range listFileNames(t, fileSystem) {
			if !holdsRows(name) && !isOptionsName(name) {
				require.NoError(t, fileSystem.Remove(damagedDirectory+"/"+name))
			}
		}
		_, err := countRows(t, fileSystem)
		require.ErrorIs(t, err, ErrCorrupt)
		salvaged := vfs.NewMem()
		destination, err := Open(makeDamageConfig(salvaged))
		require.NoError(t, err)
		_, err = SalvageEarlierState(makeDamageConfig(fileSystem), destination)
		require.NoError(t, errors.Join(err, destination.Close()))
		requireAllRows(t, salvaged, "salvaged rows")
	})
}

func TestFileThatIsDeletedWhileOpenKeepsAllRowsOrIsCorruption(t *testing.T) {
	for index, fileCount := 0, 1; index < fileCount; index++ {
		synctest.Test(t, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			store, _ := writeHistory(t, fileSystem, fileSystem)
			names := listFileNames(t, fileSystem)
			name := names[min(index, len(names)-1)]
			fileCount = len(names)
			require.NoError(t, fileSystem.Remove(damagedDirectory+"/"+name))
			for range 3 {
				require.NoError(t, errors.Join(store.Set([]byte("z"), nil, pebble.Sync), store.Flush()))
			}
			verifyErr := verifyAllFiles(t, store)
			require.NoError(t, store.Close())
			if verifyErr == nil && !store.IsCorrupt() {
				requireAllRows(t, fileSystem, name)
			} else {
				require.True(t, holdsRows(name) && !strings.HasSuffix(name, logSuffix), "%s: %v", name, verifyErr)
				require.True(t, store.IsCorrupt() || errors.Is(verifyErr, ErrCorrupt), "%s: %v", name, verifyErr)
			}
		})
	}
}

func TestBadSectorIsFoundWhileOpen(t *testing.T) {
	for _, pattern := range []string{tableSuffix, manifestPrefix} {
		synctest.Test(t, func(t *testing.T) {
			var isBad atomic.Bool
			memory := vfs.NewCrashableMem()
			store, _ := writeHistory(t, failReads(memory, func(path string) error {
				if isBad.Load() && strings.Contains(path, pattern) {
					return syscall.EIO
				}
				return nil
			}), memory)
			defer store.Close()
			isBad.Store(true)
			require.ErrorIs(t, verifyAllFiles(t, store), ErrCorrupt, pattern)
		})
	}
}

func TestErrorThatIsNoDamageCostsNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image, _ := writeClosedHistory(t)
		check := func(description string, wrap func(vfs.FS) vfs.FS) {
			fileSystem := image.CrashClone(vfs.CrashCloneCfg{})
			if _, err := countRows(t, wrap(fileSystem)); err != nil {
				require.NotErrorIs(t, err, ErrCorrupt, description)
			}
			for _, salvage := range []func(Config, *Store) (*SalvageResult, error){Salvage, SalvageEarlierState} {
				destination, err := openStore(vfs.NewMem())
				require.NoError(t, err)
				if result, err := salvage(makeDamageConfig(wrap(fileSystem)), destination); err == nil {
					require.Empty(t, result.Unreadable, description)
				} else {
					require.NotErrorIs(t, err, ErrCorrupt, description)
				}
				require.NoError(t, destination.Close())
			}
			requireAllRows(t, fileSystem, description)
		}
		check("device outage", func(fileSystem vfs.FS) vfs.FS {
			return failReads(fileSystem, func(string) error { return syscall.EIO })
		})
		for _, name := range listFileNames(t, image) {
			path := damagedDirectory + "/" + name
			for _, failure := range []error{syscall.EACCES, syscall.ENOMEM, syscall.ESTALE, syscall.EIO} {
				check(fmt.Sprint(name, ": ", failure), func(fileSystem vfs.FS) vfs.FS {
					endTime := time.Now().Add(2 * time.Second)
					return failReadsOfFile(fileSystem, path, func() error {
						if time.Now().Before(endTime) {
							return failure
						}
						return nil
					})
				})
			}
		}
	})
}

func TestDeviceOutageIsNoCorruptionWhileOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDown atomic.Bool
		memory := vfs.NewCrashableMem()
		store, _ := writeHistory(t, failReads(memory, func(string) error {
			if isDown.Load() {
				return syscall.EIO
			}
			return nil
		}), memory)
		defer store.Close()
		isDown.Store(true)
		err := verifyAllFiles(t, store)
		require.ErrorIs(t, err, syscall.EIO)
		require.NotErrorIs(t, err, ErrCorrupt)
		isDown.Store(false)
		require.NoError(t, verifyAllFiles(t, store))
	})
}
