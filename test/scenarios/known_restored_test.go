package scenarios

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueMajorityFromVolumeSnapshotsServesWithoutLaterWrites(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		first, second, lagging := f.getShardMachines()
		f.putObjects(first, 3)
		f.requireHealed()
		images := map[*machine]simcluster.Disks{first: first.CaptureImage(), second: second.CaptureImage()}
		lagging.Kill()
		f.putObject(first, "later", objectSize)
		for m, image := range images {
			m.RestoreImage(image)
			m.CutPower(0)
		}
		f.startMachines(first, second, lagging)
		time.Sleep(time.Minute)
		if status := send(first, http.MethodGet, "later", nil).Status; status == http.StatusNotFound {
			violation = fmt.Errorf("the read of an acknowledged object has status %d, expected 200 or 503", status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

// The fourth node misses the first start, and each restored node brings back the other's ticket.
func TestKnownIssuePairRestoredToAShutdownServesWithoutLaterWrites(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 16}, func(_ *testing.T, f *fixture) {
		clusterMap := f.GetMap()
		voters := f.listVoters(clusterMap.LocatePosition(clusterMap.Buckets[bucketName].ComputePosition("later")))
		first, second, absent := voters[0], voters[1], voters[2]
		f.requireHealed()
		stopTogether(f.ListMachines()...)
		rebootMachines(f.ListMachines()...)
		images := map[*machine]simcluster.Disks{first: first.CaptureImage(), second: second.CaptureImage()}
		f.startMachines(voters...)
		time.Sleep(5 * time.Second)
		f.putObject(first, "later", objectSize)
		rebootMachines(voters...)
		for m, image := range images {
			m.RestoreImage(image)
		}
		f.startMachines(excludeMachines(f.ListMachines(), absent)...)
		time.Sleep(5 * time.Second)
		if status := send(first, http.MethodGet, "later", nil).Status; status == http.StatusNotFound {
			violation = fmt.Errorf("the read of an acknowledged object has status %d, expected 200 or 503", status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

// The machines are the original until its later write, and then the clone. One of them keeps the original's body disk.
func TestKnownIssueCloneDeletesTheBodiesOnADiskOfItsOriginal(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		machines, images := f.ListMachines(), map[*machine]simcluster.Disks{}
		for _, m := range machines {
			m.Stop()
			images[m] = m.CaptureImage()
		}
		f.startMachines(machines...)
		require.NoError(t, f.WaitHealed(healTimeout))
		f.putObject(machines[0], "later", objectSize)
		f.requireHealed()
		originalDisk := simcluster.Disks{Bodies: machines[0].CaptureImage().Bodies}
		for m, image := range images {
			restoreFiles(m, image)
		}
		machines[0].RestoreImage(originalDisk)
		f.startMachines(machines...)
		require.Len(t, f.listBodies(machines[0]), 1)
		time.Sleep(2 * closedEpochsDuration)
		if len(f.listBodies(machines[0])) == 0 {
			violation = errors.New("the clone has deleted a body of its original")
		}
	})
	knownissues.ExpectFailure(t, violation)
}
