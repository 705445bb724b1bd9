package object

import "github.com/kavrel/kavrel/internal/model/chunk"

// AdvanceEpoch opens the epoch after From and closes the oldest open one. It has no effect unless From is current.
type AdvanceEpoch struct {
	From chunk.Epoch `cbor:"1,keyasint,omitempty"`
}

// CollectGarbage removes a bounded number of the chunk references whose retention has ended.
type CollectGarbage struct{}

// CountUsage adds a bounded number of uncounted versions to the usage of their buckets.
type CountUsage struct{}

// ExpireAttempts releases those of Attempts that are still idle.
type ExpireAttempts struct {
	Attempts []AttemptID `cbor:"1,keyasint,omitempty"`
}

// Expire applies lifecycle decisions for one bucket. It has no effect if the shard knows a newer revision of
// the bucket, and it skips each version or upload that has changed since the decision.
type Expire struct {
	Versions []ExpiredVersion `cbor:"1,keyasint,omitempty"`
	Uploads  []ExpiredUpload  `cbor:"2,keyasint,omitempty"`
}

// ExpiredVersion names the exact state of a version that a lifecycle rule selected.
type ExpiredVersion struct {
	Key      string   `cbor:"1,keyasint,omitempty"`
	Sequence Sequence `cbor:"2,keyasint,omitempty"`
	// Revision counts the changes of the version's tags, lock and currency.
	Revision uint32 `cbor:"3,keyasint,omitempty"`
	// KeptNoncurrentCount is the number of newer noncurrent versions that the key must have.
	KeptNoncurrentCount int `cbor:"30,keyasint,omitempty"`
}

// ExpiredUpload names an abandoned multipart upload and the epoch of its latest part.
type ExpiredUpload struct {
	Key       string      `cbor:"1,keyasint,omitempty"`
	ID        UploadID    `cbor:"2,keyasint,omitzero"`
	LastEpoch chunk.Epoch `cbor:"3,keyasint,omitempty"`
}
