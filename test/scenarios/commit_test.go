package scenarios

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/backup"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const commitKey = "key"

// runCommitScenario starts with one object, and with a leader whose gateway has had a receipt from each voter.
func runCommitScenario(t *testing.T, scenario func(t *testing.T, f *fixture, leader, first, second *machine)) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		f.putOnEachMajority(leader, first, second)
		scenario(t, f, leader, first, second)
	})
}

// putOnEachMajority overwrites commitKey so that leader gets a receipt from each voter.
func (f *fixture) putOnEachMajority(leader, first, second *machine) {
	for _, m := range []*machine{first, second} {
		writes := f.stallSegments(disktest.OpWrite, m)
		f.putObject(leader, commitKey, objectSize)
		writes.release()
	}
	f.requireHealed()
}

// refuseBodies fails the body writes of machines for lack of space until undo is called.
func refuseBodies(machines ...*machine) (undo func()) {
	for _, m := range machines {
		setBodyInjector(m, func(operation disktest.Operation, path string) error {
			if operation == disktest.OpWrite && strings.HasSuffix(path, segmentSuffix) {
				return disk.ErrNoSpace
			}
			return nil
		})
	}
	return func() {
		for _, m := range machines {
			m.SetInjector(nil)
		}
	}
}

// putOnMajority returns when the write is acknowledged and lacking has no copy.
func (f *fixture) putOnMajority(leader, lacking *machine, key string) {
	defer refuseBodies(lacking)()
	f.putObject(leader, key, objectSize)
}

// startPutWithoutBodies returns while a PUT is in flight and no replica has written its body.
func (f *fixture) startPutWithoutBodies(gateway *machine) *stall {
	writes := f.stallSegments(disktest.OpWrite, f.ListMachines()...)
	go send(gateway, http.MethodPut, commitKey, makeBody(objectSize))
	time.Sleep(50 * time.Millisecond)
	return writes
}

// cutPowerDuringPut stops all machines before any has written the body of a PUT.
func (f *fixture) cutPowerDuringPut(leader *machine) {
	writes := f.startPutWithoutBodies(leader)
	for _, m := range f.ListMachines() {
		m.CutPower(0)
	}
	writes.release()
}

func TestAcknowledgedPutIsVisibleToEveryRequest(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, second *machine) {
		f.putOnMajority(leader, second, commitKey)
		f.requireObject(first, commitKey)
		f.putOnMajority(leader, second, "listed")
		require.Contains(t, string(f.requireStatus(http.StatusOK, first, http.MethodGet, "?list-type=2", nil).Body), "listed")
		f.putOnMajority(leader, second, "conditional")
		require.Equal(t, http.StatusPreconditionFailed, f.sendWithHeader(first, http.MethodPut, "/"+bucketName+"/conditional", http.Header{"If-None-Match": {"*"}}))
		f.putOnMajority(leader, second, "deleted")
		f.deleteObject(first, "deleted")
		f.requireHealed()
	})
}

func TestClusterIsNotHealedWhileAnAcknowledgedPutLacksACopy(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, _, second *machine) {
		f.putOnMajority(leader, second, commitKey)
		require.NoError(t, f.WaitHealed(healTimeout))
		require.Equal(t, f.listBodies(leader), f.listBodies(second))
	})
}

func TestNewLeaderCopiesTheBodyOfAnAcknowledgedPut(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, first, second *machine) {
		f.putOnMajority(leader, second, commitKey)
		leader.Wipe()
		f.requireObjects(first, second)
		f.startMachines(leader)
		f.requireHealed()
	})
}

func TestPutWithoutABodyDelaysNoRequest(t *testing.T) {
	for name, interrupt := range map[string]func(leader *machine){"same leader": func(*machine) {}, "new leader": (*machine).Kill} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, _ *machine) {
				f.startPutWithoutBodies(leader)
				interrupt(leader)
				startTime := time.Now()
				f.requireObject(first, commitKey)
				f.deleteObject(first, commitKey)
				require.Less(t, time.Since(startTime), 300*time.Millisecond)
			})
		})
	}
}

