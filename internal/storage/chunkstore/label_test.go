package chunkstore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

func TestNewMetadataIndexesADiskWithABadSectorInItsLabel(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(4, 100)
		f.setBadSector("/a/"+labelName, 0)
		f.config.Node++
		f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
		waitForMaintenance()
		f.requireStored(bodies...)
	})
}

func TestReadOnlyDiskWithoutALabelServesItsBodies(t *testing.T) {
	for _, hasNewMetadata := range []bool{false, true} {
		runWithOneDisk(t, func(f *fixture) {
			bodies := f.putBodies(4, 100)
			f.close()
			f.bodyFiles.DeleteAll("/a/" + labelName)
			f.bodyFiles.SetInjector(disktest.RefuseWrites("/a"))
			if hasNewMetadata {
				f.metadataFiles = vfs.NewCrashableMem()
			}
			require.NoError(f.t, f.open())
			waitForMaintenance()
			f.requireFirstDiskState(DiskFailed)
			f.requireReadable(bodies...)
			f.bodyFiles.SetInjector(nil)
			waitForMaintenance()
			f.requireStored(bodies...)
			f.requireNoLeak()
		})
	}
}

// Releases before cluster version 3 write such a label when they start with an empty data directory.
func TestSegmentsNameTheClusterThatTheLabelOfThisNodeLacks(t *testing.T) {
	for _, joined := range []cluster.ID{testCluster, otherCluster} {
		t.Run(fmt.Sprint(joined), func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				bodies, v := f.putBodies(4, 100), f.volumes[0]
				require.NoError(f.t, v.writeLabel(label{Version: formatVersion, Disk: v.getDiskID(), Node: 2, NodeName: f.config.NodeName}))
				f.close()
				maps := newTestMaps(0)
				f.config.Node, f.config.Maps, f.metadataFiles = 2, maps, vfs.NewCrashableMem()
				require.NoError(f.t, f.open())
				if joined != testCluster {
					f.forbidWrites(f.bodyFiles)
				}
				maps.publish(joined, 2)
				waitForMaintenance()
				f.requireReadable(bodies...)
				require.Equal(f.t, joined == testCluster, f.hasBody(bodies[0]))
			})
		})
	}
}
