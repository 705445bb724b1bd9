package replica

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func (t transition) hasQuarantinedMember() bool {
	return slices.ContainsFunc(t.quarantined, func(replica cluster.ReplicaID) bool { return t.current.FindMember(replica.Node()) == replica })
}

// removeQuarantined drops the quarantined members, after which adjustLearners adds their nodes under new replica IDs.
// Those nodes keep and serve their bodies meanwhile.
func (t transition) removeQuarantined(next *cluster.Membership) bool {
	remaining := cluster.Membership{Voters: subtract(t.current.Voters, t.quarantined)}
	if !t.hasQuarantinedMember() || !remaining.HasQuorum(append(slices.Clip(t.caughtUp), t.leader)) {
		return false
	}
	if len(remaining.Voters) < len(t.current.Voters) {
		next.Voters, next.OutgoingVoters = remaining.Voters, t.current.Voters
	}
	next.Learners, next.Retiring = subtract(t.current.Learners, t.quarantined), subtract(t.current.Retiring, t.quarantined)
	return true
}
