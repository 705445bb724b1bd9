// Package startupmodel checks the protocol of multiraft's start-up check on every state of a group of three voters.
//
// The model shares no code with multiraft. It reduces Raft to one step, in which any two active voters commit a write.
// A write is lost if neither of them has the previous one.
package startupmodel

const (
	voterCount = 3
	// nodeCount includes a fourth node, which has no replica and is only a witness. Its reboot would only lose tickets.
	nodeCount = voterCount + 1
)

// rule is a part of the protocol that an exploration can remove.
type rule string

const (
	ruleConfirmMarker     rule = "a peer confirms the marker"
	ruleRegisterInCheck   rule = "a full check registers at both peers"
	ruleCompareAndSwap    rule = "a record changes by compare-and-swap"
	ruleKeepUnconfirmed   rule = "an unconfirmed lineage is not recorded"
	ruleOnlyHolder        rule = "only the holder confirms a token"
	ruleConsumeToken      rule = "a start consumes the token"
	ruleSealToken         rule = "a token is sealed after the marker"
	ruleUnchangedHolder   rule = "the holder has kept its lineage"
	ruleWriteMarkerFirst  rule = "a start writes a matched marker before it syncs"
	ruleLeaveToken        rule = "a clean stop leaves a token"
	ruleRunningHolder     rule = "a stopping voter holds no token"
	ruleRejectMarkerCopy  rule = "a copy of a marker matches no disk"
	ruleHearReachable     rule = "a confirmation awaits every reachable voter"
	ruleAwaitBothPeers    rule = "a full check awaits both peers"
	ruleTokenEndsMarker   rule = "a marker does not bypass a token"
	ruleRecoverRolledBack rule = "recovery does not count rolled-back voters"
	ruleCopyIsRolledBack  rule = "a copy is rolled back beside an original"
	ruleCopiesSuffice     rule = "the full check suffices if all voters are copies"
	ruleCopyUntilAppend   rule = "a voter answers as a copy until its log changes"
	ruleLeaveTickets      rule = "a clean stop beside both voters has witnesses"
	ruleWitnessMajority   rule = "a start redeems a majority of its tickets"
	ruleSingleRedemption  rule = "a ticket is redeemed once"
	ruleWitnessedHolder   rule = "tickets need a holder that has kept its lineage"
	ruleCountSuccessor    rule = "after a shutdown a holder counts through its own tickets"
	ruleRenewTickets      rule = "an unconfirmed voter renews the tickets that it has redeemed"
	ruleRenewOnlyRedeemed rule = "an unconfirmed voter renews no other tickets"
	ruleBindLoadedTicket  rule = "a probe binds a loaded ticket"
)

// position is a sync position. The zero value is an absent marker.
type position struct{ series, count uint8 }

type token struct {
	lineage uint8
	// holderLineages is zero for a voter that is no holder.
	holderLineages [voterCount]uint8
	// ticket, unless zero, is what each other node has issued for this stop.
	ticket              uint8
	isSealed, hasMarker bool
}

type disk struct {
	position position
	lineage  uint8
	records  [voterCount]uint8
	token    token
	// isChecking means that the full check is scheduled or running.
	isChecking, isRolledBack bool
	hasLatestWrite           bool
	// isUndetectedCopy means that the origin file does not match. isCopied is StateCopied.
	isUndetectedCopy, isCopied bool
	// hasCopiedLog means that the log has not changed since a start found a copy.
	hasCopiedLog bool
	// savedTickets are those that the node held for the other voters at a clean stop, and savedRedeemers their redeemers.
	savedTickets, savedRedeemers [voterCount]uint8
	hasSavedTickets              bool
}

// process is the state that a crash discards.
type process struct {
	isRunning, isUnconfirmed bool
	isAnswered               [voterCount]bool
	hasConfirmation          bool
	hasSeenOriginal          bool
	// hasSeenLatestWrite means that an answer has named the latest write. It outlasts a confirmation.
	hasSeenLatestWrite bool
	plannedToken       token
	isRedeemed         [nodeCount]bool
	// predecessor, unless zero, is the lineage of the token whose confirmation began the current one.
	predecessor uint8
}

type voter struct {
	disk, image disk
	// markers are those of two runtime directories. The first is in use.
	markers [2]position
	process
}

func (v *voter) isActive() bool { return v.isRunning && !v.isUnconfirmed && !v.disk.isChecking }

