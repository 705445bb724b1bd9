package scenarios

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestCopyOfAGatewayRunsOnlyWithoutItsOriginal(t *testing.T) {
	config := simcluster.Config{NodeCount: 3, ConfigureNode: func(m *machine, config *node.Config) {
		if m.Index >= 3 {
			config.IsGatewayOnly, config.Name, config.Zone = true, "gateway", "gateway"
		}
	}}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		startGateway := func(m *machine) {
			f.startMachines(m)
			f.waitUntil("the gateway serves", requestTimeout, func() bool { return send(m, http.MethodPut, "probe", nil).Status == http.StatusOK })
		}
		original := f.AddMachine()
		startGateway(original)
		original.Stop()
		image := original.CaptureImage()
		startGateway(original)

		copied := f.AddMachine()
		copied.RestoreImage(image)
		f.requireDuplicate(copied, original)
		f.putObjects(original, 2)

		// An outdated copy at a new address replaces an original that has ended without a word.
		original.CutPower(0)
		moved := f.AddMachine()
		moved.RestoreImage(image)
		startGateway(moved)
		f.requireObjects(moved)
		require.NoError(t, moved.GetExitError())
	})
}
