package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
)

// writeAtBothSites returns the IDs of a write at the first site, whose shard has been lost after moveCount moves and
// recreated during an outage, and of a later write at the promoted site.
func writeAtBothSites(t *testing.T, moveCount uint32) (earlier, later object.VersionID) {
	first, second := newFixture(t), newFixture(t)
	first.setVersioning(cluster.VersioningEnabled)
	first.membership.Generation = 256 * (moveCount + 1)
	second.bucket.Replica = &cluster.Replica{Source: "first"}
	require.NoError(t, siteapi.Promote(second.bucket))
	second.setVersioning(cluster.VersioningEnabled)
	second.syncBucket()
	return first.put("key", 1).VersionID, second.put("key", 1).VersionID
}

func TestPromotionOutranksASequenceThatOutgrowsItsTermDuringTheOutage(t *testing.T) {
	for _, moveCount := range []uint32{8, 30} {
		earlier, later := writeAtBothSites(t, moveCount)
		require.Positive(t, earlier>>object.TermShift)
		require.Greater(t, later, earlier)
	}
}
