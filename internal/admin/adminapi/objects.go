package adminapi

// MaxListedBadCopies bounds Verification.BadCopies and Verification.BadMetadata.
const MaxListedBadCopies = 1000

// VerifyRequest selects the copies to verify. An empty field selects all.
type VerifyRequest struct {
	Node   string `json:"node,omitempty"`
	Bucket string `json:"bucket,omitempty"`
}

// Verification is the whole state of a verification, so any node can continue it at any later time.
type Verification struct {
	VerifyRequest
	ClusterID string `json:"cluster_id"`
	// ExpectedCopyCount is the number of copies on the selected replicas at the start, in all buckets.
	ExpectedCopyCount int64 `json:"expected_copy_count"`
	CopyCount         int64 `json:"copy_count"`
	ByteCount         int64 `json:"byte_count"`
	MissingCount      int64 `json:"missing_count"`
	CorruptCount      int64 `json:"corrupt_count"`
	UnreadableCount   int64 `json:"unreadable_count"`
	// BadCopies lists the first of the missing, corrupt and unreadable copies.
	BadCopies []BadCopy `json:"bad_copies"`
	// HasMetadata is false if a bucket is selected or the cluster version is 1. Only bodies are verified then.
	HasMetadata bool `json:"includes_metadata"`
	// MetadataByteCount is the size of the metadata files that were read.
	MetadataByteCount int64         `json:"metadata_byte_count"`
	BadMetadata       []BadMetadata `json:"bad_metadata"`
	// FormatVersion is the highest cluster version of the release that started the verification. A command of a release
	// before version 5 drops it, together with ChildShards and VerifyCursor.SlotCount.
	FormatVersion uint32 `json:"format_version,omitempty"`
	// ChildShards are the shards that a split has created and whose replicas have been added to Pending.
	ChildShards []uint32 `json:"child_shards,omitempty"`
	// Pending are the replicas that are not finished, and Failed those that could not be read to their end.
	Pending []VerifyCursor `json:"pending"`
	Failed  []VerifyCursor `json:"failed"`
}

// IsClean reports whether every selected copy was read and found good.
func (v *Verification) IsClean() bool {
	return len(v.Pending) == 0 && len(v.Failed) == 0 && len(v.BadMetadata) == 0 && v.MissingCount == 0 && v.CorruptCount == 0 && v.UnreadableCount == 0
}

// BadMetadata is a damaged metadata file of a node, or a replica whose state differs from another's.
type BadMetadata struct {
	Node string `json:"node"`
	// Group is empty for a file.
	Group  string `json:"group,omitempty"`
	Damage string `json:"damage"`
}

// VerifyKind says what a cursor reads.
type VerifyKind string

// A cursor reads the bodies of one replica, the metadata files of one node, or the state of all voters of one group.
const (
	VerifyBodies VerifyKind = ""
	VerifyFiles  VerifyKind = "files"
	VerifyState  VerifyKind = "state"
	// VerifyFragments reads the fragments that one node holds of one shard.
	VerifyFragments VerifyKind = "fragments"
)

// VerifyCursor is the position of a verification in one replica, node or group.
type VerifyCursor struct {
	Kind   VerifyKind `json:"kind,omitempty"`
	Node   string     `json:"node"`
	NodeID uint64     `json:"node_id"`
	Shard  uint32     `json:"shard"`
	// ShardNodeIDs are the nodes that had the shard's replicas when the cursor was created.
	ShardNodeIDs []uint64 `json:"shard_node_ids,omitempty"`
	// Generation is that of the shard's membership at that time, and IsVoter says whether the node was a voter in it.
	Generation uint32 `json:"generation,omitempty"`
	IsVoter    bool   `json:"voter,omitempty"`
	// SlotCount is the number of the node's slots, for VerifyFragments.
	SlotCount int `json:"slot_count,omitempty"`
	// RestartCount is the number of earlier cursors that failed because the node lacked one of those slots.
	RestartCount int `json:"restart_count,omitempty"`
	// After is the ID of the last verified chunk.
	After []byte `json:"after,omitempty"`
	// IsUnconfirmed means that the replica was not current at its first page, so the cursor fails after its last.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// LatestSalvage is what the node reported at the start, if it answered. Any other value later means damage.
	LatestSalvage *string `json:"latest_salvage,omitempty"`
	// FileCursor and Start are the positions of the kinds VerifyFiles and VerifyState.
	FileCursor uint64 `json:"file_cursor,omitempty,string"`
	Start      []byte `json:"start,omitempty"`
	Error      string `json:"error,omitempty"`
}

