package async

import (
	"sync"
	"time"
)

const (
	maxActiveWorkerCount = 64
	// queueStallTimeout is the time without progress after which the workers of a Queue count as blocked.
	queueStallTimeout = 5 * time.Millisecond
)

// Queue runs tasks in order on at most maxActiveWorkerCount goroutines that make progress. Thousands of runnable
// goroutines would delay every other goroutine of the process by the sum of their work. Tasks may block: further
// workers replace those that do. The callers bound the number of queued tasks. The zero value is ready for use.
type Queue struct {
	pool Pool

	mutex sync.Mutex
	// tasks are waiting from head on.
	tasks []func()
	head  int
	// activeCount is the number of workers of the current epoch, of which startingCount have not run yet.
	activeCount, startingCount int
	epoch                      uint64
	hasProgress, isWatched     bool
	// workFunction is work, allocated once.
	workFunction func()
}

// Go queues task. It never blocks.
func (q *Queue) Go(task func()) {
	q.mutex.Lock()
	q.tasks = append(q.tasks, task)
	q.startWorkersAndUnlock()
}

func (q *Queue) startWorkersAndUnlock() {
	unservedCount := len(q.tasks) - q.head - q.startingCount
	newCount := max(min(unservedCount, maxActiveWorkerCount-q.activeCount), 0)
	q.activeCount, q.startingCount = q.activeCount+newCount, q.startingCount+newCount
	if unservedCount > newCount && !q.isWatched {
		q.isWatched, q.hasProgress = true, false
		time.AfterFunc(queueStallTimeout, q.replaceBlockedWorkers)
	}
	if q.workFunction == nil {
		q.workFunction = q.work
	}
	q.mutex.Unlock()
	for range newCount {
		q.pool.Go(q.workFunction)
	}
}

func (q *Queue) replaceBlockedWorkers() {
	q.mutex.Lock()
	if q.isWatched = false; !q.hasProgress && q.startingCount == 0 {
		q.epoch, q.activeCount = q.epoch+1, 0
	}
	q.startWorkersAndUnlock()
}

func (q *Queue) work() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.startingCount--
	epoch := q.epoch
	for epoch == q.epoch && q.head < len(q.tasks) {
		task := q.tasks[q.head]
		q.tasks[q.head], q.head, q.hasProgress = nil, q.head+1, true
		if q.head*2 >= len(q.tasks) {
			waitingCount := copy(q.tasks, q.tasks[q.head:])
			clear(q.tasks[waitingCount:])
			q.tasks, q.head = q.tasks[:waitingCount], 0
		}
		q.runUnlocked(task)
	}
	if epoch == q.epoch {
		q.activeCount--
	}
}

// runUnlocked takes the mutex again even if task ends the goroutine.
func (q *Queue) runUnlocked(task func()) {
	q.mutex.Unlock()
	defer q.mutex.Lock()
	task()
}

// Close waits for the running tasks. Later ones still run, but nothing waits for them.
func (q *Queue) Close() { q.pool.Close() }
