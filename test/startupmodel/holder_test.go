package startupmodel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This model has two processes with copies of one voter's disk, each in its full check, and that voter's two peers.
// The processes have any epochs, and a peer may crash at any time. Its return to the pinned process, once a later
// holder without a pin has ended, is the same step.

const (
	ruleRisingEpoch   rule = "a holder yields only to a higher epoch"
	ruleDurableHolder rule = "a holder is durable before its probe is answered"
)

// holderState numbers the processes from 1. A record of 0 names the process from before the copy, whose epoch is 0.
type holderState struct {
	records, savedRecords [2]uint8
	// isAnswered is indexed by process and peer.
	isAnswered [3][2]bool
}

// hasTwoMajorities reports whether two processes have passed their checks and each is admitted by a peer.
func (s holderState) hasTwoMajorities() bool {
	isActive := func(process uint8) bool { return s.isAnswered[process] == [2]bool{true, true} }
	return s.records[0] != s.records[1] && isActive(s.records[0]) && isActive(s.records[1])
}

func (s holderState) listSuccessors(epochs [3]int, removedRule rule) (successors []holderState) {
	for peer, record := range s.records {
		crashed, answered := s, s
		crashed.records[peer], answered.isAnswered[record][peer] = s.savedRecords[peer], true
		if removedRule != ruleDurableHolder {
			answered.savedRecords[peer] = record
		}
		successors = append(successors, crashed, answered)
		for process, epoch := range epochs {
			if admitted := s; epoch > epochs[record] || removedRule == ruleRisingEpoch {
				admitted.records[peer] = uint8(process)
				successors = append(successors, admitted)
			}
		}
	}
	return successors
}

func canReachTwoMajorities(removedRule rule) bool {
	for _, epochs := range [][3]int{{0, 1, 1}, {0, 1, 2}} {
		initial := holderState{isAnswered: [3][2]bool{{true, true}}}
		isSeen := map[holderState]bool{}
		for queue := []holderState{initial}; len(queue) > 0; queue = queue[1:] {
			if s := queue[0]; s.hasTwoMajorities() {
				return true
			} else if !isSeen[s] {
				isSeen[s], queue = true, append(queue, s.listSuccessors(epochs, removedRule)...)
			}
		}
	}
	return false
}

func TestOnlyOneCopyOfAVoterIsInAMajority(t *testing.T) {
	require.False(t, canReachTwoMajorities(""))
	for _, removedRule := range []rule{ruleRisingEpoch, ruleDurableHolder} {
		require.True(t, canReachTwoMajorities(removedRule), "without the rule that %s", removedRule)
	}
}
