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
	// IsRoutedByName gives a key the shard that it had in an earlier bucket with this Name and PrefixDepth, which has
	// the records of the calls on that key. It is immutable.
	IsRoutedByName bool `cbor:"40,keyasint,omitempty"`
	// Predecessors are the recently deleted buckets with this Name and another routing. It is immutable.
	Predecessors []Predecessor `cbor:"41,keyasint,omitempty"`
	// Revision increases with each change of the bucket's record.
	Revision uint64 `cbor:"5,keyasint,omitempty"`
	// Versioning is the mode that every shard has applied, and the one that clients are told.
	Versioning Versioning `cbor:"6,keyasint,omitempty"`
	// PendingVersioning, unless zero, is the mode that the reconciler is delivering to the shards.
	// A pending change is completed or superseded, but never withdrawn.
	PendingVersioning Versioning `cbor:"7,keyasint,omitempty"`
	// HasPendingSettings means that some shard may still accept requests with the settings of an earlier Revision.
	HasPendingSettings bool `cbor:"30,keyasint,omitempty"`
	// DeletionAttempt, unless zero, is the Revision at which the deletion in progress began.
	DeletionAttempt uint64 `cbor:"8,keyasint,omitempty"`
	// IsDeletionCanceled means that the reconciler is unsealing the shards to undo DeletionAttempt.
	IsDeletionCanceled bool            `cbor:"9,keyasint,omitempty"`
	ObjectLock         ObjectLock      `cbor:"10,keyasint,omitempty"`
	LifecycleRules     []LifecycleRule `cbor:"11,keyasint,omitempty"`
	CORSRules          []CORSRule      `cbor:"12,keyasint,omitempty"`
	Tags               []Tag           `cbor:"13,keyasint,omitempty"`
	// IsPublicList is the ACL public-read, which allows listings without a signature. It needs Version4.
	IsPublicList bool `cbor:"120,keyasint,omitempty"`
	// IsPublicRead is that ACL with a grant to read the objects too, as it was before Version4. It excludes IsPublicList.
	IsPublicRead bool `cbor:"14,keyasint,omitempty"`
	// Policy is the bucket policy as the client sent it. PublicPrefixes is the meaning of a PrefixPolicy: objects with
	// one of these prefixes can be read, but not listed, without a signature.
	Policy         string   `cbor:"20,keyasint,omitempty"`
	PublicPrefixes []string `cbor:"21,keyasint,omitempty"`
	// HasPublicObjects is set before the first object becomes public by its own ACL, and is never cleared.
	HasPublicObjects bool `cbor:"22,keyasint,omitempty"`

	// The next five fields need Version5.
	PolicyKind        PolicyKind        `cbor:"231,keyasint,omitempty"`
	PublicAccessBlock PublicAccessBlock `cbor:"232,keyasint,omitzero"`
	ObjectOwnership   string            `cbor:"233,keyasint,omitempty"`
	// EncryptsByDefault gives each new version object.Attributes.IsEncrypted. HasBucketKey is only read back.
	EncryptsByDefault bool `cbor:"234,keyasint,omitempty"`
	HasBucketKey      bool `cbor:"235,keyasint,omitempty"`
	// Quota needs Version5.
	Quota Quota `cbor:"236,keyasint,omitzero"`
	// Notifications and Replication subscribe to the change feed, and need Version5.
	Notifications []NotificationRule `cbor:"215,keyasint,omitempty"`
	Replication   *Replication       `cbor:"216,keyasint,omitzero"`

	// The remaining fields need Version5. Replica is nil in a bucket that takes client writes.
	Replica *Replica `cbor:"222,keyasint,omitzero"`
	// Term rises with each promotion and import. The versions of a higher term have higher sequences.
	Term uint32 `cbor:"223,keyasint,omitempty"`
	// FormerSource is the global ID of the source that a promotion has fenced.
	FormerSource string `cbor:"224,keyasint,omitempty"`
	// FormerSettingDigests are the Replica.SettingDigests at that promotion.
	FormerSettingDigests map[string]uint64 `cbor:"226,keyasint,omitempty"`
	// FailbackID, unless zero, names the paused queue that records deletions for a failback. It is set from the approval
	// of a source until the bucket's next replication, which takes it as its ID.
	FailbackID uint32 `cbor:"227,keyasint,omitempty"`
	// UndeleteDays is zero for DefaultUndeleteDays.
	UndeleteDays int `cbor:"225,keyasint,omitempty"`
}

