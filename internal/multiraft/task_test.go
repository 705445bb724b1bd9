package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestTaskRunsAfterItsDelayAWakeupOrAStatusChangeUntilItEnds(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader()
		ctx, cancel := context.WithCancel(t.Context())
		tasks, done := make(chan *Task, 1), make(chan struct{})
		var stepCount atomic.Int32
		go func() {
			defer close(done)
			c.nodes[leader].host.RunTasks(ctx, func(task *Task) Step {
				tasks <- task
				return func() time.Duration {
					time.Sleep(time.Second)
					if stepCount.Add(1) == 1 {
						return time.Second
					}
					return 0
				}
			})
		}()
		task := <-tasks
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, stepCount.Load())
		for range 5 {
			task.Wake()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, 4, stepCount.Load(), "the wake-ups during a step share the next")
		task.Group.TransferLeadership(c.getGroup((leader + 1) % 3).replica)
		time.Sleep(time.Minute)
		require.Greater(t, stepCount.Load(), int32(4))

		stepCount.Store(1)
		task.Wake()
		synctest.Wait()
		task.Wake()
		cancel()
		<-done
		require.EqualValues(t, 2, stepCount.Load())
	})
}

func TestTicksOfManyReplicasAreSpreadOverTheInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, replicaCount = 3 * time.Second, 10 * replicasPerPhase
		host, counts := &Host{sortedGroups: make([]*Group, replicaCount)}, map[time.Time]int{}
		for index := range cluster.GroupID(replicaCount) {
			tickTime := (&Task{Group: &Group{host: host, id: 6 * index}}).GetNextTickTime(interval)
			require.WithinRange(t, tickTime, time.Now().Add(interval/8), time.Now().Add(interval+interval/8))
			counts[tickTime]++
		}
		for _, count := range counts {
			require.LessOrEqual(t, count, 2*replicasPerPhase)
		}
	})
}
