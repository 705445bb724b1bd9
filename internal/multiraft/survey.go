package multiraft

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	minProbeRetryInterval = 20 * time.Millisecond
	maxProbeRetryInterval = time.Second
)

// surveyResult summarizes the answers so far.
type surveyResult struct {
	// isConfirmed means that the replica has had no later lineage.
	isConfirmed bool
	// isConfirmable means that the nodes which have answered would suffice for isConfirmed.
	isConfirmable bool
	isComplete    bool
	awaitedNodes  []cluster.NodeID
	// hasPendingVoter means that this replica votes, and that the first probe of another voter has not ended.
	hasPendingVoter bool
	// committed is the latest entry that a voter has applied.
	committed EntryID
	// isFenceRequired means that enough voters have answered, but too few of them with IsFenced.
	isFenceRequired bool
	// isMembershipObsolete means that the group has removed a voter of the newest membership that any answer names.
	isMembershipObsolete bool
	// hasOriginalVoter means that a voter of a replica in StateCopied is no copy, or was wiped.
	hasOriginalVoter bool
	// isVoter is whether this replica votes in the newest membership.
	isVoter bool
	term    uint64
	// best is the longest log of a voter. Other members are excluded, because no election could choose their log.
	best EntryID
	// intactBest excludes the voters that are known to be rolled back.
	// hasIntactQuorum means that the remaining voters that answered are a majority without this replica.
	intactBest      EntryID
	hasIntactQuorum bool
}

// hasEnoughAnswers reports whether a full check needs no further voter.
func (r surveyResult) hasEnoughAnswers() bool { return r.isComplete || r.isFenceRequired }

// survey collects the answers of one start-up check on its own goroutine.
type survey struct {
	group   *Group
	lineage lineageRow
	// localMembership is the replica's own, and membership is the newest one known.
	localMembership, membership cluster.Membership
	answers                     map[cluster.NodeID]*probeAnswer
	replacedNodes               []cluster.NodeID
	// placement is the newest one known, or nil.
	placement *cluster.Placement
	// hasFailed is whether the latest probe of a node failed.
	hasFailed map[cluster.NodeID]bool
	// isWiped is whether that probe reached a successor which has no placement yet.
	isWiped map[cluster.NodeID]bool
	// fenceTerm is zero until a round of probes ends with isFenceRequired.
	fenceTerm uint64
	// isCopied means that the replica is in StateCopied.
	isCopied bool
	// hasRedeemedTickets means that this node has redeemed enough of the token's tickets.
	hasRedeemedTickets bool
}

func (g *Group) newSurvey(membership cluster.Membership) *survey {
	return &survey{
		group: g, lineage: g.lineage.Load().lineageRow, localMembership: membership, membership: membership,
		answers: map[cluster.NodeID]*probeAnswer{}, hasFailed: map[cluster.NodeID]bool{}, isWiped: map[cluster.NodeID]bool{},
	}
}

