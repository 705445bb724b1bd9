package adminapi

// Operations on quotas. The first of them on a bucket starts the count of its usage, and each waits until that is exact.
var (
	SetQuota = Operation[QuotaRequest, Usage]{PathPrefix + "bucket/quota"}
	GetUsage = Operation[UsageRequest, Usage]{PathPrefix + "bucket/usage"}
)

// QuotaRequest changes the limits that are not nil. Zero removes a limit.
type QuotaRequest struct {
	Bucket      string `json:"bucket"`
	BucketBytes *int64 `json:"bytes,omitempty"`
	PrefixBytes *int64 `json:"prefix_bytes,omitempty"`
}

// UsageRequest names a bucket and, unless Prefix is empty, one of its top-level prefixes.
type UsageRequest struct {
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix,omitempty"`
}

// Usage is what a bucket or a top-level prefix stores, and the bucket's limits.
type Usage struct {
	UsageRequest
	// Bytes is the sum of VersionBytes and PartBytes.
	Bytes            int64 `json:"bytes"`
	VersionCount     int64 `json:"versions"`
	VersionBytes     int64 `json:"version_bytes"`
	PartCount        int64 `json:"parts"`
	PartBytes        int64 `json:"part_bytes"`
	QuotaBytes       int64 `json:"quota_bytes,omitempty"`
	PrefixQuotaBytes int64 `json:"prefix_quota_bytes,omitempty"`
}
