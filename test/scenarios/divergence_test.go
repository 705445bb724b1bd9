package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestDivergedGroupStopsUntilItIsRecovered(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		intact, first, second := f.getShardMachines()
		restoreFirst, restoreSecond := first.CaptureMemoryImage(), second.CaptureMemoryImage()
		f.startMachines(first, second)
		f.putObjects(intact, 20)
		f.requireHealed()
		intact.Stop()
		restoreFirst()
		restoreSecond()
		// Each election raises the term, so the restored logs end up ranking above the intact one.
		for index := range 4 {
			first.Kill()
			second.Kill()
			f.startMachines(first, second)
			f.requireStatus(http.StatusOK, first, http.MethodPut, fmt.Sprint("after the restore ", index), makeBody(objectSize))
		}
		f.startMachines(intact)
		time.Sleep(5 * time.Second)
		f.requireUnavailable(formatKey(0), f.ListMachines()...)
		f.requireNotHealed(first, time.Minute)
		status := requireAdminCall(t, first, adminapi.GetStatus, adminapi.Empty{})
		require.True(t, hasProblem("diverged")(status), "problems: %v", status.Problems)

		plan := requireAdminCall(t, first, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
		require.Empty(t, plan.LostNodes)
		index := slices.IndexFunc(plan.Groups, func(row adminapi.GroupRecovery) bool { return row.Group == onlyShard.String() })
		require.NotEqual(t, -1, index, "groups: %v", plan.Groups)
		require.Equal(t, intact.Name, plan.Groups[index].Survivor)
		requireAdminCall(t, first, adminapi.Recover, adminapi.RecoverRequest{})
		f.requireHealed()
		f.putObject(second, "after the recovery", objectSize)
	})
}
