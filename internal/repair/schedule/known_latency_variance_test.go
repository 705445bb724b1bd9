package schedule

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
)

// measureRebuildDuration returns the time in which the jobs of 16 GiB start. Each source commits 200 times per second,
// with a lognormal latency that does not depend on repair.
func measureRebuildDuration(sourceCount int) time.Duration {
	const medianLatency, sigma = 5 * time.Millisecond, 0.75
	startTime, scheduler, meters, random := time.Unix(1e9, 0), New(batchBytes), make([]CommitMeter, sourceCount), rand.New(rand.NewPCG(1, 2))
	var repairLoadEndTime time.Time
	elapsed := -30 * time.Second
	for backlogBytes := int64(16 << 30); backlogBytes > 0; elapsed += 5 * time.Millisecond {
		now := startTime.Add(elapsed)
		for index := range meters {
			latency := time.Duration(float64(medianLatency) * math.Exp(sigma*random.NormFloat64()))
			meters[index].AddCommit(now, latency, now.Before(repairLoadEndTime))
			scheduler.startRate.recordSlowdown(now, meters[index].GetSlowdown(now))
		}
		if elapsed >= 0 && offerJob(scheduler, now, Conditions{BacklogBytes: backlogBytes}) {
			backlogBytes, repairLoadEndTime = backlogBytes-batchBytes, now.Add(150*time.Millisecond)
		}
	}
	return elapsed
}

func TestKnownIssueLatencyVarianceOfManySourcesSlowsARebuild(t *testing.T) {
	oneSourceDuration, manySourcesDuration := measureRebuildDuration(1), measureRebuildDuration(16)
	require.Less(t, oneSourceDuration, 90*time.Second)
	require.Less(t, manySourcesDuration, healDeadline/2+pausePeriod, "the floor holds")
	var violation error
	if manySourcesDuration > 2*oneSourceDuration {
		violation = fmt.Errorf("a rebuild that delays no request takes %s with 16 sources and %s with one", manySourcesDuration, oneSourceDuration)
	}
	knownissues.ExpectFailure(t, violation)
}
