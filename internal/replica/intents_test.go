package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/shard"
)

func TestLedgerNeverWitnessesAFencedChunk(t *testing.T) {
	ledger, fenced, witnessed := newReceiptLedger(), chunk.NewID(3, 1, 1), chunk.NewID(3, 2, 2)
	require.True(t, ledger.witnessReceipt(witnessed))
	require.True(t, ledger.fenceChunk(fenced))
	ledger.forgetChunks([]chunk.Reference{{ID: fenced}}, 3)
	require.False(t, ledger.fenceChunk(witnessed))
	require.False(t, ledger.witnessReceipt(fenced))
	ledger.forgetChunks(nil, 4)
	require.False(t, ledger.witnessReceipt(fenced))
	require.Empty(t, ledger.isWitnessed)
}

func TestLedgerIsBounded(t *testing.T) {
	ledger := newReceiptLedger()
	for index := range uint64(maxLedgerSize + 1) {
		require.Equal(t, index < maxLedgerSize, ledger.witnessReceipt(chunk.NewID(0, index, 0)))
	}
	ledger.forgetChunks([]chunk.Reference{{ID: chunk.NewID(0, 0, 0)}}, 0)
	require.True(t, ledger.witnessReceipt(chunk.NewID(0, maxLedgerSize, 0)))
}

// newWitnessedMembership returns three voters whose ledger IDs are 1.
func newWitnessedMembership() (membership cluster.Membership, witnesses []object.Witness) {
	membership = cluster.NewMembership([]cluster.NodeID{1, 2, 3})
	for _, voter := range membership.Voters {
		witnesses = append(witnesses, object.Witness{Replica: voter, LedgerID: 1})
	}
	return membership, witnesses
}

func TestOwnerAcknowledgesOnlyWhatEveryLaterLeaderExecutes(t *testing.T) {
	membership, witnesses := newWitnessedMembership()
	other := cluster.NewMembership([]cluster.NodeID{1, 3, 4})
	for name, test := range map[string]struct {
		receipts                  []object.Witness
		atIntent, current         cluster.Membership
		isAborted, isAcknowledged bool
	}{
		"quorum":                   {witnesses[:2], membership, membership, false, true},
		"one receipt":              {witnesses[:1], membership, membership, false, false},
		"ledger of a restart":      {[]object.Witness{witnesses[0], {Replica: witnesses[1].Replica, LedgerID: 2}}, membership, membership, false, false},
		"other voters at the time": {witnesses[:2], other, membership, false, false},
		"other voters since":       {witnesses[:2], membership, other, false, false},
		"aborted":                  {witnesses[:2], membership, membership, true, false},
	} {
		table, id := newIntentTable(), chunk.NewID(0, 1, 1)
		table.addReceipts(&IntentReceipts{Witnesses: witnesses})
		command := &object.Command{Put: &object.Put{Content: object.Content{Chunks: []chunk.Stored{{Reference: chunk.Reference{ID: id}}}}}}
		owned := table.addIntent(command, membership, func(cluster.NodeID) bool { return true })
		table.takeDecisions(func(*ownedIntent) bool { return test.isAborted })
		table.addReceipts(&IntentReceipts{ID: id, Witnesses: slices.Clone(test.receipts)})
		outcome := intentOutcome{test.atIntent, &shard.Prediction{Result: &object.Result{}}}
		result := table.decideIntent(owned, outcome, func() cluster.Membership { return test.current })
		require.Equal(t, test.isAcknowledged, result != nil, name)
		require.Equal(t, test.isAcknowledged, len(table.takeDecisions(func(*ownedIntent) bool { return true })[0].Receipts) > 0, name)
	}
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
