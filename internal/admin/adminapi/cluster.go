package adminapi

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// WaitRequest is the argument of WaitHealed.
type WaitRequest struct {
	MaxWaitMillis int64 `json:"max_wait_millis"`
	// IncludesMoves also waits until MoveSummary.IsIdle.
	IncludesMoves bool `json:"includes_moves,omitempty"`
	// ContinuationToken is empty or that of the previous result. With it, writes since the first request do not prolong the wait.
	ContinuationToken []byte `json:"continuation_token,omitempty"`
}

// WaitResult is the result of WaitHealed.
type WaitResult struct {
	Summary
	// ContinuationToken is empty if Summary satisfies the request.
	ContinuationToken []byte `json:"continuation_token,omitempty"`
}

const (
	// roundIntervalPerNode and roundIntervalPerShard, for each shard per node, space out the rounds that ask every node,
	// so that their share of a core does not grow with the cluster.
	roundIntervalPerNode  = 2 * time.Millisecond
	roundIntervalPerShard = 2 * time.Millisecond
	// roundsPerWait round intervals pass between two requests of a wait, each of which begins with a round.
	roundsPerWait   = 10
	maxWaitDuration = 20 * time.Second
)

// GetRoundInterval returns the least time between two rounds of reports from all nodes of the cluster.
func (s *Summary) GetRoundInterval() time.Duration {
	return max(time.Duration(s.NodeCount)*roundIntervalPerNode, time.Duration(s.ShardCount/max(s.NodeCount, 1))*roundIntervalPerShard)
}

// ContinueAfter makes r the request that follows result.
func (r *WaitRequest) ContinueAfter(result *WaitResult) {
	r.ContinuationToken, r.MaxWaitMillis = result.ContinuationToken, min(max(time.Second, roundsPerWait*result.GetRoundInterval()), maxWaitDuration).Milliseconds()
}

// IsSatisfiedBy reports whether summary ends the wait.
func (r *WaitRequest) IsSatisfiedBy(summary *Summary) bool {
	return summary.IsHealed && (!r.IncludesMoves || summary.Moves.IsIdle() && summary.MovingShardCount == 0 && summary.Splits.IsIdle())
}

// ConsoleLink is the result of CreateConsoleLink.
type ConsoleLink struct {
	// Fragment starts with "#".
	Fragment string `json:"fragment"`
}

// WaitingNodes is the result of ListWaitingNodes.
type WaitingNodes struct {
	// Names are those of the storage nodes.
	Names []string `json:"names"`
	// Error is a reason, other than their number, why they cannot form a cluster yet.
	Error string `json:"error,omitempty"`
}

// InitRequest is the argument of InitCluster.
type InitRequest struct {
	NodeCount int `json:"node_count"`
	// A zero ShardCount or ChunkSize selects the default.
	ShardCount int `json:"shard_count"`
	ChunkSize  int `json:"chunk_size"`
	// AutoSplit is the first Settings.AutoSplit. It defaults to "on", or with a ShardCount to twice the number of nodes.
	AutoSplit string `json:"auto_split,omitempty"`
	// TimeoutMillis bounds the wait for the nodes and shards. Zero selects ten minutes.
	TimeoutMillis int64 `json:"timeout_millis"`
}

// BackupFormat is the Backup.Format of this release.
const BackupFormat = 1

// Backup holds the cluster map with its settings, placement, buckets and access keys, secrets included.
type Backup struct {
	Format     int    `json:"kavrel_export_format"`
	ClusterID  string `json:"cluster_id"`
	MapVersion uint64 `json:"map_version"`
	// IsMapCurrent is false if the control group was unavailable, so that Map is the asked node's own copy.
	IsMapCurrent bool `json:"map_current"`
	BucketCount  int  `json:"bucket_count"`
	KeyCount     int  `json:"key_count"`
	// Map is in the encoding that nodes store, which later releases can read.
	Map         []byte `json:"map,omitempty"`
	MapChecksum uint32 `json:"map_crc32"`
}

// ImportRequest is the argument of Import.
type ImportRequest struct {
	Backup Backup `json:"backup"`
	// RestoredKeys are the access keys to add. Any key that the cluster lacks may have been revoked deliberately.
	RestoredKeys []string `json:"restored_keys"`
	// RestoredDestinations name the webhooks and remotes to add, which may have been removed deliberately too.
	RestoredDestinations []string `json:"restored_destinations,omitempty"`
	IsDryRun             bool     `json:"dry_run"`
}

