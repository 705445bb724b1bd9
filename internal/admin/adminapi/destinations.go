package adminapi

// ImportedDestination is a webhook or a remote of an export. The cluster lacks it, or a bucket that uses it.
type ImportedDestination struct {
	// Kind is "webhook" or "remote".
	Kind   string `json:"kind"`
	Name   string `json:"name"`
	Origin string `json:"origin"`
	// IsPresent means that the cluster has one of this name, which stays. Origin is then that of the cluster.
	IsPresent bool `json:"present"`
	// IsSkipped means that the import adds neither it nor the notifications or replications of Buckets to it.
	IsSkipped bool `json:"skipped"`
	// Buckets are those that the import adds, and that use it in the export.
	Buckets []string `json:"buckets,omitempty"`
}
