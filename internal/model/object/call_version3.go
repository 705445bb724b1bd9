package object

import "time"

// This file applies the log entries of cluster versions 2 and 3. Of these fields, an entry of a later version has only ProxyID.

// maxSigningDrift is how much further a client's clock may advance between two attempts than the nodes' time.
const maxSigningDrift = 10 * time.Second

// Version3Attempt is a part of Call, whose CBOR field numbers it shares.
type Version3Attempt struct {
	// AttemptNumber counts from 1. It is zero if the client sent none.
	AttemptNumber uint32 `cbor:"2,keyasint,omitempty"`
	// ProxyID, unless zero, is a digest of Key.ID and the ID that a proxy gave this attempt.
	ProxyID [16]byte `cbor:"5,keyasint,omitzero"`
	// ReceivedUnixMilli, unless zero, is the time of the attempt by the nodes' clocks.
	ReceivedUnixMilli int64 `cbor:"7,keyasint,omitempty"`
}

// Version3Attempts is a part of CallRecord, whose CBOR field numbers it shares.
type Version3Attempts struct {
	// AttemptMask has the bit of each attempt number that got the result.
	AttemptMask uint64 `cbor:"1,keyasint,omitempty"`
	// SignedUnixMilli and ReceivedUnixMilli are those of the highest attempt in AttemptMask, or zero if it lacks the latter.
	SignedUnixMilli   int64 `cbor:"3,keyasint,omitempty"`
	ReceivedUnixMilli int64 `cbor:"4,keyasint,omitempty"`
}

// ListKeys returns the keys of the call's records: that of ProxyID, if there is one, and then Key.
func (c *Call) ListKeys() []CallKey {
	if c.ProxyID == [16]byte{} {
		return []CallKey{c.Key}
	}
	return []CallKey{{ID: c.ProxyID, Content: c.Key.Content}, c.Key}
}

// getAttemptBit returns zero for a missing number and for one above 64.
func (c *Call) getAttemptBit() uint64 { return 1 << (c.AttemptNumber - 1) }

// isNewVersion3Call reports whether call repeats an attempt number, or was signed after an attempt with a higher one.
func (a *Version3Attempts) isNewVersion3Call(call *Call) bool {
	bit := call.getAttemptBit()
	if a.AttemptMask&bit != 0 {
		return true
	}
	if bit == 0 || bit > a.AttemptMask || a.ReceivedUnixMilli == 0 || call.ReceivedUnixMilli == 0 {
		return false
	}
	signedInterval, receivedInterval := call.SignedUnixMilli-a.SignedUnixMilli, call.ReceivedUnixMilli-a.ReceivedUnixMilli
	return signedInterval > 0 && signedInterval <= receivedInterval+maxSigningDrift.Milliseconds()
}

func (a *Version3Attempts) addVersion3Attempt(call *Call) {
	if call.getAttemptBit() > a.AttemptMask {
		if a.SignedUnixMilli, a.ReceivedUnixMilli = 0, call.ReceivedUnixMilli; a.ReceivedUnixMilli != 0 {
			a.SignedUnixMilli = call.SignedUnixMilli
		}
	}
	a.AttemptMask |= call.getAttemptBit()
}
