package multiraft

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// confirmationTimeout bounds the wait for the other voters' terms. A follower waits twice as long for its leader's node.
const confirmationTimeout = 200 * time.Millisecond

var (
	// termsMethod returns each replica's ID and TermView.Term.
	termsMethod = peer.Method[groupList, termList]{Name: "raft.terms", Class: transport.ClassMetadata}
	// readIndexesMethod also returns the result of confirmLeaders.
	readIndexesMethod = peer.Method[groupList, termList]{Name: "raft.read-indexes", Class: transport.ClassMetadata}
)

type groupList struct {
	Groups []cluster.GroupID `cbor:"1,keyasint,omitempty"`
}

// termList has one element for each group of the request, which is zero if the node has no replica.
type termList struct {
	Terms []ReplicaTerm `cbor:"1,keyasint,omitempty"`
}

// ReplicaTerm is a replica and its TermView.Term. Index is zero, or the applied index of a replica that leads in Term.
type ReplicaTerm struct {
	_       struct{} `cbor:",toarray"`
	Replica cluster.ReplicaID
	Term    uint64
	Index   uint64
}

// ReadIndexes is ReadIndex for many groups, with one request to each other node. For each group it returns an index that the
// replica has applied, and that covers every result which Propose had returned on any node before the call.
// It returns zero for a group that needs Group.ReadIndex instead, and for a nil one.
func (h *Host) ReadIndexes(ctx context.Context, groups []*Group) []uint64 {
	if !h.hasNodeHeartbeats() {
		return make([]uint64, len(groups))
	}
	offsetsByLeader := map[cluster.NodeID][]int{}
	for offset, group := range groups {
		if group != nil && group.status.Load().Leader != 0 {
			node := group.status.Load().Leader.Node()
			offsetsByLeader[node] = append(offsetsByLeader[node], offset)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*confirmationTimeout)
	defer cancel()
	indexes := make([]uint64, len(groups))
	async.Map(slices.Collect(maps.Keys(offsetsByLeader)), func(node cluster.NodeID) struct{} {
		offsets := offsetsByLeader[node]
		for position, answer := range h.fetchTerms(ctx, readIndexesMethod, node, groups, offsets) {
			if groups[offsets[position]].HasApplied(answer) {
				indexes[offsets[position]] = answer.Index
			}
		}
		return struct{}{}
	})
	return indexes
}

// GetLeaderTerm returns the replica's position if it leads according to its TermView, and otherwise nil.
// No quorum has confirmed that leadership.
func (g *Group) GetLeaderTerm() *ReplicaTerm {
	if view := g.GetTermView(); view.IsLeading {
		return &ReplicaTerm{Replica: g.replica, Term: view.Term, Index: g.appliedIndex.Load()}
	}
	return nil
}

// HasApplied reports whether the replica follows leader in its term, or is leader, and has applied its index.
func (g *Group) HasApplied(leader ReplicaTerm) bool {
	status := g.GetStatus()
	return status.Leader == leader.Replica && g.GetTermView().Term == leader.Term && status.AppliedIndex >= leader.Index
}

// fetchTerms calls method for the groups at offsets. It returns nil after an error.
func (h *Host) fetchTerms(ctx context.Context, method peer.Method[groupList, termList], node cluster.NodeID, groups []*Group, offsets []int) []ReplicaTerm {
	request := &groupList{Groups: make([]cluster.GroupID, len(offsets))}
	for position, offset := range offsets {
		request.Groups[position] = groups[offset].id
	}
	if answer, err := method.Call(ctx, h.config.Endpoint, node, request); err == nil && len(answer.Terms) == len(offsets) {
		return answer.Terms
	}
	return nil
}

func (h *Host) handleTerms(_ context.Context, _ cluster.NodeID, request *groupList) (*termList, error) {
	terms := make([]ReplicaTerm, len(request.Groups))
	for offset, id := range request.Groups {
		if group := h.GetGroup(id); group != nil {
			terms[offset] = ReplicaTerm{Replica: group.replica, Term: group.GetTermView().Term}
		}
	}
	return &termList{terms}, nil
}

func (h *Host) handleReadIndexes(ctx context.Context, _ cluster.NodeID, request *groupList) (*termList, error) {
	groups := make([]*Group, len(request.Groups))
	for offset, id := range request.Groups {
		groups[offset] = h.GetGroup(id)
	}
	return &termList{h.confirmLeaders(ctx, groups)}, nil
}

// leaderClaim is the state of one group in confirmLeaders.
type leaderClaim struct {
	ReplicaTerm
	membership *cluster.Membership
	witnesses  []cluster.ReplicaID
}

// confirmLeaders returns the applied index of each of groups that this node leads in the term of a quorum, and zero for the
// others. TermView has the argument. It returns as soon as the answers suffice.
func (h *Host) confirmLeaders(ctx context.Context, groups []*Group) []ReplicaTerm {
	results, claims := make([]ReplicaTerm, len(groups)), make([]leaderClaim, len(groups))
	offsetsByNode, pendingCount := map[cluster.NodeID][]int{}, 0
	for offset, group := range groups {
		if group == nil {
			continue
		}
		// The membership precedes the view, because that of a later term says nothing about a quorum of this one.
		membership := &group.status.Load().Membership
		leader := group.GetLeaderTerm()
		if leader == nil {
			continue
		}
		claim := leaderClaim{*leader, membership, append(make([]cluster.ReplicaID, 0, 2), group.replica)}
		if claims[offset] = claim; membership.HasQuorum(claim.witnesses) {
			results[offset] = claim.ReplicaTerm
			continue
		}
		pendingCount++
		for _, voter := range membership.Voters {
			if voter != group.replica {
				offsetsByNode[voter.Node()] = append(offsetsByNode[voter.Node()], offset)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var mutex sync.Mutex
	async.Map(slices.Collect(maps.Keys(offsetsByNode)), func(node cluster.NodeID) struct{} {
		answers := h.fetchTerms(ctx, termsMethod, node, groups, offsetsByNode[node])
		mutex.Lock()
		defer mutex.Unlock()
		for position, answer := range answers {
			offset := offsetsByNode[node][position]
			if claim := &claims[offset]; results[offset].Index == 0 && answer.Term == claim.Term && answer.Replica.Node() == node {
				if claim.witnesses = append(claim.witnesses, answer.Replica); claim.membership.HasQuorum(claim.witnesses) {
					results[offset] = claim.ReplicaTerm
					pendingCount--
				}
			}
		}
		if pendingCount == 0 {
			cancel()
		}
		return struct{}{}
	})
	return results
}
