package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	// Each node gets from minProbeCount to maxProbeCount probes in a row. A few often miss that a node runs for only part of the time.
	minProbeCount, maxProbeCount = 2, 16
	// The probes last for probeTimePerNode times the node count, up to maxProbeTime. A small cluster has little choice, and waits least.
	probeTimePerNode = 500 * time.Microsecond
	maxProbeTime     = 50 * time.Millisecond
	// A node is late if its mean delay exceeds lateFactor times the median plus delaySlack.
	lateFactor = 2
	delaySlack = time.Millisecond
	// A node is late too if the share of processor time that its host grants is below lateShareRatio times the median.
	lateShareRatio = 0.75
	maxStealRatio  = 0.9
	// minLatenessLifetime keeps the probes from taking most of the time of the reconciler.
	minLatenessLifetime = 250 * time.Millisecond
)

// nodeMeasurements is the result of probing the storage nodes.
type nodeMeasurements struct {
	// lateNodes and slownesses are those of placement.Options.
	lateNodes  map[cluster.NodeID]bool
	slownesses map[cluster.NodeID]float64
	// usages lacks the reports of the nodes that answered last.
	usages map[cluster.NodeID]*placement.Usage
}

// planAroundLateNodes returns the moves of plan. It measures the nodes only if that has chosen the target of a rebuild,
// which it does not do again while a recent measurement prevents the move.
func (r *reconciler) planAroundLateNodes(
	ctx context.Context, m *cluster.Map, options placement.Options, plan func(*cluster.Map, placement.Options) []placement.Move,
) []placement.Move {
	if r.isLatenessRecent(m) {
		options.LateNodes = r.lateNodes
	}
	moves := plan(m, options)
	if !slices.ContainsFunc(moves, func(move placement.Move) bool { return move.Reason == cluster.MoveRebuild }) {
		return moves
	}
	measured := r.measureNodes(ctx, m)
	r.lateNodes, r.latenessTime = measured.lateNodes, time.Now()
	options.LateNodes, options.Slownesses = measured.lateNodes, measured.slownesses
	if options.Usages == nil {
		options.Usages = r.addRecentUsages(measured.usages)
	}
	return plan(m, options)
}

// isLatenessRecent spaces the measurements, which grow further apart with the age of a rebuild, as its rounds of progress do.
func (r *reconciler) isLatenessRecent(m *cluster.Map) bool {
	lifetime := max(minLatenessLifetime, getRoundInterval(len(m.Nodes)))
	if targets, startTime := r.progress.ListTargets(); len(targets) > 0 {
		lifetime = max(lifetime, r.latenessTime.Sub(startTime)/ageRoundCount)
	}
	return time.Since(r.latenessTime) < lifetime
}

// addRecentUsages completes usages from the last round of all nodes, which is recent while any node is short of space.
func (r *reconciler) addRecentUsages(usages map[cluster.NodeID]*placement.Usage) map[cluster.NodeID]*placement.Usage {
	if len(r.usages) == 0 || time.Since(r.usageTime) > 2*(usageCheckInterval+r.getUsageInterval()) {
		return usages
	}
	merged := maps.Clone(r.usages)
	maps.Copy(merged, usages)
	return merged
}

// nodeProbes is what one node has answered until the end of a measurement.
type nodeProbes struct {
	usage *placement.Usage
	// totalDelay is the sum over answerCount probes and the one that was still running.
	totalDelay    time.Duration
	answerCount   int
	isUnreachable bool
}

