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
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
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
				request := adminapi.WriteOffRequest{Bucket: bucketName, Key: formatKey(0), IsDryRun: true}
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

// A node without a control leader cannot tell stopped nodes from a partition that hides a former voter.
func TestWriteOffWithoutAControlLeaderWaitsForSilentNonMembers(t *testing.T) {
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
		nonMembers := excludeMachines(f.listVoters(cluster.ControlGroup), voters...)
		require.GreaterOrEqual(t, len(nonMembers), 3)
		for _, m := range nonMembers {
			m.Kill()
		}
		time.Sleep(15 * time.Second)
		request := adminapi.WriteOffRequest{Bucket: bucketName, Key: formatKey(0)}
		_, err := simcluster.CallAdmin(t.Context(), voters[0], adminapi.WriteOff, &request)
		require.ErrorContains(t, err, "does not answer and may have a copy")

		f.startMachines(nonMembers...)
		time.Sleep(15 * time.Second)
		requireAdminCall(t, voters[0], adminapi.WriteOff, request)
	})
}
