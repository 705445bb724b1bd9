package liveness

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	// linkProbeBytes exceeds a jumbo frame, so a probe needs full-sized packets in both directions.
	linkProbeBytes = 10_000
	// linkCheckInterval separates the rounds of Links.run, and two probes of one link.
	linkCheckInterval = 5 * time.Second
	// linkProbeTimeout exceeds the time in which the transport closes a silent connection.
	linkProbeTimeout = 4 * time.Second
	// lastingFailureCount consecutive probes span ten seconds. A shorter failure is not worth an election.
	lastingFailureCount = 3
	// A node is cut off after cutOffRoundCount consecutive rounds in which it received a liveness probe and reached
	// none of cutOffSampleCount nodes. Several rounds outlast the dial backoff at the end of a partition.
	cutOffRoundCount  = 3
	cutOffSampleCount = 5
)

type linkProbe struct {
	Padding []byte `cbor:"1,keyasint,omitempty"`
	// SuspectsCaller is set in an answer if the node's own connections to the caller fail. Its Raft messages use those.
	SuspectsCaller bool `cbor:"2,keyasint,omitempty"`
}

// linkProbeMethod uses ClassBody, so that a dropped packet does not stall the connection of Raft.
var linkProbeMethod = peer.Method[linkProbe, linkProbe]{Name: "liveness.link", Class: transport.ClassBody}

// Links finds the nodes with which this node cannot exchange full-sized packets.
// Its results are hints for placement, never guards.
type Links struct {
	// endpoint is nil until NewDetector has set it.
	endpoint atomic.Pointer[peer.Endpoint]
	maps     cluster.MapSource
	// hasReceivedProbe is whether a liveness probe has arrived since the previous round.
	hasReceivedProbe, isCutOff atomic.Bool

	mutex  sync.Mutex
	checks map[cluster.NodeID]*linkCheck
}

// linkCheck is the latest probe of one link. Until ended is closed, failureCount excludes it.
type linkCheck struct {
	startTime time.Time
	ended     chan struct{}
	// failureCount is the number of consecutive failed probes.
	failureCount int
	// failureTime is the start of the first of those.
	failureTime time.Time
	// suspicionCount is the number of consecutive answers with SuspectsCaller. They count as failures only from
	// lastingFailureCount on, because a node that has just started is still suspected.
	suspicionCount int
}

// NewLinks returns links of which none has failed. A Detector runs their probes.
func NewLinks(mapSource cluster.MapSource) *Links {
	return &Links{maps: mapSource, checks: map[cluster.NodeID]*linkCheck{}}
}

func (l *Links) setEndpoint(endpoint *peer.Endpoint) {
	linkProbeMethod.Handle(endpoint, func(_ context.Context, from cluster.NodeID, request *linkProbe) (*linkProbe, error) {
		return &linkProbe{Padding: request.Padding, SuspectsCaller: endpoint.IsSuspected(from)}, nil
	})
	l.endpoint.Store(endpoint)
}

// isEligible reports whether node is another member that serves linkProbeMethod. It may be down in the map,
// which is what a control leader at the other end of a failed link concludes.
func (l *Links) isEligible(node cluster.NodeID) bool {
	m, endpoint := l.maps.GetMap(), l.endpoint.Load()
	return m != nil && m.ClusterVersion >= cluster.Version5 && endpoint != nil && node != endpoint.Node() && m.Nodes[node] != nil && !m.IsGone(node)
}

func (l *Links) isUp(node cluster.NodeID) bool {
	record := l.maps.GetMap().Nodes[node]
	return l.isEligible(node) && record != nil && !record.IsDown
}

func (l *Links) getCheck(node cluster.NodeID) linkCheck {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if check := l.checks[node]; check != nil {
		return *check
	}
	return linkCheck{}
}

// ListFailed returns the nodes whose latest probe failed. It does not block.
func (l *Links) ListFailed() []cluster.NodeID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.checks)), func(node cluster.NodeID) bool { return l.checks[node].failureCount == 0 })
}

// CountFailed counts the nodes of ListFailed that are up in the map.
func (l *Links) CountFailed() int {
	return len(slices.DeleteFunc(l.ListFailed(), func(node cluster.NodeID) bool { return !l.isUp(node) }))
}

// ListFailedFor returns the nodes that are up in the map, and whose probes have all failed for at least duration. It does not block.
func (l *Links) ListFailedFor(duration time.Duration) []cluster.NodeID {
	return slices.DeleteFunc(l.ListFailed(), func(node cluster.NodeID) bool {
		check := l.getCheck(node)
		return !l.isUp(node) || check.failureCount < lastingFailureCount || time.Since(check.failureTime) < duration
	})
}

