package chunkstore

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// runWithStreams has one disk without a write cache, whose seeks the scheduler has measured.
func runWithStreams(t *testing.T, test func(*fixture)) {
	runWithOneDisk(t, func(f *fixture) {
		f.bodyFiles.SetCapacity(1 << 40)
		f.bodyFiles.SetModel(newUncachedDisk())
		f.config.MetadataDeviceNumber = 1
		f.restart()
		f.putBodies(2, 300_000)
		test(f)
	})
}

// stageBodies stages count bodies in turn, and returns a function for each that waits for its sync.
func (f *fixture) stageBodies(count int) (bodies []Body, waits []func(context.Context) error) {
	for range count {
		body := f.makeBody(100_000)
		waitForSync, err := f.Stage(f.t.Context(), ClassRepair, body)
		require.NoError(f.t, err)
		bodies, waits = append(bodies, body), append(waits, waitForSync)
	}
	return bodies, waits
}

func TestStagedBodiesCountOnlyAfterTheirSharedSync(t *testing.T) {
	runWithStreams(t, func(f *fixture) {
		bodies, waits := f.stageBodies(20)
		require.False(f.t, slices.ContainsFunc(bodies, f.hasBody))
		for _, waitForSync := range waits {
			require.NoError(f.t, waitForSync(f.t.Context()))
		}
		f.requireStored(bodies...)
		f.restartFrom(f.bodyFiles.CrashClone(0, 0), f.cloneSyncedMetadata())
		f.requireStored(bodies...)
	})
}

func TestSlowStreamIsSyncedAfterItsMaximumDuration(t *testing.T) {
	runWithStreams(t, func(f *fixture) {
		first, _ := f.stageBodies(1)
		for startTime := time.Now(); time.Since(startTime) < maxStreamDuration+time.Second/10; time.Sleep(streamTimeout / 2) {
			f.stageBodies(1)
		}
		require.True(f.t, f.hasBody(first[0]))
	})
}

func TestPutDuringAStreamIsDurableWhenItReturns(t *testing.T) {
	runWithStreams(t, func(f *fixture) {
		for delay := time.Duration(0); delay < 2*streamTimeout; delay += streamPollInterval {
			f.stageBodies(1)
			time.Sleep(delay)
			staged, body := f.makeBody(100_000), f.makeBody(100_000)
			go func() { _, _ = f.Stage(f.t.Context(), ClassUrgentRepair, staged) }()
			require.NoError(f.t, f.Put(f.t.Context(), ClassRepair, body))
			require.True(f.t, f.hasBody(body))
		}
	})
}

func TestFaultDuringAStreamFailsItsStagedBodies(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture, path string){
		"failed sync": func(f *fixture, _ string) {
			f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
				if operation == disktest.OpSync {
					return syscall.EIO
				}
				return nil
			})
		},
		"removed file": func(f *fixture, path string) { require.NoError(f.t, f.bodyFiles.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStreams(t, func(f *fixture) {
				first, waits := f.stageBodies(1)
				require.NoError(f.t, waits[0](f.t.Context()))
				path, _ := f.locate(first[0])
				bodies, waits := f.stageBodies(3)
				injectFault(f, path)
				for _, waitForSync := range waits {
					require.Error(f.t, waitForSync(f.t.Context()))
				}
				require.False(f.t, slices.ContainsFunc(bodies, f.hasBody))
			})
		})
	}
}

