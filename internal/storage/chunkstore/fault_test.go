package chunkstore

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

func TestBadCopyIsQuarantinedUntilReplaced(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		body := f.putBodies(1, 5000)[0]
		path, entry := f.locate(body)
		f.corrupt(body)
		require.ErrorIs(f.t, f.Verify(f.t.Context(), testSpace, body.Reference.ID), chunk.ErrCorrupt)
		require.ErrorIs(f.t, f.Verify(f.t.Context(), testSpace, body.Reference.ID), chunk.ErrCorrupt)
		f.requireAbsent(body)
		require.EqualValues(f.t, 1, f.bodyLossCount.Load())
		f.restart()
		waitForMaintenance()
		require.True(f.t, f.bodyFiles.CorruptByte(path, entry.offset+1), "the bad copy is still on disk")
		require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, body))
		waitForMaintenance()
		require.NotContains(f.t, f.bodyFiles.ListFiles(""), path)
		f.requireStored(body)
	})
}

func TestCopyReturnsAfterTransientReadErrors(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(2, 5000)
		f.bodyFiles.SetInjector(disktest.FailOperations("/a", disktest.OpRead))
		_, err := f.Get(f.t.Context(), ClassClient, testSpace, bodies[0].Reference.ID)
		require.ErrorIs(f.t, err, chunk.ErrUnreadable)
		f.requireUnreadable(bodies...)
		f.requireAbsent(bodies...)
		f.bodyFiles.SetInjector(nil)
		time.Sleep(2 * quarantineRetryInterval)
		f.requireStored(bodies...)
	})
}

func TestDamagedFilesLoseExactlyTheirBodies(t *testing.T) {
	// Each fault returns whether it destroyed the body at the given location.
	type location struct {
		path string
		end  int64
	}
	faults := map[string]func(files *disktest.FileSystem, target location) func(location) bool{
		"deleted": func(files *disktest.FileSystem, target location) func(location) bool {
			files.DeleteAll(target.path)
			return func(other location) bool { return other.path == target.path }
		},
		"truncated": func(files *disktest.FileSystem, target location) func(location) bool {
			files.TruncateFile(target.path, target.end-5000)
			return func(other location) bool { return other.path == target.path && other.end >= target.end }
		},
		"emptied": func(files *disktest.FileSystem, _ location) func(location) bool {
			files.DeleteAll("/a")
			return func(location) bool { return true }
		},
	}
	detections := map[string]func(*fixture){
		"restart": (*fixture).restart,
		"idle":    func(*fixture) { waitForMaintenance() },
		"write": func(f *fixture) {
			body := f.makeBody(100_000)
			err := f.Put(f.t.Context(), ClassClient, body)
			waitForMaintenance()
			if err == nil {
				require.NoError(f.t, f.Verify(f.t.Context(), testSpace, body.Reference.ID))
			}
		},
	}
	for faultName, applyFault := range faults {
		for detectionName, detect := range detections {
			for segmentName, targetIndex := range map[string]int{"sealed": 3, "open": 13} {
				t.Run(faultName+"/"+detectionName+"/"+segmentName, func(t *testing.T) {
					runWithOneDisk(t, func(f *fixture) {
						bodies := f.putBodies(15, 100_000)
						waitForMaintenance()
						f.requireStored(bodies...)
						var locations []location
						for _, body := range bodies {
							path, entry := f.locate(body)
							locations = append(locations, location{path, entry.getEnd()})
						}
						isDestroyed := applyFault(f.bodyFiles, locations[targetIndex])
						detect(f)
						for index, body := range bodies {
							require.Equal(f.t, !isDestroyed(locations[index]), f.hasBody(body), "body %d", index)
						}
						require.Positive(f.t, f.bulkLossCount.Swap(0))
						require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, bodies...))
						f.crash()
						f.requireStored(bodies...)
						f.requireNoLeak()
					})
				})
			}
		}
	}
}

func TestVerifyNoticesDeletedFileThatIsOpen(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		body := f.putBodies(1, 100)[0]
		f.requireStored(body)
		path, _ := f.locate(body)
		f.bodyFiles.DeleteAll(path)
		require.ErrorIs(f.t, f.Verify(f.t.Context(), testSpace, body.Reference.ID), chunk.ErrCorrupt)
	})
}

func TestOldBodyDiskLosesNewerBodies(t *testing.T) {
	for _, newerCount := range []int{1, 30} {
		runWithOneDisk(t, func(f *fixture) {
			older := f.putBodies(6, 100_000)
			image := f.bodyFiles.Clone()
			newer := f.putBodies(newerCount, 100_000)
			waitForMaintenance()
			f.restartFrom(image, f.metadataFiles)
			f.requireStored(older...)
			f.requireAbsent(newer...)
			require.Positive(f.t, f.bulkLossCount.Load())
		})
	}
}

func TestFailedSyncTakesDiskOutOfService(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		before := f.putBodies(20, 100_000)
		waitForMaintenance()
		lost := f.selectBodies(before, "/a")
		f.bodyFiles.SetInjector(disktest.FailOperations("/a", disktest.OpSync))
		after := f.putBodies(40, 100_000)
		waitForMaintenance()
		require.Equal(f.t, DiskFailed, f.ListDisks()[0].State)
		f.requireAbsent(lost...)
		require.Positive(f.t, f.bulkLossCount.Load())
		f.requireStored(after...)
		f.bodyFiles.SetInjector(disktest.FailOperations("/", disktest.OpSync))
		require.ErrorIs(f.t, f.Put(f.t.Context(), ClassClient, f.makeBody(1)), ErrNoDisk)
		require.False(f.t, f.IsUsable())
		waitForMaintenance()
		f.bodyFiles.SetInjector(nil)
		waitForMaintenance()
		require.False(f.t, f.IsUsable(), "a disk that failed a sync returned without a restart")
		f.restart()
		f.requireStored(slices.Concat(before, after)...)
	})
}

