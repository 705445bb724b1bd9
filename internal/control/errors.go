package control

import (
	"errors"
	"fmt"
)

// ErrUnavailable means that the control group did not answer in time. The outcome of a change is unknown.
var ErrUnavailable = errors.New("control group is unavailable")

// Code classifies a refusal. Each code is an error, and errors.Is matches it against a refusal from any node.
type Code uint8

// Refusal codes. The values are stored and sent, so they are never renumbered.
const (
	ErrNotInitialized Code = iota + 1
	ErrAlreadyInitialized
	ErrInvalidArgument
	ErrBucketExists
	ErrNoSuchBucket
	// ErrConflict means that a compare-and-swap failed or that another operation is pending.
	ErrConflict
	ErrNoSuchKey
	ErrNoSuchNode
	// ErrUnsafe means that the change would leave too few nodes, zones or copies.
	ErrUnsafe
	// ErrUnsupported means that the command needs a higher cluster version.
	ErrUnsupported
	// ErrDuplicateName means that a node at another address has this node's name.
	ErrDuplicateName
	// ErrNodeReplaced means that this node's data directory belongs to an incarnation that may not return.
	// The node must quarantine the directory and restart empty.
	ErrNodeReplaced
	// ErrNodeRemoved means that the operator removed this node. It must stop.
	ErrNodeRemoved
	// ErrReleaseTooOld means that this node's release does not implement the cluster version.
	ErrReleaseTooOld
	// ErrCallRepeated means that another attempt of the client's call has an outcome: see GetFirstResult.
	ErrCallRepeated
	// ErrCallExpired means that the outcome of another attempt of the client's call may have been dropped.
	ErrCallExpired
	// ErrNoSpace means that the leader, and so every voter that could replace it, has a full metadata volume.
	ErrNoSpace
	// ErrRequestExpired means that the outcome of an earlier copy of the request may have been dropped. Client returns ErrUnavailable for it.
	ErrRequestExpired
	// ErrCallerEnded means that the access key of the S3 request is revoked or has expired.
	ErrCallerEnded
	// ErrCallerMayHaveEnded means that the clocks disagree on whether that key has expired.
	ErrCallerMayHaveEnded
)

func (c Code) Error() string {
	messages := [...]string{
		ErrNotInitialized:     "node has not joined a cluster",
		ErrAlreadyInitialized: "cluster is already initialized",
		ErrInvalidArgument:    "invalid argument",
		ErrBucketExists:       "bucket exists",
		ErrNoSuchBucket:       "bucket does not exist",
		ErrConflict:           "conflicting change",
		ErrNoSuchKey:          "access key does not exist",
		ErrNoSuchNode:         "node does not exist",
		ErrUnsafe:             "change would reduce redundancy",
		ErrUnsupported:        "command is not supported at this cluster version",
		ErrDuplicateName:      "node name is in use",
		ErrNodeReplaced:       "data directory belongs to a replaced incarnation",
		ErrNodeRemoved:        "node was removed from the cluster",
		ErrReleaseTooOld:      "release is too old for this cluster",
		ErrCallRepeated:       "call already has an outcome",
		ErrCallExpired:        "request was signed too long ago to be told from a duplicate",
		ErrNoSpace:            "metadata volume is full",
		ErrRequestExpired:     "request was sent too long ago to be told from a duplicate",
		ErrCallerEnded:        "access key is revoked or has expired",
		ErrCallerMayHaveEnded: "access key has expired by some of the nodes' clocks",
	}
	if c == 0 || int(c) >= len(messages) {
		return fmt.Sprintf("control refusal %d", uint8(c))
	}
	return messages[c]
}

// refusal is a final, encodable answer that a request had no effect.
type refusal struct {
	Code   Code   `cbor:"1,keyasint,omitempty"`
	Detail string `cbor:"2,keyasint,omitempty"`
	// FirstResult is set with ErrCallRepeated.
	FirstResult *CallResult `cbor:"3,keyasint,omitzero"`
}

func newRefusal(code Code, format string, values ...any) *refusal {
	return &refusal{Code: code, Detail: fmt.Sprintf(format, values...)}
}

func (r *refusal) Error() string { return r.Code.Error() + ": " + r.Detail }

func (r *refusal) Unwrap() error { return r.Code }
