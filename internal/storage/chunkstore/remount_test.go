package chunkstore

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// moveDisk has the effect of mounting the disk of one directory at another, which is empty.
func (f *fixture) moveDisk(source, destination string) {
	names, err := f.bodyFiles.List(source)
	require.NoError(f.t, err)
	require.NoError(f.t, f.bodyFiles.MakeDirectory(destination))
	for _, name := range names {
		require.NoError(f.t, f.bodyFiles.Rename(filepath.Join(source, name), filepath.Join(destination, name)))
	}
}

func TestExchangedDisksReturnToService(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies := slices.Concat(f.fillBothDisks())
		f.bodyFiles.SetInjector(func(disktest.Operation, string) error { return disk.ErrNotMounted })
		waitForMaintenance()
		f.bodyFiles.SetInjector(nil)
		f.moveDisk("/a", "/c")
		f.moveDisk("/b", "/a")
		f.moveDisk("/c", "/b")
		for _, id := range listIDs(bodies) {
			require.NotErrorIs(f.t, f.Verify(f.t.Context(), testSpace, id), chunk.ErrCorrupt)
		}
		waitForMaintenance()
		for _, status := range f.ListDisks() {
			require.Equal(f.t, DiskActive, status.State, status.Error)
		}
		f.requireStored(bodies...)
	})
}

func TestDiskReturnsInAnotherDirectoryWhileItsOwnStaysUnmounted(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies, _ := f.fillBothDisks()
		f.moveDisk("/b", "/d")
		f.moveDisk("/a", "/b")
		f.failFirstDisk(disk.ErrNotMounted)
		waitForMaintenance()
		require.Equal(f.t, DiskActive, f.ListDisks()[1].State, f.ListDisks()[1].Error)
		f.requireStored(bodies...)
	})
}

func TestDrainReturnsOnceTheDiskHasNoSegment(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies := slices.Concat(f.fillBothDisks())
		require.NoError(f.t, f.DrainDisk(f.t.Context(), "/a"))
		names, err := f.bodyFiles.List("/a")
		require.NoError(f.t, err)
		require.Equal(f.t, []string{labelName}, names)
		f.requireStored(bodies...)
	})
}

func TestDrainMovesEachBodyInItsTurn(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies, _ := f.fillBothDisks()
		var pacedCount int64
		f.config.PaceMove = func(_ context.Context, class Class, _, bodyCount int64, move func() error) error {
			if class == ClassMove {
				pacedCount += bodyCount
			}
			return move()
		}
		f.restart()
		require.NoError(f.t, f.DrainDisk(f.t.Context(), "/a"))
		require.EqualValues(f.t, len(bodies), pacedCount)
	})
}

func TestDrainFailsWhileAQuarantinedCopyIsUnreadable(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies, _ := f.fillBothDisks()
		path, entry := f.locate(bodies[0])
		f.setBadSector(path, entry.offset)
		f.restart()
		require.ErrorIs(f.t, f.Verify(f.t.Context(), testSpace, bodies[0].Reference.ID), chunk.ErrUnreadable)
		require.EqualValues(f.t, 1, f.ListDisks()[0].QuarantinedCount)
		require.ErrorIs(f.t, f.DrainDisk(f.t.Context(), "/a"), chunk.ErrUnreadable)

		f.wrapBodyFiles = nil
		f.restart()
		require.NoError(f.t, f.DrainDisk(f.t.Context(), "/a"))
		f.bodyFiles.DeleteAll("/a")
		f.requireStored(bodies...)
	})
}
