//go:build !linux

package localcluster

import (
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

// startBoundToParent starts command and a shell that kills it if this process ends before calling release.
// The shell detects that end as EOF on its standard input.
func startBoundToParent(command *exec.Cmd) (release func(), err error) {
	if err := command.Start(); err != nil {
		return nil, err
	}
	watchdog := exec.Command("/bin/sh", "-c", `read line || kill -KILL "$0"`, strconv.Itoa(command.Process.Pid))
	watchdog.SysProcAttr = command.SysProcAttr
	input, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		_ = command.Process.Kill()
		_ = command.Wait()
		return nil, fmt.Errorf("start watchdog: %w", err)
	}
	return func() {
		_, _ = input.Write([]byte("\n"))
		_ = watchdog.Wait()
	}, nil
}

func readProcessUsage(pid int) (Usage, error) {
	output, err := exec.Command("ps", "-o", "rss=", "-o", "time=", "-p", strconv.Itoa(pid)).Output()
	if err != nil {
		return Usage{}, err
	}
	var residentKiB, minutes int64
	var seconds float64
	if _, err := fmt.Sscanf(string(output), "%d %d:%f", &residentKiB, &minutes, &seconds); err != nil {
		return Usage{}, fmt.Errorf("parse ps output %q: %w", output, err)
	}
	cpuTime := time.Duration(minutes)*time.Minute + time.Duration(seconds*float64(time.Second))
	return Usage{CPUTime: cpuTime, ResidentBytes: residentKiB << 10}, nil
}

// chooseLoopbackHost returns the only loopback address that is configured by default.
func chooseLoopbackHost() string { return defaultHost }
