package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const largeChunkSize = 256 << 10

func (f *fixture) countShards(m *machine) (count int) {
	for _, shard := range f.GetMap().Shards {
		if slices.Contains(shard.Nodes, m.GetNode().Endpoint.Node()) {
			count++
		}
	}
	return count
}

// waitForBalance lets the nodes notice a change of their disks, and waits for the moves that follow.
func (f *fixture) waitForBalance() {
	f.t.Helper()
	time.Sleep(30 * time.Second)
	require.NoError(f.t, f.WaitForStatus(healTimeout, func(status *adminapi.Status) bool { return status.IsHealed && status.Moves.IsIdle() }))
}

func (f *fixture) putLargeObjects(byteCount int) {
	f.t.Helper()
	for index := range byteCount / largeChunkSize {
		f.putObject(f.GetMachine(0), formatKey(index), largeChunkSize)
	}
}

func TestUnequalNodesTakeUploadsUntilNineTenthsOfTheirSpaceIsUsed(t *testing.T) {
	const size = 128 << 10
	runScenario(t, simcluster.Config{NodeCount: 6, ShardCount: 48, ChunkSize: size}, func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.SetCapacity([]int64{20 << 20, 80 << 20}[m.Index%2])
		}
		f.waitForBalance()
		usableBytes := requireAdminCall(t, f.GetMachine(0), adminapi.GetStatus, adminapi.Empty{}).Space.AvailableBytes
		for index := range int(usableBytes) * 9 / 10 / (3 * size) {
			f.putObject(f.GetMachine(0), formatKey(index), size)
			time.Sleep(100 * time.Millisecond)
		}
		f.waitForBalance()
		require.NoError(t, f.Verify(t.Context()))
	})
}

func TestReplicasLeaveANodeWhoseBodiesNoLongerFit(t *testing.T) {
	faults := map[string]func(*fixture, *machine){
		"failed disk": func(_ *fixture, m *machine) {
			setBodyInjector(m, disktest.RefuseWrites(simcluster.GetBodyDirectory(1)))
		},
		"foreign files": func(f *fixture, m *machine) {
			m.WipeBodies()
			bodies := m.GetDisks().Bodies
			bodies.SetCapacity(10 << 20)
			require.NoError(f.t, bodies.MakeDirectory("/other"))
			file, err := bodies.Create("/other/file")
			require.NoError(f.t, err)
			require.NoError(f.t, file.Allocate(0, 4<<20))
			require.NoError(f.t, file.Close())
			f.startMachines(m)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			config := simcluster.Config{NodeCount: 5, ShardCount: 20, ChunkSize: largeChunkSize, BodyDirectoryCount: 2}
			runScenario(t, config, func(t *testing.T, f *fixture) {
				for _, m := range f.ListMachines() {
					m.GetDisks().Bodies.SetDirectoryCapacity(10 << 20)
				}
				target := f.GetMachine(4)
				for index := 0; target.GetNode().Bodies.GetSpace().LiveBytes < 11<<20; index++ {
					f.putObject(f.GetMachine(0), formatKey(index), 64<<10)
				}
				injectFault(f, target)
				f.waitForBalance()
				require.Less(t, f.countShards(target), 12)
				require.NoError(t, f.Verify(t.Context()))
				f.requireObjects(target)
			})
		})
	}
}

func TestDrainsThatCannotFitAreRefused(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4, ChunkSize: largeChunkSize, BodyDirectoryCount: 2}, func(t *testing.T, f *fixture) {
		voters := f.listVoters(onlyShard)
		drained, spare := voters[0], excludeMachines(f.ListMachines(), voters...)[0]
		drained.GetDisks().Bodies.SetDirectoryCapacity(6 << 20)
		spare.GetDisks().Bodies.SetDirectoryCapacity(3 << 20)
		f.putLargeObjects(8 << 20)
		f.waitForBalance()
		nodeRequest := adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true}
		diskRequest := adminapi.DiskRequest{Node: drained.Name, Directory: simcluster.GetBodyDirectory(0)}

		_, previewErr := simcluster.CallAdmin(t.Context(), spare, adminapi.PreviewDrain, &adminapi.NodeRequest{Node: drained.Name})
		_, nodeErr := simcluster.CallAdmin(t.Context(), spare, adminapi.SetDraining, &nodeRequest)
		_, diskErr := simcluster.CallAdmin(t.Context(), spare, adminapi.DrainDisk, &diskRequest)
		require.Equal(t, previewErr, nodeErr)
		require.Regexp(t, `[23]\.\d MiB of space is missing: [23]\.\d MiB on \\?"`+spare.Name, nodeErr)
		require.Regexp(t, `[23]\.\d MiB of space is missing: .* on `+simcluster.GetBodyDirectory(1), diskErr)
		require.Equal(t, cluster.NodeActive, f.GetMap().FindNode(drained.Name).State)

		drained.GetDisks().Bodies.SetDirectoryCapacity(20 << 20)
		spare.GetDisks().Bodies.SetDirectoryCapacity(20 << 20)
		f.waitForBalance()
		requireAdminCall(t, spare, adminapi.DrainDisk, diskRequest)
		requireAdminCall(t, spare, adminapi.SetDraining, nodeRequest)
		f.waitUntil("the space is free", 3*time.Second, func() bool { return drained.GetNode().Bodies.GetSpace().LiveBytes == 0 })
		require.Zero(t, f.countShards(drained))
		f.requireHealed()
	})
}

