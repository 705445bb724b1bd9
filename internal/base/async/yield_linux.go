package async

import "golang.org/x/sys/unix"

// YieldCore lets a thread that waits for this core run first. Background work that never blocks calls it between short
// steps, because a woken thread otherwise waits for the end of its time slice. journal/pace.md has the measurements.
func YieldCore() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
