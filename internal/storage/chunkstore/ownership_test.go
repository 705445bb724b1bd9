package chunkstore

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

const testCluster, otherCluster = cluster.ID(11), cluster.ID(12)

// testMaps is a cluster.MapSource that publishes at most one map.
type testMaps struct {
	mutex   sync.Mutex
	current *cluster.Map
	joined  chan struct{}
	// version is that of the map that publish makes.
	version uint32
}

// newTestMaps has no map if id is zero.
func newTestMaps(id cluster.ID, nodes ...cluster.NodeID) *testMaps {
	maps := &testMaps{version: cluster.Version4, joined: make(chan struct{})}
	if id != 0 {
		maps.publish(id, nodes...)
	}
	return maps
}

func (m *testMaps) publish(id cluster.ID, nodes ...cluster.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current = &cluster.Map{ClusterID: id, ClusterVersion: m.version, Nodes: map[cluster.NodeID]*cluster.Node{}}
	for _, node := range nodes {
		m.current.Nodes[node] = &cluster.Node{ID: node}
	}
	close(m.joined)
}

func (m *testMaps) GetMap() *cluster.Map {
	current, _ := m.WatchMap()
	return current
}

func (m *testMaps) WatchMap() (*cluster.Map, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current, m.joined
}

// restartAsNewIncarnation returns the map source of a node that has not joined a cluster.
func (f *fixture) restartAsNewIncarnation() *testMaps {
	maps := newTestMaps(0)
	f.config.Node++
	f.config.Maps = maps
	f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
	return maps
}

// removeClusterFromLabel leaves the label as a release before cluster version 3 wrote it, until the next check.
func (f *fixture) removeClusterFromLabel() {
	v := f.volumes[0]
	require.NoError(f.t, v.writeLabel(label{Version: formatVersion, Disk: v.getDiskID(), Node: f.config.Node, NodeName: f.config.NodeName}))
}

func (f *fixture) readFirstLabel() label {
	found, err := f.volumes[0].readLabel()
	require.NoError(f.t, err)
	return *found
}

func TestAnotherClusterNeverModifiesADisk(t *testing.T) {
	for name, hasCluster := range map[string]bool{"current label": true, "label of an earlier release": false} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				if !hasCluster {
					f.restartAtVersion3()
				}
				bodies := f.putBodies(3, 5000)
				if !hasCluster {
					f.removeClusterFromLabel()
				}
				require.NoError(f.t, f.Close())
				config, metadataFiles := f.config, f.metadataFiles
				f.bodyFiles.SetInjector(func(operation disktest.Operation, path string) error {
					if operation == disktest.OpWrite {
						f.t.Errorf("%s was modified", path)
					}
					return nil
				})
				maps := f.restartAsNewIncarnation()
				waitForMaintenance()
				maps.publish(otherCluster, f.config.Node)
				waitForMaintenance()
				f.deleteBodies(bodies...)
				require.ErrorIs(f.t, f.Put(f.t.Context(), ClassClient, f.makeBody(1)), ErrNoDisk)
				require.False(f.t, f.IsUsable())
				waitForMaintenance()
				f.close()
				if err := f.open(); hasCluster {
					require.ErrorIs(f.t, err, ErrForeignDisk)
					require.NotContains(f.t, err.Error(), "empty")
				} else {
					require.NoError(f.t, err)
					waitForMaintenance()
				}

				f.bodyFiles.SetInjector(nil)
				f.config.Node, f.config.Maps = config.Node, config.Maps
				f.restartFrom(f.bodyFiles, metadataFiles)
				f.requireStored(bodies...)
				require.Equal(f.t, testCluster, f.readFirstLabel().Cluster)
			})
		})
	}
}

func TestNewIncarnationAdoptsItsDiskAsSoonAsItJoins(t *testing.T) {
	for name, hasCluster := range map[string]bool{"current label": true, "label of an earlier release": false} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				if !hasCluster {
					f.restartAtVersion3()
				}
				bodies := f.putBodies(3, 5000)
				knownNodes := []cluster.NodeID{}
				if !hasCluster {
					f.removeClusterFromLabel()
					knownNodes = append(knownNodes, f.config.Node)
				}
				maps := f.restartAsNewIncarnation()
				synctest.Wait()
				require.True(f.t, f.IsUsable())
				require.Positive(f.t, f.GetSpace().LiveBytes)
				maps.publish(testCluster, knownNodes...)
				synctest.Wait()
				f.requireStored(append(bodies, f.putBodies(1, 5000)...)...)
				require.Equal(f.t, label{formatVersion, f.volumes[0].getDiskID(), f.config.Node, "first", testCluster}, f.readFirstLabel())
			})
		})
	}
}

func TestLabelGetsItsClusterWhenTheNodeJoinsAndKeepsItWithoutAMap(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		f.bodyFiles = disktest.New()
		maps := f.restartAsNewIncarnation()
		require.Zero(f.t, f.readFirstLabel().Cluster)
		maps.publish(otherCluster)
		waitForMaintenance()
		f.config.Maps = newTestMaps(0)
		f.restart()
		waitForMaintenance()
		require.Equal(f.t, otherCluster, f.readFirstLabel().Cluster)
	})
}

func TestReturnedDiskOfAnEarlierIncarnationServesItsBodies(t *testing.T) {
	for name, hasCluster := range map[string]bool{"current label": true, "label of a forgotten node": false} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				if !hasCluster {
					f.restartAtVersion3()
				}
				old := f.putBodies(3, 5000)
				if !hasCluster {
					f.removeClusterFromLabel()
				}
				f.config.Directories = []string{"/b"}
				f.restartAsNewIncarnation().publish(testCluster)
				recent := f.putBodies(1, 5000)
				waitForMaintenance()
				f.config.Directories = []string{"/a", "/b"}
				f.restart()
				f.requireStored(recent...)
				f.requireReadable(old...)
				require.Equal(f.t, hasCluster, f.hasBody(old[0]))
			})
		})
	}
}

func TestMetadataOfAnEarlierIncarnationAcceptsTheDisksOfALaterOne(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		config, metadataFiles := f.config, f.metadataFiles
		old := f.putBodies(1, 5000)
		f.config.Directories = []string{"/a", "/b"}
		f.restartAsNewIncarnation().publish(testCluster)
		waitForMaintenance()
		f.config.Node, f.config.Maps = config.Node, config.Maps
		f.restartFrom(f.bodyFiles, metadataFiles)
		f.requireStored(old...)
		require.Equal(f.t, DiskActive, f.ListDisks()[1].State)
	})
}

// A running node creates segments in a directory that is being emptied, so a wipe can leave segments without a label.
func TestWipedNodeUsesItsDiskWithSegmentsButNoLabel(t *testing.T) {
	for _, version := range []uint32{cluster.Version3, cluster.Version4} {
		runWithOneDisk(t, func(f *fixture) {
			f.setClusterVersion(version)
			bodies := f.putBodies(3, 5000)
			require.NoError(f.t, f.Close())
			f.bodyFiles.DeleteAll("/a/" + labelName)
			maps := f.restartAsNewIncarnation()
			maps.version = version
			maps.publish(testCluster)
			waitForMaintenance()
			f.requireFirstDiskState(DiskActive)
			f.requireStored(bodies...)
		})
	}
}
