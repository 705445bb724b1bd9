package cluster

// Cluster versions. A version covers log commands, their effects, peer methods and disk formats. Nothing of a
// version is sent or stored before Map.ClusterVersion has reached it.
const (
	Version1 = 1
	// CHANGELOG.md describes the later versions, and docs/formats.md assigns their field numbers.
	Version2 = 2
	Version3 = 3
	Version4 = 4
	Version5 = 5

	// MinServingVersion is the lowest version at which this release serves clients, and the lowest that a peer must support.
	MinServingVersion = Version3
	// SupportedVersion is the highest version that this release implements.
	SupportedVersion = Version5
)

// IsObsolete reports whether m, which may be nil, has a version at which no client is served.
func (m *Map) IsObsolete() bool { return m != nil && m.ClusterVersion < MinServingVersion }
