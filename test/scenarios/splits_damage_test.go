package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// findChildKey returns a key with prefix that the first split of onlyShard gives to firstChild.
func (f *fixture) findChildKey(prefix string) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, "-", index); f.GetMap().Buckets[bucketName].ComputePosition(key) > 1<<63 {
			return key
		}
	}
}

// putStripeOfChild stores one stripe of the code 3+2, all of whose members go to firstChild.
func (f *fixture) putStripeOfChild() {
	for index := range 3 {
		f.putCodedObject(f.findChildKey(formatKey(index)), 8<<10)
	}
	f.waitUntilCoded()
	require.NoError(f.t, f.WaitHealed(healTimeout))
}

// removeLinks moves the bodies of m from the space of a child to that of its parent, as a rebuild of the index does.
func (f *fixture) removeLinks(m *machine, getSpace func(cluster.GroupID) chunkstore.SpaceID) {
	var ids []chunk.ID
	bodies, child := m.GetNode().Bodies, getSpace(firstChild)
	cursor := bodies.OpenCursor(m.GetNode().Metadata, child, chunk.ID{})
	for ; cursor.IsValid(); cursor.Next() {
		ids = append(ids, cursor.GetID())
	}
	require.NoError(f.t, cursor.Close())
	require.NotEmpty(f.t, ids)
	require.NoError(f.t, bodies.Link(f.t.Context(), child, getSpace(onlyShard), ids, func(*pebble.Batch, chunk.ID) error { return nil }))
	require.NoError(f.t, bodies.DeleteNow(f.t.Context(), child, ids...))
}

// Too few fragments remain on the other holders, so the returning node has a fragment that no other can replace.
func TestFormerHolderWithARebuiltIndexKeepsTheFragmentsOfAChild(t *testing.T) {
	runSmallCodingScenario(t, 6, func(t *testing.T, f *fixture) {
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true), ReplaceAfterMillis: new(int64(60_000))})
		f.putStripeOfChild()
		holders := f.listHolders()
		f.splitShard(onlyShard)
		time.Sleep(closedEpochsDuration)
		former := holders[0]
		former.WipeMetadata()
		f.wipeBodies(holders[3:]...)
		f.waitUntil("the slot has another holder", healTimeout, func() bool { return f.GetMap().Shards[firstChild].HolderSets[0].Slots[0].Incoming != 0 })
		time.Sleep(time.Minute)
		f.startMachines(former)
		f.requireSplitCluster()
		f.waitUntil("the parent has no fragment", codingTimeout, func() bool { return f.countFragments() == 0 })
	})
}

func TestSplitOfAnUndecodableStripeEndsAfterTheWriteOff(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putStripeOfChild()
		holders, lostKey := f.listHolders(), f.getMemberKey(f.listStripes()[0].Fragments[0].Member)
		for _, m := range []*machine{holders[0], holders[3], holders[4]} {
			require.NoError(t, m.GetNode().Bodies.DeleteNow(t.Context(), chunkstore.GetFragmentSpace(onlyShard), f.listFragments(m)...))
		}
		f.requestSplit(onlyShard)
		require.NoError(t, f.WaitForStatus(healTimeout, hasProblem("chunks_lost")))
		time.Sleep(time.Minute)
		require.Equal(t, cluster.SplitInheriting, f.GetMap().Shards[firstChild].GetSplitPhase())
		requireAdminCall(t, f.GetMachine(0), adminapi.WriteOff, adminapi.WriteOffRequest{Bucket: bucketName, Key: lostKey})
		f.objects[lostKey] = nil
		f.requireSplitCluster()
	})
}

func TestVerifyReadsAShardThatIsSplitOffMeanwhile(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m, key := f.GetMachine(0), f.findChildKey("rotten")
		requireAdminCall(t, m, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0))})
		f.putObject(m, key, objectSize)
		f.requireHealed()
		body := f.getSealedBody(f.objects[key])
		verification := requireAdminCall(t, m, adminapi.StartVerify, adminapi.VerifyRequest{})
		f.splitShard(onlyShard)
		require.NoError(t, f.WaitHealed(healTimeout))
		f.rotStoredBytes(m, body)
		verification = f.finishVerify(m, verification)
		require.EqualValues(t, 3, verification.CopyCount)
		require.EqualValues(t, 1, verification.CorruptCount)
	})
}

func TestVerifyCountsWhatAChildHasNotLinkedYet(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		f.putStripeOfChild()
		f.putObject(f.GetMachine(0), f.findChildKey("copied"), objectSize)
		holder, voter := f.listHolders()[0], f.listVoters(onlyShard)[0]
		f.splitShard(onlyShard)
		f.requireHealed()
		verification := requireAdminCall(t, voter, adminapi.StartVerify, adminapi.VerifyRequest{Bucket: bucketName})
		f.removeLinks(holder, chunkstore.GetFragmentSpace)
		f.removeLinks(voter, chunkstore.GetShardSpace)
		require.Empty(t, f.finishVerify(voter, verification).BadCopies)
	})
}

