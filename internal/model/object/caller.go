package object

import (
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// ErrInvalidAccessKeyID refuses a request whose access key is unknown, revoked or expired.
var ErrInvalidAccessKeyID = &Error{"InvalidAccessKeyId", http.StatusForbidden, "The access key does not exist or has expired."}

// Caller is the access key of a request, which a shard's leader or the control group checks again: the request may have been open since
// before the key ended, or its gateway may have missed the revocation. It is zero for the root key, and for a request
// without a key.
type Caller struct {
	AccessKeyID string `cbor:"1,keyasint,omitempty"`
	// MapVersion is that of a map which has the key.
	MapVersion       uint64 `cbor:"2,keyasint,omitempty"`
	ExpiresUnixMilli int64  `cbor:"3,keyasint,omitempty"`
}

// IsRevoked reports whether clusterMap, which may be nil, is as new as the caller's and lacks the key. That includes a
// map of another history, which may never have had it.
func (c Caller) IsRevoked(clusterMap *cluster.Map) bool {
	return c.AccessKeyID != "" && clusterMap != nil && clusterMap.Version >= c.MapVersion && clusterMap.AccessKeys[c.AccessKeyID] == nil
}

// HasEnded reports whether the key is revoked, or has expired at nowUnixMilli.
func (c Caller) HasEnded(clusterMap *cluster.Map, nowUnixMilli int64) bool {
	return c.IsRevoked(clusterMap) || c.ExpiresUnixMilli != 0 && nowUnixMilli >= c.ExpiresUnixMilli
}

// BucketRequest is the S3 request that creates, changes or deletes a bucket. A nil one is the cluster's or its operator's own.
type BucketRequest struct {
	// Call is nil unless the client identified its call. A duplicate gets the outcome of the first attempt.
	Call   *Call
	Caller Caller
	// Authorizer, unless nil, decides a deletion again under each record of the bucket at which that may begin.
	Authorizer Authorizer
}

// GetCall accepts a nil r.
func (r *BucketRequest) GetCall() *Call {
	if r == nil {
		return nil
	}
	return r.Call
}

// GetCaller accepts a nil r.
func (r *BucketRequest) GetCaller() Caller {
	if r == nil {
		return Caller{}
	}
	return r.Caller
}

// Reauthorize returns the refusal of r, which may be nil, under bucket.
func (r *BucketRequest) Reauthorize(bucket *cluster.Bucket) error {
	if r == nil || r.Authorizer == nil {
		return nil
	}
	return r.Authorizer.Reauthorize(bucket)
}
