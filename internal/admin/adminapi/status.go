// Package adminapi defines the JSON documents of the admin API and its client.
// The documents are also the output of the commands' --json flag, so fields are only ever added.
package adminapi

import (
	"slices"
	"time"
)

// Health summarizes a cluster or a group.
type Health string

// Health values, best first.
const (
	// HealthHealed means that every target voter answers, is complete and has the same non-joint configuration.
	HealthHealed Health = "healed"
	// HealthHealing means that a majority of the voters is complete, but not all of them.
	HealthHealing Health = "healing"
	// HealthAtRisk means that requests are served, but fewer than a majority of the voters is complete.
	HealthAtRisk Health = "at_risk"
	// HealthUnavailable means that a group has no quorum, or that only absent nodes can have some chunk.
	HealthUnavailable Health = "unavailable"
	// HealthLost means that every member answers and none has a good copy of some committed chunk.
	HealthLost Health = "lost"
	// HealthUninitialized means that the asked node is not a member of a cluster yet.
	HealthUninitialized Health = "uninitialized"
)

// ListHealthValues returns the values that a group can have, best first.
func ListHealthValues() []Health {
	return []Health{HealthHealed, HealthHealing, HealthAtRisk, HealthUnavailable, HealthLost}
}

// Compare is positive if h is worse than other.
func (h Health) Compare(other Health) int {
	return slices.Index(ListHealthValues(), h) - slices.Index(ListHealthValues(), other)
}

// Status is the document of `kavrel status --json`.
type Status struct {
	Summary
	Nodes []NodeStatus `json:"nodes"`
	// Control is nil while Health is HealthUninitialized.
	Control *GroupStatus `json:"control,omitempty"`
	// Shards is indexed by shard number.
	Shards []GroupStatus `json:"shards"`
}

// Summary is the part of Status whose size does not grow with the cluster.
type Summary struct {
	Health   Health `json:"health"`
	IsHealed bool   `json:"healed"`
	// AskedNode is the name of the node that assembled the document.
	AskedNode  string `json:"asked_node"`
	ClusterID  string `json:"cluster_id,omitempty"`
	MapVersion uint64 `json:"map_version"`
	// RecoveryID is that of the last recovery, if any.
	RecoveryID string `json:"recovery_id,omitempty"`
	// ClusterVersion selects the log commands and disk formats in use.
	ClusterVersion uint32 `json:"cluster_version"`
	// IsMapCurrent is false if the control group did not confirm the asked node's map.
	IsMapCurrent bool `json:"map_current"`
	// NodeCount excludes wiped and removed incarnations.
	NodeCount          int `json:"node_count"`
	AnsweringNodeCount int `json:"answering_node_count"`
	// EncryptedNodeCount is the number of answering nodes whose metadata files all have the node's current key.
	EncryptedNodeCount int `json:"encrypted_node_count,omitempty"`
	ShardCount         int `json:"shard_count"`
	// ShardCounts has the number of shards for each Health that occurs.
	ShardCounts map[Health]int `json:"shard_counts"`
	// WaitingShardCount is the number of the healing shards that have GroupStatus.IsWaiting.
	WaitingShardCount int `json:"waiting_shard_count,omitempty"`
	// MovingShardCount is the number of shards with a planned move or a retiring member.
	MovingShardCount int `json:"moving_shard_count"`
	// ObjectCount, ChunkCount and LogicalBytes count each shard once, however many copies it has.
	ObjectCount  int64         `json:"object_count"`
	ChunkCount   int64         `json:"chunk_count"`
	LogicalBytes int64         `json:"logical_bytes"`
	Repair       RepairSummary `json:"repair"`
	Scrub        ScrubSummary  `json:"scrub"`
	// UnconfirmedShardCount is the number of shards without a current report. Unless it is zero, those totals are partial.
	UnconfirmedShardCount int               `json:"unconfirmed_shard_count"`
	Redundancy            RedundancySummary `json:"redundancy"`
	Moves                 MoveSummary       `json:"moves"`
	Space                 SpaceSummary      `json:"space"`
	Coding                *CodingSummary    `json:"coding,omitempty"`
	Usage                 *UsageSummary     `json:"usage,omitempty"`
	// PublicBuckets names the first few of the PublicBucketCount buckets that allow some access without a key.
	PublicBucketCount int           `json:"public_bucket_count"`
	PublicBuckets     []string      `json:"public_buckets,omitempty"`
	Webhooks          []Webhook     `json:"webhooks,omitempty"`
	Replications      []Replication `json:"replications,omitempty"`
	Splits            SplitSummary  `json:"splits"`
	// Problems is ordered by severity. Long lists of similar problems are truncated.
	Problems []Problem `json:"problems"`
}

