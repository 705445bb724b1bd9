package startupmodel

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var extraStopCount = flag.Int("model.extra-stops", 0, "crashes and stops to add to each exploration")

// faults bounds an exploration. Probes and writes are not bounded, and any of them may fail.
type faults struct {
	// stopCount is the number of crashes and clean stops, each with or without a reboot, among stoppedVoters.
	stopCount     uint8
	stoppedVoters []uint8
	// hasOnlyCrashes excludes tokens and reboots.
	hasOnlyCrashes bool
	// restoredVoters can be copied, and restored while no other one waits to be healed.
	restoredVoters []uint8
	// isRestoredTogether instead stops and restores voters 0 and 1 at once, while voter 2 has the latest write.
	isRestoredTogether bool
	// hasMarkerCopies and hasMemoryImages also restore the marker that belongs to the copy.
	hasMarkerCopies, hasMemoryImages bool
	// hasFileCopies restores from files, and lets a restored pair have the only copies of the latest write.
	hasFileCopies bool
	// isMoved begins with a copy of every voter's files on another machine.
	isMoved bool
	// isLastVoterReachable sets model.areAllReachable.
	isLastVoterReachable bool
	// witnessedVoters can stop with tickets of the other voters and of a fourth node.
	witnessedVoters []uint8
	// hasLateStops lets witnessedVoters stop beside stopped voters, and save their tickets. isShutdown sets model.hasShutdown.
	hasLateStops, isShutdown bool
	// hasUnconfirmedStops lets witnessedVoters stop cleanly before a voter has confirmed their token.
	hasUnconfirmedStops bool
	// areWitnessesReachable makes each start redeem all its tickets at once.
	areWitnessesReachable bool
	// hasRestoredWitness lets the fourth node, which votes with voter 0 in another group, be restored and heal in turn with it.
	hasRestoredWitness bool
	// The remaining fields apply to restoredVoters. A live copy is a snapshot of a running voter's disk.
	hasLiveCopies, hasSecondRuntimeDirectory, hasUnmarkedSyncs, hasDelayedRequests bool
}

type action struct {
	name      string
	isEnabled func() bool
	apply     func()
}

type explorer struct {
	model
	faults
	actions []action
}

func (e *explorer) addAction(name string, isEnabled func() bool, apply func()) {
	e.actions = append(e.actions, action{name, isEnabled, apply})
}

func (e *explorer) addPairActions(from, to uint8) {
	sender, receiver := &e.voters[from], &e.voters[to]
	areRunning := func() bool { return sender.isRunning && receiver.isRunning }
	e.addAction(fmt.Sprintf("%d probes %d", from, to), areRunning, func() { e.probeVoter(from, to) })
	if from < to {
		e.addAction(fmt.Sprintf("%d and %d commit", from, to), func() bool { return sender.isActive() && receiver.isActive() }, func() { e.commitWrite(from, to) })
	}
	if slices.Contains(e.stoppedVoters, from) && !e.hasOnlyCrashes && !e.hasLateStops {
		e.addAction(fmt.Sprintf("%d plans a token for %d", from, to),
			func() bool { return e.remainingStops > 0 && sender.isActive() && receiver.isRunning }, func() { e.planToken(from, to) })
	}
	if e.hasDelayedRequests && slices.Contains(e.restoredVoters, from) {
		e.addAction(fmt.Sprintf("a probe of %d to %d is delayed", from, to), areRunning, func() { e.delayedRequest = e.makeRequest(from, to) })
	}
}

