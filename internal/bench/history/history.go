// Package history records what concurrent S3 clients send and receive, and checks the record for linearizability.
// It uses no real time or network of its own, so it also runs inside a testing/synctest bubble.
package history

import (
	"time"

	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// Kind is the type of an operation.
type Kind string

// Kinds of operation.
const (
	KindPut    Kind = "put"
	KindDelete Kind = "delete"
	KindGet    Kind = "get"
	KindList   Kind = "list"
	// KindRemove permanently deletes the only version of a key in a versioned bucket.
	KindRemove Kind = "remove"
)

// Outcome says what a client knows about an operation's effect.
type Outcome string

// Outcomes.
const (
	// OutcomeOK means that the operation took effect between its call and its return.
	OutcomeOK Outcome = "ok"
	// OutcomeConditionFailed means that the PUT's condition was false at some time between its call and its return.
	OutcomeConditionFailed Outcome = "condition_failed"
	// OutcomeUnknown means that the mutation may take effect at any time after its call, or never.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeUnavailable means that a read failed transiently, or that a mutation was not sent.
	OutcomeUnavailable Outcome = "unavailable"
	// OutcomeWrong means that the answer is invalid by itself: wrong bytes, a wrong ETag or an unexpected refusal.
	OutcomeWrong Outcome = "wrong"
)

// Operation is one request, or all pages of one listing. A key's value is identified by its ETag,
// which is unique because every PUT has a different body.
type Operation struct {
	Client   int  `json:"client"`
	Endpoint int  `json:"endpoint"`
	Kind     Kind `json:"kind"`
	// Key is the object key, or the prefix of a listing, which ends in "/" and has no keys in deeper directories.
	Key       string             `json:"key"`
	Condition s3client.Condition `json:"condition,omitzero"`
	// ETag is the value that a PUT writes or a GET returned. It is empty for an absent key.
	ETag    string           `json:"etag,omitempty"`
	Entries []s3client.Entry `json:"entries,omitempty"`
	// StorageClass is the class that a PUT names, if any.
	StorageClass string `json:"storage_class,omitempty"`
	// VersionID is that of an acknowledged version or delete marker, or the target of a removal.
	VersionID string  `json:"version_id,omitempty"`
	Outcome   Outcome `json:"outcome"`
	Error     string  `json:"error,omitempty"`
	// Call and Return come from one counter, so they order events that a coarse or simulated clock would not.
	Call   int64 `json:"call"`
	Return int64 `json:"return"`
	// CallUnixMilli and ReturnUnixMilli are rounded outwards. Only the check of a replica uses them.
	CallUnixMilli   int64 `json:"call_unix_milli,omitempty"`
	ReturnUnixMilli int64 `json:"return_unix_milli,omitempty"`
	// Start and Duration are for the reader only.
	Start    time.Duration `json:"start_ns"`
	Duration time.Duration `json:"duration_ns"`
}

func (o *Operation) isMutation() bool { return o.Kind != KindGet && o.Kind != KindList }

// History is a set of operations on keys that did not exist before it.
type History []Operation

// CountOutcomes returns the number of operations with each outcome.
func (h History) CountOutcomes() map[Outcome]int {
	counts := map[Outcome]int{}
	for _, operation := range h {
		counts[operation.Outcome]++
	}
	return counts
}
