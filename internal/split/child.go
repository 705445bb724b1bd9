package split

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/shard"
)

// childMethod is served by the leader of a child. It needs cluster.Version5.
var childMethod = peer.Method[childRequest, childResponse]{Name: "split.child", Class: transport.ClassBody}

type childRequest struct {
	Child cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// Operation is committed. If it is nil, the response describes a state that has every earlier step.
	Operation *object.Split `cbor:"2,keyasint,omitzero"`
}

type childResponse struct {
	Refusal *object.Error `cbor:"1,keyasint,omitzero"`
	State   shard.State   `cbor:"2,keyasint"`
	// RowSum is the result of readRowSum, or nil if the replica has no digest yet.
	RowSum *uint64 `cbor:"3,keyasint,omitzero"`
}

func (s *Service) handleChildRequest(ctx context.Context, _ cluster.NodeID, request *childRequest) (*childResponse, error) {
	group := s.config.Host.GetGroup(request.Child)
	if group == nil || request.Child == cluster.ControlGroup || !s.config.Replicas.OpenShard(group).CanServe() {
		return nil, multiraft.ErrNotLeader
	}
	if request.Operation != nil {
		_, err := s.config.Replicas.OpenShard(group).ProposeSplit(ctx, request.Operation)
		if refusal, isRefusal := errors.AsType[*object.Error](err); isRefusal {
			return &childResponse{Refusal: refusal}, nil
		}
		return &childResponse{}, err
	}
	if _, err := group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	rows := s.config.Metadata.NewSnapshot()
	defer rows.Close()
	state, err := shard.ReadState(rows, request.Child)
	response := &childResponse{State: state}
	if sum, sumErr := readRowSum(rows, request.Child); sumErr == nil {
		response.RowSum = &sum
	}
	// The rows of a replica that has stopped may have been deleted.
	return response, errors.Join(err, group.Context().Err())
}

// readRowSum returns the sum that the replica has maintained over its rows, without the state row.
func readRowSum(rows pebble.Reader, id cluster.GroupID) (uint64, error) {
	sum, err := multiraft.ReadSum(rows, id)
	_, stateSum, stateErr := shard.ReadStateRow(rows, id)
	return sum - stateSum, errors.Join(err, stateErr)
}

// shardClient calls the leader of a child, or asks that of a parent for its state.
type shardClient struct {
	*Service
	id cluster.GroupID
	// leader is the node that has answered last, or zero.
	leader cluster.NodeID
}

// call asks the hosts in turn, for up to callTimeout. The error is the child's refusal, if it has answered with one.
func (c *shardClient) call(ctx context.Context, operation *object.Split) (*childResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	failure := multiraft.ErrNotLeader
	for delay := time.Millisecond; ; delay = min(2*delay, pollInterval/5) {
		placement := c.config.Control.GetMap().GetPlacement(c.id)
		if !placement.IsUnfinishedChild() && (operation != nil || !placement.IsServing()) {
			return nil, fmt.Errorf("the split of child %s has ended", c.id)
		}
		hosts := placement.ListHosts()
		if index := slices.Index(hosts, c.leader); index > 0 {
			hosts[0], hosts[index] = hosts[index], hosts[0]
		}
		for _, node := range slices.DeleteFunc(hosts, c.isSuspected) {
			response, err := childMethod.Call(ctx, c.config.Endpoint, node, &childRequest{c.id, operation})
			if err == nil {
				c.leader = node
				return response, response.Refusal.AsError()
			}
			failure = err
		}
		if !async.Sleep(ctx, delay) {
			// A hung node must not be first again.
			c.leader = placement.Nodes[rand.N(len(placement.Nodes))]
			return nil, fmt.Errorf("shard %s does not answer: %w", c.id, failure)
		}
	}
}

func (s *Service) isSuspected(node cluster.NodeID) bool {
	return node != s.config.Endpoint.Node() && s.config.Endpoint.IsSuspected(node)
}

// isComplete reports whether every voter and every holder of the child has all that it has inherited (I7). The child is activated.
// requiredIndexes keeps the replica.ReportRequest.RequiredIndex of each node between calls.
func (c *shardClient) isComplete(ctx context.Context, placement *cluster.Placement, requiredIndexes map[cluster.NodeID]uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	isComplete := placement.IsSettled()
	for index, report := range async.Map(placement.Nodes, func(node cluster.NodeID) *replica.Report {
		report, _ := replica.GetReport.Call(ctx, c.config.Endpoint, node, &replica.ReportRequest{Shard: c.id, RequiredIndex: requiredIndexes[node]})
		return cmp.Or(report, &replica.Report{})
	}) {
		requiredIndexes[placement.Nodes[index]] = report.RequiredIndex
		isComplete = isComplete && report.IsComplete && report.Membership.IsVoter(report.ID)
	}
	return isComplete && !slices.Contains(async.Map(listAwaitedHolders(c.config.Control.GetMap(), placement), func(node cluster.NodeID) bool {
		return holder.IsCompleteHolder(ctx, c.config.Endpoint, node, c.id)
	}), false)
}

// listAwaitedHolders omits a holder that is gone if too few nodes remain to take its slot. It has nothing to link, and
// the stripes are converted to a smaller code only after the split.
func listAwaitedHolders(m *cluster.Map, placement *cluster.Placement) (nodes []cluster.NodeID) {
	for _, set := range placement.HolderSets {
		_, fitErr := erasure.NewTopology(m).ComputeZoneLimit(erasure.NewCode(set.Code))
		for _, slot := range set.Slots {
			isGone := m.Nodes[slot.Holder] == nil || m.Nodes[slot.Holder].State == cluster.NodeGone
			if !isGone || slot.Incoming != 0 || fitErr == nil {
				nodes = append(nodes, slot.Holder)
			}
		}
	}
	return nodes
}
