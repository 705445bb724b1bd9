package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestPlanNamesEachChangeOfADiscardedMap(t *testing.T) {
	newMap := func() *cluster.Map {
		return &cluster.Map{
			Buckets:     map[string]*cluster.Bucket{"photos": {ID: 1, Name: "photos"}},
			AccessKeys:  map[string]*cluster.AccessKey{"KV1": {ID: "KV1", Secret: "1"}},
			Revocations: map[string]*cluster.Revocation{},
			Nodes:       map[cluster.NodeID]*cluster.Node{1: {ID: 1, Name: "node1"}},
		}
	}
	for _, test := range []struct {
		expected string
		change   func(kept, discarded *cluster.Map)
	}{
		{"", func(_, m *cluster.Map) { m.Buckets["photos"].Revision++ }},
		{"", func(m, _ *cluster.Map) { m.AccessKeys, m.Revocations["KV1"] = nil, &cluster.Revocation{MapVersion: 2} }},
		{`"photos" is lost with 3 objects, until an import`, func(m, _ *cluster.Map) { m.Buckets = nil }},
		{"another bucket of that name", func(_, m *cluster.Map) { m.Buckets["photos"].ID++ }},
		{`"photos" has other settings`, func(_, m *cluster.Map) { m.Buckets["photos"].ObjectLock.IsEnabled = true }},
		{`"photos" has other settings`, func(_, m *cluster.Map) { m.Buckets["photos"].PendingVersioning = cluster.VersioningEnabled }},
		{"with the ACL public-read are private", func(_, m *cluster.Map) { m.Buckets["photos"].HasPublicObjects = true }},
		{`KV1 ("") is lost`, func(m, _ *cluster.Map) { m.AccessKeys = nil }},
		{"another secret", func(_, m *cluster.Map) { m.AccessKeys["KV1"].Secret = "2" }},
		{"settings differ", func(_, m *cluster.Map) { m.Settings.IsRebalancePaused = true }},
		{"is no member", func(m, _ *cluster.Map) { m.Nodes = nil }},
		{"removal of node1 is undone", func(_, m *cluster.Map) { m.Nodes[1].IsRemoved, m.Nodes[1].State = true, cluster.NodeGone }},
	} {
		kept, discarded := newMap(), newMap()
		test.change(kept, discarded)
		differences := listDifferences(kept, discarded, func(cluster.BucketID) string { return "3 objects" })
		if test.expected == "" {
			require.Empty(t, differences)
			continue
		}
		require.Len(t, differences, 1, test.expected)
		require.Contains(t, differences[0], test.expected)
	}
}