func (e *explorer) addProcessActions(index uint8) {
	v := &e.voters[index]
	isStopped := func() bool { return !v.isRunning }
	canStop := func() bool { return v.isRunning && e.remainingStops > 0 }
	e.addAction(fmt.Sprintf("%d advances its check", index), func() bool { return v.isRunning }, func() { e.advanceCheck(index) })
	e.addAction(fmt.Sprintf("%d starts", index), isStopped, func() {
		e.startVoter(index, true)
		for witness := uint8(0); e.areWitnessesReachable && witness < nodeCount; witness++ {
			e.redeemTicket(index, witness)
		}
	})
	e.addAction(fmt.Sprintf("%d stops", index), canStop, func() { e.remainingStops--; e.stopVoter(index, true) })
	e.addAction(fmt.Sprintf("%d reboots", index), func() bool { return isStopped() && !e.hasOnlyCrashes }, func() { v.markers[0] = position{} })
	if !slices.Contains(e.restoredVoters, index) {
		return
	}
	e.addAction(fmt.Sprintf("%d is copied", index), func() bool { return e.remainingStops > 0 && (e.hasLiveCopies || isStopped()) }, func() { v.image = v.disk })
	e.addAction(fmt.Sprintf("%d swaps its disk and its copy", index), func() bool {
		return !e.isRestoredTogether && !e.isWitnessRestored && isStopped() && v.image != disk{} && (e.isRestored[index] || countTrue(e.isRestored) == 0)
	}, func() {
		v.disk, v.image, e.isRestored[index] = v.image, v.disk, true
		e.finishRestore(v)
	})
	if e.hasSecondRuntimeDirectory {
		e.addAction(fmt.Sprintf("%d changes its runtime directory", index), isStopped, func() { v.markers[0], v.markers[1] = v.markers[1], v.markers[0] })
	}
	if e.hasUnmarkedSyncs {
		e.addAction(fmt.Sprintf("%d crashes before a marker write", index), canStop, func() { e.remainingStops--; e.stopVoter(index, false) })
		e.addAction(fmt.Sprintf("%d crashes before the marker write of its start", index),
			func() bool { return isStopped() && e.remainingStops > 0 }, func() { e.remainingStops--; e.startVoter(index, false) })
	}
}

func (e *explorer) addWitnessActions(index uint8) {
	e.addAction(fmt.Sprintf("%d plans a witnessed token", index),
		func() bool { return !e.hasLateStops && e.remainingStops > 0 && e.canPlanWitnessedToken(index) }, func() { e.planWitnessedToken(index) })
	v := &e.voters[index]
	e.addAction(fmt.Sprintf("%d stops with tickets", index), func() bool { return e.hasLateStops && e.remainingStops > 0 && v.isActive() }, func() {
		e.remainingStops--
		e.planWitnessedToken(index)
		e.stopVoter(index, true)
	})
	e.addAction(fmt.Sprintf("%d stops unconfirmed", index), func() bool {
		return e.hasUnconfirmedStops && e.remainingStops > 0 && v.isUnconfirmed && v.disk.token.ticket != 0
	}, func() { e.remainingStops--; e.stopUnconfirmedVoter(index) })
	for witness := range uint8(nodeCount) {
		e.addAction(fmt.Sprintf("%d redeems the ticket of %d", index, witness),
			func() bool { return e.tickets[witness][index] != 0 }, func() { e.redeemTicket(index, witness) })
	}
}

func (e *explorer) addWitnessRestoreActions() {
	v := &e.voters[0]
	for _, source := range []struct {
		name   string
		ticket *uint8
	}{{"disk", &v.disk.token.ticket}, {"copy", &v.image.token.ticket}} {
		e.addAction("3 is restored with the ticket of the "+source.name+" of 0",
			func() bool { return *source.ticket != 0 && !e.isRestored[0] }, func() { e.restoreWitness(*source.ticket) })
	}
	e.addAction("3 probes 0 and heals", func() bool { return e.isWitnessRestored && v.isRunning }, e.healWitness)
}

func (e *explorer) finishRestore(voters ...*voter) {
	for _, v := range voters {
		v.disk.isUndetectedCopy = v.disk.isUndetectedCopy || e.hasFileCopies
		if e.hasMarkerCopies || e.hasMemoryImages {
			e.restoreMarker(v, e.hasMemoryImages)
		}
	}
}

