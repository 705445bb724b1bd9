// Package fragments has the peer methods of erasure coding, and a client that locates, reads and decodes fragments.
// The methods are called only for shards that have stripes, and so never below cluster.Version5.
package fragments

import (
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// ListPageSize is the number of stripes that one ListRequest examines.
	ListPageSize = 2048
	// MaxIDCount bounds the stripes or fragments that another request names.
	MaxIDCount = 256
)

// Methods of a shard's voters. Each answers from a trusted state, after ReadIndex.
var (
	// ListMethod returns a page of the fragments that some slots should have.
	ListMethod = peer.Method[ListRequest, ListResponse]{Name: "stripe.list", Class: transport.ClassBody}
	// StripesMethod returns whole stripes.
	StripesMethod = peer.Method[StripesRequest, StripesResponse]{Name: "stripe.get", Class: transport.ClassBody}
	// RecodeMethod asks the leader to save the readable members of StripesRequest.IDs, which cannot be decoded. It is a hint.
	RecodeMethod = peer.Method[StripesRequest, peer.Empty]{Name: "stripe.recode", Class: transport.ClassMetadata}
)

// Methods of every storage node, whether or not it is a holder.
var (
	// ReadMethod returns an unverified fragment or its ranges for a client, and FetchMethod for background work.
	// There is no body if the node lacks the fragment.
	ReadMethod  = peer.Method[ReadRequest, peer.Empty]{Name: "fragment.read", Class: transport.ClassBody}
	FetchMethod = peer.Method[ReadRequest, peer.Empty]{Name: "fragment.fetch", Class: transport.ClassRepair}
	// StoreMethod takes one fragment of a new stripe, verifies it, and answers once it is durable.
	StoreMethod = peer.Method[StoreRequest, peer.Empty]{Name: "fragment.store", Class: transport.ClassRepair}
	// DecodeMethod returns the fragment of DecodeRequest.Slot, decoded from other nodes.
	DecodeMethod = peer.Method[DecodeRequest, peer.Empty]{Name: "fragment.decode", Class: transport.ClassRepair}
	// VerifyParityMethod succeeds if the stored parity of a stripe decodes to its members. It ignores DecodeRequest.Slot.
	VerifyParityMethod = peer.Method[DecodeRequest, peer.Empty]{Name: "fragment.verify-parity", Class: transport.ClassMetadata}
	// LocateMethod reads only the node's index.
	LocateMethod = peer.Method[LocateRequest, LocateResponse]{Name: "fragment.locate", Class: transport.ClassMetadata}
	// CheckMethod rehashes fragments on the node's disks. The node replaces those that are bad.
	CheckMethod = peer.Method[CheckRequest, []State]{Name: "fragment.check", Class: transport.ClassMetadata}
	// FindMethod searches the node's index of a shard's fragments for the hashes of CheckRequest.References.
	// It returns the ID of a fragment, or zero, for each.
	FindMethod = peer.Method[CheckRequest, []chunk.ID]{Name: "fragment.find", Class: transport.ClassMetadata}
	// IndexMethod returns up to ListPageSize rows of that index, from ListRequest.After on.
	IndexMethod = peer.Method[ListRequest, []chunk.Reference]{Name: "fragment.index", Class: transport.ClassBody}
)

// Priority orders background work. It is the number of further fragments that a stripe can lose, or a constant.
type Priority int8

const (
	// PriorityClient is a read for a client, which is not background work.
	PriorityClient Priority = -1
	// PriorityBackgroundRead is a read that no client waits for, such as one for a replication.
	PriorityBackgroundRead Priority = 99
	// PriorityMove is for stripes that have all their fragments.
	PriorityMove Priority = 100
)

// IsUrgent reports whether the loss of two more fragments would lose data, as it would with two copies.
func (p Priority) IsUrgent() bool { return p <= 1 }

// ListRequest is the argument of ListMethod.
type ListRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// Slots selects one slot of the stripes of each of its codes.
	Slots map[cluster.CodeID]int `cbor:"2,keyasint,omitempty"`
	// After precedes the first stripe.
	After chunk.ID `cbor:"3,keyasint"`
	// Seen are ascending ranges that the caller has checked. ListMethod begins behind those that are unchanged.
	Seen []shard.StripeRange `cbor:"4,keyasint,omitempty"`
}

// Expected is a fragment that a stripe has committed.
type Expected struct {
	_         struct{} `cbor:",toarray"`
	Code      cluster.CodeID
	Reference chunk.Reference
}

// ListResponse is from one state of the shard.
type ListResponse struct {
	Fragments []Expected `cbor:"1,keyasint,omitempty"`
	// Last is the After of the next page. No fragment of the page's stripes follows it.
	Last   chunk.ID `cbor:"2,keyasint"`
	IsDone bool     `cbor:"3,keyasint,omitempty"`
	// OldestOpenEpoch is the epoch below which the shard gains no further stripe, unless a recovery changes Generation.
	OldestOpenEpoch chunk.Epoch `cbor:"4,keyasint,omitempty"`
	// Generation is that of the shard's membership.
	Generation uint32                               `cbor:"5,keyasint,omitempty"`
	Coding     shard.CodingState                    `cbor:"6,keyasint"`
	Usage      map[cluster.CodeID]shard.StripeUsage `cbor:"7,keyasint,omitempty"`
	// Range is that of the page. Its Last is zero if it has no stripe.
	Range shard.StripeRange `cbor:"8,keyasint"`
}

