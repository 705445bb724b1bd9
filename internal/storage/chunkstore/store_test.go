package chunkstore

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(8) {
		runWithTwoDisks(t, func(f *fixture) {
			f.t.Logf("seed %d", seed)
			f.random = rand.New(rand.NewPCG(seed, 0))
			var live, deleted []Body
			for range 150 {
				switch choice := f.random.IntN(20); {
				case choice < 9 || len(live) == 0:
					var bodies []Body
					for range 1 + f.random.IntN(4) {
						bodies = append(bodies, f.makeBody(f.random.IntN(1<<f.random.IntN(20))))
					}
					require.NoError(f.t, f.Put(f.t.Context(), Class(choice%2), bodies...))
					live = append(live, bodies...)
				case choice < 14:
					index := f.random.IntN(len(live))
					f.deleteBodies(live[index])
					require.NoError(f.t, f.catalog.sync())
					deleted, live = append(deleted, live[index]), slices.Delete(live, index, index+1)
				case choice < 16:
					body := live[f.random.IntN(len(live))]
					require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, body, body))
				case choice < 18:
					time.Sleep(time.Duration(f.random.Int64N(int64(2 * checkInterval))))
				case choice < 19:
					f.crash()
				default:
					f.restart()
				}
			}
			f.requireStored(live...)
			results, errs := f.GetMany(f.t.Context(), ClassRepair, testSpace, listIDs(slices.Concat(live, deleted)))
			for index, data := range results {
				if index < len(live) {
					require.NoError(f.t, live[index].Reference.Verify(data.Bytes()))
				} else {
					require.Nil(f.t, data)
					require.True(f.t, IsAbsentOrCorrupt(errs[index]), errs[index])
				}
			}
			require.EqualValues(f.t, len(live), f.ListDisks()[0].BodyCount+f.ListDisks()[1].BodyCount)
			require.Zero(f.t, f.bulkLossCount.Load()+f.bodyLossCount.Load())
			f.requireNoLeak()
		})
	}
}

func TestCrashAtEachOperation(t *testing.T) {
	t.Run("several segments", func(t *testing.T) { crashAtEachOperation(t, 8, 300_000) })
	t.Run("prefilled zeros", func(t *testing.T) { crashAtEachOperation(t, 16, 20_000) })
}

func crashAtEachOperation(t *testing.T, bodyCount, bodySize int) {
	type image struct {
		bodyFiles     *disktest.FileSystem
		metadataFiles *vfs.MemFS
		acknowledged  map[chunk.ID]Body
	}
	runWithTwoDisks(t, func(f *fixture) {
		var mutex sync.Mutex
		var images []image
		var bodies []Body
		acknowledged := map[chunk.ID]Body{}
		// Only a disk that seeks or limits its IOPS is filled with zeros.
		f.bodyFiles.SetRateLimits(disk.RateLimits{Write: disk.RateLimit{IOPS: 1e6}})
		f.restart()
		// The injector holds the lock so that no other I/O starts between the two clones.
		f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation == disktest.OpWrite || operation == disktest.OpSync {
				for _, percent := range []int{0, 70, 100} {
					bodyFiles := f.bodyFiles.CrashClone(uint64(len(images)), percent)
					images = append(images, image{bodyFiles, f.cloneSyncedMetadata(), maps.Clone(acknowledged)})
				}
			}
			return nil
		})
		for index := range bodyCount {
			bodies = append(bodies, f.putBodies(1, bodySize)...)
			synctest.Wait()
			mutex.Lock()
			acknowledged[bodies[index].Reference.ID] = bodies[index]
			if index%2 == 1 {
				delete(acknowledged, bodies[index/2].Reference.ID)
			}
			mutex.Unlock()
			if index%2 == 1 {
				f.deleteBodies(bodies[index/2])
				time.Sleep(time.Second)
			}
		}
		require.NoError(f.t, f.DrainDisk(f.t.Context(), "/a"))
		waitForMaintenance()
		f.bodyFiles.SetInjector(nil)
		require.Greater(f.t, len(images), 100)
		for _, image := range images {
			f.restartFrom(image.bodyFiles, image.metadataFiles)
			for _, body := range bodies {
				if _, isAcknowledged := image.acknowledged[body.Reference.ID]; isAcknowledged || f.hasBody(body) {
					f.requireStored(body)
				}
			}
			require.Zero(f.t, f.bulkLossCount.Load())
			f.requireNoLeak()
		}
	})
}

func TestConcurrentPutsShareHeadersAndSyncs(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		var syncCount atomic.Int64
		f.bodyFiles.SetLatency(time.Millisecond)
		f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
			if operation == disktest.OpSync {
				syncCount.Add(1)
			}
			return nil
		})
		var group sync.WaitGroup
		var bodies []Body
		for range 200 {
			body := f.makeBody(4096)
			bodies = append(bodies, body)
			group.Go(func() { assert.NoError(f.t, f.Put(f.t.Context(), ClassClient, body)) })
		}
		group.Wait()
		require.Less(f.t, syncCount.Load(), int64(10))
		f.crash()
		waitForMaintenance()
		f.requireStored(bodies...)
		require.Less(f.t, f.getUsedBytes(), int64(220*4096))
		_, err := f.config.Registerer.(*prometheus.Registry).Gather()
		require.NoError(f.t, err)
	})
}

