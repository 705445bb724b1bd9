package chunkstore

import (
	"errors"
	"fmt"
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

// The disk is mounted over the directory between two checks of its label.
func TestKnownIssueWriterCreatesASegmentOnAnotherClustersDisk(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		f.putBodies(1, 5000)
		foreignLabel := f.readFirstLabel()
		foreignLabel.Cluster = otherCluster
		foreignLabel.Disk++
		foreignLabel.Node++
		f.moveDisk("/a", "/hidden")
		require.NoError(f.t, f.volumes[0].writeLabel(foreignLabel))
		putErr := f.Put(f.t.Context(), ClassClient, f.makeBody(5000))
		waitForMaintenance()
		require.False(f.t, f.IsUsable())
		names, err := f.bodyFiles.List("/a")
		require.NoError(f.t, err)
		var violation error
		if len(names) > 1 {
			violation = fmt.Errorf("another cluster's disk has the files %v, and Put succeeded: %t", names, putErr == nil)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
