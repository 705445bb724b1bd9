package chunkstore

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// splitBodies returns every interval-th body, and the others.
func splitBodies(bodies []Body, interval int) (selected, others []Body) {
	for index, body := range bodies {
		if index%interval == 0 {
			selected = append(selected, body)
		} else {
			others = append(others, body)
		}
	}
	return selected, others
}

func (f *fixture) sealSegments() {
	synctest.Wait()
	for _, v := range f.volumes {
		v.retireIdleWriters(func(*segment) bool { return true })
	}
	waitForMaintenance()
}

func (f *fixture) getCounter(name string) int {
	families, err := f.config.Registerer.(*prometheus.Registry).Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == "kavrel_chunkstore_"+name {
			return int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	require.FailNow(f.t, "no counter is named "+name)
	return 0
}

func (f *fixture) getCompactedBytes() int { return f.getCounter("compacted_bytes_total") }

func TestSurvivorsOfSparseSegmentsKeepLittleMoreThanTheirBlocks(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		f.bodyFiles.SetCapacity(1 << 30)
		f.restart()
		survivors, deleted := splitBodies(f.putBodies(4000, 1000), 20)
		f.deleteBodies(deleted...)
		time.Sleep(3 * writerIdleTimeout)
		// The open segment that took the survivors is preallocated.
		require.LessOrEqual(f.t, f.getUsedBytes(), int64(len(survivors)*blockSize+maxIdleUnusedBytes))
		require.Equal(f.t, len(survivors)*1000, f.getCompactedBytes())
		f.crash()
		f.requireStored(survivors...)
		f.requireAbsent(deleted...)
		f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
		f.requireStored(survivors...)
		f.requireAbsent(deleted...)
		f.requireNoLeak()
	})
}

func TestCompactionWaitsForSpaceInTheMetadataAndForItsTurn(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		var hasSpace atomic.Bool
		f.config.LacksMetadataSpace = func() bool { return !hasSpace.Load() }
		turn := make(chan struct{})
		f.config.PaceMove = func(_ context.Context, _ Class, byteCount, bodyCount int64, move func() error) error {
			assert.True(f.t, hasSpace.Load())
			assert.Equal(f.t, []int64{2 * 20 * 100, 20}, []int64{byteCount, bodyCount})
			<-turn
			return move()
		}
		f.restart()
		survivors, deleted := splitBodies(f.putBodies(40, 100), 2)
		f.sealSegments()
		f.deleteBodies(deleted...)
		waitForMaintenance()
		require.Zero(f.t, f.getCompactedBytes())
		hasSpace.Store(true)
		waitForMaintenance()
		assert.Zero(f.t, f.getCompactedBytes())
		close(turn)
		waitForMaintenance()
		require.Equal(f.t, len(survivors)*100, f.getCompactedBytes())
	})
}

func TestLostHolesArePunchedAgainWithoutMovingBodies(t *testing.T) {
	for name, hasFooter := range map[string]bool{"with a footer": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				bodies := f.putBodies(8, 10*blockSize)
				shared := []Body{f.makeBody(blockSize), f.makeBody(0), f.makeBody(blockSize), f.makeBody(blockSize)}
				require.NoError(f.t, f.Put(f.t.Context(), ClassClient, shared...))
				f.sealSegments()
				quarantined := bodies[7]
				f.corrupt(quarantined)
				require.ErrorIs(f.t, f.Verify(f.t.Context(), testSpace, quarantined.Reference.ID), chunk.ErrCorrupt)
				path, _ := f.locate(quarantined)
				if !hasFooter {
					_, last := f.locate(shared[3])
					require.True(f.t, f.bodyFiles.CorruptByte(path, last.getEnd()))
				}
				usedBytes := f.getUsedBytes()
				deleted := []Body{bodies[0], bodies[4], shared[0], shared[3]}
				f.deleteBodies(deleted...)
				waitForMaintenance()
				expectedBytes := usedBytes - (2*11+2)*blockSize
				require.Equal(f.t, expectedBytes, f.getUsedBytes(), "the headers of the two deleted records are freed too")

				require.True(f.t, f.bodyFiles.FillHoles(path))
				f.restart()
				waitForMaintenance()
				require.Equal(f.t, expectedBytes, f.getUsedBytes())
				require.Zero(f.t, f.getCompactedBytes())
				f.corrupt(quarantined)
				require.NoError(f.t, f.Verify(f.t.Context(), testSpace, quarantined.Reference.ID))
				f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
				f.requireStored(slices.Concat(bodies[1:4], bodies[5:], shared[1:3])...)
				f.requireAbsent(deleted...)
			})
		})
	}
}

