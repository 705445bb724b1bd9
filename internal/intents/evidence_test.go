package intents

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// bodySilent stands for a node whose call has failed.
	bodySilent     = bodyStored + 1
	bodyStateCount = bodySilent + 1
)

func TestIntentIsExecutedWithAQuorumOfCopiesAndLostOnlyWithoutAny(t *testing.T) {
	membership := cluster.NewMembership([]cluster.NodeID{1, 2, 3})
	intent := &shard.OpenIntent{Membership: membership, Command: object.Command{Intent: &object.Intent{}}}
	for combination := range bodyStateCount * bodyStateCount * bodyStateCount {
		states := []bodyState{combination % bodyStateCount, combination / bodyStateCount % bodyStateCount, combination / bodyStateCount / bodyStateCount}
		counts, e := map[bodyState]int{}, &evidence{intent, membership, &cluster.Map{}, map[cluster.NodeID]*inspection{}}
		for index, voter := range membership.Voters {
			if counts[states[index]]++; states[index] == bodySilent {
				e.answers[voter.Node()] = nil
			} else {
				e.answers[voter.Node()] = &inspection{Witness: object.Witness{Replica: voter}, Body: states[index]}
			}
		}
		decision := e.findDecision()
		require.Equal(t, counts[bodyStored] >= 2, decision != nil, "%v", states)
		require.Equal(t, counts[bodyAbsent] == 3, e.isLost(), "%v", states)
		if decision != nil {
			require.Len(t, decision.Receipts, counts[bodyStored], "%v", states)
		} else if counts[bodyStored] == 1 && counts[bodySilent] < 2 {
			sources, targets := e.planCopies()
			require.Equal(t, cluster.NodeID(slices.Index(states, bodyStored)+1), sources[0], "%v", states)
			require.Len(t, targets, 2-counts[bodySilent], "%v", states)
		}
	}
}
