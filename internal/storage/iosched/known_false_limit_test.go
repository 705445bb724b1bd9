package iosched

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueRandomPausesAreTakenForALimit(t *testing.T) {
	var violation error
	for seed := range uint64(20) {
		s := simulateRandomPauses(time.Second, seed)
		if limit := s.GetEstimates(s.now).BytesPerSecondLimit; limit > 0 {
			violation = errors.Join(violation, fmt.Errorf("seed %d enforces %.0f MiB/s on a disk without a limit", seed, limit/(1<<20)))
		}
	}
	knownissues.ExpectFailure(t, violation)
}
