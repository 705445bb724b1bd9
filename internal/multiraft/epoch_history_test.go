package multiraft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestEpochHistoryStaysSmallAndOverlapsEveryEarlierOne(t *testing.T) {
	const epochsPerYear = 365 * 24 * 60
	var history epochHistory
	earlier := map[uint32]epochHistory{}
	for epoch := uint32(1); epoch <= epochsPerYear/4; epoch++ {
		if history = history.addRecord(epochRecord{Epoch: epoch, Record: entryRecord{Entry: EntryID{Term: 1, Index: uint64(epoch)}}}); epoch%997 == 0 {
			earlier[epoch] = history
		}
	}
	require.Less(t, len(history), 256)
	for epoch, other := range earlier {
		common, isDifferent := history.compare(other)
		require.False(t, isDifferent)
		require.LessOrEqual(t, epoch-uint32(common.Entry.Index), (epochsPerYear/4-uint32(common.Entry.Index))/epochRecordDensity)
	}
}

func TestEpochsAreRecordedFromClusterVersion4AndOutlastASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfVersion(t, 3, 3, cluster.Version3)
		c.write(nextEpochValue)
		c.readValues(0)
		require.Empty(t, c.getTermHistory(0).Epochs)
		c.waitForRegistrations()
		c.crashNode(2)
		c.setClusterVersion(cluster.Version4)
		c.write(slices.Concat([]string{nextEpochValue, nextEpochValue}, slices.Repeat([]string{"value"}, 16*maxRetentionFactor+100))...)
		c.startNode(2)
		c.readValues(2)
		c.crashNodes(0, 2)
		c.startNodes(0, 2)
		c.readValues(0)
		require.Len(t, c.getTermHistory(2).Epochs, 2)
		require.Equal(t, c.getTermHistory(0).Epochs, c.getTermHistory(2).Epochs)
	})
}

// A leader that returns to a memory image continues its term, so its writes leave the term records of both histories equal.
func TestDifferentEpochRecordsStopBothHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNode(movedNodeIndex)
		c.write(nextEpochValue)
		laterRecords := c.getTermHistory(movedNodeIndex).Records
		synctest.Wait()
		c.crashNode(movedNodeIndex)
		c.startNodes(0, 1, 2)
		c.write(nextEpochValue, "restored")
		c.readValues(0)
		c.crashNodes(1, 2)
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNode(2)
		time.Sleep(time.Minute)
		restored := c.getGroup(0)
		restored.post(func() { restored.storage.terms.Records = laterRecords })
		c.addLearnerOnFirstNode()
		require.Same(t, restored, c.getGroup(0), "the restored replica was destroyed")
		require.True(t, restored.GetStatus().State.IsDiverged())
		require.True(t, c.getGroup(movedNodeIndex).GetStatus().State.IsDiverged())
	})
}
