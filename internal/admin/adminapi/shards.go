package adminapi

// Operations on shards.
var (
	ListShards = Operation[Empty, []Shard]{PathPrefix + "shard/list"}
	// SplitShard returns once the split is requested. GetSplit takes its child.
	SplitShard = Operation[ShardRequest, Split]{PathPrefix + "shard/split"}
	GetSplit   = Operation[ShardRequest, Split]{PathPrefix + "shard/get-split"}
)

// ShardRequest names one shard.
type ShardRequest struct {
	Shard uint32 `json:"shard"`
}

// Shard describes a shard that serves a range of key positions.
type Shard struct {
	ID uint32 `json:"id"`
	// FirstPosition and LastPosition have 16 hexadecimal digits. Share is the fraction of all positions between them.
	FirstPosition string  `json:"first_position"`
	LastPosition  string  `json:"last_position"`
	Share         float64 `json:"share"`
	// Parent is absent for a shard that cluster init has created.
	Parent *uint32  `json:"parent,omitempty"`
	Health Health   `json:"health"`
	Leader string   `json:"leader"`
	Nodes  []string `json:"nodes"`
	// ObjectCount and Bytes include the other side of a split until shortly after that has finished.
	ObjectCount int64 `json:"object_count"`
	Bytes       int64 `json:"bytes"`
	// Split is the latest of which the shard is the parent, unless that has finished.
	Split *Split `json:"split,omitempty"`
}

// Split describes the division of a shard.
type Split struct {
	Parent uint32 `json:"parent"`
	Child  uint32 `json:"child"`
	// Phase is "pending", "inheriting", "finished" or "abandoned".
	Phase         string `json:"phase"`
	AbandonReason string `json:"abandon_reason,omitempty"`
}
