package cluster

// Cluster versions. A version covers log commands, their effects, peer methods and disk formats. Nothing of a
// version is sent or stored before Map.ClusterVersion has reached it.
const (
	Version1 = 1
	// Version2 and Version3 are described in CHANGELOG.md.
	Version2 = 2
	Version3 = 3

	// SupportedVersion is the highest version that this release implements.
	SupportedVersion = Version3
)
