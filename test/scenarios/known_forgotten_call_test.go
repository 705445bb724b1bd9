package scenarios

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRetryOfAForgottenCallTakesEffectAgain(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		call := f.newCall(http.MethodPut, "/bucket/key", "old")
		call.requireAttempt(1, http.StatusOK)
		f.newCall(http.MethodPut, "/bucket/key", "new").requireAttempt(1, http.StatusOK)
		time.Sleep(70 * time.Minute)
		var violation error
		if call.sendAttempt(2); f.fetchText("/bucket/key") != "new" {
			violation = errors.New("attempt 2 replaced a newer object")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
