package node

import (
	"errors"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// enforceClockLimit calls exit if the system clock reaches limit before cancel is called. It uses a timer of the
// kernel, which also expires in a jump that ends between two checks of enforceClockRange.
func enforceClockLimit(limit time.Time, logger *slog.Logger, exit func(status int)) (cancel func()) {
	timer, err := createWallClockTimer(limit)
	if err != nil {
		logger.Warn("a short jump of the system clock beyond its limit would go unnoticed", "limit", limit, "error", err)
		return func() {}
	}
	go func() {
		var expirationCount [8]byte
		if _, err := timer.Read(expirationCount[:]); err == nil {
			logger.Error("exiting, because the system clock has passed the limit up to which durations can be measured", "limit", limit)
			exit(1)
		}
	}()
	return func() { _ = timer.Close() }
}

// createWallClockTimer returns a file that becomes readable when the system clock reaches deadline.
func createWallClockTimer(deadline time.Time) (*os.File, error) {
	value, err := unix.TimeToTimespec(deadline)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	if err := unix.TimerfdSettime(descriptor, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: value}, nil); err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_settime", err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "timerfd"), nil
}
