package multiraft

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

func (c *testCluster) getTermHistory(index int) termHistory {
	group := c.getGroup(index)
	history, err := callInGroup(c.t.Context(), group, func() termHistory { return group.storage.terms })
	require.NoError(c.t, err)
	return history
}

func TestRestoredVoterWithoutItsPeersKeepsItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNodes(0, 1, 2)
		c.write("restored")
		c.readValues(0)
		c.crashNodes(1, 2)
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNode(2)
		time.Sleep(time.Minute)
		c.addLearnerOnFirstNode()
		require.EqualValues(t, 1, c.getGroup(0).replica.Generation(), "the restored replica was destroyed")
		require.True(t, c.getGroup(0).GetStatus().State.IsDiverged())
		require.True(t, c.getGroup(movedNodeIndex).GetStatus().State.IsDiverged())
	})
}

func TestTermHistoryOutlastsASnapshotAndARestart(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		for range 2 {
			c.crashNodes(0, 1, 2)
			c.startNodes(0, 1, 2)
			c.write("first")
			synctest.Wait()
		}
		c.readValues(2)
		c.crashNodes(2)
		c.write(slices.Repeat([]string{"second"}, 16*maxRetentionFactor+100)...)
		c.startNode(2)
		c.readValues(2)
		c.write("third")
		c.crashNodes(2)
		c.startNode(2)
		c.write("fourth")
		c.readValues(0)
		c.readValues(2)
		snapshotIndex, err := GetSnapshotIndex(c.nodes[2].store, testGroup)
		require.NoError(t, err)
		require.Greater(t, snapshotIndex, uint64(1))
		history := c.getTermHistory(2)
		require.Equal(t, c.getTermHistory(0), history)
		require.GreaterOrEqual(t, len(history.Records), 2)
	})
}

func TestTermHistoryComparesOnlyTheTermsThatItCovers(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	defer store.Close()
	batch := store.NewBatch()
	defer batch.Close()
	group := &Group{storage: storage{terms: termHistory{BaseTerm: 1, RecoveryTerm: 1}}}
	var histories []appliedHistory
	for term := uint64(2); term <= maxTermRecordCount+2; term++ {
		for _, data := range []string{"", "first", "second"} {
			entry := &raftpb.Entry{Term: &term, Index: new(group.storage.applied.Index + 1), Data: []byte(data)}
			require.NoError(t, group.recordTerms(batch, []*raftpb.Entry{entry}, false))
			group.storage.applied = getEntryID(entry)
		}
		histories = append(histories, appliedHistory{Applied: group.storage.applied, LastRecord: group.storage.terms.findRecord(group.storage.applied.Index)})
	}
	require.Len(t, group.storage.terms.Records, maxTermRecordCount)
	terms, uncovered := group.storage.terms, histories[0]
	uncovered.LastRecord.Checksum++
	require.False(t, terms.contradictsRecord(uncovered))
	require.False(t, terms.contradictsRecord(histories[1]))
	otherData, longerTerm := histories[1], histories[1]
	otherData.LastRecord.Checksum++
	longerTerm.Applied.Index += 2
	require.True(t, terms.contradictsRecord(otherData))
	require.True(t, terms.contradictsRecord(longerTerm))
}

func TestSnapshotWithAnotherTermRecordIsForeign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("value")
		c.readValues(0)
		group := c.getGroup(0)
		for _, isChanged := range []bool{false, true} {
			isForeign, err := callInGroup(t.Context(), group, func() bool {
				group.receivedTerms = group.storage.terms
				if group.receivedTerms.Records = slices.Clone(group.receivedTerms.Records); isChanged {
					group.receivedTerms.Records[0].Checksum++
				}
				return group.isForeignSnapshot(makeSnapshot(EntryID{Term: group.storage.applied.Term + 1, Index: 1000}, group.storage.membership))
			})
			require.NoError(t, err)
			require.Equal(t, isChanged, isForeign)
		}
	})
}

