package chunkstore

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// duplicates are bodies with an indexed copy in /b, and another on oldDisk, which was in /a until an empty disk replaced it.
type duplicates struct {
	bodies  []Body
	oldDisk *disktest.FileSystem
	// corruptOldCopy and corruptNewCopy damage bodies[0].
	corruptOldCopy, corruptNewCopy func()
}

func (f *fixture) makeDuplicates(areSealed bool) (d duplicates) {
	d.bodies, _ = f.fillBothDisks()
	if areSealed {
		f.restart()
		waitForMaintenance()
	}
	oldPath, oldEntry := f.locate(d.bodies[0])
	d.oldDisk = f.bodyFiles.Clone()
	f.failFirstDisk(disk.ErrNotMounted)
	waitForMaintenance()
	require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, d.bodies...))
	f.bodyFiles.DeleteAll("/a")
	f.bodyFiles.SetInjector(nil)
	f.restart()
	waitForMaintenance()
	newPath, newEntry := f.locate(d.bodies[0])
	d.corruptOldCopy = func() { require.True(f.t, d.oldDisk.CorruptByte(oldPath, oldEntry.offset)) }
	d.corruptNewCopy = func() { require.True(f.t, f.bodyFiles.CorruptByte(newPath, newEntry.offset)) }
	return d
}

// delaySegments makes directory the last to be indexed, and passes each operation on to next, which may be nil.
func delaySegments(directory string, next disktest.Injector) disktest.Injector {
	return func(operation disktest.Operation, path string) error {
		if strings.HasPrefix(path, directory) && strings.HasSuffix(path, segmentSuffix) {
			time.Sleep(time.Millisecond)
		}
		if next == nil {
			return nil
		}
		return next(operation, path)
	}
}

// forEachAttachment runs test for each way in which the old disk is indexed. attach mounts it with injector.
func forEachAttachment(t *testing.T, test func(f *fixture, d duplicates, attach func(disktest.Injector))) {
	for name, detect := range map[string]func(*fixture){
		"running":      func(*fixture) {},
		"restart":      (*fixture).restart,
		"new metadata": func(f *fixture) { f.restartFrom(f.bodyFiles, vfs.NewCrashableMem()) },
		"before the join": func(f *fixture) {
			f.config.Node, f.config.Maps = 2, nil
			f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
			f.config.Maps = newTestMaps(testCluster)
			f.restart()
		},
	} {
		for _, slowDirectory := range []string{"/a", "/b", "/"} {
			for _, areSealed := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/slow %q/sealed %t", name, slowDirectory[1:], areSealed), func(t *testing.T) {
					runWithTwoDisks(t, func(f *fixture) {
						d := f.makeDuplicates(areSealed)
						test(f, d, func(injector disktest.Injector) {
							d.oldDisk.SetInjector(delaySegments(slowDirectory, injector))
							f.bodyFiles.SetInjector(delaySegments(slowDirectory, nil))
							f.bodyFiles.Mount("/a", d.oldDisk)
							detect(f)
							waitForMaintenance()
						})
					})
				})
			}
		}
	}
}

func TestDiskThatStaysOutOfServiceCostsNoCopyOfAHealthyDisk(t *testing.T) {
	failLateSyncs := func() disktest.Injector {
		syncCount := 0
		return func(operation disktest.Operation, path string) error {
			if operation == disktest.OpSync && strings.HasSuffix(path, segmentSuffix) {
				if syncCount++; syncCount > 1 {
					return syscall.EIO
				}
			}
			return nil
		}
	}
	forEachAttachment(t, func(f *fixture, d duplicates, attach func(disktest.Injector)) {
		attach(disktest.RefuseWrites("/a"))
		f.requireFirstDiskState(DiskFailed)
		f.requireStored(d.bodies...)
		f.bodyFiles.Mount("/a", disktest.New())
		waitForMaintenance()
		f.requireStored(d.bodies...)
	})
	runWithTwoDisks(t, func(f *fixture) {
		d := f.makeDuplicates(true)
		d.oldDisk.SetInjector(failLateSyncs())
		f.bodyFiles.Mount("/a", d.oldDisk)
		waitForMaintenance()
		f.requireFirstDiskState(DiskFailed)
		f.requireStored(d.bodies...)
	})
}

