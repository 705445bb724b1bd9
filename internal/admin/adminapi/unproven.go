package adminapi

// UnprovenLog names the log entries that a former replica has kept, because its shard may lack them.
type UnprovenLog struct {
	Node  string `json:"node"`
	Shard uint32 `json:"shard"`
	// The entries from FirstIndex through LastIndex are unproven. For those before FirstSavedIndex, only the replica's
	// state is left.
	FirstIndex      uint64 `json:"first_index"`
	FirstSavedIndex uint64 `json:"first_saved_index"`
	LastIndex       uint64 `json:"last_index"`
	LastTerm        uint64 `json:"last_term"`
}

// UnprovenRequest asks for the writes of Log from FirstIndex on.
type UnprovenRequest struct {
	Log        UnprovenLog `json:"log"`
	FirstIndex uint64      `json:"first_index"`
}

// UnprovenWrite is a write in an UnprovenLog whose effect the shard lacks. Its client may have had no acknowledgement.
type UnprovenWrite struct {
	Index uint64 `json:"index"`
	// Operation is put, delete, replace-metadata, update-version, put-part or complete-upload.
	Operation string `json:"operation"`
	// Bucket is the bucket's name, or its ID if the cluster map lacks it.
	Bucket    string `json:"bucket"`
	Key       string `json:"key"`
	UnixMilli int64  `json:"unix_milli"`
}

// UnprovenWrites is a page of the writes that a shard lacks. NextIndex is zero on the last one.
type UnprovenWrites struct {
	Writes    []UnprovenWrite `json:"writes"`
	NextIndex uint64          `json:"next_index,omitempty"`
}
