package scenarios

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// requireNotLost samples the status for duration, and returns the last sample.
func (f *fixture) requireNotLost(m *machine, duration time.Duration) (status *adminapi.Status) {
	f.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		status = requireAdminCall(f.t, m, adminapi.GetStatus, adminapi.Empty{})
		require.NotEqual(f.t, adminapi.HealthLost, status.Health)
		require.Zero(f.t, status.Repair.LostChunks)
	}
	return status
}

func findProblem(t *testing.T, status *adminapi.Status, code string) adminapi.Problem {
	t.Helper()
	index := slices.IndexFunc(status.Problems, func(problem adminapi.Problem) bool { return problem.Code == code })
	require.NotEqual(t, -1, index, "no problem has code %q: %+v", code, status.Problems)
	return status.Problems[index]
}

func TestOnlyCopyOnAReadOnlyDiskIsServedAndRepaired(t *testing.T) {
	for name, shouldRestart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, holder, follower := f.getShardMachines()
				f.keepOnlyCopyOn(holder)
				if setBodyInjector(holder, disktest.RefuseWrites("/")); shouldRestart {
					holder.Kill()
					f.startMachines(holder)
				}
				require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("disk_out_of_service")))
				f.requireNotLost(leader, 30*time.Second)
				f.requireObjects(f.ListMachines()...)
				require.Zero(t, f.countBadCopies(leader)+f.countBadCopies(follower))
				f.requireNotHealed(leader, time.Minute)
				holder.SetInjector(nil)
				f.requireHealed()
			})
		})
	}
}

func TestSingleNodeMovesBodiesOffItsReadOnlyDisk(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 1, BodyDirectoryCount: 2}, func(t *testing.T, f *fixture) {
		m, directory := f.GetMachine(0), simcluster.GetBodyDirectory(0)
		f.putObjects(m, 20)
		require.Positive(t, m.GetNode().Bodies.ListDisks()[0].BodyCount)
		setBodyInjector(m, disktest.RefuseWrites(directory))
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("disk_out_of_service")))
		f.requireHealed()
		m.Kill()
		m.GetDisks().Bodies.DeleteAll(directory)
		f.startMachines(m)
		f.requireHealed()
	})
}

func TestUnreadableOnlyCopyIsNotLostAndCannotBeWrittenOff(t *testing.T) {
	for name, impair := range map[string]func(*fixture, *machine){
		"read errors":      func(_ *fixture, m *machine) { failBodyOperations(m, syscall.EIO, disktest.OpRead) },
		"descriptor limit": func(_ *fixture, m *machine) { failBodyOperations(m, syscall.EMFILE) },
		"hung reads":       func(f *fixture, m *machine) { f.stallSegments(disktest.OpRead, m) },
		"bad sectors": func(_ *fixture, m *machine) {
			setBodyInjector(m, disktest.FailOperations(m.GetDisks().Bodies.ListFiles(segmentSuffix)[0], disktest.OpRead))
		},
		"not mounted": func(f *fixture, m *machine) {
			m.CutPower(0)
			failBodyOperations(m, disk.ErrNotMounted)
			f.startMachines(m)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, holder, _ := f.getShardMachines()
				f.keepOnlyCopyOn(holder)
				impair(f, holder)
				for _, m := range excludeMachines(f.ListMachines(), holder) {
					require.ErrorIs(t, m.GetNode().Bodies.Verify(t.Context(), onlySpace, f.listChunks(m)[0].ID), chunk.ErrCorrupt)
				}
				status := f.requireNotLost(leader, time.Minute)
				require.Equal(t, adminapi.HealthUnavailable, status.Health)
				require.Contains(t, findProblem(t, status, "chunks_unreadable").Message, holder.Name)
				require.Contains(t, string(f.requireStatus(http.StatusServiceUnavailable, leader, http.MethodGet, formatKey(0), nil).Body), "cannot be read")

				require.Empty(t, requireAdminCall(t, leader, adminapi.ListDamage, adminapi.DamageRequest{Limit: 10}).Chunks)
				location := requireAdminCall(t, leader, adminapi.LocateObject, adminapi.LocateRequest{Bucket: bucketName, Key: formatKey(0)})
				require.ElementsMatch(t, []adminapi.CopyState{adminapi.CopyCorrupt, adminapi.CopyCorrupt, adminapi.CopyUnreadable}, location.Chunks[0].Copies)
				verification, err := f.RunVerification(t.Context())
				require.NoError(t, err)
				require.False(t, verification.IsClean())
				require.Zero(t, verification.MissingCount)
				require.EqualValues(t, 2, verification.CorruptCount)
				require.Positive(t, verification.UnreadableCount)
				_, err = simcluster.CallAdmin(t.Context(), leader, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: formatKey(0)})
				require.ErrorContains(t, err, holder.Name+" may have a copy that it cannot read")

				holder.SetInjector(nil)
				f.releaseStalls()
				f.requireHealed()
			})
		})
	}
}

