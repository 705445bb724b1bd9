package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The only node with the newer map is absent until the restored control group has passed its version.
func TestKnownIssueNodeKeepsTheMapOfALostHistory(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		voters := f.listVoters(cluster.ControlGroup)
		outsider := excludeMachines(f.ListMachines(), voters...)[0]
		var restoreFunctions []func()
		for _, voter := range voters {
			restoreFunctions = append(restoreFunctions, voter.CaptureMemoryImage())
		}
		f.startMachines(voters...)
		f.requireHealed()
		f.writeHistory(outsider, "original", 10, 0)
		outsider.Kill()
		for _, restoreImage := range restoreFunctions {
			restoreImage()
		}
		f.startMachines(voters...)
		time.Sleep(10 * time.Second)
		f.writeHistory(voters[0], "restored", 20, 0)
		f.startMachines(outsider)
		time.Sleep(time.Minute)

		response, err := outsider.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodHead, Target: "/restored"})
		require.NoError(t, err)
		var violation error
		if response.Status == http.StatusNotFound {
			violation = fmt.Errorf("%s answers 404 for a bucket that the control group has", outsider)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
