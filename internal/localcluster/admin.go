package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// RunAdminCommand runs a kavrel admin command against this node and returns its standard output.
// A non-zero exit status is an error that wraps *exec.ExitError and includes the output.
func (n *Node) RunAdminCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, n.cluster.config.Binary, slices.Concat(arguments, []string{"--admin-addr", n.AdminAddress})...)
	command.Env = n.cluster.buildEnvironment()
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	child, err := startProcess(command)
	if err == nil {
		<-child.exited
		err = child.exitError
	}
	if err != nil {
		return stdout.Bytes(), fmt.Errorf("kavrel %s on %s: %w: %s%s", strings.Join(arguments, " "), n.Name, errors.Join(err, ctx.Err()), &stdout, &stderr)
	}
	return stdout.Bytes(), nil
}

// RunAdminCommand runs a kavrel admin command against the active node that has been running longest.
func (c *Cluster) RunAdminCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var selected *Node
	var selectedStartTime time.Time
	for _, node := range c.ListNodes() {
		current, isPaused := node.getState()
		if current != nil && !current.hasExited() && !isPaused && (selected == nil || current.startTime.Before(selectedStartTime)) {
			selected, selectedStartTime = node, current.startTime
		}
	}
	if selected == nil {
		return nil, errors.Join(fmt.Errorf("kavrel %s: no node is active", strings.Join(arguments, " ")), c.CheckCrashes())
	}
	return selected.RunAdminCommand(ctx, arguments...)
}

// WaitHealed runs `kavrel wait-healed`.
func (c *Cluster) WaitHealed(ctx context.Context, timeout time.Duration) error {
	_, err := c.RunAdminCommand(ctx, "wait-healed", "--timeout", timeout.String())
	return err
}

// Verify runs `kavrel verify`, which rereads and rehashes every copy.
func (c *Cluster) Verify(ctx context.Context) error {
	_, err := c.RunAdminCommand(ctx, "verify")
	return err
}

// ReadStatus decodes the output of `kavrel status --json` into status.
func (c *Cluster) ReadStatus(ctx context.Context, status any) error {
	output, err := c.RunAdminCommand(ctx, "status", "--json")
	if err != nil {
		return err
	}
	if err := json.Unmarshal(output, status); err != nil {
		return fmt.Errorf("decode status: %w", err)
	}
	return nil
}

// CheckCrashes returns an error for each node whose process exited without Stop or Kill.
func (c *Cluster) CheckCrashes() error {
	var crashErrors []error
	for _, node := range c.ListNodes() {
		crashErrors = append(crashErrors, node.CheckCrash())
	}
	return errors.Join(crashErrors...)
}
