package object

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// MaxChunksPerCommand is the largest number of chunks in one Content.
const MaxChunksPerCommand = 256

// RequestID identifies a request across its proposals. The zero value disables deduplication and the check of
// Command.Epoch. It suits only idempotent commands: bucket commands, aborts, WriteOff and maintenance commands.
type RequestID [16]byte

// BucketState is what a command tells a shard about its bucket. A shard keeps the state with the highest Revision.
type BucketState struct {
	_          struct{} `cbor:",toarray"`
	ID         cluster.BucketID
	Revision   uint64
	Versioning cluster.Versioning
}

// NewBucketState returns the state that commands on bucket carry.
func NewBucketState(bucket *cluster.Bucket) BucketState {
	return BucketState{ID: bucket.ID, Revision: bucket.Revision, Versioning: bucket.GetTargetVersioning()}
}

// Command is one entry of a shard's log. Exactly one of the operations, the pointer fields after Origin, is set.
type Command struct {
	RequestID RequestID `cbor:"1,keyasint,omitzero"`
	// Epoch is the shard's epoch at the first proposal of the request. Later proposals must repeat it.
	Epoch chunk.Epoch `cbor:"2,keyasint,omitempty"`
	// IsRequestIDDerived stands for Call at cluster version 1: another gateway may have proposed RequestID with
	// another Epoch. The shard then looks for its result in every open epoch.
	IsRequestIDDerived bool `cbor:"3,keyasint,omitempty"`
	// UnixMilli dates what the command creates. The leader sets it to a time that the clocks of a quorum have not
	// passed, or in a maintenance command to one that they have reached.
	UnixMilli int64       `cbor:"4,keyasint,omitempty"`
	Bucket    BucketState `cbor:"5,keyasint"`
	// Key is the object key of every operation that concerns one key.
	Key string `cbor:"6,keyasint,omitempty"`
	// Version is the cluster version that the proposer knows. The first entry of a version raises the shard to it.
	// A command that was built for an earlier version may follow that entry.
	Version uint32 `cbor:"26,keyasint,omitempty"`
	// ClockUncertaintyMillis is how far UnixMilli is ahead of the time that the clocks of a quorum have reached.
	ClockUncertaintyMillis int64 `cbor:"50,keyasint,omitempty"`
	// ObjectLock, the configuration at Bucket.Revision, gives a new version its default retention.
	ObjectLock cluster.ObjectLock `cbor:"51,keyasint,omitempty"`
	// PastRetentionUnixMilli, unless nil, is a requested retention date that the gateway's clock has reached.
	// The command is refused if the clocks of a quorum have too.
	PastRetentionUnixMilli *int64 `cbor:"52,keyasint,omitzero"`
	// Decisions are applied before the command, also if that is refused. Only old logs have an Intent.
	Decisions []Decision `cbor:"80,keyasint,omitempty"`
	Intent    *Intent    `cbor:"81,keyasint,omitzero"`
	// Caller is checked by the leader, which leaves it out of the log entry.
	Caller Caller `cbor:"53,keyasint,omitzero"`
	// KeyMapVersion, unless zero, is that of the newest map in which the gateway or the leader has found the key of Caller.
	// Only the leader sets it, from cluster.Version5 on.
	KeyMapVersion uint64 `cbor:"120,keyasint,omitempty"`
	// authorizer is not encoded, since only the gateway uses it.
	authorizer Authorizer
	// clientUnixMilli is not encoded, so only a leader on the gateway's node has it.
	clientUnixMilli int64
	// Call is nil unless the client identified its call.
	Call *Call `cbor:"60,keyasint,omitzero"`
	// SourceVersionID, in a copy from a versioned bucket, is remembered with the result of Call.
	SourceVersionID VersionID `cbor:"116,keyasint,omitempty" since:"5"`
	// UnwatchedMillis, unless zero, is for how long the client of a Put or PutPart may have been gone unnoticed. The command
	// gets ErrUploadOvertaken if it would undo a write of its key or part from that time.
	UnwatchedMillis int64 `cbor:"117,keyasint,omitempty" since:"5"`
	// Origin is set only in a bucket with notifications.
	Origin *Origin `cbor:"215,keyasint,omitzero" since:"5"`
	// Term is cluster.Bucket.Term, for a shard that has lost or never received its SyncBucket.
	Term uint32 `cbor:"226,keyasint,omitempty" since:"5"`
	// Position is the highest that the command concerns. It is zero if the sender's map has no split of the shard. See ErrWrongShard.
	Position uint64 `cbor:"245,keyasint,omitempty"`

	RenewCall *RenewCall `cbor:"61,keyasint,omitzero"`
	// FailCall is a final error that the gateway found. It becomes the result of Call, unless that has one.
	FailCall *Error `cbor:"62,keyasint,omitzero"`

	Put             *Put             `cbor:"7,keyasint,omitempty"`
	Delete          *Delete          `cbor:"8,keyasint,omitempty"`
	AppendChunks    *Content         `cbor:"9,keyasint,omitempty"`
	AbortAttempt    *AbortAttempt    `cbor:"10,keyasint,omitempty"`
	ReplaceMetadata *ReplaceMetadata `cbor:"11,keyasint,omitempty"`
	UpdateVersion   *UpdateVersion   `cbor:"12,keyasint,omitempty"`
	CreateUpload    *CreateUpload    `cbor:"13,keyasint,omitempty"`
	PutPart         *PutPart         `cbor:"14,keyasint,omitempty"`
	CompleteUpload  *CompleteUpload  `cbor:"15,keyasint,omitempty"`
	AbortUpload     *AbortUpload     `cbor:"16,keyasint,omitempty"`
	ReserveVersion  *ReserveVersion  `cbor:"25,keyasint,omitempty"`

	SyncBucket   *SyncBucket   `cbor:"17,keyasint,omitempty"`
	SealBucket   *SealBucket   `cbor:"18,keyasint,omitempty"`
	UnsealBucket *UnsealBucket `cbor:"19,keyasint,omitempty"`
	// WriteOff removes the version or multipart upload that a ChunkOwner query returned, ignoring object lock.
	// It does not use Bucket and Key.
	WriteOff *ChunkOwner `cbor:"20,keyasint,omitempty"`
	// FenceKeys is the version of a map that has revoked an access key. The shard then refuses each key that was last checked in an older one.
	FenceKeys *uint64 `cbor:"121,keyasint,omitzero" since:"5"`

	AdvanceEpoch   *AdvanceEpoch   `cbor:"21,keyasint,omitempty"`
	CollectGarbage *CollectGarbage `cbor:"22,keyasint,omitempty"`
	ExpireAttempts *ExpireAttempts `cbor:"23,keyasint,omitempty"`
	Expire         *Expire         `cbor:"24,keyasint,omitempty"`
	CountUsage     *CountUsage     `cbor:"70,keyasint,omitzero"`
	CountPrefixes  *CountPrefixes  `cbor:"231,keyasint,omitzero" since:"5"`
	CommitStripe   *CommitStripe   `cbor:"200,keyasint,omitzero"`
	AdvanceCoding  *AdvanceCoding  `cbor:"201,keyasint,omitzero"`
	Transition     *Transition     `cbor:"202,keyasint,omitzero"`
	DecideIntents  *DecideIntents  `cbor:"82,keyasint,omitzero"`
	UpdateFeed     *UpdateFeed     `cbor:"216,keyasint,omitzero" since:"5"`

	Import          *Import       `cbor:"222,keyasint,omitzero" since:"5"`
	Undelete        *Undelete     `cbor:"223,keyasint,omitzero" since:"5"`
	PurgeHidden     *PurgeHidden  `cbor:"224,keyasint,omitzero" since:"5"`
	SetCompleteTime *CompleteTime `cbor:"225,keyasint,omitzero" since:"5"`
	Split           *Split        `cbor:"246,keyasint,omitzero" since:"5"`
}

