package node

import (
	"context"
	"log/slog"
	"net/http"
	"time"
)

// stopTimeout bounds a graceful stop after Config.StopDelay. It covers requestDrainTimeout and the steps after it.
const stopTimeout = 45 * time.Second

// enforceStopTimeout calls exit unless cancel is called within timeout of the end of ctx. A stop waits for disk
// operations, which may never return.
func enforceStopTimeout(ctx context.Context, timeout time.Duration, logger *slog.Logger, exit func(status int)) (cancel func()) {
	stopped := make(chan struct{})
	unregister := context.AfterFunc(ctx, func() {
		select {
		case <-stopped:
		case <-time.After(timeout):
			logger.Error("exiting, because the graceful stop has not finished", "timeout", timeout)
			exit(1)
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

func (n *Node) serveAdminRequest(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/readyz" && n.isStopping.Load() {
		http.Error(w, "the node is stopping", http.StatusServiceUnavailable)
		return
	}
	n.Admin.ServeHTTP(w, r)
}
