package scenarios

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const metadataDirectory = simcluster.DataDirectory + "/metadata"

// damageMetadata rewrites each non-empty metadata file of a stopped node whose name contains pattern.
// A nil result removes the file.
func (f *fixture) damageMetadata(m *machine, pattern string, damage func([]byte) []byte) {
	disk := m.GetDisks().Metadata
	names, err := disk.List(metadataDirectory)
	require.NoError(f.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) })
	require.NotEmpty(f.t, names)
	for _, name := range names {
		path := disk.PathJoin(metadataDirectory, name)
		file, err := disk.Open(path)
		require.NoError(f.t, err)
		content, err := io.ReadAll(file)
		require.NoError(f.t, err)
		require.NoError(f.t, file.Close())
		require.NoError(f.t, disk.Remove(path))
		if content = damage(content); content != nil {
			file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(f.t, err)
			_, err = file.Write(content)
			require.NoError(f.t, err)
			require.NoError(f.t, file.Close())
		}
	}
}

// The damaged node shares the newest writes with one other node, so it must not vote as if it had never had them.
func TestNodeWithDamagedMetadataRejoinsByItself(t *testing.T) {
	damages := map[string]func([]byte) []byte{
		"deleted":   func([]byte) []byte { return nil },
		"truncated": func(content []byte) []byte { return content[:len(content)/2] },
		"rotted": func(content []byte) []byte {
			if len(content) > 0 {
				content[len(content)/3] ^= 0xff
			}
			return content
		},
	}
	for _, pattern := range []string{".log", ".sst", "MANIFEST-", "marker.", "OPTIONS-"} {
		for name, damage := range damages {
			t.Run(pattern+" "+name, func(t *testing.T) {
				runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
					leader, target, lagging := f.getShardMachines()
					f.putObjects(leader, 5)
					lagging.Kill()
					f.putObjects(leader, 3)
					require.NoError(t, target.GetNode().Metadata.Flush())
					f.putObjects(leader, 2)
					leader.Kill()
					target.Kill()
					f.damageMetadata(target, pattern, damage)
					f.startMachines(lagging, target)
					for key, expected := range f.objects {
						if response := send(lagging, http.MethodGet, key, nil); response.Status != http.StatusServiceUnavailable {
							require.True(t, slices.Equal(expected, response.Body), "status %d for %q", response.Status, key)
						}
					}
					f.startMachines(leader)
					f.requireHealed()
				})
			})
		}
	}
}

func TestWipedNodeRejoinsUnderANewReplicaID(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		target := f.waitForLeader(onlyShard)
		f.putObjects(target, 3)
		previous := target.GetNode().Host.GetGroup(onlyShard).GetStatus().ID
		target.Wipe()
		f.startMachines(target)
		f.requireHealed()
		require.NotContains(t, f.getMembership(onlyShard).Voters, previous)
	})
}

func TestEmptyNodesStartNoClusterByThemselves(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		survivor, first, second := f.getShardMachines()
		f.putObjects(survivor, 3)
		f.requireHealed()
		survivor.Kill()
		first.Wipe()
		second.Wipe()
		f.startMachines(first, second)
		time.Sleep(time.Minute)
		f.requireUnavailable(formatKey(0), first, second)
		require.Equal(t, adminapi.HealthUninitialized, requireAdminCall(t, first, adminapi.GetStatus, adminapi.Empty{}).Health)

		// One replica of three is no majority, so only the operator may declare its log complete.
		f.startMachines(survivor)
		time.Sleep(time.Minute)
		f.requireUnavailable(formatKey(0), survivor, first)
		plan := requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
		requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: plan.LostNodes})
		f.requireHealed()
		require.Len(t, f.listVoters(onlyShard), 3)
	})
}
