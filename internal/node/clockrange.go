package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const clockRangeCheckInterval = time.Second

// enforceClockRange calls exit if the system clock leaves the supported range before cancel is called. Times that
// the process has stored since then stay wrong after a correction, and a graceful stop would depend on them.
func enforceClockRange(logger *slog.Logger, exit func(status int)) (cancel func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for async.WaitForTick(ctx, clockRangeCheckInterval) {
			if err := cluster.CheckClockRange(time.Now()); err != nil {
				logger.Error("exiting, because durations cannot be measured", "error", err)
				exit(1)
				return
			}
		}
	}()
	return cancel
}
