package chunkstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// setClusterVersion replaces the published map.
func (f *fixture) setClusterVersion(version uint32) {
	maps := f.config.Maps.(*testMaps)
	maps.mutex.Lock()
	defer maps.mutex.Unlock()
	changed := *maps.current
	changed.ClusterVersion, maps.current = version, &changed
}

// restartAtVersion3 gives the store new metadata and empty disks.
func (f *fixture) restartAtVersion3() {
	f.setClusterVersion(cluster.Version3)
	f.restartFrom(disktest.New(), vfs.NewCrashableMem())
}

func (f *fixture) countSegmentFiles() (withOwner, withoutOwner int) {
	for _, path := range f.bodyFiles.ListFiles(segmentSuffix) {
		if name, _ := parseSegmentName(filepath.Base(path)); name.hasOwner() {
			withOwner++
		} else {
			withoutOwner++
		}
	}
	return withOwner, withoutOwner
}

func (f *fixture) forbidWrites(volume *disktest.FileSystem) {
	volume.SetInjector(func(operation disktest.Operation, path string) error {
		if operation == disktest.OpWrite || operation == disktest.OpOpenWritable {
			f.t.Errorf("%s was modified", path)
		}
		return nil
	})
}

// makeForeignDisk returns a volume whose directory /a has a label and a body of another cluster's node with the same name.
func (f *fixture) makeForeignDisk() *disktest.FileSystem {
	other := &fixture{t: f.t, config: f.config, bodyFiles: disktest.New(), metadataFiles: vfs.NewCrashableMem(), random: f.random}
	other.config.Node, other.config.Maps = 9, newTestMaps(otherCluster)
	require.NoError(f.t, other.open())
	other.putBodies(1, 5000)
	other.close()
	return other.bodyFiles
}

func TestDiskWithoutALabelIsModifiedByNoOtherClusterOrNode(t *testing.T) {
	for _, test := range []struct {
		name, nodeName string
		cluster        cluster.ID
		hasOldNames    bool
	}{
		{"another cluster", "first", otherCluster, false}, {"another node", "second", testCluster, false}, {"names without an owner", "first", otherCluster, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				if test.hasOldNames {
					f.restartAtVersion3()
				}
				bodies, config, metadataFiles := f.putBodies(3, 5000), f.config, f.metadataFiles
				f.close()
				require.NoError(f.t, f.bodyFiles.Remove("/a/"+labelName))
				f.forbidWrites(f.bodyFiles)
				maps := newTestMaps(0)
				f.config.Node, f.config.NodeName, f.config.Maps, f.metadataFiles = 2, test.nodeName, maps, vfs.NewCrashableMem()
				err := f.open()
				if maps.publish(test.cluster, 2); err == nil {
					waitForMaintenance()
					require.False(f.t, f.IsUsable() || f.hasBody(bodies[0]))
					require.ErrorIs(f.t, f.Put(f.t.Context(), ClassClient, f.makeBody(1)), ErrNoDisk)
					// The metadata knows the segments by now, which must not make them its own.
					f.close()
					err = f.open()
				}
				if test.hasOldNames {
					require.NoError(f.t, err)
					require.Contains(f.t, f.ListDisks()[0].Error, "only serves reads")
					f.requireReadable(bodies...)
					f.deleteBodies(bodies...)
					waitForMaintenance()
				} else {
					require.ErrorIs(f.t, err, ErrForeignDisk)
				}

				f.close()
				f.bodyFiles.SetInjector(nil)
				f.config, f.metadataFiles = config, metadataFiles
				require.NoError(f.t, f.open())
				f.setClusterVersion(cluster.Version4)
				f.requireStored(bodies...)
			})
		})
	}
}

func TestDiskThatIsMountedOverARunningNodeIsNotModified(t *testing.T) {
	for name, hasLabel := range map[string]bool{"with its label": true, "without a label": false} {
		t.Run(name, func(t *testing.T) {
			runWithOneDisk(t, func(f *fixture) {
				bodies, foreign := f.putBodies(1, 5000), f.makeForeignDisk()
				if !hasLabel {
					foreign.DeleteAll("/a/" + labelName)
				}
				f.forbidWrites(foreign)
				f.bodyFiles.Mount("/a", foreign)
				// These need new segments.
				bodies = append(bodies, f.putBodies(3, 600<<10)...)
				waitForMaintenance()
				require.False(f.t, f.IsUsable())
				require.Contains(f.t, f.ListDisks()[0].Error, ErrForeignDisk.Error())
				f.requireAbsent(bodies...)
				require.Zero(f.t, f.bodyFiles.GetOpenDirectoryCount()+foreign.GetOpenDirectoryCount())
				f.bodyFiles.Mount("/a", nil)
				waitForMaintenance()
				f.requireStored(bodies...)
			})
		})
	}
}

func TestDiskThatReplacesADrainedOneIsNotModified(t *testing.T) {
	runWithTwoDisks(t, func(f *fixture) {
		require.NoError(f.t, f.DrainDisk(f.t.Context(), "/a"))
		waitForMaintenance()
		require.Equal(f.t, 1, f.bodyFiles.GetOpenDirectoryCount())
		foreign := f.makeForeignDisk()
		f.forbidWrites(foreign)
		f.bodyFiles.Mount("/a", foreign)
		require.NoError(f.t, f.CancelDrain("/a"))
		f.requireStored(f.putBodies(20, 5000)...)
		f.requireFirstDiskState(DiskFailed)
	})
}

