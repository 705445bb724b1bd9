package scenarios

import (
	"bytes"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// No node has synced an index row since its image, so each is in the state of one that never got the body.
func TestKnownIssueIntentRevertsAfterBodyDisksReturnToImages(t *testing.T) {
	var violation error
	runCommitScenario(t, func(t *testing.T, f *fixture, leader, first, second *machine) {
		time.Sleep(time.Minute)
		images, previousBody := map[*machine]simcluster.Disks{}, f.objects[commitKey]
		for _, m := range f.ListMachines() {
			images[m] = simcluster.Disks{Bodies: m.CaptureImage().Bodies}
		}
		intent := f.buildIntent(commitKey, leader, first)
		for m, image := range images {
			m.CutPower(0)
			m.RestoreImage(image)
		}
		f.startMachines(f.ListMachines()...)
		f.commitIntent(intent)
		time.Sleep(time.Minute)
		if response := send(second, http.MethodGet, commitKey, nil); response.Status == http.StatusOK && bytes.Equal(response.Body, previousBody) {
			violation = errors.New("the key has reverted, although a majority had stored the body of its intent")
		}
	})
	knownissues.ExpectFailure(t, violation)
}
