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
	bodySilent = bodyStored + 1
	// bodyNeverStored is bodyAbsent on the disks that the intent names, and bodyReplaced is that on other disks.
	bodyNeverStored = bodySilent + 1
	bodyReplaced    = bodyNeverStored + 1
	bodyStateCount  = bodyReplaced + 1
)

func TestIntentIsExecutedWithAQuorumOfCopiesAndAbortedOnlyWithoutAny(t *testing.T) {
	membership := cluster.NewMembership([]cluster.NodeID{1, 2, 3})
	intent := &shard.OpenIntent{Membership: membership, Command: object.Command{Intent: &object.Intent{}}}
	for _, voter := range membership.Voters {
		intent.Command.Intent.Witnesses = append(intent.Command.Intent.Witnesses, object.Witness{Replica: voter, DiskSetID: uint64(bodyNeverStored)})
	}
	for combination := range bodyStateCount * bodyStateCount * bodyStateCount {
		states := []bodyState{combination % bodyStateCount, combination / bodyStateCount % bodyStateCount, combination / bodyStateCount / bodyStateCount}
		counts, e := map[bodyState]int{}, &evidence{intent, membership, &cluster.Map{}, map[cluster.NodeID]*inspection{}}
		for index, voter := range membership.Voters {
			counts[states[index]]++
			switch state := states[index]; state {
			case bodySilent:
				e.answers[voter.Node()] = nil
			case bodyNeverStored, bodyReplaced:
				counts[bodyAbsent]++
				e.answers[voter.Node()] = &inspection{Witness: object.Witness{Replica: voter, DiskSetID: uint64(state)}, Body: bodyAbsent}
			default:
				e.answers[voter.Node()] = &inspection{Witness: object.Witness{Replica: voter}, Body: state}
			}
		}
		decision := e.findDecision()
		require.Equal(t, counts[bodyStored] >= 2 || counts[bodyAbsent] == 3 && counts[bodyNeverStored] >= 2, decision != nil, "%v", states)
		require.Equal(t, counts[bodyAbsent] == 3, e.isAbsentEverywhere(), "%v", states)
		if decision != nil {
			require.Len(t, decision.Receipts, counts[bodyStored], "%v", states)
		} else if counts[bodyStored] == 1 && counts[bodySilent] < 2 {
			sources, targets := e.planCopies()
			require.Equal(t, cluster.NodeID(slices.Index(states, bodyStored)+1), sources[0], "%v", states)
			require.Len(t, targets, 2-counts[bodySilent], "%v", states)
		}
	}
}