func TestIntactCopySurvivesACorruptOneOnAnotherDisk(t *testing.T) {
	for _, injector := range []disktest.Injector{nil, disktest.RefuseWrites("/a")} {
		for _, isOldCorrupt := range []bool{false, true} {
			t.Run(fmt.Sprintf("read-only %t/old is corrupt %t", injector != nil, isOldCorrupt), func(t *testing.T) {
				forEachAttachment(t, func(f *fixture, d duplicates, attach func(disktest.Injector)) {
					if isOldCorrupt {
						d.corruptOldCopy()
					} else {
						d.corruptNewCopy()
					}
					attach(injector)
					require.NoError(f.t, f.Verify(f.t.Context(), testSpace, d.bodies[0].Reference.ID))
					f.requireReadable(d.bodies...)
					if !f.hasBody(d.bodies[0]) {
						require.Positive(f.t, f.bodyLossCount.Load()+f.bulkLossCount.Load())
					}
					d.oldDisk.SetInjector(nil)
					time.Sleep(2 * quarantineRetryInterval)
					f.requireStored(d.bodies...)
					require.Zero(f.t, f.ListDisks()[0].QuarantinedCount+f.ListDisks()[1].QuarantinedCount)
					f.requireNoLeak()
				})
			})
		}
	}
}

func TestReadOnlyDiskServesInPlaceOfAnAbsentOneWithoutCostingItsCopies(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		d := f.makeDuplicates(true)
		f.bodyFiles.SetInjector(disktest.FailOperations("/b", disktest.OpInspect, disktest.OpRead))
		d.oldDisk.SetInjector(disktest.RefuseWrites("/a"))
		f.bodyFiles.Mount("/a", d.oldDisk)
		f.restart()
		f.requireReadable(d.bodies...)

		d.oldDisk.SetInjector(func(disktest.Operation, string) error { return syscall.EIO })
		f.requireUnreadable(d.bodies...)
		f.bodyFiles.SetInjector(nil)
		f.requireUnreadable(d.bodies[0])
		waitForMaintenance()
		f.requireReadable(d.bodies...)
		f.requireStored(d.bodies...)
	})
}

func TestRebuildKeepsTheIntactOneOfTwoCopiesInASegment(t *testing.T) {
	for corruptIndex := range 2 {
		runWithOneDisk(t, func(f *fixture) {
			f.bodyFiles.SetIgnoresPunches(true)
			body := f.makeBody(5000)
			var path string
			var entries [2]IndexEntry
			for index := range entries {
				require.NoError(f.t, f.Put(f.t.Context(), ClassClient, body))
				path, entries[index] = f.locate(body)
			}
			require.Equal(f.t, entries[0].segment, entries[1].segment)
			f.restart()
			waitForMaintenance()
			require.True(f.t, f.bodyFiles.CorruptByte(path, entries[corruptIndex].offset))
			f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
			f.requireStored(body)
		})
	}
}

func TestCorruptLinkCostsNoQuarantinedCopy(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		source := f.putBodies(1, 5000)[0]
		target, id := source, source.Reference.ID
		target.Space = linkedSpace
		require.NoError(f.t, f.Put(f.t.Context(), ClassClient, target))
		path, entry := f.locate(target)
		f.corrupt(source)
		f.setBadSector(path, entry.offset)
		f.restart()
		require.ErrorIs(f.t, f.Verify(f.t.Context(), linkedSpace, id), chunk.ErrUnreadable)
		require.NoError(f.t, f.Link(f.t.Context(), testSpace, linkedSpace, []chunk.ID{id}, func(*pebble.Batch, chunk.ID) error { return nil }))
		require.ErrorIs(f.t, f.Verify(f.t.Context(), linkedSpace, id), chunk.ErrUnreadable)
		waitForMaintenance()
		f.wrapBodyFiles = nil
		f.restart()
		f.requireReadable(target)
	})
}

