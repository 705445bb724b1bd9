package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	// usageCheckInterval is how often a node checks its own disks. That sends no message.
	usageCheckInterval = 2 * time.Second
	// usageTimeout bounds how long a silent node delays the reconciler.
	usageTimeout = 500 * time.Millisecond
	// usageIntervalPerNode spaces out the rounds that ask every node, so their cost does not grow with the cluster.
	usageIntervalPerNode = 10 * time.Millisecond
)

var usageMethod = peer.Method[peer.Empty, placement.Usage]{Name: "control.usage", Class: transport.ClassMetadata}

func (n *localNode) handleUsage(context.Context, cluster.NodeID, *peer.Empty) (*placement.Usage, error) {
	return n.GetUsage(), nil
}

// GetUsage returns what this storage node reports to the control leader.
func (n *localNode) GetUsage() *placement.Usage {
	usage := n.services.GetUsage(true)
	if m := n.GetMap(); m != nil {
		usage.UnreachableNodes = n.links.ListFailedFor(m.Settings.ReplaceAfter)
	}
	return usage
}

func isStorageNodeUp(node *cluster.Node) bool { return !node.IsGatewayOnly && !node.IsDown }

// fetchUsages returns the usage of each storage node that answers within timeout.
func (n *localNode) fetchUsages(ctx context.Context, m *cluster.Map, timeout time.Duration) map[cluster.NodeID]*placement.Usage {
	return n.fetchUsagesOf(ctx, listNodes(m, isStorageNodeUp), timeout)
}

func (n *localNode) fetchUsagesOf(ctx context.Context, nodes []cluster.NodeID, timeout time.Duration) map[cluster.NodeID]*placement.Usage {
	nodes = slices.DeleteFunc(nodes, n.services.Endpoint.IsSuspected)
	usages := map[cluster.NodeID]*placement.Usage{}
	for index, usage := range async.Map(nodes, func(node cluster.NodeID) *placement.Usage {
		usage, _ := callNode(ctx, n, usageMethod, node, timeout, &peer.Empty{})
		return usage
	}) {
		if usage != nil {
			usages[nodes[index]] = usage
		}
	}
	return usages
}

// requestUsageRounds asks the control leader to measure the nodes while this one is short of space, has a failed link
// or its capacity differs from its record.
func (c *Client) requestUsageRounds() {
	for async.WaitForTick(c.ctx, usageCheckInterval) {
		m, usage := c.GetMap(), c.services.GetUsage(false)
		record := m.Nodes[c.self.ID]
		if record.IsDown || !usage.IsShortOfSpace() && !usage.IsMetadataCritical && !usage.IsCapacityOutdated(record) && len(c.links.ListFailedFor(0)) == 0 {
			continue
		}
		if _, err := c.tryControlNodes(c.ctx, leaderRequest{NeedsUsageRound: true}); err != nil {
			c.config.Logger.Debug("request a round of usage reports", "error", err)
		}
	}
}

func (u *update) setCapacities(capacities map[cluster.NodeID]int64) *refusal {
	for id, capacity := range capacities {
		if record := u.m.Nodes[id]; record != nil {
			node := *record
			node.CapacityBytes = capacity
			u.putNode(node)
		}
	}
	return nil
}

// needsUsages reports whether a group is moving, a capacity is missing or a node has asked for a round.
func (r *reconciler) needsUsages(m *cluster.Map) bool {
	lacksCapacity := func(node *cluster.Node) bool { return isStorageNodeUp(node) && node.CapacityBytes == 0 }
	return r.isUsageRoundRequested.Load() || len(listNodes(m, lacksCapacity)) > 0 ||
		!m.Control.IsSettled() || slices.ContainsFunc(m.Shards, func(shard *cluster.Placement) bool { return !shard.IsSettled() })
}

func (r *reconciler) getUsageInterval() time.Duration {
	return max(reconcileInterval, time.Duration(len(r.usages))*usageIntervalPerNode)
}

// refreshUsages asks every node unless the last round is recent. It returns the capacities to record.
func (r *reconciler) refreshUsages(ctx context.Context, m *cluster.Map) map[cluster.NodeID]int64 {
	if time.Since(r.usageTime) < r.getUsageInterval() {
		return nil
	}
	r.isUsageRoundRequested.Store(false)
	requestTime := time.Now()
	usages := r.fetchUsages(ctx, m, usageTimeout)
	r.progress.RecordUsages(usages, requestTime)
	r.progressTime = time.Now()
	// The nodes that this one cannot reach send no report, so its own has to name those links.
	probeCtx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	r.links.FindFailed(probeCtx, listNodes(m, isStorageNodeUp), nil)
	capacities := map[cluster.NodeID]int64{}
	for id, usage := range usages {
		if usage.IsCapacityOutdated(m.Nodes[id]) {
			capacities[id] = usage.CapacityBytes
		}
		// The rate of a node that was idle for part of the time says nothing about its limit.
		if usage.ReceiveBytesPerSecond > 0 && usage.HasRebuildBacklog(m, id) && r.usages[id].HasRebuildBacklog(m, id) {
			r.receiveRates[id] = usage.ReceiveBytesPerSecond
		} else if !r.hasPlannedRebuild && len(r.receiveRates) > 0 && !usage.HasRebuildBacklog(m, id) &&
			usage.LatestReceiveBytesPerSecond > slices.Max(slices.Collect(maps.Values(r.receiveRates))) {
			// The fast receivers finished under the previous leader. Without them, a slow one would set the standard.
			r.receiveRates[id] = usage.LatestReceiveBytesPerSecond
		}
	}
	r.usages, r.usageTime = usages, time.Now()
	r.replicaLimits.RecordUsages(m, usages, r.usageTime)
	return capacities
}

// findSuccessors returns the wiped nodes whose new incarnation has adopted their bodies, and so needs no transfer.
func (r *reconciler) findSuccessors(ctx context.Context, m *cluster.Map) map[cluster.NodeID]cluster.NodeID {
	var wiped []cluster.NodeID
	for _, shard := range m.IterateShards {
		for _, id := range append(shard.ListHolders(), shard.Nodes...) {
			if m.IsGone(id) && !slices.Contains(wiped, id) {
				wiped = append(wiped, id)
			}
		}
	}
	successors := map[cluster.NodeID]cluster.NodeID{}
	for index, successor := range async.Map(wiped, func(id cluster.NodeID) cluster.NodeID {
		if node := m.FindNode(m.Nodes[id].Name); node != nil && isStorageNodeUp(node) {
			// This node's transport may not know the successor's address yet.
			if usage, err := callAddress(ctx, r.localNode, usageMethod, node.PeerAddress, usageTimeout, &peer.Empty{}); err == nil && usage.StoredBytes > 0 {
				return node.ID
			}
		}
		return 0
	}) {
		successors[wiped[index]] = successor
	}
	return successors
}
