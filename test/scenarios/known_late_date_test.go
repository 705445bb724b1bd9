package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueFastClockPostdatesAVersionWhileAVoterIsDown(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, fast, absent := f.getShardMachines()
		absent.Kill()
		setClockOffsets(50*time.Second, fast)
		f.putObject(leader, "key", objectSize)
		date, err := http.ParseTime(f.requireStatus(http.StatusOK, leader, http.MethodHead, "key", nil).Header.Get("Last-Modified"))
		require.NoError(t, err)
		if lead := time.Until(date); lead > 2*time.Second {
			violation = fmt.Errorf("Last-Modified is %s ahead, expected at most 2s", lead)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
