package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	stopTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
	logTailBytes = 4096
	// RemovedExitStatus is that of a server whose node the cluster no longer accepts.
	RemovedExitStatus = 3
)

// Node is one `kavrel server` process and its directories. Binary, Zone, ExtraFlags and ExtraEnvironment may be changed
// before Start. Life cycle methods of one node must not run concurrently; queries may run at any time.
type Node struct {
	Index            int
	Binary           string
	Name             string
	Zone             string
	S3Address        string
	PeerAddress      string
	AdminAddress     string
	DataDirectory    string
	RuntimeDirectory string
	LogPath          string
	ExtraFlags       []string
	ExtraEnvironment []string

	cluster *Cluster

	mutex    sync.Mutex
	process  *process // Nil before Start and after Stop or Kill.
	isPaused bool
}

// GetEndpoint returns the node's S3 URL.
func (n *Node) GetEndpoint() string { return "http://" + n.S3Address }

// Start starts the process unless it is running, and waits until it answers /healthz.
func (n *Node) Start(ctx context.Context) error {
	if n.IsRunning() {
		return nil
	}
	if err := os.MkdirAll(n.RuntimeDirectory, 0o700); err != nil {
		return fmt.Errorf("create runtime directory of %s: %w", n.Name, err)
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("open log of %s: %w", n.Name, err)
	}
	defer logFile.Close()
	arguments := slices.Concat(n.cluster.config.ServerLauncher, []string{
		n.Binary, "server", "--name", n.Name, "--zone", n.Zone,
		"--data-dir", n.DataDirectory, "--runtime-dir", n.RuntimeDirectory,
		"--s3-addr", n.S3Address, "--peer-addr", n.PeerAddress, "--admin-addr", n.AdminAddress,
		"--join", n.cluster.formatJoinAddresses(),
	}, n.cluster.config.ServerFlags, n.ExtraFlags)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(n.cluster.buildEnvironment(), n.ExtraEnvironment...)
	command.Stdout, command.Stderr = logFile, logFile
	started, err := startProcess(command)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.swapProcess(started)
	return n.waitForPath(ctx, "/healthz")
}

// WaitReady waits until the node answers /readyz. It fails immediately if the process exits.
func (n *Node) WaitReady(ctx context.Context) error { return n.waitForPath(ctx, "/readyz") }

func (n *Node) waitForPath(ctx context.Context, path string) error {
	for {
		_, err := n.fetchAdminPath(ctx, path)
		if !n.IsRunning() {
			return errors.Join(fmt.Errorf("wait for %s of %s: process is not running", path, n.Name), n.CheckCrash())
		}
		if err == nil {
			return nil
		}
		if !async.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait for %s of %s: %w (last error: %w)", path, n.Name, context.Cause(ctx), err)
		}
	}
}

func (n *Node) fetchAdminPath(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.AdminAddress+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.cluster.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: status %d: %.200s", path, response.StatusCode, body)
	}
	return body, err
}

// Stop sends SIGTERM and waits for the exit. After 30 seconds it kills the process and returns an error.
// It also returns an error if the process had crashed or exits with a non-zero status.
func (n *Node) Stop() error {
	crashErr := n.CheckCrash()
	stopped := n.swapProcess(nil)
	if stopped == nil || crashErr != nil {
		return crashErr
	}
	stopped.sendSignal(syscall.SIGTERM)
	stopped.sendSignal(syscall.SIGCONT)
	select {
	case <-stopped.exited:
		if stopped.exitError != nil {
			return fmt.Errorf("stop %s: %w; end of %s:\n%s", n.Name, stopped.exitError, n.LogPath, n.ReadLogTail())
		}
		return nil
	case <-time.After(stopTimeout):
		stopped.kill()
		return fmt.Errorf("stop %s: killed after a timeout of %s", n.Name, stopTimeout)
	}
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the node is stopped.
func (n *Node) Kill() {
	if killed := n.swapProcess(nil); killed != nil {
		killed.kill()
	}
}

// Pause suspends the process with SIGSTOP.
func (n *Node) Pause() { n.setPaused(true, syscall.SIGSTOP) }

// Resume continues a paused process.
func (n *Node) Resume() { n.setPaused(false, syscall.SIGCONT) }

func (n *Node) setPaused(isPaused bool, signal syscall.Signal) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		n.isPaused = isPaused
		n.process.sendSignal(signal)
	}
}

// IsRunning reports whether the process exists. A paused process is running.
func (n *Node) IsRunning() bool {
	current, _ := n.getState()
	return current != nil && !current.hasExited()
}

// IsActive reports whether the process is running and not paused.
func (n *Node) IsActive() bool {
	current, isPaused := n.getState()
	return current != nil && !current.hasExited() && !isPaused
}

// GetPID returns the process ID, or 0 if the node is not running.
func (n *Node) GetPID() int {
	if current, _ := n.getState(); current != nil && !current.hasExited() {
		return current.handle.Pid
	}
	return 0
}

// CheckCrash returns an error with the end of the log if the process exited without Stop or Kill.
func (n *Node) CheckCrash() error {
	if current, _ := n.getState(); current != nil && current.hasExited() {
		return fmt.Errorf("%s exited unexpectedly (%s); end of %s:\n%s", n.Name, current.exitState, n.LogPath, n.ReadLogTail())
	}
	return nil
}

// IsRemoved reports whether the process has exited with RemovedExitStatus. Stop and Kill reset it.
func (n *Node) IsRemoved() bool {
	current, _ := n.getState()
	return current != nil && current.hasExited() && current.exitState.ExitCode() == RemovedExitStatus
}

// ReadLogTail returns the last 4 KiB of the node's log, or the text of the error that prevented reading it.
func (n *Node) ReadLogTail() string {
	file, err := os.Open(n.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // A shorter file stays at offset 0.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	return string(tail)
}

func (n *Node) getState() (current *process, isPaused bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process, n.isPaused
}

func (n *Node) swapProcess(next *process) *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := n.process
	n.process, n.isPaused = next, false
	return previous
}
