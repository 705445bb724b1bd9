package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestGatewayRelaysThroughTheFollowerThatReachesTheLeader(t *testing.T) {
	for cutIndex := range 2 {
		t.Run(fmt.Sprint(cutIndex), func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, first, second := f.getShardMachines()
				gateway := f.addOutsider()
				f.putObjects(gateway, 10)
				f.Network.Partition([]string{leader.Name}, []string{gateway.Name, []*machine{first, second}[cutIndex].Name})
				time.Sleep(3 * time.Second)
				f.requireObjects(gateway)
				f.putObjects(gateway, 10)
			})
		})
	}
}
