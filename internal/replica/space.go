package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

const (
	// spaceMethod is a one-way message whose payload is one byte, the sender's freespace.Level.
	// From cluster.Version4 on, the sender's delete budget follows as a varint.
	spaceMethod         = "shard.space"
	spaceReportInterval = 500 * time.Millisecond
	// spaceReportLifetime is how long a node counts as full if it restarts or its last report is lost.
	spaceReportLifetime = 4 * spaceReportInterval
	// minDeletePartBytes bounds the number of parts of a Delete, each of which needs records of its result.
	minDeletePartBytes      = 16 * object.MaxKeyLength
	minFirstDeletePartBytes = 4 * minDeletePartBytes
)

type spaceReport struct {
	level freespace.Level
	// deleteBudget is that of the node's freespace.Guard, minus the deletes that this node has proposed to it since.
	deleteBudget int
	expiryTime   time.Time
}

// spaceReports holds the latest report of each peer that is short of space.
type spaceReports struct {
	mutex  sync.RWMutex
	byNode map[cluster.NodeID]spaceReport
}

func (r *spaceReports) receiveReport(from cluster.NodeID, payload []byte) {
	if len(payload) == 0 {
		return
	}
	report := spaceReport{level: freespace.Level(payload[0]), deleteBudget: math.MaxInt, expiryTime: time.Now().Add(spaceReportLifetime)}
	if budget, length := binary.Varint(payload[1:]); length > 0 && report.level != freespace.LevelNormal {
		report.deleteBudget = int(budget)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byNode == nil {
		r.byNode = map[cluster.NodeID]spaceReport{}
	}
	r.byNode[from] = report
}

// chargeDeletes subtracts byteCount from the delete budget of each member that has reported one.
func (r *spaceReports) chargeDeletes(membership cluster.Membership, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, member := range membership.ListMembers() {
		if report, isShort := r.byNode[member.Node()]; isShort {
			report.deleteBudget -= byteCount
			r.byNode[member.Node()] = report
		}
	}
}

func (r *spaceReports) removeExpired() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.byNode, func(_ cluster.NodeID, report spaceReport) bool { return time.Now().After(report.expiryTime) })
}

