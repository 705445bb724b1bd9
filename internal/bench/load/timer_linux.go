package load

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. An idle Go runtime on Linux wakes its own timers up to 1 ms late,
// which would be counted as the server's latency.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleep blocks for duration, which must be positive.
func (t *preciseTimer) sleep(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return err
	}
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err
}

func (t *preciseTimer) close() { t.file.Close() }