func TestPutReturnsWhenCancelledOnStalledDisk(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		f.bodyFiles.SetLatency(hangTimeout / 2)
		for range 5 {
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
			body := f.makeBody(100)
			require.ErrorIs(f.t, f.Put(ctx, ClassClient, body), context.DeadlineExceeded)
			body.Data.Release()
			cancel()
		}
		f.bodyFiles.SetLatency(0)
		time.Sleep(time.Minute)
		f.restart()
		require.EqualValues(f.t, writerCounts[clientQueue], f.ListDisks()[0].BodyCount)
	})
}

func TestFullDiskKeepsReserveAndRecovers(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		f.bodyFiles.SetCapacity(32 << 20)
		fill := func(class Class) (bodies []Body) {
			for {
				body := f.makeBody(100_000)
				if err := f.Put(f.t.Context(), class, body); err != nil {
					require.ErrorIs(f.t, err, ErrFull)
					return bodies
				}
				bodies = append(bodies, body)
			}
		}
		bodies := fill(ClassClient)
		// Sealing returns the preallocated tails.
		waitForMaintenance()
		bodies = append(bodies, fill(ClassClient)...)
		require.Greater(f.t, len(bodies), 285)
		require.NotEmpty(f.t, fill(ClassRepair))
		waitForMaintenance()
		require.Equal(f.t, DiskFull, f.ListDisks()[0].State)
		require.Greater(f.t, f.ListDisks()[0].FreeBytes, int64(512<<10))
		for index := 0; index < len(bodies); index += 2 {
			f.DeleteLater(testSpace, bodies[index].Reference.ID)
		}
		waitForMaintenance()
		require.Greater(f.t, len(fill(ClassClient)), 100)
		f.requireStored(bodies[1])
	})
}

func TestVerifyRacingReplacementKeepsGoodCopy(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		body := f.putBodies(2, 5000)[0]
		var hasRun atomic.Bool
		f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
			if operation == disktest.OpRead && !hasRun.Swap(true) {
				require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, body))
				waitForMaintenance()
			}
			return nil
		})
		require.NoError(f.t, f.Verify(f.t.Context(), testSpace, body.Reference.ID))
		require.Zero(f.t, f.bodyLossCount.Load())
	})
}

func TestDrainEmptiesDiskAndSurvivesRestart(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies := f.putBodies(40, 100_000)
		require.Positive(f.t, f.ListDisks()[0].BodyCount)
		require.NoError(f.t, f.DrainDisk(f.t.Context(), "/a/"))
		f.crash()
		bodies = append(bodies, f.putBodies(20, 100_000)...)
		require.Equal(f.t, DiskDraining, f.ListDisks()[0].State)
		require.ErrorIs(f.t, f.DrainDisk(f.t.Context(), "/b"), ErrNoDisk)
		f.bodyFiles.DeleteAll("/a")
		f.restart()
		f.requireStored(bodies...)
		require.Zero(f.t, f.bulkLossCount.Load())
	})
}

func TestCanceledDrainReturnsTheDiskToService(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		bodies := f.putBodies(40, 100_000)
		require.NoError(f.t, f.DrainDisk(f.t.Context(), "/a"))
		require.NoError(f.t, f.CancelDrain("/a"))
		require.ErrorIs(f.t, f.moveAllBodies(f.t.Context(), f.volumes[0]), errDrainCanceled)
		f.crash()
		require.Equal(f.t, DiskActive, f.ListDisks()[0].State)
		require.NoError(f.t, f.DrainDisk(f.t.Context(), "/b"))
		f.requireStored(bodies...)
	})
}

func TestQuarantinedChunksAreListedUntilDeleted(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		body := f.putBodies(2, 100)[0]
		f.corrupt(body)
		require.ErrorIs(f.t, f.Verify(f.t.Context(), body.Space, body.Reference.ID), chunk.ErrCorrupt)
		chunks, err := f.ListQuarantinedChunks(10)
		require.NoError(f.t, err)
		require.Equal(f.t, []chunk.ID{body.Reference.ID}, chunks[body.Space])
		require.NoError(f.t, f.DeleteNow(f.t.Context(), body.Space, chunks[body.Space]...))
		require.Zero(f.t, f.ListDisks()[0].QuarantinedCount)
	})
}

func TestOpenFilesAreBounded(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		f.requireStored(f.putSealedSegments(maxCachedFileCount + 20)...)
		waitForMaintenance()
		require.Equal(f.t, maxCachedFileCount, f.bodyFiles.GetOpenFileCount())
	})
}

func TestIndexIsRebuiltOnOperatingSystemFiles(t *testing.T) {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(1, 2))}
	f.config = Config{FileSystem: disk.OS{}, Directories: []string{t.TempDir() + "/x/y"}, Maps: newTestMaps(testCluster), Logger: slog.New(slog.DiscardHandler)}
	var bodies []Body
	for range 3 {
		metadata, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), Logger: f.config.Logger})
		require.NoError(t, err)
		f.config.Metadata = metadata
		f.config.Node++
		f.Store, err = Open(f.config)
		require.NoError(t, err)
		for _, size := range []int{0, 1, 4096, 1<<20 + 1} {
			bodies = append(bodies, f.putBodies(1, size)...)
		}
		f.requireStored(bodies...)
		require.NoError(t, f.Close())
		require.ErrorIs(t, f.Put(t.Context(), ClassClient, bodies[0]), ErrClosed)
		require.NoError(t, metadata.Close())
	}
}