// run reports a result after each answer until ctx ends. It continues after the result is complete,
// because the holder of the best log may lose it before this replica has caught up.
func (s *survey) run(ctx context.Context, report func(surveyResult)) {
	type reply struct {
		node   cluster.NodeID
		answer *probeAnswer
		err    error
		// isReplaced means that answer is that of a later incarnation of node.
		isReplaced bool
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	for interval := minProbeRetryInterval; ; interval = min(2*interval, maxProbeRetryInterval) {
		if len(s.lineage.Token.Tickets) > 0 && !s.hasRedeemedTickets {
			s.hasRedeemedTickets = s.group.host.redeemer.awaitRedemptions(ctx, s.lineage.Token)
		}
		result := s.summarize()
		if result.isFenceRequired && s.fenceTerm == 0 {
			s.fenceTerm = result.term + 1
		}
		report(result)
		nodes, fenceTerm := s.listNodesToProbe(), s.fenceTerm
		replies := make(chan reply, len(nodes))
		for _, node := range nodes {
			probes.Go(func() {
				answer, err := s.group.probeWithLineage(ctx, node, fenceTerm)
				replaced, isReplaced := errors.AsType[*transport.ReplacedError](err)
				if isReplaced {
					answer, err = s.group.host.probeAddress(ctx, replaced.Address, s.group.id)
				}
				// The successor's placement may expose an obsolete membership. It receives none without the control group.
				if isReplaced && err == nil && answer.Placement == nil && s.group.id != cluster.ControlGroup {
					err = replaced
				}
				replies <- reply{node, answer, err, isReplaced && err == nil}
			})
		}
		for range nodes {
			if received := <-replies; received.isReplaced {
				s.replacedNodes = append(s.replacedNodes, received.node)
				s.recordPlacement(received.answer.Placement)
			} else {
				s.record(received.node, received.answer, received.err)
			}
			report(s.summarize())
		}
		if host := s.group.host; !async.Sleep(ctx, interval+host.queueDelays.getAllowance(host.node)) {
			return
		}
	}
}

func (s *survey) listNodesToProbe() []cluster.NodeID {
	nodes := s.group.host.ListPeers(s.group.id, s.membership)
	for _, node := range append(s.listUnknownVoterNodes(), cluster.NodeID(s.group.lastLeaderNode.Load())) {
		if node != 0 && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return slices.DeleteFunc(nodes, s.isSkipped)
}

func (s *survey) recordPlacement(placement *cluster.Placement) {
	if placement != nil && (s.placement == nil || placement.Version > s.placement.Version ||
		placement.Version == s.placement.Version && placement.IsSettled()) {
		s.placement = placement
	}
}

// listUnknownVoterNodes returns the nodes that have become voters according to a placement newer than the membership.
func (s *survey) listUnknownVoterNodes() []cluster.NodeID {
	s.recordPlacement(s.group.host.getPlacement(s.group.id))
	if s.placement == nil || s.placement.Version <= s.membership.PlacementVersion {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.placement.GetSettledNodes()), func(node cluster.NodeID) bool {
		return node == s.group.host.node || s.membership.FindMember(node) != 0 || s.isSkipped(node)
	})
}

func (s *survey) record(node cluster.NodeID, answer *probeAnswer, err error) {
	_, s.isWiped[node] = errors.AsType[*transport.ReplacedError](err)
	if s.hasFailed[node] = err != nil; err != nil {
		return
	}
	s.recordPlacement(answer.Placement)
	merged := *answer
	if previous := s.answers[node]; previous != nil {
		merged.Term = max(merged.Term, previous.Term)
		// The shortest log counts as the one to reach: a busy group's end keeps moving, and no leader can supply
		// entries that their only holder has lost since.
		if previous.Last.Compare(merged.Last) < 0 && answer.Membership.Generation <= s.membership.Generation &&
			previous.IsRolledBack == answer.IsRolledBack && previous.IsFenced == answer.IsFenced {
			merged.Last = previous.Last
		}
	}
	s.answers[node] = &merged
	if answer.Membership.Generation > s.membership.Generation {
		s.membership = answer.Membership
	}
}

// isSkipped reports whether node was wiped, removed or skipped by the operator. An absent node is not skipped.
func (s *survey) isSkipped(node cluster.NodeID) bool {
	clusterMap := s.group.host.config.Maps.GetMap()
	s.group.mutex.Lock()
	defer s.group.mutex.Unlock()
	return slices.Contains(s.replacedNodes, node) || slices.Contains(s.group.skippedNodes, node) ||
		clusterMap != nil && clusterMap.IsGone(node)
}

func (s *survey) summarize() surveyResult {
	self := s.group.replica
	result := surveyResult{isComplete: s.membership.Generation >= self.Generation(), isVoter: s.membership.IsVoter(self)}
	var intactVoters []cluster.ReplicaID
	var failedVoterNodes []cluster.NodeID
	var reachableBest EntryID
	for node, answer := range s.answers {
		result.term = max(result.term, answer.Term)
		if member := s.membership.FindMember(node); s.membership.IsVoter(member) && !s.isSkipped(node) {
			result.best, result.committed = getLaterEntry(result.best, answer.Last), getLaterEntry(result.committed, answer.Applied)
			if s.hasFailed[node] {
				failedVoterNodes = append(failedVoterNodes, node)
			} else {
				reachableBest = getLaterEntry(reachableBest, answer.Last)
			}
			if !answer.IsRolledBack {
				result.intactBest, intactVoters = getLaterEntry(result.intactBest, answer.Last), append(intactVoters, member)
			}
		}
	}
	// A voter that failed after its answer is still awaited if no other has a log that this replica may vote for.
	result.awaitedNodes = slices.DeleteFunc(failedVoterNodes, func(node cluster.NodeID) bool {
		return s.answers[node].Last.Compare(reachableBest) <= 0
	})
	result.hasIntactQuorum, result.isConfirmed = s.membership.HasQuorum(intactVoters), s.isConfirmed()
	result.isConfirmable = s.hasConfirmingQuorum(func(node cluster.NodeID) bool { return s.answers[node] != nil })
	for _, voters := range [][]cluster.ReplicaID{s.membership.Voters, s.membership.OutgoingVoters} {
		s.checkVoterSet(voters, &result)
	}
	s.checkMembership(&result)
	if s.isCopied {
		s.checkCopies(&result)
	}
	result.hasPendingVoter = result.isVoter && slices.ContainsFunc(slices.Concat(s.membership.Voters, s.membership.OutgoingVoters), s.isPending)
	slices.Sort(result.awaitedNodes)
	result.awaitedNodes = slices.Compact(result.awaitedNodes)
	return result
}

func (s *survey) isPending(voter cluster.ReplicaID) bool {
	node := voter.Node()
	_, hasEnded := s.hasFailed[node]
	return !hasEnded && node != s.group.host.node && !s.isSkipped(node)
}

// checkMembership marks result as incomplete if the group may have left the membership. This replica may have
// forgotten that change, and made it with a voter that no longer has a replica.
func (s *survey) checkMembership(result *surveyResult) {
	for _, voter := range slices.Concat(s.membership.Voters, s.membership.OutgoingVoters) {
		if answer := s.answers[voter.Node()]; answer != nil && answer.RemovedGeneration >= voter.Generation() {
			result.isComplete, result.isMembershipObsolete = false, true
		} else if !s.isSkipped(voter.Node()) {
			continue
		}
		for _, node := range s.listUnknownVoterNodes() {
			if s.answers[node] == nil {
				result.isComplete, result.awaitedNodes = false, append(result.awaitedNodes, node)
			}
		}
	}
}

// checkVoterSet marks result as incomplete unless the answers cover every entry that a majority of voters can commit.
func (s *survey) checkVoterSet(voters []cluster.ReplicaID, result *surveyResult) {
	var absentNodes []cluster.NodeID
	answerCount, fencedCount := 0, 0
	for _, voter := range voters {
		switch node := voter.Node(); {
		case node == s.group.replica.Node() || s.isSkipped(node):
		case s.answers[node] == nil:
			absentNodes = append(absentNodes, node)
		case !s.answers[node].IsRolledBack:
			answerCount++
			if s.answers[node].IsFenced {
				fencedCount++
			}
		}
	}
	if len(absentNodes) == 0 {
		return
	}
	// This many other voters include one from every majority, even if this replica belonged to it.
	requiredCount := len(voters) - len(voters)/2
	switch {
	case answerCount < requiredCount:
		result.isComplete = false
		result.awaitedNodes = append(result.awaitedNodes, absentNodes...)
	case fencedCount < requiredCount && slices.Contains(voters, s.group.replica):
		// An absent leader may hold an acknowledgement that this replica has forgotten, and complete its majority
		// with a voter that has already answered. Only the answers of voters that have left its term exclude that.
		result.isComplete, result.isFenceRequired = false, true
		result.awaitedNodes = append(result.awaitedNodes, absentNodes...)
	}
}

// isConfirmed reports whether the voters that have recorded the replica's lineage are a majority with it, and include
// every holder of its token. A later lineage would have replaced the record of one of them before it took part.
func (s *survey) isConfirmed() bool {
	if token := s.lineage.Token; len(token.Tickets) > 0 {
		return s.hasConfirmingQuorum(func(node cluster.NodeID) bool {
			answer, lineage := s.answers[node], token.Holders[node]
			return s.isConfirmedBy(node) && (token.HasMarker || lineage != 0 && (answer.Lineage == lineage || answer.Predecessor == lineage))
		})
	}
	for holder, lineage := range s.lineage.Token.Holders {
		if s.answers[holder] == nil || s.answers[holder].Lineage != lineage {
			return false
		}
	}
	return s.hasConfirmingQuorum(s.isConfirmedBy)
}

// hasConfirmingQuorum reports whether the nodes that isCounted accepts are a majority with the replica, and include every holder.
// A majority of the token's tickets replaces the second condition.
func (s *survey) hasConfirmingQuorum(isCounted func(cluster.NodeID) bool) bool {
	for index, membership := range []cluster.Membership{s.localMembership, s.membership} {
		if !slices.Contains(membership.OutgoingVoters, s.group.replica) {
			membership.OutgoingVoters = nil
		}
		if !membership.HasQuorum(slices.DeleteFunc(membership.ListMembers(), func(member cluster.ReplicaID) bool {
			return member != s.group.replica && !isCounted(member.Node()) && (index > 0 || !s.hasCountedHeir(member.Node(), isCounted))
		})) {
			return false
		}
	}
	if len(s.lineage.Token.Tickets) > 0 {
		return s.hasRedeemedTickets
	}
	for holder := range s.lineage.Token.Holders {
		if !isCounted(holder) {
			return false
		}
	}
	return true
}

// hasCountedHeir reports whether isCounted accepts a voter of the newest membership that has inherited the record of source.
// It stands for source in the replica's own membership.
func (s *survey) hasCountedHeir(source cluster.NodeID, isCounted func(cluster.NodeID) bool) bool {
	return slices.ContainsFunc(s.membership.Voters, func(voter cluster.ReplicaID) bool {
		answer := s.answers[voter.Node()]
		return answer != nil && answer.RecordSource == source && !s.localMembership.IsVoter(voter) && isCounted(voter.Node())
	})
}

func (s *survey) isConfirmedBy(node cluster.NodeID) bool {
	answer := s.answers[node]
	return answer != nil && answer.Record == s.lineage.ID
}

func getLaterEntry(first, second EntryID) EntryID {
	if first.Compare(second) < 0 {
		return second
	}
	return first
}