// startUnfinishedSplit stores one object whose body incomplete cannot store, and returns once firstChild serves.
func (f *fixture) startUnfinishedSplit(incomplete *machine) {
	failBodyOperations(incomplete, disk.ErrNoSpace, disktest.OpWrite)
	f.putObject(incomplete, f.findChildKey("missing"), objectSize)
	f.requestSplit(onlyShard)
	f.waitUntil("the child serves", time.Minute, func() bool { return f.GetMap().Shards[firstChild].IsServing() })
}

// The parent releases its own entries once every voter has sent such a report.
func TestLinksAreDurableWhenAChildReportsComplete(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.startUnfinishedSplit(f.GetMachine(2))
		time.Sleep(10 * time.Second)
		m := f.GetMachine(0)
		n := m.GetNode()
		bodies := n.Repair.GetStore().GetShard(firstChild)
		ids, err := bodies.ListStored(chunk.ID{})
		require.NoError(t, err)
		f.removeLinks(m, chunkstore.GetShardSpace)
		require.NoError(t, n.Metadata.Sync())
		require.NoError(t, bodies.AddMissing(n.Metadata, ids[0], 0))
		report, err := replica.GetReport.Call(t.Context(), n.Endpoint, n.Endpoint.Node(), &replica.ReportRequest{Shard: firstChild})
		require.NoError(t, err)
		require.True(t, report.IsComplete)
		m.CutPower(0)
		f.Network.Isolate(m.Name)
		f.startMachines(m)
		durableIDs, err := m.GetNode().Repair.GetStore().GetShard(firstChild).ListStored(chunk.ID{})
		require.NoError(t, err)
		require.Equal(t, ids, durableIDs)
	})
}

func TestBacklogEmptiesWhileASplitWaitsForANode(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		receiver := f.AddReceiver("receiver")
		f.subscribeReceivers(receiver)
		receiver.SetStatus(refuseAll)
		f.putObjects(f.GetMachine(0), splitKeyCount)
		f.startUnfinishedSplit(f.GetMachine(2))
		receiver.SetStatus(confirmAll)
		require.Len(t, f.waitForNotifications(receiver, splitKeyCount+1, time.Minute), splitKeyCount+1)
		require.NoError(t, f.WaitForStatus(time.Minute, func(status *adminapi.Status) bool { return status.Webhooks[0].BacklogCount == 0 }))
		require.Equal(t, cluster.SplitInheriting, f.GetMap().Shards[firstChild].GetSplitPhase())
	})
}

// A quarantined copy has no index row, so the child has no link to it.
func TestChildCannotWriteOffACopyThatItsParentHasQuarantined(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, holder, _ := f.getShardMachines()
		key := f.findChildKey("unreadable")
		f.putObject(leader, key, objectSize)
		f.requireHealed()
		for _, m := range excludeMachines(f.ListMachines(), holder) {
			f.rotBody(m, f.objects[key])
		}
		setBodyInjector(holder, disktest.FailOperations(holder.GetDisks().Bodies.ListFiles(segmentSuffix)[0], disktest.OpRead))
		for _, m := range f.ListMachines() {
			require.Error(t, m.GetNode().Bodies.Verify(t.Context(), onlySpace, f.listChunks(m)[0].ID))
		}
		f.requestSplit(onlyShard)
		time.Sleep(time.Minute)
		require.Equal(t, cluster.SplitInheriting, f.GetMap().Shards[firstChild].GetSplitPhase())
		_, err := simcluster.CallAdmin(t.Context(), leader, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: key})
		require.ErrorContains(t, err, holder.Name+" may have a copy that it cannot read")
		f.requireNotLost(leader, time.Minute)
		holder.SetInjector(nil)
		f.requireSplitCluster()
	})
}

// A cut lasts as long as the control group has no majority. This one has no child, so nothing wakes the driver that would undo it.
func TestScanProposesNothingWhileItsShardIsCut(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), splitKeyCount)
		f.replicateToModel()
		f.waitForModel(f.GetMachine(0))
		// The leadership first moves to the preferred node.
		time.Sleep(time.Minute)
		leader := f.waitForLeader(onlyShard)
		bucket := f.GetMap().Buckets[bucketName]
		cut := &object.Split{Step: object.SplitCut, Range: cluster.PositionRange{Last: 1 << 62}, AbsentBuckets: []cluster.BucketID{bucket.ID}}
		require.NoError(t, f.commitCommand(leader, &object.Command{Split: cut}))
		replica := leader.GetNode().Replicas.OpenShard(leader.GetNode().Host.GetGroup(onlyShard))
		startScan := &object.UpdateFeed{Queue: object.GetReplicationQueueID(bucket), StartsScan: true}
		require.NoError(t, replica.ProposeCommand(t.Context(), &object.Command{UpdateFeed: startScan}))
		firstIndex := replica.GetStatus().AppliedIndex
		time.Sleep(5 * time.Second)
		require.Less(t, replica.GetStatus().AppliedIndex-firstIndex, uint64(50))
	})
}
