package object

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/base/codec"
)

// MaxImportedSequence leaves room for the sequences that a bucket allocates above an imported one.
const MaxImportedSequence = 1<<62 - 1

// TermShift weights cluster.Bucket.Term in the sequences of a bucket, so that the versions which two sites write
// around a promotion have different IDs, and those of the promoted site are newer.
const TermShift = 50

// Results of an Import.
var (
	// ErrContentRequired means that only a Put can add the version.
	ErrContentRequired = &Error{"ContentRequired", http.StatusConflict, "The bucket lacks the content of the version."}
	// ErrContentUnneeded means that the command must be repeated without its Put.
	ErrContentUnneeded = &Error{"ContentUnneeded", http.StatusConflict, "The bucket does not need the content of the version."}
	ErrVersionConflict = &Error{"VersionConflict", http.StatusConflict, "The bucket has other content under this version ID."}
	// ErrTransferOffset means that another request has continued the same Transfer.
	ErrTransferOffset = &Error{"TransferOffset", http.StatusConflict, "The transfer has another size than the offset of the request."}
)

// Stamp orders what one source says about one version. It is zero in an import by the operator.
type Stamp struct {
	// Approval is that of the bucket's cluster.Replica.
	Approval uint32 `cbor:"1,keyasint,omitempty"`
	Position uint64 `cbor:"2,keyasint,omitempty"`
}

// Supersedes reports whether a write with s may change a row with stored.
func (s Stamp) Supersedes(stored Stamp) bool {
	return s.Approval == 0 || s.Approval != stored.Approval || s.Position > stored.Position
}

// Import gives a version of another store its present state, at its position in the history of the key.
// It is idempotent, and never destroys content that a replication has written.
type Import struct {
	Version             Version `cbor:"1,keyasint"`
	NoncurrentUnixMilli int64   `cbor:"2,keyasint,omitempty"`
	Stamp               Stamp   `cbor:"3,keyasint,omitzero"`
	// IsDeletion hides the version with Version.Sequence, which need not have arrived yet.
	IsDeletion bool `cbor:"4,keyasint,omitempty"`
	// Updates are those of the source's clients.
	Updates UpdateTerms `cbor:"5,keyasint,omitzero"`
	// Deleted is set with IsDeletion.
	Deleted DeletedState `cbor:"6,keyasint,omitzero"`
	// KeepsState leaves the tags, lock and ACL of a visible version as they are.
	KeepsState bool `cbor:"7,keyasint,omitempty"`
}

// DeletedState describes a version as its site has deleted it.
type DeletedState struct {
	// Digest is a result of Version.ComputeContentDigest, because two clusters can assign the same sequence.
	Digest uint64 `cbor:"1,keyasint,omitempty"`
	// Retention and Updates tell the destination which of its own locks the deleting site has known or replaced.
	Retention Retention   `cbor:"2,keyasint,omitzero"`
	Updates   UpdateTerms `cbor:"3,keyasint,omitzero"`
}

// UpdateTerms says when the clients of one site have last changed each mutable part of a version. A value is one above
// the cluster.Bucket.Term of the change, or zero if that part is as it was created or as another site has sent it.
type UpdateTerms struct {
	Tags      uint32 `cbor:"1,keyasint,omitempty"`
	ACL       uint32 `cbor:"2,keyasint,omitempty"`
	Retention uint32 `cbor:"3,keyasint,omitempty"`
	LegalHold uint32 `cbor:"4,keyasint,omitempty"`
	// Restoration is that of an Undelete, or of an import by the operator.
	Restoration uint32 `cbor:"5,keyasint,omitempty"`
	// Inherited has the values of Tags, ACL, Retention and LegalHold at the sites that have sent the state. They count only at the next destination.
	Inherited [4]uint32 `cbor:"6,keyasint,omitzero"`
}

// listParts has the order of Inherited.
func (u *UpdateTerms) listParts() [4]*uint32 {
	return [4]*uint32{&u.Tags, &u.ACL, &u.Retention, &u.LegalHold}
}

// InheritFrom records the values of a state that a source has sent, or that an import has copied.
func (u *UpdateTerms) InheritFrom(source UpdateTerms) {
	for index, value := range source.listParts() {
		u.Inherited[index] = max(u.Inherited[index], *value, source.Inherited[index])
	}
}

// IncludeInherited returns the values with which a destination compares its own. An inherited one counts as one lower:
// it may be from that destination, which can have made an unreplicated change in the same term.
func (u UpdateTerms) IncludeInherited() UpdateTerms {
	for index, value := range u.listParts() {
		*value = max(*value, max(u.Inherited[index], 1)-1)
	}
	return u
}

// RecordDifferences raises the value of each part in which before and after differ to updateTerm.
func (u *UpdateTerms) RecordDifferences(before, after *Attributes, updateTerm uint32) {
	for index, isDifferent := range [4]bool{
		!slices.Equal(before.Tags, after.Tags), before.IsPrivate != after.IsPrivate || before.IsPublic != after.IsPublic,
		before.Lock.Retention != after.Lock.Retention, before.Lock.LegalHold != after.Lock.LegalHold,
	} {
		if value := u.listParts()[index]; isDifferent {
			*value = max(*value, updateTerm)
		}
	}
}

// GetLatest returns the highest value.
func (u UpdateTerms) GetLatest() uint32 {
	return max(u.Tags, u.ACL, u.Retention, u.LegalHold, u.Restoration)
}

