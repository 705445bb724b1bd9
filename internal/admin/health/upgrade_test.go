package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestClusterOfAnObsoleteVersionIsNotHealed(t *testing.T) {
	f := newFixture(4, 2)
	require.True(t, f.BuildStatus("").IsHealed)
	f.Map.ClusterVersion = cluster.Version2
	status := f.BuildStatus("")
	require.False(t, status.IsHealed)
	require.Equal(t, adminapi.HealthUnavailable, status.Health)
	require.Equal(t, "upgrade_pending", status.Problems[0].Code)
}