// SetClientTime records the time that the client's clock showed when it sent the request.
func (c *Command) SetClientTime(sendTime time.Time) { c.clientUnixMilli = sendTime.UnixMilli() }

// GetClientUnixMilli returns the argument of SetClientTime, or zero.
func (c *Command) GetClientUnixMilli() int64 { return c.clientUnixMilli }

// SetBucket makes the command carry the settings of bucket that a shard applies.
func (c *Command) SetBucket(bucket *cluster.Bucket) {
	c.Bucket, c.ObjectLock, c.Term = NewBucketState(bucket), bucket.ObjectLock, bucket.Term
	if describer, canDescribe := c.authorizer.(OriginDescriber); canDescribe && len(bucket.Notifications) > 0 {
		c.Origin = describer.DescribeOrigin()
	}
}

// Authorizer has authorized a command under one record of its bucket.
type Authorizer interface {
	// Reauthorize returns the refusal of the command under bucket, or nil. It may be called concurrently.
	Reauthorize(bucket *cluster.Bucket) error
}

// SetAuthorizer makes Reauthorize ask authorizer.
func (c *Command) SetAuthorizer(authorizer Authorizer) { c.authorizer = authorizer }

// Reauthorize precedes each proposal of the command, because bucket may be newer than the record that authorized it.
// Its error is retryable, since an earlier proposal may have taken effect.
func (c *Command) Reauthorize(bucket *cluster.Bucket) error {
	if c.authorizer == nil || bucket == nil {
		return nil
	}
	if err := c.authorizer.Reauthorize(bucket); err != nil {
		return ErrServiceUnavailable.WithMessage("The settings of bucket %q changed during the request, and now refuse it: %v", bucket.Name, err)
	}
	return nil
}

