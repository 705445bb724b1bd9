package scenarios

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The client's clock is set back by 3 s between the attempts. A proxy that signs attempt 1 after attempt 2 gives the same order.
func TestKnownIssueLateAttemptWithALaterSigningTimeTakesEffectTwice(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		call := f.newCall(http.MethodPut, "/bucket/key", "old", "User-Agent", "aws-sdk-cpp/1.11.833")
		firstSignedTime := time.Now()
		time.Sleep(time.Second)
		call.signAt(time.Now().Add(-3*time.Second)).requireAttempt(2, http.StatusOK)
		f.newCall(http.MethodPut, "/bucket/key", "new").requireAttempt(1, http.StatusOK)
		var violation error
		if call.signAt(firstSignedTime).sendAttempt(1); f.fetchText("/bucket/key") != "new" {
			violation = errors.New("attempt 1 replaced a newer object")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
