package adminapi

// Bucket describes a bucket.
type Bucket struct {
	Name             string `json:"name"`
	PrefixDepth      int    `json:"prefix_depth"`
	CreatedUnixMilli int64  `json:"created_unix_milli"`
	// PublicAccess describes each kind of access that needs no key.
	PublicAccess     []string `json:"public_access,omitempty"`
	QuotaBytes       int64    `json:"quota_bytes,omitempty"`
	PrefixQuotaBytes int64    `json:"prefix_quota_bytes,omitempty"`
	// Usage is set only in listings and in the status.
	Usage *BucketUsage `json:"usage,omitempty"`
}

// DeleteBucketRequest is the argument of DeleteBucket.
type DeleteBucketRequest struct {
	Name string `json:"name"`
}

// Key describes an access key. Only the response of CreateKey has SecretKey and Notices.
type Key struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key,omitempty"`
	Name      string `json:"name"`
	// Buckets and Prefixes limit the key's scope unless they are empty.
	Buckets              []string `json:"buckets,omitempty"`
	Prefixes             []string `json:"prefixes,omitempty"`
	IsReadOnly           bool     `json:"read_only"`
	IsDeleteDenied       bool     `json:"no_delete"`
	CanPublish           bool     `json:"publish"`
	CanReplicate         bool     `json:"replicate,omitempty"`
	CanConfigure         bool     `json:"configure"`
	AllowsAmbiguousSigV2 bool     `json:"ambiguous_sigv2"`
	CreatedUnixMilli     int64    `json:"created_unix_milli"`
	ExpiresUnixMilli     int64    `json:"expires_unix_milli,omitempty"`
	// Policy, unless empty, narrows the rights that the other fields give.
	Policy string `json:"policy,omitempty"`
	// The users of OIDCIssuer can exchange an ID token for OIDCAudience for a session of the key.
	OIDCIssuer   string `json:"oidc_issuer,omitempty"`
	OIDCAudience string `json:"oidc_audience,omitempty"`
	// Notices name the parts of the scope that may be mistakes.
	Notices []string `json:"notices,omitempty"`
}

// RevokeRequest is the argument of RevokeKey.
type RevokeRequest struct {
	AccessKey string `json:"access_key"`
}

// RevokeResult is the result of RevokeKey.
type RevokeResult struct {
	// UnconfirmedNodes accept the key until they receive the current map.
	UnconfirmedNodes []string `json:"unconfirmed_nodes"`
}

// Settings mirrors cluster.Settings. A response has every field; UpdateSettings changes those that are not nil.
type Settings struct {
	RepairBytesPerSecond *int64 `json:"repair_bytes_per_second,omitempty"`
	ScrubBytesPerSecond  *int64 `json:"scrub_bytes_per_second,omitempty"`
	// ErasureCode is "auto" or K+M.
	ErasureCode           *string `json:"erasure_code,omitempty"`
	ScrubPeriodMillis     *int64  `json:"scrub_period_millis,omitempty"`
	ReplaceAfterMillis    *int64  `json:"replace_after_millis,omitempty"`
	SkipAbsentAfterMillis *int64  `json:"skip_absent_after_millis,omitempty"`
	IsRebalancePaused     *bool   `json:"pause_rebalance,omitempty"`
	IsUpgradeHeld         *bool   `json:"hold_upgrade,omitempty"`
	MaxFeedBytes          *int64  `json:"feed_limit_bytes,omitempty"`
	// AutoSplit is "on", "off", or the number of storage nodes from which it is on.
	AutoSplit *string `json:"auto_split,omitempty"`
}