// ImportResult lists what an import changes, and every other difference between the export and the cluster's records.
type ImportResult struct {
	// Buckets, RestoredKeys and SkippedKeys are the records that the cluster lacked.
	Buckets      []Bucket `json:"buckets"`
	RestoredKeys []Key    `json:"restored_keys"`
	SkippedKeys  []Key    `json:"skipped_keys"`
	// SkippedRevokedKeys are not in SkippedKeys. The cluster has revoked them in a change that the export lacks.
	SkippedRevokedKeys []Key `json:"skipped_revoked_keys,omitempty"`
	// ReplicaBuckets names those of Buckets that return as read-only replicas.
	ReplicaBuckets []string `json:"replica_buckets,omitempty"`
	// LifecycleBuckets names those of Buckets whose lifecycle rules return with them.
	LifecycleBuckets []string              `json:"lifecycle_buckets,omitempty"`
	Destinations     []ImportedDestination `json:"destinations,omitempty"`
	// DifferentBuckets and DifferentKeys exist in both, and stay as the cluster has them.
	DifferentBuckets []BucketDifference `json:"different_buckets"`
	DifferentKeys    []string           `json:"different_keys"`
	// RevokedKeys exist in the cluster, and stay, although the history of the export has revoked them.
	RevokedKeys []string `json:"revoked_keys,omitempty"`
	// ExportedSettings replace PreviousSettings, except for IsUpgradeHeld.
	PreviousSettings *Settings `json:"previous_settings,omitempty"`
	ExportedSettings *Settings `json:"exported_settings,omitempty"`
	// MovedShards get the exported placement, which a recovery of the control group had lost.
	MovedShards []string `json:"moved_shards,omitempty"`
}

// BucketDifference says how a bucket of an export differs from the cluster's bucket of that name.
type BucketDifference struct {
	Name string `json:"name"`
	// IsRecreated means that the cluster's bucket is another one, which has none of the exported bucket's objects.
	IsRecreated bool     `json:"recreated"`
	Settings    []string `json:"settings,omitempty"`
}

// RecoverRequest is the argument of Recover.
type RecoverRequest struct {
	// LostNodes must pass RecoveryPlan.CheckLostNodes unless IsDryRun is set.
	LostNodes []string `json:"lost_nodes"`
	IsDryRun  bool     `json:"dry_run"`
	// ShouldRecreate permits a plan that has groups without a survivor.
	ShouldRecreate bool `json:"recreate"`
	// ShouldIgnoreQuarantined makes the plan use running replicas only.
	ShouldIgnoreQuarantined bool `json:"ignore_quarantined,omitempty"`
	// HistoryNodes have the history that the diverged groups continue. They are required if the logs do not relate those groups.
	HistoryNodes []string `json:"keep_history_of,omitempty"`
}

// ShardsRequest names shards by their numbers.
type ShardsRequest struct {
	Shards []uint32 `json:"shards"`
}

// RecoveryPlan says how the groups without an answering majority are made to serve again.
type RecoveryPlan struct {
	// LostNodes are the absent voters of those groups that are not known to be wiped. Recovery removes them permanently.
	LostNodes []string        `json:"lost_nodes"`
	Groups    []GroupRecovery `json:"groups"`
	// RecoveryID is that of the finished recovery or, without Groups, of the last one. It is empty in another dry run,
	// and after a recovery of shards alone at cluster version 3.
	RecoveryID string `json:"recovery_id,omitempty"`
	// MapVersion is that of the newest map that an answering node has of the kept history.
	MapVersion uint64 `json:"map_version"`
	// AbsentNodes are the other nodes that do not answer, if Groups has the control group. They may have a newer map.
	AbsentNodes []string `json:"absent_nodes,omitempty"`
	// DiscardedMaps are the other histories of the map that answering nodes have. Restrictions has a sentence for each
	// change that the recovery takes from them.
	DiscardedMaps []DiscardedMap `json:"discarded_maps,omitempty"`
	Restrictions  []string       `json:"restrictions,omitempty"`
	// Conflicts has a sentence for each further loss, such as in a shard with two memberships or with too few holders.
	Conflicts []string `json:"conflicts,omitempty"`
	// IsUpgrade means that the recovery raises the cluster version to 4 and clears hold-upgrade.
	IsUpgrade bool `json:"upgrade,omitempty"`
	// RemovedNodes were removed earlier, possibly by an interrupted recovery, so a request may name them again.
	RemovedNodes []string `json:"removed_nodes,omitempty"`
	// IgnoresQuarantined repeats RecoverRequest.ShouldIgnoreQuarantined.
	IgnoresQuarantined bool `json:"ignore_quarantined,omitempty"`
	// HistoryNodes repeats RecoverRequest.HistoryNodes.
	HistoryNodes []string `json:"keep_history_of,omitempty"`
}

// DiscardedMap is a history of the cluster map that a recovery does not continue.
type DiscardedMap struct {
	// Nodes have a map of that history, which they keep for ExportDiscarded.
	Nodes []string `json:"nodes"`
	// Differences has a sentence for each bucket, key, setting and node that the recovered map lacks or has in another form.
	Differences []string `json:"differences"`
}

// FormatCommand returns the command that executes the plan.
func (p *RecoveryPlan) FormatCommand() string {
	words := append([]string{"kavrel cluster recover"}, p.LostNodes...)
	if p.hasGroupWithoutSurvivor() {
		words = append(words, "--recreate")
	}
	if p.IgnoresQuarantined {
		words = append(words, "--ignore-quarantined")
	}
	if len(p.HistoryNodes) > 0 {
		words = append(words, "--keep-history-of", strings.Join(p.HistoryNodes, ","))
	}
	return strings.Join(words, " ")
}

