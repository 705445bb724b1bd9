package adminapi

// CodingSummary describes erasure coding. A cluster without a version of STANDARD_IA has none.
type CodingSummary struct {
	// Code is that of new stripes. It is empty if the cluster is too small, and Reason then says why.
	Code   string `json:"code,omitempty"`
	Reason string `json:"reason,omitempty"`
	// QueuedObjectCount versions, with QueuedBytes, still have chunks with full copies.
	QueuedObjectCount int64 `json:"queued_object_count"`
	QueuedBytes       int64 `json:"queued_bytes"`
	StripeCount       int64 `json:"stripe_count"`
	// ChunkCount and LogicalBytes cover the coded chunks, and StoredBytes their stripes with parity and deleted members.
	ChunkCount   int64 `json:"chunk_count"`
	LogicalBytes int64 `json:"logical_bytes"`
	StoredBytes  int64 `json:"stored_bytes"`
	// MissingFragments and MissingBytes are the backlog of the holders that answered. RepairSummary includes them.
	MissingFragments int64 `json:"missing_fragments"`
	MissingBytes     int64 `json:"missing_bytes"`
	// BytesPerSecond is the rate at which that backlog is rebuilt.
	BytesPerSecond float64 `json:"bytes_per_second"`
	// SpareHolderCount is the number of further holders that every stripe can lose. It is nil without a stripe,
	// and negative if too few holders of some shard are known to be complete.
	SpareHolderCount *int `json:"spare_holder_count,omitempty"`
}

// HolderStatus describes one node of one slot of a shard's stripes.
type HolderStatus struct {
	Code string `json:"code"`
	Slot int    `json:"slot"`
	Node string `json:"node"`
	// IsIncoming means that the node is to replace the slot's holder.
	IsIncoming       bool  `json:"incoming,omitempty"`
	IsComplete       bool  `json:"complete"`
	MissingFragments int64 `json:"missing_fragments,omitempty"`
}

// StripeLocation is the result of rehashing the stripe of a coded chunk.
type StripeLocation struct {
	StripeID string `json:"stripe_id"`
	Code     string `json:"code"`
	// Slot is that of the chunk.
	Slot int `json:"slot"`
	// IsReadable means that the chunk's fragment is good, or enough others are.
	IsReadable bool               `json:"readable"`
	Fragments  []FragmentLocation `json:"fragments"`
}

// FragmentLocation is the best state that any node has of one fragment.
type FragmentLocation struct {
	Slot  int       `json:"slot"`
	Node  string    `json:"node,omitempty"`
	State CopyState `json:"state"`
}