func TestForeignSegmentOnAnOwnDiskIsNeitherIndexedNorRemoved(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		path := "/a/" + segmentName{makeOwner(otherCluster, "first"), 1}.String()
		file, err := f.bodyFiles.Create(path)
		require.NoError(f.t, err)
		require.NoError(f.t, file.Close())
		f.restart()
		waitForMaintenance()
		require.Equal(f.t, []string{path}, f.bodyFiles.ListFiles(segmentSuffix))
	})
}

func TestSegmentsGetTheirOwnerAtVersion4InTheBackground(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		f.restartAtVersion3()
		bodies := append(f.putSealedSegments(2*segmentsPerCheck), f.putBodies(1, 10)...)
		withOwner, _ := f.countSegmentFiles()
		require.Zero(f.t, withOwner)
		oldImage := f.bodyFiles.Clone()
		f.setClusterVersion(cluster.Version4)
		var images []*disktest.FileSystem
		f.bodyFiles.SetInjector(func(operation disktest.Operation, path string) error {
			if operation == disktest.OpWrite && len(images) < 8 {
				images = append(images, f.bodyFiles.CrashClone(uint64(len(images)), 50))
			}
			return nil
		})
		waitForMaintenance()
		f.bodyFiles.SetInjector(nil)
		withOwner, withoutOwner := f.countSegmentFiles()
		require.Equal(f.t, []int{len(bodies), 0}, []int{withOwner, withoutOwner})
		// A read that a rename overtakes has the old name.
		for _, segment := range f.catalog.listSegments(f.volumes[0].getDiskID()) {
			segment.setName(segmentName{id: segment.id})
		}
		for _, id := range listIDs(bodies) {
			require.NoError(f.t, f.Verify(f.t.Context(), testSpace, id))
		}
		require.Zero(f.t, f.bodyLossCount.Load()+f.bulkLossCount.Load())
		for _, image := range append(images, oldImage) {
			f.restartFrom(image, f.cloneSyncedMetadata())
			waitForMaintenance()
			f.requireStored(bodies...)
			_, withoutOwner := f.countSegmentFiles()
			require.Zero(f.t, withoutOwner)
		}
		f.requireNoLeak()
	})
}

func TestHungDiskIsReplacedWithoutARestart(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		lost, released := f.putBodies(1, 5000), make(chan struct{})
		f.bodyFiles.SetInjector(func(disktest.Operation, string) error { <-released; return nil })
		require.Error(f.t, f.Put(f.t.Context(), ClassClient, f.makeBody(5000)))
		waitForMaintenance()
		f.requireFirstDiskState(DiskFailed)

		// The same disk returns as another device, while a write to it is still pending.
		f.bodyFiles.Mount("/a", f.bodyFiles.Clone())
		waitForMaintenance()
		f.requireFirstDiskState(DiskFailed)
		f.requireReadable(lost...)

		replacement := disktest.New()
		f.bodyFiles.Mount("/a", replacement)
		waitForMaintenance()
		bodies := f.putBodies(3, 5000)
		f.requireAbsent(lost...)
		close(released)
		waitForMaintenance()
		f.requireFirstDiskState(DiskActive)
		f.requireStored(bodies...)
		require.Len(f.t, replacement.ListFiles(""), 2)
	})
}

func TestOpenDirectoryOfTheOperatingSystemOutlastsItsPath(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "bodies")
	device := newDevice(&environment{config: Config{FileSystem: disk.OS{}}, metrics: newMetrics()}, t.TempDir())
	require.NoError(t, errors.Join(device.bindDirectory(), device.checkPath()))
	defer device.unbindDirectory()
	require.NoError(t, errors.Join(os.Rename(device.directory, directory+".old"), os.Mkdir(device.directory, 0o700)))
	require.ErrorContains(t, device.checkPath(), "renamed")
	file, err := device.createFile(classMaintenance, "first")
	require.NoError(t, err)
	defer file.release()
	_, err = file.getSize()
	require.NoError(t, errors.Join(err, device.renameFile(classMaintenance, "first", "second")))
	_, err = file.getSize()
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.FileExists(t, filepath.Join(directory+".old", "second"))
}

func FuzzSegmentName(f *testing.F) {
	f.Add("0123456789abcdef.segment", uint64(1), uint64(2))
	f.Add("0000000000000000-0000000000000000-0123456789abcdef.segment", uint64(0), uint64(0))
	f.Add("-.segment", uint64(0), uint64(2))
	pattern := regexp.MustCompile(`^(([0-9a-f]{16}-){2})?[0-9a-f]{16}\.segment$`)
	f.Fuzz(func(t *testing.T, text string, clusterID, nameHash uint64) {
		require.Equal(t, pattern.MatchString(text) && !strings.HasPrefix(text, strings.Repeat("0000000000000000-", 2)), IsSegmentName(text))
		name := segmentName{owner{cluster.ID(clusterID), nameHash}, segmentID(len(text))}
		parsed, isSegment := parseSegmentName(name.String())
		require.True(t, isSegment)
		require.Equal(t, name, parsed)
	})
}

func TestSegmentsSupplyTheClusterThatALabelDoesNotHaveYet(t *testing.T) {
	for _, id := range []cluster.ID{testCluster, otherCluster} {
		runWithOneDisk(t, func(f *fixture) {
			bodies := f.putBodies(3, 5000)
			f.removeClusterFromLabel()
			maps := f.restartAsNewIncarnation()
			f.requireReadable(bodies...)
			maps.publish(id)
			waitForMaintenance()
			require.Equal(f.t, id == testCluster, f.hasBody(bodies[0]))
		})
	}
}
