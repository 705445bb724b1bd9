package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// runSlowBackfill stores backfillChunkCount chunks, 32 in each second, on nodes that upload 2 MiB/s for repair.
func runSlowBackfill(t *testing.T, scenario func(t *testing.T, f *fixture)) {
	const chunkSize, chunksPerObject = 8 << 10, 32
	limitUpload := func(_ *machine, config *node.Config) { config.RepairBytesPerSecond = 2 << 20 }
	runScenario(t, simcluster.Config{ChunkSize: chunkSize, ConfigureNode: limitUpload}, func(t *testing.T, f *fixture) {
		for index := range backfillChunkCount / chunksPerObject {
			f.putObject(f.GetMachine(0), formatKey(index), chunksPerObject*chunkSize)
			time.Sleep(time.Second)
		}
		require.NoError(t, f.WaitHealed(time.Minute))
		scenario(t, f)
		f.requireHealed()
	})
}

const backfillChunkCount = 3072

// waitForSecondCopies waits until each chunk of the third machine is on first or on second.
func (f *fixture) waitForSecondCopies(first, second *machine) {
	chunkCount := len(f.listBodies(excludeMachines(f.ListMachines(), first, second)[0]))
	f.waitUntil("every chunk has a second copy", time.Minute, func() bool {
		ids := slices.SortedFunc(slices.Values(append(f.listBodies(first), f.listBodies(second)...)), chunk.ID.Compare)
		return len(slices.Compact(ids)) == chunkCount
	})
}

func TestChunksWithOneCopyAreFetchedFirst(t *testing.T) {
	runSlowBackfill(t, func(t *testing.T, f *fixture) {
		_, damaged, wiped := f.getShardMachines()
		// The stop would wait for recently used connections, and repair would run meanwhile.
		f.client.Close()
		// The newest chunks are the last in the order of the missing set.
		newest := f.listBodies(damaged)[backfillChunkCount*9/10:]
		require.NoError(t, damaged.GetNode().Bodies.DeleteNow(t.Context(), onlySpace, newest...))
		batch := damaged.GetNode().Metadata.NewBatch()
		damaged.GetNode().Repair.RecordLostBodies(batch)
		require.NoError(t, batch.Commit(nil))
		damaged.Stop()
		wiped.WipeBodies()
		f.startMachines(damaged, wiped)
		f.waitUntil("the wiped replica has its part of the newest chunks", time.Minute, func() bool {
			ids := f.listBodies(wiped)
			index, _ := slices.BinarySearchFunc(ids, newest[0], chunk.ID.Compare)
			return len(ids)-index > len(newest)/3
		})
		f.waitForSecondCopies(damaged, wiped)
		require.Less(t, len(f.listBodies(wiped)), backfillChunkCount/3)
	})
}

func TestReplicasDivideTheChunksThatHaveOneCopy(t *testing.T) {
	runSlowBackfill(t, func(t *testing.T, f *fixture) {
		_, first, second := f.getShardMachines()
		first.WipeBodies()
		second.WipeBodies()
		f.startMachines(first, second)
		f.waitForSecondCopies(first, second)
		// In the same order, both would have fetched nearly everything by now.
		require.Less(t, len(f.listBodies(first))+len(f.listBodies(second)), backfillChunkCount*3/2)
	})
}

func TestChunksWithOneCopyThatAreAppliedDuringAPassOvertakeTheOthers(t *testing.T) {
	runSlowBackfill(t, func(t *testing.T, f *fixture) {
		leader, lagging, other := f.getShardMachines()
		lagging.WipeBodies()
		for index := range 4 {
			f.putObject(leader, formatKey(backfillChunkCount+index), 8<<10)
			time.Sleep(time.Second)
		}
		other.WipeBodies()
		f.startMachines(lagging, other)
		f.waitForSecondCopies(lagging, other)
		require.Less(t, len(f.listBodies(lagging))+len(f.listBodies(other)), backfillChunkCount*3/2)
	})
}

func TestChunksThatLoseACopyDuringAPassOvertakeTheOthers(t *testing.T) {
	runSlowBackfill(t, func(t *testing.T, f *fixture) {
		_, damaged, wiped := f.getShardMachines()
		ids := f.listBodies(damaged)
		atRisk := ids[backfillChunkCount/2:]
		wiped.WipeBodies()
		reads := f.stallSegments(disktest.OpRead, excludeMachines(f.ListMachines(), wiped)...)
		f.startMachines(wiped)
		time.Sleep(2 * time.Second)
		require.NoError(t, damaged.GetNode().Bodies.DeleteNow(t.Context(), onlySpace, atRisk...))
		reads.release()
		f.waitUntil("a chunk with one copy is fetched", time.Minute, func() bool { return f.getMetric(wiped, "kavrel_repair_one_copy_bodies_total") > 0 })
		// A pass that left them to the next one would have fetched three quarters first.
		require.Less(t, len(f.listBodies(wiped)), backfillChunkCount*3/4)
		f.waitUntil("the periodic scan has found the deleted copies", 3*time.Minute, func() bool { return len(f.listBodies(damaged)) == backfillChunkCount })
	})
}

func TestLostBodyIsFetchedWithoutWaitingForATimer(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, _, target := f.getShardMachines()
		f.putObjects(leader, 5)
		f.requireHealed()
		for _, row := range f.listChunks(target) {
			f.rotBody(target, f.objects[row.Key])
			require.ErrorIs(t, target.GetNode().Bodies.Verify(t.Context(), onlySpace, row.ID), chunk.ErrCorrupt)
			f.waitUntil("the body is back", 100*time.Millisecond, func() bool { return slices.Contains(f.listBodies(target), row.ID) })
		}
	})
}

func TestIdleSourceTakesOverTheFetchesOfAHungOne(t *testing.T) {
	const keyCount = 300
	for index := range 2 {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			leader, follower, receiver := f.getShardMachines()
			f.putObjects(leader, keyCount)
			require.NoError(t, f.WaitHealed(time.Minute))
			// A reference that is applied after the restart would wait for its grace period, whatever the sources do.
			f.waitUntil("the receiver has applied every reference", time.Second, func() bool { return len(f.listChunks(receiver)) == keyCount })
			require.NoError(t, receiver.GetNode().Metadata.Sync())
			reads := f.stallSegments(disktest.OpRead, []*machine{leader, follower}[index])
			receiver.WipeBodies()
			f.startMachines(receiver)
			f.waitUntil("the hung source is asked", 5*time.Second, func() bool { return reads.waiterCount.Load() > 0 })
			f.waitUntil("the receiver has every body", time.Second, func() bool { return len(f.listBodies(receiver)) == keyCount })
		})
	}
}

func TestStallEndsWithTheFirstFetchedBody(t *testing.T) {
	runSlowBackfill(t, func(t *testing.T, f *fixture) {
		first, second, wiped := f.getShardMachines()
		first.Stop()
		second.Stop()
		wiped.WipeBodies()
		f.startMachines(wiped)
		getStallReason := func() string {
			return wiped.GetNode().Repair.GetBacklog(wiped.GetNode().Host.GetGroup(onlyShard)).StallReason
		}
		f.waitUntil("the backfill has stalled", time.Minute, func() bool { return getStallReason() != "" })
		f.startMachines(first, second)
		f.waitUntil("half of the bodies are fetched", time.Minute, func() bool { return len(f.listBodies(wiped)) > backfillChunkCount/2 })
		require.Less(t, len(f.listBodies(wiped)), backfillChunkCount)
		require.Empty(t, getStallReason())
	})
}
