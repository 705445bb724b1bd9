package adminapi

// The operations on the consumers of the change feed. The admin.Server method of the same name documents each.
var (
	AddWebhook    = Operation[WebhookRequest, Webhook]{PathPrefix + "webhook/add"}
	ListWebhooks  = Operation[Empty, []Webhook]{PathPrefix + "webhook/list"}
	RemoveWebhook = Operation[WebhookRequest, Empty]{PathPrefix + "webhook/remove"}

	AddReplication    = Operation[ReplicationRequest, Replication]{PathPrefix + "replication/add"}
	GetReplication    = Operation[ReplicationRequest, Replication]{PathPrefix + "replication/status"}
	WaitReplication   = Operation[ReplicationWait, ReplicationWait]{PathPrefix + "replication/wait"}
	ResyncReplication = Operation[ReplicationRequest, Empty]{PathPrefix + "replication/resync"}
	ListExtraVersions = Operation[ReplicationRequest, ExtraVersions]{PathPrefix + "replication/extra-versions"}
	RemoveReplication = Operation[ReplicationRequest, Empty]{PathPrefix + "replication/remove"}
)

// WebhookRequest names a webhook. Only AddWebhook uses the other fields.
type WebhookRequest struct {
	Name string `json:"name"`
	// URL may hold a secret.
	URL string `json:"url,omitempty"`
	// IsReplacement changes an existing webhook, which keeps its backlog and its newest secret.
	IsReplacement bool `json:"replace,omitempty"`
	// RotatesSecret adds a new secret in a replacement.
	RotatesSecret bool `json:"rotate_secret,omitempty"`
}

// Webhook describes a target of notifications.
type Webhook struct {
	Name string `json:"name"`
	ARN  string `json:"arn"`
	// Origin is the scheme, host and port of the URL.
	Origin string `json:"origin"`
	// Secret is set only in the response that has generated it.
	Secret  string   `json:"secret,omitempty"`
	Buckets []string `json:"buckets,omitempty"`
	FeedProgress
}

// FeedProgress sums the queues of one consumer.
type FeedProgress struct {
	BacklogCount int64 `json:"backlog_events"`
	BacklogBytes int64 `json:"backlog_bytes"`
	// LagSeconds is an upper bound of the age of the oldest change that is not delivered.
	LagSeconds float64 `json:"lag_seconds"`
	// DroppedCount is the number of events that full queues have lost.
	DroppedCount int64 `json:"dropped_events"`
	// UnknownShardCount is the number of shards that the other fields omit, because they did not answer.
	UnknownShardCount int `json:"unknown_shards"`
	// Error is that of a recent delivery, while deliveries fail.
	Error string `json:"error,omitempty"`
}

// ReplicationRequest names a bucket at the source. Only AddReplication uses the remote, and only ListExtraVersions Marker.
type ReplicationRequest struct {
	Bucket       string `json:"bucket"`
	Remote       string `json:"remote,omitempty"`
	RemoteBucket string `json:"remote_bucket,omitempty"`
	Marker       string `json:"marker,omitempty"`
	// ListsKeptChanges makes ListExtraVersions return the versions whose own deletion or change the destination keeps.
	ListsKeptChanges bool `json:"kept_changes,omitempty"`
	// DiscardsFailback makes RemoveReplication discard the deletions that a promoted bucket records for a failback.
	DiscardsFailback bool `json:"failback,omitempty"`
}

// ReplicationState summarizes a replication at its source.
type ReplicationState string

// Replication states.
const (
	ReplicationActive ReplicationState = "active"
	// ReplicationSynchronizing means that the destination may lack versions of any age, until a scan has ended.
	ReplicationSynchronizing ReplicationState = "synchronizing"
	ReplicationFailing       ReplicationState = "failing"
	// ReplicationUnknown means that a shard has not answered.
	ReplicationUnknown ReplicationState = "unknown"
)

// Replication describes a replicated bucket at its source.
type Replication struct {
	Bucket       string           `json:"bucket"`
	Remote       string           `json:"remote"`
	RemoteBucket string           `json:"remote_bucket"`
	State        ReplicationState `json:"state"`
	// IsReadOnly means that the bucket takes no client write. Source and UndeleteDays are set only at a replica.
	IsReadOnly   bool   `json:"read_only"`
	Source       string `json:"source,omitempty"`
	UndeleteDays int    `json:"undelete_days,omitempty"`
	// DroppedCount is zero, and LagSeconds is the age of the bucket while CompleteUnixMilli is zero.
	FeedProgress
	// The destination has every change that was acknowledged before CompleteUnixMilli.
	CompleteUnixMilli int64 `json:"complete_unix_milli"`
	// FailedCount is the number of versions that cannot be read or that the destination refuses. They are retried.
	FailedCount int64 `json:"failed_versions"`
	// Gap, unless empty, is why the destination may have versions that the source lacks, or has missed one that is lost.
	Gap string `json:"gap,omitempty"`
	// ScannedCount and DifferentCount are the versions that the latest scans have passed, and have queued.
	ScanningShardCount int   `json:"scanning_shards"`
	ScannedCount       int64 `json:"scanned_versions"`
	DifferentCount     int64 `json:"different_versions"`
}

// ReplicationWait is a request, and the response that the next request of the same wait repeats.
type ReplicationWait struct {
	Bucket string `json:"bucket"`
	// IncludesScans also waits for a comparison that an operator has started.
	IncludesScans bool `json:"includes_scans,omitempty"`
	// Positions has the end of each shard's queue when it first answered, or zero.
	Positions []uint64 `json:"positions,omitempty"`
	// Revision is that of the bucket when Positions were read.
	Revision uint64       `json:"revision,omitempty"`
	IsDone   bool         `json:"done"`
	Status   *Replication `json:"status,omitempty"`
}

// ExtraVersions is one page of the versions that only the destination has. They include deletions that are under way.
type ExtraVersions struct {
	Versions []ExtraVersion `json:"versions"`
	// NextMarker is empty on the last page.
	NextMarker string `json:"next_marker,omitempty"`
	// IsUnsupported means that the destination gets no deletions, so it is expected to have more.
	IsUnsupported bool `json:"unsupported,omitempty"`
	// KeptSettings, on the last page, names the bucket's settings in which the destination keeps its own restrictions.
	KeptSettings []string `json:"kept_settings,omitempty"`
}

// ExtraVersion is a version or a delete marker.
type ExtraVersion struct {
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
	// Change is "deleted" or "changed" with ReplicationRequest.ListsKeptChanges.
	Change string `json:"change,omitempty"`
}
