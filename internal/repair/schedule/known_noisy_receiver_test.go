package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueSevereNoiseOfAReceiverRaisesTheP99OfItsSource(t *testing.T) {
	var err error
	if _, ratios := measureCappedSource(0, 20*time.Millisecond, false); ratios[1] > 2 {
		err = fmt.Errorf("p99 ratio is %.2f, expected at most 2", ratios[1])
	}
	knownissues.ExpectFailure(t, err)
}