func TestWriteOffAsksTheLaterIncarnationOfAWipedNode(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		holder, follower, _ := f.getShardMachines()
		f.keepOnlyCopyOn(holder)
		holder.WipeMetadata()
		f.requireNotHealed(follower, 8*time.Minute)
		failBodyOperations(holder, disk.ErrNotMounted)
		f.startMachines(holder)
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("chunks_unreadable")))
		_, err := simcluster.CallAdmin(t.Context(), follower, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: formatKey(0)})
		require.ErrorContains(t, err, holder.Name+" may have a copy that it cannot read")
		holder.SetInjector(nil)
		f.requireHealed()
	})
}

func TestStatusNamesACompleteNodeThatFailsEveryRead(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.putObjects(m, 3)
		f.requireHealed()
		failBodyOperations(m, syscall.EMFILE)
		require.Contains(t, findProblem(t, f.requireNotLost(m, 5*time.Second), "disk_read_errors").Message, syscall.EMFILE.Error())
	})
}

func TestHungDiskFailsNoWriteAndIsRefilledAndItsNodeStops(t *testing.T) {
	runScenario(t, simcluster.Config{BodyDirectoryCount: 2}, func(t *testing.T, f *fixture) {
		target, follower, absent := f.getShardMachines()
		f.putObjects(follower, 20)
		f.requireHealed()
		require.Positive(t, target.GetNode().Bodies.ListDisks()[0].BodyCount)
		// Every write now needs the receipt of the target.
		absent.Kill()
		f.stallOperations([]*machine{target}, func(_ simcluster.Volume, _ disktest.Operation, path string) bool {
			return strings.HasPrefix(path, simcluster.GetBodyDirectory(0))
		})
		for index := range 100 {
			f.putObject(follower, formatKey(20+index), objectSize)
		}
		f.startMachines(absent)
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("disk_out_of_service")))
		f.requireHealed()
		require.Zero(t, target.GetNode().Bodies.ListDisks()[0].BodyCount)

		var hasStopped atomic.Bool
		go func() {
			target.Stop()
			hasStopped.Store(true)
		}()
		f.waitUntil("the node has stopped", time.Minute, hasStopped.Load)
		require.NoError(t, target.GetExitError())
	})
}

func TestClusterServesAfterAPowerCutAlthoughADiskDoesNotMount(t *testing.T) {
	runScenario(t, simcluster.Config{BodyDirectoryCount: 2}, func(t *testing.T, f *fixture) {
		target := f.GetMachine(0)
		f.putObjects(target, 20)
		for _, m := range f.ListMachines() {
			m.CutPower(0)
		}
		setBodyInjector(target, func(_ disktest.Operation, path string) error {
			if strings.HasPrefix(path, simcluster.GetBodyDirectory(0)) {
				return disk.ErrNotMounted
			}
			return nil
		})
		f.startMachines(f.ListMachines()...)
		f.requireHealed()
		require.Contains(t, findProblem(t, f.requireNotLost(target, time.Second), "disk_out_of_service").Message, "not mounted")
	})
}
