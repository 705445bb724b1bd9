package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestParentKeepsGarbageWhileItsChildLinksIt(t *testing.T) {
	for name, test := range map[string]struct {
		phase         cluster.SplitPhase
		epochCount    int
		isGarbageKept bool
	}{
		"pending":                {cluster.SplitPending, 2, true},
		"just published":         {cluster.SplitInheriting, 0, true},
		"in the following epoch": {cluster.SplitInheriting, 1, true},
		"after a whole epoch":    {cluster.SplitInheriting, 2, false},
		"finished":               {cluster.SplitFinished, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.put("key", 100)
			f.put("key", 100)
			f.advanceEpochs(OpenEpochCount)
			f.clusterMap.Shards = make([]*cluster.Placement, testShard+2)
			f.clusterMap.Shards[testShard] = &cluster.Placement{Children: []cluster.GroupID{testShard + 1}}
			f.clusterMap.Shards[testShard+1] = &cluster.Placement{Split: &cluster.Split{Parent: testShard, Phase: test.phase, Epoch: uint32(f.machine.GetState().Epoch)}}
			f.advanceEpochs(test.epochCount)
			f.runMaintenance()
			require.Equal(t, test.isGarbageKept, len(f.readChunkTable()) == 2)
		})
	}
}