// RecordUpdate sets the value of each part that operation writes to updateTerm.
func (u *UpdateTerms) RecordUpdate(operation *UpdateVersion, updateTerm uint32) {
	if operation.ReplacesTags {
		u.Tags = updateTerm
	}
	if operation.IsPrivate != nil {
		u.ACL = updateTerm
	}
	if operation.Retention != nil {
		u.Retention = updateTerm
	}
	if operation.LegalHold != "" {
		u.LegalHold = updateTerm
	}
}

// MergeState returns incoming with those parts of own that u has changed in a later term than sourceUpdates.
// It clears the values of the other parts.
func (u *UpdateTerms) MergeState(own *Attributes, incoming Attributes, sourceUpdates UpdateTerms) *Attributes {
	previous := *u
	*u = UpdateTerms{}
	u.InheritFrom(sourceUpdates)
	if sourceUpdates = sourceUpdates.IncludeInherited(); previous.Tags > sourceUpdates.Tags {
		u.Tags, incoming.Tags = previous.Tags, own.Tags
	}
	if previous.ACL > sourceUpdates.ACL {
		u.ACL, incoming.IsPrivate, incoming.IsPublic = previous.ACL, own.IsPrivate, own.IsPublic
	}
	if previous.Retention > sourceUpdates.Retention {
		u.Retention, incoming.Lock.Retention = previous.Retention, own.Lock.Retention
	}
	if previous.LegalHold > sourceUpdates.LegalHold {
		u.LegalHold, incoming.Lock.LegalHold = previous.LegalHold, own.Lock.LegalHold
	}
	return &incoming
}

// TransferID identifies the content of one replicated version in the pending attempt that receives it.
// Such an attempt outlasts its request, so that the next one continues it.
type TransferID uint64

// Transfer is the start of a version's content that a replica has. Attempt and Offset are zero if it has none.
type Transfer struct {
	ID      TransferID `cbor:"1,keyasint,omitempty"`
	Attempt AttemptID  `cbor:"2,keyasint,omitempty"`
	Offset  int64      `cbor:"3,keyasint,omitempty"`
}

// Undelete restores the hidden versions among the next MaxPageSize that follow After. The result has Undeleted.
type Undelete struct {
	Prefix string `cbor:"1,keyasint,omitempty"`
	// SinceUnixMilli excludes the versions that were hidden earlier.
	SinceUnixMilli int64       `cbor:"2,keyasint,omitempty"`
	After          VersionName `cbor:"3,keyasint,omitzero"`
}

// UndeleteResult is the outcome of an Undelete.
type UndeleteResult struct {
	RestoredCount int `cbor:"1,keyasint,omitempty"`
	// Next is the After of the next command, or zero at the end.
	Next VersionName `cbor:"2,keyasint,omitzero"`
}

// PurgeHidden destroys the hidden versions among Versions that were hidden before UntilUnixMilli.
type PurgeHidden struct {
	Versions       []VersionName `cbor:"1,keyasint,omitempty"`
	UntilUnixMilli int64         `cbor:"2,keyasint,omitempty"`
	// ReportsResults asks for an element of Result.Deleted for each of Versions that is hidden with its content.
	ReportsResults bool `cbor:"3,keyasint,omitempty"`
}

// HiddenQuery lists up to Limit hidden versions and tombstones after After. The result has Entries, with only their
// Key and Sequence, and IsTruncated. Without a bucket, it has HiddenBuckets.
type HiddenQuery struct {
	After VersionName `cbor:"1,keyasint,omitzero"`
	Limit int         `cbor:"2,keyasint,omitempty"`
}

// CompleteTimeKey selects the shard that stores the CompleteTime of a bucket.
const CompleteTimeKey = "complete-time"

// CompleteTime says that a replica has every change that its source acknowledged before UnixMilli.
type CompleteTime struct {
	// Incarnation is the source's cluster.Replication.RemoteIncarnation. The time is void in any other.
	Incarnation uint64 `cbor:"1,keyasint,omitempty"`
	UnixMilli   int64  `cbor:"2,keyasint,omitempty"`
}

// HasSameContent reports whether other may be a state of the same version.
func (v *Version) HasSameContent(other *Version) bool {
	return v.Sequence == other.Sequence && v.IsDeleteMarker == other.IsDeleteMarker && v.Size == other.Size && v.ETag == other.ETag &&
		bytes.Equal(v.Checksum.Value, other.Checksum.Value)
}

// ComputeContentDigest returns a nonzero hash of the fields that HasSameContent compares, other than Sequence.
func (v *Version) ComputeContentDigest() uint64 {
	return xxh3.Hash(append(codec.Marshal([]any{v.IsDeleteMarker, v.Size, v.ETag}), v.Checksum.Value...)) | 1
}

// MatchesContentDigest reports whether digest is that of v. A zero digest matches any content.
func (v *Version) MatchesContentDigest(digest uint64) bool {
	return digest == 0 || digest == v.ComputeContentDigest()
}

// AdoptState takes from source what a client can change in an existing version, and reports whether that differed.
// A compliance retention that is active at nowUnixMilli is only extended.
func (a *Attributes) AdoptState(source *Attributes, nowUnixMilli int64) (isChanged bool) {
	lock := source.Lock
	if own := a.Lock.Retention; !own.AllowsChange(lock.Retention, nowUnixMilli, true) {
		lock.Retention = own
	}
	isChanged = a.Lock != lock || !slices.Equal(a.Tags, source.Tags) || a.IsPrivate != source.IsPrivate || a.IsPublic != source.IsPublic
	a.Lock, a.Tags, a.IsPrivate, a.IsPublic = lock, source.Tags, source.IsPrivate, source.IsPublic
	return isChanged
}
