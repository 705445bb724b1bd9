package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/liveness"
	"github.com/kavrel/kavrel/internal/network/peer"
)

// leader answers the clients and reconciles the map while this node leads the control group.
type leader struct {
	*localNode
	detector *liveness.Detector
	// isUsageRoundRequested asks the reconciler to measure the nodes.
	isUsageRoundRequested atomic.Bool
	outages               outageTracker
	// mapsFetched is closed when fetchMapsAtStart has ended.
	mapsFetched chan struct{}

	mu sync.Mutex
	// probedNodes are the nodes whose liveness is being confirmed.
	probedNodes map[cluster.NodeID]bool
}

func (l *leader) handleLeaderRequest(ctx context.Context, from cluster.NodeID, request *leaderRequest) (*leaderResponse, error) {
	group := l.getControlGroup()
	if group == nil {
		return &leaderResponse{}, nil
	}
	history := getMachineHistory(group)
	if status := group.GetStatus(); !status.IsLeader || history.getMap() == nil {
		return &leaderResponse{Leader: status.Leader.Node()}, nil
	}
	if l.GetExclusion() != nil {
		return &leaderResponse{}, nil
	}
	b, position := history.getBranch(), request.getPosition()
	if position.RecoveryID != b.Map.RecoveryID {
		return l.answerAcrossRecoveries(ctx, group, position)
	}
	if refused := checkGoneSender(b, cmp.Or(request.Caller, from), position); refused != nil {
		// The caller's recovery may have discarded its removal, so neither side may stop the other.
		if lacksRecoveryOf(b.Map, position) {
			return &leaderResponse{}, nil
		}
		return &leaderResponse{SenderRefusal: refused}, nil
	}
	if err := l.checkHistory(ctx, group, position); err != nil {
		return nil, err
	}
	response := &leaderResponse{IsServed: true}
	sizeRefusal := history.checkSizeLimit(request.Command, l.config.MaxSettingsBytes)
	var err error
	switch {
	case request.ReportedNodes != nil:
		l.confirmLiveness(ctx, group, request.ReportedNodes, false)
		return response, nil
	case request.NeedsUsageRound:
		l.isUsageRoundRequested.Store(true)
		return response, nil
	case request.Command == nil:
		_, err = group.ReadIndex(ctx)
	case l.services.HasSpace != nil && !l.services.HasSpace() && request.Command.addsData(history.getMap()):
		err = newRefusal(ErrNoSpace, "node %q has no space for more buckets, keys or settings", l.self.Name)
	case sizeRefusal != nil:
		err = sizeRefusal
	case request.Command.needsClusterTime():
		err = l.proposeAtClusterTime(ctx, group, *request.Command)
	case request.Command.Register != nil:
		err = l.admitNode(ctx, group, *request.Command)
	case request.Command.RemoveNode != nil:
		// The detector may not have noticed yet that the node has stopped.
		if node := history.getMap().FindNode(request.Command.RemoveNode.Name); node != nil && !node.IsDown {
			l.confirmLiveness(ctx, group, []cluster.NodeID{node.ID}, false)
		}
		fallthrough
	default:
		err = propose(ctx, group, *request.Command)
	}
	if err != nil && !errors.As(err, &response.Refusal) {
		return nil, err
	}
	response.Delta, response.MinIndex = history.getDeltaSince(request.MapVersion), group.GetStateMachine().(*machine).minIndex.Load()
	return response, nil
}

// answerAcrossRecoveries serves nothing to a caller whose map, at position, ends with another recovery than that of
// group, and never stops the group for it. One that lacks the last recovery gets the map.
func (l *leader) answerAcrossRecoveries(ctx context.Context, group *multiraft.Group, position cluster.MapPosition) (*leaderResponse, error) {
	if err := l.checkHistory(ctx, group, cluster.MapPosition{}); err != nil {
		return nil, err
	}
	history := getMachineHistory(group)
	switch b := history.getBranch(); {
	case position.RecoveryID == b.Map.RecoveryID || !b.Map.HasRecovery(position.RecoveryID):
		return &leaderResponse{}, nil
	case b.Includes(position):
		return &leaderResponse{Delta: history.getDeltaSince(position.Version)}, nil
	default:
		full := b.makeFullDelta()
		full.addAncestor(b, position.Version)
		return &leaderResponse{Delta: full}, nil
	}
}

