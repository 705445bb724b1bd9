package object

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// maxCallAge is the age up to which a request must be accepted: the 15 minutes for which a header signature is
	// valid, and 5 more to reach the log or to renew the call.
	maxCallAge = 20 * time.Minute
	// maxRetryDelay is how long after a recorded attempt another one may be signed and still be fenced with it.
	maxRetryDelay = 10 * time.Minute
	// minRecordAge is how long a result is kept for the other attempts of its call.
	minRecordAge = maxCallAge + maxRetryDelay
	// maxPostponedRotations bounds the records whatever the clocks show. Calls of Rotate must be over minRecordAge apart.
	maxPostponedRotations = 3
)

// GenerationRetention is how long the control group keeps a generation of records after its end. It exceeds minRecordAge
// by more than a client's clock may be ahead, so the fence that replaces the generation refuses no timely attempt.
const GenerationRetention = time.Hour

// ErrCallExpired means that the record of an earlier attempt may have been dropped, so the request had no effect.
var ErrCallExpired = newRefusal("CallExpired", "The request was signed too long ago to be told from a duplicate.")

// ErrAmbiguousCall refuses a request that may be either a retry or a new call, if no other answer is right for both.
var ErrAmbiguousCall = ErrServiceUnavailable.WithMessage("An equal request with this invocation ID has a result, which would be wrong if this were a new call " +
	"of a forked process. This request had no effect. Read the object or bucket to learn its state.")

// CallKey is equal in all attempts of one call of an SDK.
type CallKey struct {
	_ struct{} `cbor:",toarray"`
	// ID is a digest of the invocation ID, the caller, the target, the headers and any XML document.
	ID [16]byte
	// Content is a digest of uploaded data, and zero until the data has ended. For a part of a Delete it is the
	// index of its first item, and for all other operations zero.
	Content uint64
}

// AttemptKind selects the rule by which a request that matches a call's record is told from a new call.
type AttemptKind uint8

const (
	// AttemptOfUniqueCall is always a retry.
	AttemptOfUniqueCall AttemptKind = iota
	// FirstAttemptWithSharedID was signed by its client as attempt 1. It can be a new call with the ID of an earlier one.
	FirstAttemptWithSharedID
	// OtherAttemptWithSharedID never executes after a match, but may belong to another call than the record.
	OtherAttemptWithSharedID
)

// Call identifies one attempt of one call of an SDK.
type Call struct {
	Key CallKey `cbor:"1,keyasint"`
	// SignedUnixMilli is the time of the attempt by the client's clock.
	SignedUnixMilli int64 `cbor:"3,keyasint,omitempty"`
	// ExpiryGeneration, unless zero, is the result of a RenewCall. The attempt is valid until that generation begins.
	ExpiryGeneration uint64      `cbor:"4,keyasint,omitempty"`
	Kind             AttemptKind `cbor:"110,keyasint,omitempty" since:"4"`
	Version3Attempt

	// These are not encoded, since only the gateway's node reads them.
	mayShareID, isOnlyRequest bool
}

// MarkSharedID records that another call may have the key of c. Below cluster.Version4 it leaves Kind unset, so no match
// is Result.IsEquivalent. replayID is used only there: it must be equal in all copies of a request, and differ from Key.ID.
func (c *Call) MarkSharedID(kind AttemptKind, clusterVersion uint32, replayID [16]byte) {
	if c.mayShareID = true; clusterVersion >= cluster.Version4 {
		c.Kind = kind
	} else if kind == FirstAttemptWithSharedID {
		// Without the number, a gateway of version 3 would take the next call for a retry and acknowledge it.
		// The record under replayID keeps a copy of this request from starting a new call by that number.
		c.AttemptNumber, c.ProxyID = 1, replayID
	}
}

// MayShareID reports whether c, which may be nil, was marked by MarkSharedID.
func (c *Call) MayShareID() bool { return c != nil && c.mayShareID }

