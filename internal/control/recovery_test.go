package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
)

func TestRecoveryKeepsALogOnlyIfItLeadsThroughTheNewestMap(t *testing.T) {
	createKey := func(id string) command { return command{CreateAccessKey: &cluster.AccessKey{ID: id}} }
	for name, test := range map[string]struct{ unappliedKeys, expectedKeys []string }{
		"log is behind":             {[]string{"a"}, []string{"a", "b"}},
		"log continues the map":     {[]string{"a", "b", "c"}, []string{"a", "b", "c"}},
		"log has replaced entries":  {[]string{"a", "x", "y"}, []string{"a", "b"}},
		"log has no unapplied part": {nil, []string{"a", "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			lost, survivor := newTestMachine(t), newTestMachine(t)
			batch := survivor.store.NewIndexedBatch()
			defer batch.Close()
			require.NoError(t, writeDelta(batch, makeReplicatedMapPrefix(), newFullDelta(lost.getMap())))
			require.Nil(t, lost.apply(createKey("a")))
			require.Nil(t, lost.apply(createKey("b")))

			state := newRecoveryMachine(&Recovery{ID: 7, Kept: lost.history.getBranch(), Voter: cluster.NewReplicaID(1, 256), LostNodes: []cluster.NodeID{2}}, 1)
			require.NoError(t, state.Load(batch))
			for index, id := range test.unappliedKeys {
				_, err := state.Apply(batch, multiraft.Entry{Index: uint64(2 + index), Data: codec.Marshal(new(createKey(id)))})
				require.NoError(t, err)
			}
			require.NoError(t, state.FinishState(batch))
			require.NoError(t, batch.Commit(pebble.NoSync))
			survivor.reload()

			m := survivor.getMap()
			require.Equal(t, test.expectedKeys, slices.Sorted(maps.Keys(m.AccessKeys)))
			require.Greater(t, m.Version, lost.getMap().Version+recoveryVersionGap)
			require.Equal(t, []cluster.NodeID{1}, m.Control.Nodes)
			require.True(t, m.Nodes[2].IsRemoved)
			require.EqualValues(t, cluster.Version4, m.ClusterVersion)
			require.EqualValues(t, 7, m.RecoveryID)
			require.True(t, survivor.history.getBranch().Includes(lost.getMap().GetPosition()))
		})
	}
}

func TestRecoveredMapPrunesNoNode(t *testing.T) {
	m := newTestMap(3, 3)
	m.Nodes[9] = &cluster.Node{ID: 9, State: cluster.NodeGone}
	require.NotEmpty(t, listPrunableNodes(m, time.Now()))
	m.Version += recoveryVersionGap
	require.Empty(t, listPrunableNodes(m, time.Now()))
}
