package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
)

// newWitnessedMembership returns three voters whose ledger IDs are 1.
func newWitnessedMembership() (membership cluster.Membership, witnesses []object.Witness) {
	membership = cluster.NewMembership([]cluster.NodeID{1, 2, 3})
	for _, voter := range membership.Voters {
		witnesses = append(witnesses, object.Witness{Replica: voter, LedgerID: 1})
	}
	return membership, witnesses
}

// witnessHistory is what has happened to one witness, as a set of the following flags.
type witnessHistory int

const (
	hasGivenReceipt witnessHistory = 1 << iota
	hasRestarted
	hasLostBody
	hasOtherDisks
	hasFailedDisk
	isSilent
	witnessHistoryCount
)

func (h witnessHistory) makeAnswer(witness object.Witness) *fenceResponse {
	answer := &fenceResponse{Witness: witness, HasWitnessed: h&(hasGivenReceipt|hasRestarted) == hasGivenReceipt, Body: bodyAbsent}
	if h&hasRestarted != 0 {
		answer.Witness.LedgerID++
	}
	if h&hasOtherDisks != 0 {
		answer.Witness.DiskSetID++
	}
	switch {
	case h&isSilent != 0:
		return nil
	case h&hasFailedDisk != 0:
		answer.Body = bodyUnknown
	case h&(hasGivenReceipt|hasLostBody) == hasGivenReceipt:
		answer.Body = bodyStored
	}
	return answer
}

func TestRecoveryAbortsNoAcknowledgedIntentOfWhichACopyIsLeft(t *testing.T) {
	membership, witnesses := newWitnessedMembership()
	intent := &shard.OpenIntent{Membership: membership, Command: object.Command{Intent: &object.Intent{Witnesses: witnesses}}}
	const count = witnessHistoryCount
	for combination := range count * count * count {
		histories := []witnessHistory{combination % count, combination / count % count, combination / count / count}
		countHistories := func(mask, expected witnessHistory) int {
			return len(slices.DeleteFunc(slices.Clone(histories), func(h witnessHistory) bool { return h&mask != expected }))
		}
		evidence := &intentEvidence{intent, membership, &cluster.Map{}, map[cluster.NodeID]*fenceResponse{}}
		for index, witness := range witnesses {
			evidence.answers[witness.Replica.Node()] = histories[index].makeAnswer(witness)
		}
		name, receiptCount := fmt.Sprintf("%05b", histories), countHistories(hasGivenReceipt, hasGivenReceipt)
		switch decision := evidence.findDecision(); {
		case evidence.isLost():
			// Only a quorum of witnesses with a loss or a change of disks needs the operator.
			require.LessOrEqual(t, countHistories(hasLostBody|hasOtherDisks, 0), 1, name)
			require.Zero(t, countHistories(hasGivenReceipt|hasLostBody, hasGivenReceipt), name)
		case decision == nil:
			// Two intact witnesses, or three restarted ones with intact disks, need at most a copy.
			if countHistories(^hasGivenReceipt, 0) >= 2 || countHistories(hasFailedDisk|isSilent, 0) == 3 {
				_, targets := evidence.planCopies()
				require.NotEmpty(t, targets, name)
				require.NotEmpty(t, evidence.listHolders(), name)
			}
		case len(decision.Receipts) > 0:
			require.GreaterOrEqual(t, receiptCount, 2, name)
		case receiptCount >= 2:
			require.Less(t, countHistories(hasGivenReceipt|hasOtherDisks, hasGivenReceipt|hasOtherDisks), 2, name)
			require.Zero(t, countHistories(hasGivenReceipt|hasLostBody, hasGivenReceipt), name)
		}
	}
}
