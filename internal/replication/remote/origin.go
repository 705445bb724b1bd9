package remote

import (
	"encoding/base64"
	"net/http"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
)

const (
	userMetadataPrefix = "X-Amz-Meta-"
	// originHeader has what an object in another store cannot show of its version: an origin in CBOR and base64.
	originHeader = userMetadataPrefix + "Kavrel-Version"
)

// origin is the content of originHeader.
type origin struct {
	object.Version
	// Stamp is that of the state in which the object was written.
	Stamp uint64 `cbor:"215,keyasint,omitempty"`
	// IsLate means that the object was written after that of a newer version.
	IsLate bool `cbor:"216,keyasint,omitempty"`
	// SourceHash is a hash of the global ID of the bucket that has assigned Stamp.
	SourceHash uint64 `cbor:"217,keyasint,omitempty"`
}

// newOrigin omits a public ACL, which an import must not restore from an old copy, and what changes without an event.
func newOrigin(version *destination.Version, sourceID string, isLate bool) origin {
	own := &version.Attributes
	o := origin{object.Version{Summary: version.Summary, CompletedUnixMilli: version.CompletedUnixMilli}, version.Stamp, isLate, xxh3.HashString(sourceID)}
	o.IsNoncurrent, o.Attributes = false, object.Attributes{Lock: own.Lock, IsPrivate: own.IsPrivate, IsEncrypted: own.IsEncrypted, StorageClass: own.StorageClass}
	return o
}

func (o origin) encode() string { return base64.RawURLEncoding.EncodeToString(codec.Marshal(&o)) }

// isOutdated reports whether version has a later lock or ACL, which no store can change in the metadata of an object.
func (o origin) isOutdated(version *destination.Version) bool {
	return o.Stamp <= version.Stamp && (o.Attributes.Lock != version.Attributes.Lock || o.Attributes.IsPrivate != version.Attributes.IsPrivate)
}

// parseOrigin returns zero unless header has a result of encode. Stamps of different sources are not comparable, so that of
// an earlier source than sourceID becomes zero.
func parseOrigin(header http.Header, sourceID string) (o origin) {
	encoded, err := base64.RawURLEncoding.DecodeString(header.Get(originHeader))
	if err != nil || codec.Unmarshal(encoded, &o) != nil || o.IsDeleteMarker {
		return origin{}
	}
	if o.SourceHash != xxh3.HashString(sourceID) {
		o.Stamp = 0
	}
	o.PartCount, o.Attributes.IsPublic = 0, false
	return o
}