// syncDisk commits a batch. Unless isMarked, the process crashes before it writes the marker.
func (v *voter) syncDisk(isMarked bool) {
	if v.disk.position.count++; isMarked {
		v.markers[0] = v.disk.position
	} else {
		v.process = process{}
	}
}

// request is a probe. Its lineage is zero if there is none.
type request struct{ from, to, expectedRecord, lineage uint8 }

type state struct {
	voters         [voterCount]voter
	delayedRequest request
	// tickets are in the runtime directory of each witness, which is the first index. They are never lost, which has the
	// effect of never redeeming them. redeemers has the series that redeemed each one, or zero.
	tickets, redeemers [nodeCount][voterCount]uint8
	// isLoaded means that the unredeemed ticket comes from the witness's disk.
	isLoaded [nodeCount][voterCount]bool
	// isWitnessRestored is true from a restore of the fourth node until it has healed.
	isWitnessRestored bool
	// remainingStops bounds the exploration.
	remainingStops uint8
	// isRestored is true for a voter from its restore until the group has healed.
	isRestored  [voterCount]bool
	isWriteLost bool
}

func makeInitialState(stopCount uint8) state {
	s := state{remainingStops: stopCount}
	for index := range s.voters {
		initial := disk{position: position{1, 1}, lineage: 1, records: [voterCount]uint8{1, 1, 1}, hasLatestWrite: true}
		initial.records[index] = 0
		s.voters[index] = voter{disk: initial, markers: [2]position{initial.position}, process: process{isRunning: true}}
	}
	return s
}

// model applies the steps of the protocol to a state.
type model struct {
	state
	removedRule rule
	drawnCount  uint8
	// areAllReachable means that no first probe of voter 2, which then never stops, fails.
	areAllReachable bool
	// hasShutdown means that every witness has saved its tickets at a clean stop. savesTickets lets a restore undo a redemption.
	hasShutdown, savesTickets bool
}

// drawID returns a value that no normalized state contains.
func (m *model) drawID() uint8 {
	m.drawnCount++
	return firstDrawnID + m.drawnCount
}

func (m *model) hasRule(r rule) bool { return m.removedRule != r }

// startVoter corresponds to openMarker and planStart.
func (m *model) startVoter(index uint8, isMarked bool) {
	v := &m.voters[index]
	d, marked := &v.disk, v.markers[0]
	isMatched := marked.series == d.position.series && marked.count <= d.position.count
	if marked.count > d.position.count {
		d.isRolledBack, d.position.count = true, marked.count
	}
	if d.hasSavedTickets && (isMatched || marked == position{}) && !d.isUndetectedCopy {
		m.tickets[index], m.redeemers[index] = d.savedTickets, d.savedRedeemers
		m.isLoaded[index] = [voterCount]bool{true, true, true}
	}
	d.savedTickets, d.savedRedeemers, d.hasSavedTickets = [voterCount]uint8{}, [voterCount]uint8{}, false
	if !isMatched {
		d.position.series = m.drawID()
	} else if m.hasRule(ruleWriteMarkerFirst) {
		v.markers[0] = d.position
	}
	d.token.hasMarker = d.token.ticket != 0 && isMatched && (d.lineage == 0 || d.token.hasMarker)
	v.process = process{isRunning: true, isUnconfirmed: m.hasRule(ruleConfirmMarker) || d.token.lineage != 0}
	if d.isUndetectedCopy && m.hasRule(ruleCopyIsRolledBack) {
		d.isChecking, d.isCopied, d.hasCopiedLog = true, true, true
	}
	// The origin file is replaced after the sync of this start.
	d.isUndetectedCopy = d.isUndetectedCopy && !isMarked
	switch {
	case d.isChecking || d.isRolledBack || !isMatched && !d.token.isSealed:
		m.beginFullCheck(v)
	case !m.hasRule(ruleTokenEndsMarker) && d.token.lineage != 0 && isMatched && d.lineage == 0:
		d.lineage, d.token = d.token.lineage, token{}
	case !m.hasRule(ruleConsumeToken) && d.token.lineage != 0:
		d.lineage = d.token.lineage
	case d.lineage == 0 || !isMatched:
		d.lineage = m.drawID()
	}
	v.syncDisk(isMarked)
}