// StripesRequest selects the stripes with IDs or, if there are none, up to MaxIDCount after After.
type StripesRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	IDs   []chunk.ID      `cbor:"2,keyasint,omitempty"`
	After chunk.ID        `cbor:"3,keyasint"`
	// IncludesOwners asks for StripesResponse.Owners.
	IncludesOwners bool `cbor:"4,keyasint,omitempty"`
}

// Owner is the object that a chunk was uploaded for.
type Owner struct {
	_      struct{} `cbor:",toarray"`
	Bucket cluster.BucketID
	Key    string
}

// StripesResponse is from one state of the shard.
type StripesResponse struct {
	// Stripes omits the IDs that the shard does not have.
	Stripes []*object.Stripe `cbor:"1,keyasint,omitempty"`
	// Owners is indexed by stripe and slot, and is zero for a slot without a live member.
	Owners          [][]Owner          `cbor:"2,keyasint,omitempty"`
	OldestOpenEpoch chunk.Epoch        `cbor:"3,keyasint,omitempty"`
	Replica         cluster.ReplicaID  `cbor:"4,keyasint,omitempty"`
	Membership      cluster.Membership `cbor:"5,keyasint"`
	// CanProveOrphans means that the replica would delete an unreferenced body of its own.
	CanProveOrphans bool `cbor:"6,keyasint,omitempty"`
	// Range is zero unless the shard has taken part in a split.
	Range cluster.PositionRange `cbor:"245,keyasint,omitzero"`
}

// ProvesOrphans is CanProveOrphans for a caller with m. It is false if m lacks a child of shard, which may have the omitted stripes.
func (r *StripesResponse) ProvesOrphans(m *cluster.Map, shard cluster.GroupID) bool {
	return r.CanProveOrphans && (r.Range == cluster.PositionRange{} || m.GetPlacement(shard) != nil && m.GetRange(shard).Last <= r.Range.Last)
}

// ReadRequest is the argument of ReadMethod and FetchMethod.
type ReadRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	ID    chunk.ID        `cbor:"2,keyasint"`
	// Ranges selects parts of the fragment as in chunkstore.Store.GetRanges.
	Ranges []chunk.Range `cbor:"3,keyasint,omitempty"`
	// IsCiphertext means that the connection need not encrypt the fragment.
	IsCiphertext bool     `cbor:"4,keyasint,omitempty"`
	Priority     Priority `cbor:"5,keyasint,omitempty"`
}

// StoreRequest is the argument of StoreMethod.
type StoreRequest struct {
	Shard    cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Fragment Expected        `cbor:"2,keyasint"`
}

// Sources has, for each slot of a stripe, the nodes that are expected to have its fragment.
type Sources [][]cluster.NodeID

// DecodeRequest is the argument of DecodeMethod and VerifyParityMethod.
type DecodeRequest struct {
	Shard    cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Stripe   *object.Stripe  `cbor:"2,keyasint"`
	Sources  Sources         `cbor:"3,keyasint,omitempty"`
	Slot     int             `cbor:"4,keyasint,omitempty"`
	Priority Priority        `cbor:"5,keyasint,omitempty"`
}

// LocateRequest names stripes in ascending order.
type LocateRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	IDs   []chunk.ID      `cbor:"2,keyasint,omitempty"`
}

// LocateResponse has a mask of slots for each requested stripe.
type LocateResponse struct {
	// CountedMasks has the fragments on disks that are in service, and IndexedMasks those on any disk.
	CountedMasks []uint32 `cbor:"1,keyasint,omitempty"`
	IndexedMasks []uint32 `cbor:"2,keyasint,omitempty"`
	// SettledSlots are those of which the map with MapVersion makes the node the only holder. It is empty while the
	// node has fragments of the shard that it has not hashed.
	SettledSlots map[cluster.CodeID]int `cbor:"3,keyasint,omitempty"`
	MapVersion   uint64                 `cbor:"4,keyasint,omitempty"`
}

// CheckRequest is the argument of CheckMethod and FindMethod.
type CheckRequest struct {
	Shard      cluster.GroupID   `cbor:"1,keyasint,omitempty"`
	References []chunk.Reference `cbor:"2,keyasint,omitempty"`
	// IsPaced makes the reads of CheckMethod background work with PriorityMove.
	IsPaced bool `cbor:"3,keyasint,omitempty"`
}

// State is the result of rehashing one fragment on one node.
type State uint8

// States.
const (
	// StateUnknown means that the node did not answer.
	StateUnknown State = iota
	StateGood
	StateMissing
	StateCorrupt
	// StateUnreadable means that the fragment may be intact.
	StateUnreadable
)

func (s State) String() string {
	return [...]string{"unknown", "good", "missing", "corrupt", "unreadable"}[min(s, StateUnreadable)]
}