// IsSameReplica reports whether both cursors have the same kind, node and shard.
func (c VerifyCursor) IsSameReplica(other VerifyCursor) bool {
	return c.Kind == other.Kind && c.NodeID == other.NodeID && c.Shard == other.Shard
}

// ChunkName identifies a chunk and the object that it belongs to.
type ChunkName struct {
	Shard   uint32 `json:"shard"`
	ChunkID string `json:"chunk_id"`
	Bucket  string `json:"bucket"`
	Key     string `json:"key"`
}

// CopyState is the result of reading one copy.
type CopyState string

// Copy states.
const (
	CopyGood    CopyState = "good"
	CopyMissing CopyState = "missing"
	CopyCorrupt CopyState = "corrupt"
	// CopyUnreadable means that the node may have an intact copy, but cannot read it now.
	CopyUnreadable CopyState = "unreadable"
	// CopyUnknown means that the node did not answer.
	CopyUnknown CopyState = "unknown"
)

// BadCopy is a copy that failed verification. It is already queued for repair, unless the cause is a limit of the process.
type BadCopy struct {
	ChunkName
	Node  string    `json:"node"`
	State CopyState `json:"state"`
}

// LocateRequest is the argument of LocateObject.
type LocateRequest struct {
	Bucket    string `json:"bucket"`
	Key       string `json:"key"`
	VersionID string `json:"version_id,omitempty"`
	// Offset selects the first chunk to check.
	Offset int64 `json:"offset,omitempty"`
}

// Location says where an object's copies are.
type Location struct {
	Shard GroupStatus `json:"shard"`
	// Error says why the shard did not describe the object. The fields below it are then empty.
	Error     string          `json:"error,omitempty"`
	VersionID string          `json:"version_id,omitempty"`
	Size      int64           `json:"size"`
	Chunks    []ChunkLocation `json:"chunks"`
	// NextOffset is zero if Chunks reaches the end of the object.
	NextOffset int64 `json:"next_offset,omitempty"`
}

// ChunkLocation has the state of each copy of a chunk, in the order of Location.Shard.Replicas.
type ChunkLocation struct {
	ChunkID string `json:"chunk_id"`
	Offset  int64  `json:"offset"`
	Size    int64  `json:"size"`
	// Copies is empty for a coded chunk, which has Stripe.
	Copies []CopyState     `json:"copies"`
	Stripe *StripeLocation `json:"stripe,omitempty"`
}

// DamageRequest is the argument of ListDamage.
type DamageRequest struct {
	Bucket       string `json:"bucket,omitempty"`
	MaxCopyCount int    `json:"max_copy_count"`
	Limit        int    `json:"limit"`
}

// DamageList names the chunks with few copies on answering nodes. It knows only of the damage that was found so far.
type DamageList struct {
	Chunks      []DamagedChunk `json:"chunks"`
	IsTruncated bool           `json:"truncated"`
	// Shards have so few answering replicas with a finished scan that any of their chunks may qualify.
	Shards []GroupStatus `json:"shards"`
}

// DamagedChunk is a chunk and the number of its copies, including unreadable ones.
type DamagedChunk struct {
	ChunkName
	CopyCount int `json:"copy_count"`
}

// WriteOffRequest is the argument of WriteOff.
type WriteOffRequest struct {
	Bucket   string `json:"bucket"`
	Key      string `json:"key"`
	IsDryRun bool   `json:"dry_run"`
	// IgnoredNodes names nodes outside the shard whose copies are given up if they do not answer.
	IgnoredNodes []string `json:"ignored_nodes,omitempty"`
}

// WriteOffResult lists what WriteOff deleted, or would delete.
type WriteOffResult struct {
	VersionIDs []string `json:"version_ids"`
	UploadIDs  []string `json:"upload_ids"`
	// HasInterruptedWrite means a PUT that may have been acknowledged, but is not yet a version.
	HasInterruptedWrite bool `json:"interrupted_write,omitempty"`
	// SparesDownloads is false below cluster version 3, where a write-off collects other removed versions of its shard early.
	SparesDownloads bool `json:"spares_downloads"`
}
