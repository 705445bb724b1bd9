package gateway

import (
	"context"

	"github.com/kavrel/kavrel/internal/base/async"
)

// taskGroup tracks goroutines that may outlive their request.
type taskGroup struct {
	// ctx ends when the group is closed. Every task must return promptly after that.
	ctx    context.Context
	cancel context.CancelFunc

	workers async.Pool
}

func newTaskGroup() *taskGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &taskGroup{ctx: ctx, cancel: cancel}
}

// start runs task in a goroutine. A task that a late request starts after close still runs, to release what it owns.
func (t *taskGroup) start(task func()) { t.workers.Go(task) }

func (t *taskGroup) close() {
	t.cancel()
	t.workers.Close()
}