// FindFailed returns those of nodes with a failed link, and whether one of the failures has lasted.
// It probes only the links that have failed before, that the transport suspects, or that lead to one of doubtfulNodes.
func (l *Links) FindFailed(ctx context.Context, nodes, doubtfulNodes []cluster.NodeID) (failed []cluster.NodeID, isLasting bool) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool {
		return !l.isEligible(node) || !slices.Contains(doubtfulNodes, node) && l.getCheck(node).failureCount == 0 && !l.endpoint.Load().IsSuspected(node)
	})
	l.probeLinks(ctx, nodes)
	for _, node := range nodes {
		if count := l.getCheck(node).failureCount; count > 0 {
			failed, isLasting = append(failed, node), isLasting || count >= lastingFailureCount
		}
	}
	return failed, isLasting
}

// FindFailedNow is FindFailed for doubtful nodes, except that a link also has to pass a probe that starts after the call.
// That probe is not recorded, so frequent calls do not make a short failure a lasting one.
func (l *Links) FindFailedNow(ctx context.Context, nodes []cluster.NodeID) (failed []cluster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, linkProbeTimeout)
	defer cancel()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeID) bool { return !l.isEligible(node) })
	for index, hasFailed := range async.Map(nodes, func(node cluster.NodeID) bool {
		if l.probeLink(ctx, node) {
			return true
		}
		_, err := l.sendProbe(ctx, node)
		return isLinkFailure(err)
	}) {
		if hasFailed {
			failed = append(failed, nodes[index])
		}
	}
	return failed
}

func (l *Links) sendProbe(ctx context.Context, node cluster.NodeID) (*linkProbe, error) {
	return linkProbeMethod.Call(ctx, l.endpoint.Load(), node, &linkProbe{Padding: make([]byte, linkProbeBytes)})
}

// isLinkFailure excludes a timeout on a connection that is not silent. That means congestion, which says nothing about the link.
func isLinkFailure(err error) bool {
	return errors.Is(err, transport.ErrUnreachable) || errors.Is(err, transport.ErrConnectionLost)
}

// probeLinks returns the number of failures.
func (l *Links) probeLinks(ctx context.Context, nodes []cluster.NodeID) (failureCount int) {
	for _, hasFailed := range async.Map(nodes, func(node cluster.NodeID) bool { return l.probeLink(ctx, node) }) {
		if hasFailed {
			failureCount++
		}
	}
	return failureCount
}

// probeLink reports whether the link has failed. Callers within linkCheckInterval share one probe.
func (l *Links) probeLink(ctx context.Context, node cluster.NodeID) bool {
	l.mutex.Lock()
	check := l.checks[node]
	isDue := check == nil || time.Since(check.startTime) >= linkCheckInterval
	if isDue {
		check = new(*cmp.Or(check, &linkCheck{}))
		check.startTime, check.ended = time.Now(), make(chan struct{})
		l.checks[node] = check
	}
	l.mutex.Unlock()
	if isDue {
		ctx, cancel := context.WithTimeout(ctx, linkProbeTimeout)
		defer cancel()
		answer, err := l.sendProbe(ctx, node)
		l.mutex.Lock()
		if check.suspicionCount++; err != nil || !answer.SuspectsCaller {
			check.suspicionCount = 0
		}
		if isLinkFailure(err) || check.suspicionCount >= lastingFailureCount {
			if check.failureCount++; check.failureCount == 1 {
				check.failureTime = check.startTime
			}
			check.failureCount = max(check.failureCount, check.suspicionCount)
		} else if ctx.Err() == nil {
			check.failureCount = 0
		}
		l.mutex.Unlock()
		close(check.ended)
	}
	select {
	case <-check.ended:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return check.failureCount > 0
}

// run probes the failed links and that to the ring successor, and decides whether this node is cut off.
func (l *Links) run(ctx context.Context) {
	for failedRoundCount := 0; async.Sleep(ctx, linkCheckInterval); {
		l.mutex.Lock()
		maps.DeleteFunc(l.checks, func(node cluster.NodeID, _ *linkCheck) bool { return !l.isEligible(node) })
		l.mutex.Unlock()
		hasReceivedProbe := l.hasReceivedProbe.Swap(false)
		l.probeLinks(ctx, l.ListFailed())
		if failedRoundCount++; !l.reachesNoNode(ctx) || !hasReceivedProbe && failedRoundCount <= cutOffRoundCount {
			failedRoundCount = 0
		}
		l.isCutOff.Store(failedRoundCount >= cutOffRoundCount)
	}
}

// reachesNoNode is false with fewer than two other nodes, because one failed link does not show which end is faulty.
func (l *Links) reachesNoNode(ctx context.Context) bool {
	m := l.maps.GetMap()
	successors, _ := listSuccessors(m, l.endpoint.Load().Node())
	if len(successors) < 2 || !l.isUp(successors[0].ID) || !l.probeLink(ctx, successors[0].ID) {
		return false
	}
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(m.Nodes)), func(node cluster.NodeID) bool { return !l.isUp(node) })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	nodes = nodes[:min(len(nodes), cutOffSampleCount)]
	return len(nodes) >= 2 && l.probeLinks(ctx, nodes) == len(nodes)
}
