package multiraft

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A copied data directory may be a restored one, so beside an original voter it counts as rolled back. If every voter
// is a copy, the cluster was moved or restored as a whole, and the full check suffices. It also does in a group of two.

// recordCopiedLog writes the rowCopiedLog of group to batch.
func recordCopiedLog(reader pebble.Reader, batch *pebble.Batch, group cluster.GroupID) error {
	var state hardState
	var install *installRow
	_, err := readRows(reader, group, namedRow{rowHardState, &state}, namedRow{rowInstall, &install})
	if install != nil {
		state.Last = install.Entry
	}
	return errors.Join(err, setRow(batch, group, rowCopiedLog, state.Last))
}

// hasCopiedLog outlasts StateCopied, because the other voters may ask later. Once it ends, the group has had a leader.
func (g *Group) hasCopiedLog() bool {
	return g.copiedLog != nil && *g.copiedLog == g.storage.state.Last
}

// checkCopies marks result as incomplete until a voter is known to be no copy, or every one has answered.
func (s *survey) checkCopies(result *surveyResult) {
	var silentNodes []cluster.NodeID
	for _, voter := range slices.Concat(s.membership.Voters, s.membership.OutgoingVoters) {
		switch node := voter.Node(); {
		case node == s.group.host.node || s.group.isVoterSkipped(node) || s.hasEveryCommittedEntry(node):
		case s.isSkipped(node) || s.isWiped[node] || s.answers[node] != nil && !s.answers[node].IsCopy:
			result.hasOriginalVoter = true
			return
		case s.answers[node] == nil:
			silentNodes = append(silentNodes, node)
		}
	}
	if len(silentNodes) > 0 {
		result.isComplete, result.isFenceRequired = false, false
		result.awaitedNodes = append(result.awaitedNodes, silentNodes...)
	}
}

// hasEveryCommittedEntry reports whether node is one of only two voters, and has answered with an intact replica.
func (s *survey) hasEveryCommittedEntry(node cluster.NodeID) bool {
	answer := s.answers[node]
	return len(s.membership.Voters) == 2 && !s.membership.IsJoint() && !s.isSkipped(node) &&
		answer != nil && answer.Membership.Generation > 0 && !answer.IsRolledBack
}

func (g *Group) isVoterSkipped(node cluster.NodeID) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Contains(g.skippedNodes, node)
}
