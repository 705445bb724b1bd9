package scenarios

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// startOnceWithEmptyDisks runs machines with empty disks until the cluster has replaced them, and then with their own.
func (f *fixture) startOnceWithEmptyDisks(machines ...*machine) {
	var images []simcluster.Disks
	for _, m := range machines {
		m.Kill()
	}
	for _, m := range machines {
		images = append(images, m.CaptureImage())
		m.Wipe()
	}
	f.startMachines(machines...)
	time.Sleep(time.Minute)
	for index, m := range machines {
		m.RestoreImage(images[index])
	}
	f.startMachines(machines...)
	time.Sleep(time.Minute)
}

// replaceAllShardVoters leaves one shard's only replicas in quarantined directories, and returns another machine.
func (f *fixture) replaceAllShardVoters() (voters []*machine, other *machine) {
	f.putObjects(f.GetMachine(0), 20)
	f.requireHealed()
	for shard := range cluster.GroupID(len(f.GetMap().Shards)) {
		voters = f.listVoters(shard)
		if others := excludeMachines(f.listVoters(cluster.ControlGroup), voters...); len(others) >= 3 {
			f.startOnceWithEmptyDisks(voters...)
			return voters, others[0]
		}
	}
	require.FailNow(f.t, "every shard has a majority of the control voters")
	return nil, nil
}

func TestRecoveryUsesTheMetadataOfReplacedIncarnations(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 4}, func(t *testing.T, f *fixture) {
		_, other := f.replaceAllShardVoters()
		plan := requireAdminCall(t, other, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
		require.True(t, slices.ContainsFunc(plan.Groups, func(group adminapi.GroupRecovery) bool { return group.Quarantined != nil }))
		require.NotContains(t, plan.FormatCommand(), "--recreate")
		requireAdminCall(t, other, adminapi.Recover, adminapi.RecoverRequest{LostNodes: plan.LostNodes})
		f.requireHealed()
	})
}

func TestRecoveryIsRefusedUntilQuarantinedDirectoriesAreRead(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 4}, func(t *testing.T, f *fixture) {
		voters, other := f.replaceAllShardVoters()
		for _, m := range voters {
			m.SetInjector(func(_ simcluster.Volume, operation disktest.Operation, path string) error {
				if operation == disktest.OpRead && strings.Contains(path, "metadata.suspect-") {
					return syscall.EACCES
				}
				return nil
			})
		}
		_, err := simcluster.CallAdmin(t.Context(), other, adminapi.Recover, &adminapi.RecoverRequest{ShouldRecreate: true})
		require.ErrorContains(t, err, "metadata.suspect-")
		for _, m := range voters {
			m.SetInjector(nil)
		}
		f.recoverLostMajority(other)
		f.requireHealed()
	})
}

func hasQuarantinedDirectory(m *machine) bool {
	names, _ := m.GetDisks().Metadata.List(simcluster.DataDirectory)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "metadata.suspect-") })
}

func TestBadSectorInAnyMetadataFileHeals(t *testing.T) {
	for _, pattern := range []string{".sst", ".log", "MANIFEST-", "OPTIONS-"} {
		t.Run(pattern, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, target, _ := f.getShardMachines()
				f.putObjects(leader, 5)
				require.NoError(t, target.GetNode().Metadata.Flush())
				f.putNewObjects(leader, 2)
				target.Stop()
				names, err := target.GetDisks().Metadata.List(metadataDirectory)
				require.NoError(t, err)
				badPath := metadataDirectory + "/" + slices.Max(slices.DeleteFunc(names, func(name string) bool {
					return !strings.Contains(name, pattern) || strings.Count(name, ".") > 1
				}))
				target.SetInjector(func(_ simcluster.Volume, operation disktest.Operation, path string) error {
					// A file of the same name in the next database has other sectors.
					if operation == disktest.OpRead && path == badPath && !hasQuarantinedDirectory(target) {
						return syscall.EIO
					}
					return nil
				})
				f.startMachines(target)
				f.putObjects(leader, 5)
				f.requireHealed()
				require.NoError(t, target.GetExitError())
			})
		})
	}
}

func TestInitIsRefusedOnTheDisksOfAnotherCluster(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		machines := f.ListMachines()
		f.putObjects(machines[0], 40)
		f.requireHealed()
		var images []simcluster.Disks
		var segmentPaths [][]string
		for _, m := range machines {
			m.Kill()
		}
		for _, m := range machines {
			images = append(images, simcluster.Disks{Metadata: m.CaptureImage().Metadata})
			segmentPaths = append(segmentPaths, m.GetDisks().Bodies.ListFiles(".segment"))
			m.WipeMetadata()
		}
		f.startMachines(machines...)
		_, err := simcluster.CallAdmin(t.Context(), machines[0], adminapi.InitCluster, &adminapi.InitRequest{NodeCount: 3, ShardCount: 1})
		require.ErrorContains(t, err, "is a body disk of an existing cluster")
		time.Sleep(time.Minute)
		for index, m := range machines {
			require.ElementsMatch(t, segmentPaths[index], m.GetDisks().Bodies.ListFiles(".segment"))
		}
		for index, m := range machines {
			m.RestoreImage(images[index])
			m.CutPower(0)
		}
		f.startMachines(machines...)
		f.requireHealed()
	})
}

func TestNodeRejoinsWithTheMetadataOfOneIncarnationAndTheDisksOfAnother(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, target, _ := f.getShardMachines()
		f.putObjects(leader, 5)
		image := simcluster.Disks{Metadata: target.CaptureImage().Metadata}
		target.Wipe()
		f.startMachines(target)
		f.requireHealed()
		target.RestoreImage(image)
		f.startMachines(target)
		time.Sleep(time.Minute)
		f.requireHealed()
	})
}
