package scenarios

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// restoreFiles leaves m off, with a copy of the files of image and without a marker.
func restoreFiles(m *machine, image simcluster.Disks) {
	m.RestoreImage(image.CopyFiles())
	m.CutPower(0)
}

func TestClusterThatIsMovedByCopyingServes(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 4}, func(t *testing.T, f *fixture) {
		machines := f.ListMachines()
		f.putObjects(machines[0], 10)
		f.requireHealed()
		for _, m := range machines {
			m.Stop()
		}
		for _, m := range machines {
			restoreFiles(m, m.CaptureImage())
		}
		// Each start is interrupted after it has replaced the origin file.
		for _, m := range machines {
			f.startMachines(m)
			time.Sleep(5 * time.Second)
			m.CutPower(0)
			f.startMachines(m)
		}
		f.requireHealed()
		f.putObjects(machines[0], 20)
	})
}

func TestMovedClusterAwaitsAnAbsentVoterUntilItIsSkipped(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		first, second, absent := f.getShardMachines()
		f.putObjects(first, 3)
		f.requireHealed()
		absent.Kill()
		for _, m := range []*machine{first, second} {
			m.Stop()
			restoreFiles(m, m.CaptureImage())
		}
		f.startMachines(first, second)
		f.requireUnavailable(formatKey(0), first)
		require.True(t, hasProblem("startup_check")(requireAdminCall(t, first, adminapi.GetStatus, adminapi.Empty{})))
		requireAdminCall(t, first, adminapi.SkipNode, adminapi.NodeRequest{Node: absent.Name})
		time.Sleep(10 * time.Second)
		f.requireObjects(first, second)
	})
}

func TestOneCopiedNodeCatchesUpByItself(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, restored, other := f.getShardMachines()
		image := restored.CaptureImage()
		f.putObjects(leader, 5)
		restoreFiles(restored, image)
		f.startMachines(restored)
		f.requireHealed()
		leader.Kill()
		f.requireObjects(restored, other)
	})
}

func TestNodesOfAPairAreCopiedInTurn(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 2}, func(t *testing.T, f *fixture) {
		for index, m := range f.ListMachines() {
			image := m.CaptureImage()
			f.putObjects(m, 5*(index+1))
			restoreFiles(m, image)
			f.startMachines(m)
			f.requireHealed()
			f.requireObjects(m)
		}
	})
}

func TestCopiesBesideAWipedVoterNeedOneRecovery(t *testing.T) {
	testCopiesBesideAWipedVoter(t, 0)
}

func TestCopiesBesideAWipedVoterThatIsMarkedDownNeedOneRecovery(t *testing.T) {
	testCopiesBesideAWipedVoter(t, 10*time.Second)
}

func testCopiesBesideAWipedVoter(t *testing.T, stopDelay time.Duration) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		first, second, wiped := f.getShardMachines()
		f.putObjects(first, 3)
		f.requireHealed()
		wiped.Wipe()
		time.Sleep(stopDelay)
		for _, m := range []*machine{first, second} {
			m.Stop()
			restoreFiles(m, m.CaptureImage())
		}
		f.startMachines(first, second, wiped)
		f.requireUnavailable(formatKey(0), first)
		requireAdminCall(t, first, adminapi.Recover, adminapi.RecoverRequest{})
		f.requireHealed()
		f.requireObjects(first, wiped)
	})
}

func TestRenewalOfTheOriginFileSpendsNoBallast(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		full := f.GetMachine(0)
		process := full.GetNode()
		full.SetInjector(func(_ simcluster.Volume, operation disktest.Operation, path string) error {
			if operation == disktest.OpWrite && strings.HasSuffix(path, "origin.new") {
				return syscall.ENOSPC
			}
			return nil
		})
		time.Sleep(2 * time.Minute)
		require.True(t, process == full.GetNode(), "the node has stopped: %v", full.GetExitError())
	})
}