func TestEachRestoreOfAnOpenSegmentIsNoticed(t *testing.T) {
	for _, isFirstReadOnly := range []bool{false, true} {
		runWithOneDisk(t, func(f *fixture) {
			oldest := f.putBodies(2, 5000)
			firstImage := f.bodyFiles.Clone()
			older := f.putBodies(2, 5000)
			secondImage := f.bodyFiles.Clone()
			newest := f.putBodies(2, 5000)
			if isFirstReadOnly {
				secondImage.SetInjector(disktest.RefuseWrites("/a"))
			}
			f.restartFrom(secondImage, f.metadataFiles)
			secondImage.SetInjector(nil)
			waitForMaintenance()
			f.requireStored(older...)
			f.requireAbsent(newest...)

			f.bulkLossCount.Store(0)
			f.restart()
			require.Zero(f.t, f.bulkLossCount.Load(), "an ordinary start checks the segment again")
			f.restartFrom(firstImage, f.metadataFiles)
			f.requireStored(oldest...)
			f.requireAbsent(older...)
			require.Positive(f.t, f.bulkLossCount.Load())
			f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
			f.requireStored(oldest...)
		})
	}
}

func TestBadSectorThatFailsAfterItsReaderHasLeftIsQuarantined(t *testing.T) {
	for readName, read := range map[string]func(context.Context, *fixture, []Body) error{
		"verify": func(ctx context.Context, f *fixture, bodies []Body) error {
			return f.Verify(ctx, testSpace, bodies[1].Reference.ID)
		},
		"merged": func(ctx context.Context, f *fixture, bodies []Body) error {
			_, errs := f.GetMany(ctx, ClassRepair, testSpace, listIDs(bodies))
			return errs[1]
		},
		"range": func(ctx context.Context, f *fixture, bodies []Body) error {
			_, err := f.GetRanges(ctx, ClassClient, testSpace, bodies[1].Reference.ID, []chunk.Range{{End: blockSize}})
			return err
		},
	} {
		for _, timing := range []struct{ delay, timeout time.Duration }{{hangTimeout + 2*time.Second, time.Hour}, {6 * time.Second, 5 * time.Second}} {
			t.Run(fmt.Sprint(readName, timing), func(t *testing.T) {
				runWithOneDisk(t, func(f *fixture) {
					bodies := f.putBodies(3, 5000)
					path, entry := f.locate(bodies[1])
					f.setSlowBadSector(path, entry.offset, timing.delay)
					f.restart()
					waitForMaintenance()
					ctx, cancel := context.WithTimeout(f.t.Context(), timing.timeout)
					defer cancel()
					require.Error(f.t, read(ctx, f, bodies))
					for endTime := time.Now().Add(time.Minute); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
						require.False(f.t, f.hasBody(bodies[1]) && !f.HasUnresolvedDamage() && !f.volumes[0].device.isStalled() && time.Until(endTime) < 55*time.Second)
					}
					f.requireFirstDiskState(DiskActive)
					f.requireAbsent(bodies[1])
					require.Positive(f.t, f.bodyLossCount.Load())
					f.requireReadable(bodies[0], bodies[2])
					require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, bodies[1]))
					f.requireStored(bodies...)
				})
			})
		}
	}
}

func TestSlowBadSectorInAnUnindexedBodyKeepsNoDiskOutOfService(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(3, 5000)
		path, entry := f.locate(bodies[1])
		f.setSlowBadSector(path, entry.offset, hangTimeout+2*time.Second)
		f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
		waitForMaintenance()
		f.requireFirstDiskState(DiskActive)
		f.requireStored(bodies[0], bodies[2])
		f.requireAbsent(bodies[1])
	})
}

func TestSlowBadSectorInAFooterHangsOneAuditOnly(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(3, 5000)
		path, entry := f.locate(bodies[2])
		f.restart()
		waitForMaintenance()
		f.setSlowBadSector(path, entry.getEnd(), hangTimeout+2*time.Second)
		f.restart()
		time.Sleep(2 * hangTimeout)
		for range 100 {
			f.requireFirstDiskState(DiskActive)
			time.Sleep(time.Second)
		}
	})
}

func TestHungDirectoryCallKeepsNoLockAfterClose(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies, others := f.fillBothDisks()
		release := f.hangFirstDisk(disktest.OpOpenWritable)
		defer release()
		waitForMaintenance()
		require.NoError(f.t, f.Close())
		require.NoError(f.t, f.config.Metadata.Close())
		require.NoError(f.t, f.open())
		f.requireFirstDiskState(DiskFailed)
		f.requireStored(others...)
		release()
		waitForMaintenance()
		f.requireStored(bodies...)
	})
}
