package s3api

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueSlowClientClockBackdatesAPutJustAfterAPause(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		meter, injectPause := startPauseMeter(t)
		injectPause(15 * time.Second)
		time.Sleep(time.Second)
		if delay := estimateArrivalDelay(meter, &clientConnection{}); delay > 3*time.Second {
			violation = fmt.Errorf("a request that was sent 1 s after a pause is backdated by %s", delay)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
