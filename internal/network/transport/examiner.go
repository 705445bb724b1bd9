package transport

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	delayProbeMethod = "transport.delays"
	// referenceCount nodes are probed together with the examined ones.
	referenceCount = 4
)

type delayProbeResponse struct {
	LogSync time.Duration `cbor:"1,keyasint,omitempty"`
	Uptime  time.Duration `cbor:"2,keyasint,omitempty"`
}

// examiner compares nodes whose requests were late with a few reference nodes, by concurrent probes. A delay that
// all nodes share, or that is this node's own, is in the references too. It sends nothing while no request is late.
type examiner struct {
	transport *Transport
	startTime time.Time
	wakeup    chan struct{}

	mutex        sync.Mutex
	examinations map[cluster.NodeID]*examination
	probes       map[cluster.NodeID]*probeState
	// references were selected from referenceMap.
	references   []cluster.NodeID
	referenceMap *cluster.Map
	hooks        LogHooks
	tolerance    delayTolerance
	// verdictTimes has the time at which each reference last reported this node as slow.
	verdictTimes map[cluster.NodeID]time.Time
	// selfExaminationTime is when the references were last asked to examine this node.
	selfExaminationTime time.Time
}

func newExaminer(t *Transport) *examiner {
	e := &examiner{
		transport: t, startTime: time.Now(), wakeup: make(chan struct{}, 1),
		examinations: map[cluster.NodeID]*examination{}, probes: map[cluster.NodeID]*probeState{}, verdictTimes: map[cluster.NodeID]time.Time{},
		hooks: LogHooks{MeasureSync: func() time.Duration { return 0 }, OnSlowNode: func(cluster.NodeID) {}},
	}
	t.Handle(delayProbeMethod, e.handleProbe)
	t.Receive(delayReportMethod, e.receiveReport)
	return e
}

func (e *examiner) run() {
	for ctx := e.transport.ctx; ctx.Err() == nil; {
		nodes, nextDueTime := e.startRound()
		if len(nodes) > 0 {
			if async.Sleep(ctx, roundInterval) {
				e.finishRound(nodes)
			}
			continue
		}
		var due <-chan time.Time
		if !nextDueTime.IsZero() {
			due = time.After(time.Until(nextDueTime))
		}
		select {
		case <-ctx.Done():
		case <-e.wakeup:
		case <-due:
		}
	}
}

// listReferencesLocked returns the storage nodes that follow this one in the ring of IDs. Those of other zones come
// first, because the other members of a shard are in other zones too.
func (e *examiner) listReferencesLocked() []cluster.NodeID {
	m, self := e.transport.getMap(), e.transport.Node()
	if m == e.referenceMap || m.Nodes[self] == nil {
		return e.references
	}
	var inOtherZones, inOwnZone []cluster.NodeID
	for _, id := range slices.SortedFunc(maps.Keys(m.Nodes), func(a, b cluster.NodeID) int { return cmp.Compare(a-self, b-self) }) {
		switch node := m.Nodes[id]; {
		case id == self || node.IsDown || node.IsGatewayOnly || m.IsGone(id):
		case node.Zone == m.Nodes[self].Zone:
			inOwnZone = append(inOwnZone, id)
		default:
			inOtherZones = append(inOtherZones, id)
		}
	}
	candidates := slices.Concat(inOtherZones, inOwnZone)
	e.referenceMap, e.references = m, slices.Clone(candidates[:min(len(candidates), referenceCount)])
	maps.DeleteFunc(e.verdictTimes, func(node cluster.NodeID, _ time.Time) bool { return !slices.Contains(e.references, node) })
	return e.references
}

// startRound probes the nodes that are due and returns them, and the earliest due time of the others.
func (e *examiner) startRound() (nodes []cluster.NodeID, nextDueTime time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	m, references := e.transport.getMap(), e.listReferencesLocked()
	for node, state := range e.examinations {
		switch {
		case m.Nodes[node] == nil || m.IsGone(node) || m.Nodes[node].IsDown && !state.isSlow():
			e.endExaminationLocked(node)
			continue
		case m.Nodes[node].IsDown:
			state.dueTime = time.Now().Add(recheckInterval)
		}
		if !state.dueTime.After(time.Now()) {
			nodes = append(nodes, node)
		} else if nextDueTime.IsZero() || state.dueTime.Before(nextDueTime) {
			nextDueTime = state.dueTime
		}
	}
	maps.DeleteFunc(e.probes, func(node cluster.NodeID, _ *probeState) bool {
		return e.examinations[node] == nil && !slices.Contains(references, node)
	})
	if len(nodes) > 0 {
		for _, node := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodes, references)))) {
			e.startProbeLocked(node)
		}
	}
	return nodes, nextDueTime
}