func newExplorer(bounds faults, removedRule rule) *explorer {
	e := &explorer{model: model{removedRule: removedRule, areAllReachable: bounds.isLastVoterReachable}, faults: bounds}
	e.hasShutdown, e.savesTickets = bounds.isShutdown, bounds.hasLateStops
	for _, pair := range voterPairs {
		e.addPairActions(pair.from, pair.to)
	}
	for _, index := range bounds.stoppedVoters {
		e.addProcessActions(index)
	}
	for _, index := range bounds.witnessedVoters {
		e.addWitnessActions(index)
	}
	if bounds.hasRestoredWitness {
		e.addWitnessRestoreActions()
	}
	e.addAction("the delayed probe arrives", func() bool { return e.delayedRequest.lineage != 0 }, e.deliverDelayedRequest)
	first, second := &e.voters[0], &e.voters[1]
	e.addAction("0 and 1 are restored", func() bool {
		return e.isRestoredTogether && e.remainingStops > 0 && first.image != disk{} && second.image != disk{} &&
			(e.voters[2].disk.hasLatestWrite || e.hasFileCopies)
	}, func() {
		e.stopVoter(0, true)
		e.stopVoter(1, true)
		first.disk, second.disk, first.image, second.image, e.remainingStops = first.image, second.image, disk{}, disk{}, 0
		e.finishRestore(first, second)
	})
	return e
}

// Violations of the properties that every state must have.
const (
	violationLostWrite        = "an acknowledged write is lost"
	violationDeadlock         = "with every voter running, the group neither heals nor is offered a recovery"
	violationMoveStops        = "a group whose voters were all moved needs a recovery"
	violationCrashWaits       = "a crashed process waits for the absent voter"
	violationPairWaits        = "two voters that stopped together wait for the absent voter"
	violationRebootWaits      = "a clean reboot waits for the absent voter"
	violationLateFailureWaits = "a clean reboot waits for a voter that failed during it"
	violationShutdownWaits    = "a shutdown and a reboot of all nodes wait for the absent voter"
	violationSecondStopWaits  = "a second clean reboot waits for the absent voter"
)

// runWithoutFaults starts the voters at indexes and lets them exchange probes. It reports whether all become active.
func runWithoutFaults(m *model, indexes ...uint8) bool {
	// A voter may need one round each for a failed confirmation or the detection of originals, for its full check and for a leader.
	const roundCount = 3
	for _, index := range indexes {
		if !m.voters[index].isRunning {
			m.startVoter(index, true)
		}
	}
	for range roundCount {
		for _, from := range indexes {
			for _, to := range indexes {
				if from != to && !m.voters[from].isActive() {
					m.probeVoter(from, to)
					m.advanceCheck(from)
				}
			}
		}
	}
	return !slices.ContainsFunc(indexes, func(index uint8) bool { return !m.voters[index].isActive() })
}

// servesAfterLateFailure lets voter 2 fail during a clean reboot of voter 0.
func servesAfterLateFailure(m model) bool {
	m.planWitnessedToken(0)
	m.stopVoter(0, true)
	m.stopVoter(2, true)
	rebootAndRedeem(&m, 0)
	return runWithoutFaults(&m, 0, 1)
}

// rebootAndRedeem starts the stopped voters at indexes without their markers, and lets them reach every witness but voter 2.
func rebootAndRedeem(m *model, indexes ...uint8) {
	for _, index := range indexes {
		m.voters[index].markers[0] = position{}
		m.startVoter(index, true)
	}
	for _, index := range indexes {
		for _, witness := range []uint8{0, 1, 3} {
			m.redeemTicket(index, witness)
		}
	}
}

// servesAfterShutdown stops voters 0 and 1 in turn beside the absent voter 2.
func servesAfterShutdown(m model) bool {
	m.stopVoter(2, true)
	for _, index := range twoVoters {
		m.planWitnessedToken(index)
		m.stopVoter(index, true)
	}
	rebootAndRedeem(&m, 0, 1)
	return runWithoutFaults(&m, 0, 1)
}

// servesAfterSecondStop reboots voter 0 twice before it reaches voter 1.
func servesAfterSecondStop(m model) bool {
	m.planWitnessedToken(0)
	m.stopVoter(0, true)
	rebootAndRedeem(&m, 0)
	m.stopUnconfirmedVoter(0)
	rebootAndRedeem(&m, 0)
	return runWithoutFaults(&m, 0, 1)
}

