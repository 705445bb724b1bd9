package scenarios

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// A control voter of an earlier release would skip the fields of such an export, and the others would store them.
func TestExportOfALaterClusterVersionIsNotImported(t *testing.T) {
	for version := uint32(cluster.MinServingVersion); version < cluster.SupportedVersion; version++ {
		var later *adminapi.Backup
		runAtVersion := func(version uint32, test func(*testing.T, *machine)) {
			t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
				limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = version }
				runScenario(t, simcluster.Config{ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) { test(t, f.GetMachine(0)) })
			})
		}
		runAtVersion(version+1, func(t *testing.T, m *machine) { later = requireAdminCall(t, m, adminapi.Export, adminapi.Empty{}) })
		runAtVersion(version, func(t *testing.T, m *machine) {
			_, err := simcluster.CallAdmin(t.Context(), m, adminapi.Import, &adminapi.ImportRequest{Backup: *later})
			require.ErrorContains(t, err, "finish the upgrade")
		})
	}
}