func (e *examiner) endExaminationLocked(node cluster.NodeID) {
	delete(e.examinations, node)
	e.publishVerdictLocked(node, &examination{})
}

func (e *examiner) publishVerdictLocked(node cluster.NodeID, state *examination) {
	t, remote := e.transport, e.transport.getRemoteNode(node)
	remote.hasLatenessVerdict.Store(state.lateness.isSlow)
	switch wasSlow := remote.isSlow.Swap(state.isSlow()); {
	case wasSlow && !state.isSlow():
		t.config.Logger.Info("peer is no longer slow", "peer", node)
	case !wasSlow && state.isSlow():
		measured, usual := state.evidence.Measured, state.evidence.Usual
		t.metrics.slowVerdicts.Inc()
		t.config.Logger.Info("peer is slow", "peer", node, "round_trip", measured.RoundTrip, "usual_round_trip", usual.RoundTrip,
			"log_sync", measured.LogSync, "usual_log_sync", usual.LogSync, "tolerance", e.tolerance.value,
			"queue_allowance", e.getSharedQueueAllowanceLocked(node), "queueing", state.queueing.isSlow)
	}
}

func (e *examiner) startProbeLocked(node cluster.NodeID) {
	t, probe := e.transport, cmp.Or(e.probes[node], &probeState{})
	e.probes[node] = probe
	if probe.pendingRoundCount++; probe.pendingRoundCount > 1 {
		return
	}
	sendTime := time.Now()
	probe.sendTime = sendTime
	t.metrics.delayProbes.Inc()
	t.workers.Go(func() {
		wasConnected := t.IsConnected(node, ClassMetadata)
		message, err := t.Call(t.ctx, node, ClassMetadata, delayProbeMethod, Message{})
		// A refusal, such as that of an overloaded node, measures the round trip too.
		result := probeState{delays: Delays{RoundTrip: time.Since(sendTime)}}
		var response delayProbeResponse
		if errors.Is(err, ErrUnreachable) || errors.Is(err, ErrConnectionLost) {
			result = probeState{hasFailed: true}
		} else if err == nil && codec.Unmarshal(message.Header, &response) == nil {
			result.delays.LogSync, result.processStartTime = response.LogSync, sendTime.Add(-response.Uptime)
			if wasConnected {
				t.recordProbeDelay(t.getRemoteNode(node), result.delays.RoundTrip)
			}
		}
		e.mutex.Lock()
		defer e.mutex.Unlock()
		*probe = result
	})
}

func (e *examiner) finishRound(nodes []cluster.NodeID) {
	hooks := e.getHooks()
	ownLogSync := hooks.MeasureSync()
	for _, node := range nodes {
		if e.evaluateProbe(node, ownLogSync) {
			hooks.OnSlowNode(node)
		}
	}
}

// getSharedQueueAllowanceLocked returns the upper median of the references' queue allowances. It omits that of the
// examined node, so a node that alone lacks CPU time is still slow.
func (e *examiner) getSharedQueueAllowanceLocked(examined cluster.NodeID) time.Duration {
	var allowances []time.Duration
	for _, reference := range e.references {
		if reference != examined && e.hooks.GetQueueAllowance != nil {
			allowances = append(allowances, e.hooks.GetQueueAllowance(reference))
		}
	}
	if len(allowances) == 0 {
		return 0
	}
	slices.Sort(allowances)
	return allowances[len(allowances)/2]
}

// evaluateProbe reports whether node is slow and its probe of this round was late.
func (e *examiner) evaluateProbe(node cluster.NodeID, ownLogSync time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var samples []Delays
	for _, reference := range e.references {
		if probe := e.probes[reference]; reference != node && probe != nil && !probe.hasFailed {
			samples = append(samples, probe.getDelays())
		}
	}
	if len(samples) == 0 {
		e.endExaminationLocked(node)
		return false
	}
	t, state, probe, usual := e.transport, e.examinations[node], e.probes[node], computeMedianDelays(samples)
	e.tolerance.recordRound(usual)
	usual.LogSync = max(usual.LogSync, ownLogSync)
	minRoundTrip := t.getRemoteNode(node).updateMinRoundTrip(probe.delays.RoundTrip)
	// A congested link loses packets, which stalls single connections for much longer than the median.
	hasSlowLink := usual.RoundTrip > MinSlowDelay && e.isOwnNodeSlowLocked()
	if hasSlowLink || !state.recordRound(probe, usual, e.tolerance.value, e.getSharedQueueAllowanceLocked(node), minRoundTrip) {
		e.endExaminationLocked(node)
		return false
	}
	e.publishVerdictLocked(node, state)
	// After a failed probe the report could reach a new process, to which it does not apply.
	if state.isSlow() && !probe.hasFailed {
		t.sendDelayReport(node, node)
	}
	return state.isStillLate()
}
