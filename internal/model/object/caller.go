package object

import (
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// ErrInvalidAccessKeyID refuses a request whose access key is unknown, revoked or expired.
var ErrInvalidAccessKeyID = &Error{"InvalidAccessKeyId", http.StatusForbidden, "The access key does not exist or has expired."}

// ErrExpiryUnknown refuses a request whose signature, key or right has ended only by clocks that may be a minority.
var ErrExpiryUnknown = ErrServiceUnavailable.WithMessage("The clocks of the nodes disagree on whether the request is still valid, and none has a majority.")

// ErrStaleAccessKey refuses a request whose key was checked only in maps that precede a revocation.
var ErrStaleAccessKey = newRefusal("StaleAccessKey", "An access key has been revoked, and the nodes that serve the request do not know yet which.")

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

// GetKeyMapVersion returns the version of the newest map that is known to have the key, or zero for a zero c.
// The key must not be revoked in clusterMap, which may be nil.
func (c Caller) GetKeyMapVersion(clusterMap *cluster.Map) uint64 {
	if c.AccessKeyID == "" || clusterMap == nil {
		return c.MapVersion
	}
	return max(c.MapVersion, clusterMap.Version)
}

// HasEnded reports whether the key is revoked, or has expired at nowUnixMilli.
func (c Caller) HasEnded(clusterMap *cluster.Map, nowUnixMilli int64) bool {
	return c.IsRevoked(clusterMap) || c.ExpiresUnixMilli != 0 && nowUnixMilli >= c.ExpiresUnixMilli
}

// Check returns ErrInvalidAccessKeyID if the key has ended at every time of now, and ErrExpiryUnknown if only at some.
func (c Caller) Check(clusterMap *cluster.Map, now cluster.TimeInterval) *Error {
	switch {
	case c.HasEnded(clusterMap, now.Earliest.UnixMilli()):
		return ErrInvalidAccessKeyID
	case c.HasEnded(clusterMap, now.Latest.UnixMilli()):
		return ErrExpiryUnknown
	}
	return nil
}

// BucketRequest is the S3 request that creates, changes or deletes a bucket. A nil one is the cluster's or its operator's own.
type BucketRequest struct {
	// Call is nil unless the client identified its call. A duplicate gets the outcome of the first attempt.
	Call   *Call
	Caller Caller
	// Authorizer, unless nil, decides a deletion again under each record of the bucket at which that may begin.
	Authorizer Authorizer
	// ObjectKey, unless empty, is the key for whose write an update is made. That update succeeds once the key's shard has it.
	ObjectKey string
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
