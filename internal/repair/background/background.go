// Package background has what the background loops of repair share.
package background

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

// LogError reports a failed step, which is retried later. It ignores a nil err, a cancellation, and any error after ctx has ended.
func LogError(ctx context.Context, logger *slog.Logger, operation string, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) {
		logger.Error("repair could not "+operation, "error", err)
	}
}

// YieldAfter sleeps for as long as the work since start took, which halves a loop's use of its core.
func YieldAfter(start time.Time) { time.Sleep(min(time.Since(start), 50*time.Millisecond)) }
