package object

import (
	"net/http"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// ErrQuotaExceeded refuses an upload that does not fit into a quota.
var ErrQuotaExceeded = &Error{"QuotaExceeded", http.StatusForbidden, "The upload does not fit into the quota."}

// GetTopLevelPrefix returns key up to and including its first slash, or "" if it has none.
func GetTopLevelPrefix(key string) string { return key[:strings.IndexByte(key, '/')+1] }

// Usage is what a bucket or a top-level prefix stores: versions other than delete markers, and parts of unfinished uploads.
type Usage struct {
	VersionCount int64 `cbor:"1,keyasint,omitempty"`
	VersionBytes int64 `cbor:"2,keyasint,omitempty"`
	PartCount    int64 `cbor:"3,keyasint,omitempty"`
	PartBytes    int64 `cbor:"4,keyasint,omitempty"`
}

// Add returns the sum of u and other.
func (u Usage) Add(other Usage) Usage {
	return Usage{u.VersionCount + other.VersionCount, u.VersionBytes + other.VersionBytes, u.PartCount + other.PartCount, u.PartBytes + other.PartBytes}
}

// GetBytes returns the size that a quota limits.
func (u Usage) GetBytes() int64 { return u.VersionBytes + u.PartBytes }

// UsageQuery reads the usage of a bucket whose cluster.Quota has IsCounted. The result has Usage.
type UsageQuery struct {
	// Prefix is a top-level prefix, or empty for the whole bucket.
	Prefix string `cbor:"1,keyasint,omitempty"`
	// MayScan lets a shard that is still counting sum a bounded number of rows instead.
	MayScan bool `cbor:"2,keyasint,omitempty"`
}

// UsageResult answers a UsageQuery.
type UsageResult struct {
	Usage Usage `cbor:"1,keyasint,omitzero"`
	// IsPartial means that Usage is only a lower bound, because a shard is still counting what preceded the bucket's IsCounted, or a split.
	IsPartial bool `cbor:"2,keyasint,omitempty"`
}

// CountPrefixes adds a bounded number of a bucket's uncounted versions or uploads to the usage of their prefixes.
type CountPrefixes struct {
	Bucket cluster.BucketID `cbor:"1,keyasint,omitempty"`
}
