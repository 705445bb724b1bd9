package object

import "github.com/kavrel/kavrel/internal/model/cluster"

// ErrWrongShard means that the shard does not serve every position of the request, which had no effect. A newer map names the one that does.
var ErrWrongShard = newRefusal("WrongShard", "A split has moved the key to another shard.")

// OwnPosition is the Command.Position or Query.Position of a request that concerns whatever its shard serves.
const OwnPosition = 1

// SplitStep selects the effect of a Split. The values are stored.
type SplitStep uint8

// Steps in the parent's log. All but SplitBegin, SplitAddRoutes and SplitCount are refused unless they have the latest attempt.
const (
	// SplitBegin starts an attempt. Result.Attempt is above that of every earlier one, also after a recovery.
	SplitBegin SplitStep = iota + 1
	// SplitAddRoutes records Routes.
	SplitAddRoutes
	// SplitCut restricts the shard to Range. It is refused while a bucket with rows has no route and is not among AbsentBuckets.
	SplitCut
	// SplitReopen undoes a cut whose child has never served, and extends the shard to Range.
	SplitReopen
	// SplitConfirm records that the map has given the other positions to the child.
	SplitConfirm
	// SplitPurge passes about RowCount rows, and removes those whose keys the shard does not serve. A child purges too.
	SplitPurge
	// SplitCount makes the shard count the usage of Halves, which may be zero, and continues that for Bucket. It is refused while the shard is cut.
	SplitCount
)

// Steps in the child's log.
const (
	// SplitReset deletes every row and starts the import of a later attempt.
	SplitReset SplitStep = iota + 16
	// SplitImport applies Rows, if they are the attempt's next page.
	SplitImport
	// SplitActivate is the last SplitImport. The shard then has ParentState, and accepts the positions of Range.
	SplitActivate
	// SplitForceActivate makes a child that has lost its parent's rows accept the positions of Range.
	SplitForceActivate
)

// Split is one step of a split. It needs cluster.Version5.
type Split struct {
	Step    SplitStep             `cbor:"1,keyasint,omitempty"`
	Attempt uint64                `cbor:"2,keyasint,omitempty"`
	Range   cluster.PositionRange `cbor:"3,keyasint,omitzero"`
	Routes  []BucketRoute         `cbor:"4,keyasint,omitempty"`
	// AbsentBuckets are in no map, so the positions of their keys are unknown. Both sides keep their rows.
	AbsentBuckets []cluster.BucketID `cbor:"5,keyasint,omitempty"`
	// KeepsActivated refuses a SplitReset of an activated child, which may have served.
	KeepsActivated bool        `cbor:"6,keyasint,omitempty"`
	PageIndex      uint64      `cbor:"7,keyasint,omitempty"`
	Rows           []RowChange `cbor:"8,keyasint,omitempty"`
	// ParentState is the value of the parent's state row. SequenceBase exceeds every sequence that the parent had allocated by then.
	ParentState  []byte `cbor:"9,keyasint,omitempty"`
	SequenceBase uint64 `cbor:"10,keyasint,omitempty"`
	// IsRecovery means that the child may have served before, and has lost those changes.
	IsRecovery bool `cbor:"11,keyasint,omitempty"`
	RowCount   int  `cbor:"12,keyasint,omitempty"`
	// Halves are the ranges of the parent and the child after the cut.
	Halves [2]cluster.PositionRange `cbor:"13,keyasint,omitzero"`
	Bucket cluster.BucketID         `cbor:"14,keyasint,omitempty"`
}

// BucketRoute lets a shard compute the positions of a bucket's keys.
type BucketRoute struct {
	_       struct{} `cbor:",toarray"`
	Bucket  cluster.BucketID
	Routing cluster.Routing
}

// RowChangeKind says what a RowChange does.
type RowChangeKind uint8

// Kinds of a RowChange. The values are stored.
const (
	// RowAdded stores a row that the child does not have, and RowSet one that it may have.
	RowAdded RowChangeKind = iota
	RowSet
	RowDeleted
	// RowPrefixDeleted deletes the rows whose keys start with Key.
	RowPrefixDeleted
)

// RowChange copies a change of the parent's rows. Key lacks the prefix of the group.
type RowChange struct {
	_          struct{} `cbor:",toarray"`
	Kind       RowChangeKind
	Key, Value []byte
}
