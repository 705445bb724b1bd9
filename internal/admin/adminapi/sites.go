package adminapi

// The operations on remotes, replicas and imports. The admin.Server method of the same name documents each.
var (
	AddRemote    = Operation[Remote, Remote]{PathPrefix + "remote/add"}
	ListRemotes  = Operation[Empty, []Remote]{PathPrefix + "remote/list"}
	RemoveRemote = Operation[Remote, Empty]{PathPrefix + "remote/remove"}

	ApproveSource     = Operation[ReplicaRequest, Empty]{PathPrefix + "replication/approve"}
	PromoteBucket     = Operation[ReplicaRequest, Promotion]{PathPrefix + "replication/promote"}
	DemoteBucket      = Operation[ReplicaRequest, Empty]{PathPrefix + "replication/demote"}
	SetUndeletePeriod = Operation[ReplicaRequest, Empty]{PathPrefix + "replication/retain"}
	UndeleteVersions  = Operation[ReplicaRequest, Undeletion]{PathPrefix + "replication/undelete"}

	PrepareImport = Operation[BucketImport, Empty]{PathPrefix + "bucket/prepare-import"}
	ImportPage    = Operation[BucketImport, ImportedPage]{PathPrefix + "bucket/import-page"}
)

// Remote describes an S3 endpoint. Only a request has SecretKey, CACertificates and IsReplacement.
type Remote struct {
	Name           string `json:"name"`
	Endpoint       string `json:"endpoint,omitempty"`
	Region         string `json:"region,omitempty"`
	AccessKey      string `json:"access_key,omitempty"`
	SecretKey      string `json:"secret_key,omitempty"`
	CACertificates string `json:"ca_certificates,omitempty"`
	IsReplacement  bool   `json:"replace,omitempty"`
	// Kind is "kavrel" or "s3".
	Kind string `json:"kind,omitempty"`
}

// ReplicaRequest names a bucket of this cluster. Each other field belongs to one operation.
type ReplicaRequest struct {
	Bucket         string `json:"bucket"`
	Source         string `json:"source,omitempty"`
	KeepsLifecycle bool   `json:"keep_lifecycle,omitempty"`
	UndeleteDays   int    `json:"undelete_days,omitempty"`
	Prefix         string `json:"prefix,omitempty"`
	SinceUnixMilli int64  `json:"since_unix_milli,omitempty"`
}

// States of a bucket that takes no client write.
const (
	ReplicationReplica  ReplicationState = "replica"
	ReplicationReadOnly ReplicationState = "read-only"
)

// Promotion is the result of PromoteBucket.
type Promotion struct {
	// DisabledRules are the IDs of lifecycle rules.
	DisabledRules []string `json:"disabled_rules,omitempty"`
	// RemovedStatements are those of the bucket policy, in JSON.
	RemovedStatements []string `json:"removed_statements,omitempty"`
	// LacksGrants means that the bucket allows less than its source, because it lacked changes that preceded the source's settings.
	LacksGrants bool `json:"lacks_grants,omitempty"`
	// DeliveryError, unless empty, is the reason for which some shard does not know of the promotion yet.
	DeliveryError string `json:"delivery_error,omitempty"`
}

// Undeletion is the result of UndeleteVersions.
type Undeletion struct {
	RestoredCount int64 `json:"restored_versions"`
}

// BucketImport selects the keys after StartAfter in a bucket of a remote.
type BucketImport struct {
	Bucket       string `json:"bucket"`
	Remote       string `json:"remote"`
	RemoteBucket string `json:"remote_bucket"`
	Prefix       string `json:"prefix,omitempty"`
	StartAfter   string `json:"start_after,omitempty"`
	UpdatesState bool   `json:"update,omitempty"`
}

// ImportedPage is the result of ImportPage.
type ImportedPage struct {
	ImportCounts
	// LastKey is the StartAfter of the next page. It is empty if no key was left.
	LastKey string `json:"last_key,omitempty"`
}

// ImportCounts has the fields of importer.Outcome.
type ImportCounts struct {
	CopiedCount  int64    `json:"copied_versions"`
	CopiedBytes  int64    `json:"copied_bytes"`
	PresentCount int64    `json:"present_versions"`
	FailedCount  int64    `json:"failed_versions"`
	Failures     []string `json:"failures,omitempty"`
}
