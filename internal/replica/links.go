package replica

import (
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// listFailedLinks returns the node's result of liveness.Links.FindFailed.
var listFailedLinks = peer.Method[linkRequest, linkResponse]{Name: "replica.failed-links", Class: transport.ClassMetadata}

// linkRequest has the nodes that a leader must reach for its group to heal, and those of them that it does not.
type linkRequest struct {
	Nodes       []cluster.NodeID `cbor:"1,keyasint,omitempty"`
	FailedNodes []cluster.NodeID `cbor:"2,keyasint,omitempty"`
}

type linkResponse struct {
	FailedNodes []cluster.NodeID `cbor:"1,keyasint,omitempty"`
}

func (s *Service) handleListFailedLinks(ctx context.Context, _ cluster.NodeID, request *linkRequest) (*linkResponse, error) {
	failed, _ := s.config.Control.GetLinks().FindFailed(ctx, request.Nodes, request.FailedNodes)
	return &linkResponse{FailedNodes: failed}, nil
}

// selectByLinks returns the candidates for leadership that have no more failed links to the members than this leader.
// After a lasting failure it adds the voters that have fewer. Leadership therefore does not oscillate.
func (s *Service) selectByLinks(ctx context.Context, status *multiraft.Status, candidates []cluster.ReplicaID) []cluster.ReplicaID {
	if s.config.Control.GetMap().ClusterVersion < cluster.Version5 {
		return candidates
	}
	var request linkRequest
	// The transport does not suspect a node that accepts its connections and cannot dial back.
	var silentNodes []cluster.NodeID
	for _, member := range slices.Concat(status.Membership.Voters, status.Membership.Learners) {
		if request.Nodes = append(request.Nodes, member.Node()); s.config.Host.IgnoresHeartbeats(member.Node()) {
			silentNodes = append(silentNodes, member.Node())
		}
	}
	failedNodes, isLasting := s.config.Control.GetLinks().FindFailed(ctx, request.Nodes, silentNodes)
	request.FailedNodes = failedNodes
	voters := candidates
	if isLasting {
		voters = slices.Concat(candidates, subtract(status.Membership.Voters, append([]cluster.ReplicaID{status.ID}, candidates...)))
	}
	return removeMatching(voters, func(voter cluster.ReplicaID) bool {
		// A voter that cannot acknowledge entries may answer calls, but a transfer to it never ends.
		if slices.Contains(failedNodes, voter.Node()) {
			return true
		}
		ctx, cancel := context.WithTimeout(ctx, leaderCheckInterval)
		defer cancel()
		response, err := listFailedLinks.Call(ctx, s.config.Endpoint, voter.Node(), &request)
		if err != nil {
			return true
		}
		// Each side probes the nodes that the other does not reach, because only one may have noticed that a node is down.
		ownFailedNodes, _ := s.config.Control.GetLinks().FindFailed(ctx, request.Nodes, response.FailedNodes)
		excessCount := len(response.FailedNodes) - len(ownFailedNodes)
		return excessCount > 0 || excessCount == 0 && !slices.Contains(candidates, voter)
	})
}
