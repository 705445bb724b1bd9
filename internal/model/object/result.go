package object

import "github.com/kavrel/kavrel/internal/model/cluster"

// Result is the outcome of a Command. Each operation documents the fields that it sets.
type Result struct {
	// Error is nil on success. A command that failed changed no version and no upload.
	Error *Error `cbor:"1,keyasint,omitempty"`
	// VersionID is zero if the response must not carry a version ID.
	VersionID VersionID `cbor:"2,keyasint,omitempty"`
	// ModifiedUnixMilli is the time of the commit, even if the version is dated earlier.
	ModifiedUnixMilli int64          `cbor:"3,keyasint,omitempty"`
	ETag              string         `cbor:"4,keyasint,omitempty"`
	Checksum          Checksum       `cbor:"5,keyasint,omitempty"`
	Size              int64          `cbor:"6,keyasint,omitempty"`
	Attempt           AttemptID      `cbor:"7,keyasint,omitempty"`
	Upload            *Upload        `cbor:"8,keyasint,omitempty"`
	Deleted           []DeleteResult `cbor:"9,keyasint,omitempty"`
	// OmittedCount is the Delete.OmittedCount of the command that executed. A leader that is short of space raises it.
	// Like that field, it has no since tag.
	OmittedCount int `cbor:"186,keyasint,omitempty"`
	// Range is the shard.SplitState.Range with which a Delete executed. The retry of a call may find the result after another split.
	Range cluster.PositionRange `cbor:"245,keyasint,omitzero"`
	// IsRepeated means that an earlier command had this result, and that the chunks of this one were not referenced.
	IsRepeated bool `cbor:"10,keyasint,omitempty"`
	// IsFromOtherAttempt adds to IsRepeated that the earlier command was no proposal of the same request.
	IsFromOtherAttempt bool `cbor:"21,keyasint,omitempty"`
	// IsEquivalent adds to IsFromOtherAttempt that the command, as a new call, would have changed nothing and got this result.
	// It is set only for a call with a shared ID.
	IsEquivalent bool `cbor:"110,keyasint,omitempty" since:"4"`
	// SourceVersionID is that of the Command which had this result.
	SourceVersionID VersionID `cbor:"116,keyasint,omitempty" since:"5"`
	// IsEncrypted is that of the version which a CompleteUpload has made.
	IsEncrypted bool `cbor:"231,keyasint,omitempty" since:"5"`
	// Undeleted answers only a command of cluster.Version5, so it needs no since tag.
	Undeleted *UndeleteResult `cbor:"222,keyasint,omitzero"`
	// CallExpiryGeneration is the Call.ExpiryGeneration that a RenewCall grants.
	CallExpiryGeneration uint64 `cbor:"20,keyasint,omitempty"`
	// expiries is not encoded, since only the leader that has proposed the Expire reads it.
	expiries []Expiry
}

// DeleteResult is the outcome for one DeleteItem.
type DeleteResult struct {
	Error *Error `cbor:"1,keyasint,omitempty"`
	// VersionID is that of the new delete marker, or the one that the item named.
	VersionID VersionID `cbor:"2,keyasint,omitempty"`
	// IsDeleteMarker means that a delete marker was created or removed.
	IsDeleteMarker bool `cbor:"3,keyasint,omitempty"`
}

// Expiry is a version or an upload that an Expire has removed, or has hidden behind a delete marker.
type Expiry struct {
	Key       string
	VersionID VersionID
	IsUpload  bool
}

// AddExpiry appends to the result of ListExpiries.
func (r *Result) AddExpiry(expiry Expiry) { r.expiries = append(r.expiries, expiry) }

// ListExpiries returns the effects of an Expire.
func (r *Result) ListExpiries() []Expiry { return r.expiries }
