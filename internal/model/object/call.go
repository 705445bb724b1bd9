package object

import "time"

const (
	// maxCallAge is the age up to which a request must be accepted: the 15 minutes for which a header signature is
	// valid, and 5 more to reach the log or to renew the call.
	maxCallAge = 20 * time.Minute
	// maxRetryDelay is how long after a recorded attempt another one may be signed and still be fenced with it.
	maxRetryDelay = 10 * time.Minute
	// maxPostponedRotations bounds the records whatever the clocks show.
	maxPostponedRotations = 3
	// maxSigningDrift is how much further a client's clock may advance between two attempts than the nodes' time.
	// More means that the client has corrected its clock, so the signing times do not order those attempts.
	maxSigningDrift = 10 * time.Second
)

// ErrCallExpired means that the record of an earlier attempt may have been dropped, so the request had no effect.
var ErrCallExpired = newRefusal("CallExpired", "The request was signed too long ago to be told from a duplicate.")

// CallKey is equal in all attempts of one call of an SDK.
type CallKey struct {
	_ struct{} `cbor:",toarray"`
	// ID is a digest of the invocation ID, the caller, the target, the headers and any XML document.
	ID [16]byte
	// Content is a digest of uploaded data. It is zero until the data has ended, and for all other operations.
	Content uint64
}

// Call identifies one attempt of one call of an SDK.
type Call struct {
	Key CallKey `cbor:"1,keyasint"`
	// AttemptNumber counts from 1. It is zero if the client sent none.
	AttemptNumber uint32 `cbor:"2,keyasint,omitempty"`
	// SignedUnixMilli is the time of the attempt by the client's clock.
	SignedUnixMilli int64 `cbor:"3,keyasint,omitempty"`
	// ExpiryGeneration, unless zero, is the result of a RenewCall. The attempt is valid until that generation begins.
	ExpiryGeneration uint64 `cbor:"4,keyasint,omitempty"`
	// ProxyID, unless zero, is a digest of Key.ID and the ID that a proxy gave this attempt. It is equal in the proxy's
	// replays of the attempt, and nowhere else.
	ProxyID [16]byte `cbor:"5,keyasint,omitzero"`
	// ReceivedUnixMilli, unless zero, is the time of the attempt by the nodes' clocks. It is set if the client repeats
	// invocation IDs and signs each attempt itself, so that SignedUnixMilli can tell its calls apart.
	ReceivedUnixMilli int64 `cbor:"7,keyasint,omitempty"`
}

// IsPossibleRetry reports whether c, which may be nil, can have been preceded by an attempt or by a proxy's copy.
func (c *Call) IsPossibleRetry() bool {
	return c != nil && (c.AttemptNumber != 1 || c.ProxyID != [16]byte{})
}

// ListKeys returns the keys of the call's records: that of the proxy's request, if there is one, and then Key.
func (c *Call) ListKeys() []CallKey {
	if c.ProxyID == [16]byte{} {
		return []CallKey{c.Key}
	}
	return []CallKey{{ID: c.ProxyID, Content: c.Key.Content}, c.Key}
}

// RenewCall keeps a slow attempt valid and the records of its call's ID in place. The result has
// CallExpiryGeneration. If the attempt is a duplicate, it is the call's result, with IsFromOtherAttempt.
type RenewCall struct{}

// CallRecord is what a replicated state machine remembers of a finished call.
type CallRecord[Result any] struct {
	// AttemptMask has the bit of each attempt number that got Result.
	AttemptMask uint64 `cbor:"1,keyasint,omitempty"`
	Result      Result `cbor:"2,keyasint"`
	// SignedUnixMilli and ReceivedUnixMilli are those of the highest attempt in AttemptMask, or zero if it lacks the latter.
	SignedUnixMilli   int64 `cbor:"3,keyasint,omitempty"`
	ReceivedUnixMilli int64 `cbor:"4,keyasint,omitempty"`
}

// getAttemptBit returns zero, which is never a repeated attempt, for a missing number and for one above 64.
func (c *Call) getAttemptBit() uint64 { return 1 << (c.AttemptNumber - 1) }

// IsRetriedBy reports whether call, which has the record's key, is another attempt of the recorded call.
// A repeated attempt number starts a new call: forked processes of some SDKs draw the same invocation IDs.
func (r *CallRecord[Result]) IsRetriedBy(call *Call) bool {
	return r.AttemptMask&call.getAttemptBit() == 0 && !r.isSignedOutOfOrder(call)
}

// isSignedOutOfOrder reports whether call was signed after a recorded attempt with a higher number, as no attempt of the same call is.
func (r *CallRecord[Result]) isSignedOutOfOrder(call *Call) bool {
	if bit := call.getAttemptBit(); bit == 0 || bit > r.AttemptMask || r.ReceivedUnixMilli == 0 || call.ReceivedUnixMilli == 0 {
		return false
	}
	signedInterval, receivedInterval := call.SignedUnixMilli-r.SignedUnixMilli, call.ReceivedUnixMilli-r.ReceivedUnixMilli
	return signedInterval > 0 && signedInterval <= receivedInterval+maxSigningDrift.Milliseconds()
}

// FindCallRecord returns the record that call replays or retries, or nil, and the keys under which call must be stored.
// A replay leaves the record of call.Key unchanged, because that may belong to a newer call with the same invocation ID.
func FindCallRecord[Result any](call *Call, getRecord func(CallKey, *CallRecord[Result]) bool) (*CallRecord[Result], []CallKey) {
	keys := call.ListKeys()
	for index, key := range keys {
		if record := new(CallRecord[Result]); getRecord(key, record) && (key != call.Key || record.IsRetriedBy(call)) {
			return record, keys[:index+1]
		}
	}
	return nil, keys
}

// AddAttempt adds call to the record, which the caller then stores in window.Generation.
// nowUnixMilli, here and in IsExpired, must not be behind the true time.
func (r *CallRecord[Result]) AddAttempt(call *Call, window *CallWindow, nowUnixMilli int64) {
	if call.getAttemptBit() > r.AttemptMask {
		if r.SignedUnixMilli, r.ReceivedUnixMilli = 0, call.ReceivedUnixMilli; r.ReceivedUnixMilli != 0 {
			r.SignedUnixMilli = call.SignedUnixMilli
		}
	}
	r.AttemptMask |= call.getAttemptBit()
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
	w.Generation, w.PreviousUnixMilli, w.FenceUnixMilli, w.PostponedCount = w.Generation+1, w.LatestUnixMilli, fence, 0
	return w.Generation - 2, true
}
