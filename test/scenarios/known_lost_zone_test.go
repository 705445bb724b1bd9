package scenarios

import (
	"fmt"
	"testing"

	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Machine 0 is the only one of its zone, and another zone has a machine without a replica.
func TestKnownIssueShardWaitsForALostZone(t *testing.T) {
	setZone := func(m *machine, config *node.Config) { config.Zone = fmt.Sprint("zone", min(m.Index, 2)) }
	runScenario(t, simcluster.Config{NodeCount: 4, ConfigureNode: setZone}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 3)
		f.GetMachine(0).CutPower(0)
		knownissues.ExpectFailure(t, f.WaitHealed(healTimeout))
	})
}
