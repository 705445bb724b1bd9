package async

import (
	"slices"
	"sync"
	"time"
)

// idleTimeout is the interval at which a Pool ends the workers that it has not used.
const idleTimeout = time.Second

// Pool runs tasks on goroutines whose stacks have already grown. It never queues a task. The zero value is ready.
type Pool struct {
	workers sync.WaitGroup

	mutex sync.Mutex
	// idle is a stack, so that the worker whose memory is most likely in the CPU cache runs next.
	idle []chan func()
	// unusedCount is the number of workers at the bottom of idle that have been there since timer was set.
	unusedCount int
	timer       *time.Timer
	isClosed    bool
}

// Go runs task concurrently. After Close it still does, but nothing waits for the task.
func (p *Pool) Go(task func()) {
	p.mutex.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		defer p.mutex.Unlock()
		if p.isClosed {
			go task()
		} else {
			p.workers.Go(func() { p.runWorker(task) })
		}
		return
	}
	worker := p.idle[last]
	p.idle, p.unusedCount = p.idle[:last], min(p.unusedCount, last)
	p.mutex.Unlock()
	worker <- task
}

func (p *Pool) runWorker(task func()) {
	tasks := make(chan func(), 1)
	for task != nil {
		task()
		if !p.addIdleWorker(tasks) {
			return
		}
		task = <-tasks
	}
}

func (p *Pool) addIdleWorker(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return false
	}
	p.idle = append(p.idle, tasks)
	if p.timer == nil {
		p.timer = time.AfterFunc(idleTimeout, p.shrink)
	}
	return true
}

func (p *Pool) shrink() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endIdleWorkers(p.unusedCount)
	if p.unusedCount > 0 {
		p.timer.Reset(idleTimeout)
	} else {
		p.timer = nil
	}
}

func (p *Pool) endIdleWorkers(count int) {
	for _, worker := range p.idle[:count] {
		close(worker)
	}
	p.idle = slices.Delete(p.idle, 0, count)
	p.unusedCount = len(p.idle)
}

// Close waits for all tasks.
func (p *Pool) Close() {
	p.Stop()
	p.workers.Wait()
}

// Stop ends each worker once it is idle, and waits for none.
func (p *Pool) Stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.endIdleWorkers(len(p.idle))
	if p.timer != nil {
		p.timer.Stop()
	}
}
