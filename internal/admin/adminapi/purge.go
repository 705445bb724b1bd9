package adminapi

// OrphanedBucket is a bucket that a recovery of the control group has lost, and of which shards still have versions.
type OrphanedBucket struct {
	// ID is hexadecimal. The shards do not know the bucket's name.
	ID    string      `json:"id"`
	Usage BucketUsage `json:"usage"`
	// HasHiddenVersions means that the bucket was a replica, and has versions that its source deleted. Usage omits them.
	HasHiddenVersions bool `json:"has_hidden_versions,omitempty"`
}

// PurgeRequest is the argument of PurgeBucket.
type PurgeRequest struct {
	// ID is that of an OrphanedBucket.
	ID string `json:"id"`
}

// PurgeResult counts versions and delete markers.
type PurgeResult struct {
	DeletedCount int64 `json:"deleted_count"`
	// LockedCount versions remain, because a retention or a legal hold protects them.
	LockedCount int64 `json:"locked_count"`
}
