package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A shard that has received a discarded revision would otherwise refuse every request of the bucket.
func TestRecoveryRaisesBucketRevisionsAboveTheDiscardedOnes(t *testing.T) {
	const discardedUpdateCount = 1000
	var knownMapVersion, deliveredRevision uint64 = discardedUpdateCount, discardedUpdateCount
	for range 2 {
		s := newTestMachine(t)
		s.getMap().ClusterVersion = cluster.Version2
		require.Nil(t, s.apply(command{CreateBucket: &cluster.Bucket{ID: 1, Name: "photos", Revision: 1}}))
		reset := &placementReset{Group: cluster.ControlGroup, Voters: []cluster.NodeID{1}, KnownMapVersion: knownMapVersion}
		require.Nil(t, s.apply(command{ResetPlacement: reset}))
		revision := s.getMap().Buckets["photos"].Revision
		require.Greater(t, revision, deliveredRevision)
		knownMapVersion, deliveredRevision = s.getMap().Version+discardedUpdateCount, revision+discardedUpdateCount
	}
}
