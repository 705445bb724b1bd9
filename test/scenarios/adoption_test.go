package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// putSealedObjects pauses the scrub, and stores objects whose segments on m have footers.
func (f *fixture) putSealedObjects(m *machine) {
	requireAdminCall(f.t, m, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0))})
	f.putObjects(m, 5)
	f.requireHealed()
	m.Stop()
	f.startMachines(m)
	time.Sleep(time.Minute)
}

func TestRebuildHashesTheBodiesThatItAdopts(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		_, _, target := f.getShardMachines()
		f.putSealedObjects(target)
		f.rotBody(target, f.objects[formatKey(0)])
		target.WipeMetadata()
		f.startMachines(target)
		f.requireHealed()
	})
}

func TestBodiesOfAReturnedDiskAreHashed(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		_, _, target := f.getShardMachines()
		f.putSealedObjects(target)
		f.rotBody(target, f.objects[formatKey(0)])
		image := target.CaptureImage()
		f.Network.Isolate(target.Name)
		target.WipeBodies()
		require.NoError(t, target.Start())
		time.Sleep(10 * time.Second)
		require.Empty(t, f.listBodies(target))
		target.Stop()
		target.RestoreImage(simcluster.Disks{Bodies: image.Bodies})
		f.Network.Heal()
		f.startMachines(target)
		f.requireHealed()
	})
}

func TestMoveHashesTheBodiesOfAnEarlierReplica(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, outgoing, target := f.getShardMachines()
		f.putSealedObjects(target)
		setDraining := func(m *machine, isSet bool) {
			requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: m.Name, IsSet: isSet})
		}
		// The suspension makes the target keep its bodies without a replica.
		require.NoError(t, leader.GetNode().Control.SetOrphanDeletion(t.Context(), onlyShard, true))
		setDraining(target, true)
		f.waitUntil("the shard has left", healTimeout, func() bool { return target.GetNode().Host.GetGroup(onlyShard) == nil })
		require.Len(t, f.listBodies(target), 5)
		f.rotBody(target, f.objects[formatKey(0)])
		setDraining(target, false)
		setDraining(outgoing, true)
		f.waitUntil("the shard has returned", healTimeout, func() bool { return outgoing.GetNode().Host.GetGroup(onlyShard) == nil })
		require.Zero(t, f.countBadCopies(target))
	})
}

func TestQuarantinedOrphanIsFreed(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		holder, content := f.waitForLeader(onlyShard), makeBody(objectSize)
		f.storeBody("orphan", content, holder)
		for path, offset := range f.findCopies(holder, content) {
			require.True(t, holder.GetDisks().Bodies.CorruptByte(path, offset))
		}
		bodies := holder.GetNode().Bodies
		require.ErrorIs(t, bodies.Verify(t.Context(), onlySpace, f.listBodies(holder)[0]), chunk.ErrCorrupt)
		f.closeOpenEpochs()
		f.waitUntil("the quarantine is empty", healTimeout, func() bool {
			chunks, err := bodies.ListQuarantinedChunks(1)
			return err == nil && len(chunks) == 0
		})
	})
}

func TestRemovalDoesNotCountUnverifiedBodies(t *testing.T) {
	for _, version := range []uint32{cluster.Version3, cluster.Version4} {
		limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = version }
		runScenario(t, simcluster.Config{ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
			holder, wiped, adopting := f.getShardMachines()
			f.putObjects(holder, 200)
			f.requireHealed()
			requireAdminCall(t, holder, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(1 << 10))})
			wiped.WipeBodies()
			holder.Kill()
			adopting.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
				if volume == simcluster.VolumeBodies && operation == disktest.OpRead {
					time.Sleep(200 * time.Millisecond)
				}
				return nil
			})
			batch := adopting.GetNode().Metadata.NewBatch()
			for _, id := range f.listBodies(adopting) {
				adopting.GetNode().Repair.RecordAdoptedBody(batch, onlySpace, id)
			}
			require.NoError(t, batch.Commit(nil))
			f.startMachines(wiped)
			time.Sleep(10 * time.Second)

			_, err := simcluster.CallAdmin(t.Context(), wiped, adminapi.RemoveNode, &adminapi.RemoveRequest{Node: holder.Name})
			require.ErrorContains(t, err, "may have their last copies")
		})
	}
}
