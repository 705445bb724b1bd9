package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/replica"
)

func (f fixture) getMessage(t *testing.T, code string) string {
	status := f.BuildStatus("")
	require.Contains(t, listCodes(status), code)
	return status.Problems[slices.Index(listCodes(status), code)].Message
}

func TestUploadsAreRefusedOnceAQuorumNeedsAFullNode(t *testing.T) {
	f := newFixture(7, 1)
	f.Map.ChunkSize = 50
	for node, freeBytes := range map[cluster.NodeID]int64{1: 340, 2: 500, 3: 500} {
		f.Reports[node].Disks = []adminapi.DiskStatus{{IsInService: true, CapacityBytes: 1000, FreeBytes: freeBytes, ReservedBytes: 300}, {FreeBytes: 900}}
	}
	require.Equal(t, adminapi.SpaceSummary{CapacityBytes: 3000, FreeBytes: 1340, AvailableBytes: 440, UploadBytes: 40, TwoCopyUploadBytes: 220}, f.BuildStatus("").Space)

	f.Reports[2].MetadataVolume = &adminapi.MetadataVolume{Level: "low"}
	require.Contains(t, f.getMessage(t, "uploads_refused"), "in 1 shard (0), for lack of space on node1, node2.")

	f.silence(transport.ErrUnreachable, 2)
	require.Equal(t, adminapi.SpaceSummary{CapacityBytes: 2000, FreeBytes: 840, AvailableBytes: 240, UploadBytes: 40, FullShardCount: 1, IsPartial: true}, f.BuildStatus("").Space)
}

func TestUnmountedDisksAreNotReportedAsFull(t *testing.T) {
	f := newFixture(7, 1)
	f.Reports[1].Disks = []adminapi.DiskStatus{{}}
	require.NotContains(t, listCodes(f.BuildStatus("")), "no_body_disk")
	f.Reports[2].Disks = []adminapi.DiskStatus{{}, {}}
	require.Contains(t, f.getMessage(t, "no_body_disk"), "in 1 shard (0), and so can reads, because no body disk is in service on node1, node2.")
	require.NotContains(t, listCodes(f.BuildStatus("")), "uploads_refused")
	require.False(t, f.BuildStatus("").Nodes[0].IsFull)
	require.Equal(t, 1, f.BuildStatus("").Space.DisklessShardCount)
	require.True(t, f.BuildStatus("").Shards[0].IsDiskless)
}

func TestUsedFractionOmitsTheSpaceReservedForRoot(t *testing.T) {
	f := newFixture(7, 1)
	f.Reports[1].Disks = []adminapi.DiskStatus{{IsInService: true, CapacityBytes: 1000, UsedBytes: 100, FreeBytes: 300}}
	require.InDelta(t, 0.25, f.BuildStatus("").Space.GetUsedFraction(), 0.001)
}

func TestShardWaitsUntilItsRebuildHasATarget(t *testing.T) {
	f := newFixture(7, 1)
	f.modify(loseBodies, 3)
	require.Zero(t, f.BuildStatus("").WaitingShardCount)
	f.silence(transport.ErrUnreachable, 3)
	require.Equal(t, 1, f.BuildStatus("").WaitingShardCount)
	f.retarget(cluster.MoveRebuild, 1, 2, 4)
	require.Zero(t, f.BuildStatus("").WaitingShardCount)
}

func TestNoEstimateRestsOnANodeThatHasFinishedNoBatch(t *testing.T) {
	f := newFixture(7, 1)
	f.modify(loseBodies, 2, 3)
	f.Reports[2].Repair.BytesPerSecond, f.Reports[3].Repair.SampleDuration = 1000, time.Second
	require.Positive(t, f.BuildStatus("").Repair.EstimatedSeconds)
	f.Reports[3].Repair.SampleDuration = 30 * time.Second
	require.Zero(t, f.BuildStatus("").Repair.EstimatedSeconds)
}

func TestSpaceCountsEachFileSystemOnce(t *testing.T) {
	f := newFixture(7, 1)
	for index, disk := range []struct{ fileSystemID, state string }{{"1", "active"}, {"1", "active"}, {"1", "draining"}, {"2", "active"}} {
		f.Reports[1].Disks = append(f.Reports[1].Disks, adminapi.DiskStatus{
			Directory: fmt.Sprint("/", index), FileSystemID: disk.fileSystemID, State: disk.state,
			IsInService: true, CapacityBytes: 1000, FreeBytes: 500, ReservedBytes: 300,
		})
	}
	require.Equal(t, adminapi.SpaceSummary{CapacityBytes: 2000, FreeBytes: 1000, AvailableBytes: 400, UploadBytes: 400}, f.BuildStatus("").Space)
}

