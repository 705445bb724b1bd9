package scenarios

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestOldMarkerDoesNotValidateAnOldDisk(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		a, b, c := f.getShardMachines()
		b.Stop()
		image := b.CaptureImage()
		b.SwapRuntimeDirectory()
		f.startMachines(b)
		f.requireHealed()
		c.Stop()
		f.putObjects(a, 20)
		b.Stop()
		a.Stop()
		b.RestoreImage(image)
		b.SwapRuntimeDirectory()
		f.startMachines(b, c)
		f.requireUnavailable(formatKey(0), b, c)
		f.startMachines(a)
		f.requireHealed()
	})
}

func TestCleanRebootServesWhileAnotherNodeIsDown(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		a, b, c := f.getShardMachines()
		c.CutPower(0)
		for index, rebooted := range []*machine{b, a, b} {
			rebooted.Stop()
			rebooted.CutPower(0)
			f.startMachines(rebooted)
			f.putObject(rebooted, formatKey(index), objectSize)
			f.requireObjects(a, b)
		}
		f.startMachines(c)
		f.requireHealed()
	})
}

func TestCopyOfACleanlyStoppedDiskStartsOnlyOnce(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		a, b, c := f.getShardMachines()
		c.Kill()
		b.Stop()
		image := b.CaptureImage()
		f.startMachines(b, c)
		f.requireHealed()
		f.Partition(a)
		f.putObjects(b, 2)
		c.Kill()
		b.RestoreImage(image)
		b.CutPower(100)
		// A heartbeat of a would expose the restore, so a must have stepped down.
		time.Sleep(10 * time.Second)
		// The reset drops the entries that are queued for a.
		f.Network.ResetConnections(a.Name)
		f.Network.Heal()
		f.startMachines(b)
		f.requireUnavailable(formatKey(0), a, b)
		f.startMachines(c)
		f.requireHealed()
	})
}

func TestStatusNamesTheRecoveryOfRestoredVoters(t *testing.T) {
	for name, counts := range map[string]struct{ restored, wiped int }{"all": {3, 0}, "two": {2, 0}, "one beside a wiped one": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				machines := f.ListMachines()
				asked := machines[2]
				f.putObjects(asked, 3)
				f.requireHealed()
				var images []simcluster.Disks
				for _, m := range machines {
					m.Stop()
					images = append(images, m.CaptureImage())
				}
				f.startMachines(machines...)
				f.requireStatus(http.StatusOK, asked, http.MethodPut, "after the copy", makeBody(objectSize))
				f.requireHealed()
				for index, m := range machines {
					if m.Stop(); index < counts.restored {
						m.RestoreImage(images[index])
					} else if index < counts.restored+counts.wiped {
						m.Wipe()
					}
				}
				f.startMachines(machines...)
				f.requireUnavailable(formatKey(0), asked)

				status := requireAdminCall(t, asked, adminapi.GetStatus, adminapi.Empty{})
				index := slices.IndexFunc(status.Problems, func(problem adminapi.Problem) bool { return problem.Code == "rolled_back" })
				require.NotEqual(t, -1, index, "problems: %v", status.Problems)
				require.Contains(t, status.Problems[index].Action, "kavrel cluster recover")
				require.False(t, hasProblem("no_leader")(status), "the status promises an election")
				plan := requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
				require.Len(t, plan.Groups, 2)
				// A wiped node counts as absent if the map has recorded it as down.
				require.LessOrEqual(t, len(plan.LostNodes), counts.wiped)
				requireAdminCall(t, asked, adminapi.Recover, adminapi.RecoverRequest{LostNodes: plan.LostNodes})
				f.requireHealed()
				f.putObject(asked, "after the recovery", objectSize)
			})
		})
	}
}

func getReadiness(m *machine) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	m.GetNode().Admin.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/readyz", nil))
	return recorder
}

func TestNodeIsNotReadyWhileItsVotersWait(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		a, b, c := f.getShardMachines()
		c.Kill()
		b.CutPower(0)
		f.startMachines(b)
		time.Sleep(10 * time.Second)
		require.Equal(t, http.StatusServiceUnavailable, getReadiness(b).Code)
		require.Contains(t, getReadiness(b).Body.String(), "start-up check")
		require.Equal(t, http.StatusOK, getReadiness(a).Code, "a node that only lacks a leader")
		f.startMachines(c)
		f.requireHealed()
		for _, m := range f.ListMachines() {
			require.Equal(t, http.StatusOK, getReadiness(m).Code)
		}
	})
}

func TestNodesThatCanServeAreReadyAfterAPowerCutThatOneNodeDoesNotSurvive(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6, ShardCount: 24}, func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			m.CutPower(0)
		}
		survivors := f.ListMachines()[1:]
		f.startMachines(survivors...)
		for range 100 {
			time.Sleep(4321 * time.Millisecond)
			for _, m := range survivors {
				require.Equal(t, http.StatusOK, getReadiness(m).Code)
				require.Contains(t, getReadiness(m).Body.String(), "start-up check")
			}
		}
	})
}
