package transport

import (
	"sync"
	"sync/atomic"
)

// workerPool runs tasks on goroutines whose stacks have already grown. It never queues a task.
type workerPool struct {
	// tasks is unbuffered. A nil task ends the worker that receives it.
	tasks      chan func()
	idleCount  atomic.Int32
	goroutines sync.WaitGroup
}

func (p *workerPool) run(task func()) {
	select {
	case p.tasks <- task:
	default:
		p.goroutines.Go(func() { p.runWorker(task) })
	}
}

func (p *workerPool) runWorker(task func()) {
	for task != nil {
		task()
		p.idleCount.Add(1)
		task = <-p.tasks
		p.idleCount.Add(-1)
	}
}

// shrink ends a quarter of the idle workers, rounded up.
func (p *workerPool) shrink() {
	for range (p.idleCount.Load() + 3) / 4 {
		select {
		case p.tasks <- nil:
		default:
			return
		}
	}
}

// close waits for all tasks. No call of run or shrink may follow.
func (p *workerPool) close() {
	close(p.tasks)
	p.goroutines.Wait()
}
