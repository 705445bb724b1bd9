package chunkstore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueAnotherClusterAdoptsADiskWithoutItsLabel(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(3, 5000)
		require.NoError(f.t, f.Close())
		require.NoError(f.t, f.bodyFiles.Remove("/a/"+labelName))
		f.restartAsNewIncarnation().publish(otherCluster, f.config.Node)
		waitForMaintenance()
		var violation error
		if f.IsUsable() && f.hasBody(bodies[0]) {
			violation = errors.New("the disk is writable, and its bodies are indexed for the orphan scan of another cluster")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
