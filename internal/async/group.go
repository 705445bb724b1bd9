package async

import "sync"

// Group is a sync.WaitGroup whose Go may be called during and after the wait. The zero value is ready.
type Group struct {
	tasks    sync.WaitGroup
	mutex    sync.RWMutex
	isClosed bool
}

// Go runs task concurrently. After Close it still does, but nothing waits for the task.
func (g *Group) Go(task func()) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.isClosed {
		go task()
	} else {
		g.tasks.Go(task)
	}
}

// Close waits for the tasks that have been started.
func (g *Group) Close() {
	g.mutex.Lock()
	g.isClosed = true
	g.mutex.Unlock()
	g.tasks.Wait()
}
