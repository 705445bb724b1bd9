package adminapi

// The operations of `kavrel cluster erase-deleted`.
var (
	StartErasure = Operation[EraseRequest, Erasure]{PathPrefix + "cluster/erase-deleted"}
	PollErasure  = Operation[Erasure, Erasure]{PathPrefix + "cluster/erase-deleted-progress"}
)

// EraseRequest is that of StartErasure.
type EraseRequest struct {
	// IsThisSiteOnly accepts that the second site of a replicated bucket keeps the versions.
	IsThisSiteOnly bool `json:"this_site_only,omitempty"`
}

// Erasure is the progress of the removal of deleted versions from the nodes' files.
type Erasure struct {
	ID string `json:"id"`
	// IsConfirmed means that no file of the NodeCount storage nodes has a version that was deleted before StartErasure.
	IsConfirmed bool `json:"confirmed"`
	NodeCount   int  `json:"node_count"`
	// Obstacles has an element for each node that has not confirmed it.
	Obstacles []ErasureObstacle `json:"obstacles,omitempty"`
}

// ErasureObstacle says why a node may still have a deleted version.
type ErasureObstacle struct {
	Node   string `json:"node"`
	Reason string `json:"reason"`
}