// NeedsDelivery reports whether a change of the bucket has yet to reach every shard.
func (b *Bucket) NeedsDelivery() bool {
	return b.HasPendingSettings || b.PendingVersioning != VersioningOff
}

// GetTargetVersioning returns the mode that shards must use at this Revision.
func (b *Bucket) GetTargetVersioning() Versioning {
	if b.PendingVersioning != VersioningOff {
		return b.PendingVersioning
	}
	return b.Versioning
}

// IsListable reports whether the bucket's ACL lets everyone list it.
func (b *Bucket) IsListable() bool { return b.IsPublicList || b.IsPublicRead }

// Versioning is a bucket's versioning mode. A bucket never returns to VersioningOff.
type Versioning uint8

// Versioning modes.
const (
	VersioningOff Versioning = iota
	VersioningEnabled
	VersioningSuspended
)

// RetentionMode is an object lock retention mode, spelled as in S3. Empty means "no retention".
type RetentionMode string

// Retention modes.
const (
	RetentionGovernance RetentionMode = "GOVERNANCE"
	RetentionCompliance RetentionMode = "COMPLIANCE"
)

// ObjectLock is a bucket's object lock configuration. It requires VersioningEnabled and cannot be disabled.
type ObjectLock struct {
	IsEnabled bool `cbor:"1,keyasint,omitempty"`
	// DefaultMode, unless empty, gives each new version a retention of DefaultDays or DefaultYears.
	DefaultMode  RetentionMode `cbor:"2,keyasint,omitempty"`
	DefaultDays  int           `cbor:"3,keyasint,omitempty"`
	DefaultYears int           `cbor:"4,keyasint,omitempty"`
}

// Tag is one bucket or object tag.
type Tag struct {
	Key   string `cbor:"1,keyasint,omitempty"`
	Value string `cbor:"2,keyasint,omitempty"`
}

// LifecycleRule expires the versions and uploads that match its filter. A zero field sets no filter or action.
type LifecycleRule struct {
	ID        string `cbor:"1,keyasint,omitempty"`
	IsEnabled bool   `cbor:"2,keyasint,omitempty"`

	Prefix string `cbor:"3,keyasint,omitempty"`
	Tags   []Tag  `cbor:"4,keyasint,omitempty"`
	// SizeGreaterThan is a pointer because zero is a filter: it excludes empty objects.
	SizeGreaterThan *int64 `cbor:"5,keyasint,omitempty"`
	SizeLessThan    int64  `cbor:"6,keyasint,omitempty"`

	// ExpirationDays and ExpirationUnixMilli delete the current version, by age or from a date on.
	ExpirationDays      int   `cbor:"7,keyasint,omitempty"`
	ExpirationUnixMilli int64 `cbor:"8,keyasint,omitempty"`
	// ExpiresDeleteMarkers removes a delete marker that is the only version of its key.
	ExpiresDeleteMarkers bool `cbor:"9,keyasint,omitempty"`
	// NoncurrentDays removes noncurrent versions, except for the newest NewerNoncurrentVersions of each key.
	NoncurrentDays          int `cbor:"10,keyasint,omitempty"`
	NewerNoncurrentVersions int `cbor:"11,keyasint,omitempty"`
	// AbortUploadDays aborts multipart uploads by their age.
	AbortUploadDays int `cbor:"12,keyasint,omitempty"`

	// HasLegacyPrefix means that the client sent a Prefix element instead of a Filter, and expects it back.
	HasLegacyPrefix bool `cbor:"13,keyasint,omitempty"`
	// IsEmptyFilterConfirmed means that the client asked for the whole bucket.
	IsEmptyFilterConfirmed bool `cbor:"30,keyasint,omitempty"`
	// Form needs Version4.
	Form LifecycleRuleForm `cbor:"180,keyasint,omitempty"`
	// Transitions need Version5. The first that is due codes a version.
	Transitions []LifecycleTransition `cbor:"200,keyasint,omitempty"`
}

