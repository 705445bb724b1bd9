package adminapi

import "cmp"

// BucketUsage covers a bucket's current and noncurrent versions, each once, however many copies it has.
type BucketUsage struct {
	ObjectCount int64 `json:"object_count"`
	Bytes       int64 `json:"bytes"`
	// IsPartial means that some shard has no quorum, or has not yet counted its objects of cluster version 1.
	IsPartial bool `json:"partial"`
}

// UsageSummary is what the buckets occupy. Only GetStatus and the console collect it.
type UsageSummary struct {
	BucketCount int `json:"bucket_count"`
	// LargestBuckets has the first few buckets by size.
	LargestBuckets []Bucket `json:"largest_buckets"`
	// QuotaBuckets has the first few of the QuotaBucketCount buckets with a quota, by the part of QuotaBytes that their versions use.
	QuotaBuckets     []Bucket `json:"quota_buckets,omitempty"`
	QuotaBucketCount int      `json:"quota_bucket_count,omitempty"`
	// UnreleasedBytes is the part of Summary.LogicalBytes that belongs to deleted versions and to unfinished uploads.
	UnreleasedBytes int64 `json:"unreleased_bytes"`
	// OrphanedObjectCount and OrphanedBytes cover the versions of buckets that a recovery of the control group has lost.
	// Summary.ObjectCount omits them, and Summary.LogicalBytes includes them.
	OrphanedObjectCount int64 `json:"orphaned_object_count,omitempty"`
	OrphanedBytes       int64 `json:"orphaned_bytes,omitempty"`
	// IsPartial is that of every BucketUsage.
	IsPartial bool `json:"partial"`
}

// SpaceSummary sums the body disks in service, so all but UploadBytes count every copy. A file system counts once.
type SpaceSummary struct {
	CapacityBytes int64 `json:"capacity_bytes"`
	FreeBytes     int64 `json:"free_bytes"`
	// UsedBytes, like FreeBytes, omits the space that is reserved for root.
	UsedBytes int64 `json:"used_bytes"`
	// AvailableBytes is the part of FreeBytes that uploads may take.
	AvailableBytes int64 `json:"available_bytes"`
	// UploadBytes is the size of the objects that fit into AvailableBytes with all their copies.
	UploadBytes int64 `json:"upload_bytes"`
	// TwoCopyUploadBytes is the size that fits with two copies. It is set only while UploadBytes is at most one chunk, and uploads succeed.
	TwoCopyUploadBytes int64 `json:"two_copy_upload_bytes,omitempty"`
	// FullShardCount is the number of shards that refuse uploads for lack of space.
	FullShardCount int `json:"full_shard_count"`
	// DisklessShardCount is the number of shards that refuse uploads for lack of body disks in service.
	DisklessShardCount int `json:"diskless_shard_count,omitempty"`
	// IsPartial means that some storage node did not answer.
	IsPartial bool `json:"partial"`
}

// GetUsedFraction returns the share that df shows.
func (s SpaceSummary) GetUsedFraction() float64 {
	// An earlier release reports no UsedBytes.
	usedBytes := cmp.Or(s.UsedBytes, s.CapacityBytes-s.FreeBytes)
	return float64(usedBytes) / float64(max(usedBytes+s.FreeBytes, 1))
}

// RedundancySummary describes the shards that lack a copy.
type RedundancySummary struct {
	// TwoCopyShardCount is the number of shards that are not healed and have exactly two complete replicas.
	TwoCopyShardCount int `json:"two_copy_shard_count"`
	// SinceUnixMilli is when the first of their absent nodes went down, or zero if that is unknown.
	SinceUnixMilli int64 `json:"since_unix_milli"`
	// RebuildUnixMilli is the earliest time at which the next of their rebuilds starts, or zero if none is scheduled.
	RebuildUnixMilli int64 `json:"rebuild_unix_milli"`
	// AbsentBodies counts the copies that belong on voters which do not answer. RepairSummary does not include them.
	AbsentBodies int64 `json:"absent_bodies"`
}

// MoveSummary describes the moves of healed groups, and the planned moves of the others.
type MoveSummary struct {
	RunningCount int `json:"running_count"`
	// WaitingCount is a lower bound, because moves are planned a few at a time. If both counts are zero, none remains.
	WaitingCount int `json:"waiting_count"`
	// RemainingBytes is the part of the running moves' TotalBytes that is not yet copied.
	TotalBytes     int64 `json:"total_bytes"`
	RemainingBytes int64 `json:"remaining_bytes"`
}

// IsIdle reports whether no move is running or waiting.
func (s MoveSummary) IsIdle() bool { return s.RunningCount == 0 && s.WaitingCount == 0 }

// SplitSummary describes the splits of shards.
type SplitSummary struct {
	RunningCount int `json:"running_count"`
	// TargetShardCount is the least count that balances the nodes and spreads a rebuild.
	TargetShardCount int `json:"target_shard_count"`
	// MissingShardCount is what automatic splits will add for that purpose. It omits the splits of shards that are too large.
	MissingShardCount int `json:"missing_shard_count"`
	// Obstacle may say why none of those is running.
	Obstacle string `json:"obstacle,omitempty"`
}

// IsIdle reports whether no split is running or known to follow.
func (s SplitSummary) IsIdle() bool { return s.RunningCount == 0 && s.MissingShardCount == 0 }
