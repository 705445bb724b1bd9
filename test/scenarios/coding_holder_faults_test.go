package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) getMemberKey(id chunk.ID) (key string) {
	require.NoError(f.t, shard.ReadStripes(f.waitForLeader(onlyShard).GetNode().Metadata, onlyShard, func(r shard.StripeReader) { key = r.GetMember(id).Key }))
	return key
}

// The recovered state has stripes whose fragments were deleted after their live members had moved to other stripes.
func TestRecoveryFromBeforeARecodingKeepsTheMovedMembers(t *testing.T) {
	runSmallCodingScenario(t, 7, func(t *testing.T, f *fixture) {
		f.putCodedObjects(9, 8<<10)
		for _, stripe := range f.listStripes() {
			for _, fragment := range stripe.Fragments[1:3] {
				f.deleteObject(f.GetMachine(0), f.getMemberKey(fragment.Member))
			}
		}
		require.NoError(t, f.WaitHealed(healTimeout))
		_, survivor, _ := f.getShardMachines()
		others, image := excludeMachines(f.listVoters(onlyShard), survivor), survivor.CaptureImage()
		require.Len(t, f.listStripes(), 3)
		f.waitUntil("one stripe remains", codingTimeout, func() bool { return len(f.listStripes()) == 1 && f.countFragments() == 5 })
		for _, m := range others {
			m.WipeMetadata()
		}
		survivor.RestoreImage(simcluster.Disks{Metadata: image.Metadata})
		f.startMachines(append(others, survivor)...)
		time.Sleep(10 * time.Second)
		// No holder can store what it finds, so only the write-off's own search protects the objects.
		for _, m := range f.ListMachines() {
			failBodyOperations(m, disk.ErrNoSpace, disktest.OpWrite)
		}
		f.recoverLostMajority(survivor)
		time.Sleep(time.Minute)
		for key, body := range f.objects {
			if body != nil {
				_, err := simcluster.CallAdmin(t.Context(), survivor, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: key, IsDryRun: true})
				require.Error(t, err, "write-off of %q", key)
			}
		}
		resumption := adminapi.ShardsRequest{Shards: []uint32{0}}
		_, err := simcluster.CallAdmin(t.Context(), survivor, adminapi.ResumeOrphanDeletion, &resumption)
		require.ErrorContains(t, err, "may need fragments without a stripe")
		for _, m := range f.ListMachines() {
			m.SetInjector(nil)
		}
		f.requireStripesHealed()
		requireAdminCall(t, survivor, adminapi.ResumeOrphanDeletion, resumption)
		f.waitUntilNoGarbage()
		f.requireStripesHealed()
	})
}

func TestFailingHolderCausesLittleGarbageOnTheOthers(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		const stripeCount, slotCount = 10, 5
		f.putCodedObjects(3, 8<<10)
		holder := excludeMachines(f.listHolders(), f.listVoters(onlyShard)...)[0]
		failBodyOperations(holder, disk.ErrNoSpace, disktest.OpWrite)
		f.putCodedObject("next", stripeCount*3*8<<10)
		time.Sleep(4 * time.Minute)
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("coding_waits")))
		// The first attempt starts every stripe, and each later one a single stripe.
		require.Less(t, f.countFragments()-f.countExpectedFragments(), 2*stripeCount*slotCount)
		holder.SetInjector(nil)
		f.waitUntilCoded()
		f.requireStripesHealed()
	})
}

func TestStopCheckDoesNotCountAHolderWithAStalledDisk(t *testing.T) {
	runSmallCodingScenario(t, 8, func(t *testing.T, f *fixture) {
		f.putCodedObjects(3, objectSize)
		require.NoError(t, f.WaitHealed(healTimeout))
		holders, release := excludeMachines(f.listHolders(), f.listVoters(onlyShard)...), make(chan struct{})
		defer close(release)
		isStopSafe := func() bool {
			return requireAdminCall(t, holders[1], adminapi.CheckStop, adminapi.StopRequest{Nodes: []string{holders[1].Name}}).IsSafe
		}
		require.True(t, isStopSafe())
		holders[0].SetInjector(func(volume simcluster.Volume, _ disktest.Operation, _ string) error {
			if volume == simcluster.VolumeBodies {
				<-release
			}
			return nil
		})
		require.NoError(t, f.WaitForStatus(time.Minute, func(status *adminapi.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(row adminapi.NodeStatus) bool { return row.Name == holders[0].Name && row.Disks[0].IsStalled })
		}))
		require.False(t, isStopSafe())
		require.True(t, holders[0].GetNode().Bodies.IsUsable())
	})
}

func TestUnreleasedBytesIncludeCodedChunks(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		requireUnreleasedBytes := func(expected int64) {
			require.NoError(t, f.WaitHealed(healTimeout))
			require.Equal(t, expected, requireAdminCall(t, f.GetMachine(0), adminapi.GetStatus, adminapi.Empty{}).Usage.UnreleasedBytes)
		}
		f.putCodedObjects(3, 8<<10)
		requireUnreleasedBytes(0)
		f.deleteObject(f.GetMachine(0), formatKey(0))
		requireUnreleasedBytes(8 << 10)
	})
}

// Repair has used all the space that it may, no stripe loses all its members, and no fragment fits in a preallocated segment.
func TestDeletesFreeSpaceOnFullHolders(t *testing.T) {
	const objectCount, chunkSize, reserveBytes = 12, 1 << 20, 6 << 20
	config := simcluster.Config{NodeCount: 5, ChunkSize: chunkSize, ConfigureNode: func(_ *machine, config *node.Config) {
		// A stripe of 5 MiB does not fit in the default memory of a simulated node.
		config.Reserve, config.MemoryBytes = disk.Reserve{Bytes: reserveBytes}, 32<<20
	}}
	runCodingScenario(t, config, 5, "3+2", func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.SetCapacity(8 * reserveBytes)
		}
		f.putCodedObjects(objectCount, chunkSize)
		time.Sleep(closedEpochsDuration)
		for _, m := range f.ListMachines() {
			file, err := m.GetDisks().Bodies.Create("/other")
			require.NoError(t, err)
			require.NoError(t, file.Allocate(0, m.GetNode().Bodies.GetSpace().AvailableBytes+reserveBytes))
			require.NoError(t, file.Close())
		}
		for _, stripe := range f.listStripes() {
			for _, fragment := range stripe.Fragments[1:3] {
				f.deleteObject(f.GetMachine(0), f.getMemberKey(fragment.Member))
			}
		}
		fragmentCount := f.countFragments()
		f.waitUntil("half of the fragments are freed", 2*codingTimeout, func() bool { return f.countFragments() <= fragmentCount/2 })
		f.requireStripesHealed()
	})
}