// measureNodes probes the storage nodes. It returns once the time for probes has passed and those that have not answered are late.
func (n *localNode) measureNodes(ctx context.Context, m *cluster.Map) nodeMeasurements {
	nodes := listNodes(m, isStorageNodeUp)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime := time.Now()
	endTime := startTime.Add(min(time.Duration(len(nodes))*probeTimePerNode, maxProbeTime))
	var probedCount atomic.Int64
	results := async.Map(nodes, func(node cluster.NodeID) nodeProbes {
		return n.probeNode(ctx, node, endTime, func() {
			if probedCount.Add(1) == int64(max(len(nodes)-1, 0)/2+1) {
				time.AfterFunc(max((lateFactor-1)*time.Since(startTime)+minProbeCount*delaySlack, time.Until(endTime)), cancel)
			}
		})
	})
	return summarizeProbes(nodes, results, n.self.ID, time.Since(startTime))
}

// probeNode calls onProbed once another node has answered minProbeCount probes or is unreachable. It starts further ones until endTime.
func (n *localNode) probeNode(ctx context.Context, node cluster.NodeID, endTime time.Time, onProbed func()) (result nodeProbes) {
	// This call may include a handshake, which would raise the median and so hide late nodes.
	usage, err := callNode(ctx, n, usageMethod, node, usageTimeout, &peer.Empty{})
	if result.usage = usage; node == n.self.ID {
		return result
	}
	if result.isUnreachable = errors.Is(err, transport.ErrUnreachable); result.isUnreachable {
		onProbed()
		return result
	}
	for result.answerCount < minProbeCount || result.answerCount < maxProbeCount && time.Now().Before(endTime) {
		if result.totalDelay += n.services.Endpoint.MeasureDelay(ctx, node); ctx.Err() != nil {
			break
		}
		if result.answerCount++; result.answerCount == minProbeCount {
			onProbed()
		}
	}
	return result
}

// summarizeProbes takes the results of nodes, and the duration of the measurement. That is the delay of a node without an answer.
func summarizeProbes(nodes []cluster.NodeID, results []nodeProbes, self cluster.NodeID, duration time.Duration) nodeMeasurements {
	measured := nodeMeasurements{map[cluster.NodeID]bool{}, map[cluster.NodeID]float64{}, map[cluster.NodeID]*placement.Usage{}}
	delays := map[cluster.NodeID]time.Duration{}
	for index, result := range results {
		if result.usage != nil {
			measured.usages[nodes[index]] = result.usage
		}
		switch node := nodes[index]; {
		case node == self:
		case result.isUnreachable:
			measured.lateNodes[node], measured.slownesses[node] = true, math.Inf(1)
		case result.answerCount == 0:
			measured.lateNodes[node], delays[node] = true, max(duration, result.totalDelay)
		default:
			delays[node] = result.totalDelay / time.Duration(result.answerCount)
		}
	}
	medianDelay := getMedian(delays)
	for node, delay := range delays {
		measured.lateNodes[node] = measured.lateNodes[node] || delay > lateFactor*medianDelay+delaySlack
		measured.slownesses[node] = float64(delay+delaySlack) / float64(medianDelay+delaySlack)
	}
	measured.addStealRatios()
	return measured
}

// addStealRatios finds the starved machines that probes miss: one without clients answers quickly until it has to work.
func (n nodeMeasurements) addStealRatios() {
	shares := map[cluster.NodeID]float64{}
	for node, usage := range n.usages {
		if shares[node] = 1; usage.StealRatio > 0 {
			shares[node] -= min(usage.StealRatio, maxStealRatio)
		}
	}
	medianShare := getMedian(shares)
	for node, share := range shares {
		n.lateNodes[node] = n.lateNodes[node] || share < lateShareRatio*medianShare
		if _, isProbed := n.slownesses[node]; isProbed {
			// The square lets a tenth of the time weigh as much as a quarter of the delay, which is the noisier measurement.
			n.slownesses[node] *= (medianShare / share) * (medianShare / share)
		}
	}
}

// getMedian returns the upper median, or zero without values.
func getMedian[Value cmp.Ordered](values map[cluster.NodeID]Value) (median Value) {
	if len(values) > 0 {
		median = slices.Sorted(maps.Values(values))[len(values)/2]
	}
	return median
}
