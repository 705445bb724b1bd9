package pace

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

// The windows of the burst stay among the usual ones until seven others have followed.
func TestKnownIssueWorkAfterABurstIsJudgedByTheLatencyOfTheBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phaseDuration = 6 * time.Second
		n := startNode(t, 1, 40, 0.3, device{peakRate: 500 * mebibyte})
		n.setSlowdown(func() float64 { return 20 })
		time.Sleep(phaseDuration)
		n.setSlowdown(nil)
		n.takeQuantiles()
		time.Sleep(phaseDuration)
		usual := n.takeQuantiles()
		n.transfer(t, 8*gibibyte)
		var violation error
		if loaded := n.takeQuantiles(); loaded[quantileP50] > 2*usual[quantileP50] {
			violation = fmt.Errorf("p50 and p99 rose from %v to %v", usual, loaded)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
