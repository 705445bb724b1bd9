package scenarios

import (
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestUnreadableQuarantineFileBlocksOnlyTheRecoveryOfItsGroup(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		target, lagging := f.quarantineOnlyCurrentReplica(makeObjectTablePrefix(onlyShard))
		disk, directory := target.GetDisks().Metadata, path.Join(path.Dir(metadataDirectory), "quarantine")
		filePath := path.Join(directory, "created")
		file, err := disk.Create(filePath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		planWithFile := func(name string) (*adminapi.RecoveryPlan, error) {
			require.NoError(t, disk.Rename(filePath, path.Join(directory, name)))
			filePath = path.Join(directory, name)
			return simcluster.CallAdmin(t.Context(), lagging, adminapi.Recover, &adminapi.RecoverRequest{IsDryRun: true})
		}
		for _, name := range []string{"group-0-label.sst", "intact-group-0-label.sst", "renamed.sst"} {
			_, err := planWithFile(name)
			require.ErrorContains(t, err, "quarantine/"+name+" on "+target.Name)
		}
		plan, err := planWithFile("group-10-label.sst")
		require.NoError(t, err)
		require.Equal(t, target.Name, plan.Groups[0].Quarantined.Node)
	})
}
