package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// listUnprovenWrites returns the operation, bucket and key of each write that a shard lacks, by node.
func (f *fixture) listUnprovenWrites(m *machine) map[string][]string {
	writes := map[string][]string{}
	for _, log := range *requireAdminCall(f.t, m, adminapi.ListUnprovenLogs, adminapi.Empty{}) {
		for _, write := range requireAdminCall(f.t, m, adminapi.ListUnprovenWrites, adminapi.UnprovenRequest{Log: log}).Writes {
			writes[log.Node] = append(writes[log.Node], write.Operation+" "+write.Bucket+"/"+write.Key)
		}
	}
	return writes
}

func (f *fixture) requireNoUnprovenLog(machines ...*machine) {
	f.t.Helper()
	for _, m := range machines {
		require.False(f.t, multiraft.HasUnprovenLog(m.GetNode().Metadata, onlyShard), "%s keeps unproven entries", m)
	}
}

// restoreToBeforeAMove returns three machines that are off and have acknowledged a PUT of "restored".
// The added ones run a later membership without it.
func (f *fixture) restoreToBeforeAMove(body []byte, afterWrite ...func()) (restored, added []*machine) {
	restored = f.ListMachines()
	f.putObjects(restored[0], 3)
	f.requireHealed()
	var images []simcluster.Disks
	for _, m := range restored {
		m.Kill()
	}
	for _, m := range restored {
		images = append(images, m.CaptureImage())
	}
	added = []*machine{f.AddMachine(), f.AddMachine(), f.AddMachine()}
	f.startMachines(f.ListMachines()...)
	time.Sleep(time.Minute)
	for _, m := range restored {
		requireAdminCall(f.t, added[0], adminapi.SetDraining, adminapi.NodeFlagRequest{Node: m.Name, IsSet: true})
	}
	time.Sleep(time.Minute)
	f.putObjects(added[0], 20)
	f.requireHealed()
	for _, m := range f.ListMachines() {
		m.CutPower(100)
	}
	for index, m := range restored {
		restoreFiles(m, images[index])
	}
	f.startMachines(restored...)
	time.Sleep(2 * time.Second)
	f.requireStatus(http.StatusOK, restored[0], http.MethodPut, "restored", body)
	for _, step := range afterWrite {
		step()
	}
	for _, m := range restored {
		m.CutPower(0)
	}
	f.startMachines(added...)
	time.Sleep(10 * time.Second)
	return restored, added
}

func TestWriteOfADiscardedHistoryIsKeptUntilItIsDiscardedOrRepeated(t *testing.T) {
	for name, isRepeated := range map[string]bool{"discarded": false, "repeated": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				body := makeBody(objectSize)
				restored, added := f.restoreToBeforeAMove(body)
				holder := restored[0]
				f.startMachines(holder)
				time.Sleep(30 * time.Second)
				request := adminapi.RecoverRequest{HistoryNodes: []string{added[0].Name, added[1].Name, added[2].Name}}
				requireAdminCall(t, added[0], adminapi.Recover, request)
				time.Sleep(10 * time.Minute)
				require.Empty(t, holder.GetNode().Host.ListGroups())
				f.requireStatus(http.StatusNotFound, added[0], http.MethodGet, "restored", nil)
				require.True(t, hasProblem("unproven_writes")(requireAdminCall(t, added[0], adminapi.GetStatus, adminapi.Empty{})))
				require.Equal(t, map[string][]string{holder.Name: {"put " + bucketName + "/restored"}}, f.listUnprovenWrites(added[0]))
				require.Len(t, f.listBodies(holder), 4)

				if isRepeated {
					f.requireStatus(http.StatusOK, added[0], http.MethodPut, "restored", body)
				} else {
					logs := requireAdminCall(t, added[0], adminapi.ListUnprovenLogs, adminapi.Empty{})
					requireAdminCall(t, added[0], adminapi.DiscardUnprovenLog, (*logs)[0])
				}
				f.waitUntil("the kept bodies are deleted", time.Minute, func() bool { return len(f.listBodies(holder)) == 0 })
				require.False(t, hasProblem("unproven_writes")(requireAdminCall(t, added[0], adminapi.GetStatus, adminapi.Empty{})))
			})
		})
	}
}

// The returned node has writes of keys that were overwritten since, and its former peers are off in maintenance.
func TestReturnedNodeTakesARebuildAndKeepsNothingWhileItsFormerPeersAreOff(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 4}, func(t *testing.T, f *fixture) {
		absent, first, second := f.getShardMachines()
		f.putObjects(absent, 10)
		absent.CutPower(0)
		f.putObjects(first, 40)
		added := []*machine{f.AddMachine(), f.AddMachine(), f.AddMachine()}
		f.startMachines(added...)
		time.Sleep(f.GetMap().Settings.ReplaceAfter + time.Minute)
		for _, m := range []*machine{first, second} {
			requireAdminCall(t, added[0], adminapi.SetDraining, adminapi.NodeFlagRequest{Node: m.Name, IsSet: true})
			f.waitUntil("the drained node has no replica", healTimeout, func() bool { return len(m.GetNode().Host.ListGroups()) == 0 })
			requireAdminCall(t, added[0], adminapi.SetMaintenance, adminapi.NodeFlagRequest{Node: m.Name, IsSet: true})
			m.Stop()
		}
		f.startMachines(absent)
		added[2].Kill()
		requireAdminCall(t, added[0], adminapi.RemoveNode, adminapi.RemoveRequest{Node: added[2].Name, IsForced: true})
		require.NoError(t, f.WaitHealed(healTimeout))
		require.Contains(t, f.listVoters(onlyShard), absent)
		f.requireNoUnprovenLog(absent)
		f.requireObjects(absent)
	})
}
