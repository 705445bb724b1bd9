package multiraft

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// startupCheck keeps a replica that may have forgotten entries or votes from electing a leader that lacks them.
//
// A replica with a matching marker or a token takes part in nothing until a majority has confirmed its lineage.
// Any other runs the full check, and so does one that has enough answers for it but no confirmation.
//
// In the full check, the replica first asks enough voters to intersect every majority that it belonged to.
// It then moves past every term in which it may have voted. Until its log has caught up, it supports
// no candidate behind the best answer, and no other candidate at all if it is known to have been rolled back.
type startupCheck struct {
	state StartupState
	// isTentative means that a restarted replica only asks who answers, and does not yet claim its node ID or a lineage.
	// A peer that hears another process of that ID does not answer, so one partition cannot let a copy displace it.
	isTentative bool
	isAnswered  bool
	// answers and term are valid once isAnswered is true.
	answers surveyResult
	term    uint64
	// leaderMessage is the newest one that arrived before the answers.
	leaderMessage *raftpb.Message
	cancel        context.CancelFunc
}

// SkipVoter makes the start-up check proceed without node, as it does for a wiped node.
// Entries that only node and this replica's lost state held are then lost.
func (g *Group) SkipVoter(node cluster.NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !slices.Contains(g.skippedNodes, node) {
		g.skippedNodes = append(g.skippedNodes, node)
	}
}

func (g *Group) isUnchecked() bool { return g.check != nil && !g.check.isAnswered }

func (g *Group) getState() StartupState {
	if g.check == nil {
		return StateActive
	}
	return g.check.state
}

// advanceTerm reports whether the replica has durably left the terms below term. One that awaits the answers of
// its own full check accepts no entry, and will move past the terms that those answers name.
func (g *Group) advanceTerm(term uint64) bool {
	if g.isUnchecked() {
		return g.check.state != StateUnconfirmed
	}
	if g.storage.state.Term < term {
		// A response from a later term only makes its receiver a follower in that term. Raft refuses it in a non-member.
		self := new(uint64(g.replica))
		_ = g.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: self, To: self, Term: &term})
		g.processReady()
	}
	return g.storage.state.Term >= term && g.waitForWrites()
}

// loadCheck restores the check from the replica's rows, each of which may be nil.
func (g *Group) loadCheck(check *checkRow, lineage *lineageRow) {
	state := &lineageState{}
	if lineage != nil {
		state.lineageRow = *lineage
	}
	startupState := check.decode()
	if startupState == StateQuarantined && g.storage.membership.Generation > 0 {
		// It has caught up in part at cluster version 1.
		startupState = StateRolledBack
	}
	if state.isUnconfirmed = check == nil && lineage != nil; state.isUnconfirmed {
		startupState = StateUnconfirmed
	} else {
		state.lineageRow = state.makeSuccessor()
	}
	if startupState.IsChecking() {
		g.setCheck(&startupCheck{state: startupState, isTentative: startupState == StateCopied || lineage != nil && startupState <= StateRolledBack})
	}
	g.lineage.Store(state)
}

// resumeCheck starts the work for the state that loadCheck restored.
func (g *Group) resumeCheck() {
	g.setLineage(g.lineage.Load().lineageRow)
	// Applying the committed entries gives the survey the newest membership that the log holds.
	g.processReady()
	if g.check != nil {
		g.startSurvey(0)
	}
	g.registerWithMembers()
}

func (g *Group) startSurvey(minimumTerm uint64) {
	ctx, cancel := context.WithCancel(g.ctx)
	check, survey := g.check, g.newSurvey(g.storage.membership)
	check.cancel, survey.isCopied = cancel, check.state == StateCopied
	g.tasks.Go(func() {
		survey.run(ctx, func(result surveyResult) {
			result.term = max(result.term, minimumTerm)
			g.post(func() { g.handleSurveyResult(check, result) })
		})
	})
}

func (g *Group) cancelCheck() { g.setCheck(nil) }

func (g *Group) setCheck(check *startupCheck) {
	if g.check != nil && g.check.cancel != nil {
		g.check.cancel()
	}
	g.check = check
	g.isTentative.Store(check != nil && check.isTentative)
	g.updateStatus(func(status *Status) { status.AwaitedNodes, status.State = nil, g.getState() })
}

// publishCheckStatus shows a replica in an obsolete membership as rolled back, since it cannot end its check either.
// It does the same for a copy that will be rolled back, so that one recovery includes its group.
func (g *Group) publishCheckStatus(result surveyResult) {
	state := g.getState()
	if result.isMembershipObsolete || result.hasOriginalVoter {
		state = max(state, StateRolledBack)
	}
	if status := g.status.Load(); !slices.Equal(status.AwaitedNodes, result.awaitedNodes) || status.State != state {
		g.updateStatus(func(status *Status) { status.AwaitedNodes, status.State = result.awaitedNodes, state })
	}
}

func (g *Group) handleSurveyResult(check *startupCheck, result surveyResult) {
	if check != g.check || check.state.IsDiverged() {
		return
	}
	g.publishCheckStatus(result)
	switch {
	case check.isTentative:
		g.endTentativeCheck(result)
	case result.hasPendingVoter && !check.isAnswered:
	case check.state == StateUnconfirmed && result.isConfirmed:
		g.committedEntry = result.committed
		g.confirmLineage()
	case check.state == StateUnconfirmed && result.hasEnoughAnswers():
		g.startFullCheck(StateChecking, 0)
	case result.isComplete && check.state != StateQuarantined:
		g.acceptAnswers(check, result)
	}
	if message := check.leaderMessage; message != nil && !g.isUnchecked() {
		check.leaderMessage = nil
		g.stepPeerMessage(message)
	}
}