// GetContent returns the content that the command carries, or nil.
func (c *Command) GetContent() *Content {
	switch {
	case c.Put != nil:
		return &c.Put.Content
	case c.PutPart != nil:
		return &c.PutPart.Content
	}
	return c.AppendChunks
}

// AttemptID names a pending attempt: the chunks that one PUT or part has committed so far. The shard assigns it.
type AttemptID uint64

// Content is a run of consecutive chunks of one object or part.
//
// A body of few chunks needs one command, with zero Attempt and Offset. A larger one is sent in order: the first
// AppendChunks has zero Attempt and returns Result.Attempt, which later AppendChunks commands and the final Put or
// PutPart name. Each AppendChunks needs its own random RequestID. An attempt expires an hour after its last append.
type Content struct {
	Attempt AttemptID `cbor:"1,keyasint,omitempty"`
	// Offset is the number of bytes that precede Chunks. It must equal the size of the attempt.
	Offset int64 `cbor:"2,keyasint,omitempty"`
	// Chunks may be empty. No chunk may have size zero.
	Chunks []chunk.Stored `cbor:"3,keyasint,omitempty"`
	// TransferID is equal in all commands of an attempt, and zero in a client's.
	TransferID TransferID `cbor:"222,keyasint,omitempty" since:"5"`
}

// Put makes Content the current version of the key. The result has VersionID and ModifiedUnixMilli.
type Put struct {
	Content  Content  `cbor:"1,keyasint,omitempty"`
	ETag     string   `cbor:"2,keyasint,omitempty"`
	Checksum Checksum `cbor:"3,keyasint,omitempty"`
	// Below cluster.Version2, Attributes.Lock must already include the bucket's default: see Lock.WithDefaultRetention.
	Attributes Attributes `cbor:"4,keyasint,omitempty"`
	Conditions Conditions `cbor:"5,keyasint,omitempty"`
	// ReservedID, unless zero, is the result of a ReserveVersion. The new version gets that ID, or the command is
	// refused with ErrVersionChanged. A gateway reads it only after the end of the body.
	ReservedID VersionID `cbor:"6,keyasint,omitempty"`
	// SourceSequence, unless zero, is that of the version which is copied onto its own key. The command is refused
	// with ErrVersionChanged unless that version is current. KeepsTags then replaces Attributes.Tags with its tags.
	SourceSequence Sequence `cbor:"20,keyasint,omitempty"`
	KeepsTags      bool     `cbor:"21,keyasint,omitempty"`
	// KeepsPrivate, with SourceSequence, makes the new version private if that version is.
	KeepsPrivate bool `cbor:"30,keyasint,omitempty"`
	// TransferMillis, unless zero, is the time from the start of the body to the proposal. The version is dated up to
	// that much before its commit.
	TransferMillis int64 `cbor:"31,keyasint,omitempty"`
	// Parts, unless empty, divide Content into the parts of a multipart version. Only their Size and Checksum count.
	Parts []Part `cbor:"190,keyasint,omitempty" since:"5"`
	// Import, unless nil, replaces every field but Content and Parts.
	Import *Import `cbor:"222,keyasint,omitzero" since:"5"`
}

// ReserveVersion allocates the ID of a version before its commit, and stores nothing.
// The result has VersionID if versioning is enabled.
type ReserveVersion struct{}

