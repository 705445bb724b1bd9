package iosched

import (
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
)

// A log on another partition or logical volume of a body disk has another device number, so HasLog is false.
func TestKnownIssueUndetectedLogDiskExceedsLatencyBound(t *testing.T) {
	knownissues.ExpectFailure(t, checkLoggedWriteLatency(t, false))
}