func (m *model) beginFullCheck(v *voter) {
	v.disk.isChecking, v.disk.lineage, v.disk.token, v.process = true, m.drawID(), token{}, process{isRunning: true}
}

func (m *model) recordLineage(r request) {
	receiver := &m.voters[r.to]
	if record := &receiver.disk.records[r.from]; *record == r.expectedRecord && *record != r.lineage {
		*record = r.lineage
		receiver.syncDisk(true)
	}
}

// makeRequest returns the last request of probeWithLineage.
func (m *model) makeRequest(from, to uint8) request {
	sender := &m.voters[from]
	r := request{from: from, to: to, lineage: sender.disk.lineage}
	if !sender.isUnconfirmed || !m.hasRule(ruleKeepUnconfirmed) {
		r.expectedRecord = m.voters[to].disk.records[from]
	} else if sender.disk.token.holderLineages[to] != 0 || !m.hasRule(ruleOnlyHolder) {
		r.expectedRecord = sender.disk.token.lineage
	}
	return r
}

func (m *model) deliverDelayedRequest() {
	r := m.delayedRequest
	if m.delayedRequest = (request{}); !m.hasRule(ruleCompareAndSwap) {
		r.expectedRecord = m.voters[r.to].disk.records[r.from]
	}
	m.recordLineage(r)
}

// probeVoter corresponds to probeWithLineage and survey.record.
func (m *model) probeVoter(from, to uint8) {
	sender, receiver := &m.voters[from], &m.voters[to]
	m.bindLoadedTicket(from, to)
	m.bindLoadedTicket(to, from)
	if sender.disk.isCopied {
		isCopy := receiver.disk.isCopied || receiver.disk.hasCopiedLog && m.hasRule(ruleCopyUntilAppend)
		sender.isAnswered[to], sender.hasSeenOriginal = true, sender.hasSeenOriginal || !isCopy
		return
	}
	if !sender.disk.isChecking || m.hasRule(ruleRegisterInCheck) {
		m.recordLineage(m.makeRequest(from, to))
	}
	if !receiver.isUnconfirmed && !receiver.disk.isCopied {
		m.recordLineage(m.makeRequest(to, from))
	}
	sender.isAnswered[to] = !sender.isActive()
	if (sender.disk.isChecking || sender.isUnconfirmed && m.mustHearAllVoters()) && receiver.disk.hasLatestWrite {
		sender.hasSeenLatestWrite = true
	}
	isHolderUnchanged := !receiver.isUnconfirmed && receiver.disk.lineage == sender.disk.token.holderLineages[to]
	holderRule := ruleUnchangedHolder
	if sender.disk.token.ticket != 0 {
		holderRule = ruleWitnessedHolder
		isHolderUnchanged = isHolderUnchanged || m.getPredecessor(receiver) == sender.disk.token.holderLineages[to]
	}
	if sender.isUnconfirmed && receiver.disk.records[from] == sender.disk.lineage &&
		(sender.disk.token.lineage == 0 || isHolderUnchanged || sender.disk.token.hasMarker || !m.hasRule(holderRule) || sender.disk.token.holderLineages[to] == 0) {
		sender.hasConfirmation = true
	}
}

// getPredecessor corresponds to ticketRedeemer.getPredecessor.
func (m *model) getPredecessor(v *voter) uint8 {
	switch {
	case !m.hasRule(ruleCountSuccessor) || !m.hasShutdown:
		return 0
	case v.isUnconfirmed && m.hasRedeemedEnough(v):
		return v.disk.token.lineage
	}
	return v.predecessor
}

func (m *model) mustHearAllVoters() bool { return m.areAllReachable && m.hasRule(ruleHearReachable) }

// restoreMarker puts back the marker that belongs to the voter's disk. Only a memory image keeps the file's identity.
func (m *model) restoreMarker(v *voter, isMemoryImage bool) {
	if v.markers[0] = v.disk.position; !isMemoryImage && m.hasRule(ruleRejectMarkerCopy) {
		v.markers[0].series = 0
	}
}

func (p *process) hasAllAnswers() bool { return countTrue(p.isAnswered) == voterCount-1 }

