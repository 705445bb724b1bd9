package startupmodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In this model a voter has a marker of lineage 1, and a copy of its disk runs the full check of lineage 2.
// Meanwhile the group replaces the outgoing voter with the heir, which inherits the record of the source.

const (
	sourceVoter = iota
	outgoingVoter
	heirVoter

	ruleSourceHasMoved rule = "the source has applied the move"
	ruleKeepOwnRecord  rule = "an inherited record replaces no other"
)

type inheritanceState struct {
	records  [voterCount]uint8
	hasMoved [voterCount]bool
	// sentRecord is on its way from the source to the heir.
	sentRecord  uint8
	isInherited bool
	// isAnswered, hasSeenMove and hasPassed belong to the full check.
	isAnswered             [voterCount]bool
	hasSeenMove, hasPassed bool
}

func (s inheritanceState) listSuccessors(removedRule rule) (successors []inheritanceState) {
	for voter := range voterCount {
		moved, probed := s, s
		moved.hasMoved[voter] = true
		probed.records[voter], probed.isAnswered[voter], probed.hasSeenMove = 2, true, s.hasSeenMove || s.hasMoved[voter]
		successors = append(successors, moved, probed)
	}
	passed, sent, received := s, s, s
	passed.hasPassed = s.hasPassed || s.isAnswered[sourceVoter] && (s.hasSeenMove && s.isAnswered[heirVoter] || !s.hasSeenMove && s.isAnswered[outgoingVoter])
	if s.hasMoved[heirVoter] && (s.hasMoved[sourceVoter] || removedRule == ruleSourceHasMoved) {
		sent.sentRecord = s.records[sourceVoter]
	}
	if s.sentRecord != 0 && (s.records[heirVoter] == 0 || removedRule == ruleKeepOwnRecord) {
		received.records[heirVoter], received.isInherited = s.sentRecord, true
	}
	return append(successors, passed, sent, received)
}

// exploreInheritance reports whether the heir alone can confirm lineage 1, and whether it can after the full check has passed.
func exploreInheritance(removedRule rule) (isConfirmed, isConfirmedWrongly bool) {
	isSeen := map[inheritanceState]bool{}
	for queue := []inheritanceState{{records: [voterCount]uint8{sourceVoter: 1, outgoingVoter: 1}}}; len(queue) > 0; queue = queue[1:] {
		if s := queue[0]; !isSeen[s] {
			isSeen[s], queue = true, append(queue, s.listSuccessors(removedRule)...)
			if s.isInherited && s.records[heirVoter] == 1 {
				isConfirmed, isConfirmedWrongly = true, isConfirmedWrongly || s.hasPassed
			}
		}
	}
	return isConfirmed, isConfirmedWrongly
}

func TestInheritedRecordConfirmsNoReplacedLineage(t *testing.T) {
	isConfirmed, isConfirmedWrongly := exploreInheritance("")
	require.True(t, isConfirmed)
	require.False(t, isConfirmedWrongly)
	for _, removedRule := range []rule{ruleSourceHasMoved, ruleKeepOwnRecord} {
		_, isConfirmedWrongly = exploreInheritance(removedRule)
		require.True(t, isConfirmedWrongly, "without the rule that %s", removedRule)
	}
}
