package node

import (
	"log/slog"
	"time"
)

// enforceClockLimit does nothing, because macOS has no timerfd. Only enforceClockRange applies there.
func enforceClockLimit(time.Time, *slog.Logger, func(status int)) (cancel func()) { return func() {} }
