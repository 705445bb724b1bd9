package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestReaderStartsAtOnceDespiteFullMemory(t *testing.T) {
	newJob := func(priority Priority) *Job {
		return &Job{Priority: priority, MemoryBytes: batchBytes, Sources: []cluster.NodeID{1}}
	}
	now, scheduler, conditions := time.Unix(1e9, 0), New(batchBytes), Conditions{BacklogBytes: 64 << 30}
	for range 4 {
		scheduler.Submit(now, newJob(PriorityOneCopy))
	}
	require.Len(t, scheduler.Advance(now, conditions).Fetches, 1)
	for endTime := now.Add(30 * time.Second); now.Before(endTime); now = now.Add(10 * time.Millisecond) {
		job := newJob(PriorityReader)
		scheduler.Submit(now, job)
		fetches := scheduler.Advance(now, conditions).Fetches
		require.Len(t, fetches, 1)
		require.Same(t, job, fetches[0].Job)
		scheduler.Finish(now, job, 1, batchBytes)
	}
	require.EqualValues(t, batchBytes, scheduler.usedMemoryBytes)
}