func TestTwoCopiesAreReportedWithTheirAgeAndNextStep(t *testing.T) {
	f := newFixture(7, 1)
	f.modify(func(r *replica.Report) { r.ChunkCount = 40 }, 1, 2)
	f.silence(transport.ErrUnreachable, 3)
	f.Time, f.Map.Settings.ReplaceAfter = time.Date(2027, 1, 8, 12, 2, 0, 0, time.UTC), 10*time.Minute
	require.Contains(t, f.getMessage(t, "two_copies"), "once node3 has been down for 10m0s")

	node := f.Map.Nodes[3]
	node.IsDown, node.DownUnixMilli = true, f.Time.Add(-2*time.Minute).UnixMilli()
	require.Equal(t, "Only two copies of 1 shard (0) are complete, since Jan 8 12:00:00 UTC (2 minutes ago). "+
		"The rebuild starts at Jan 8 12:10:00 UTC (8 minutes from now) at the earliest.", f.getMessage(t, "two_copies"))
	status := f.BuildStatus("")
	require.Equal(t, adminapi.RedundancySummary{
		TwoCopyShardCount: 1, SinceUnixMilli: node.DownUnixMilli, RebuildUnixMilli: node.DownUnixMilli + 600_000, AbsentBodies: 40,
	}, status.Redundancy)
	require.Equal(t, 1, status.Nodes[2].ReplicaCount)

	node.IsInMaintenance = true
	require.Contains(t, f.getMessage(t, "two_copies"), "No rebuild starts while node3 is in maintenance")
	f.retarget(cluster.MoveRebuild, 1, 2, 4)
	require.Contains(t, f.getMessage(t, "two_copies"), "(2 minutes ago). The third is being rebuilt")

	f = newFixture(3, 1)
	f.silence(transport.ErrUnreachable, 3)
	require.Contains(t, f.getMessage(t, "two_copies"), "no node can replace node3")
}

func TestSilentVotersAreNamedAndTheirChunksAreNotLost(t *testing.T) {
	f := newFixture(7, 1)
	f.Map.Nodes[3].Name = "node3%d"
	f.modify(loseLastCopy, 1, 2, 3)
	require.EqualValues(t, 1, f.BuildStatus("").Repair.LostChunks)

	f.silence(transport.ErrUnreachable, 2, 3)
	f.modify(loseQuorum, 1)
	status := f.BuildStatus("")
	require.Equal(t, "node2, node3%d do not answer", status.Shards[0].Reason)
	require.Contains(t, f.getMessage(t, "no_quorum"), ": node2, node3%d do not answer.")
	require.Zero(t, status.Repair.LostChunks)
	require.EqualValues(t, 1, status.Repair.UnreachableChunks)
	require.Equal(t, 1, status.UnconfirmedShardCount)

	f.silence(transport.ErrReplaced, 2, 3)
	require.Equal(t, "node2 was wiped or removed", f.BuildStatus("").Shards[0].Reason)
}

func TestMoveIsReportedFromItsPlanToItsEnd(t *testing.T) {
	f := newFixture(7, 1)
	f.Map.Control.Nodes = append(f.Map.Control.Nodes, 1, 2)
	f.Map.Nodes[3].State = cluster.NodeDraining
	require.Equal(t, adminapi.MoveSummary{WaitingCount: 1}, f.BuildStatus("").Moves)

	f.modify(func(r *replica.Report) { r.ByteCount = 1000 }, 1, 2, 3)
	f.retarget(cluster.MoveDrain, 1, 2, 4)
	require.Equal(t, adminapi.MoveSummary{RunningCount: 1, TotalBytes: 1000, RemainingBytes: 1000}, f.BuildStatus("").Moves)

	learner := cluster.NewReplicaID(4, 2)
	f.setMembership(func(m *cluster.Membership) { m.Learners = []cluster.ReplicaID{learner} }, 1, 2, 3)
	f.addReport(replica.Report{ID: learner, IsCurrent: true, ByteCount: 1000, Backlog: repair.Backlog{BodyCount: 3, ByteCount: 300}})
	status := f.BuildStatus("")
	require.Equal(t, adminapi.MoveSummary{RunningCount: 1, TotalBytes: 1000, RemainingBytes: 300}, status.Moves)
	require.Zero(t, status.Nodes[3].MissingBodies)
	require.EqualValues(t, 3, status.Nodes[3].IncomingBodies)

	f.modify(func(r *replica.Report) { r.AppliedIndex = 99 }, 3)
	require.EqualValues(t, 1, f.GetGroup(0).ChooseReadSource().ID.Node())
}

func TestMovesToAnAddedNodeAreAwaitedBeforeTheyStart(t *testing.T) {
	f, request := newFixture(3, 8), adminapi.WaitRequest{IncludesMoves: true}
	require.True(t, request.IsSatisfiedBy(&f.BuildStatus("").Summary))
	f.Map.Nodes[4], f.Reports[4] = &cluster.Node{ID: 4, Name: "node4", Zone: "zone4"}, &NodeReport{MapVersion: 1}
	require.False(t, request.IsSatisfiedBy(&f.BuildStatus("").Summary))
	f.Map.Settings.IsRebalancePaused = true
	require.True(t, request.IsSatisfiedBy(&f.BuildStatus("").Summary))
}

