package scenarios

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestWaitAfterAPowerLossNamesItsCommand(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		a, b, c := f.getShardMachines()
		f.putObjects(a, 2)
		f.requireHealed()
		for _, m := range f.ListMachines() {
			m.CutPower(0)
		}
		f.startMachines(a, b)
		time.Sleep(10 * time.Second)
		command := "`kavrel node skip " + c.Name + "`"
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			var body []byte
			if method == http.MethodPut {
				body = makeBody(objectSize)
			}
			require.Contains(t, string(f.requireStatus(http.StatusServiceUnavailable, a, method, "other", body).Body), command, method)
		}
		require.True(t, slices.ContainsFunc(requireAdminCall(t, a, adminapi.GetStatus, adminapi.Empty{}).Problems, func(problem adminapi.Problem) bool {
			return problem.Code == "startup_check" && strings.Contains(problem.Action, command)
		}))
		// `kavrel node remove` begins with this call, which needs the control group.
		_, err := simcluster.CallAdmin(t.Context(), a, adminapi.GetDrainProgress, &adminapi.NodeRequest{Node: c.Name})
		require.ErrorContains(t, err, command)
		_, err = simcluster.CallAdmin(t.Context(), a, adminapi.RemoveNode, &adminapi.RemoveRequest{Node: c.Name})
		require.ErrorContains(t, err, command)
		require.NotContains(t, err.Error(), "wait until")
		requireAdminCall(t, a, adminapi.SkipNode, adminapi.NodeRequest{Node: c.Name})
		f.requireObjects(a, b)
	})
}
