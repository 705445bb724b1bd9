package siteapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestOnlyAFormerSourceAwaitsAComparison(t *testing.T) {
	for _, replication := range []*cluster.Replication{nil, {}} {
		bucket := &cluster.Bucket{Versioning: cluster.VersioningEnabled, Replication: replication}
		for _, source := range []string{"first", "first", "second"} {
			require.NoError(t, Approve(bucket, source, 0))
			require.Equal(t, replication != nil, bucket.Replica.AwaitsComparison, "source %q", source)
		}
	}
}
