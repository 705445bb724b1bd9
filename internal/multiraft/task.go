package multiraft

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// A node spreads a periodic task over one phase for each replicasPerPhase replicas, and at most maxPhaseCount.
	// Few phases let an idle process sleep, and many keep the work of one phase from delaying requests.
	replicasPerPhase = 32
	maxPhaseCount    = 120
)

// Step does one round of a task's work, and may block. It returns the delay until the next round, or zero if only
// a wake-up needs one.
type Step func() time.Duration

// Task is background work for one replica. It has a goroutine only while its Step runs.
type Task struct {
	Group *Group
	// Context ends with the replica or with RunTasks.
	Context context.Context
	// runContext is that of RunTasks, which ends before Context.
	runContext context.Context
	workers    *async.Queue
	step       Step
	onEnd      func()
	timer      *time.Timer

	mutex              sync.Mutex
	isRunning, isWoken bool
}

// RunTasks starts a task for each present and future replica. Its step, from newStep, runs at the start, after each change
// that closes Status.Changed, after Wake, and after the delay that it returns. The rounds of one task never overlap.
// RunTasks returns when ctx has ended and every step has returned.
func (h *Host) RunTasks(ctx context.Context, newStep func(*Task) Step) {
	var workers async.Queue
	defer workers.Close()
	h.watchGroups(ctx, func(group *Group) {
		taskCtx, cancel := context.WithCancel(group.ctx)
		stop := context.AfterFunc(ctx, cancel)
		task := &Task{Group: group, Context: taskCtx, runContext: ctx, workers: &workers}
		context.AfterFunc(taskCtx, func() {
			stop()
			task.Wake()
		})
		task.step = func() time.Duration {
			task.step = newStep(task)
			return task.step()
		}
		group.mutex.Lock()
		group.statusTasks = append(slices.Clone(group.statusTasks), task)
		group.mutex.Unlock()
		task.Wake()
	})
}

// NewSubtask returns a task with the same Context that runs beside t, but neither at its start nor after a status change.
func (t *Task) NewSubtask(step Step) *Task {
	return &Task{Group: t.Group, Context: t.Context, runContext: t.runContext, workers: t.workers, step: step}
}

// OnEnd makes cleanup run after the last step, when Context has ended. Only newStep calls it. RunTasks does not wait for cleanup.
func (t *Task) OnEnd(cleanup func()) { t.onEnd = cleanup }

// Wake makes a round start after the call. It never blocks.
func (t *Task) Wake() {
	t.mutex.Lock()
	shouldRun := !t.isRunning
	t.isRunning, t.isWoken = true, true
	t.mutex.Unlock()
	if shouldRun {
		t.workers.Go(t.run)
	}
}

func (t *Task) run() {
	for t.takeWakeup() {
		if t.timer != nil {
			t.timer.Stop()
		}
		if t.Context.Err() != nil || t.runContext.Err() != nil {
			// isRunning stays set, so no round follows.
			if t.onEnd != nil {
				t.onEnd()
			}
			return
		}
		switch delay := t.step(); {
		case delay <= 0:
		case t.timer == nil:
			t.timer = time.AfterFunc(delay, t.Wake)
		default:
			t.timer.Reset(delay)
		}
	}
}

func (t *Task) takeWakeup() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRunning, t.isWoken = t.isWoken, false
	return t.isRunning
}

// GetNextTickTime returns the next time of the replica's phase in interval. With few replicas it is that of async.GetTickDelay.
func (t *Task) GetNextTickTime(interval time.Duration) time.Time {
	phaseCount := min(len(t.Group.host.ListGroups())/replicasPerPhase+1, maxPhaseCount)
	// Fibonacci hashing, because the groups that a node leads have IDs at regular distances.
	phase := uint64(uint32(t.Group.id)*2654435769) * uint64(phaseCount) >> 32
	offset, now := interval*time.Duration(phase)/time.Duration(phaseCount), time.Now()
	return now.Add(now.Add(interval + interval/8 - offset).Truncate(interval).Add(offset).Sub(now))
}

func (g *Group) wakeTasks() {
	g.mutex.Lock()
	tasks := g.statusTasks
	g.mutex.Unlock()
	for _, task := range tasks {
		task.Wake()
	}
}
