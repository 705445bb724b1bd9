package multiraft

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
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

// A first voter that lags has nothing to lose, but its destruction would end the wait of the two that have the write.
func TestRestoredVotersKeepAWriteThatIsOnlyInTheirLogs(t *testing.T) {
	for _, isFirstLagging := range []bool{false, true} {
		t.Run(fmt.Sprintf("isFirstLagging=%t", isFirstLagging), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := moveAndRestoreVoters(t, 3)
				c.startNodes(0, 1, 2)
				c.readValues(0)
				c.waitForRegistrations()
				if isFirstLagging {
					c.crashNode(0)
				}
				c.write("restored")
				c.crashNodes(0, 1, 2)
				c.startNode(0)
				c.addLearnerOnFirstNode()
				require.EqualValues(t, 1, c.getGroup(0).replica.Generation(), "the restored replica was destroyed")
				require.Len(t, c.getGroup(0).GetStatus().AwaitedNodes, 2)
				c.startNode(1)
				time.Sleep(time.Minute)
				c.startNode(2)
				c.requireDivergence()
				require.NotNil(t, c.getGroup(1))
				require.True(t, c.getGroup(1).GetStatus().State.IsDiverged())
			})
		})
	}
}

// A leader that returns to a memory image continues its term, so its writes leave the records of both histories equal.
func TestRestoredVoterWithEqualRecordsKeepsItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNode(movedNodeIndex)
		laterTerms := c.getTermHistory(movedNodeIndex)
		synctest.Wait()
		c.crashNode(movedNodeIndex)
		c.startNodes(0, 1, 2)
		c.write("restored")
		c.readValues(0)
		c.crashNodes(1, 2)
		time.Sleep(time.Minute)
		restored := c.getGroup(0)
		restored.post(func() { restored.storage.terms = laterTerms })
		c.addLearnerOnFirstNode()
		require.True(t, restored == c.getGroup(0), "the restored replica was destroyed")
		c.startNodes(1, 2)
		c.requireDivergence()
	})
}

func TestFormerVoterNamesTheAwaitedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 1)
		c.startNode(0)
		former := c.getGroup(0)
		learner := c.addLearnerOnFirstNode()
		require.Same(t, former, c.getGroup(0))
		require.ElementsMatch(t, []cluster.NodeID{c.Endpoints[1].Node(), c.Endpoints[2].Node()}, former.GetStatus().AwaitedNodes)
		former.SkipVoter(c.Endpoints[1].Node())
		former.SkipVoter(c.Endpoints[2].Node())
		c.waitUntil("the learner replaces the former voter", func() bool { return c.getGroup(0) != nil && c.getGroup(0).replica == learner })
		require.Len(t, c.readValues(0), 101)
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
			require.NoError(t, group.recordTerms(batch, []*raftpb.Entry{entry}))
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

func TestUnappliedWriteOfRestoredVotersOutlastsAWipedOrLostVoter(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprintf("isWiped=%t", isWiped), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := moveAndRestoreVoters(t, 3)
				c.startNodes(0, 1, 2)
				c.readValues(0)
				c.readValues(1)
				c.waitForRegistrations()
				c.write("restored")
				c.crashNodes(0, 1, 2)
				if isWiped {
					*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
					c.startNode(2)
				} else {
					c.setNodeState(2, cluster.NodeLost)
				}
				c.startNode(0)
				c.addLearnerOnFirstNode()
				require.EqualValues(t, 1, c.getGroup(0).replica.Generation(), "the restored replica was destroyed")
				require.Contains(t, c.getGroup(0).GetStatus().AwaitedNodes, c.Endpoints[1].Node())
				c.startNode(1)
				for _, index := range []int{0, 1, movedNodeIndex} {
					c.waitUntil("the replica has stopped", func() bool { return c.getGroup(index).GetStatus().State.IsDiverged() })
				}
			})
		})
	}
}

func (c *testCluster) setNodeState(index int, state cluster.NodeState) {
	clusterMap, node := *c.Maps.GetMap(), c.Endpoints[index].Node()
	record := *clusterMap.Nodes[node]
	record.State, clusterMap.Nodes = state, maps.Clone(clusterMap.Nodes)
	clusterMap.Nodes[node] = &record
	c.Maps.SetMap(&clusterMap)
}

func TestFormerVoterWithAnUncommittedEntryWaitsOnlyForAPossibleQuorum(t *testing.T) {
	for _, isSkipped := range []bool{false, true} {
		t.Run(fmt.Sprintf("isSkipped=%t", isSkipped), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := moveAndRestoreVoters(t, 3)
				c.startNodes(0, 1, 2)
				c.proposeUncommittedEntry()
				former := c.getGroup(0)
				for _, node := range c.nodes[1:3] {
					*node = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
				}
				c.startNode(2)
				learner := c.addLearnerOnFirstNode()
				require.Equal(t, []cluster.NodeID{c.Endpoints[1].Node()}, former.GetStatus().AwaitedNodes)
				if isSkipped {
					former.SkipVoter(c.Endpoints[1].Node())
				} else {
					c.startNode(1)
				}
				c.waitUntil("the learner replaces the former voter", func() bool { return c.getGroup(0) != nil && c.getGroup(0).replica == learner })
				require.Len(t, c.readValues(0), 101)
			})
		})
	}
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

func TestFormerVoterWithAnUncommittedEntryDoesNotWaitForARemovedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNodes(0, 1, 2)
		c.proposeUncommittedEntry()
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNode(2)
		learner := c.addLearnerOnFirstNode()
		require.Equal(t, []cluster.NodeID{c.Endpoints[1].Node()}, c.getGroup(0).GetStatus().AwaitedNodes)
		c.setNodeState(1, cluster.NodeGone)
		c.waitUntil("the learner replaces the former voter", func() bool { return c.getGroup(0) != nil && c.getGroup(0).replica == learner })
		require.Len(t, c.readValues(0), 101)
	})
}

func TestVoterThatAppliedARecordCountsTowardItsQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("old")
		c.transferLeadership(1)
		c.transferLeadership(0)
		c.write("recorded")
		for index := range 3 {
			c.readValues(index)
		}
		group := c.getGroup(0)
		history, err := callInGroup(t.Context(), group, group.getAppliedHistory)
		require.NoError(t, err)
		require.NotZero(t, history.LastRecord)
		otherRecord := history.LastRecord
		otherRecord.Checksum++
		for record, isExpected := range map[termRecord]bool{history.LastRecord: true, otherRecord: false} {
			hasQuorum, awaitedNodes := group.checkVotersForRecord(history, record)
			require.Equal(t, isExpected, hasQuorum)
			require.Empty(t, awaitedNodes)
		}
	})
}

// An entry after a membership change is committed by a quorum of other voters than checkVotersForRecord asks.
func TestPendingRecordsEndAtAMembershipChange(t *testing.T) {
	log := &storage{terms: termHistory{BaseTerm: 1}}
	for index, entryType := range []raftpb.EntryType{raftpb.EntryNormal, raftpb.EntryConfChangeV2, raftpb.EntryNormal} {
		log.append([]*raftpb.Entry{{Term: new(uint64(index + 2)), Index: new(uint64(index + 1)), Type: &entryType, Data: []byte("data")}})
	}
	records := log.listPendingRecords()
	require.Len(t, records, 1)
	require.Equal(t, EntryID{Term: 2, Index: 1}, records[0].Entry)
}
