package scenarios

import (
	"bytes"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/cryptfs"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

var firstMetadataKey, secondMetadataKey = cryptfs.Key("first metadata key"), cryptfs.Key("second metadata key")

// metadataKeys are the keys with which every node starts.
type metadataKeys struct{ current atomic.Pointer[[]cryptfs.Key] }

func (k *metadataKeys) setKeys(keys ...cryptfs.Key) { k.current.Store(&keys) }

func (k *metadataKeys) configureNode(_ *machine, config *node.Config) {
	if keys := k.current.Load(); keys != nil {
		config.MetadataKeys = *keys
	}
}

// readFilesUnder returns the stored bytes of each file by its path.
func readFilesUnder(t *testing.T, disk vfs.FS, directory string) map[string]string {
	files := map[string]string{}
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := disk.PathJoin(directory, name)
		if info, err := disk.Stat(path); err == nil && info.IsDir() {
			for path, content := range readFilesUnder(t, disk, path) {
				files[path] = content
			}
			continue
		}
		files[path] = string(readContent(t, disk, path))
	}
	return files
}

func readContent(t *testing.T, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

// requireOnlyKey stops m, and requires key of each of its files with content. It returns their paths.
func (f *fixture) requireOnlyKey(m *machine, key cryptfs.Key) (paths string) {
	m.Stop()
	id := key.GetID()
	for path, content := range readFilesUnder(f.t, m.GetDisks().Metadata, simcluster.DataDirectory) {
		if content != "" && !strings.HasSuffix(path, "/origin") && !strings.HasSuffix(path, ".ballast") {
			require.True(f.t, strings.HasPrefix(content, "KAVRELE1"+string(id[:])), path)
			paths += path + "\n"
		}
	}
	f.startMachines(m)
	return paths
}

func TestMetadataKeyIsAddedAndRotatedInEveryFile(t *testing.T) {
	keys := &metadataKeys{}
	runScenario(t, simcluster.Config{ConfigureNode: keys.configureNode}, func(t *testing.T, f *fixture) {
		leader, target, _ := f.getShardMachines()
		f.putObjects(leader, 30)
		f.corruptAndSalvage(target, makeObjectTablePrefix(onlyShard))
		f.requireHealed()
		for _, given := range [][]cryptfs.Key{{firstMetadataKey}, {secondMetadataKey, firstMetadataKey}, {secondMetadataKey}} {
			keys.setKeys(given...)
			for _, m := range f.ListMachines() {
				m.CutPower(50)
				f.startMachines(m)
			}
			f.putObjects(leader, 3)
			paths := f.requireOnlyKey(target, given[0])
			require.Contains(t, paths, "/quarantine/")
			require.Contains(t, paths, "/metadata.suspect-")
			f.requireHealed()
			require.Equal(t, []cluster.GroupID{onlyShard}, f.listQuarantinedGroups(target))
			status := requireAdminCall(t, leader, adminapi.GetStatus, adminapi.Empty{})
			require.Equal(t, 3, status.EncryptedNodeCount)
			require.Equal(t, given[0].GetID().String(), status.Nodes[0].MetadataEncryption.KeyID)
		}
	})
}

func TestMissingOrWrongMetadataKeyChangesNothing(t *testing.T) {
	keys := &metadataKeys{}
	keys.setKeys(firstMetadataKey)
	runScenario(t, simcluster.Config{ConfigureNode: keys.configureNode}, func(t *testing.T, f *fixture) {
		leader, target, _ := f.getShardMachines()
		f.putObjects(leader, 5)
		id := target.GetNode().Endpoint.Node()
		target.Stop()
		expected := readFilesUnder(t, target.GetDisks().Metadata, simcluster.DataDirectory)
		for _, given := range [][]cryptfs.Key{nil, {secondMetadataKey}} {
			keys.setKeys(given...)
			require.ErrorIs(t, target.Start(), cryptfs.ErrWrongKey)
			require.Equal(t, expected, readFilesUnder(t, target.GetDisks().Metadata, simcluster.DataDirectory))
		}
		keys.setKeys(firstMetadataKey)
		f.startMachines(target)
		require.Equal(t, id, target.GetNode().Endpoint.Node())
		f.requireHealed()
	})
}

// The damaged node shares the newest writes with one other node, so it must not vote as if it had never had them.
func TestDamagedEncryptedMetadataIsSalvaged(t *testing.T) {
	damages := map[string]func([]byte) []byte{
		"truncated": func(content []byte) []byte { return content[:(cryptfs.ContentOffset+len(content))/2] },
		"headerless": func(content []byte) []byte {
			return append(make([]byte, cryptfs.ContentOffset), content[cryptfs.ContentOffset:]...)
		},
		"rotted": func(content []byte) []byte {
			content[cryptfs.ContentOffset+(len(content)-cryptfs.ContentOffset)/3] ^= 0xff
			return content
		},
	}
	for _, pattern := range []string{".log", ".sst", "MANIFEST-"} {
		for name, damage := range damages {
			t.Run(pattern+" "+name, func(t *testing.T) {
				keys := &metadataKeys{}
				keys.setKeys(firstMetadataKey)
				runScenario(t, simcluster.Config{ConfigureNode: keys.configureNode}, func(t *testing.T, f *fixture) {
					leader, target, lagging := f.getShardMachines()
					f.putObjects(leader, 5)
					lagging.Kill()
					f.putObjects(leader, 3)
					require.NoError(t, target.GetNode().Metadata.Flush())
					f.putObjects(leader, 2)
					leader.Kill()
					target.Kill()
					f.damageMetadata(target, pattern, func(content []byte) []byte {
						if !bytes.HasPrefix(content, []byte("KAVRELE1")) {
							return content
						}
						return damage(content)
					})
					f.startMachines(target, lagging)
					f.requireUnavailable(formatKey(0), lagging)
					f.startMachines(leader)
					f.requireHealed()
				})
			})
		}
	}
}

func TestEncryptedSalvageResumesAfterAPowerLossAtAnySync(t *testing.T) {
	keys := &metadataKeys{}
	keys.setKeys(firstMetadataKey)
	interruptSalvageAtEachSync(t, simcluster.Config{ConfigureNode: keys.configureNode}, func(*testing.T, *machine) {})
}

func TestMetadataKeyIsRefusedWhileTheNodeCanReturnToItsRelease(t *testing.T) {
	keys := &metadataKeys{}
	runScenario(t, simcluster.Config{ConfigureNode: func(m *machine, config *node.Config) {
		config.MaxClusterVersion = cluster.Version3
		keys.configureNode(m, config)
	}}, func(t *testing.T, f *fixture) {
		leader, target, _ := f.getShardMachines()
		f.putObjects(leader, 5)
		target.Stop()
		keys.setKeys(firstMetadataKey)
		require.ErrorContains(t, target.Start(), "needs cluster version 4")
		keys.setKeys()
		f.startMachines(target)
		f.requireHealed()

		keys.setKeys(firstMetadataKey)
		target.Wipe()
		f.startMachines(target)
		f.requireHealed()
		f.requireOnlyKey(target, firstMetadataKey)
	})
}
