package node

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

// stopTimeout bounds a graceful stop after Config.StopDelay and the last transfer. It covers requestDrainTimeout and the steps after it.
const stopTimeout = 45 * time.Second

// enforceStopTimeout calls exit unless cancel is called within delay plus stopTimeout of the end of ctx, or within
// stopTimeout of the last signal on progress. A stop waits for disk operations, which may never return.
func enforceStopTimeout(ctx context.Context, delay time.Duration, progress <-chan struct{}, logger *slog.Logger, exit func(status int)) (cancel func()) {
	stopped := make(chan struct{})
	unregister := context.AfterFunc(ctx, func() {
		for timeout := delay + stopTimeout; ; timeout = stopTimeout {
			select {
			case <-progress:
				continue
			case <-stopped:
			case <-time.After(timeout):
				logger.Error("exiting, because the graceful stop has not finished", "timeout", timeout)
				exit(1)
			}
			return
		}
	})
	return func() {
		unregister()
		close(stopped)
	}
}

// leaveLoadBalancers fails /readyz and ends persistent connections, but serves for another Config.StopDelay.
func (n *Node) leaveLoadBalancers() {
	n.isStopping.Store(true)
	if n.Replicas != nil {
		n.Replicas.AnnounceStop()
	}
	n.s3.DisableKeepAlives()
	time.Sleep(n.config.StopDelay)
}

// drainRequests closes the S3 server. It cancels the remaining requests requestDrainTimeout after the last transfer,
// or after Config.StopTransferTimeout.
func (n *Node) drainRequests() error {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(n.config.StopTransferTimeout, defaultStopTransferTimeout))
	defer cancel()
	go func() {
		timer := time.AfterFunc(requestDrainTimeout, cancel)
		defer timer.Stop()
		for hasTransferred := n.s3.WatchTransfers(); async.Sleep(ctx, transferPollInterval); {
			if hasTransferred() {
				timer.Reset(requestDrainTimeout)
				async.Signal(n.environment.stopProgress)
			}
		}
	}()
	return n.s3.Shutdown(ctx)
}

func (n *Node) serveAdminRequest(w http.ResponseWriter, r *http.Request) {
	defer n.logAdminPanic(r)
	if r.URL.Path == "/readyz" && n.isStopping.Load() {
		http.Error(w, "the node is stopping", http.StatusServiceUnavailable)
		return
	}
	n.Admin.ServeHTTP(w, r)
}

// logAdminPanic is deferred. It logs a panic at the error level, because the http.Server's ErrorLog has the debug level.
func (n *Node) logAdminPanic(r *http.Request) {
	value := recover()
	if value == nil {
		return
	}
	if value != any(http.ErrAbortHandler) {
		n.config.Logger.Error("admin request panicked", "path", r.URL.Path, "panic", value, "stack", string(debug.Stack()))
	}
	panic(http.ErrAbortHandler)
}