func TestCrashAtEachOperationOfAStream(t *testing.T) {
	type image struct {
		bodyFiles     *disktest.FileSystem
		metadataFiles *vfs.MemFS
	}
	runWithStreams(t, func(f *fixture) {
		synced, waits := f.stageBodies(2)
		require.NoError(f.t, waits[1](f.t.Context()))
		var mutex sync.Mutex
		var images []image
		f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation == disktest.OpWrite || operation == disktest.OpSync {
				for _, percent := range []int{0, 70, 97, 100} {
					images = append(images, image{f.bodyFiles.CrashClone(uint64(len(images)), percent), f.cloneSyncedMetadata()})
				}
			}
			return nil
		})
		staged, waits := f.stageBodies(6)
		require.NoError(f.t, waits[5](f.t.Context()))
		f.bodyFiles.SetInjector(nil)
		require.GreaterOrEqual(f.t, len(images), 4*7)
		for _, image := range images {
			f.restartFrom(image.bodyFiles, image.metadataFiles)
			f.requireStored(synced...)
			for _, body := range staged {
				if f.hasBody(body) {
					f.requireStored(body)
				}
			}
			require.Zero(f.t, f.bulkLossCount.Load())
			f.requireNoLeak()
		}
	})
}

// With fewer than four disks, none can be kept for clients.
func TestNoStreamFillsTheCacheThatAClientSyncsThrough(t *testing.T) {
	runWithHardDisks(t, 3, newCachingDisk, func(l *diskLoad) {
		body := l.makeBody()
		_, err := l.Stage(l.t.Context(), ClassRepair, body)
		require.NoError(l.t, err)
		require.True(l.t, l.hasBody(body))
	})
}

// Concurrent calls of Stage and Put meet one fault of a disk at a random operation, and then a power loss.
func TestAcknowledgedBodiesSurviveAFaultAtAnyOperationOfAStream(t *testing.T) {
	for seed := range uint64(24) {
		runWithStore(t, []string{"/a", "/b"}[:1+seed%2], func(f *fixture) {
			f.bodyFiles.SetCapacity(1 << 40)
			f.bodyFiles.SetModel(newUncachedDisk())
			f.config.MetadataDeviceNumber = 1
			f.restart()
			acknowledged := f.putBodies(4, 300_000)
			random := rand.New(rand.NewPCG(seed, 0))
			var remainingCount, stagedCount atomic.Int64
			remainingCount.Store(4 + random.Int64N(20))
			f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
				if operation != disktest.OpWrite && operation != disktest.OpSync || remainingCount.Add(-1) != 0 {
					return nil
				}
				if seed/2%3 == 0 {
					time.Sleep(2 * hangTimeout)
				}
				return []error{nil, syscall.EIO, disk.ErrNoSpace}[seed/2%3]
			})
			var bodies []Body
			var calls sync.WaitGroup
			var mutex sync.Mutex
			for range 40 {
				time.Sleep(time.Duration(random.Int64N(int64(streamTimeout))))
				body, isStaged := f.makeBody(1+random.IntN(100_000)), random.IntN(8) > 0
				bodies = append(bodies, body)
				calls.Go(func() {
					call, err := f.Store.putBodies(f.t.Context(), putRequest{class: ClassRepair, bodies: []Body{body}, isStaged: isStaged})
					if err == nil && !f.hasBody(body) {
						stagedCount.Add(1)
					}
					if err == nil && call.waitForSync(f.t.Context()) == nil {
						mutex.Lock()
						defer mutex.Unlock()
						acknowledged = append(acknowledged, body)
					}
				})
			}
			calls.Wait()
			require.Positive(f.t, stagedCount.Load(), "seed %d has no stream", seed)
			require.LessOrEqual(f.t, remainingCount.Load(), int64(0), "seed %d has no fault", seed)
			counted := slices.DeleteFunc(slices.Clone(bodies), func(body Body) bool { return !f.hasBody(body) })
			bodyImage, metadataImage := f.bodyFiles.CrashClone(seed, 0), f.cloneSyncedMetadata()
			time.Sleep(2 * hangTimeout)
			for _, v := range f.volumes {
				queue := v.getWriteLoad(ClassRepair)
				require.False(f.t, queue.hasBackgroundWork || queue.unfinishedBytes != 0, "seed %d: %+v", seed, queue)
			}
			f.restartFrom(bodyImage, metadataImage)
			f.requireStored(slices.Concat(acknowledged, counted)...)
			f.requireNoLeak()
		})
	}
}
