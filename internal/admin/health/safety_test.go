package health

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/coding/encoder"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

func TestStopAndRemovalCountTheSameVoters(t *testing.T) {
	usableDisk := adminapi.DiskStatus{IsInService: true, FreeBytes: 1 << 30}
	for name, change := range map[string]func(fixture){
		"stopping":    func(f fixture) { f.modify(func(r *replica.Report) { r.IsStopping = true }, 3) },
		"stalled log": func(f fixture) { f.modify(func(r *replica.Report) { r.IsLogStalled = true }, 3) },
		"rolled back": func(f fixture) { f.modify(func(r *replica.Report) { r.IsRolledBack = true }, 3) },
		"not current": func(f fixture) { f.modify(loseQuorum, 3) },
		"full body disk": func(f fixture) {
			f.Reports[3].Disks[0].State = string(chunkstore.DiskFull)
		},
		"stalled body disk of an older release": func(f fixture) { f.Reports[3].Disks[0].State = string(chunkstore.DiskStalled) },
		"stalled second body disk that is full": func(f fixture) {
			f.Reports[3].Disks = append(f.Reports[3].Disks, adminapi.DiskStatus{IsInService: true, IsStalled: true, State: string(chunkstore.DiskFull)})
		},
		"full metadata volume": func(f fixture) {
			f.Reports[3].MetadataVolume = &adminapi.MetadataVolume{Level: freespace.LevelLow.String()}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(7, 1)
			f.Reports[3].Disks = []adminapi.DiskStatus{usableDisk}
			require.True(t, f.CheckStop([]cluster.NodeID{1}).IsSafe)
			require.NoError(t, f.CheckRemoval(1))

			change(f)
			require.False(t, f.CheckStop([]cluster.NodeID{1}).IsSafe)
			require.ErrorContains(t, f.CheckRemoval(1), "node3")
			require.True(t, f.CheckStop([]cluster.NodeID{3}).IsSafe)
			require.NoError(t, f.CheckRemoval(3))
		})
	}
}

func TestPossibleHolderOfAnIncompleteShardIsKept(t *testing.T) {
	const node = 4
	storeBodies := func(shards ...cluster.GroupID) func(fixture) {
		return func(f fixture) {
			f.Reports[node].BodyShards, f.Reports[node].Disks = shards, []adminapi.DiskStatus{{IsInService: true, BodyCount: 1}}
		}
	}
	for name, test := range map[string]struct {
		change    func(fixture)
		isRefused bool
	}{
		"no bodies":                      {func(fixture) {}, false},
		"bodies of the shard":            {storeBodies(0), true},
		"bodies of another shard":        {storeBodies(1), false},
		"bodies of an unreported shard":  {storeBodies(), true},
		"silent but not yet marked down": {func(f fixture) { f.silence(context.DeadlineExceeded, node) }, true},
		"down": {func(f fixture) {
			f.silence(context.DeadlineExceeded, node)
			f.Map.Nodes[node].IsDown = true
		}, true},
		"disk out of service": {func(f fixture) { f.Reports[node].Disks = []adminapi.DiskStatus{{}} }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(7, 1)
			test.change(f)
			f.modify(loseQuorum, 1, 2, 3)
			require.NoError(t, f.CheckRemoval(node), "the shard has no leader but lacks no body")
			f.modify(loseBodies, 1, 2, 3)
			require.Equal(t, test.isRefused, f.CheckRemoval(node) != nil)
		})
	}
}

func TestVoterWithAnUncertainBacklogDoesNotReplaceTheLastCopies(t *testing.T) {
	for name, change := range map[string]func(*replica.Report){
		"scan":              func(r *replica.Report) { r.Backlog.IsScanRequired = true },
		"unverified bodies": func(r *replica.Report) { r.Backlog.HasUnverifiedBodies = true },
		"damaged file":      func(r *replica.Report) { r.Backlog.HasUncountedLoss = true },
		"untrusted state":   func(r *replica.Report) { r.IsUntrusted = true },
	} {
		f := newFixture(7, 1)
		f.modify(loseQuorum, 1, 2, 3)
		require.NoError(t, f.CheckLastCopies(1))
		f.modify(change, 2, 3)
		require.ErrorContains(t, f.CheckLastCopies(1), "last copies", name)
	}
}

func TestDrainedNodeKeepsTheFragmentsThatARecoveredShardMayNeed(t *testing.T) {
	f := newFixture(7, 1)
	f.Map.Shards[0].IsOrphanDeletionSuspended = true
	f.Reports[4].BodyShards = []cluster.GroupID{chunkstore.GetFragmentSpace(0).GetShard()}
	require.NoError(t, f.CheckLastCopies(4))
	f.modify(loseBodies, 1, 2, 3)
	require.ErrorContains(t, f.CheckLastCopies(4), "fragments without a stripe")
	require.NoError(t, f.CheckLastCopies(5))
}

