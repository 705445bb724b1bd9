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
	command := exec.CommandContext(ctx, n.Binary, slices.Concat(arguments, []string{"--admin-addr", n.AdminAddress})...)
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

// WaitHealed runs `kavrel wait-healed` against this node.
func (n *Node) WaitHealed(ctx context.Context, timeout time.Duration) error {
	_, err := n.RunAdminCommand(ctx, "wait-healed", "--timeout", timeout.String())
	return err
}

// selectAdminNode returns the active node that has been running longest, or the first node if none is active.
func (c *Cluster) selectAdminNode() *Node {
	selected, selectedStartTime := c.GetNode(0), time.Now()
	for _, node := range c.ListNodes() {
		if current, _ := node.getState(); current != nil && node.IsActive() && current.startTime.Before(selectedStartTime) {
			selected, selectedStartTime = node, current.startTime
		}
	}
	return selected
}

// RunAdminCommand runs a kavrel admin command against the active node that has been running longest.
func (c *Cluster) RunAdminCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.selectAdminNode().RunAdminCommand(ctx, arguments...)
}

// WaitHealed runs `kavrel wait-healed`.
func (c *Cluster) WaitHealed(ctx context.Context, timeout time.Duration) error {
	return c.selectAdminNode().WaitHealed(ctx, timeout)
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
