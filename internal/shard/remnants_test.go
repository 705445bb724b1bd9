package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func TestNoRowKeepsTheNameOfAKeyThatIsDeletedDuringACount(t *testing.T) {
	for name, count := range map[string]object.Command{
		"usage":    {CountUsage: &object.CountUsage{}},
		"prefixes": {CountPrefixes: &object.CountPrefixes{Bucket: 255}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.version = cluster.Version1
			for index := range usageBudget + 1 {
				f.put(fmt.Sprint("secret/", index), 1)
			}
			f.version = cluster.SupportedVersion
			f.requireSuccess(&count)
			remnants, err := ListRemnants(f.store, testShard)
			require.NoError(t, err)
			require.Len(t, remnants, 1)
			require.True(t, remnants[0].IsAmong(remnants))

			for index := range usageBudget + 1 {
				f.delete(fmt.Sprint("secret/", index), 0)
			}
			clear(f.clusterMap.Buckets)
			f.advanceEpochs(OpenEpochCount)
			f.runMaintenance()
			require.NotContains(t, fmt.Sprint(f.dumpRows(metastore.SpaceState.MakeGroupKey(testShard))), "secret")
			remnants, err = ListRemnants(f.store, testShard)
			require.NoError(t, err)
			require.Empty(t, remnants)
		})
	}
}
