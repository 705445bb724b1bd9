package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueStripeIsNeverStoredAtALowRepairRate(t *testing.T) {
	const chunkSize = 256 << 10
	runCodingScenario(t, simcluster.Config{NodeCount: 5, ChunkSize: chunkSize}, 5, "3+2", func(t *testing.T, f *fixture) {
		f.putCodedObjects(1, 3*chunkSize)
		// At this rate a stripe and its verification take under ten minutes.
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(4 << 10))})
		f.putCodedObject("coded", 3*chunkSize)
		time.Sleep(20 * time.Minute)
		var violation error
		if len(f.listStripes()) == 1 {
			violation = errors.New("no stripe of 1.25 MiB was committed in 20 minutes at 4 KiB/s")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
