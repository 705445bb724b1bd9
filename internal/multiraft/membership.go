package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// skippedTermCount takes a recovery past the terms in which the lost replicas may have led.
const skippedTermCount = cluster.RecoveryTermGap

// computeRecoveryTerm returns the term at which a recovery starts a history that outranks those of earlierTerms.
func computeRecoveryTerm(earlierTerms ...uint64) uint64 {
	return slices.Max(earlierTerms) + skippedTermCount
}

// getGenerationTerm stands for the terms of the earlier histories, where no replica reports them.
// Each recovery raises the generation, so it exceeds them all. It is zero for a new group.
func getGenerationTerm(membership cluster.Membership) uint64 {
	return uint64(membership.Generation-1) * skippedTermCount
}

// membershipChange is the context of a configuration entry. Apply derives Raft's changes from Next alone.
type membershipChange struct {
	ProposalID uint64             `cbor:"1,keyasint,omitempty"`
	Next       cluster.Membership `cbor:"2,keyasint"`
	// IsForced marks an operator's recovery, which replaces the voters without the consent of their majority.
	IsForced bool `cbor:"3,keyasint,omitempty"`
}

// ChangeMembership commits next, whose generation follows the current one. Voters change only by entering
// a joint configuration and then leaving it. Raft ignores a change while another is pending, so ctx needs a deadline.
func (g *Group) ChangeMembership(ctx context.Context, next cluster.Membership) error {
	// Raft treats every entry that a new leader has not applied yet as a pending change.
	if !g.GetTermView().IsLeading {
		if _, err := g.ReadIndex(ctx); err != nil {
			return err
		}
	}
	change := membershipChange{ProposalID: rand.Uint64(), Next: next}
	entry, err := change.makeEntry(g.status.Load().Membership.IsJoint())
	if err == nil {
		_, err = g.submitProposal(ctx, change.ProposalID, entry)
	}
	return err
}

// RecoveryFloor has the highest membership generation and entry term that any replica of a group has reported.
type RecoveryFloor struct {
	Generation uint32 `cbor:"1,keyasint,omitempty"`
	Term       uint64 `cbor:"2,keyasint,omitempty"`
}

// ForceMembership recovers from the loss of a majority: this replica commits its whole log and becomes the group's
// only voter. Entries that only the lost replicas held are lost.
//
// The members among survivors, whose logs must not be ahead of this one, stay as retiring. The others are removed,
// because they may have applied lost entries. If one returns, its node keeps the bodies and destroys the replica.
// The new membership and term rank above floor, which may be that of another history.
func (g *Group) ForceMembership(ctx context.Context, survivors []cluster.ReplicaID, floor RecoveryFloor) error {
	forceErr, err := callInGroup(ctx, g, func() error { return g.forceMembership(survivors, floor) })
	if err != nil {
		return err
	}
	return forceErr
}

func (g *Group) forceMembership(survivors []cluster.ReplicaID, floor RecoveryFloor) error {
	current := g.storage.membership
	members, voters := current.ListMembers(), []cluster.ReplicaID{g.replica}
	if !slices.Contains(survivors, g.replica) || !slices.Contains(members, g.replica) {
		return fmt.Errorf("group %s: replica %s must be among the survivors %v and the members %v", g.id, g.replica, survivors, members)
	}
	if g.getState().IsDiverged() {
		// Equal terms and indexes do not prove equal entries here, so no other state can continue this log.
		survivors = voters
	}
	// The generation skips those of changes that the lost replicas may have applied.
	const skippedGenerationCount = 16
	change := membershipChange{IsForced: true, Next: cluster.Membership{
		Generation: max(current.Generation, floor.Generation) + skippedGenerationCount, Voters: voters,
		Retiring: slices.DeleteFunc(members, func(member cluster.ReplicaID) bool { return member == g.replica || !slices.Contains(survivors, member) }),
	}}
	entry, err := change.makeEntry(false)
	if err != nil {
		return err
	}
	if !g.waitForWrites() {
		return ErrStopped
	}
	state := &g.storage.state
	entry.Term, entry.Index = new(computeRecoveryTerm(state.Term, floor.Term)), new(state.Last.Index+1)
	g.storage.append([]*raftpb.Entry{entry})
	state.Term, state.Vote, state.Commit = entry.GetTerm(), uint64(g.replica), entry.GetIndex()
	g.cancelCheck()
	g.host.writer.submit(logWrite{group: g, state: new(*state), entries: []*raftpb.Entry{entry}, isCheckEnded: true})
	if !g.waitForWrites() {
		return ErrStopped
	}
	g.logger.Warn("forced a new membership", "voters", fmt.Sprint(voters))
	g.restartRaft()
	g.processReady()
	return nil
}

// makeEntry encodes the change. Raft's check at propose time only looks at whether the entry lists any change,
// which it must unless it leaves a joint configuration.
func (c membershipChange) makeEntry(isLeavingJoint bool) (*raftpb.Entry, error) {
	raftChange := &raftpb.ConfChangeV2{Context: codec.Marshal(c)}
	if !isLeavingJoint {
		raftChange.Changes = makeRaftChanges(raftpb.ConfChangeAddNode, c.Next.Voters)
	}
	data, err := proto.Marshal(raftChange)
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}, err
}

