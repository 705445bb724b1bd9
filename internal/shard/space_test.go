package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestExpiryStaysWithinTheDeleteBudgetAndSkipsNoVersion(t *testing.T) {
	f := newFixture(t)
	f.setRule(cluster.LifecycleRule{ExpirationDays: 1})
	for index := range 10 {
		f.put(fmt.Sprint("key", index), 1)
	}
	f.now = f.now.Add(3 * day)
	for _, step := range []struct{ budgetBytes, expectedBytes int }{{-1, 0}, {3, 0}, {11, 8}, {12, 12}, {100, 20}} {
		f.planner.MaxDeletedKeyBytes = step.budgetBytes
		commands, hasMore := f.plan()
		require.False(t, hasMore)
		byteCount := 0
		for _, command := range commands {
			byteCount += GetSpaceUse(command).DeletedKeyBytes
		}
		require.Equal(t, step.expectedBytes, byteCount, "budget %d", step.budgetBytes)
		f.applyCommands(commands)
	}
	require.Empty(t, f.listKeys(object.ListVersions))
}

func TestExpiryWithoutDeleteMarkersStillRemovesNoncurrentVersions(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	f.setRule(cluster.LifecycleRule{ExpirationDays: 1, NoncurrentDays: 1})
	ids := f.putVersions("key", 2)
	f.now, f.planner.SkipsDeleteMarkers = f.now.Add(3*day), true
	commands, _ := f.plan()
	f.applyCommands(commands)
	require.Len(t, f.listKeys(object.ListVersions), 1)
	require.Equal(t, ids[1], f.get("key", 0).Version.GetVersionID())
}
