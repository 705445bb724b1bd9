package control

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// delayProbeCount probes in a row show a node that runs for only part of the time, which one often misses.
	delayProbeCount = 3
	// A node is late if its probes take over lateFactor times the median plus lateSlack.
	lateFactor = 2
	lateSlack  = 2 * time.Millisecond
)

// planAroundLateNodes returns the moves of plan. It measures the nodes only if that has chosen the target of a rebuild,
// which it does not do again while a recent measurement prevents the move.
func (r *reconciler) planAroundLateNodes(
	ctx context.Context, m *cluster.Map, options placement.Options, plan func(*cluster.Map, placement.Options) []placement.Move,
) []placement.Move {
	if time.Since(r.latenessTime) < getRoundInterval(len(m.Nodes)) {
		options.LateNodes = r.lateNodes
	}
	moves := plan(m, options)
	if !slices.ContainsFunc(moves, func(move placement.Move) bool { return move.Reason == cluster.MoveRebuild }) {
		return moves
	}
	r.lateNodes, r.latenessTime = r.findLateNodes(ctx, m), time.Now()
	r.addThrottledSources(ctx, m, moves)
	options.LateNodes = r.lateNodes
	return plan(m, options)
}

// addThrottledSources counts a source as late while its pacer limits a running rebuild that moves would give another target.
func (r *reconciler) addThrottledSources(ctx context.Context, m *cluster.Map, moves []placement.Move) {
	var sources []cluster.NodeID
	for _, move := range moves {
		if current := m.GetPlacement(move.Group); current.Reason == cluster.MoveRebuild {
			sources = append(sources, current.SourceNodes...)
		}
	}
	slices.Sort(sources)
	sources = slices.DeleteFunc(slices.Compact(sources), func(id cluster.NodeID) bool { return r.lateNodes[id] || m.IsGone(id) || m.Nodes[id].IsDown })
	for id, usage := range r.fetchUsagesOf(ctx, sources, minRoundInterval) {
		r.lateNodes[id] = usage.IsThrottled
	}
}

// findLateNodes probes the other storage nodes. It returns as soon as those that have not answered are late.
func (n *localNode) findLateNodes(ctx context.Context, m *cluster.Map) map[cluster.NodeID]bool {
	nodes := listNodes(m, func(node *cluster.Node) bool { return isStorageNodeUp(node) && node.ID != n.self.ID })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answerCount atomic.Int64
	startTime, medianIndex := time.Now(), len(nodes)/2
	delays := async.Map(nodes, func(node cluster.NodeID) (total time.Duration) {
		for index := range delayProbeCount {
			delay := n.services.Endpoint.MeasureDelay(ctx, node)
			if ctx.Err() != nil {
				return math.MaxInt64
			}
			// The first probe may include a handshake, which would raise the median and so hide late nodes.
			if index > 0 {
				total += delay
			}
		}
		if answerCount.Add(1) == int64(medianIndex+1) {
			time.AfterFunc((lateFactor-1)*time.Since(startTime)+lateSlack, cancel)
		}
		return total
	})
	lateNodes, sortedDelays := map[cluster.NodeID]bool{}, slices.Sorted(slices.Values(delays))
	for index, delay := range delays {
		if (delay-lateSlack)/lateFactor > sortedDelays[medianIndex] {
			lateNodes[nodes[index]] = true
		}
	}
	return lateNodes
}
