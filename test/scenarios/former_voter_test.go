package scenarios

import (
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// replaceVoterAndLoseBodies returns a stopped former voter that has the only copies of objectCount objects.
func (f *fixture) replaceVoterAndLoseBodies(objectCount int) (former *machine, voters []*machine) {
	leader, former, _ := f.getShardMachines()
	f.putObjects(leader, objectCount)
	require.NoError(f.t, f.WaitHealed(time.Minute))
	former.Kill()
	time.Sleep(15 * time.Minute)
	require.NoError(f.t, f.WaitHealed(healTimeout))
	voters = f.listVoters(onlyShard)
	require.NotContains(f.t, voters, former)
	for _, m := range voters {
		m.Kill()
	}
	for _, m := range voters {
		deleteSegments(m)
	}
	return former, voters
}

func TestLostBodiesAreFetchedFromAFormerVoter(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies(3)
		f.startMachines(voters...)
		f.requireNotHealed(voters[0], time.Minute)
		f.startMachines(former)
		f.requireHealed()
		f.waitUntil("the former voter deletes its copies", time.Minute, func() bool { return len(f.listBodies(former)) == 0 })
	})
}

func TestFormerVoterKeepsItsBodiesWhileNoVoterIsComplete(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies(3)
		f.startMachines(voters...)
		f.requireNotHealed(voters[0], time.Minute)
		failBodyOperations(former, syscall.EMFILE, disktest.OpRead)
		f.startMachines(former)
		f.requireNotHealed(voters[0], 5*time.Minute)
		require.Len(t, f.listBodies(former), 3)
		former.SetInjector(nil)
		f.requireHealed()
	})
}

const slowRepairObjectCount = 1000

// startSlowRepairFromFormerVoter returns once a voter has fetched its first bodies from the former voter.
func (f *fixture) startSlowRepairFromFormerVoter() (former, voter *machine) {
	former, voters := f.replaceVoterAndLoseBodies(slowRepairObjectCount)
	voter = voters[0]
	f.startMachines(voters...)
	f.requireNotHealed(voter, time.Minute)
	requireAdminCall(f.t, voter, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(objectSize * 4)), IsRebalancePaused: new(true)})
	require.Len(f.t, requireAdminCall(f.t, voter, adminapi.ListDamage, adminapi.DamageRequest{Limit: slowRepairObjectCount}).Chunks, slowRepairObjectCount)
	f.startMachines(former)
	f.waitUntil("each voter fetches a body", 10*time.Minute, func() bool {
		return !slices.ContainsFunc(voters, func(m *machine) bool { return len(f.listBodies(m)) == 0 })
	})
	return former, voter
}

func TestObjectOnAFormerVoterIsNotLost(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voter := f.startSlowRepairFromFormerVoter()
		key := formatKey(slowRepairObjectCount - 1)
		_, err := simcluster.CallAdmin(t.Context(), voter, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: key, IsDryRun: true})
		assert.ErrorContains(t, err, "known to be lost")
		assert.Zero(t, len(requireAdminCall(t, voter, adminapi.ListDamage, adminapi.DamageRequest{Limit: 10}).Chunks))
		damage := requireAdminCall(t, voter, adminapi.ListDamage, adminapi.DamageRequest{MaxCopyCount: 1, Limit: 1})
		assert.True(t, damage.IsTruncated && len(damage.Chunks) == 1)
		assert.Equal(t, adminapi.HealthAtRisk, requireAdminCall(t, voter, adminapi.GetStatus, adminapi.Empty{}).Health)

		location := requireAdminCall(t, voter, adminapi.LocateObject, adminapi.LocateRequest{Bucket: bucketName, Key: key})
		require.Equal(t, []adminapi.CopyState{adminapi.CopyMissing, adminapi.CopyMissing, adminapi.CopyMissing, adminapi.CopyGood}, location.Chunks[0].Copies)
		require.Equal(t, former.Name, location.Shard.Replicas[3].Node)
		require.Equal(t, adminapi.HealthAtRisk, location.Shard.Health)

		f.waitUntil("a read moves its chunk ahead", 5*time.Minute, func() bool { return send(voter, http.MethodGet, key, nil).Status == http.StatusOK })
		require.Less(t, len(f.listBodies(voter)), slowRepairObjectCount/2)
	})
}

func TestFormerVoterIsNotRemovedWithTheLastCopies(t *testing.T) {
	for _, version := range []uint32{cluster.Version3, cluster.Version4} {
		limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = version }
		runScenario(t, simcluster.Config{NodeCount: 4, ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
			former, voter := f.startSlowRepairFromFormerVoter()
			requireAdminCall(t, voter, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: former.Name, IsSet: true})
			getProgress := func() *adminapi.DrainProgress {
				return requireAdminCall(t, voter, adminapi.GetDrainProgress, adminapi.NodeRequest{Node: former.Name})
			}
			f.waitUntil("the node hosts no replica", time.Minute, func() bool { progress := getProgress(); return progress.WaitingCount+progress.MovingCount == 0 })
			assert.False(t, getProgress().IsSafeToRemove)
			_, err := simcluster.CallAdmin(t.Context(), voter, adminapi.RemoveNode, &adminapi.RemoveRequest{Node: former.Name})
			require.ErrorContains(t, err, "last copies")

			requireAdminCall(t, voter, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(200 << 20))})
			f.waitUntil("the drain ends", healTimeout, func() bool { return getProgress().IsSafeToRemove })
			requireAdminCall(t, voter, adminapi.RemoveNode, adminapi.RemoveRequest{Node: former.Name})
			require.NoError(t, f.WaitHealed(healTimeout))
			f.requireObjects(voter)
		})
	}
}

