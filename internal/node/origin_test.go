package node

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/prerequisite"
)

func TestOriginFileDetectsEachRestoreFromFiles(t *testing.T) {
	for command, isCopy := range map[string]bool{
		"rm -r data && cp -a backup data":                                 true,
		"rm -r data && mv backup data":                                    true,
		"rm -r data && mkdir data && tar -C backup -c . | tar -C data -x": true,
		"cp -a backup/. data/":                                            true,
		"cmp -s backup/origin data/origin || cp -a backup/origin data/":   true,
		"cp -al data links && rm -r data && mv links data":                true,
		"chmod -R u+w data && touch data/origin && ln data/origin link":   false,
		"mv data renamed && ln -s renamed data":                           false,
		"rm data/origin":                                                  false,
		": > data/origin":                                                 false,
	} {
		t.Run(command, func(t *testing.T) {
			root := t.TempDir()
			_, err := readBirthTime(root)
			prerequisite.Require(t, "a temporary directory with birth times", err)
			runCommand := func(command string) {
				// Birth times have the resolution of the kernel's tick.
				output, err := exec.CommandContext(t.Context(), "sh", "-c", `cd "$0" && sleep 0.02 && `+command, root).CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			origin := originFile{vfs.Default, filepath.Join(root, "data"), readBirthTime}
			require.NoError(t, os.Mkdir(origin.directory, 0o700))
			require.NoError(t, origin.renew())
			runCommand("cp -a data backup")
			// The second renewal can reuse the first inode number.
			require.NoError(t, errors.Join(origin.renew(), origin.renew()))
			require.False(t, origin.isCopy())
			runCommand(command)
			require.Equal(t, isCopy, origin.isCopy())
			salvaged := originFile{vfs.Default, filepath.Join(root, "salvaged"), readBirthTime}
			runCommand("mkdir salvaged")
			_ = origin.passVerdict(salvaged) // It fails without a file.
			require.Equal(t, []bool{isCopy, origin.isOriginal()}, []bool{salvaged.isCopy(), salvaged.isOriginal()})
			require.NoError(t, origin.renew())
			require.False(t, origin.isCopy())
		})
	}
}

func TestOriginFileWithoutBirthTimesIsNoCopy(t *testing.T) {
	origin := originFile{vfs.NewMem(), "/", func(string) (time.Time, error) { return time.Unix(1, 0), nil }}
	require.NoError(t, origin.renew())
	origin.readBirthTime = func(string) (time.Time, error) { return time.Time{}, errors.ErrUnsupported }
	require.False(t, origin.isCopy())
	require.NoError(t, origin.renew())
	origin.readBirthTime = func(string) (time.Time, error) { return time.Unix(2, 0), nil }
	require.False(t, origin.isCopy())
}

func TestCopyWhoseRenewalFailsIsDetectedOnlyOnce(t *testing.T) {
	origin := originFile{vfs.NewMem(), "/", func(string) (time.Time, error) { return time.Unix(1, 0), nil }}
	require.NoError(t, origin.renew())
	origin.fileSystem = errorfs.Wrap(origin.fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			return errorfs.ErrInjected
		}
		return nil
	}))
	require.ErrorIs(t, origin.renew(), errorfs.ErrInjected)
	origin.readBirthTime = func(string) (time.Time, error) { return time.Unix(2, 0), nil }
	require.True(t, origin.isCopy(), "a failed renewal has deleted the file of an original")
	require.ErrorIs(t, origin.renew(), errorfs.ErrInjected)
	require.False(t, origin.isCopy())
}

// The original must be complete too, or the copy of a crashed node would go unnoticed.
func TestPowerLossAtEachStepOfARenewalLeavesACompleteOriginFile(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	require.NoError(t, errors.Join(disk.MkdirAll("/data", 0o700), metastore.SyncDirectory(disk, "/")))
	origin := originFile{disk, "/data", func(string) (time.Time, error) { return time.Unix(1, 0), nil }}
	require.NoError(t, origin.renew())
	var images []*vfs.MemFS
	captureImages := func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 50, 50, 100} {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	}
	origin.fileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(captureImages))
	require.NoError(t, errors.Join(origin.renew(), captureImages(errorfs.Op{})))
	for _, image := range images {
		require.False(t, originFile{image, "/data", origin.readBirthTime}.isCopy())
		require.True(t, originFile{image, "/data", func(string) (time.Time, error) { return time.Unix(2, 0), nil }}.isCopy())
	}
}
