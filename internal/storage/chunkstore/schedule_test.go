package chunkstore

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/iosched"
)

// recordingDisk keeps the accesses of its model.
type recordingDisk struct {
	disktest.Model
	mutex    sync.Mutex
	accesses []disktest.Access
}

func (d *recordingDisk) Serve(now time.Time, access disktest.Access) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.accesses = append(d.accesses, access)
	return d.Model.Serve(now, access)
}

// takeSizes returns and forgets the sizes of the accesses so far.
func (d *recordingDisk) takeSizes() map[disktest.Operation][]int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	sizes := map[disktest.Operation][]int64{}
	for _, access := range d.accesses {
		sizes[access.Operation] = append(sizes[access.Operation], access.Size)
	}
	d.accesses = nil
	return sizes
}

func runWithModel(t *testing.T, model disktest.Model, test func(*fixture, *recordingDisk)) {
	runWithOneDisk(t, func(f *fixture) {
		f.bodyFiles.SetCapacity(8 << 30)
		recorder := &recordingDisk{Model: model}
		f.bodyFiles.SetModel(recorder)
		f.restart()
		test(f, recorder)
	})
}

func TestBackgroundClassesShareSyncsInPriorityOrder(t *testing.T) {
	runWithModel(t, disktest.NewSeekingDisk(), func(f *fixture, recorder *recordingDisk) {
		var group sync.WaitGroup
		var bodies []Body
		var finishTimes [classCount]atomic.Int64
		for _, class := range []Class{ClassMove, ClassRepair, ClassUrgentRepair} {
			for range 100 {
				body := f.makeBody(160 << 10)
				bodies = append(bodies, body)
				group.Go(func() {
					assert.NoError(f.t, f.Put(f.t.Context(), class, body))
					finishTimes[class].Store(time.Now().UnixNano())
				})
			}
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		require.Less(f.t, finishTimes[ClassUrgentRepair].Load(), finishTimes[ClassMove].Load())
		require.Less(f.t, len(recorder.takeSizes()[disktest.OpSync]), 7)
		f.crash()
		f.requireStored(bodies...)
	})
}

func TestBackgroundTransfersAreSplitBesideClients(t *testing.T) {
	runWithModel(t, &disktest.SeekingDisk{SeekTime: 4 * time.Millisecond, BytesPerSecond: 200 << 20}, func(f *fixture, recorder *recordingDisk) {
		f.requireStored(f.putBodies(40, 5000)...)
		recorder.takeSizes()
		body := f.makeBody(4_000_000)
		require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, body))
		require.NoError(f.t, f.Verify(f.t.Context(), testSpace, body.Reference.ID))
		sizes := recorder.takeSizes()
		for _, operation := range []disktest.Operation{disktest.OpRead, disktest.OpWrite} {
			pieces := slices.DeleteFunc(sizes[operation], func(size int64) bool { return size <= blockSize })
			require.Greater(f.t, len(pieces), body.Data.Len()/iosched.MaxPieceSize+1)
		}
		require.Len(f.t, sizes[disktest.OpSync], 1)
	})
}

func TestSmallBatchTakesTwoDeviceWrites(t *testing.T) {
	runWithModel(t, disktest.NewSeekingDisk(), func(f *fixture, recorder *recordingDisk) {
		f.putBodies(200, 100_000)
		sizes := recorder.takeSizes()
		require.Less(f.t, len(sizes[disktest.OpWrite])+len(sizes[disktest.OpSync]), 450, "800 without the zeros")

		const largeSize = 1 << 20
		f.putBodies(5, largeSize)
		recorder.takeSizes()
		f.putBodies(5, largeSize)
		require.EqualValues(f.t, largeSize+blockSize, slices.Max(recorder.takeSizes()[disktest.OpWrite]), "no zeros follow a large batch")
	})
}

func TestDiskWithoutSeeksOrLimitsWritesNoZeros(t *testing.T) {
	runWithModel(t, &disktest.ParallelDisk{Latency: 200 * time.Microsecond, BytesPerSecond: 1 << 30}, func(f *fixture, recorder *recordingDisk) {
		const bodyCount, bodySize = 100, 25 * blockSize
		f.putBodies(bodyCount, bodySize)
		require.EqualValues(f.t, bodySize+blockSize, slices.Max(recorder.takeSizes()[disktest.OpWrite]))

		f.bodyFiles.SetRateLimits(disk.RateLimits{Write: disk.RateLimit{IOPS: 400}})
		time.Sleep(2 * checkInterval)
		f.putBodies(bodyCount, bodySize)
		sizes := recorder.takeSizes()
		require.Less(f.t, len(sizes[disktest.OpWrite])+len(sizes[disktest.OpSync]), 225, "400 without the zeros")
	})
}