func TestPutWithoutABodyHasNoEffectAfterAPowerLossOnEveryNode(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, _, _ *machine) {
		f.cutPowerDuringPut(leader)
		f.startMachines(f.ListMachines()...)
		f.requireHealed()
	})
}

// The body is on the leader and on first, which loses it. The leader's copy is out of reach for a while.
func TestMissingBodyDoesNotRevertAnAcknowledgedPut(t *testing.T) {
	for name, hideCopy := range map[string]func(f *fixture, leader *machine){
		"down": func(_ *fixture, leader *machine) { leader.Kill() },
		"not mounted": func(f *fixture, leader *machine) {
			leader.CutPower(0)
			failBodyOperations(leader, disk.ErrNotMounted)
			f.startMachines(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(_ *testing.T, f *fixture, leader, first, second *machine) {
				// The index row then follows the last sync of the metadata.
				leader.GetDisks().Bodies.SetLatency(20 * time.Millisecond)
				f.putOnMajority(leader, second, commitKey)
				first.WipeBodies()
				hideCopy(f, leader)
				f.startMachines(first)
				time.Sleep(10 * time.Second)
				f.putObject(second, "other", objectSize)
				f.requireObject(second, "other")
				f.requireStatus(http.StatusServiceUnavailable, second, http.MethodGet, commitKey, nil)
				_, err := simcluster.CallAdmin(f.t.Context(), second, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: commitKey})
				require.Error(f.t, err, "the hidden copy may return")
				leader.Kill()
				leader.SetInjector(nil)
				f.startMachines(leader)
				f.requireHealed()
			})
		})
	}
}

func TestEarlierRestartOfAVoterLeavesNoPutUndecided(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, first, second *machine) {
		first.Kill()
		f.startMachines(first)
		f.requireHealed()
		f.startPutWithoutBodies(leader)
		leader.Kill()
		f.requireObjects(first, second)
	})
}

func TestMajorityServesEveryRequestAfterACrashDuringAPut(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, second *machine) {
		writes := f.startPutWithoutBodies(leader)
		for _, m := range f.ListMachines() {
			m.Kill()
		}
		writes.release()
		spare := f.AddMachine()
		f.startMachines(first, second, spare)
		f.waitForLeader(onlyShard)
		f.requireObject(first, commitKey)
		f.requireStatus(http.StatusOK, first, http.MethodGet, "?list-type=2", nil)
		f.configureBucket(first, "versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		f.putObject(first, "other", objectSize)
		f.waitUntil("the spare has the bodies", healTimeout, func() bool { return len(f.listBodies(spare)) == len(f.listChunks(first)) })
		status, err := f.GetStatus(t.Context())
		require.NoError(t, err)
		require.False(t, hasProblem("write_undecided")(status))
		requireAdminCall(t, first, adminapi.RemoveNode, adminapi.RemoveRequest{Node: leader.Name})
		f.requireHealed()
	})
}

func TestWriteThatIsRefusedForLackOfSpaceNeverTakesEffect(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, first, second *machine) {
		undo := refuseBodies(first, second)
		f.requireStatus(http.StatusInsufficientStorage, leader, http.MethodPut, commitKey, makeBody(objectSize))
		for _, m := range f.ListMachines() {
			m.Kill()
		}
		undo()
		f.startMachines(f.ListMachines()...)
		f.requireHealed()
	})
}

