package siteapi

import (
	"slices"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/object"
)

// maxVersionBytes is far above what the headers and tags of an S3 request can produce.
const maxVersionBytes = 64 << 10

// Version is the state of a version or delete marker at the source.
type Version struct {
	Key string `cbor:"222,keyasint,omitempty"`
	object.Version
	// Parts have the number, size and checksum of each part. They are nil in a comparison.
	Parts               []object.Part `cbor:"223,keyasint,omitempty"`
	NoncurrentUnixMilli int64         `cbor:"224,keyasint,omitempty"`
	// Stamp orders the states and the deletion of one version, also across leader changes and recoveries.
	// Equal stamps imply equal states.
	Stamp uint64 `cbor:"225,keyasint,omitempty"`
	// IsNew means that the destination is unlikely to have the content, which should therefore accompany the first request.
	IsNew   bool               `cbor:"226,keyasint,omitempty"`
	Updates object.UpdateTerms `cbor:"227,keyasint,omitzero"`
	// SettingsRevision is a cluster.Bucket.Revision of the source that covers each setting which has preceded this state.
	SettingsRevision uint64 `cbor:"228,keyasint,omitempty"`
	// Deleted is set only in Request.Delete.
	Deleted object.DeletedState `cbor:"229,keyasint,omitzero"`
}

// validate refuses a version that no client could have written, and that later reads might fail on.
func (v *Version) validate() error {
	hasInvalidChecksum := func(part object.Part) bool { return part.Checksum.Algorithm != 0 && !part.Checksum.IsValid() }
	encoded := codec.Marshal(&v.Version)
	var reason string
	switch {
	case !utf8.ValidString(v.Key):
		reason = "a key that is not UTF-8"
	case v.Size < 0 || v.Size > object.MaxObjectSize || v.IsDeleteMarker && (v.Size != 0 || v.PartCount != 0):
		reason = "an invalid size"
	case v.PartCount != len(v.Parts) || v.PartCount > object.MaxPartCount:
		reason = "an invalid part count"
	case v.Checksum.Algorithm != 0 && !slices.Contains(object.ListChecksumAlgorithms(), v.Checksum.Algorithm) || slices.ContainsFunc(v.Parts, hasInvalidChecksum):
		reason = "an invalid checksum"
	case v.Attributes.StorageClass != object.ClassStandard && v.Attributes.StorageClass != object.ClassCoded:
		reason = "an unknown storage class"
	case len(encoded) > maxVersionBytes || codec.Unmarshal(encoded, &object.Version{}) != nil:
		reason = "metadata that is too large or not UTF-8"
	default:
		return nil
	}
	return object.ErrInvalidArgument.WithMessage("The version has %s.", reason)
}
