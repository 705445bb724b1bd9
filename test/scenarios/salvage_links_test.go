package scenarios

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestStartDeletesTheHardLinksOfAnInterruptedSalvage(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, target, _ := f.getShardMachines()
		f.putObjects(leader, blockFillingCount)
		f.corruptBlock(target, makeObjectTablePrefix(onlyShard))
		f.flagCorruption(target)
		target.FillMetadataVolume(0)
		target.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
			if volume == simcluster.VolumeMetadata && operation == disktest.OpSync && hasQuarantinedDirectory(target) {
				target.Kill()
			}
			return nil
		})
		// The kill may fail this start.
		_ = target.Start()
		target.Kill()
		target.SetInjector(nil)
		target.ClearMetadataVolume()
		f.startMachines(target)
		f.requireHealed()

		fileSystem := target.GetDisks().Metadata
		names, err := fileSystem.List(simcluster.DataDirectory)
		require.NoError(t, err)
		index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "metadata.suspect-") })
		require.GreaterOrEqual(t, index, 0)
		names, err = fileSystem.List(path.Join(simcluster.DataDirectory, names[index]))
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.Regexp(t, `^identity\.|\.sst$`, name, "expected only the damaged tables and the node ID")
		}
	})
}
