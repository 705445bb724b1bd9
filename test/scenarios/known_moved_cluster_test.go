package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueOldDirectoriesOfAMovedClusterServeAsASecondCluster(t *testing.T) {
	const nodeCount = 3
	var names [nodeCount]string
	config := simcluster.Config{NodeCount: nodeCount, ConfigureNode: func(m *machine, config *node.Config) {
		if m.Index >= nodeCount {
			config.Name, config.Zone = names[m.Index-nodeCount], names[m.Index-nodeCount]
		}
		// Each machine joins only those of its own site.
		config.JoinAddresses = nil
		for index := range nodeCount {
			config.JoinAddresses = append(config.JoinAddresses, transporttest.GetAddress(m.Index/nodeCount*nodeCount+index))
		}
	}}
	var violation error
	runScenario(t, config, func(t *testing.T, f *fixture) {
		originals := f.ListMachines()
		for index, m := range originals {
			names[index] = m.Name
			m.Stop()
		}
		var copies []*machine
		for _, m := range originals {
			copied := f.AddMachine()
			restoreFiles(copied, m.CaptureImage())
			copies = append(copies, copied)
		}
		f.startMachines(copies...)
		require.NoError(t, f.WaitHealed(healTimeout))
		f.putObject(copies[0], "later", objectSize)
		for _, m := range originals {
			// A refused start is the expected behavior.
			_ = m.Start()
		}
		time.Sleep(time.Minute)
		if status := send(originals[0], http.MethodGet, "later", nil).Status; status == http.StatusNotFound {
			violation = fmt.Errorf("an old directory answers the read of an acknowledged object with status %d, expected 200, 503 or no response", status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
