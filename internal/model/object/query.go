package object

import (
	"encoding/base64"
	"fmt"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// MaxExtentsPerResult is the largest number of extents in one QueryResult.
const MaxExtentsPerResult = 256

// Query reads a shard's state. Exactly one of the operations, the pointer fields, is set.
type Query struct {
	Bucket cluster.BucketID `cbor:"1,keyasint,omitempty"`
	// BucketRevision, unless zero, is that of the record which authorized the read. See ErrStaleBucket.
	BucketRevision uint64 `cbor:"20,keyasint,omitempty"`
	// Caller is checked by the leader.
	Caller Caller `cbor:"21,keyasint,omitzero"`
	// IncludesBucketState asks for QueryResult.Bucket along with a List.
	IncludesBucketState bool `cbor:"22,keyasint,omitempty"`
	// Key is the object key of Get and Parts.
	Key string `cbor:"2,keyasint,omitempty"`
	// Position is as in Command.
	Position uint64 `cbor:"245,keyasint,omitempty"`

	Get     *GetQuery     `cbor:"3,keyasint,omitzero"`
	Extents *ExtentsQuery `cbor:"4,keyasint,omitzero"`
	List    *ListQuery    `cbor:"5,keyasint,omitzero"`
	Parts   *PartsQuery   `cbor:"6,keyasint,omitzero"`
	// Usage is sent only for a bucket with a cluster.Quota, which the sender's map has only at cluster.Version5.
	Usage *UsageQuery `cbor:"231,keyasint,omitzero" since:"5"`
	// ChunkOwner asks what refers to a chunk. The result has ChunkOwner, or ErrNoSuchKey for an unknown chunk.
	ChunkOwner *chunk.ID `cbor:"7,keyasint,omitzero"`
	// ChunkStripe asks where a chunk is. The result has Stripe unless the chunk has copies, or ErrContentCollected.
	ChunkStripe *chunk.ID  `cbor:"200,keyasint,omitzero"`
	Feed        *FeedQuery `cbor:"215,keyasint,omitzero" since:"5"`
	// ReadsCompleteTime, in place of an operation, asks for QueryResult.CompleteTime.
	ReadsCompleteTime bool         `cbor:"222,keyasint,omitempty" since:"5"`
	Hidden            *HiddenQuery `cbor:"223,keyasint,omitzero" since:"5"`
	// Transfer asks for the longest pending attempt of Key with that ID, in QueryResult.Transfer.
	Transfer *TransferID `cbor:"224,keyasint,omitzero" since:"5"`
	// CallID asks whether a call with that CallKey.ID has taken effect, in QueryResult.HasCallEffect.
	CallID *[16]byte `cbor:"115,keyasint,omitzero" since:"5"`
}

// GetQuery reads a version and the first extents of the selected bytes. The result has Version, Offset, Length,
// Extents and Pin. It also has Version along with the error for a delete marker (ErrNoSuchKey, or
// ErrMethodNotAllowed if VersionID named it), an unsatisfiable Range (ErrInvalidRange) or PartNumber (ErrInvalidPart).
type GetQuery struct {
	// VersionID is zero for the current version.
	VersionID VersionID `cbor:"1,keyasint,omitempty"`
	// Range is nil for the whole object.
	Range *Range `cbor:"2,keyasint,omitzero"`
	// PartNumber, if above zero, replaces Range. The parts of a version are numbered from 1 without gaps.
	PartNumber int `cbor:"3,keyasint,omitempty"`
	// IsHead omits the extents.
	IsHead bool `cbor:"4,keyasint,omitempty"`
	// IncludesUpdates asks for QueryResult.Updates.
	IncludesUpdates bool `cbor:"225,keyasint,omitempty" since:"5"`
}

// Pin names the immutable content of a version, which stays readable for some epochs after the version is removed.
type Pin struct {
	ContentID   uint64 `cbor:"1,keyasint,omitempty"`
	IsMultipart bool   `cbor:"2,keyasint,omitempty"`
	// RequestID is that of the command which committed the content. ContentID derives from a log index, which other
	// content can reuse after a forced membership change has discarded the end of the log.
	RequestID RequestID `cbor:"3,keyasint,omitzero"`
}

// ExtentsQuery continues a GetQuery whose extents ended before the selected bytes did.
// The result has at least one of Extents, or ErrContentCollected.
type ExtentsQuery struct {
	Pin    Pin   `cbor:"1,keyasint,omitempty"`
	Offset int64 `cbor:"2,keyasint,omitempty"`
	Length int64 `cbor:"3,keyasint,omitempty"`
}

// Extent is a chunk and the offset of its first byte in the object.
type Extent struct {
	_         struct{} `cbor:",toarray"`
	Offset    int64
	Reference chunk.Reference
	// Location is zero, and is not encoded, for a chunk with copies.
	Location chunk.Location `codec:"optional"`
}

// MarshalCBOR implements cbor.Marshaler.
func (e Extent) MarshalCBOR() ([]byte, error) { return codec.Marshal(&e), nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (e *Extent) UnmarshalCBOR(data []byte) error { return codec.UnmarshalByPlan(data, e) }

// GetWindow returns the blocks of e that cover the object's bytes from start, which is in e, to end.
func (e Extent) GetWindow(start, end int64) chunk.Window {
	window := chunk.NewWindow(e.Reference, int(start-e.Offset), int(min(end, e.GetEnd())-e.Offset))
	window.Location = e.Location
	return window
}

// GetFirstWindow returns the blocks that a download of r, which has extents, reads first.
func (r *QueryResult) GetFirstWindow() chunk.Window {
	window := r.Extents[0].GetWindow(r.Offset, r.Offset+r.Length)
	window.LimitFirstRead()
	return window
}

// GetEnd returns the offset that follows the extent's last byte.
func (e Extent) GetEnd() int64 { return e.Offset + int64(e.Reference.GetContentSize()) }

// ListKind selects what a ListQuery lists.
type ListKind uint8

// List kinds.
const (
	// ListObjects lists current versions other than delete markers.
	ListObjects ListKind = iota
	// ListVersions lists all versions and delete markers, newest first within a key.
	ListVersions
	// ListUploads lists multipart uploads in progress, oldest first within a key.
	ListUploads
)

// ListQuery lists a shard's part of a bucket in byte order of the keys. The result has Entries and IsTruncated.
//
// A truncated page has at least one entry and is complete up to and including its last entry. A page that is not
// truncated is complete to the end. The next page starts at the last entry's GetMarker.
type ListQuery struct {
	Kind      ListKind `cbor:"1,keyasint,omitempty"`
	Prefix    string   `cbor:"2,keyasint,omitempty"`
	Delimiter string   `cbor:"3,keyasint,omitempty"`
	After     Marker   `cbor:"4,keyasint,omitempty"`
	// Limit is clamped to the range from 1 to MaxPageSize.
	Limit int `cbor:"5,keyasint,omitempty"`
	// OmitsPrivate lists as if the versions with Attributes.IsPrivate did not exist.
	OmitsPrivate bool `cbor:"30,keyasint,omitempty"`
}

// Marker is a position in a listing. Only the keys and common prefixes above Key follow it and, if VersionID or
// UploadID is set, the later versions or uploads of Key itself.
type Marker struct {
	Key       string    `cbor:"1,keyasint,omitempty"`
	VersionID VersionID `cbor:"2,keyasint,omitempty"`
	UploadID  UploadID  `cbor:"3,keyasint,omitzero"`
}

// Encode returns the marker as opaque text, which is empty for zero.
func (m Marker) Encode() string {
	if m == (Marker{}) {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(codec.Marshal(&m))
}

// ParseMarker is the inverse of Marker.Encode.
func ParseMarker(text string) (marker Marker, err error) {
	if encoded, err := base64.RawURLEncoding.DecodeString(text); err != nil || text != "" && codec.Unmarshal(encoded, &marker) != nil {
		return Marker{}, fmt.Errorf("marker %.100q is invalid", text)
	}
	return marker, nil
}

// ListEntry is a version, an upload or a common prefix. Only a common prefix can occur in more than one shard.
type ListEntry struct {
	Key      string `cbor:"1,keyasint,omitempty"`
	IsPrefix bool   `cbor:"2,keyasint,omitempty"`
	// Version is set by ListObjects and ListVersions, and Upload by ListUploads.
	Version Summary `cbor:"3,keyasint,omitempty"`
	Upload  *Upload `cbor:"4,keyasint,omitempty"`
}

// GetMarker returns the position that follows the entry. ListObjects uses only its Key. A null version is named by
// its sequence too, which locates the position even after that version is deleted or replaced.
func (e *ListEntry) GetMarker() Marker {
	switch {
	case e.IsPrefix:
		return Marker{Key: e.Key}
	case e.Upload != nil:
		return Marker{Key: e.Key, UploadID: e.Upload.ID}
	}
	return Marker{Key: e.Key, VersionID: VersionID(e.Version.Sequence)}
}

// PartsQuery lists the parts of an upload in progress or, if UploadID is zero, of a version.
// The result has Parts, IsTruncated, and Upload or Version.
type PartsQuery struct {
	UploadID UploadID `cbor:"1,keyasint,omitzero"`
	// VersionID is zero for the current version.
	VersionID   VersionID `cbor:"2,keyasint,omitempty"`
	AfterNumber int       `cbor:"3,keyasint,omitempty"`
	// Limit is clamped to the range from 0 to MaxPageSize.
	Limit int `cbor:"4,keyasint,omitempty"`
	// IncludesAttributes asks for an upload's attributes, in QueryResult.Version.
	IncludesAttributes bool `cbor:"30,keyasint,omitempty"`
}

// ChunkOwner names what refers to a chunk. Sequence and UploadID are both zero if the chunk belongs to a pending
// attempt or awaits collection.
type ChunkOwner struct {
	Bucket    cluster.BucketID `cbor:"1,keyasint,omitempty"`
	Key       string           `cbor:"2,keyasint,omitempty"`
	Sequence  Sequence         `cbor:"3,keyasint,omitempty"`
	VersionID VersionID        `cbor:"4,keyasint,omitempty"`
	UploadID  UploadID         `cbor:"5,keyasint,omitzero"`
}

// QueryResult is the outcome of a Query. Each operation documents the fields that it sets.
type QueryResult struct {
	Error   *Error   `cbor:"1,keyasint,omitempty"`
	Version *Version `cbor:"2,keyasint,omitempty"`
	// Offset and Length are the selected bytes.
	Offset int64 `cbor:"3,keyasint,omitempty"`
	Length int64 `cbor:"4,keyasint,omitempty"`
	// Extents are consecutive, and the first contains the first selected byte.
	Extents []Extent `cbor:"5,keyasint,omitempty"`
	// Pin is set whenever Extents may end before the selected bytes do.
	Pin         Pin         `cbor:"6,keyasint,omitempty"`
	Entries     []ListEntry `cbor:"7,keyasint,omitempty"`
	IsTruncated bool        `cbor:"8,keyasint,omitempty"`
	Upload      *Upload     `cbor:"9,keyasint,omitempty"`
	Parts       []Part      `cbor:"10,keyasint,omitempty"`
	ChunkOwner  *ChunkOwner `cbor:"11,keyasint,omitempty"`
	Stripe      *Stripe     `cbor:"200,keyasint,omitzero"`
	// IsBucketSealed means that the result is valid only if a current map still has the bucket's ID.
	// Otherwise its name may belong to a new bucket, whose objects the query did not see.
	IsBucketSealed bool `cbor:"12,keyasint,omitempty"`
	// Bucket is the newest state that the shard has applied.
	Bucket *BucketState `cbor:"30,keyasint,omitempty"`
	// The following fields answer only a query of cluster.Version5, so they need no since tag.
	FeedQueues        []FeedQueue        `cbor:"215,keyasint,omitempty"`
	Usage             *UsageResult       `cbor:"231,keyasint,omitzero"`
	ReplicationStatus ReplicationStatus  `cbor:"216,keyasint,omitempty"`
	CompleteTime      CompleteTime       `cbor:"222,keyasint,omitzero"`
	HiddenBuckets     []cluster.BucketID `cbor:"223,keyasint,omitempty"`
	Transfer          *Transfer          `cbor:"224,keyasint,omitzero"`
	Updates           *UpdateTerms       `cbor:"225,keyasint,omitzero"`
	// HasCallEffect answers only a query of cluster.Version5, so it needs no since tag.
	HasCallEffect bool `cbor:"115,keyasint,omitempty"`
}

// FindNewestVersioning returns the mode of the highest revision among those of states that have one. A state may be nil.
func FindNewestVersioning(states []*BucketState) cluster.Versioning {
	var newest BucketState
	for _, state := range states {
		if state != nil && state.Versioning != cluster.VersioningOff && state.Revision > newest.Revision {
			newest = *state
		}
	}
	return newest.Versioning
}
