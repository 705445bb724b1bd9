package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// requireConsistentUsage checks the usage rows against the versions that they cover, and returns the number of those.
func (f *fixture) requireConsistentUsage() (objectCount int64) {
	f.t.Helper()
	v := &view{reader: f.store, shard: testShard}
	state, expected, actual := v.getState(), map[cluster.BucketID]Usage{}, map[cluster.BucketID]Usage{}
	for _, versions := range []table{tableObject, tableHistory} {
		for key, value := range v.scan(versions.makeKey(testShard), nil) {
			n, row := parseName(key), v.decodeVersion(value)
			if !row.IsDeleteMarker && (state.IsUsageExact() || makeUsagePosition(n, row) <= state.UsageCursor) {
				expected[n.bucket] = expected[n.bucket].Add(Usage{1, row.Size})
				objectCount++
			}
		}
	}
	_, _, err := AddUsage(f.store, testShard, actual)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, actual)
	return objectCount
}

func TestUsageOfAnUpgradedShardBecomesExactUnderWrites(t *testing.T) {
	for seed := range uint64(5) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t)
		buckets := []*cluster.Bucket{{ID: 1, Revision: 1}, {ID: 2, Revision: 1, Versioning: cluster.VersioningEnabled}, {ID: 3, Revision: 1}}
		writeRandomly := func(count int) {
			for range count {
				f.bucket = buckets[random.IntN(len(buckets))]
				key := fmt.Sprint("key\x00\xff", random.IntN(300))
				if random.IntN(4) == 0 {
					// This key gets more versions than one entry counts.
					f.bucket, key = buckets[1], "key"
				}
				switch choice := random.IntN(8); {
				case choice == 0:
					f.delete(key, 0)
				case choice == 1 && f.get(key, 0).Version != nil:
					f.delete(key, f.get(key, 0).Version.GetVersionID())
				default:
					f.put(key, 1+random.IntN(1000))
				}
			}
		}
		f.version = cluster.Version1
		writeRandomly(2500)
		require.Empty(t, f.dumpRows(tableUsage.makeKey(testShard)))

		f.version = cluster.Version2
		entryCount := 0
		for ; !f.machine.GetState().IsUsageExact(); entryCount++ {
			require.Less(t, entryCount, 20)
			writeRandomly(60)
			previousCount := f.machine.GetState().CountedObjectCount
			f.requireSuccess(&object.Command{CountUsage: &object.CountUsage{}})
			require.LessOrEqual(t, f.machine.GetState().CountedObjectCount-previousCount, int64(usageBudget))
			require.NoError(t, f.machine.Load(f.store))
			f.requireConsistentRows()
		}
		require.Greater(t, entryCount, 3)
		writeRandomly(200)
		f.requireConsistentRows()
		require.True(t, f.machine.GetState().IsUsageExact())
	}
}

func TestPlannerCountsUsageAfterAnUpgradeAndAfterASalvage(t *testing.T) {
	f := newFixture(t)
	f.version = cluster.Version1
	f.put("key", 7)
	require.False(t, f.machine.GetState().IsUsageExact())

	f.version = cluster.SupportedVersion
	for range 2 {
		f.runMaintenance()
		require.True(t, f.machine.GetState().IsUsageExact())
		require.EqualValues(t, 1, f.requireConsistentUsage())
		require.NoError(t, RebuildDerivedRows(f.store, testShard))
		require.NoError(t, f.machine.Load(f.store))
	}
	f.runMaintenance()
	f.delete("key", 0)
	require.Empty(t, f.dumpRows(tableUsage.makeKey(testShard)))
}