// endTentativeCheck starts the confirmation or the full check once result has enough answers for it.
func (g *Group) endTentativeCheck(result surveyResult) {
	switch {
	case g.check.state == StateUnconfirmed && (result.isConfirmable || result.hasEnoughAnswers()):
		g.setCheck(&startupCheck{state: StateUnconfirmed, leaderMessage: g.check.leaderMessage})
		g.startSurvey(0)
	case !result.hasEnoughAnswers():
	case g.check.state == StateRolledBack || result.hasOriginalVoter:
		g.startFullCheck(StateRolledBack, 0)
	default:
		g.startFullCheck(StateChecking, 0)
	}
}

// confirmLineage ends the check of a replica that has forgotten nothing.
func (g *Group) confirmLineage() {
	g.cancelCheck()
	row := g.lineage.Load().lineageRow
	row.Token = token{}
	g.setLineage(row)
	g.registerWithMembers()
	g.election.campaignCount = 0
	g.resetElectionTimer(&raft.SoftState{RaftState: raft.StateFollower})
}

func (g *Group) acceptAnswers(check *startupCheck, result surveyResult) {
	check.answers = result
	state := &g.storage.state
	if !check.isAnswered {
		if !g.waitForWrites() {
			return
		}
		// The new term also makes the leader step down, which resets its match index for this replica.
		// A learner has cast no vote that counts, so it does not force that election.
		term := max(state.Term, result.term)
		if result.isVoter || check.state.IsRolledBack() {
			term++
		}
		state.Term, state.Vote = term, uint64(g.replica)
		check.isAnswered, check.term = true, term
		g.election.campaignCount = 0
		g.restartRaft()
	} else if !g.isCaughtUp() {
		return
	}
	g.host.writer.submit(logWrite{group: g, state: new(*state), isCheckEnded: g.endCheckIfCaughtUp()})
}

func (g *Group) isCaughtUp() bool {
	last := g.storage.state.Last
	return g.check.isAnswered && last.Compare(g.check.answers.best) >= 0 && (!g.check.state.IsRolledBack() || last.Term >= g.check.term)
}

// endCheckIfCaughtUp reports whether the check ends with the write that is being prepared.
func (g *Group) endCheckIfCaughtUp() bool {
	if g.check == nil || !g.isCaughtUp() {
		return false
	}
	g.cancelCheck()
	return true
}

// mayElect reports whether this replica may support a candidate, itself included, whose log ends at last.
func (g *Group) mayElect(last EntryID) bool {
	if g.check == nil {
		return last.Compare(g.committedEntry) >= 0
	}
	return g.check.isAnswered && !g.check.state.IsRolledBack() && last.Compare(g.check.answers.best) >= 0
}

// mayCampaign also admits a rolled-back replica whose log is ahead of a majority of intact voters. It then has
// all that they could have committed, and their own checks may accept no other candidate.
func (g *Group) mayCampaign() bool {
	last := g.storage.state.Last
	if mayElect := g.mayElect(last); mayElect || g.check == nil {
		return mayElect
	}
	answers := g.check.answers
	return g.check.isAnswered && answers.hasIntactQuorum && last.Compare(answers.best) >= 0 && last.Compare(answers.intactBest) > 0
}

func (g *Group) isAdmittedByCheck(message *raftpb.Message) bool {
	if g.isUnchecked() {
		if isLeaderMessage(message) && message.GetType() != raftpb.MsgSnap {
			g.check.leaderMessage = message
			g.lastLeaderNode.Store(uint64(cluster.ReplicaID(message.GetFrom()).Node()))
		}
		return false
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return g.mayElect(EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return g.mayElect(g.storage.state.Last)
	case raftpb.MsgApp:
		if g.isForeignAppend(message) {
			g.stopForDivergence(cluster.ReplicaID(message.GetFrom()))
			return false
		}
	case raftpb.MsgHeartbeat:
		// A heartbeat commits only what this replica has acknowledged, so the replica has forgotten entries.
		if message.GetCommit() > g.storage.state.Last.Index && message.GetTerm() >= g.storage.state.Term {
			g.logger.Warn("the log is behind what this replica acknowledged; it will not vote until it has caught up",
				"last_index", g.storage.state.Last.Index, "acknowledged_index", message.GetCommit())
			g.startFullCheck(StateRolledBack, message.GetTerm())
			return false
		}
	}
	return true
}

// startFullCheck replaces any running check. The replica will move past minimumTerm.
func (g *Group) startFullCheck(state StartupState, minimumTerm uint64) {
	// An earlier write may delete the row of the previous check.
	g.waitForWrites()
	g.host.requireNoError(setRow(g.host.config.Metadata, g.id, rowCheck, state.encode()))
	g.host.requireNoError(g.host.syncMetadata())
	g.withdrawTerm()
	g.setCheck(&startupCheck{state: state})
	g.setLineage(g.lineage.Load().makeSuccessor())
	g.startSurvey(minimumTerm)
	g.registerWithMembers()
}