// Delete deletes up to MaxPageSize keys or versions. The result has one element of Deleted for each item.
type Delete struct {
	Items              []DeleteItem `cbor:"1,keyasint,omitempty"`
	BypassesGovernance bool         `cbor:"2,keyasint,omitempty"`
	// OmittedCount is the number of the request's items that follow Items and are left to later commands.
	// It and IsContinuation are zero until a shard has reached cluster.Version4. They have no since tag, because the
	// map of their sender may be older than that shard.
	OmittedCount int `cbor:"186,keyasint,omitempty"`
	// IsContinuation means that an earlier command has executed the request's items before Items.
	IsContinuation bool `cbor:"187,keyasint,omitempty"`
	// IsPurge means that no client asked for the deletion, so it is no event and is never replicated.
	IsPurge bool `cbor:"215,keyasint,omitempty" since:"5"`
}

// Truncate returns a copy of d that omits the items after the first itemCount.
func (d Delete) Truncate(itemCount int) *Delete {
	d.Items, d.OmittedCount = d.Items[:itemCount], d.OmittedCount+len(d.Items)-itemCount
	return &d
}

// DeleteItem names a key or one of its versions. Deleting an absent one succeeds, whatever the conditions,
// but with conditions it creates no delete marker. IfMatch fails on a key whose current version is a delete marker.
type DeleteItem struct {
	Key        string     `cbor:"1,keyasint,omitempty"`
	VersionID  VersionID  `cbor:"2,keyasint,omitempty"`
	Conditions Conditions `cbor:"3,keyasint,omitempty"`
}

// AbortAttempt releases the chunks of a pending attempt. It has no effect once the attempt is committed.
type AbortAttempt struct {
	Attempt AttemptID `cbor:"1,keyasint,omitempty"`
}

// ReplaceMetadata copies the current version onto itself with new attributes, without new chunks. It is refused
// with ErrVersionChanged or ErrCopyRequired. The result has ModifiedUnixMilli, ETag and Checksum.
type ReplaceMetadata struct {
	// Sequence is that of the version which the gateway has read.
	Sequence   Sequence   `cbor:"1,keyasint,omitempty"`
	Attributes Attributes `cbor:"2,keyasint,omitempty"`
	Conditions Conditions `cbor:"3,keyasint,omitempty"`
	// KeepsTags replaces Attributes.Tags with the tags that the version has when the command is applied.
	KeepsTags bool `cbor:"20,keyasint,omitempty"`
	// KeepsPrivate leaves the version private if it is then.
	KeepsPrivate bool `cbor:"30,keyasint,omitempty"`
}

// UpdateVersion changes the tags, the lock or the ACL of a version in place. The result has VersionID.
type UpdateVersion struct {
	// VersionID is zero for the current version.
	VersionID VersionID `cbor:"1,keyasint,omitempty"`
	// ReplacesTags makes Tags, which may be empty, the tags of the version.
	ReplacesTags bool  `cbor:"2,keyasint,omitempty"`
	Tags         []Tag `cbor:"3,keyasint,omitempty"`
	// Retention is nil, and LegalHold is empty, for "unchanged".
	Retention          *Retention `cbor:"4,keyasint,omitzero"`
	LegalHold          LegalHold  `cbor:"5,keyasint,omitempty"`
	BypassesGovernance bool       `cbor:"6,keyasint,omitempty"`
	// IsPrivate is nil for an unchanged ACL. Otherwise it and IsPublic replace those of Attributes.
	IsPrivate *bool `cbor:"7,keyasint,omitzero"`
	IsPublic  bool  `cbor:"8,keyasint,omitempty"`
	// Conditions must hold for the version, unless they are nil.
	Conditions *Conditions `cbor:"9,keyasint,omitzero"`
	// ACLRule, unless zero, replaces IsPrivate and IsPublic.
	ACLRule ACLRule `cbor:"120,keyasint,omitempty" since:"5"`
}

// CreateUpload starts a multipart upload. The result has Upload.
type CreateUpload struct {
	Attributes        Attributes        `cbor:"1,keyasint,omitempty"`
	ChecksumAlgorithm ChecksumAlgorithm `cbor:"2,keyasint,omitempty"`
	// IsFullObjectChecksum requires a CRC. It is implied by ChecksumCRC64NVME.
	IsFullObjectChecksum bool `cbor:"3,keyasint,omitempty"`
	// Conditions must hold now and at the completion.
	Conditions Conditions `cbor:"30,keyasint,omitempty"`
	// OwnerKeyID is the access key that creates the upload.
	OwnerKeyID string `cbor:"31,keyasint,omitempty"`
	// InheritsPrivate makes the upload private once a part has IsSourcePrivate.
	InheritsPrivate bool `cbor:"32,keyasint,omitempty"`
}

