package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// delayReportMethod is a one-way message with the ID of a node to examine or, if that is the receiver's own,
	// the sender's verdict that the receiver is slow.
	delayReportMethod = "transport.late"
	// verdictLifetime covers a few rechecks, each of which repeats the verdict.
	verdictLifetime = 4 * recheckInterval
	// maxMeasuredDelay is the timeout of MeasureDelay.
	maxMeasuredDelay = time.Second
)

// LogHooks connects the detection of slow nodes to the node's Raft log. No function may block.
type LogHooks struct {
	// MeasureSync returns how long a log sync takes at present.
	MeasureSync func() time.Duration
	// OnSlowNode is called when a node becomes stalled or slow, and again after each late recheck.
	OnSlowNode func(cluster.NodeID)
	// OnLateRequest, unless nil, is called with each other node that is to be examined.
	OnLateRequest func(cluster.NodeID)
	// GetQueueAllowance, unless nil, returns how much longer than usual a node may be silent, because it or this one lacks CPU time.
	GetQueueAllowance func(cluster.NodeID) time.Duration
}

// SetLogHooks replaces the hooks of a node without a log.
func (t *Transport) SetLogHooks(hooks LogHooks) {
	t.examiner.mutex.Lock()
	defer t.examiner.mutex.Unlock()
	t.examiner.hooks = hooks
}

// ExamineNode makes this node and observers find out whether node is slow. Callers use it when a request to node is
// late. It does not block. The examination of this node itself is left to its references.
func (t *Transport) ExamineNode(node cluster.NodeID, observers ...cluster.NodeID) {
	t.startStallCheck(node)
	e := t.examiner
	e.mutex.Lock()
	if node != t.Node() {
		if e.examinations[node] == nil {
			e.examinations[node] = &examination{startTime: time.Now()}
		}
		// The wait for the next sample of queueing must not delay the detection of silence.
		if state := e.examinations[node]; !state.lateness.isSlow {
			state.dueTime = time.Time{}
			async.Signal(e.wakeup)
		}
	} else if time.Since(e.selfExaminationTime) >= recheckInterval/2 {
		e.selfExaminationTime = time.Now()
		observers = slices.Concat(observers, e.listReferencesLocked())
	}
	onLateRequest := e.hooks.OnLateRequest
	e.mutex.Unlock()
	if onLateRequest != nil && node != t.Node() {
		onLateRequest(node)
	}
	for _, observer := range observers {
		if observer != node && observer != t.Node() {
			t.sendDelayReport(observer, node)
		}
	}
}

// MeasureDelay returns the round trip to node plus its log sync, or maxMeasuredDelay if that is less or node is unreachable.
func (t *Transport) MeasureDelay(ctx context.Context, node cluster.NodeID) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, maxMeasuredDelay)
	defer cancel()
	sendTime := time.Now()
	t.metrics.delayProbes.Inc()
	message, err := t.Call(ctx, node, ClassMetadata, delayProbeMethod, Message{})
	if errors.Is(err, ErrUnreachable) || errors.Is(err, ErrConnectionLost) {
		return maxMeasuredDelay
	}
	// A refusal, such as that of an overloaded node, measures the round trip too.
	delay := time.Since(sendTime)
	var response delayProbeResponse
	if err == nil && codec.Unmarshal(message.Header, &response) == nil {
		delay += response.LogSync
	}
	return min(delay, maxMeasuredDelay)
}

// IsSlow reports whether node answers or syncs its log much later than its peers do, or did so recently.
// This node itself is slow if a majority of its references, and at least two, say so. It is a hint, never a guard.
func (t *Transport) IsSlow(node cluster.NodeID) bool {
	if node != t.Node() {
		return t.getRemoteNode(node).isSlow.Load()
	}
	t.examiner.mutex.Lock()
	defer t.examiner.mutex.Unlock()
	return t.examiner.isOwnNodeSlowLocked()
}

func (e *examiner) isOwnNodeSlowLocked() bool {
	verdictCount := 0
	for _, verdictTime := range e.verdictTimes {
		if time.Since(verdictTime) < verdictLifetime {
			verdictCount++
		}
	}
	return verdictCount > max(len(e.references)/2, 1)
}

// IsStillLate reports whether another node is slow and its latest probe was late.
func (t *Transport) IsStillLate(node cluster.NodeID) bool {
	t.examiner.mutex.Lock()
	defer t.examiner.mutex.Unlock()
	state := t.examiner.examinations[node]
	return state != nil && state.isStillLate()
}

// IsCongested reports whether node is slow and has an unanswered call on ClassBody. It should get no optional body.
// A node that is slow only by its queueing delay still takes every copy, which would cost it as much as repair.
func (t *Transport) IsCongested(node cluster.NodeID) bool {
	remote := t.getRemoteNode(node)
	if !remote.hasLatenessVerdict.Load() {
		return false
	}
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	return slices.ContainsFunc(remote.connections[ClassBody], func(c *connection) bool { return c.callCount.Load() > 0 })
}

// ListSlowNodes returns the other nodes for which IsSlow holds.
func (t *Transport) ListSlowNodes() map[cluster.NodeID]SlowNode {
	t.examiner.mutex.Lock()
	defer t.examiner.mutex.Unlock()
	nodes := map[cluster.NodeID]SlowNode{}
	for node, state := range t.examiner.examinations {
		if state.isSlow() {
			nodes[node] = state.evidence
		}
	}
	return nodes
}

func (t *Transport) sendDelayReport(receiver, subject cluster.NodeID) {
	t.Send(receiver, delayReportMethod, codec.Marshal(subject))
}

func (e *examiner) receiveReport(from cluster.NodeID, payload []byte) {
	var subject cluster.NodeID
	if codec.Unmarshal(payload, &subject) != nil {
		return
	}
	e.mutex.Lock()
	if subject == e.transport.Node() && slices.Contains(e.listReferencesLocked(), from) {
		e.verdictTimes[from] = time.Now()
	}
	e.mutex.Unlock()
	e.transport.ExamineNode(subject)
}

func (e *examiner) getHooks() LogHooks {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.hooks
}

func (e *examiner) handleProbe(context.Context, cluster.NodeID, Message) Message {
	return Message{Header: codec.Marshal(&delayProbeResponse{LogSync: e.getHooks().MeasureSync(), Uptime: time.Since(e.startTime)})}
}