func TestMajorityOfCopiesBesideAnOriginalNeedsARecovery(t *testing.T) {
	for name, isSalvaged := range map[string]bool{"intact": false, "salvaged": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				first, second, lagging := f.getShardMachines()
				f.putObjects(first, 3)
				f.requireHealed()
				images := []simcluster.Disks{first.CaptureImage(), second.CaptureImage()}
				lagging.Kill()
				f.requireStatus(http.StatusOK, first, http.MethodPut, "lost", makeBody(objectSize))
				restoreFiles(first, images[0])
				restoreFiles(second, images[1])
				if isSalvaged {
					f.flagCorruption(first)
				}
				f.startMachines(first, second, lagging)
				f.requireUnavailable("lost", first, lagging)
				require.True(t, hasProblem("rolled_back")(requireAdminCall(t, lagging, adminapi.GetStatus, adminapi.Empty{})))
				requireAdminCall(t, lagging, adminapi.Recover, adminapi.RecoverRequest{})
				f.requireHealed()
			})
		})
	}
}

// Of the first three voters, one is restored, one is wiped and one has missed every change. No later voter runs.
func TestClusterDoesNotContinueInAnObsoleteMembership(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		restored, wiped, lagging := f.getShardMachines()
		image := restored.CaptureImage()
		lagging.Kill()
		added := []*machine{f.AddMachine(), f.AddMachine()}
		for index, replaced := range []*machine{lagging, wiped} {
			replaced.Kill()
			f.startMachines(added[index])
			f.waitUntil("the added node joins", time.Minute, func() bool { return f.GetMap().FindNode(added[index].Name) != nil })
			requireAdminCall(t, restored, adminapi.RemoveNode, adminapi.RemoveRequest{Node: replaced.Name, IsForced: true})
			require.NoError(t, f.WaitHealed(healTimeout))
			require.NotContains(t, f.listVoters(cluster.ControlGroup), replaced)
		}
		f.putObject(restored, "key", objectSize)
		f.requireHealed()

		for _, m := range f.ListMachines() {
			m.CutPower(0)
		}
		restoreFiles(restored, image)
		wiped.Wipe()
		f.startMachines(restored, wiped, lagging)
		time.Sleep(time.Minute)
		f.requireUnavailable("key", restored, lagging)
		f.startMachines(added...)
		require.NoError(t, f.WaitHealed(healTimeout))
		f.requireObjects(append(added, restored)...)
	})
}

func TestCopyDoesNotEvictANodeThatOneMemberCannotReach(t *testing.T) {
	for name, test := range map[string]struct{ isSnapshot, isOld bool }{
		"files": {}, "files from an earlier start": {isOld: true}, "snapshot": {isSnapshot: true}, "snapshot from an earlier start": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCopiedNode(t, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
				running, connected, disconnected := f.getShardMachines()
				outdated := copyNode(running)
				if !test.isSnapshot {
					restoreFiles(outdated, outdated.CaptureImage())
				}
				if test.isOld {
					running.Stop()
					f.startMachines(running)
					f.requireHealed()
				}
				process := running.GetNode()
				f.Network.Partition([]string{running.Name}, []string{disconnected.Name})
				f.Network.Partition([]string{outdated.Name}, []string{connected.Name})
				f.putObjects(connected, 5)
				f.startMachines(outdated)
				time.Sleep(30 * time.Second)
				f.putObjects(connected, 10)
				f.Network.Heal()
				time.Sleep(30 * time.Second)
				require.True(t, process == running.GetNode(), "the running node has stopped")
				require.ErrorIs(t, outdated.GetExitError(), node.ErrDuplicateNode)
				require.NoError(t, f.WaitHealed(healTimeout))
				connected.Kill()
				f.requireObjects(running, disconnected)
			})
		})
	}
}

// The previous release would not replace the file, and must not find one after a return.
func TestOriginFileIsWrittenFromClusterVersion4(t *testing.T) {
	for _, version := range []uint32{cluster.Version3, cluster.Version4} {
		limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = version }
		runScenario(t, simcluster.Config{ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
			names, err := f.GetMachine(0).GetDisks().Metadata.List(path.Join(simcluster.DataDirectory, "metadata"))
			require.NoError(t, err)
			require.Equal(t, version == cluster.Version4, slices.Contains(names, "origin"))
		})
	}
}