func TestUploadsDoNotChangeTheMap(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 8, ChunkSize: largeChunkSize}, func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.SetCapacity(20<<20 + int64(m.Index)<<17)
		}
		f.waitForBalance()
		before := f.GetMap()
		f.putLargeObjects(12 << 20)
		f.waitForBalance()
		require.Equal(t, before.Version, f.GetMap().Version)
		require.False(t, slices.ContainsFunc(before.Shards, func(p *cluster.Placement) bool { return p.Version > 0 }), "similar disks caused a move")
	})
}

func (f *fixture) getWrittenBytes(m *machine, class chunkstore.Class) (byteCount int) {
	families, err := m.GetNode().Registry.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "kavrel_chunkstore_written_bytes_total" && metric.GetLabel()[0].GetValue() == class.String() {
				byteCount += int(metric.GetCounter().GetValue())
			}
		}
	}
	return byteCount
}

func TestWipedNodeRebuildsAloneOnlyIfItKeptItsBodies(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6, ShardCount: 24}, func(t *testing.T, f *fixture) {
		target := f.GetMachine(5)
		f.putObjects(target, 50)
		target.WipeMetadata()
		f.startMachines(target)
		f.requireHealed()
		require.Equal(t, 12, f.countShards(target))
		f.wipeAndHeal(target, f.GetMachine(0))
		require.LessOrEqual(t, f.countShards(target), 4)
		repairedBytes := f.getWrittenBytes(target, chunkstore.ClassRepair)
		f.waitForBalance()
		require.Equal(t, 12, f.countShards(target))
		require.Positive(t, f.getWrittenBytes(target, chunkstore.ClassMove))
		require.Equal(t, repairedBytes, f.getWrittenBytes(target, chunkstore.ClassRepair))
	})
}

func TestSlowTargetLosesItsRebuildsToFasterNodes(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5, ShardCount: 5, ChunkSize: largeChunkSize}, func(t *testing.T, f *fixture) {
		f.putLargeObjects(100 << 20)
		for _, m := range f.ListMachines() {
			latency := 500 * time.Millisecond
			if m.Index == 4 {
				latency *= 10
			}
			m.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
				if volume == simcluster.VolumeBodies && operation == disktest.OpSync && m.GetNode() != nil {
					time.Sleep(latency)
				}
				return nil
			})
		}
		t.Log("healed after", f.wipeAndHeal(f.GetMachine(4), f.GetMachine(0)))
		require.Zero(t, f.countShards(f.GetMachine(4)))
		require.NoError(t, f.Verify(t.Context()))
	})
}

func TestDrainsCountThePaddingOfSmallBodies(t *testing.T) {
	const objectCount, size = 1500, 1000
	runScenario(t, simcluster.Config{NodeCount: 4, BodyDirectoryCount: 2}, func(t *testing.T, f *fixture) {
		voters := f.listVoters(onlyShard)
		drained, spare := voters[0], excludeMachines(f.ListMachines(), voters...)[0]
		drained.GetDisks().Bodies.SetDirectoryCapacity(9 << 20)
		spare.GetDisks().Bodies.SetDirectoryCapacity(2 << 20)
		for index := range objectCount {
			f.putObject(drained, formatKey(index), size)
		}
		f.waitForBalance()
		_, nodeErr := simcluster.CallAdmin(t.Context(), spare, adminapi.PreviewDrain, &adminapi.NodeRequest{Node: drained.Name})
		_, diskErr := simcluster.CallAdmin(t.Context(), spare, adminapi.DrainDisk, &adminapi.DiskRequest{Node: drained.Name, Directory: simcluster.GetBodyDirectory(0)})
		assert.ErrorContains(t, nodeErr, "of space is missing")
		assert.ErrorContains(t, diskErr, "of space is missing")
	})
}