func TestOnlyADiskWithoutSeeksGetsSeveralBackgroundWriters(t *testing.T) {
	for name, test := range map[string]struct {
		model         disktest.Model
		expectedCount int
	}{
		"hard disk":        {disktest.NewSeekingDisk(), 1},
		"solid-state disk": {&disktest.ParallelDisk{Latency: 100 * time.Microsecond, BytesPerSecond: 4 << 30}, writerCounts[backgroundQueue]},
	} {
		t.Run(name, func(t *testing.T) {
			runWithModel(t, test.model, func(f *fixture, _ *recordingDisk) {
				require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, f.makeBody(blockSize)))
				var group sync.WaitGroup
				var bodies []Body
				for range 6 {
					body := f.makeBody(3 << 20)
					bodies = append(bodies, body)
					group.Go(func() { assert.NoError(f.t, f.Put(f.t.Context(), ClassRepair, body)) })
					synctest.Wait()
				}
				group.Wait()
				require.Len(f.t, f.bodyFiles.ListFiles(segmentSuffix), test.expectedCount)
				f.crash()
				f.requireStored(bodies...)
			})
		})
	}
}

func TestBackgroundBatchReplacesStoredAndRepeatedBodies(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(3, 100)
		for range 2 * maxEntriesPerBlock {
			bodies = append(bodies, f.makeBody(100))
		}
		require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, slices.Concat(bodies[:10], bodies)...))
		require.EqualValues(f.t, len(bodies), f.ListDisks()[0].BodyCount)
		f.requireStored(bodies...)
		f.requireNoLeak()
	})
}

func TestTornWriteOverZerosIsGarbage(t *testing.T) {
	runWithModel(t, disktest.NewSeekingDisk(), func(f *fixture, _ *recordingDisk) {
		var acknowledged []Body
		for f.volumes[0].getPrefilledBytes() < 30_000 {
			require.Less(f.t, len(acknowledged), 10)
			acknowledged = append(acknowledged, f.putBodies(1, 20_000)...)
		}
		var images []*disktest.FileSystem
		f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
			for seed := uint64(0); seed < 20 && operation == disktest.OpSync; seed++ {
				images = append(images, f.bodyFiles.CrashClone(seed, 70))
			}
			return nil
		})
		metadata := f.cloneSyncedMetadata()
		torn := f.putBodies(1, 20_000)[0]
		require.NotEmpty(f.t, images)
		for _, image := range images {
			var mutex sync.Mutex
			var laterImages []*disktest.FileSystem
			image.SetInjector(func(operation disktest.Operation, _ string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operation == disktest.OpSync {
					laterImages = append(laterImages, image.Clone())
				}
				return nil
			})
			f.restartFrom(image, metadata.CrashClone(vfs.CrashCloneCfg{}))
			f.requireStored(acknowledged...)
			f.requireNoLeak()
			// A loss of the metadata at any step of that recovery must not turn the torn write into a copy.
			image.SetInjector(nil)
			synctest.Wait()
			for _, later := range laterImages {
				if f.restartFrom(later, vfs.NewCrashableMem()); f.hasBody(torn) {
					f.requireStored(torn)
				}
			}
		}
	})
}

func (v *volume) getPrefilledBytes() (size int64) {
	synctest.Wait()
	for _, w := range v.queues[clientQueue].idleWriters {
		size += w.writtenEnd - w.end
	}
	return size
}

func TestClientBatchesGrowInsteadOfExceedingTheIOPSLimit(t *testing.T) {
	runWithModel(t, disktest.NewCappedDisk(), func(f *fixture, _ *recordingDisk) {
		var group sync.WaitGroup
		for range 5000 {
			body := f.makeBody(100)
			group.Go(func() { assert.NoError(f.t, f.Put(f.t.Context(), ClassClient, body)) })
			time.Sleep(2 * time.Millisecond)
		}
		group.Wait()
		estimates := f.volumes[0].device.admission.getEstimates()
		require.Positive(f.t, estimates.IOPSLimit)
		require.Less(f.t, estimates.PauseCount, int64(6), "one batch per body would cause 60 pauses")
	})
}

func TestLimitsThatAreDeclaredLaterPreventPauses(t *testing.T) {
	runWithModel(t, disktest.NewProfileDisk(), func(f *fixture, _ *recordingDisk) {
		limit := disk.RateLimit{IOPS: 400, BytesPerSecond: 200 << 20}
		f.bodyFiles.SetRateLimits(disk.RateLimits{Read: limit, Write: limit})
		time.Sleep(2 * checkInterval)
		for _, body := range f.putBodies(500, 100) {
			require.NoError(f.t, f.Verify(f.t.Context(), testSpace, body.Reference.ID))
		}
		require.Equal(f.t, iosched.Estimates{IOPSLimit: 400, BytesPerSecondLimit: 200 << 20}, f.volumes[0].device.admission.getEstimates())
	})
}
