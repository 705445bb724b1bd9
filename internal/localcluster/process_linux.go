package localcluster

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// startBoundToParent starts command so that it is killed when this process ends. The kernel ties that signal to
// the starting thread, so the calling goroutine stays locked to it until it calls release.
func startBoundToParent(command *exec.Cmd) (release func(), err error) {
	runtime.LockOSThread()
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := command.Start(); err != nil {
		runtime.UnlockOSThread()
		return nil, err
	}
	return runtime.UnlockOSThread, nil
}

func readProcessUsage(pid int) (Usage, error) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return Usage{}, err
	}
	return Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)), ResidentBytes: int64(stat.ResidentMemory())}, nil
}

// chooseLoopbackHost returns a random address of 127.0.0.0/8, all of which Linux routes to the loopback interface.
func chooseLoopbackHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