// advanceCheck corresponds to handleSurveyResult. A full check ends with the best log among its answers, and that
// of a rolled-back voter only once the two others can elect a leader.
func (m *model) advanceCheck(index uint8) {
	switch v := &m.voters[index]; {
	case m.mustHearAllVoters() && !v.isAnswered[2]:
	case v.hasConfirmation && (v.disk.token.ticket == 0 || m.hasRedeemedEnough(v)):
		v.disk.token, v.process = token{}, process{isRunning: true, hasSeenLatestWrite: v.hasSeenLatestWrite, predecessor: m.getPredecessor(v)}
		v.syncDisk(true)
	case !v.hasAllAnswers() && (m.hasRule(ruleAwaitBothPeers) || countTrue(v.isAnswered) == 0):
	case v.disk.isCopied:
		v.disk.isCopied, v.disk.isRolledBack = false, v.disk.isRolledBack || v.hasSeenOriginal || !m.hasRule(ruleCopiesSuffice)
		m.beginFullCheck(v)
		v.syncDisk(true)
	case v.isUnconfirmed:
		m.beginFullCheck(v)
		v.syncDisk(true)
	case !v.disk.isRolledBack || m.countVoters((*voter).isActive) == voterCount-1:
		v.disk.hasLatestWrite = v.disk.hasLatestWrite || v.hasSeenLatestWrite
		v.disk.hasCopiedLog = v.disk.hasCopiedLog && !v.disk.isRolledBack
		v.disk.isChecking, v.disk.isRolledBack, v.process = false, false, process{isRunning: true}
		v.syncDisk(true)
	}
}

// planToken corresponds to PrepareStop while the third voter is absent.
func (m *model) planToken(index, holder uint8) {
	isStopping := m.voters[holder].plannedToken.lineage != 0 && m.hasRule(ruleRunningHolder)
	if m.probeVoter(index, holder); m.hasRule(ruleLeaveToken) && !isStopping && !m.voters[holder].isUnconfirmed {
		m.voters[index].plannedToken = token{lineage: m.voters[index].disk.lineage}
		m.voters[index].plannedToken.holderLineages[holder] = m.voters[holder].disk.lineage
	}
}

// planWitnessedToken corresponds to PrepareStop with enough witnesses. One that has stopped issued its ticket at that stop.
func (m *model) planWitnessedToken(index uint8) {
	if !m.hasRule(ruleLeaveTickets) {
		return
	}
	v := &m.voters[index]
	planned := token{lineage: v.disk.lineage, ticket: m.issueTickets(index)}
	for holder := range uint8(voterCount) {
		if holder != index && m.voters[holder].isRunning {
			m.probeVoter(index, holder)
		}
	}
	planned.holderLineages = v.disk.records
	v.plannedToken = planned
}

// issueTickets returns the new ticket that each witness holds for the voter at index.
func (m *model) issueTickets(index uint8) uint8 {
	ticket := m.drawID()
	for witness := range uint8(nodeCount) {
		if witness != index {
			m.tickets[witness][index], m.redeemers[witness][index], m.isLoaded[witness][index] = ticket, 0, false
		}
	}
	for witness := range m.voters {
		v := &m.voters[witness]
		for _, d := range []*disk{&v.image, &v.disk} {
			if d.hasSavedTickets && witness != int(index) && d.position == v.disk.position {
				d.savedTickets[index], d.savedRedeemers[index] = ticket, 0
			}
		}
	}
	return ticket
}

// stopUnconfirmedVoter corresponds to PrepareStop and Close of a voter that has not used its token.
func (m *model) stopUnconfirmedVoter(index uint8) {
	v := &m.voters[index]
	if ticket := m.issueTickets(index); m.hasRule(ruleRenewTickets) && (m.hasRedeemedEnough(v) || !m.hasRule(ruleRenewOnlyRedeemed)) {
		v.disk.token.ticket, v.disk.token.isSealed = ticket, true
		v.syncDisk(true)
		v.syncDisk(true)
	}
	m.stopVoter(index, true)
}

func (m *model) canPlanWitnessedToken(index uint8) bool {
	return m.voters[index].isActive() && m.countVoters(func(v *voter) bool {
		return v.isRunning && !v.isUnconfirmed && v.plannedToken.lineage == 0
	}) == voterCount
}

// redeemTicket corresponds to handleRedeemTicket.
func (m *model) redeemTicket(index, witness uint8) {
	v, ticket, redeemer := &m.voters[index], m.tickets[witness][index], &m.redeemers[witness][index]
	if !v.isUnconfirmed || ticket == 0 || ticket != v.disk.token.ticket || *redeemer != 0 && *redeemer != v.disk.position.series {
		return
	}
	if v.isRedeemed[witness] = true; m.hasRule(ruleSingleRedemption) {
		*redeemer = v.disk.position.series
	}
}

