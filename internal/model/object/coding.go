package object

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// StorageClass selects the redundancy of a version's bodies.
type StorageClass uint8

// Storage classes.
const (
	// ClassStandard keeps a full copy on each voter.
	ClassStandard StorageClass = iota
	// ClassCoded replaces the copies with fragments in the background. It needs cluster.Version5.
	ClassCoded
)

// String returns the name of the class in S3.
func (c StorageClass) String() string {
	if c == ClassCoded {
		return "STANDARD_IA"
	}
	return "STANDARD"
}

// ParseStorageClass maps a class of Amazon S3 to the nearest one, and reports whether name is such a class.
func ParseStorageClass(name string) (class StorageClass, isKnown bool) {
	switch name {
	case "STANDARD", "REDUCED_REDUNDANCY":
		return ClassStandard, true
	case "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR", "GLACIER", "DEEP_ARCHIVE":
		return ClassCoded, true
	}
	return ClassStandard, false
}

// Fragment describes the body in one slot of a Stripe. It is zero for an empty data slot.
type Fragment struct {
	_    struct{} `cbor:",toarray"`
	Size uint32
	Hash chunk.Hash
	// Member is the chunk whose body this is. It is zero for parity, and once the chunk is deleted or in another stripe.
	// The fragment outlasts its member, because the parity depends on it.
	Member chunk.ID
}

// IsLive reports whether the fragment is the body of a referenced chunk.
func (f Fragment) IsLive() bool { return f.Member != chunk.ID{} }

// Stripe is the committed description of the fragments of up to K chunks and their parity.
type Stripe struct {
	ID   chunk.ID       `cbor:"1,keyasint"`
	Code cluster.CodeID `cbor:"2,keyasint,omitempty"`
	// Fragments is indexed by slot.
	Fragments []Fragment `cbor:"3,keyasint,omitempty"`
	// IsCiphertext means that every member was sealed. Otherwise the parity reveals the members of format 1.
	IsCiphertext bool `cbor:"4,keyasint,omitempty"`
}

// GetReference returns the ID, size and hash of the fragment in slot.
func (s *Stripe) GetReference(slot int) chunk.Reference {
	return chunk.Reference{ID: s.ID.GetFragmentID(slot), Size: s.Fragments[slot].Size, Hash: s.Fragments[slot].Hash}
}

// FindMember returns the slot of chunk id, or -1.
func (s *Stripe) FindMember(id chunk.ID) int {
	return slices.IndexFunc(s.Fragments, func(fragment Fragment) bool { return fragment.Member == id })
}

// CommitStripe makes a stripe the only home of its members, which releases their copies or their earlier stripes.
// The proposer has had every fragment verified on its holder's disk (P6). A member that is no longer referenced is
// recorded as deleted.
type CommitStripe struct {
	Stripe Stripe `cbor:"1,keyasint"`
}

// QueuedVersion names a version that awaits coding.
type QueuedVersion struct {
	Bucket   cluster.BucketID `cbor:"1,keyasint,omitempty"`
	Key      string           `cbor:"2,keyasint,omitempty"`
	Sequence Sequence         `cbor:"3,keyasint,omitempty"`
}

// AdvanceCoding moves the queued offset of each of Versions past a bounded number of coded chunks, and removes the
// versions that have no other chunks from the queue.
type AdvanceCoding struct {
	Versions []QueuedVersion `cbor:"1,keyasint,omitempty"`
}

// Transition gives ClassCoded to the versions of one bucket that a lifecycle rule has selected. It skips what Expire skips.
type Transition struct {
	Versions []ExpiredVersion `cbor:"1,keyasint,omitempty"`
}

// minTransitionSize is the size below which S3 does not transition a version, unless a rule filters by size.
const minTransitionSize = 128 << 10

// MatchTransitionRule is MatchLifecycleRule for the transitions of rule.
func MatchTransitionRule(rule *cluster.LifecycleRule, key string, version *Version) bool {
	hasMinimum := rule.Form&cluster.FormVariableTransitionMinimum == 0 && rule.SizeGreaterThan == nil && rule.SizeLessThan == 0
	return (!hasMinimum || version.Size >= minTransitionSize) && MatchLifecycleRule(rule, key, version)
}

// GetTransitionUnixMilli returns when transition is due for a version whose period began at startUnixMilli.
// Zero days do not wait for midnight.
func GetTransitionUnixMilli(transition cluster.LifecycleTransition, startUnixMilli int64) int64 {
	if transition.Days > 0 {
		return AddLifecycleDays(startUnixMilli, transition.Days)
	}
	return transition.UnixMilli
}
