package object

import "github.com/kavrel/kavrel/internal/model/cluster"

// ErrIntentOpen means that the command had no effect, because an open intent must be decided first.
var ErrIntentOpen = newRefusal("IntentOpen", "An earlier write is not decided yet.")

// IntentID is random, and drawn by the leader that proposes the intent.
type IntentID uint64

// Witness names the in-memory ledger in which a replica records its receipts for intents. No ledger outlives its process.
type Witness struct {
	_        struct{} `cbor:",toarray"`
	Replica  cluster.ReplicaID
	LedgerID uint64
	// DiskSetID identifies the body disks that the node had when it stored the body.
	DiskSetID uint64
}

// Intent marks a Put that is appended while its body is being stored. It takes effect only through a Decision.
type Intent struct {
	ID IntentID `cbor:"1,keyasint,omitempty"`
	// Witnesses are the only ledgers on whose receipts the Put may be acknowledged before its Decision is committed.
	Witnesses []Witness `cbor:"2,keyasint,omitempty"`
}

// Decision closes an open intent. Without receipts it aborts the intent, with those of a quorum of the current voters
// it executes the intent, and with others it has no effect.
type Decision struct {
	_        struct{} `cbor:",toarray"`
	Intent   IntentID
	Receipts []cluster.ReplicaID
	// IsNewKey means that the leader has found no version of the key, so that no replica repeats that lookup.
	IsNewKey bool
}

// DecideIntents is the operation of an entry that only carries Command.Decisions.
type DecideIntents struct{}

// CanBeIntent reports whether c is a Put of exactly one chunk.
func (c *Command) CanBeIntent() bool {
	return c.Put != nil && c.Put.Content.Attempt == 0 && len(c.Put.Content.Chunks) == 1 && c.RequestID != RequestID{}
}