func TestDiskOwnership(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(25, 100_000)
		f.deleteBodies(bodies[0], bodies[24])
		f.restart()
		waitForMaintenance()
		f.close()
		f.metadataFiles, f.config.Node, f.config.NodeName = vfs.NewCrashableMem(), 2, "second"
		require.ErrorIs(f.t, f.open(), ErrForeignDisk)

		var readCount atomic.Int64
		f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
			if operation == disktest.OpRead {
				readCount.Add(1)
			}
			return nil
		})
		f.config.NodeName = "first"
		f.restart()
		require.Less(f.t, readCount.Load(), int64(12), "the index is rebuilt from footers")
		f.requireStored(bodies[1:24]...)
		f.requireAbsent(bodies[0], bodies[24])
		waitForMaintenance()
		readCount.Store(0)
		f.restart()
		require.EqualValues(f.t, 1, readCount.Load(), "an ordinary start reads only the label")
	})
}

func TestRecoveryReadsPastBadHeaderAndIgnoresEmbeddedSegment(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		metadata := f.cloneSyncedMetadata()
		deleted := f.putBodies(1, 100)[0]
		path, _ := f.locate(deleted)
		file, err := f.bodyFiles.Open(path)
		require.NoError(f.t, err)
		copied := buffer.Get(2 * blockSize)
		require.NoError(f.t, file.ReadAt(0, copied.Bytes()))
		require.NoError(f.t, file.Close())
		container := Body{Space: testSpace, Reference: chunk.NewReference(chunk.ID{1}, copied.Bytes()), Data: copied}
		require.NoError(f.t, f.Put(f.t.Context(), ClassClient, container))
		last := f.putBodies(1, 100)[0]
		f.deleteBodies(deleted)
		waitForMaintenance()
		path, entry := f.locate(container)
		require.True(f.t, f.bodyFiles.CorruptByte(path, entry.offset-1))
		f.restartFrom(f.bodyFiles.Clone(), metadata)
		f.requireStored(last)
		f.requireAbsent(deleted, container)
	})
}

func TestStartSurvivesTheLossOfASegmentThatItIsChecking(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(2, 5000)
		path, entry := f.locate(bodies[1])
		f.close()
		f.bodyFiles.TruncateFile(path, entry.offset)
		f.bodyFiles.SetInjector(func(operation disktest.Operation, readPath string) error {
			if operation == disktest.OpRead && readPath == path {
				f.bodyFiles.DeleteAll(path)
			}
			return nil
		})
		require.NoError(f.t, f.open())
		waitForMaintenance()
		f.requireAbsent(bodies[1])
	})
}

func TestNewIncarnationAdoptsAFullDisk(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(2, 5000)
		f.close()
		f.bodyFiles.SetCapacity(0)
		f.metadataFiles, f.config.Node = vfs.NewCrashableMem(), 2
		require.NoError(f.t, f.open())
		f.requireStored(bodies...)
		f.bodyFiles.SetCapacity(1 << 30)
		waitForMaintenance()
		f.requireStored(f.putBodies(1, 5000)...)
	})
}

func TestStartDefersTheCheckOfSealedSegments(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		const segmentCount, statTime = 8 * segmentsPerCheck, 10 * time.Millisecond
		f.bodyFiles.SetCapacity(2 * segmentCount * minAllocationSize)
		bodies := f.putSealedSegments(segmentCount)
		lost, kept := bodies[:20], bodies[20:]
		var lostPaths []string
		for _, body := range lost {
			path, _ := f.locate(body)
			lostPaths = append(lostPaths, path)
		}
		f.close()
		for _, path := range lostPaths {
			f.bodyFiles.DeleteAll(path)
		}
		f.delaySegmentOperations(statTime)
		startTime := time.Now()
		require.NoError(f.t, f.open())
		require.Less(f.t, time.Since(startTime), 2*segmentsPerCheck*statTime)
		f.requireStored(append(f.putBodies(1, 10), kept[0])...)
		for f.HasUnresolvedDamage() {
			require.Less(f.t, time.Since(startTime), time.Minute)
			time.Sleep(statTime)
		}
		f.requireAbsent(lost...)
		f.bodyFiles.SetInjector(nil)
		waitForMaintenance()
		f.requireStored(kept...)
	})
}

func TestUncheckedSegmentsCountAsUnresolvedDamage(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		const segmentCount = 2 * segmentsPerCheck
		f.bodyFiles.SetCapacity(4 * segmentCount * minAllocationSize)
		f.putSealedSegments(segmentCount)
		f.close()
		f.delaySegmentOperations(time.Millisecond)
		require.NoError(f.t, f.open())
		require.True(f.t, f.HasUnresolvedDamage())
		f.bodyFiles.SetInjector(nil)
		waitForMaintenance()
		require.False(f.t, f.HasUnresolvedDamage())
	})
}

func (f *fixture) delaySegmentOperations(delay time.Duration) {
	f.bodyFiles.SetInjector(func(_ disktest.Operation, path string) error {
		if strings.HasSuffix(path, segmentSuffix) {
			time.Sleep(delay)
		}
		return nil
	})
}
