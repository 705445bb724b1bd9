package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func newBatchJob(priority Priority) *Job {
	return &Job{Priority: priority, MemoryBytes: batchBytes, BodyCount: 1, ByteCount: batchBytes, Sources: []cluster.NodeID{1}}
}

// One job runs at a time, for jobDuration. Once the rate exceeds that, a job waits for the controller only in a pause.
func TestPausesDoNotRaiseARateThatDelaysNoJob(t *testing.T) {
	const jobDuration = 40 * time.Millisecond
	now, scheduler := time.Unix(1e9, 0), New(batchBytes)
	conditions := Conditions{BacklogBytes: 64 << 30, Latency: &LatencyReport{RequestsPerSecond: 500}}
	scheduler.Submit(now, newBatchJob(PriorityTwoCopies))
	measureRate := func(duration time.Duration) float64 {
		for endTime := now.Add(duration); now.Before(endTime); {
			actions := scheduler.Advance(now, conditions)
			if len(actions.Fetches) == 0 {
				now = actions.WakeTime
				continue
			}
			scheduler.Submit(now, newBatchJob(PriorityTwoCopies))
			now = now.Add(jobDuration)
			scheduler.Finish(now, actions.Fetches[0].Job, 1, batchBytes)
		}
		return scheduler.controller.bytesPerSecond
	}
	initialRate := measureRate(5 * time.Second)
	require.GreaterOrEqual(t, initialRate, batchBytes/jobDuration.Seconds())
	require.InEpsilon(t, initialRate, measureRate(time.Hour), 0.01)
}

func TestReaderStartsAtOnceDuringBackoffPausesAndFullMemory(t *testing.T) {
	now, scheduler := time.Unix(1e9, 0), New(batchBytes)
	conditions := Conditions{BacklogBytes: 64 << 30, Latency: &LatencyReport{LateShare: maxLateShare, RequestsPerSecond: 500}}
	for range 4 {
		scheduler.Submit(now, newBatchJob(PriorityOneCopy))
	}
	require.Len(t, scheduler.Advance(now, conditions).Fetches, 1)
	for endTime := now.Add(2 * pausePeriod); now.Before(endTime); now = now.Add(10 * time.Millisecond) {
		job := newBatchJob(PriorityReader)
		scheduler.Submit(now, job)
		fetches := scheduler.Advance(now, conditions).Fetches
		require.Len(t, fetches, 1)
		require.Same(t, job, fetches[0].Job)
		scheduler.Finish(now, job, 1, batchBytes)
	}
	require.False(t, scheduler.controller.pauseEndTime.IsZero())
	require.Equal(t, 1, scheduler.controller.runningCount)
	require.EqualValues(t, batchBytes, scheduler.usedMemoryBytes)
}