// RepairSummary is the backlog of all voters that answered.
type RepairSummary struct {
	MissingBodies int64 `json:"missing_bodies"`
	MissingBytes  int64 `json:"missing_bytes"`
	// NewerMissingBodies are not part of MissingBodies. Healed shards lack these copies of writes that followed the start of the command.
	NewerMissingBodies int64 `json:"newer_missing_bodies,omitempty"`
	// LostChunks counts committed chunks of which every member confirms that it has no good or unreadable copy.
	LostChunks int64 `json:"lost_chunks"`
	// IsLossUnknown means that LostChunks may be too low: no replica of some shard answers, or its majority is gone.
	IsLossUnknown bool `json:"loss_unknown"`
	// UnreachableChunks counts committed chunks that only absent nodes can have.
	UnreachableChunks int64 `json:"unreachable_chunks"`
	// UnreadableChunks counts committed chunks whose remaining copies cannot be read now.
	UnreadableChunks int64   `json:"unreadable_chunks"`
	BodiesPerSecond  float64 `json:"bodies_per_second"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	// MinimumSeconds is a lower bound on the time that the known backlog takes, at its sources' upload caps.
	MinimumSeconds float64 `json:"minimum_seconds"`
	// EstimatedSeconds is the remaining time of backfill at the recent rates. It is zero without a rate, or if a node is stalled.
	EstimatedSeconds float64 `json:"estimated_seconds"`
}

// ScrubSummary bounds the time until silent corruption is found.
type ScrubSummary struct {
	// EstimatedPassSeconds is the time that the fullest disk needs for one pass at the scrub rate.
	EstimatedPassSeconds float64 `json:"estimated_pass_seconds"`
	IsPaused             bool    `json:"paused"`
}

// Severity ranks a Problem.
type Severity string

// Severities.
const (
	SeverityCritical Severity = "critical"
	SeverityWarning  Severity = "warning"
)

// Problem is something that is wrong now.
type Problem struct {
	Severity Severity `json:"severity"`
	// Code is a stable identifier of the kind of problem.
	Code    string `json:"code"`
	Message string `json:"message"`
	// Action says what the operator can do. It is empty if no action is required.
	Action string `json:"action,omitempty"`
}

// NodeStatus describes one node incarnation. Wiped and removed ones are listed only while a group refers to them.
type NodeStatus struct {
	// SlotCount is the number of slots of stripes that the node holds. Its missing bodies include their fragments.
	SlotCount int `json:"slot_count,omitempty"`
	// ID changes when the node's data directory is wiped; Name does not.
	ID          string `json:"id"`
	Name        string `json:"name"`
	Zone        string `json:"zone"`
	PeerAddress string `json:"peer_address"`
	// State is "active", "draining", "lost" or "gone".
	State           string `json:"state"`
	IsGatewayOnly   bool   `json:"gateway_only,omitempty"`
	IsInMaintenance bool   `json:"in_maintenance,omitempty"`
	IsAnswering     bool   `json:"answering"`
	// IsSafeToRemove means that the node is drained, and has no last copy of a body.
	IsSafeToRemove bool `json:"safe_to_remove,omitempty"`
	// Error says why the node did not answer. The fields below it are then empty, except ReplicaCount.
	Error   string `json:"error,omitempty"`
	Version string `json:"version,omitempty"`
	// ReplicaCount and LeaderCount count shard replicas, not the control group's.
	ReplicaCount         int     `json:"replica_count"`
	LeaderCount          int     `json:"leader_count"`
	MissingBodies        int64   `json:"missing_bodies"`
	MissingBytes         int64   `json:"missing_bytes"`
	RepairBytesPerSecond float64 `json:"repair_bytes_per_second"`
	// IncomingBodies is the backlog of planned moves to the node, which MissingBodies excludes.
	IncomingBodies int64 `json:"incoming_bodies"`
	// IsMetadataDiskHung means that the node counts as down although it answers.
	IsMetadataDiskHung bool `json:"metadata_disk_hung,omitempty"`
	// IsSlow means that at least two peers avoid the node as slow.
	IsSlow bool `json:"slow,omitempty"`
	// IsFull means that the node has no space for an upload.
	IsFull bool `json:"full,omitempty"`
	// LastScrubUnixMilli is when the latest scrub pass over the node's disks ended, or zero.
	LastScrubUnixMilli int64           `json:"last_scrub_unix_milli"`
	Disks              []DiskStatus    `json:"disks,omitempty"`
	MetadataVolume     *MetadataVolume `json:"metadata_volume,omitempty"`
	// MetadataEncryption is nil on a node without a metadata key.
	MetadataEncryption *MetadataEncryption `json:"metadata_encryption,omitempty"`
	// RecentAuditDropCount returns to zero after ten minutes in which the audit log has dropped no record.
	RecentAuditDropCount int64 `json:"recent_audit_drops,omitempty"`
}

// MetadataEncryption describes the metadata files of a node with a key.
type MetadataEncryption struct {
	KeyID string `json:"key_id"`
	// OutdatedFileCount is the number of files that the latest start left plain or under an earlier key.
	OutdatedFileCount int `json:"outdated_file_count"`
}

// MetadataVolume describes the volume of a data directory.
type MetadataVolume struct {
	// Level is normal, low or critical.
	Level         string `json:"level"`
	CapacityBytes int64  `json:"capacity_bytes"`
	FreeBytes     int64  `json:"free_bytes"`
	BallastBytes  int64  `json:"ballast_bytes"`
}

// DiskStatus describes one body directory.
type DiskStatus struct {
	Directory   string `json:"directory"`
	State       string `json:"state"`
	IsInService bool   `json:"in_service"`
	// IsStalled also covers a full or draining disk.
	IsStalled bool `json:"stalled,omitempty"`
	// Error says why the disk is out of service.
	Error         string `json:"error,omitempty"`
	CapacityBytes int64  `json:"capacity_bytes"`
	FreeBytes     int64  `json:"free_bytes"`
	// UsedBytes is for the whole volume: LiveBytes, record headers, alignment, garbage, and any other files.
	UsedBytes int64 `json:"used_bytes"`
	LiveBytes int64 `json:"live_bytes"`
	BodyCount int64 `json:"body_count"`
	// BadCopyCount is the number of copies that failed verification since the node started.
	BadCopyCount int64 `json:"bad_copy_count,omitempty" since:"4"`
	// QuarantinedCount is the number of bad copies that are not yet replaced.
	QuarantinedCount int64 `json:"quarantined_count,omitempty" since:"4"`
	// LacksInodes means that the volume can hold no further file.
	LacksInodes bool `json:"lacks_inodes,omitempty" since:"4"`
	// ReservedBytes is the free space that uploads leave.
	ReservedBytes int64 `json:"reserved_bytes"`
	// WriteDuration is the median time to write and sync a recent batch of uploads, or zero if there is none.
	WriteDuration time.Duration `json:"write_nanoseconds,omitempty"`
	// FileSystemID is MACHINE:DEVICE, and equal for directories that share a file system.
	FileSystemID string `json:"file_system_id,omitempty"`
}

// GroupStatus describes a shard or the control group.
type GroupStatus struct {
	// Holders is empty for a group without stripes.
	Holders []HolderStatus `json:"holders,omitempty"`
	// Group is the shard number or "control".
	Group  string `json:"group"`
	Health Health `json:"health"`
	// Reason says why the group is not healed.
	Reason string `json:"reason,omitempty"`
	// Leader is the name of the leader's node, or empty.
	Leader   string          `json:"leader,omitempty"`
	IsMoving bool            `json:"moving,omitempty"`
	Replicas []ReplicaStatus `json:"replicas"`
	// IsFull is set only in Status.Shards. It means that the shard refuses uploads for lack of space.
	IsFull bool `json:"full,omitempty"`
	// IsDiskless is set likewise, and means that the shard refuses uploads for lack of body disks in service.
	IsDiskless bool `json:"diskless,omitempty"`
	// IsWaiting qualifies HealthHealing: a voter is absent, and no replica is being rebuilt.
	IsWaiting bool `json:"waiting,omitempty"`
}

// Role is a replica's part in its group's newest known configuration.
type Role string

// Roles.
const (
	RoleVoter Role = "voter"
	// RoleOutgoing is a voter of the previous voter set only.
	RoleOutgoing Role = "outgoing"
	RoleLearner  Role = "learner"
	RoleRetiring Role = "retiring"
	// RolePlanned is a target node that is not a member yet.
	RolePlanned Role = "planned"
	// RoleFormer is a node that has bodies of the shard but no replica. Only LocateObject lists it.
	RoleFormer Role = "former"
)

// ReplicaStatus describes one member of a group.
type ReplicaStatus struct {
	// Node is the node's name.
	Node          string `json:"node"`
	NodeID        string `json:"node_id"`
	Role          Role   `json:"role"`
	IsAnswering   bool   `json:"answering"`
	IsComplete    bool   `json:"complete"`
	AppliedIndex  uint64 `json:"applied_index"`
	MissingBodies int64  `json:"missing_bodies,omitempty"`
	MissingBytes  int64  `json:"missing_bytes,omitempty"`
}