func (p *RecoveryPlan) hasGroupWithoutSurvivor() bool {
	return slices.ContainsFunc(p.Groups, func(group GroupRecovery) bool { return group.Survivor == "" && group.Quarantined == nil })
}

// CheckRequest returns an *Error unless request agrees to everything that the plan discards.
func (p *RecoveryPlan) CheckRequest(request *RecoverRequest) error {
	if err := p.CheckLostNodes(request.LostNodes); err != nil || request.ShouldRecreate || !p.hasGroupWithoutSurvivor() {
		return err
	}
	return &Error{StatusCode: http.StatusConflict, Message: fmt.Sprintf("some groups have no survivor; start one of their nodes, or discard their data with `%s`", p.FormatCommand())}
}

// CheckLostNodes returns an *Error unless names are the plan's LostNodes, which are sorted, and any of its RemovedNodes.
func (p *RecoveryPlan) CheckLostNodes(names []string) error {
	presentNames := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool {
		return slices.Contains(p.RemovedNodes, name) && !slices.Contains(p.LostNodes, name)
	})
	if slices.Equal(presentNames, p.LostNodes) {
		return nil
	}
	return &Error{StatusCode: http.StatusConflict, Message: fmt.Sprintf("the absent voters are %q, but the command names %q; if they can never return, run `%s`",
		p.LostNodes, names, p.FormatCommand())}
}

// GroupRecovery is the plan for one group.
type GroupRecovery struct {
	Group string `json:"group"`
	// Survivor is the answering member with the most advanced log. It is empty if no member answers.
	Survivor string `json:"survivor,omitempty"`
	// RecreatedOn is the node on which a group without a survivor starts again: a shard without any object,
	// and the control group from the newest copy of the map.
	RecreatedOn string `json:"recreated_on,omitempty"`
	// LastIndex ends the survivor's log. Later entries are lost, even if they were acknowledged.
	LastIndex   uint64 `json:"last_index"`
	ObjectCount int64  `json:"object_count"`
	// MissingBodies are lost too, unless another answering member has them.
	MissingBodies int64 `json:"missing_bodies"`
	// IsDiverged means that the group has two histories, and that the one which Survivor lacks is discarded.
	IsDiverged bool `json:"diverged,omitempty"`
	// Quarantined is a quarantined replica that is ahead of Survivor.
	Quarantined *QuarantinedSource `json:"quarantined,omitempty"`
}

// QuarantinedSource is a quarantined replica from which a recovery takes the log through LastIndex.
type QuarantinedSource struct {
	Node      string `json:"node"`
	FileName  string `json:"file_name"`
	LastIndex uint64 `json:"last_index"`
	// IsStateUsed means that the log continues no survivor's, so the group is recreated on Node with the quarantined
	// state. Only then are Cause and UnreadableRanges set.
	IsStateUsed      bool     `json:"state_used"`
	Cause            string   `json:"cause,omitempty"`
	UnreadableRanges []string `json:"unreadable_ranges,omitempty"`
}

// NodeRequest names a node.
type NodeRequest struct {
	Node string `json:"node"`
}

// NodeFlagRequest sets or clears a flag of a node.
type NodeFlagRequest struct {
	Node  string `json:"node"`
	IsSet bool   `json:"set"`
}

// RemoveRequest is the argument of RemoveNode.
type RemoveRequest struct {
	Node     string `json:"node"`
	IsForced bool   `json:"force"`
}

// DrainPreview lists the moves that draining a node causes.
type DrainPreview struct {
	Moves []Move `json:"moves"`
}

// Move takes one replica off a draining node.
type Move struct {
	Group string `json:"group"`
	// Target is empty if the group must first finish another move or get a voter back.
	Target string `json:"target,omitempty"`
	Bytes  int64  `json:"bytes"`
}

// DrainProgress counts the groups that still depend on a node.
type DrainProgress struct {
	IsDraining     bool `json:"draining"`
	WaitingCount   int  `json:"waiting_count"`
	MovingCount    int  `json:"moving_count"`
	IsSafeToRemove bool `json:"safe_to_remove"`
	// Reason says why a node that hosts no replica is not safe to remove, or why the drain of a running node moves nothing.
	Reason string `json:"reason,omitempty"`
	// HasUnprovenWrites means that those are the Reason, so waiting does not end it.
	HasUnprovenWrites bool `json:"unproven_writes,omitempty"`
}

// StopRequest names nodes that would stop together.
type StopRequest struct {
	Nodes []string `json:"nodes"`
}

// StopResult is the result of CheckStop.
type StopResult struct {
	IsSafe bool `json:"ok_to_stop"`
	// BlockingGroups would be left without a majority of complete voters.
	BlockingGroups []GroupStatus `json:"blocking_groups"`
}

// SkipResult is the result of SkipNode.
type SkipResult struct {
	// ReplicaCount is the number of replicas that stopped waiting.
	ReplicaCount int `json:"replica_count"`
}

// DiskRequest is the argument of DrainDisk.
type DiskRequest struct {
	Node       string `json:"node"`
	Directory  string `json:"directory"`
	IsCanceled bool   `json:"cancel"`
}