func findViolation(m *model, bounds *faults) string {
	if m.isWriteLost {
		return violationLostWrite
	}
	trial := *m
	if isHealed := runWithoutFaults(&trial, 0, 1, 2); !isHealed && bounds.isMoved {
		return violationMoveStops
	} else if !isHealed && !trial.isRecoveryPlanned() {
		return violationDeadlock
	}
	// The remaining properties need voter 2 to be absent.
	if m.areAllReachable || !m.voters[0].isActive() || !m.voters[1].isActive() || m.voters[0].plannedToken.lineage != 0 || m.voters[1].plannedToken.lineage != 0 {
		return ""
	}
	if len(bounds.witnessedVoters) > 0 && m.canPlanWitnessedToken(0) && !servesAfterLateFailure(*m) {
		return violationLateFailureWaits
	}
	if bounds.isShutdown && !servesAfterShutdown(*m) {
		return violationShutdownWaits
	}
	if bounds.hasUnconfirmedStops && !servesAfterSecondStop(*m) {
		return violationSecondStopWaits
	}
	trial = *m
	trial.probeVoter(0, 1)
	if trial.stopVoter(0, false); !runWithoutFaults(&trial, 0, 1) {
		return violationCrashWaits
	}
	trial = *m
	trial.planToken(0, 1)
	trial.stopVoter(0, true)
	if trial.voters[0].markers[0] = (position{}); !runWithoutFaults(&trial, 0, 1) {
		return violationRebootWaits
	}
	trial = *m
	trial.planToken(0, 1)
	trial.planToken(1, 0)
	trial.stopVoter(0, true)
	if trial.stopVoter(1, true); !runWithoutFaults(&trial, 0, 1) {
		return violationPairWaits
	}
	return ""
}

// exploreStates searches breadth first, so trace is a shortest sequence of actions that leads to violation.
func exploreStates(bounds faults, removedRule rule) (stateCount int, violation, trace string) {
	type visit struct {
		state
		parentIndex, actionIndex int32
	}
	e := newExplorer(bounds, removedRule)
	visits := []visit{{state: makeInitialState(bounds.stopCount)}}
	for index := 0; bounds.isMoved && index < voterCount; index++ {
		moved := &visits[0].voters[index]
		*moved = voter{disk: moved.disk}
		moved.disk.isUndetectedCopy = true
	}
	isSeen := map[state]bool{visits[0].state: true}
	for index := int32(0); int(index) < len(visits); index++ {
		current := visits[index].state
		e.state = current
		if violation = findViolation(&e.model, &bounds); violation != "" {
			var names []string
			for ; index > 0; index = visits[index].parentIndex {
				names = append(names, e.actions[visits[index].actionIndex].name)
			}
			slices.Reverse(names)
			return len(visits), violation, strings.Join(names, "; ")
		}
		for actionIndex, action := range e.actions {
			if !action.isEnabled() {
				continue
			}
			if action.apply(); e.state == current {
				continue
			}
			if e.isHealed() {
				e.isRestored = [voterCount]bool{}
			}
			if normalizeState(&e.state); !isSeen[e.state] {
				isSeen[e.state], visits = true, append(visits, visit{e.state, index, int32(actionIndex)})
			}
			e.state, e.drawnCount = current, 0
		}
	}
	return len(visits), "", ""
}

