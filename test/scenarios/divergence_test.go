package scenarios

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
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

// writeHistory creates keyCount access keys, and a bucket with objectCount objects.
func (f *fixture) writeHistory(m *machine, bucket string, keyCount, objectCount int) {
	f.t.Helper()
	requireAdminCall(f.t, m, adminapi.CreateBucket, adminapi.Bucket{Name: bucket})
	for range keyCount {
		requireAdminCall(f.t, m, adminapi.CreateKey, adminapi.Key{Name: bucket})
	}
	for index := range objectCount {
		response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/" + bucket + "/" + formatKey(index), Body: []byte(bucket)})
		require.NoError(f.t, err)
		require.Equal(f.t, http.StatusOK, response.Status)
	}
}

// recoverFromTwoHistories calls writeOriginal, undoes that on two of three machines, calls writeRestored without the
// third, and recovers the diverged groups.
func (f *fixture) recoverFromTwoHistories(writeOriginal, writeRestored func(*machine)) {
	f.createTwoHistories(writeOriginal, writeRestored)
	require.NotEmpty(f.t, requireAdminCall(f.t, f.GetMachine(1), adminapi.Recover, adminapi.RecoverRequest{}).Groups)
	f.requireHealed()
}

// createTwoHistories leaves the original history on machine 0, and the restored one on the other two.
func (f *fixture) createTwoHistories(writeOriginal, writeRestored func(*machine)) {
	intact, first, second := f.GetMachine(0), f.GetMachine(1), f.GetMachine(2)
	restoreFirst, restoreSecond := first.CaptureMemoryImage(), second.CaptureMemoryImage()
	f.startMachines(first, second)
	f.requireHealed()
	writeOriginal(intact)
	f.requireHealed()
	intact.Stop()
	restoreFirst()
	restoreSecond()
	f.startMachines(first, second)
	time.Sleep(10 * time.Second)
	writeRestored(first)
	f.startMachines(intact)
	time.Sleep(10 * time.Second)
}

// Only the control group, which is recovered first, makes the original history the longer one.
func TestRepeatedRecoveryKeepsTheHistoryThatItSelected(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 1024}, func(t *testing.T, f *fixture) {
		const objectCount = 5
		f.createTwoHistories(
			func(m *machine) { f.writeHistory(m, "original", 60, objectCount) },
			func(m *machine) { f.writeHistory(m, "restored", 0, 4*objectCount) })
		intact := f.GetMachine(0)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			simcluster.WaitUntil(ctx, 10*time.Microsecond, func() bool {
				group := intact.GetNode().Host.GetGroup(cluster.ControlGroup)
				return group != nil && group.GetStatus().IsLeader
			})
		}()
		_, err := simcluster.CallAdmin(ctx, intact, adminapi.Recover, &adminapi.RecoverRequest{})
		require.Error(t, err)
		for _, m := range f.ListMachines() {
			m.CutPower(0)
		}
		f.startMachines(f.ListMachines()...)
		time.Sleep(10 * time.Second)

		plan := requireAdminCall(t, intact, adminapi.Recover, adminapi.RecoverRequest{})
		require.Len(t, plan.Groups, len(f.GetMap().Shards))
		f.requireHealed()
		for index := range objectCount {
			require.Equal(t, "original", f.fetchText("/original/"+formatKey(index)))
		}
	})
}

func TestRecoveryKeepsOneHistoryInAllDivergedGroups(t *testing.T) {
	for _, expected := range []string{"original", "restored"} {
		t.Run(expected, func(t *testing.T) {
			runScenario(t, simcluster.Config{RetainedEntryCount: 1024}, func(t *testing.T, f *fixture) {
				// The other history has the longer log in the control group, and the newer map.
				keyCounts, objectCounts := map[string]int{"original": 6, "restored": 6}, map[string]int{"original": 1, "restored": 1}
				keyCounts[expected], objectCounts[expected] = 0, 15
				f.recoverFromTwoHistories(
					func(m *machine) { f.writeHistory(m, "original", keyCounts["original"], objectCounts["original"]) },
					func(m *machine) { f.writeHistory(m, "restored", keyCounts["restored"], objectCounts["restored"]) })
				for _, m := range f.ListMachines() {
					require.Equal(t, []string{"bucket", expected}, slices.Sorted(maps.Keys(m.GetNode().Control.GetMap().Buckets)))
				}
				for index := range objectCounts[expected] {
					require.Equal(t, expected, f.fetchText("/"+expected+"/"+formatKey(index)))
				}
				discarded := map[string]string{"original": "restored", "restored": "original"}[expected]
				f.newCall(http.MethodGet, "/"+discarded+"/"+formatKey(0), "").requireAttempt(1, http.StatusNotFound)
				f.requireRecoveredCluster(f.GetMachine(0))
			})
		})
	}
}