// LifecycleTransition selects versions for erasure coding, by their age or from a date on. Without either, it is always due.
type LifecycleTransition struct {
	Days      int   `cbor:"1,keyasint,omitempty"`
	UnixMilli int64 `cbor:"2,keyasint,omitempty"`
	// IsNoncurrent selects the noncurrent versions, except for the newest NewerNoncurrentVersions of each key.
	IsNoncurrent            bool `cbor:"3,keyasint,omitempty"`
	NewerNoncurrentVersions int  `cbor:"4,keyasint,omitempty"`
	// ClassName is the storage class as the client sent it, and expects it back.
	ClassName string `cbor:"5,keyasint,omitempty"`
}

// LifecycleRuleForm has a bit for each input without effect that came with a rule. A client that compares
// the stored configuration with its own expects them back.
type LifecycleRuleForm uint8

// Bits of a LifecycleRuleForm.
const (
	FormPrefixElement LifecycleRuleForm = 1 << iota
	FormAndElement
	FormDeleteMarkerElement
	// FormVariableTransitionMinimum stands for a header of the configuration. All of its rules have the same bit.
	FormVariableTransitionMinimum
)

// NeedsConfirmation reports whether the rule is enabled with an empty filter that may be a mistyped one,
// which the release of Version1 stored as empty.
func (r *LifecycleRule) NeedsConfirmation() bool {
	return r.IsEnabled && !r.IsEmptyFilterConfirmed && r.Prefix == "" && len(r.Tags) == 0 && r.SizeGreaterThan == nil && r.SizeLessThan == 0
}

// IsActive reports whether the rule has any effect.
func (r *LifecycleRule) IsActive() bool { return r.IsEnabled && !r.NeedsConfirmation() }

// CORSRule allows cross-origin requests from browsers.
type CORSRule struct {
	ID             string   `cbor:"1,keyasint,omitempty"`
	AllowedOrigins []string `cbor:"2,keyasint,omitempty"`
	AllowedMethods []string `cbor:"3,keyasint,omitempty"`
	AllowedHeaders []string `cbor:"4,keyasint,omitempty"`
	ExposeHeaders  []string `cbor:"5,keyasint,omitempty"`
	MaxAgeSeconds  int      `cbor:"6,keyasint,omitempty"`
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
	// IsDeleteDenied forbids deleting an object or version, and replacing one that versioning would not keep.
	IsDeleteDenied bool `cbor:"9,keyasint,omitempty"`
	// CanPublish allows the ACL public-read on an object.
	CanPublish bool `cbor:"10,keyasint,omitempty"`
	// CanConfigure allows changing a bucket's settings and deleting the bucket. It implies CanPublish.
	CanConfigure bool `cbor:"11,keyasint,omitempty"`
	// CanReplicate lets an approved source write to a replica. It comes with IsReadOnly, and needs Version5.
	CanReplicate bool `cbor:"222,keyasint,omitempty"`
	// AllowsAmbiguousSigV2 accepts the SigV2 URLs that could have been signed for another request. It needs Version4.
	AllowsAmbiguousSigV2 bool `cbor:"120,keyasint,omitempty"`
	// Policy, unless empty, narrows the rights that the other fields give. It needs Version5.
	Policy string `cbor:"231,keyasint,omitempty"`
	// WebIdentity, unless zero, lets the users of an identity provider get sessions of the key. It needs Version5.
	WebIdentity WebIdentity `cbor:"232,keyasint,omitzero"`
}
