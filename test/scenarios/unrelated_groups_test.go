package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Two voters of each shard are restored. The shards have no common node, and the control group keeps an intact majority.
func TestRecoveryOfUnrelatedGroupsKeepsTheNamedHistory(t *testing.T) {
	// The placement depends on the random node IDs, and most placements are suitable.
	for isPlacementSuitable := false; !isPlacementSuitable; {
		runScenario(t, simcluster.Config{NodeCount: 9, ShardCount: 2, RetainedEntryCount: 1024}, func(t *testing.T, f *fixture) {
			controlVoters := f.listVoters(cluster.ControlGroup)
			var intact, restored []*machine
			for shard := range cluster.GroupID(2) {
				voters := f.listVoters(shard)
				index := max(slices.IndexFunc(voters, func(m *machine) bool { return slices.Contains(controlVoters, m) }), 0)
				intact = append(intact, voters[index])
				restored = append(restored, slices.Delete(voters, index, index+1)...)
			}
			if isPlacementSuitable = len(excludeMachines(controlVoters, restored...)) > len(controlVoters)/2; isPlacementSuitable {
				f.requireRecoveryOfNamedHistory(intact, restored)
			}
		})
	}
}

func (f *fixture) requireRecoveryOfNamedHistory(intact, restored []*machine) {
	t := f.t
	var restoreFunctions []func()
	for _, m := range restored {
		restoreFunctions = append(restoreFunctions, m.CaptureMemoryImage())
	}
	f.startMachines(restored...)
	f.requireHealed()
	f.putObjects(intact[0], 10)
	f.requireHealed()
	for _, m := range intact {
		m.Stop()
	}
	for _, restore := range restoreFunctions {
		restore()
	}
	f.startMachines(restored...)
	time.Sleep(10 * time.Second)
	for index := range 40 {
		f.requireStatus(http.StatusOK, restored[0], http.MethodPut, fmt.Sprint("after the restore ", index), makeBody(objectSize))
	}
	f.startMachines(intact...)
	time.Sleep(10 * time.Second)

	for _, names := range [][]string{nil, {intact[0].Name}, {intact[0].Name, intact[1].Name, "unknown"}} {
		_, err := simcluster.CallAdmin(t.Context(), restored[0], adminapi.Recover, &adminapi.RecoverRequest{HistoryNodes: names})
		require.ErrorContains(t, err, "--keep-history-of", "named nodes: %v", names)
	}
	plan := requireAdminCall(t, restored[0], adminapi.Recover, adminapi.RecoverRequest{HistoryNodes: []string{intact[0].Name, intact[1].Name}})
	require.Len(t, plan.Groups, 2)
	require.Equal(t, "kavrel cluster recover --keep-history-of "+intact[0].Name+","+intact[1].Name, plan.FormatCommand())
	f.requireHealed()
	f.requireObjects(f.ListMachines()...)
}