func TestWriteOffAsksAFormerVoterThatIsMarkedDown(t *testing.T) {
	for name, test := range map[string]struct {
		injector      disktest.Injector
		expectedError string
		isReadable    bool
	}{
		"read-only":   {disktest.RefuseWrites(simcluster.GetBodyDirectory(0)), "known to be lost", true},
		"not mounted": {func(disktest.Operation, string) error { return disk.ErrNotMounted }, "may have a copy that it cannot read", false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
				former, voters := f.replaceVoterAndLoseBodies(3)
				f.startMachines(voters...)
				f.requireNotHealed(voters[0], time.Minute)
				request := adminapi.WriteOffRequest{Bucket: bucketName, Key: formatKey(0), IsDryRun: true, IgnoredNodes: []string{former.Name}}
				requireAdminCall(t, voters[0], adminapi.WriteOff, request)

				setBodyInjector(former, test.injector)
				f.startMachines(former)
				time.Sleep(15 * time.Second)
				require.True(t, voters[0].GetNode().Control.GetMap().FindNode(former.Name).IsDown)
				_, err := simcluster.CallAdmin(t.Context(), voters[0], adminapi.WriteOff, &request)
				require.ErrorContains(t, err, test.expectedError)
				if test.isReadable {
					location := requireAdminCall(t, voters[0], adminapi.LocateObject, adminapi.LocateRequest{Bucket: bucketName, Key: request.Key})
					require.Contains(t, location.Chunks[0].Copies, adminapi.CopyGood)
				}
			})
		})
	}
}

// A map that no control leader confirms may lack a node.
func TestWriteOffWaitsForAControlLeader(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
		f.waitForLeader(onlyShard)
		voters := f.listVoters(onlyShard)
		f.putObjects(voters[0], 1)
		require.NoError(t, f.WaitHealed(time.Minute))
		for _, m := range voters {
			m.Kill()
			m.GetDisks().Bodies.DeleteAll(simcluster.GetBodyDirectory(0))
		}
		f.startMachines(voters...)
		f.requireNotHealed(voters[0], time.Minute)
		controlVoters := f.listVoters(cluster.ControlGroup)
		require.Len(t, controlVoters, 5)
		stopped := excludeMachines(controlVoters, voters...)
		if len(stopped) < 3 {
			// Every voter of the shard is a control voter. The shard keeps its majority without one.
			stopped = append(stopped, voters[2])
		}
		for _, m := range stopped {
			m.Kill()
		}
		time.Sleep(15 * time.Second)
		request := adminapi.WriteOffRequest{Bucket: bucketName, Key: formatKey(0)}
		for _, m := range stopped {
			request.IgnoredNodes = append(request.IgnoredNodes, m.Name)
		}
		_, err := simcluster.CallAdmin(t.Context(), voters[0], adminapi.WriteOff, &request)
		require.ErrorContains(t, err, "has not confirmed the list of nodes")

		f.startMachines(stopped...)
		time.Sleep(15 * time.Second)
		requireAdminCall(t, voters[0], adminapi.WriteOff, request)
	})
}

func TestBodiesAreFetchedFromAFormerVotersReadOnlyDisk(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies(3)
		setBodyInjector(former, disktest.RefuseWrites(simcluster.GetBodyDirectory(0)))
		f.startMachines(append(voters, former)...)
		f.waitUntil("every voter has the bodies", healTimeout, func() bool {
			return !slices.ContainsFunc(voters, func(m *machine) bool { return len(f.listBodies(m)) < 3 })
		})
		require.Empty(t, requireAdminCall(t, voters[0], adminapi.ListDamage, adminapi.DamageRequest{Limit: 10}).Chunks)
		f.requireObjects(voters...)
	})
}

func TestCopiesOnAFormerVotersUnmountedDiskAreNotLost(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies(3)
		failBodyOperations(former, disk.ErrNotMounted)
		f.startMachines(append(voters, former)...)
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("chunks_unreadable")))
		require.NotEqual(t, adminapi.HealthLost, requireAdminCall(t, voters[0], adminapi.GetStatus, adminapi.Empty{}).Health)
		require.Empty(t, requireAdminCall(t, voters[0], adminapi.ListDamage, adminapi.DamageRequest{Limit: 10}).Chunks)
		former.SetInjector(nil)
		f.requireHealed()
	})
}

func TestFormerVoterBehindAPartitionIsGivenUpOnlyByName(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies(3)
		f.Network.Isolate(former.Name)
		f.startMachines(append(voters, former)...)
		f.requireNotHealed(voters[0], time.Minute)
		require.True(t, voters[0].GetNode().Control.GetMap().FindNode(former.Name).IsDown)
		writeOff := func(ignoredNodes ...string) error {
			_, err := simcluster.CallAdmin(t.Context(), voters[0], adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: formatKey(0), IgnoredNodes: ignoredNodes})
			return err
		}
		require.ErrorContains(t, writeOff(), "--ignore-node "+former.Name)
		require.ErrorContains(t, writeOff(former.Name, "mistyped"), "mistyped")

		requireAdminCall(t, voters[0], adminapi.SetDraining, adminapi.NodeFlagRequest{Node: former.Name, IsSet: true})
		require.False(t, requireAdminCall(t, voters[0], adminapi.GetDrainProgress, adminapi.NodeRequest{Node: former.Name}).IsSafeToRemove)
		_, err := simcluster.CallAdmin(t.Context(), voters[0], adminapi.RemoveNode, &adminapi.RemoveRequest{Node: former.Name})
		require.ErrorContains(t, err, "last copies")

		require.NoError(t, writeOff(former.Name))
		f.objects[formatKey(0)] = nil
		f.Network.Reconnect(former.Name)
		f.requireHealed()
	})
}