// proposeAtClusterTime is propose for a command that needsClusterTime. It dates a new bucket or access key.
func (l *leader) proposeAtClusterTime(ctx context.Context, group *multiraft.Group, change command) error {
	// The timeout starts first, so that a pause of the process after the reading cannot commit an old UnixMilli.
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	now, err := l.waitForTime(ctx, group)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	change.UnixMilli = now.Latest.UnixMilli()
	if getMachineHistory(group).getMap().ClusterVersion >= cluster.Version5 {
		change.EarliestUnixMilli, change.LatestUnixMilli = now.Earliest.UnixMilli(), change.UnixMilli
	}
	// A request from this node shares its records with the caller.
	if change.CreateBucket != nil {
		change.CreateBucket = new(*change.CreateBucket)
		change.CreateBucket.CreatedUnixMilli = change.UnixMilli
	} else if change.CreateAccessKey != nil {
		change.CreateAccessKey = new(*change.CreateAccessKey)
		change.CreateAccessKey.CreatedUnixMilli = change.UnixMilli
	}
	return propose(ctx, group, change)
}

// waitForTime reads the other clocks anew, because those of this machine may have stood still.
func (l *leader) waitForTime(ctx context.Context, group *multiraft.Group) (cluster.TimeInterval, error) {
	if l.services.WaitForTime == nil {
		now := l.config.Clock.Now()
		return cluster.TimeInterval{Earliest: now, Latest: now}, nil
	}
	return l.services.WaitForTime(ctx, group.GetStatus().Membership, time.Now())
}

// propose commits change on the leader and returns its refusal. A command that some replica could not apply
// never enters the log.
func propose(ctx context.Context, group *multiraft.Group, change command) error {
	m := getMachineHistory(group).getMap()
	if refused := change.checkSupported(m); refused != nil {
		return refused
	}
	if m != nil && m.ClusterVersion == cluster.Version3 {
		change.Epoch = newEpoch(group.GetStatus().Term)
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	change.UnixMilli = max(change.UnixMilli, time.Now().UnixMilli())
	result, err := group.Propose(ctx, codec.Marshal(&change))
	if err != nil {
		return fmt.Errorf("propose to the control group: %w", err)
	}
	if refused := result.(*outcome).Refusal; refused != nil {
		return refused
	}
	return nil
}

// admitNode registers a node. A new one must answer at its address. It succeeds the holder of its name only at the
// holder's own address, where its answer proves that the holder has stopped. Elsewhere it may be a mistaken duplicate.
func (l *leader) admitNode(ctx context.Context, group *multiraft.Group, change command) error {
	m, request := getMachineHistory(group).getMap(), *change.Register
	joiner := &request.Node
	if m.Nodes[joiner.ID] != nil || request.HasJoined {
		return propose(ctx, group, change)
	}
	if !l.isAnsweringAtAddress(ctx, joiner) {
		return newRefusal(ErrConflict, "node %q does not answer at its advertised address %s", joiner.Name, joiner.PeerAddress)
	}
	if holder := m.FindNode(joiner.Name); holder != nil {
		request.Predecessor = holder.ID
		if holder.PeerAddress != joiner.PeerAddress {
			return newRefusal(ErrDuplicateName, "node %[1]q has the address %[2]s, not %[3]s; choose another --name, or run `kavrel node remove %[1]s` if this node replaces it",
				holder.Name, holder.PeerAddress, joiner.PeerAddress)
		}
	}
	change.Register = &request
	return propose(ctx, group, change)
}

func (l *leader) isAnsweringAtAddress(ctx context.Context, node *cluster.Node) bool {
	found, err := callAddress(ctx, l.localNode, inspectMethod, node.PeerAddress, callTimeout, &peer.Empty{})
	return err == nil && found.Node.ID == node.ID
}

// confirmLiveness probes nodes and logs those whose state changed. With isOverdue, one that is still down is lost.
func (l *leader) confirmLiveness(ctx context.Context, group *multiraft.Group, nodes []cluster.NodeID, isOverdue bool) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for _, id := range nodes {
		// One probe per node at a time keeps an older result from overwriting a newer one.
		if !l.setProbed(id, true) {
			continue
		}
		probes.Go(func() {
			defer l.setProbed(id, false)
			cause := l.detector.Probe(ctx, id)
			change := livenessChange{Node: id, IsDown: cause != nil, IsLost: cause != nil && isOverdue}
			node := getMachineHistory(group).getMap().Nodes[id]
			if ctx.Err() != nil || node == nil || node.State == cluster.NodeGone || node.IsDown == change.IsDown && !change.IsLost {
				return
			}
			if err := propose(ctx, group, command{SetLiveness: []livenessChange{change}}); err == nil {
				l.config.Logger.Info("node liveness changed", "name", node.Name, "down", change.IsDown, "lost", change.IsLost, "cause", cause)
			}
		})
	}
}

// setProbed reports whether it changed the node's entry in probedNodes.
func (l *leader) setProbed(node cluster.NodeID, isProbed bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	wasProbed := l.probedNodes[node]
	if isProbed {
		l.probedNodes[node] = true
	} else {
		delete(l.probedNodes, node)
	}
	return wasProbed != isProbed
}
