package cluster

// BucketID identifies one bucket. It is never reused, so a recreated bucket starts empty.
type BucketID uint64

// Bucket is a bucket's identity and configuration.
type Bucket struct {
	ID   BucketID `cbor:"1,keyasint,omitempty"`
	Name string   `cbor:"2,keyasint,omitempty"`
	// PrefixDepth is the number of leading path segments that select a key's shards. It is immutable.
	PrefixDepth      int   `cbor:"3,keyasint,omitempty"`
	CreatedUnixMilli int64 `cbor:"4,keyasint,omitempty"`
	// Revision increases with each change of the bucket's record.
	Revision uint64 `cbor:"5,keyasint,omitempty"`
}

// AccessKey is an S3 credential and its scope.
type AccessKey struct {
	ID     string `cbor:"1,keyasint,omitempty"`
	Secret string `cbor:"2,keyasint,omitempty"`
	Name   string `cbor:"3,keyasint,omitempty"`
	// Buckets limits the key to these bucket names. Empty means all buckets.
	Buckets []string `cbor:"4,keyasint,omitempty"`
	// Prefixes limits the key to object keys with one of these prefixes. Empty means all object keys.
	Prefixes         []string `cbor:"5,keyasint,omitempty"`
	IsReadOnly       bool     `cbor:"6,keyasint,omitempty"`
	CreatedUnixMilli int64    `cbor:"7,keyasint,omitempty"`
	// ExpiresUnixMilli is zero for a key that does not expire.
	ExpiresUnixMilli int64 `cbor:"8,keyasint,omitempty"`
}
