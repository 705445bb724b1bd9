package scenarios

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestControlMajorityReturnsAtNewAddresses(t *testing.T) {
	for _, hasSeed := range []bool{true, false} {
		t.Run(fmt.Sprint("seed ", hasSeed), func(t *testing.T) {
			var seeds atomic.Pointer[[]string]
			config := simcluster.Config{NodeCount: 6, ConfigureNode: func(_ *machine, config *node.Config) {
				if addresses := seeds.Load(); addresses != nil {
					config.JoinAddresses = *addresses
				}
			}}
			runScenario(t, config, func(_ *testing.T, f *fixture) {
				f.putObjects(f.GetMachine(0), 3)
				voters := f.listVoters(cluster.ControlGroup)
				moved, addresses := voters[1:], []string{}
				if hasSeed {
					seed := excludeMachines(f.ListMachines(), voters...)[0]
					moved, addresses = excludeMachines(f.ListMachines(), seed), []string{seed.GetPeerAddress()}
				}
				seeds.Store(&addresses)
				for _, m := range moved {
					m.CutPower(0)
					m.ChangePeerAddress()
				}
				f.startMachines(moved...)
				f.waitUntil("the map has the new addresses", time.Minute, func() bool {
					return !slices.ContainsFunc(moved, func(m *machine) bool { return f.GetMap().FindNode(m.Name).PeerAddress != m.GetPeerAddress() })
				})
				// The verification runs on any node, and fails while that node's dial of an old address backs off.
				for _, m := range f.ListMachines() {
					f.waitUntil(m.Name+" reaches every node", time.Minute, func() bool {
						status, err := simcluster.CallAdmin(f.t.Context(), m, adminapi.GetStatus, &adminapi.Empty{})
						return err == nil && !slices.ContainsFunc(status.Nodes, func(n adminapi.NodeStatus) bool { return !n.IsAnswering })
					})
				}
				f.requireHealed()
			})
		})
	}
}
