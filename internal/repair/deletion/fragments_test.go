package deletion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

var fragmentCode = cluster.NewCodeID(1, 2, 1)

// newFragmentShard is seen from node 9, in a map whose slot 0 belongs to node 4.
func newFragmentShard() Shard {
	set := cluster.HolderSet{Code: fragmentCode, Slots: []cluster.HolderSlot{{Holder: 4}, {Holder: 5}, {Holder: 6}}}
	return Shard{Self: 9, Map: &cluster.Map{Version: 7, Shards: []*cluster.Placement{{HolderSets: []cluster.HolderSet{set}}}}}
}

func TestFragmentIsAnOrphanOnlyIfEveryVoterSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Shard, *Fragment)
		expected Verdict
	}{
		"all agree":            {func(*Shard, *Fragment) {}, DeleteOrphan},
		"no vote":              {func(_ *Shard, f *Fragment) { f.Votes = nil }, Keep},
		"silent voter":         {func(_ *Shard, f *Fragment) { f.Votes = f.Votes[:2] }, Keep},
		"referenced":           {func(_ *Shard, f *Fragment) { f.Votes[2].IsReferenced = true }, Keep},
		"open epoch":           {func(_ *Shard, f *Fragment) { f.Votes[2].IsEpochClosed = false }, Keep},
		"untrusted voter":      {func(_ *Shard, f *Fragment) { f.Votes[2].CanProveOrphans = false }, Keep},
		"other membership":     {func(_ *Shard, f *Fragment) { f.Votes[2].Membership.Generation++ }, Keep},
		"silent outgoing":      {func(_ *Shard, f *Fragment) { f.Votes[0].Membership.OutgoingVoters = []cluster.ReplicaID{77} }, Keep},
		"old map":              {func(_ *Shard, f *Fragment) { f.Votes[0].Membership.PlacementVersion = 1 }, Keep},
		"suspended by the map": {func(s *Shard, _ *Fragment) { s.Map.Shards[0].IsOrphanDeletionSuspended = true }, Keep},
	} {
		shard, fragment, membership := newFragmentShard(), &Fragment{}, cluster.NewMembership([]cluster.NodeID{1, 2, 3})
		for _, voter := range membership.Voters {
			fragment.Votes = append(fragment.Votes, Vote{inventory.ReferenceState{IsEpochClosed: true}, voter, membership, true})
		}
		test.change(&shard, fragment)
		require.Equal(t, test.expected, Decide(shard, Body{Fragment: fragment}), name)
	}
}

func TestMovedFragmentNeedsASettledSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Shard, *Body)
		expected Verdict
	}{
		"confirmed":            {func(*Shard, *Body) {}, DeleteMoved},
		"unconfirmed":          {func(_ *Shard, b *Body) { b.Fragment.Successor = 0 }, Keep},
		"not rehashed":         {func(_ *Shard, b *Body) { b.Fragment.RehashedHolder = 0 }, Keep},
		"successor's old map":  {func(_ *Shard, b *Body) { b.Fragment.SuccessorMapVersion-- }, Keep},
		"other slot":           {func(_ *Shard, b *Body) { b.ID = chunk.ID{}.GetFragmentID(1) }, Keep},
		"own slot":             {func(s *Shard, _ *Body) { s.Self = 4 }, Keep},
		"slot is moving again": {func(s *Shard, _ *Body) { s.Map.Shards[0].HolderSets[0].Slots[0].Incoming = 9 }, Keep},
		"shard has moved": {func(s *Shard, b *Body) {
			s.Map.Nodes, s.HasCompleteVoter, b.Fragment.Successor = map[cluster.NodeID]*cluster.Node{9: {}}, true, 0
			b.IsRehashed = true
		}, Keep},
	} {
		shard, body := newFragmentShard(), Body{Fragment: &Fragment{Code: fragmentCode, Successor: 4, SuccessorMapVersion: 7, RehashedHolder: 4}}
		test.change(&shard, &body)
		require.Equal(t, test.expected, Decide(shard, body), name)
	}
}