// validateSuccessor returns an error unless next may follow current. Raft panics on an invalid change.
func (c membershipChange) validateSuccessor(current cluster.Membership) error {
	next := c.Next
	if next.Generation <= current.Generation || !c.IsForced && next.Generation != current.Generation+1 {
		return fmt.Errorf("generation %d cannot follow %d: %w", next.Generation, current.Generation, ErrStaleMembership)
	}
	roles := slices.Concat(next.Voters, next.Learners, next.Retiring)
	for index, member := range roles {
		isSameNode := func(other cluster.ReplicaID) bool { return other.Node() == member.Node() }
		existing := current.FindMember(member.Node())
		isKnown := existing == member || existing == 0 && member.Generation() == next.Generation && slices.Contains(next.Learners, member)
		if !isKnown && !c.IsForced || slices.ContainsFunc(roles[:index], isSameNode) {
			return fmt.Errorf("member %s is repeated, or is new and not a learner of generation %d", member, next.Generation)
		}
	}
	keptVoters := next.Voters
	if next.IsJoint() {
		keptVoters = next.OutgoingVoters
	}
	if len(next.Voters) == 0 || next.IsJoint() && current.IsJoint() || !c.IsForced && !slices.Equal(keptVoters, current.Voters) {
		return fmt.Errorf("voters %v (outgoing %v) cannot follow %v (outgoing %v)",
			next.Voters, next.OutgoingVoters, current.Voters, current.OutgoingVoters)
	}
	return nil
}

func (g *Group) applyMembershipEntry(batch *pebble.Batch, data []byte) error {
	var raftChange raftpb.ConfChangeV2
	var change membershipChange
	if err := proto.Unmarshal(data, &raftChange); err != nil {
		return fmt.Errorf("group %s: decode configuration entry: %w", g.id, err)
	}
	if err := codec.Unmarshal(raftChange.GetContext(), &change); err != nil {
		return err
	}
	refusal := change.validateSuccessor(g.storage.membership)
	g.proposals.recordOutcome(change.ProposalID, outcome{err: refusal})
	if refusal != nil {
		return nil
	}
	// Raft may build a snapshot message while it switches, but the sender replaces that message's metadata.
	for _, step := range listRaftSteps(g.storage.membership, change.Next) {
		// replayEntries has no Raft node.
		if g.raft != nil {
			g.raft.ApplyConfChange(step)
		}
	}
	g.storage.membership = change.Next
	return setRow(batch, g.id, rowMembership, change.Next)
}

// listRaftSteps returns the changes that take Raft's configuration from current to next.
func listRaftSteps(current, next cluster.Membership) (steps []*raftpb.ConfChangeV2) {
	nonVoters := slices.Concat(next.Learners, next.Retiring)
	changes := slices.Concat(
		makeRaftChanges(raftpb.ConfChangeAddNode, next.Voters),
		makeRaftChanges(raftpb.ConfChangeAddLearnerNode, nonVoters),
		makeRaftChanges(raftpb.ConfChangeRemoveNode, slices.DeleteFunc(current.ListMembers(), func(member cluster.ReplicaID) bool {
			return slices.Contains(next.Voters, member) || slices.Contains(nonVoters, member)
		})))
	if next.IsJoint() {
		return []*raftpb.ConfChangeV2{{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes}}
	}
	if current.IsJoint() {
		steps = append(steps, &raftpb.ConfChangeV2{})
	}
	for _, change := range changes {
		member := cluster.ReplicaID(change.GetNodeId())
		keepsRole := slices.Contains(current.Voters, member) && slices.Contains(next.Voters, member) ||
			slices.Contains(nonVoters, member) && (slices.Contains(current.Learners, member) || slices.Contains(current.Retiring, member))
		if !keepsRole {
			steps = append(steps, &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{change}})
		}
	}
	return steps
}

func makeRaftChanges(kind raftpb.ConfChangeType, replicas []cluster.ReplicaID) (changes []*raftpb.ConfChangeSingle) {
	for _, replica := range replicas {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(uint64(replica))})
	}
	return changes
}

func makeConfState(membership cluster.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, voter := range membership.Voters {
		state.Voters = append(state.Voters, uint64(voter))
	}
	for _, voter := range membership.OutgoingVoters {
		state.VotersOutgoing = append(state.VotersOutgoing, uint64(voter))
	}
	for _, member := range slices.Concat(membership.Learners, membership.Retiring) {
		if membership.IsVoter(member) {
			state.LearnersNext = append(state.LearnersNext, uint64(member))
		} else {
			state.Learners = append(state.Learners, uint64(member))
		}
	}
	return state
}

func (g *Group) isRetiring(replica cluster.ReplicaID) bool {
	return slices.Contains(g.storage.membership.Retiring, replica)
}
