package chunkstore

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// selectBodies returns those of bodies that are in directory. There is at least one.
func (f *fixture) selectBodies(bodies []Body, directory string) []Body {
	selected := slices.DeleteFunc(slices.Clone(bodies), func(body Body) bool {
		path, _ := f.locate(body)
		return !strings.HasPrefix(path, directory)
	})
	require.NotEmpty(f.t, selected)
	return selected
}

// fillBothDisks returns the bodies that it stored in /a and in /b.
func (f *fixture) fillBothDisks() (first, second []Body) {
	bodies := f.putBodies(30, 100_000)
	waitForMaintenance()
	return f.selectBodies(bodies, "/a"), f.selectBodies(bodies, "/b")
}

// requireUnreadable requires that no way of reading bodies succeeds or claims that they are lost.
func (f *fixture) requireUnreadable(bodies ...Body) {
	f.t.Helper()
	_, errs := f.GetMany(f.t.Context(), ClassRepair, testSpace, listIDs(bodies))
	for _, id := range listIDs(bodies) {
		errs = append(errs, f.Verify(f.t.Context(), testSpace, id))
		require.True(f.t, f.MayHaveIntactCopy(f.t.Context(), testSpace, id))
	}
	for _, err := range errs {
		require.ErrorIs(f.t, err, chunk.ErrUnreadable)
		require.NotErrorIs(f.t, err, chunk.ErrCorrupt)
		require.False(f.t, IsAbsentOrCorrupt(err))
	}
}

func (f *fixture) requireFirstDiskState(expected DiskState) {
	f.t.Helper()
	require.Equal(f.t, expected, f.ListDisks()[0].State, f.ListDisks()[0].Error)
}

// hangFirstDisk blocks the operations in /a, or only those of kinds, until release is called.
func (f *fixture) hangFirstDisk(kinds ...disktest.Operation) (release func()) {
	released := make(chan struct{})
	f.bodyFiles.SetInjector(func(kind disktest.Operation, path string) error {
		if strings.HasPrefix(path, "/a") && (len(kinds) == 0 || slices.Contains(kinds, kind)) {
			<-released
		}
		return nil
	})
	return sync.OnceFunc(func() { close(released) })
}

func (f *fixture) failFirstDisk(err error) {
	f.bodyFiles.SetInjector(func(_ disktest.Operation, path string) error {
		if strings.HasPrefix(path, "/a") {
			return err
		}
		return nil
	})
}

func TestReadOnlyDiskServesItsBodiesAndReturnsWhenWritable(t *testing.T) {
	for name, detect := range map[string]func(*fixture){
		"running": func(*fixture) { waitForMaintenance() },
		"restart": (*fixture).restart,
		"new metadata": func(f *fixture) {
			f.config.Node++
			f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoDisks(t, func(f *fixture) {
				bodies, _ := f.fillBothDisks()
				f.bodyFiles.SetInjector(disktest.RefuseWrites("/a"))
				detect(f)
				f.requireFirstDiskState(DiskFailed)
				require.Positive(f.t, f.bulkLossCount.Load())
				f.requireAbsent(bodies...)
				f.requireReadable(bodies...)
				require.NoError(f.t, f.Verify(f.t.Context(), testSpace, bodies[0].Reference.ID))
				require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, bodies[0]))
				f.requireStored(bodies[0])

				f.bodyFiles.SetInjector(nil)
				waitForMaintenance()
				f.requireFirstDiskState(DiskActive)
				f.requireStored(bodies...)
				f.requireNoLeak()
			})
		})
	}
}

func TestDescriptorLimitIsNeitherAbsenceNorDamage(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(3, 5000)
		f.failFirstDisk(syscall.EMFILE)
		waitForMaintenance()
		require.Contains(f.t, f.ListDisks()[0].Error, syscall.EMFILE.Error())
		f.requireUnreadable(bodies...)
		f.bodyFiles.SetInjector(nil)
		f.requireStored(bodies...)
		require.Zero(f.t, f.bodyLossCount.Load()+f.bulkLossCount.Load())
		time.Sleep(statusLifetime)
		require.Empty(f.t, f.ListDisks()[0].Error)
	})
}

func TestBodiesOfAnUnreadableDiskAreNotLost(t *testing.T) {
	// Without a mount check, all files of an unmounted disk are absent.
	for _, cause := range []error{syscall.EIO, disk.ErrNotMounted, fs.ErrNotExist} {
		for name, detect := range map[string]func(*fixture){"running": func(*fixture) { waitForMaintenance() }, "restart": (*fixture).restart} {
			t.Run(cause.Error()+"/"+name, func(t *testing.T) {
				runWithTwoDisks(t, func(f *fixture) {
					bodies, others := f.fillBothDisks()
					f.failFirstDisk(cause)
					f.requireUnreadable(bodies[0])
					detect(f)
					f.requireFirstDiskState(DiskFailed)
					require.Positive(f.t, f.bulkLossCount.Load())
					f.requireAbsent(bodies...)
					f.requireUnreadable(bodies...)
					f.requireStored(append(others, f.putBodies(3, 5000)...)...)

					f.bodyFiles.SetInjector(nil)
					waitForMaintenance()
					f.requireFirstDiskState(DiskActive)
					f.requireStored(bodies...)
					f.requireNoLeak()
				})
			})
		}
	}
}

func TestBodiesOfAnUnmountedDiskAreAbsentOnceItIsReplaced(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies, _ := f.fillBothDisks()
		f.failFirstDisk(disk.ErrNotMounted)
		f.restart()
		f.bodyFiles.DeleteAll("/a")
		f.bodyFiles.SetInjector(nil)
		waitForMaintenance()
		f.requireFirstDiskState(DiskActive)
		for _, id := range listIDs(bodies) {
			require.False(f.t, f.MayHaveIntactCopy(f.t.Context(), testSpace, id))
		}
		f.requireNoLeak()
		require.Empty(f.t, f.catalog.listDisks(func(DiskID) bool { return true }))
	})
}