var (
	firstVoter, twoVoters, allVoters = []uint8{0}, []uint8{0, 1}, []uint8{0, 1, 2}

	oldMarkers      = faults{stopCount: 2, stoppedVoters: allVoters, restoredVoters: firstVoter, hasLiveCopies: true, hasSecondRuntimeDirectory: true}
	unmarkedSyncs   = faults{stopCount: 2, stoppedVoters: firstVoter, restoredVoters: firstVoter, hasLiveCopies: true, hasSecondRuntimeDirectory: true, hasUnmarkedSyncs: true}
	crashLoop       = faults{stopCount: 8, stoppedVoters: firstVoter, restoredVoters: firstVoter, hasUnmarkedSyncs: true, hasOnlyCrashes: true}
	delayedRequests = faults{stopCount: 2, stoppedVoters: firstVoter, restoredVoters: firstVoter, hasLiveCopies: true, hasSecondRuntimeDirectory: true, hasDelayedRequests: true}
	restoresInTurn  = faults{stopCount: 2, stoppedVoters: twoVoters, restoredVoters: twoVoters, hasLiveCopies: true}
	restoredPair    = faults{stopCount: 3, stoppedVoters: twoVoters, restoredVoters: twoVoters, isRestoredTogether: true}
	markerCopies    = faults{stopCount: 2, stoppedVoters: allVoters, restoredVoters: firstVoter, hasLiveCopies: true, hasMarkerCopies: true}
	pairWithMarkers = faults{stopCount: 2, stoppedVoters: twoVoters, restoredVoters: twoVoters, isRestoredTogether: true, hasLiveCopies: true, hasMarkerCopies: true}
	fileCopies      = faults{stopCount: 2, stoppedVoters: twoVoters, restoredVoters: firstVoter, hasLiveCopies: true, hasFileCopies: true, hasUnmarkedSyncs: true}
	pairFromFiles   = faults{stopCount: 2, stoppedVoters: twoVoters, restoredVoters: twoVoters, isRestoredTogether: true, hasLiveCopies: true, hasFileCopies: true}
	movedVoters     = faults{stopCount: 1, stoppedVoters: allVoters, isMoved: true}
	pairInMemory    = faults{
		stopCount: 1, stoppedVoters: twoVoters, restoredVoters: twoVoters, isRestoredTogether: true, hasLiveCopies: true, hasMemoryImages: true,
		hasOnlyCrashes: true, isLastVoterReachable: true,
	}
	witnessedStops = faults{
		stopCount: 2, stoppedVoters: twoVoters, restoredVoters: firstVoter, witnessedVoters: twoVoters, hasLiveCopies: true, hasSecondRuntimeDirectory: true,
	}
	witnessedSyncs = faults{
		stopCount: 2, stoppedVoters: firstVoter, restoredVoters: firstVoter, witnessedVoters: firstVoter, hasLiveCopies: true,
		hasSecondRuntimeDirectory: true, hasUnmarkedSyncs: true,
	}
	witnessedPair = faults{stopCount: 3, stoppedVoters: twoVoters, restoredVoters: twoVoters, witnessedVoters: twoVoters, isRestoredTogether: true}
	shutdown      = faults{stopCount: 2, stoppedVoters: allVoters, restoredVoters: firstVoter, witnessedVoters: allVoters, hasLateStops: true, isShutdown: true}
	// shutdownAndRestores restores a witness too.
	shutdownAndRestores = faults{stopCount: 2, stoppedVoters: twoVoters, restoredVoters: twoVoters, witnessedVoters: twoVoters, hasLateStops: true, isShutdown: true}
	shutdownPair        = faults{
		stopCount: 3, stoppedVoters: twoVoters, restoredVoters: twoVoters, witnessedVoters: twoVoters, isRestoredTogether: true,
		hasLateStops: true, isShutdown: true, areWitnessesReachable: true,
	}
	restoredWitness = faults{
		stopCount: 2, stoppedVoters: twoVoters, restoredVoters: firstVoter, witnessedVoters: twoVoters, hasLateStops: true, isShutdown: true, hasRestoredWitness: true,
	}
	secondStops = faults{
		stopCount: 3, stoppedVoters: firstVoter, restoredVoters: firstVoter, witnessedVoters: firstVoter, hasLateStops: true, hasUnconfirmedStops: true, hasLiveCopies: true,
	}
)

