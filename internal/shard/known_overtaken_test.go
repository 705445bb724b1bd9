package shard

import (
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

// The commands are those of two connected clients behind nginx.
func TestKnownIssueLaterUploadOfOtherDataRefusesAConnectedClient(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.newUnwatchedPut(15 * time.Second))
	knownissues.ExpectFailure(t, f.apply(f.newUnwatchedPut(20*time.Second)).Error.AsError())
}
