package simcluster_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestObjectSurvivesEachMachineFault(t *testing.T) {
	body := []byte(strings.Repeat("0123456789", 3000))
	for name, injectFault := range map[string]func(t *testing.T, machine *simcluster.Machine, image simcluster.Disks){
		"stop":          func(_ *testing.T, m *simcluster.Machine, _ simcluster.Disks) { m.Stop() },
		"kill":          func(_ *testing.T, m *simcluster.Machine, _ simcluster.Disks) { m.Kill() },
		"power loss":    func(_ *testing.T, m *simcluster.Machine, _ simcluster.Disks) { m.CutPower(50) },
		"wipe":          func(_ *testing.T, m *simcluster.Machine, _ simcluster.Disks) { m.Wipe() },
		"wipe metadata": func(_ *testing.T, m *simcluster.Machine, _ simcluster.Disks) { m.WipeMetadata() },
		"wipe bodies":   func(_ *testing.T, m *simcluster.Machine, _ simcluster.Disks) { m.WipeBodies() },
		"rollback":      func(_ *testing.T, m *simcluster.Machine, image simcluster.Disks) { m.RestoreImage(image) },
		"pause": func(_ *testing.T, m *simcluster.Machine, _ simcluster.Disks) {
			defer m.Pause()()
			time.Sleep(10 * time.Second)
		},
		"failed metadata sync": func(t *testing.T, m *simcluster.Machine, _ simcluster.Disks) {
			m.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
				if volume == simcluster.VolumeMetadata && operation == disktest.OpSync {
					return disktest.ErrInjected
				}
				return nil
			})
			time.Sleep(2 * time.Minute)
			require.ErrorContains(t, m.GetExitError(), disktest.ErrInjected.Error())
			m.SetInjector(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
				c.NewS3Client("bucket")
				machine := c.GetMachine(0)
				image := machine.CaptureImage()
				response, err := machine.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket/key", Body: body})
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, response.Status)

				injectFault(t, machine, image)
				require.NoError(t, machine.Start())
				require.NoError(t, c.WaitHealed(time.Minute))
				require.NoError(t, c.Verify(t.Context()))
				response, err = c.GetMachine(1).SendS3Request(t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/bucket/key"})
				require.NoError(t, err)
				require.Equal(t, body, response.Body)
			})
		})
	}
}

func TestSeedDeterminesThePlacement(t *testing.T) {
	listPlacedNodes := func(seed uint64) (nodes [][]cluster.NodeID) {
		simcluster.Run(t, simcluster.Config{Seed: seed, NodeCount: 6, ShardCount: 4}, func(_ *testing.T, c *simcluster.Cluster) {
			for _, placement := range c.GetMap().IteratePlacements {
				nodes = append(nodes, placement.Nodes)
			}
		})
		return nodes
	}
	expected := listPlacedNodes(1)
	require.Equal(t, expected, listPlacedNodes(1))
	require.NotEqual(t, expected, listPlacedNodes(2))
}
