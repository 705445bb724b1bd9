package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func TestCheckedCopiesDetermineTheHealth(t *testing.T) {
	const good, corrupt = adminapi.CopyGood, adminapi.CopyCorrupt
	for expected, copies := range map[adminapi.Health][]adminapi.CopyState{
		adminapi.HealthHealed: {good, good, good}, adminapi.HealthHealing: {good, corrupt, good}, adminapi.HealthAtRisk: {adminapi.CopyMissing, corrupt, good},
		adminapi.HealthUnavailable: {corrupt, corrupt, adminapi.CopyUnreadable}, adminapi.HealthLost: {corrupt, corrupt, corrupt},
	} {
		require.Equal(t, expected, newFixture(7, 1).GetGroup(0).BuildCheckedStatus([][]adminapi.CopyState{copies, {good, good, good}}).Health)
	}
}
