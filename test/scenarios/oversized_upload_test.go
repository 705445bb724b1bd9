package scenarios

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestUploadThatCannotFitTakesNoSpace(t *testing.T) {
	const capacityBytes, chunkSize = 16 << 20, 256 << 10
	runScenario(t, simcluster.Config{ChunkSize: chunkSize}, func(t *testing.T, f *fixture) {
		machines := f.ListMachines()
		for _, m := range machines[1:] {
			m.GetDisks().Bodies.SetCapacity(capacityBytes)
		}
		f.requireStatus(http.StatusInsufficientStorage, machines[0], http.MethodPut, "oversized", makeBody(capacityBytes))
		f.putObject(machines[0], "source", capacityBytes/2)
		f.requireHealed()
		require.Equal(t, http.StatusInsufficientStorage,
			f.sendWithHeader(machines[0], http.MethodPut, "/"+bucketName+"/copy", http.Header{"X-Amz-Copy-Source": {bucketName + "/source"}}))
		f.putObject(machines[0], "remainder", capacityBytes/4)

		// The space counts at once, and that of a majority suffices.
		machines[1].GetDisks().Bodies.SetCapacity(4 * capacityBytes)
		f.putObject(machines[2], "oversized", capacityBytes)
		f.requireObjects(machines[0])
		machines[2].GetDisks().Bodies.SetCapacity(4 * capacityBytes)
		f.requireHealed()
	})
}
