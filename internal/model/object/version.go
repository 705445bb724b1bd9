package object

import (
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Limits of the S3 data model.
const (
	MaxKeyLength  = 1024
	MaxObjectSize = 5 << 40
	MaxPartCount  = 10000
	MinPartSize   = 5 << 20
	// MaxPageSize is the largest number of entries in a listing and of keys in a batched delete.
	MaxPageSize = 1000
)

// Sequence orders the versions and uploads of one shard by commit. It is never reused, and is above NullVersionID.
type Sequence uint64

// VersionID is the ID by which clients name a version: its Sequence, or NullVersionID. Zero means "not specified".
type VersionID uint64

// NullVersionID names the version that was written while versioning was not enabled.
const NullVersionID VersionID = 1

// ParseVersionID is the inverse of VersionID.String. It returns ErrInvalidArgument for any other text.
func ParseVersionID(text string) (VersionID, error) {
	if text == "null" {
		return NullVersionID, nil
	}
	number, _ := strconv.ParseUint(text, 16, 64)
	if VersionID(number).String() != text {
		return 0, ErrInvalidArgument.WithMessage("Version ID %q is invalid.", text)
	}
	return VersionID(number), nil
}

// String returns the ID as clients see it, which is empty for zero.
func (id VersionID) String() string {
	switch id {
	case 0:
		return ""
	case NullVersionID:
		return "null"
	}
	return fmt.Sprintf("%016x", uint64(id))
}

// UploadID names a multipart upload. The uploads of a key sort by ID in the order of their creation.
type UploadID [16]byte

// ParseUploadID is the inverse of UploadID.String. It returns ErrNoSuchUpload for any other text.
func ParseUploadID(text string) (UploadID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(UploadID{}) {
		return UploadID{}, ErrNoSuchUpload
	}
	return UploadID(decoded), nil
}

func (id UploadID) String() string { return hex.EncodeToString(id[:]) }

// Tag is one object tag.
type Tag = cluster.Tag

// Metadata holds the client's headers that are stored with a version.
type Metadata struct {
	ContentType        string `cbor:"1,keyasint,omitempty"`
	ContentEncoding    string `cbor:"2,keyasint,omitempty"`
	ContentDisposition string `cbor:"3,keyasint,omitempty"`
	ContentLanguage    string `cbor:"4,keyasint,omitempty"`
	CacheControl       string `cbor:"5,keyasint,omitempty"`
	Expires            string `cbor:"6,keyasint,omitempty"`
	// User maps lower-case names, without the x-amz-meta- prefix, to values.
	User map[string]string `cbor:"7,keyasint,omitempty"`
}

// Attributes are the properties of a version that the client chooses.
type Attributes struct {
	Metadata Metadata `cbor:"1,keyasint,omitempty"`
	Tags     []Tag    `cbor:"2,keyasint,omitempty"`
	Lock     Lock     `cbor:"3,keyasint,omitempty"`
	// IsPrivate excludes the version from the public access of its bucket.
	IsPrivate bool `cbor:"4,keyasint,omitempty"`
	// IsPublic lets everyone read the version while it is current, even in a private bucket. It excludes IsPrivate.
	IsPublic bool `cbor:"5,keyasint,omitempty"`
	// IsEncrypted means that the request or the bucket asked for encryption. All chunks are then sealed. It needs cluster.Version5.
	IsEncrypted  bool         `cbor:"231,keyasint,omitempty" since:"5"`
	StorageClass StorageClass `cbor:"201,keyasint,omitempty"`
}

// Summary holds the properties of a version that a listing shows.
type Summary struct {
	Sequence Sequence `cbor:"1,keyasint,omitempty"`
	Size     int64    `cbor:"2,keyasint,omitempty"`
	// ETag has no quotes.
	ETag              string `cbor:"3,keyasint,omitempty"`
	ModifiedUnixMilli int64  `cbor:"4,keyasint,omitempty"`
	// HasVersionID is false for a null version.
	HasVersionID   bool `cbor:"5,keyasint,omitempty"`
	IsDeleteMarker bool `cbor:"6,keyasint,omitempty"`
	// IsNoncurrent is false for the latest version of a key.
	IsNoncurrent bool     `cbor:"7,keyasint,omitempty"`
	Checksum     Checksum `cbor:"8,keyasint,omitempty"`
	// IsDateWeak means that an earlier version of the key may have had the same second. It needs cluster.Version4.
	IsDateWeak bool `cbor:"170,keyasint,omitempty"`
	// StorageClass repeats that of the version's Attributes. The shard sets it.
	StorageClass StorageClass `cbor:"200,keyasint,omitempty"`
}

// IsIdentifiedByDate reports whether a client that has seen the Last-Modified unixSecond has seen this version.
func (s *Summary) IsIdentifiedByDate(unixSecond int64) bool {
	return !s.IsDateWeak && unixSecond == s.ModifiedUnixMilli/1000
}

// GetVersionID returns the ID by which clients name the version.
func (s *Summary) GetVersionID() VersionID {
	if s.HasVersionID {
		return VersionID(s.Sequence)
	}
	return NullVersionID
}

// Version is one version of a key, or a delete marker. Its CBOR field numbers continue those of Summary.
type Version struct {
	Summary
	Attributes Attributes `cbor:"9,keyasint,omitempty"`
	// PartCount is zero unless the version was made by a multipart upload.
	PartCount int `cbor:"10,keyasint,omitempty"`
	// CompletedUnixMilli is zero unless ModifiedUnixMilli is the start of a slow or multipart upload.
	CompletedUnixMilli int64 `cbor:"30,keyasint,omitempty"`
}

// GetCommitUnixMilli returns the time at which the version became visible.
func (v *Version) GetCommitUnixMilli() int64 { return max(v.ModifiedUnixMilli, v.CompletedUnixMilli) }

// Upload is a multipart upload in progress.
type Upload struct {
	ID                 UploadID          `cbor:"1,keyasint,omitzero"`
	InitiatedUnixMilli int64             `cbor:"2,keyasint,omitempty"`
	ChecksumAlgorithm  ChecksumAlgorithm `cbor:"3,keyasint,omitempty"`
	// IsFullObjectChecksum is false for a composite checksum.
	IsFullObjectChecksum bool         `cbor:"4,keyasint,omitempty"`
	StorageClass         StorageClass `cbor:"200,keyasint,omitempty"`
}

// Part is one part of a multipart upload, or of the version that it made.
type Part struct {
	Number int   `cbor:"1,keyasint,omitempty"`
	Size   int64 `cbor:"2,keyasint,omitempty"`
	// ETag has no quotes. ETag and ModifiedUnixMilli are not kept after the upload is completed.
	ETag              string   `cbor:"3,keyasint,omitempty"`
	Checksum          Checksum `cbor:"4,keyasint,omitempty"`
	ModifiedUnixMilli int64    `cbor:"5,keyasint,omitempty"`
}