func TestAcknowledgedPutThatLostEveryCopyFailsUntilItIsWrittenOff(t *testing.T) {
	for name, wipeLeader := range map[string]func(*machine){"body disks": (*machine).WipeBodies, "all disks": (*machine).Wipe} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, second *machine) {
				f.putOnMajority(leader, second, commitKey)
				wipeLeader(leader)
				first.WipeBodies()
				f.startMachines(first)
				time.Sleep(10 * time.Second)
				request := adminapi.WriteOffRequest{Bucket: bucketName, Key: commitKey}
				_, err := simcluster.CallAdmin(t.Context(), second, adminapi.WriteOff, &request)
				require.Error(t, err, "the node that is down may have a copy")

				f.startMachines(leader)
				time.Sleep(30 * time.Second)
				f.requireStatus(http.StatusServiceUnavailable, second, http.MethodGet, commitKey, nil)
				_, err = simcluster.CallAdmin(t.Context(), second, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: "other"})
				require.Error(t, err)
				requireAdminCall(t, second, adminapi.WriteOff, adminapi.WriteOffRequest{Bucket: bucketName, Key: commitKey, IsDryRun: true})
				status, err := f.GetStatus(t.Context())
				require.NoError(t, err)
				require.Equal(t, adminapi.HealthLost, status.Health)

				requireAdminCall(t, second, adminapi.WriteOff, request)
				f.requireStatus(http.StatusNotFound, second, http.MethodGet, commitKey, nil)
				f.putObject(second, commitKey, objectSize)
				f.requireHealed()
			})
		})
	}
}

func TestOldImagesOfAllBodyDisksDoNotRevertAnAcknowledgedPut(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, _, second *machine) {
		images := map[*machine]simcluster.Disks{}
		for _, m := range f.ListMachines() {
			images[m] = simcluster.Disks{Bodies: m.CaptureImage().Bodies}
		}
		f.putOnMajority(leader, second, commitKey)
		for m, image := range images {
			m.RestoreImage(image)
		}
		f.startMachines(f.ListMachines()...)
		time.Sleep(30 * time.Second)
		f.putObject(second, "other", objectSize)
		f.requireStatus(http.StatusServiceUnavailable, second, http.MethodGet, commitKey, nil)
	})
}

func TestChangedDisksAfterACrashDuringAPutNeedNoWriteOff(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, first, _ *machine) {
		f.cutPowerDuringPut(leader)
		leader.WipeBodies()
		first.WipeBodies()
		f.startMachines(f.ListMachines()...)
		f.requireHealed()
	})
}

func TestOneLostDiskAndAPowerLossLeaveNoPutUndecidedDespiteEarlierDiskLosses(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, _, _, _ *machine) {
		for _, m := range f.ListMachines() {
			m.WipeBodies()
			f.startMachines(m)
			f.requireHealed()
		}
		leader, first, second := f.getShardMachines()
		f.putOnEachMajority(leader, first, second)
		f.cutPowerDuringPut(leader)
		first.WipeBodies()
		f.startMachines(f.ListMachines()...)
		f.requireHealed()
	})
}

func TestEarlierDiskChangesOfRunningNodesLeaveNoPutUndecided(t *testing.T) {
	runCommitScenario(t, func(_ *testing.T, f *fixture, leader, _, _ *machine) {
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.DeleteAll(simcluster.GetBodyDirectory(0))
			time.Sleep(10 * time.Second)
			f.requireHealed()
		}
		f.cutPowerDuringPut(leader)
		f.startMachines(f.ListMachines()...)
		f.requireHealed()
	})
}

func TestBackupAndUsageIncludeAnAcknowledgedPut(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, _, second *machine) {
		f.putOnMajority(leader, second, "counted")
		buckets := *requireAdminCall(t, second, adminapi.ListBuckets, adminapi.Empty{})
		require.Equal(t, &adminapi.BucketUsage{ObjectCount: 2, Bytes: 2 * objectSize}, buckets[0].Usage)

		f.putOnMajority(leader, second, "saved")
		bucket := backup.Bucket{
			Endpoint: "http://" + second.GetS3Address(), Name: bucketName, Client: f.NewHTTPClient(),
			Signer: &sigv4.Signer{AccessKeyID: simcluster.AccessKey, Secret: simcluster.SecretKey},
		}
		var output strings.Builder
		_, err := bucket.Save(t.Context(), &output, backup.SaveOptions{HasS3Remote: true})
		require.NoError(t, err)
		require.Contains(t, output.String(), `"key":"saved"`)
	})
}
