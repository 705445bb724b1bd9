package scenarios

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueLateAttemptTakesEffectAgainAtVersion1(t *testing.T) {
	runScenarioAtVersion1(t, func(t *testing.T, f *fixture) {
		late := f.newCall(http.MethodPut, "/bucket/key", "old")
		late.request.SignedTime = time.Now()
		late.requireAttempt(2, http.StatusOK)
		f.newCall(http.MethodPut, "/bucket/key", "new").requireAttempt(1, http.StatusOK)
		time.Sleep(400 * time.Second)
		var violation error
		if late.sendAttempt(1); f.fetchText("/bucket/key") != "new" {
			violation = errors.New("attempt 1 replaced a newer object")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
