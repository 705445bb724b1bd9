package object

import (
	"net/http"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// ErrInvalidAccessKeyID refuses a request whose access key is unknown, revoked or expired.
var ErrInvalidAccessKeyID = &Error{"InvalidAccessKeyId", http.StatusForbidden, "The access key does not exist or has expired."}

// Caller is the access key of a request, which a shard's leader checks again: the request may have been open since
// before the key ended, or its gateway may have missed the revocation. It is zero for the root key, for a request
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