func TestAuditKeepsABodyWhoseIndexRowWasLost(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(4, 10_000)
		f.sealSegments()
		require.NoError(f.t, f.config.Metadata.Delete(tableIndex.makeBodyKey(bodyKey{testSpace, bodies[0].Reference.ID}), pebble.Sync))
		f.deleteBodies(bodies[1])
		waitForMaintenance()
		f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
		f.requireStored(bodies[0], bodies[2], bodies[3])
	})
}

func TestLargeBodiesMoveOnlyOnAVolumeWithoutHoles(t *testing.T) {
	const bodySize = 25 * blockSize
	for _, hasHoles := range []bool{true, false} {
		runWithOneDisk(t, func(f *fixture) {
			f.bodyFiles.SetIgnoresPunches(!hasHoles)
			survivors, deleted := splitBodies(f.putBodies(9, bodySize), 9)
			f.sealSegments()
			f.deleteBodies(deleted...)
			waitForMaintenance()
			f.sealSegments()
			require.Less(f.t, f.getUsedBytes(), int64(bodySize+5*blockSize))
			require.Equal(f.t, hasHoles, f.getCompactedBytes() == 0)
			f.requireStored(survivors...)
		})
	}
}

func TestCrashAtEachOperationOfACompaction(t *testing.T) {
	type image struct {
		bodyFiles     *disktest.FileSystem
		metadataFiles *vfs.MemFS
	}
	runWithTwoDisks(t, func(f *fixture) {
		var bodies []Body
		for range 72 {
			bodies = append(bodies, f.putBodies(1, 100)...)
			synctest.Wait()
		}
		survivors, deleted := splitBodies(bodies, 3)
		f.sealSegments()
		f.deleteBodies(deleted...)
		require.NoError(f.t, f.config.Metadata.Sync())
		var mutex sync.Mutex
		var images []image
		f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation == disktest.OpWrite || operation == disktest.OpSync {
				images = append(images, image{f.bodyFiles.CrashClone(uint64(len(images)), 50), f.cloneSyncedMetadata()},
					image{f.bodyFiles.Clone(), f.cloneSyncedMetadata()}, image{f.bodyFiles.CrashClone(0, 0), f.metadataFiles.CrashClone(vfs.CrashCloneCfg{})})
			}
			return nil
		})
		waitForMaintenance()
		f.bodyFiles.SetInjector(nil)
		require.GreaterOrEqual(f.t, f.getCompactedBytes(), len(survivors)*100/2)
		for _, image := range images {
			f.restartFrom(image.bodyFiles, image.metadataFiles)
			f.requireStored(survivors...)
			waitForMaintenance()
			f.sealSegments()
			f.requireStored(survivors...)
			f.requireAbsent(deleted...)
			require.LessOrEqual(f.t, f.getUsedBytes(), int64(len(survivors)+2)*blockSize+2*minCompactionGain)
			require.Zero(f.t, f.bulkLossCount.Load()+f.bodyLossCount.Load())
		}
	})
}

func TestReadThatAMoveOvertakesReturnsTheNewCopy(t *testing.T) {
	for name, readBody := range map[string]func(*fixture, chunk.ID) (*buffer.Buffer, error){
		"Get": func(f *fixture, id chunk.ID) (*buffer.Buffer, error) {
			return f.Get(f.t.Context(), ClassClient, testSpace, id)
		},
		"GetRanges": func(f *fixture, id chunk.ID) (*buffer.Buffer, error) {
			parts, err := f.GetRanges(f.t.Context(), ClassClient, testSpace, id, []chunk.Range{{End: 100}})
			return append(parts, nil)[0], err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				body := f.putBodies(2, 100)[0]
				_, entry := f.locate(body)
				var isDelayed atomic.Bool
				f.bodyFiles.SetInjector(func(operation disktest.Operation, _ string) error {
					if operation == disktest.OpRead && !isDelayed.Swap(true) {
						time.Sleep(checkInterval)
					}
					return nil
				})
				var reader sync.WaitGroup
				reader.Go(func() {
					data, err := readBody(f, body.Reference.ID)
					if assert.NoError(f.t, err) {
						assert.NoError(f.t, body.Reference.Verify(data.Bytes()))
					}
				})
				synctest.Wait()
				require.NoError(f.t, f.moveBodies(f.t.Context(), []indexRow{{bodyKey{testSpace, body.Reference.ID}, entry}}))
				reader.Wait()
				require.Positive(f.t, f.getCounter("punched_bytes_total"))
			})
		})
	}
}
