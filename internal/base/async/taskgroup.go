package async

import (
	"context"
)

// TaskGroup tracks goroutines that may outlive their request.
type TaskGroup struct {
	ctx    context.Context
	cancel context.CancelFunc

	workers Pool
}

// NewTaskGroup returns an open group.
func NewTaskGroup() *TaskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &TaskGroup{ctx: ctx, cancel: cancel}
}

// Context ends when the group is closed. Every task must return promptly after that.
func (t *TaskGroup) Context() context.Context { return t.ctx }

// Go runs task in a goroutine. A task that a late request starts after Close still runs, to release what it owns.
func (t *TaskGroup) Go(task func()) { t.workers.Go(task) }

// Close ends the context and waits for all tasks.
func (t *TaskGroup) Close() {
	t.cancel()
	t.workers.Close()
}