func (r *spaceReports) listCriticalNodes() (nodes []cluster.NodeID) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for node, report := range r.byNode {
		if report.level == freespace.LevelCritical {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (s *Service) getSpaceLevel(node cluster.NodeID) freespace.Level {
	if node == s.config.Endpoint.Node() {
		return s.config.Space.GetStatus().Level
	}
	s.spaceReports.mutex.RLock()
	defer s.spaceReports.mutex.RUnlock()
	return s.spaceReports.byNode[node].level
}

// runSpaceReports reports and avoids leadership while this node is short of space.
func (s *Service) runSpaceReports(ctx context.Context) {
	for previous := freespace.LevelNormal; ctx.Err() == nil; {
		level := s.config.Space.GetStatus().Level
		if level != freespace.LevelNormal || level != previous {
			payload := []byte{byte(level)}
			if s.config.Endpoint.GetClusterVersion() >= cluster.Version4 {
				payload = binary.AppendVarint(payload, int64(s.config.Space.GetDeleteBudget()))
			}
			s.sendToPossibleLeaders(spaceMethod, payload)
		}
		if level != freespace.LevelNormal {
			for _, group := range s.config.Host.ListGroups() {
				s.transferToVoterWithSpace(ctx, group)
			}
		}
		previous = level
		s.offerSnapshots()
		s.spaceReports.removeExpired()
		select {
		case <-ctx.Done():
		case <-s.config.Space.LevelChanged():
		case <-time.After(async.GetTickDelay(spaceReportInterval)):
		}
	}
}

// offerSnapshots lets the followers that refuse entries for lack of space skip to the present state of their groups.
func (s *Service) offerSnapshots() {
	for _, node := range s.spaceReports.listCriticalNodes() {
		for _, group := range s.config.Host.ListGroups() {
			if status := group.GetStatus(); status.IsLeader && status.Membership.FindMember(node) != 0 {
				group.OfferSnapshot(status.Membership.FindMember(node))
			}
		}
	}
}

// sendToPossibleLeaders sends a one-way message to every other node that may lead one of this node's groups.
func (s *Service) sendToPossibleLeaders(method string, payload []byte) {
	isInformed := map[cluster.NodeID]bool{s.config.Endpoint.Node(): true}
	for _, group := range s.config.Host.ListGroups() {
		for _, member := range group.GetStatus().Membership.ListBodyTargets() {
			if node := member.Node(); !isInformed[node] {
				isInformed[node] = true
				s.config.Endpoint.Send(node, method, payload)
			}
		}
	}
}

func (s *Service) transferToVoterWithSpace(ctx context.Context, group *multiraft.Group) {
	status := group.GetStatus()
	if !status.IsLeader {
		return
	}
	// An error means that the replica has stopped.
	members, _ := group.ListCaughtUpMembers(ctx)
	// Without such a quorum, the followers would replace a slow successor by a full one, which would transfer again.
	hasQuorumWithSpace := s.hasQuorumBelowLevel(status.Membership, freespace.LevelLow)
	for _, member := range members {
		if status.Membership.IsVoter(member) && s.getSpaceLevel(member.Node()) == freespace.LevelNormal &&
			(hasQuorumWithSpace || !s.config.Endpoint.IsSlow(member.Node())) {
			group.TransferLeadership(member)
			return
		}
	}
}

// lacksSpace reports whether the leader must refuse request. The refusal of new data begins at LevelLow, and so
// before the members of any quorum would refuse its log entry.
func (s *Service) lacksSpace(membership cluster.Membership, request *shardrpc.ProposeRequest) bool {
	limit, use := freespace.LevelCritical, shard.GetSpaceUse(request.Command)
	if !use.AddsData && !use.AddsDeleteMarker && !isSpaceRefusal(request.Command) {
		return false
	}
	// Only the log can tell the outcome of an interrupted proposal, and those are few.
	if use.AddsData && !request.HasUnknownOutcome {
		limit = freespace.LevelLow
	}
	return s.hasReachedLevel(membership, limit)
}

// hasReachedLevel reports whether a voter is at limit, and either no quorum is below it or this node is at LevelCritical.
func (s *Service) hasReachedLevel(membership cluster.Membership, limit freespace.Level) bool {
	isFull := func(voter cluster.ReplicaID) bool { return s.getSpaceLevel(voter.Node()) >= limit }
	if !slices.ContainsFunc(membership.Voters, isFull) && !slices.ContainsFunc(membership.OutgoingVoters, isFull) {
		return false
	}
	return !s.hasQuorumBelowLevel(membership, limit) || s.config.Space.GetStatus().Level == freespace.LevelCritical
}

// hasQuorumBelowLevel reports whether a quorum of membership answers and has more space than at limit.
func (s *Service) hasQuorumBelowLevel(membership cluster.Membership, limit freespace.Level) bool {
	return membership.HasQuorum(removeMatching(membership.ListMembers(), func(member cluster.ReplicaID) bool {
		return s.getSpaceLevel(member.Node()) >= limit || s.config.Endpoint.IsSuspected(member.Node())
	}))
}

// isSpaceRefusal reports whether command records that a call was refused for lack of space. Such records need space too.
func isSpaceRefusal(command *object.Command) bool {
	return errors.Is(command.FailCall.AsError(), object.ErrInsufficientStorage)
}

// buildSpaceRefusal returns the answer to a command for which the shard lacks space.
func buildSpaceRefusal(command *object.Command) *object.Error {
	if isSpaceRefusal(command) {
		return object.ErrServiceUnavailable.WithMessage("The metadata volumes are too full to tell whether another attempt of the request takes effect.")
	}
	return object.ErrInsufficientStorage
}

// getDeleteBudget returns the bytes of deleted keys for which this node and a quorum of membership have space.
// The followers would refuse a larger entry, and each retry would add another to the leader's log.
func (s *Service) getDeleteBudget(membership cluster.Membership) int {
	s.spaceReports.mutex.RLock()
	defer s.spaceReports.mutex.RUnlock()
	ownBudget := s.config.Space.GetDeleteBudget()
	if len(s.spaceReports.byNode) == 0 {
		return ownBudget
	}
	getBudget := func(member cluster.ReplicaID) int {
		if report, isShort := s.spaceReports.byNode[member.Node()]; isShort {
			return min(report.deleteBudget, ownBudget)
		}
		return ownBudget
	}
	members := membership.ListMembers()
	// The space of an absent voter commits nothing.
	answering := removeMatching(members, func(member cluster.ReplicaID) bool { return s.config.Endpoint.IsSuspected(member.Node()) })
	if membership.HasQuorum(answering) {
		members = answering
	}
	slices.SortFunc(members, func(a, b cluster.ReplicaID) int { return cmp.Compare(getBudget(b), getBudget(a)) })
	for index, member := range members {
		if membership.HasQuorum(members[:index+1]) {
			return getBudget(member)
		}
	}
	return ownBudget
}

// admitDelete reports whether command, which need not be a delete, is within getDeleteBudget, and counts it if so.
// From cluster.Version4 on, it first truncates a Delete to the items that fit, whose sender continues with the rest.
func (s *Service) admitDelete(membership cluster.Membership, command *object.Command) bool {
	byteCount := shard.GetSpaceUse(command).DeletedKeyBytes
	if byteCount == 0 {
		return true
	}
	if budget := s.getDeleteBudget(membership); byteCount > budget {
		itemCount := countAdmittedItems(command, budget)
		if itemCount == 0 {
			return false
		}
		command.Delete = command.Delete.Truncate(itemCount)
		byteCount = shard.GetSpaceUse(command).DeletedKeyBytes
	}
	s.config.Space.RecordEntries(byteCount)
	s.spaceReports.chargeDeletes(membership, byteCount)
	return true
}

// countAdmittedItems returns the length of the part of command, which exceeds budget, to execute now.
func countAdmittedItems(command *object.Command, budget int) (itemCount int) {
	if command.Delete == nil || command.Version < cluster.Version4 {
		return 0
	}
	items, minBudget := command.Delete.Items, minDeletePartBytes
	switch call := command.Call; {
	case command.Delete.IsContinuation:
	case call != nil && call.Kind == object.AttemptOfUniqueCall:
		// One item finds the record of another attempt, so retries leave the budget to the parts that have none.
		items, minBudget = items[:1], 0
	default:
		// A retry would start again, so requests that have begun go first.
		minBudget = minFirstDeletePartBytes
	}
	if budget < minBudget {
		return 0
	}
	for _, item := range items {
		if budget -= len(item.Key); budget >= 0 {
			itemCount++
		}
	}
	return itemCount
}

// NewEntryFilter returns a multiraft.Config.AcceptsEntry that keeps the last space of a node for deletes, and the very last for restarts.
func NewEntryFilter(space *freespace.Guard) func(cluster.GroupID, []byte) bool {
	return func(group cluster.GroupID, data []byte) bool {
		if space.HasSpaceForEntries() || group == cluster.ControlGroup {
			return true
		}
		command, err := object.DecodeEntry(data)
		if err != nil {
			// Apply reports an entry that cannot be decoded.
			return true
		}
		use := shard.GetSpaceUse(command)
		return !use.AddsData && (use.DeletedKeyBytes == 0 || space.HasSpaceForDeleteEntry(use.DeletedKeyBytes))
	}
}
