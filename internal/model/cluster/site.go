package cluster

import (
	"cmp"
	"fmt"
)

const (
	// DefaultUndeleteDays is the period for which a replica keeps a version after its source has deleted it.
	DefaultUndeleteDays = 30
	// MaxSourceTerm bounds the Bucket.Term that a bucket adopts from another site.
	MaxSourceTerm = 2048
	// TermsPerApproval is how far one approval lets a source raise the Bucket.Term of its replica.
	TermsPerApproval = 64
	// TermsPerPromotion leaves room for the sequences of a source that have outgrown its term unknown to its replica,
	// as those of a shard do with each 2,048 membership generations.
	TermsPerPromotion = 4
)

// Remote is an S3 endpoint and an access key for it. Only the operator defines one.
type Remote struct {
	Name        string `cbor:"1,keyasint,omitempty"`
	Endpoint    string `cbor:"2,keyasint,omitempty"`
	AccessKeyID string `cbor:"3,keyasint,omitempty"`
	Secret      string `cbor:"4,keyasint,omitempty"`
	// Region is empty if the remote is asked for it.
	Region string `cbor:"5,keyasint,omitempty"`
	// CACertificates, unless empty, replace the system's roots. They are in PEM.
	CACertificates string `cbor:"6,keyasint,omitempty"`
	// IsKavrel means that the remote has answered the replication protocol.
	IsKavrel bool `cbor:"7,keyasint,omitempty"`
}

// Replica makes a bucket read-only for clients, and suspends the expiry of its versions.
type Replica struct {
	// Source is the GetGlobalID of the only bucket that may write to this one. It is empty if none may.
	Source string `cbor:"1,keyasint,omitempty"`
	// Approval is random, above zero, and new in each approval of a source. Stamps are comparable only within one.
	Approval uint32 `cbor:"2,keyasint,omitempty"`
	// SettingsRevision is the source's Revision whose settings the bucket has.
	SettingsRevision uint64 `cbor:"3,keyasint,omitempty"`
	// MaxTerm bounds the Bucket.Term that Source can set. Only an operator of this site raises it.
	MaxTerm uint32 `cbor:"4,keyasint,omitempty"`
	// AwaitsComparison means that the approval has ended a replication of the bucket, and that Source has sent no complete time since.
	AwaitsComparison bool `cbor:"5,keyasint,omitempty"`
	// SettingDigests has, by its name, a hash of each restricting setting in the source's record with SettingsRevision.
	SettingDigests map[string]uint64 `cbor:"6,keyasint,omitempty"`
	// OwnSettings has, by its name, each such setting that the bucket had changed but not replicated before it became the
	// replica of its own former replica. A value is an encoded Bucket with only that setting.
	OwnSettings map[string][]byte `cbor:"7,keyasint,omitempty"`
	// KeptSettings names those of OwnSettings that make the bucket stricter than its source.
	KeptSettings []string `cbor:"8,keyasint,omitempty"`
	// HasDeferredGrants means that the bucket allows less than the settings with SettingsRevision, because it may lack earlier changes.
	HasDeferredGrants bool `cbor:"9,keyasint,omitempty"`
}

// GetGlobalID returns the name of the bucket among the buckets of all clusters.
func (b *Bucket) GetGlobalID(clusterID ID) string {
	return fmt.Sprintf("%016x/%016x", uint64(clusterID), uint64(b.ID))
}

// GetSource returns the global ID of the bucket that may write to b, or "".
func (b *Bucket) GetSource() string {
	if b.Replica == nil {
		return ""
	}
	return b.Replica.Source
}

// GetUndeleteDays returns the period for which the bucket keeps a hidden version.
func (b *Bucket) GetUndeleteDays() int { return cmp.Or(b.UndeleteDays, DefaultUndeleteDays) }
