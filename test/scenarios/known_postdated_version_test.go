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
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, fast, absent := f.getShardMachines()
		absent.Kill()
		fast.SetClockOffset(year)
		f.startLifecycleScan(leader)
		f.putObject(leader, "key", objectSize)
		modifiedTime, err := http.ParseTime(f.requireStatus(http.StatusOK, leader, http.MethodHead, "key", nil).Header.Get("Last-Modified"))
		require.NoError(t, err)
		var violation error
		if time.Until(modifiedTime) > time.Minute {
			violation = fmt.Errorf("the version is dated %s, expected %s", modifiedTime, time.Now().UTC())
		}
		knownissues.ExpectFailure(t, violation)
	})
}
