package scenarios

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueAbortedUploadKeepsTheDisksFull(t *testing.T) {
	const capacityBytes, partSize = 8 << 20, 256 << 10
	runScenario(t, simcluster.Config{ChunkSize: partSize}, func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.SetCapacity(capacityBytes)
		}
		m := f.GetMachine(0)
		var upload struct {
			ID string `xml:"UploadId"`
		}
		require.NoError(t, xml.Unmarshal(f.requireStatus(http.StatusOK, m, http.MethodPost, "large?uploads", nil).Body, &upload))
		status := http.StatusOK
		for number := 1; status == http.StatusOK; number++ {
			status = send(m, http.MethodPut, fmt.Sprintf("large?uploadId=%s&partNumber=%d", upload.ID, number), makeBody(partSize)).Status
		}
		require.Equal(t, http.StatusInsufficientStorage, status)
		f.requireStatus(http.StatusNoContent, m, http.MethodDelete, "large?uploadId="+upload.ID, nil)
		time.Sleep(time.Minute)
		var violation error
		if status := send(m, http.MethodPut, "small", makeBody(4*partSize)).Status; status != http.StatusOK {
			violation = fmt.Errorf("a cluster without objects answers %d a minute after the abort", status)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
