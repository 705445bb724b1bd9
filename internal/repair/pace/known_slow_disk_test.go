package pace

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueVerySlowDiskMissesTheBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, 1, 200, 0.3, device{peakRate: 4 * gibibyte, sustainedRate: 40 * mebibyte, burstBytes: 40 * mebibyte})
		time.Sleep(2 * baselineDuration)
		usual := n.takeQuantiles()
		n.transfer(t, gibibyte)
		var violation error
		if loaded := n.takeQuantiles(); loaded[quantileP99] > 2*usual[quantileP99] {
			violation = fmt.Errorf("p50 and p99 rose from %v to %v", usual, loaded)
		}
		knownissues.ExpectFailure(t, violation)
	})
}