func TestZoneWithAMajorityIsAWarning(t *testing.T) {
	f := newFixture(3, 2)
	require.Empty(t, f.BuildStatus("").Problems)
	f.Map.Nodes[2].Zone = "zone1"
	require.Contains(t, f.getMessage(t, "zone_majority"), "Zone zone1 holds a majority of the voters of 2 shards")
	require.True(t, f.BuildStatus("").IsHealed)
}

func TestUploadSpaceAllowsForEveryCopyAndForSharedFileSystems(t *testing.T) {
	for name, test := range map[string]struct {
		fileSystemIDs                          []string
		freeBytes                              []int64
		zoneCount                              int
		expectedFreeBytes, expectedUploadBytes int64
	}{
		"one node":        {[]string{"a:1"}, []int64{900}, 1, 900, 900},
		"one machine":     {[]string{"a:1", "a:1", "a:1"}, []int64{900, 900, 900}, 3, 900, 300},
		"earlier release": {[]string{"1", "1", "1"}, []int64{900, 900, 900}, 3, 2700, 900},
		"one large node":  {[]string{"a:1", "b:1", "c:1", "d:1"}, []int64{900, 100, 100, 100}, 4, 1200, 150},
		"one large zone":  {[]string{"a:1", "b:1", "c:1", "d:1"}, []int64{300, 300, 300, 300}, 3, 1200, 300},
		"one zone":        {[]string{"a:1", "b:1", "c:1", "d:1"}, []int64{300, 300, 300, 300}, 1, 1200, 400},
	} {
		var nodes []adminapi.NodeStatus
		for index, id := range test.fileSystemIDs {
			nodes = append(nodes, adminapi.NodeStatus{
				Name: fmt.Sprint(index), Zone: fmt.Sprint(index % test.zoneCount),
				Disks: []adminapi.DiskStatus{{FileSystemID: id, IsInService: true, FreeBytes: test.freeBytes[index]}},
			})
		}
		space := sumSpace(nodes)
		require.Equal(t, test.expectedFreeBytes, space.FreeBytes, name)
		require.Equal(t, test.expectedUploadBytes, space.UploadBytes, name)
	}
}

func TestNoRebuildIsAnnouncedWithoutControlLeaderOrDuringAStall(t *testing.T) {
	f := newFixture(7, 1)
	f.silence(transport.ErrUnreachable, 3, 6, 7)
	f.modify(loseQuorum, 5)
	f.IsMapCurrent, f.Map.Nodes[3].DownUnixMilli = false, 1
	require.Contains(t, f.getMessage(t, "two_copies"), "No rebuild can start while the control group has no leader")
	require.Zero(t, f.BuildStatus("").Redundancy.RebuildUnixMilli)
	require.NotContains(t, fmt.Sprint(f.BuildStatus("").Problems), "rebuilt")

	f = newFixture(7, 1)
	f.modify(func(r *replica.Report) { loseBodies(r); r.Backlog.StallReason = "no space" }, 3)
	f.Reports[3].Repair.BytesPerSecond = 100
	require.Contains(t, f.getMessage(t, "two_copies"), "is stalled")
	require.NotContains(t, listCodes(f.BuildStatus("")), "repair_slow")
}

func TestSlowRepairIsReportedBetweenTwoTransfers(t *testing.T) {
	f := newFixture(7, 1)
	f.modify(func(r *replica.Report) { loseBodies(r); r.Backlog.ByteCount = 1 << 30 }, 3)
	f.Reports[1].Repair.UploadLimitBytesPerSecond = 100 << 10
	require.Contains(t, f.getMessage(t, "repair_slow"), "would need 81 minutes")
}

func TestNoUploadFitsWhileMetadataVolumesRefuseAll(t *testing.T) {
	f := newFixture(7, 1)
	for node := range cluster.NodeID(3) {
		f.Reports[node+1].Disks = []adminapi.DiskStatus{{IsInService: true, CapacityBytes: 1 << 40, FreeBytes: 1 << 30}}
	}
	f.Reports[1].MetadataVolume = &adminapi.MetadataVolume{Level: "low"}
	require.EqualValues(t, 1<<30, f.BuildStatus("").Space.UploadBytes)
	f.Reports[2].MetadataVolume = &adminapi.MetadataVolume{Level: "low"}
	require.Zero(t, f.BuildStatus("").Space.UploadBytes)
}

func TestNoRebuildIsAnnouncedOnACriticalMetadataVolume(t *testing.T) {
	f := newFixture(3, 1)
	f.modify(loseBodies, 3)
	f.Reports[3].MetadataVolume = &adminapi.MetadataVolume{Level: "critical"}
	require.Contains(t, f.getMessage(t, "two_copies"), "The third waits for space on the metadata volume of node3.")
}
