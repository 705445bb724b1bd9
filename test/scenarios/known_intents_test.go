package scenarios

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func checkCommitKeyStatus(gateway *machine, expected int) error {
	if response := send(gateway, http.MethodGet, commitKey, nil); response.Status != expected {
		return fmt.Errorf("GET %s: status %d, expected %d", commitKey, response.Status, expected)
	}
	return nil
}

func TestKnownIssueIntentRevertsAfterAllBodyDisksReturnToOldImages(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, second *machine) {
		images := map[*machine]simcluster.Disks{}
		for _, m := range f.ListMachines() {
			images[m] = simcluster.Disks{Bodies: m.CaptureImage().Bodies}
		}
		intent := f.buildIntent(commitKey, leader, first)
		for m, image := range images {
			m.RestoreImage(image)
		}
		f.startMachines(f.ListMachines()...)
		f.commitIntent(intent)
		knownissues.ExpectFailure(t, checkCommitKeyStatus(second, http.StatusServiceUnavailable))
	})
}

func TestKnownIssueUndecidedIntentBlocksItsKey(t *testing.T) {
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, _ *machine) {
		intent := f.buildIntent(commitKey)
		leader.Kill()
		f.commitIntent(intent)
		knownissues.ExpectFailure(t, checkCommitKeyStatus(first, http.StatusOK))
	})
}
