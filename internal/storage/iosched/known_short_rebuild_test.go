package iosched

import (
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

func (c rebuildCase) checkBound() error {
	result := c.run(c.getSeedCount())
	return checkAtMostDoubled(result.control, result.loaded, Read, DurableWrite)
}

func TestKnownIssueMeasuringAHiddenCapDecidesTheP99OfAShortRebuild(t *testing.T) {
	knownissues.ExpectFailure(t, newCappedCase(smallSize, 10*time.Second).checkBound())
}

func TestKnownIssueMeasuringAVerySlowDiskDecidesTheP99OfAShortRebuild(t *testing.T) {
	test, _ := newBurstCase(40, 40, 40*time.Second)
	knownissues.ExpectFailure(t, test.checkBound())
}