// CheckResult returns result, or ErrAmbiguousCall if a shard has taken it from a record that may be that of another call
// than c, which may be nil, and has not found it right for c too.
func (c *Call) CheckResult(result *Result) *Result {
	if !c.MayShareID() || !result.IsFromOtherAttempt || result.IsEquivalent {
		return result
	}
	return &Result{Error: ErrAmbiguousCall, IsRepeated: true, IsFromOtherAttempt: true, CallExpiryGeneration: result.CallExpiryGeneration}
}

// ContinueAt returns the call of the part of a Delete that begins at itemIndex, after the part of c, which may be nil,
// got the result previous. Each attempt continues where the recorded part ends, so all use the same keys.
func (c *Call) ContinueAt(itemIndex int, previous *Result) *Call {
	if c == nil {
		return nil
	}
	next := *c
	next.Key.Content = uint64(itemIndex)
	if previous.IsFromOtherAttempt && next.Kind == FirstAttemptWithSharedID {
		// This attempt may execute a part of a later call with its ID, whose own attempt must then match the record.
		next.Kind = OtherAttemptWithSharedID
	}
	return &next
}

// MarkOnlyRequest records that no other request of the call has been sent.
func (c *Call) MarkOnlyRequest() { c.isOnlyRequest = true }

// IsPossibleRetry reports whether c, which may be nil, can have been preceded by another request of its call.
func (c *Call) IsPossibleRetry() bool { return c != nil && !c.isOnlyRequest }

// RenewCall keeps a slow attempt valid and the records of its call's ID in place. The result has
// CallExpiryGeneration. If the attempt is a duplicate, it is the call's result, with IsFromOtherAttempt.
type RenewCall struct{}

// CallRecord is what a replicated state machine remembers of a finished call.
type CallRecord[Result any] struct {
	Result Result `cbor:"2,keyasint"`
	// LastSignedUnixMilli, unless zero, is the latest signing time that a first attempt of a recorded call can have.
	// It is zero unless every recorded request had a shared ID.
	LastSignedUnixMilli int64 `cbor:"110,keyasint,omitempty"`
	// RetryUnixMilli, unless zero, is the nodes' time at the latest OtherAttemptWithSharedID.
	RetryUnixMilli int64 `cbor:"112,keyasint,omitempty"`
	// LatestSignedUnixMilli, unless zero, is the latest signing time of a recorded request. Only a shard sets it, from
	// cluster.Version5 on, once a retry has raised LastSignedUnixMilli above that time.
	LatestSignedUnixMilli int64 `cbor:"113,keyasint,omitempty"`
	// OutcomeDigest, unless zero, identifies the state in which a new, equal call would change nothing and get Result.
	OutcomeDigest [16]byte `cbor:"111,keyasint,omitzero"`
	Version3Attempts
}

// NewCallRecord returns the record of call, which has executed. The caller then adds the attempt.
func NewCallRecord[Result any](call *Call, result Result) *CallRecord[Result] {
	return &CallRecord[Result]{Result: result, LastSignedUnixMilli: call.SignedUnixMilli}
}

// isNewCall reports whether call, which has the record's key, cannot belong to a recorded call. The copies of a first
// attempt have its signing time. After any other attempt, that call's own first attempt may still arrive with a later
// time, so no call starts until the record could have been dropped.
func (r *CallRecord[Result]) isNewCall(call *Call, nowUnixMilli int64) bool {
	isSignedLater := r.LastSignedUnixMilli != 0 && call.SignedUnixMilli > r.LastSignedUnixMilli
	hasRecentRetry := nowUnixMilli-r.RetryUnixMilli <= minRecordAge.Milliseconds()
	return call.Kind == FirstAttemptWithSharedID && isSignedLater && !hasRecentRetry || r.isNewVersion3Call(call)
}

// FindCallRecord returns the keys under which call must be stored, and the record that keeps it from executing, or nil.
// If call is a new call with the key of a record, that record is replaced.
func FindCallRecord[Result any](
	call *Call, nowUnixMilli int64, getRecord func(CallKey, *CallRecord[Result]) bool,
) (keys []CallKey, matched, replaced *CallRecord[Result]) {
	keys = call.ListKeys()
	for index, key := range keys {
		switch record := new(CallRecord[Result]); {
		case !getRecord(key, record):
		case key == call.Key && record.isNewCall(call, nowUnixMilli):
			return keys, nil, record
		default:
			return keys[:index+1], record, nil
		}
	}
	return keys, nil, nil
}