func TestRecoveredMapWithoutHoldersKeepsTheFragments(t *testing.T) {
	const holder = 7
	for name, hideFragments := range map[string]func(fixture){
		"silent":              func(f fixture) { f.silence(context.DeadlineExceeded, holder) },
		"disk out of service": func(f fixture) { f.Reports[holder].Disks = []adminapi.DiskStatus{{}} },
	} {
		f := newFixture(7, 1)
		f.Map.RecoveryID = 1
		f.silence(context.DeadlineExceeded, 2, 3)
		f.modify(loseQuorum, 1)
		listCodedShards := func() []cluster.GroupID {
			recovery, err := f.PlanRecovery()
			require.NoError(t, err)
			return recovery.CodedShards
		}
		require.Empty(t, listCodedShards(), "the lost nodes never return")
		hideFragments(f)
		require.Equal(t, []cluster.GroupID{0}, listCodedShards(), name)

		f = newFixture(7, 1)
		f.Map.RecoveryID, f.Map.Shards[0].IsOrphanDeletionSuspended = 1, true
		f.modify(loseBodies, 1, 2, 3)
		require.Empty(t, f.GetGroup(0).ExplainNeededOrphans())
		hideFragments(f)
		require.NotEmpty(t, f.GetGroup(0).ExplainNeededOrphans(), name)
	}
}

func TestNodeWithFragmentsIsKeptUntilItsShardIsRecovered(t *testing.T) {
	f := newFixture(7, 1)
	f.Reports[7].BodyShards = []cluster.GroupID{chunkstore.GetFragmentSpace(0).GetShard()}
	require.NoError(t, f.CheckLastCopies(7))
	f.modify(loseQuorum, 1, 2, 3)
	require.ErrorContains(t, f.CheckLastCopies(7), "fragments without a stripe")
}

// newCodedFixture is newFixture(7, 1) with stripes of code, whose slots are on the first nodes.
func newCodedFixture(code cluster.CodeID) fixture {
	f, set := newFixture(7, 1), cluster.HolderSet{Code: code}
	for index := range code.GetSlotCount() {
		node := cluster.NodeID(index + 1)
		set.Slots = append(set.Slots, cluster.HolderSlot{Holder: node})
		f.Reports[node].Slots = []holder.SlotReport{{Code: code, Slot: index, IsComplete: true}}
		f.Reports[node].CodedShards = []encoder.ShardReport{{Usage: map[cluster.CodeID]shard.StripeUsage{code: {}}}}
	}
	f.Map.Shards[0].HolderSets = []cluster.HolderSet{set}
	return f
}

func TestReplicaRemovedDuringItsReportHidesNoHolder(t *testing.T) {
	for removed := cluster.NodeID(1); removed <= 3; removed++ {
		f := newCodedFixture(cluster.NewCodeID(1, 4, 2))
		for node := cluster.NodeID(1); node <= 3; node++ {
			f.Reports[node].CodedShards[0].State.RemovalCount = 1
		}
		f.Reports[removed].CodedShards = nil
		f.silence(context.DeadlineExceeded, 6)
		require.Equal(t, "holder node6 does not answer", f.GetGroup(0).FindFragmentDefect())
	}
}

func TestRecoveryPlanNamesTheBodyDisksThatStripesNeed(t *testing.T) {
	f := newCodedFixture(cluster.NewCodeID(1, 4, 2))
	f.silence(context.DeadlineExceeded, 2, 3)
	f.modify(loseQuorum, 1)
	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	require.Empty(t, recovery.Conflicts, "four holders decode every stripe")

	f.silence(context.DeadlineExceeded, 4)
	recovery, err = f.PlanRecovery()
	require.NoError(t, err)
	require.Len(t, recovery.Conflicts, 1)
	require.Regexp(t, "coded objects of 1 shard.*KEEP THE BODY DISKS.*: node2 node3 node4", recovery.Conflicts[0])
}

func TestNodeAddedAgainIsNotReportedAsExcluded(t *testing.T) {
	const formerID = 8
	f := newFixture(7, 1)
	f.Map.RecoveryID, f.Map.Nodes[4].PeerAddress = 1, "new:9002"
	f.Map.Nodes[formerID] = &cluster.Node{ID: formerID, Name: "node4", State: cluster.NodeGone, IsRemoved: true}
	listProblems := func(address string) []adminapi.Problem {
		list := problemList{counts: map[string]int{}}
		f.Reports[1].ForeignNodes = []transport.ForeignNode{{Node: formerID, Name: "node4", Address: address}}
		f.addRecoveryProblems(&list)
		return list.problems
	}
	require.NotEmpty(t, listProblems("former:9002"), "the former machine still runs beside its replacement")
	require.Equal(t, []string{"node4"}, f.ListExcludedStorageNodes())
	require.Empty(t, listProblems("new:9002"))
	require.Empty(t, f.ListExcludedStorageNodes())
}
