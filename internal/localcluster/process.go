package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// process is a started child. exitState and exitError are valid once exited is closed.
type process struct {
	handle    *os.Process
	startTime time.Time
	exited    chan struct{}
	exitState *os.ProcessState
	exitError error
}

// startProcess starts command in its own process group, so that a terminal's SIGINT reaches only the parent.
func startProcess(command *exec.Cmd) (*process, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	child := &process{startTime: time.Now(), exited: make(chan struct{})}
	startResult := make(chan error, 1)
	go func() {
		defer close(child.exited)
		release, err := startBoundToParent(command)
		child.handle = command.Process
		startResult <- err
		if err == nil {
			defer release()
			child.exitError = command.Wait()
			child.exitState = command.ProcessState
		}
	}()
	return child, <-startResult
}

// sendSignal ignores the only possible error, which is that the process has already exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.handle.Signal(signal) }

func (p *process) kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Usage is the resource use of one process.
type Usage struct {
	// CPUTime is the user and system time since the process started.
	CPUTime       time.Duration
	ResidentBytes int64
}

// ReadUsage returns the resource use of the running process.
func (n *Node) ReadUsage() (Usage, error) {
	pid := n.GetPID()
	if pid == 0 {
		return Usage{}, fmt.Errorf("read usage of %s: process is not running", n.Name)
	}
	usage, err := readProcessUsage(pid)
	if err != nil {
		return Usage{}, fmt.Errorf("read usage of %s (pid %d): %w", n.Name, pid, err)
	}
	return usage, nil
}