func TestEveryReachableStateIsSafeAndLive(t *testing.T) {
	for name, bounds := range map[string]faults{
		"old markers": oldMarkers, "unmarked syncs": unmarkedSyncs, "delayed requests": delayedRequests,
		"restores in turn": restoresInTurn, "restored pair": restoredPair, "crash loop": crashLoop,
		"marker copies": markerCopies, "pair with markers": pairWithMarkers, "pair of memory images": pairInMemory,
		"file copies": fileCopies, "pair from files": pairFromFiles, "moved voters": movedVoters,
		"witnessed stops": witnessedStops, "witnessed unmarked syncs": witnessedSyncs, "witnessed pair": witnessedPair,
		"shutdown and pair": shutdownPair, "shutdown": shutdown, "shutdown and restores": shutdownAndRestores, "second stops": secondStops,
		"restored witness": restoredWitness,
	} {
		t.Run(name, func(t *testing.T) {
			bounds.stopCount += uint8(*extraStopCount)
			stateCount, violation, trace := exploreStates(bounds, "")
			require.Empty(t, violation, trace)
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	for removedRule, expected := range map[rule]struct {
		bounds    faults
		violation string
	}{
		// Without this rule, the protocol is that of cluster version 1.
		ruleConfirmMarker:     {oldMarkers, violationLostWrite},
		ruleRegisterInCheck:   {oldMarkers, violationLostWrite},
		ruleKeepUnconfirmed:   {oldMarkers, violationLostWrite},
		ruleOnlyHolder:        {oldMarkers, violationLostWrite},
		ruleConsumeToken:      {oldMarkers, violationLostWrite},
		ruleLeaveToken:        {oldMarkers, violationRebootWaits},
		ruleRunningHolder:     {oldMarkers, violationPairWaits},
		ruleCompareAndSwap:    {delayedRequests, violationLostWrite},
		ruleSealToken:         {unmarkedSyncs, violationLostWrite},
		ruleWriteMarkerFirst:  {crashLoop, violationLostWrite},
		ruleUnchangedHolder:   {restoredPair, violationLostWrite},
		ruleRejectMarkerCopy:  {markerCopies, violationLostWrite},
		ruleHearReachable:     {pairInMemory, violationLostWrite},
		ruleAwaitBothPeers:    {oldMarkers, violationLostWrite},
		ruleTokenEndsMarker:   {oldMarkers, violationLostWrite},
		ruleRecoverRolledBack: {restoredPair, violationDeadlock},
		ruleCopyIsRolledBack:  {pairFromFiles, violationLostWrite},
		ruleCopiesSuffice:     {movedVoters, violationMoveStops},
		ruleCopyUntilAppend:   {movedVoters, violationMoveStops},
		ruleLeaveTickets:      {witnessedStops, violationLateFailureWaits},
		ruleWitnessMajority:   {witnessedStops, violationLostWrite},
		ruleSingleRedemption:  {witnessedStops, violationLostWrite},
		ruleWitnessedHolder:   {witnessedPair, violationLostWrite},
		ruleCountSuccessor:    {shutdown, violationShutdownWaits},
		ruleRenewTickets:      {secondStops, violationSecondStopWaits},
		ruleRenewOnlyRedeemed: {secondStops, violationLostWrite},
		ruleBindLoadedTicket:  {restoredWitness, violationLostWrite},
	} {
		t.Run(string(removedRule), func(t *testing.T) {
			stateCount, violation, trace := exploreStates(expected.bounds, removedRule)
			require.Equal(t, expected.violation, violation, trace)
			t.Logf("%d states: %s", stateCount, trace)
		})
	}
}

// This is the limit that docs/guarantees.md states: the restored voter and the lagging one are in the state of a crash.
func TestMemoryImageBesideAnAbsentVoterLosesAWrite(t *testing.T) {
	bounds := faults{stopCount: 1, stoppedVoters: firstVoter, restoredVoters: firstVoter, hasLiveCopies: true, hasMemoryImages: true}
	_, violation, trace := exploreStates(bounds, "")
	require.Equal(t, violationLostWrite, violation)
	t.Log(trace)
}

// This is the limit of a majority that is rolled back in place. Witness 3 misses the first start, and witness 0 forgets it.
func TestRestoredPairLosesAWriteIfAWitnessMissedItsStart(t *testing.T) {
	bounds := shutdownPair
	bounds.areWitnessesReachable = false
	e := newExplorer(bounds, "")
	e.state = makeInitialState(bounds.stopCount)
	const trace = "0 stops with tickets; 0 is copied; 1 stops with tickets; 1 is copied; 1 starts; 1 probes 2; 1 redeems the ticket of 2; " +
		"0 starts; 1 redeems the ticket of 0; 1 advances its check; 1 and 2 commit; 0 and 1 are restored; 0 reboots; 0 starts; 1 reboots; 1 starts; " +
		"0 redeems the ticket of 1; 0 redeems the ticket of 3; 1 redeems the ticket of 0; 1 redeems the ticket of 3; " +
		"0 probes 1; 1 probes 0; 0 advances its check; 1 advances its check; 0 and 1 commit"
	for name := range strings.SplitSeq(trace, "; ") {
		next := e.actions[slices.IndexFunc(e.actions, func(a action) bool { return a.name == name })]
		require.True(t, next.isEnabled(), name)
		next.apply()
	}
	require.True(t, e.isWriteLost)
}