// AddAttempt adds call to the record, which the caller then stores in window.Generation.
// nowUnixMilli, here and in IsExpired, must not be behind the true time.
func (r *CallRecord[Result]) AddAttempt(call *Call, window *CallWindow, nowUnixMilli int64) {
	switch {
	case call.Kind == AttemptOfUniqueCall || r.LastSignedUnixMilli == 0:
		r.LastSignedUnixMilli = 0
	case call.Kind == FirstAttemptWithSharedID:
		r.LastSignedUnixMilli = max(r.LastSignedUnixMilli, call.SignedUnixMilli)
	default:
		r.LastSignedUnixMilli, r.RetryUnixMilli = max(r.LastSignedUnixMilli, call.SignedUnixMilli+maxRetryDelay.Milliseconds()), nowUnixMilli
	}
	r.addVersion3Attempt(call)
	// A gateway with a fast clock accepts signing times that would put the fence out of reach.
	window.LatestUnixMilli = min(max(window.LatestUnixMilli, call.SignedUnixMilli), nowUnixMilli+maxCallAge.Milliseconds())
}

// CallWindow describes the call records of a state machine, which keeps the current and the previous generation.
//
// Dropping a generation raises a fence past its signing times, and an attempt behind the fence is refused. That
// compares only clients' clocks. The nodes' time decides when to drop, so that timely attempts are not refused.
type CallWindow struct {
	Generation uint64 `cbor:"1,keyasint,omitempty"`
	// LatestUnixMilli is the latest recorded signing time, and PreviousUnixMilli its value when Generation began.
	LatestUnixMilli   int64 `cbor:"2,keyasint,omitempty"`
	PreviousUnixMilli int64 `cbor:"3,keyasint,omitempty"`
	FenceUnixMilli    int64 `cbor:"4,keyasint,omitempty"`
	PostponedCount    int   `cbor:"5,keyasint,omitempty"`
}

// ListGenerations returns the generations that may have records, newest first.
func (w *CallWindow) ListGenerations() [2]uint64 { return [2]uint64{w.Generation, w.Generation - 1} }

// IsExpired reports whether the record of another attempt of call may have been dropped.
func (w *CallWindow) IsExpired(call *Call, nowUnixMilli int64) bool {
	if call.ExpiryGeneration != 0 {
		return call.ExpiryGeneration <= w.Generation
	}
	// A fence in the future means that the clocks were set back. It would refuse every client.
	return call.SignedUnixMilli < w.FenceUnixMilli && w.FenceUnixMilli <= nowUnixMilli
}

// Rotate begins a new generation, unless the previous one is too recent to drop.
// If it returns true, the caller deletes the records of that one.
func (w *CallWindow) Rotate(nowUnixMilli int64) (droppedGeneration uint64, isRotated bool) {
	fence := w.PreviousUnixMilli + maxRetryDelay.Milliseconds()
	if fence > nowUnixMilli-maxCallAge.Milliseconds() && w.PostponedCount < maxPostponedRotations {
		w.PostponedCount++
		return 0, false
	}
	return w.beginGeneration(fence), true
}

// DropOldGeneration is Rotate for a caller that knows the previous generation to have ended GenerationRetention before
// reachedUnixMilli, which must not be ahead of the true time. Only a wrong clock can have signed an attempt later than that.
func (w *CallWindow) DropOldGeneration(reachedUnixMilli int64) (droppedGeneration uint64) {
	return w.beginGeneration(min(w.PreviousUnixMilli+maxRetryDelay.Milliseconds(), reachedUnixMilli-maxCallAge.Milliseconds()))
}

func (w *CallWindow) beginGeneration(fenceUnixMilli int64) (droppedGeneration uint64) {
	w.Generation, w.PreviousUnixMilli, w.FenceUnixMilli, w.PostponedCount = w.Generation+1, w.LatestUnixMilli, fenceUnixMilli, 0
	return w.Generation - 2
}
