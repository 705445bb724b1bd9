package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestRecoveredNodesWithoutALeaderServeDespiteRemovedVoters(t *testing.T) {
	for _, hasGateway := range []bool{false, true} {
		t.Run(fmt.Sprintf("gateway=%t", hasGateway), func(t *testing.T) {
			configureGateway := func(m *machine, config *node.Config) { config.IsGatewayOnly = hasGateway && m.Name == "node3" }
			runScenario(t, simcluster.Config{ShardCount: 16, ConfigureNode: configureGateway}, func(t *testing.T, f *fixture) {
				survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
				returning := slices.Clone(lost)
				if hasGateway {
					// The gateway misses the recovery, so it follows the removed voters when it returns.
					gateway := f.AddMachine()
					f.startMachines(gateway)
					time.Sleep(10 * time.Second)
					gateway.Kill()
					returning = append(returning, gateway)
				}
				f.recoverWithoutLateChange(survivor, lost)
				var members []*machine
				for range 5 {
					members = append(members, f.AddMachine())
					f.startMachines(members[len(members)-1])
				}
				time.Sleep(3 * time.Minute)
				voter := slices.DeleteFunc(f.listVoters(cluster.ControlGroup), func(m *machine) bool { return m == survivor })[0]
				members = slices.DeleteFunc(members, func(m *machine) bool { return m == voter })
				survivor.Kill()
				voter.Kill()
				time.Sleep(10 * time.Second)

				f.startMachines(returning...)
				for range 60 {
					time.Sleep(time.Second)
					for _, m := range members {
						require.NoError(t, m.GetNode().Control.CheckMap(), m.Name)
					}
				}
			})
		})
	}
}
