package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The first node of the last zone takes its three running neighbors as witnesses. They save no ticket for it, so it needs all four others.
func TestKnownIssueShutdownByZoneWaitsForOneOfTwelveNodes(t *testing.T) {
	var violation error
	setZone := func(m *machine, config *node.Config) { config.Zone = fmt.Sprint("zone", m.Index/4) }
	runScenario(t, simcluster.Config{NodeCount: 12, ShardCount: 48, ConfigureNode: setZone}, func(_ *testing.T, f *fixture) {
		machines := slices.Clone(f.ListMachines())
		f.putObjects(machines[0], 96)
		for _, absent := range machines[:4] {
			f.requireHealed()
			stopInTurn(machines...)
			rebootMachines(machines...)
			f.startMachines(excludeMachines(machines, absent)...)
			time.Sleep(5 * time.Second)
			for key := range f.objects {
				if status := send(machines[8], http.MethodGet, key, nil).Status; status != http.StatusOK {
					violation = fmt.Errorf("the read of %s has status %d, expected 200", key, status)
					return
				}
			}
			f.startMachines(absent)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
