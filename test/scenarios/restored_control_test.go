package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestRestoredControlGroupContinuesFromTheNewestMap(t *testing.T) {
	for name, isOutsiderLate := range map[string]bool{"other nodes run": false, "other nodes start later": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 1}, func(t *testing.T, f *fixture) {
				const keyCount = 30
				isOutsider := func(m *machine) bool { return m.GetNode().Host.GetGroup(cluster.ControlGroup) == nil }
				outsider := f.GetMachine(slices.IndexFunc(f.ListMachines(), isOutsider))
				voters := slices.DeleteFunc(slices.Clone(f.ListMachines()), isOutsider)
				var restoreFunctions []func()
				for _, voter := range voters {
					restoreFunctions = append(restoreFunctions, voter.CaptureMemoryImage())
				}
				f.startMachines(voters...)
				f.requireHealed()
				for range keyCount {
					requireAdminCall(t, outsider, adminapi.CreateKey, adminapi.Key{Name: "earlier"})
				}
				if isOutsiderLate {
					outsider.Kill()
				}
				for _, restoreImage := range restoreFunctions {
					restoreImage()
				}
				f.startMachines(voters...)
				time.Sleep(10 * time.Second)
				if isOutsiderLate {
					f.startMachines(outsider)
					time.Sleep(10 * time.Second)
				}

				plan := requireAdminCall(t, voters[0], adminapi.Recover, adminapi.RecoverRequest{})
				require.NotEmpty(t, plan.Groups)
				require.Equal(t, cluster.ControlGroup.String(), plan.Groups[0].Group)
				f.requireHealed()
				requireAdminCall(t, voters[0], adminapi.CreateKey, adminapi.Key{Name: "later"})
				for _, m := range f.ListMachines() {
					require.Len(t, m.GetNode().Control.GetMap().AccessKeys, keyCount+1)
				}
			})
		})
	}
}