// bindLoadedTicket corresponds to Host.bindLoadedTicket.
func (m *model) bindLoadedTicket(index, witness uint8) {
	if redeemer := &m.redeemers[witness][index]; m.isLoaded[witness][index] && *redeemer == 0 && m.hasRule(ruleBindLoadedTicket) {
		*redeemer = m.voters[index].disk.position.series
	}
}

// restoreWitness starts the fourth node from any disk on which it has saved ticket for voter 0, with or without a token of its own.
func (m *model) restoreWitness(ticket uint8) {
	m.tickets[voterCount][0], m.redeemers[voterCount][0], m.isLoaded[voterCount][0], m.isWitnessRestored = ticket, 0, true, true
}

// healWitness needs only voter 0, because the group that it shares with the fourth node has neither other voter.
func (m *model) healWitness() {
	m.bindLoadedTicket(0, voterCount)
	m.isWitnessRestored = false
}

func (m *model) hasRedeemedEnough(v *voter) bool {
	count := countTrue([voterCount]bool(v.isRedeemed[:voterCount]))
	if v.isRedeemed[voterCount] {
		count++
	}
	return count >= 2 || count == 1 && !m.hasRule(ruleWitnessMajority)
}

// stopVoter corresponds to Close. Unless isMarked, the process crashes after one more sync.
func (m *model) stopVoter(index uint8, isMarked bool) {
	v := &m.voters[index]
	if v.plannedToken.lineage != 0 {
		v.disk.lineage, v.disk.token = 0, v.plannedToken
		v.disk.token.isSealed = isMarked || !m.hasRule(ruleSealToken)
		if m.savesTickets && isMarked {
			v.disk.savedTickets, v.disk.savedRedeemers, v.disk.hasSavedTickets = m.tickets[index], m.redeemers[index], true
			m.tickets[index], m.redeemers[index] = [voterCount]uint8{}, [voterCount]uint8{}
		}
		if v.syncDisk(isMarked); isMarked {
			v.syncDisk(true)
		}
	} else if !isMarked {
		v.syncDisk(false)
	}
	v.process = process{}
	if m.delayedRequest.to == index {
		m.delayedRequest = request{}
	}
}

// commitWrite needs an election among first and second, which the more advanced log wins.
func (m *model) commitWrite(first, second uint8) {
	isStale := !m.voters[first].disk.hasLatestWrite && !m.voters[second].disk.hasLatestWrite
	if isStale && (m.voters[first].hasSeenLatestWrite || m.voters[second].hasSeenLatestWrite) {
		return
	}
	m.isWriteLost = isStale
	for index := range uint8(voterCount) {
		v := &m.voters[index]
		v.image.hasLatestWrite, v.hasSeenLatestWrite = false, false
		if v.disk.hasLatestWrite = index == first || index == second; v.disk.hasLatestWrite {
			v.disk.hasCopiedLog = false
			v.syncDisk(true)
		}
	}
}

// isRecoveryPlanned corresponds to health.Group.hasAnsweringMajority while every voter answers.
func (m *model) isRecoveryPlanned() bool {
	return m.hasRule(ruleRecoverRolledBack) && m.countVoters(func(v *voter) bool { return v.disk.isRolledBack }) > voterCount/2
}

// isHealed reports whether all voters are active and have recorded each other's lineage.
func (m *model) isHealed() bool {
	for _, pair := range voterPairs {
		if v := &m.voters[pair.from]; !v.isActive() || m.voters[pair.to].disk.records[pair.from] != v.disk.lineage {
			return false
		}
	}
	return true
}

func (m *model) countVoters(predicate func(*voter) bool) int {
	return countTrue([voterCount]bool{predicate(&m.voters[0]), predicate(&m.voters[1]), predicate(&m.voters[2])})
}

func countTrue(values [voterCount]bool) (count int) {
	for _, value := range values {
		if value {
			count++
		}
	}
	return count
}

var voterPairs = []struct{ from, to uint8 }{{0, 1}, {0, 2}, {1, 0}, {1, 2}, {2, 0}, {2, 1}}