func TestRemovedVotersWithALaterTermDoNotStopTheRecoveredGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("old")
		c.readValues(0)
		c.waitForRegistrations()
		c.crashNodes(1, 2)
		require.NoError(t, c.getGroup(0).ForceMembership(t.Context(), []cluster.ReplicaID{c.getGroup(0).replica}, RecoveryFloor{}))
		c.write("recovered")
		term := getHardState(c, 0).Term
		synctest.Wait()
		c.crashNode(0)
		c.startNodes(1, 2)
		removed := c.getGroup(c.waitForLeader())
		removed.post(func() { removed.advanceTerm(term + 10) })
		time.Sleep(10 * time.Second)
		c.write("discarded")
		c.startNode(0)
		time.Sleep(time.Minute)
		require.False(t, c.getGroup(0).GetStatus().State.IsDiverged())
		require.Equal(t, []string{"old", "recovered"}, c.readValues(0))
		require.Less(t, getHardState(c, 0).Term, term+10, "the recovered replica adopted the term of a removed voter")
	})
}

func TestRemovedVotersWithALaterGenerationDoNotReplaceTheRecoveredGroup(t *testing.T) {
	for _, isSurvivorExcluded := range []bool{false, true} {
		t.Run(fmt.Sprintf("isSurvivorExcluded=%t", isSurvivorExcluded), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3, 3)
				c.write("old")
				c.readValues(0)
				c.waitForRegistrations()
				survivor := c.getGroup(0).replica
				c.crashNodes(0)
				for range 50 {
					require.NoError(t, c.changeMembership(func(*cluster.Membership) {}))
				}
				if isSurvivorExcluded {
					require.NoError(t, c.changeMembership(func(next *cluster.Membership) {
						next.OutgoingVoters, next.Retiring, next.Voters = next.Voters, next.Voters[:1], next.Voters[1:]
					}))
					require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.OutgoingVoters = nil }))
					require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Retiring = nil }))
				}
				c.write(slices.Repeat([]string{"discarded"}, 16*maxRetentionFactor+100)...)
				synctest.Wait()
				c.crashNodes(1, 2)
				c.startNode(0)
				recovered := c.getGroup(0)
				require.NoError(t, recovered.ForceMembership(t.Context(), []cluster.ReplicaID{survivor}, RecoveryFloor{}))
				c.write("recovered")
				term := getHardState(c, 0).Term
				synctest.Wait()
				c.crashNode(0)
				c.startNodes(1, 2)
				removed := c.getGroup(c.waitForLeader())
				removed.post(func() { removed.advanceTerm(term + 10) })
				time.Sleep(10 * time.Second)
				c.startNode(0)
				recovered = c.getGroup(0)
				require.Equal(t, historyUnresolved, recovered.compareHistory(c.Endpoints[1].Node()))
				time.Sleep(time.Minute)
				require.Equal(t, []string{"old", "recovered"}, c.readValues(0))
			})
		})
	}
}

func TestRecoveredReplicaDropsASnapshotOfTheDiscardedHistoryFromAMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("old")
		c.readValues(0)
		group, discardedTerms := c.getGroup(0), c.getTermHistory(0)
		member := c.getGroup(1).replica
		c.crashNodes(1, 2)
		require.NoError(t, group.ForceMembership(t.Context(), []cluster.ReplicaID{group.replica, member}, RecoveryFloor{}))
		c.write("recovered")
		for isExpected, terms := range map[bool]termHistory{false: discardedTerms, true: c.getTermHistory(0)} {
			isAdmitted, err := callInGroup(t.Context(), group, func() bool {
				group.receivedTerms = terms
				snapshot := makeSnapshot(EntryID{Term: group.storage.state.Term + 1, Index: 1000}, group.storage.membership)
				return group.isAdmittedByHistory(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(uint64(member)), Snapshot: snapshot})
			})
			require.NoError(t, err)
			require.Equal(t, isExpected, isAdmitted)
		}
		require.False(t, group.GetStatus().State.IsDiverged())
	})
}

// replaceVoter moves the voter on node sourceIndex to node targetIndex, and waits until its replica is destroyed.
func (c *testCluster) replaceVoter(sourceIndex, targetIndex int) {
	source := c.getGroup(sourceIndex).replica
	var target cluster.ReplicaID
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) {
		target = cluster.NewReplicaID(c.Endpoints[targetIndex].Node(), next.Generation)
		next.Learners = []cluster.ReplicaID{target}
	}))
	c.readValues(targetIndex)
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) {
		voters := slices.DeleteFunc(slices.Concat(next.Voters, next.Learners), func(voter cluster.ReplicaID) bool { return voter == source })
		next.OutgoingVoters, next.Retiring, next.Voters, next.Learners = next.Voters, []cluster.ReplicaID{source}, voters, nil
	}))
	c.transferLeadership(targetIndex)
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) { next.OutgoingVoters = nil }))
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) { next.Retiring = nil }))
	c.waitUntil("the replaced voter is destroyed", func() bool { return c.getGroup(sourceIndex) == nil })
}

