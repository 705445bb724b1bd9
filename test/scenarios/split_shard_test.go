package scenarios

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// putNumberedObjects returns the keys of count new objects.
func (f *fixture) putNumberedObjects(m *machine, prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
		f.requireStatus(http.StatusOK, m, http.MethodPut, keys[index], []byte(keys[index]))
	}
	return keys
}

type restoreBeforeMoveCase struct {
	addedCount         int
	retainedEntryCount uint64
	keepsRestored      bool
	// restartsRestored makes each restored machine meet the added ones without a quorum of its own history.
	restartsRestored bool
	// keepsMap drains the restored machines in the later history, and changes no map after the restore.
	keepsMap bool
}

func TestShardThatWasRestoredToBeforeAMoveKeepsTheSelectedHistory(t *testing.T) {
	// One, two or all three voters of a shard move. With 4 retained entries, the logs cannot be compared.
	for _, test := range []restoreBeforeMoveCase{
		{1, 4, true, false, false}, {1, 8192, false, false, false},
		{3, 4, false, false, false}, {3, 4, true, true, false}, {3, 8192, true, false, false},
		{9, 4, true, false, false}, {9, 4, true, true, false}, {9, 8192, false, true, false},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 8, RetainedEntryCount: test.retainedEntryCount}, func(_ *testing.T, f *fixture) {
				f.checkRestoreToBeforeAMove(test)
			})
		})
	}
}

func (f *fixture) checkRestoreToBeforeAMove(test restoreBeforeMoveCase) {
	restored := f.ListMachines()
	asked := restored[0]
	f.putObjects(asked, 16)
	if test.keepsMap {
		// In a stop in turn, the later machines would record the first one as down.
		for _, m := range restored {
			m.Kill()
		}
	}
	var images []simcluster.Disks
	for _, m := range restored {
		m.Stop()
		images = append(images, m.CaptureImage())
	}
	f.startMachines(restored...)
	var added []*machine
	for range test.addedCount {
		added = append(added, f.AddMachine())
	}
	f.startMachines(added...)
	time.Sleep(time.Minute)
	if test.keepsMap {
		for _, m := range restored {
			requireAdminCall(f.t, asked, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: m.Name, IsSet: true})
		}
		time.Sleep(time.Minute)
	}
	f.requireHealed()
	movedBranch := asked.GetNode().Control.SurveyMaps(f.t.Context()).SelectHead(control.HeadPreference{})
	movedMap := movedBranch.Map
	getShard := func(key string) cluster.GroupID { return movedMap.LocateKey(movedMap.Buckets[bucketName], key) }
	// Only the added machines keep this history.
	movedKeys := slices.DeleteFunc(f.putNumberedObjects(asked, "moved", 80), func(key string) bool {
		return len(excludeMachines(f.listVoters(getShard(key)), restored...)) == 0
	})
	time.Sleep(5 * time.Second)
	for _, m := range f.ListMachines() {
		m.Kill()
	}
	for index, m := range restored {
		m.RestoreImage(images[index])
		m.CutPower(0)
	}
	f.startMachines(restored...)
	time.Sleep(10 * time.Second)
	if !test.keepsMap {
		f.writeHistory(asked, "fresh", 0, 0)
	}
	keptKeys, keptMachines := f.putNumberedObjects(asked, "restored", 40), restored
	lostKeys := movedKeys
	if !test.keepsRestored {
		keptKeys, lostKeys, keptMachines = lostKeys, keptKeys, added
	}
	if test.restartsRestored {
		for _, m := range restored {
			m.Stop()
		}
	}
	if test.keepsMap {
		require.True(f.t, movedBranch.Includes(f.GetMap().GetPosition()), "the later map must descend from that of the restored machines")
	}
	f.startMachines(added...)
	if test.restartsRestored {
		for _, m := range restored {
			time.Sleep(15 * time.Second)
			f.startMachines(m)
		}
	}

	request, divergedGroups := adminapi.RecoverRequest{}, map[string]bool{}
	for _, m := range keptMachines {
		request.HistoryNodes = append(request.HistoryNodes, m.Name)
	}
	// The nodes of a shard may find each other only in the map that the first recovery gives them all.
	for range 2 {
		time.Sleep(30 * time.Second)
		for _, group := range requireAdminCall(f.t, asked, adminapi.Recover, request).Groups {
			divergedGroups[group.Group] = group.IsDiverged
		}
	}
	f.requireHealed()
	for _, m := range f.ListMachines() {
		for _, key := range keptKeys {
			require.Equal(f.t, key, string(f.requireStatus(http.StatusOK, m, http.MethodGet, key, nil).Body))
		}
	}
	for _, key := range lostKeys {
		if send(asked, http.MethodGet, key, nil).Status != http.StatusOK {
			require.True(f.t, divergedGroups[getShard(key).String()], "%s is lost, and the plans name only %v", key, slices.Sorted(maps.Keys(divergedGroups)))
		}
	}
}

func TestRestoredVotersWithAnUnchangedMapStopWhenTheLaterOnesReturn(t *testing.T) {
	for _, keepsRestored := range []bool{true, false} {
		t.Run(fmt.Sprint("keepsRestored=", keepsRestored), func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: 8}, func(_ *testing.T, f *fixture) {
				f.checkRestoreToBeforeAMove(restoreBeforeMoveCase{addedCount: 3, keepsRestored: keepsRestored, keepsMap: true})
			})
		})
	}
}