// PutPart makes Content a part of an upload, replacing any part with that number. The result has ModifiedUnixMilli.
type PutPart struct {
	UploadID UploadID `cbor:"1,keyasint,omitzero"`
	Number   int      `cbor:"2,keyasint,omitempty"`
	Content  Content  `cbor:"3,keyasint,omitempty"`
	ETag     string   `cbor:"4,keyasint,omitempty"`
	// Checksum must have the upload's algorithm if both have one. A part without it yields an object without one.
	Checksum Checksum `cbor:"5,keyasint,omitempty"`
	// IsSourcePrivate means that the part is copied from a private version.
	IsSourcePrivate bool `cbor:"30,keyasint,omitempty"`
	// RequiredOwnerKeyID, unless empty, refuses an upload that has another OwnerKeyID.
	RequiredOwnerKeyID string `cbor:"31,keyasint,omitempty"`
}

// CompleteUpload makes the listed parts the current version of the key. The result has VersionID,
// ModifiedUnixMilli, ETag, Checksum and Size. A repetition with the same parts returns the same result.
type CompleteUpload struct {
	UploadID UploadID `cbor:"1,keyasint,omitzero"`
	// Parts have Number, ETag (with or without quotes) and optionally Checksum.
	Parts      []Part     `cbor:"2,keyasint,omitempty"`
	Conditions Conditions `cbor:"3,keyasint,omitempty"`
	// ExpectedChecksum and ExpectedSize are verified if they are set.
	ExpectedChecksum Checksum `cbor:"4,keyasint,omitempty"`
	ExpectedSize     *int64   `cbor:"5,keyasint,omitempty"`
	// DefaultRetention replaces Command.ObjectLock below cluster.Version2.
	DefaultRetention Retention `cbor:"6,keyasint,omitempty"`
	// RequiredOwnerKeyID is as in PutPart.
	RequiredOwnerKeyID string `cbor:"30,keyasint,omitempty"`
}

// AbortUpload releases the parts of a multipart upload. After CompleteUpload it returns ErrNoSuchUpload.
type AbortUpload struct {
	UploadID UploadID `cbor:"1,keyasint,omitzero"`
	// RequiredOwnerKeyID is as in PutPart, but also refuses an upload without an owner.
	RequiredOwnerKeyID string `cbor:"30,keyasint,omitempty"`
}

// SyncBucket delivers Command.Bucket. The shard then refuses requests of earlier revisions with ErrStaleBucket.
type SyncBucket struct {
	// Subscriptions replace those of an earlier revision. BucketName is set along with them.
	Subscriptions []Subscription `cbor:"215,keyasint,omitempty" since:"5"`
	BucketName    string         `cbor:"216,keyasint,omitempty" since:"5"`
	// IsRepair means that the revision had been delivered, so a shard that lacks a subscription has lost it.
	IsRepair bool `cbor:"217,keyasint,omitempty" since:"5"`
	// Term is cluster.Bucket.Term.
	Term uint32 `cbor:"222,keyasint,omitempty" since:"5"`
	// HasSource means that another bucket is replicated to this one.
	HasSource bool `cbor:"223,keyasint,omitempty" since:"5"`
}

// SealBucket makes the shard refuse writes to the bucket. It fails with ErrBucketNotEmpty if the shard holds a
// version, and with ErrStaleCommand if the attempt was undone.
type SealBucket struct {
	// Attempt is cluster.Bucket.DeletionAttempt.
	Attempt uint64 `cbor:"1,keyasint,omitempty"`
	// MapVersion is the version of a map that has the bucket. Once a later map lacks the bucket,
	// the deletion is final and the shard collects the bucket's multipart uploads.
	MapVersion uint64 `cbor:"2,keyasint,omitempty"`
}

// UnsealBucket undoes every SealBucket with this or an earlier attempt, including those that arrive later.
type UnsealBucket struct {
	Attempt uint64 `cbor:"1,keyasint,omitempty"`
}