func TestNewMetadataAdoptsADiskThatIsMountedLate(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies, _ := f.fillBothDisks()
		f.failFirstDisk(disk.ErrNotMounted)
		f.config.Node++
		f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
		f.requireUnreadable(bodies...)
		f.close()
		f.bodyFiles.SetInjector(nil)
		require.NoError(f.t, f.open())
		f.requireStored(bodies...)
	})
}

// Otherwise a reader would receive the bad copy and request its verification without end.
func TestCopyThatCannotBeVerifiedIsNotServedFromAnOpenFile(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		body := f.putBodies(1, 5000)[0]
		f.requireStored(body)
		f.corrupt(body)
		f.bodyFiles.DeleteAll("/a")
		require.ErrorIs(f.t, f.Verify(f.t.Context(), testSpace, body.Reference.ID), chunk.ErrUnreadable)
		f.requireUnreadable(body)
	})
}

func TestLostLabelLosesNoBody(t *testing.T) {
	for _, detect := range []func(*fixture){func(*fixture) { waitForMaintenance() }, (*fixture).restart} {
		runWithTwoDisks(t, func(f *fixture) {
			bodies, _ := f.fillBothDisks()
			f.bodyFiles.DeleteAll("/a/" + labelName)
			detect(f)
			f.requireStored(bodies...)
			f.requireNoLeak()
		})
	}
}

func TestHungDiskIsAvoidedThenLeavesServiceAndReturns(t *testing.T) {
	for name, kinds := range map[string][]disktest.Operation{"all operations": nil, "syncs": {disktest.OpSync}} {
		t.Run(name, func(t *testing.T) {
			runWithTwoDisks(t, func(f *fixture) {
				bodies, others := f.fillBothDisks()
				release := f.hangFirstDisk(kinds...)
				defer release()
				var written []Body
				for range 100 {
					ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
					written = append(written, f.makeBody(20_000))
					require.NoError(f.t, f.Put(ctx, ClassClient, written[len(written)-1]))
					cancel()
				}
				f.requireFirstDiskState(DiskStalled)

				usedBytes := func() int64 { return f.ListDisks()[1].UsedBytes }
				waitForMaintenance()
				previousBytes := usedBytes()
				f.DeleteLater(testSpace, listIDs(others)...)
				waitForMaintenance()
				require.LessOrEqual(f.t, usedBytes(), previousBytes-int64(len(others))*100_000, "the other disk is maintained")

				time.Sleep(hangTimeout)
				f.requireFirstDiskState(DiskFailed)
				require.Positive(f.t, f.bulkLossCount.Load())
				f.requireAbsent(bodies...)
				f.requireUnreadable(bodies...)
				f.requireStored(written...)

				release()
				waitForMaintenance()
				f.requireFirstDiskState(DiskActive)
				f.crash()
				f.requireStored(slices.Concat(bodies, written)...)
				f.requireNoLeak()
			})
		})
	}
}

func TestOverloadedDiskStaysInService(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		body := f.putBodies(1, 5000)[0]
		f.requireStored(body)
		queue := make(chan struct{}, 1)
		f.bodyFiles.SetInjector(func(kind disktest.Operation, _ string) error {
			if kind == disktest.OpRead {
				queue <- struct{}{}
				time.Sleep(hangTimeout / 10)
				<-queue
			}
			return nil
		})
		for _, err := range async.Map(slices.Repeat([]Body{body}, 50), func(body Body) error {
			_, err := f.Get(f.t.Context(), ClassClient, testSpace, body.Reference.ID)
			return err
		}) {
			require.NoError(f.t, err)
		}
		f.bodyFiles.SetInjector(nil)
		waitForMaintenance()
		require.Zero(f.t, f.bulkLossCount.Load())
	})
}

func TestHungDiskBlocksNeitherReadersNorCloseNorOpen(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies, others := f.fillBothDisks()
		release := f.hangFirstDisk()
		defer release()
		others = append(others, f.putBodies(30, 100_000)...)
		ctx, cancel := context.WithTimeout(f.t.Context(), 2*checkInterval)
		defer cancel()
		_, err := f.Get(ctx, ClassClient, testSpace, bodies[0].Reference.ID)
		require.ErrorIs(f.t, err, context.DeadlineExceeded)

		startTime := time.Now()
		require.NoError(f.t, errors.Join(f.Close(), f.config.Metadata.Close()))
		require.LessOrEqual(f.t, time.Since(startTime), stallTimeout, "simulated time")
		require.NoError(f.t, f.open())
		f.requireFirstDiskState(DiskFailed)
		f.requireStored(others...)
		release()
		waitForMaintenance()
		f.requireStored(bodies...)
	})
}

func TestAbandonedReadKeepsItsBufferAndItsFile(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		file, err := f.volumes[0].device.openReadOnly(f.t.Context(), ClassClient, labelName)
		require.NoError(f.t, err)
		release := f.hangFirstDisk()
		defer release()
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		data := buffer.Get(blockSize)
		require.ErrorIs(f.t, file.readAt(ctx, ClassClient, 0, data), context.DeadlineExceeded)
		data.Release()
		file.release()
		synctest.Wait()
		require.NotPanics(f.t, func() { data.Retain().Release() }, "the buffer returned to its pool")
		require.Equal(f.t, 1, f.bodyFiles.GetOpenFileCount())
	})
}
