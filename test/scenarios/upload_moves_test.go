package scenarios

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The stored chunks of an upload wait up to three seconds for their reference, and a small shard moves faster.
func TestUploadOutlastsTheDrainOfAllItsVoters(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6, ChunkSize: pausedUploadSize / 8}, func(t *testing.T, f *fixture) {
		voters := f.listVoters(onlyShard)
		gateway := excludeMachines(f.ListMachines(), voters...)[0]
		finish := f.startPausedUpload(gateway, "key")
		f.waitUntil("a voter has two chunks", time.Minute, func() bool { return len(f.listBodies(voters[0])) >= 2 })
		for _, m := range voters {
			require.NoError(t, gateway.GetNode().Control.DrainNode(t.Context(), m.Name))
		}
		f.waitUntil("the former voters have no body", 50*time.Second, func() bool {
			return !slices.ContainsFunc(voters, func(m *machine) bool { return len(f.listBodies(m)) > 0 })
		})
		require.Equal(t, http.StatusOK, finish())
		f.requireHealed()
	})
}
