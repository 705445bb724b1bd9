package scenarios

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestFailedLogSyncEndsTheProcessWithoutAPanic(t *testing.T) {
	for name, causeSync := range map[string]func(f *fixture, leader, target *machine){
		"commit": func(f *fixture, leader, _ *machine) { f.putObjects(leader, 5) },
		"log rotation": func(f *fixture, _, target *machine) {
			store := target.GetNode().Metadata
			require.NoError(f.t, store.LogData(nil, pebble.NoSync))
			_, err := store.AsyncFlush()
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, target, _ := f.getShardMachines()
				f.putObjects(leader, 3)
				target.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, path string) error {
					if volume == simcluster.VolumeMetadata && operation == disktest.OpSync && strings.HasSuffix(path, ".log") {
						return disktest.ErrInjected
					}
					return nil
				})
				causeSync(f, leader, target)
				require.ErrorIs(t, target.GetExitError(), disktest.ErrInjected)
				target.SetInjector(nil)
				f.startMachines(target)
				f.requireHealed()
			})
		})
	}
}