func (c *testCluster) transferLeadership(targetIndex int) {
	c.waitUntil("the target voter leads", func() bool {
		c.getGroup(c.waitForLeader()).TransferLeadership(c.getGroup(targetIndex).replica)
		return c.findLeader() == targetIndex
	})
}

// proposeUncommittedEntry crashes nodes 1 and 2, and leaves node 0 with a pending record that only it has.
func (c *testCluster) proposeUncommittedEntry() {
	c.readValues(0)
	c.transferLeadership(0)
	c.crashNodes(1, 2)
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	group := c.getGroup(0)
	_, err := group.Propose(ctx, []byte("uncommitted"))
	require.Error(c.t, err)
	history, err := callInGroup(c.t.Context(), group, group.getAppliedHistory)
	require.NoError(c.t, err)
	require.Len(c.t, history.PendingRecords, 1)
}

// The later membership has no quorum without node 0, so a wait for node 1 would be an outage with one voter down.
func TestVoterWithAnUncommittedEntryThatMissedAMoveDoesNotWaitForACrashedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4, 3)
		c.write("old")
		c.waitForRegistrations()
		// Node 0 must lead a term without a record.
		c.transferLeadership(1)
		c.proposeUncommittedEntry()
		c.Network.Isolate(transporttest.GetHostName(0))
		c.waitUntil("the isolated leader has stepped down", func() bool { return c.findLeader() < 0 })
		c.startNodes(1, 2)
		c.write("before")
		c.replaceVoter(2, 3)
		c.waitForRegistrations()
		c.crashNode(1)
		c.Network.Heal()
		time.Sleep(time.Minute)
		require.Empty(t, c.getGroup(0).GetStatus().AwaitedNodes)
		c.write("after")
		require.Equal(t, []string{"old", "before", "after"}, c.readValues(0))
	})
}

// An entry after a membership change may be one that the peer has not applied yet.
func TestPendingRecordsEndAtAMembershipChange(t *testing.T) {
	log := &storage{terms: termHistory{BaseTerm: 1}}
	for index, entryType := range []raftpb.EntryType{raftpb.EntryNormal, raftpb.EntryConfChangeV2, raftpb.EntryNormal} {
		log.append([]*raftpb.Entry{{Term: new(uint64(index + 2)), Index: new(uint64(index + 1)), Type: &entryType, Data: []byte("data")}})
	}
	records := log.listPendingRecords()
	require.Len(t, records, 1)
	require.Equal(t, EntryID{Term: 2, Index: 1}, records[0].Entry)
}

// The only voter has no peer from which the recreated group could learn the terms of the old one.
func TestRecreatedGroupOutranksTheLogOfAnEarlierGeneration(t *testing.T) {
	runOnSettledCluster(t, 1, func(t *testing.T, c *testCluster) {
		for range 5 {
			c.crashNodes(0)
			c.startNodes(0)
			c.write("old")
		}
		host := c.nodes[0].host
		voter := cluster.NewReplicaID(c.Endpoints[0].Node(), 256)
		require.NoError(t, host.QuarantineReplica(testGroup, disktest.ErrInjected))
		require.NoError(t, host.Bootstrap(testGroup, cluster.Membership{Generation: voter.Generation(), Voters: []cluster.ReplicaID{voter}}, nil))
		c.write("new")
		require.Equal(t, []string{"new"}, c.readValues(0))
		require.NoError(t, host.QuarantineReplica(testGroup, disktest.ErrInjected))

		replicas, err := host.ListQuarantinedReplicas()
		require.NoError(t, err)
		require.Len(t, replicas, 2)
		latest := slices.MaxFunc(replicas, func(a, b QuarantinedReplica) int { return a.Last.Compare(b.Last) })
		require.Equal(t, voter.Generation(), latest.Membership.Generation, "generation of the log that ends with %v", latest.Last)
	})
}
