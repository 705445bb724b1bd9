package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
)

const nodePollInterval = 500 * time.Millisecond

type nodeCommands struct {
	List        nodeListCommand    `cmd:"" help:"List the nodes."`
	OkToStop    okToStopCommand    `cmd:"" help:"Check that nodes can stop without putting data or service at risk."`
	Maintenance maintenanceCommand `cmd:"" help:"Let a node stay down without having its replicas rebuilt elsewhere."`
	Drain       nodeDrainCommand   `cmd:"" help:"Move all replicas off a node."`
	Remove      nodeRemoveCommand  `cmd:"" help:"Remove a drained or failed node permanently."`
	Skip        nodeSkipCommand    `cmd:"" help:"Stop waiting for an absent node in the start-up check."`
}

type nodeListCommand struct{ adminFlags }

func (*nodeListCommand) Help() string {
	return formatHelp("A wiped node appears twice until its replicas are replaced: once as gone, and once under its new ID.", "kavrel node list")
}

func (c *nodeListCommand) Run(ctx context.Context, t *terminal) error {
	nodes, err := c.listNodes(ctx)
	if err != nil {
		return err
	}
	return t.printResult(nodes, func() {
		printTable(t.stdout, "NAME\tZONE\tPEER ADDRESS\tSTATE\tREPLICAS\tLEADERS\tMISSING\tINCOMING\tLIVE\tVERSION", nodes, func(node adminapi.NodeStatus) []any {
			cells := []any{node.Name, node.Zone, node.PeerAddress, describeNodeState(node)}
			if !node.IsAnswering {
				return append(cells, node.ReplicaCount, "-", "-", "-", "-", "-")
			}
			var liveBytes int64
			for _, disk := range node.Disks {
				liveBytes += disk.LiveBytes
			}
			return append(cells, node.ReplicaCount, node.LeaderCount, formatCount(node.MissingBodies), formatCount(node.IncomingBodies), formatBytes(liveBytes), node.Version)
		})
	})
}

func (f *adminFlags) listNodes(ctx context.Context) ([]adminapi.NodeStatus, error) {
	status, err := callAdmin(ctx, f, adminapi.GetStatus, adminapi.Empty{})
	if err != nil {
		return nil, err
	}
	if status.Health == adminapi.HealthUninitialized {
		return nil, fmt.Errorf("%s %s", status.Problems[0].Message, status.Problems[0].Action)
	}
	return status.Nodes, nil
}

func describeNodeState(node adminapi.NodeStatus) string {
	state := node.State
	if !node.IsAnswering && node.State != "gone" {
		state += ", not answering"
	}
	if node.IsMetadataDiskHung {
		state += ", down"
	}
	if node.IsSlow {
		state += ", slow"
	}
	if node.IsInMaintenance {
		state += ", maintenance"
	}
	if node.IsGatewayOnly {
		state += ", gateway only"
	}
	return state
}

type okToStopCommand struct {
	adminFlags
	Names []string `arg:"" name:"name" help:"Nodes that would stop together."`
	Wait  duration `help:"Wait up to this long for the answer to become yes."`
}

func (*okToStopCommand) Help() string {
	return formatHelp("Exits with status 0 if every group on these nodes keeps a majority of complete voters without them. "+
		"A voter does not count while its node is stopping, has a stalled body disk or has no space for uploads. The remaining voters must reach each other.",
		"kavrel node ok-to-stop node3 --wait 10m && ssh node3 systemctl restart kavrel")
}

func (c *okToStopCommand) Run(ctx context.Context, t *terminal) error {
	deadline, names := time.Now().Add(time.Duration(c.Wait)), strings.Join(c.Names, ", ")
	var result *adminapi.StopResult
	for {
		var err error
		result, err = callAdmin(ctx, &c.adminFlags, adminapi.CheckStop, adminapi.StopRequest{Nodes: c.Names})
		if err == nil && result.IsSafe {
			return t.printMessage(result, "It is safe to stop %s.", names)
		}
		if err != nil && !c.isTransient(err) || !time.Now().Before(deadline) || !async.Sleep(ctx, nodePollInterval) {
			if err != nil {
				return err
			}
			break
		}
		t.printProgress("Waiting until it is safe to stop %s", names)
	}
	if err := t.printResult(result, func() { printGroups(t, result.BlockingGroups, maxListedGroupCount) }); err != nil {
		return err
	}
	return fmt.Errorf("without %s, %d groups would lack a majority of complete voters that take uploads; end the listed causes, or stop fewer nodes", names, len(result.BlockingGroups))
}

type maintenanceCommand struct {
	adminFlags
	Name string `arg:"" help:"Name of the node."`
	Mode string `arg:"" enum:"on,off" default:"on" help:"on or off."`
}

func (*maintenanceCommand) Help() string {
	return formatHelp("While it is on, replace-after does not apply to the node and it receives no new replicas. Its shards have one copy fewer while it is down.",
		"kavrel node maintenance node3 on", "kavrel node maintenance node3 off")
}

func (c *maintenanceCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.NodeFlagRequest{Node: c.Name, IsSet: c.Mode == "on"}
	if _, err := callAdmin(ctx, &c.adminFlags, adminapi.SetMaintenance, request); err != nil {
		return err
	}
	return t.printMessage(request, "Maintenance of %s is %s.", c.Name, c.Mode)
}

type nodeDrainCommand struct {
	adminFlags
	Name   string `arg:"" help:"Name of the node."`
	DryRun bool   `xor:"mode" help:"List the moves and change nothing."`
	Cancel bool   `xor:"mode" help:"Stop the drain and revert its moves in progress."`
	NoWait bool   `xor:"mode" help:"Start the drain and return immediately."`
}

func (*nodeDrainCommand) Help() string {
	return formatHelp("Copies each replica before giving it up, so no chunk has fewer copies meanwhile. It returns when the node is safe to remove. "+
		"After Ctrl-C the drain continues, and the same command shows its progress again.",
		"kavrel node drain node3 --dry-run", "kavrel node drain node3 && kavrel node remove node3")
}

func (c *nodeDrainCommand) Run(ctx context.Context, t *terminal) error {
	if c.DryRun {
		return c.printPreview(ctx, t)
	}
	request := adminapi.NodeFlagRequest{Node: c.Name, IsSet: !c.Cancel}
	if _, err := callAdmin(ctx, &c.adminFlags, adminapi.SetDraining, request); err != nil {
		return err
	}
	if c.Cancel {
		return t.printMessage(request, "%s is no longer draining.", c.Name)
	}
	if c.NoWait {
		return t.printMessage(request, "%[1]s is draining. `kavrel node drain %[1]s` waits for the end.", c.Name)
	}
	var progress *adminapi.DrainProgress
	err := c.pollUntil(ctx, t, nodePollInterval, func() (_ bool, _ string, err error) {
		if progress, err = callAdmin(ctx, &c.adminFlags, adminapi.GetDrainProgress, adminapi.NodeRequest{Node: c.Name}); err != nil {
			return false, "", err
		}
		state := cmp.Or(progress.Reason, fmt.Sprintf("%d replicas are moving and %d are waiting", progress.MovingCount, progress.WaitingCount))
		return progress.IsSafeToRemove || progress.HasUnprovenWrites || !progress.IsDraining, c.Name + " is draining: " + state, nil
	})
	if err != nil {
		return err
	}
	if !progress.IsDraining {
		return fmt.Errorf("the drain of %s was canceled", c.Name)
	}
	if !progress.IsSafeToRemove {
		return fmt.Errorf("%s hosts no replica, but is not safe to remove: %s", c.Name, progress.Reason)
	}
	return t.printMessage(progress, "%[1]s hosts no replica and is safe to remove: kavrel node remove %[1]s", c.Name)
}

func (c *nodeDrainCommand) printPreview(ctx context.Context, t *terminal) error {
	preview, err := callAdmin(ctx, &c.adminFlags, adminapi.PreviewDrain, adminapi.NodeRequest{Node: c.Name})
	if err != nil {
		return err
	}
	return t.printResult(preview, func() {
		var totalBytes int64
		printTable(t.stdout, "GROUP\tSIZE\tTARGET", preview.Moves, func(move adminapi.Move) []any {
			totalBytes += move.Bytes
			if move.Target == "" {
				move.Target = "(after a move, a repair or a target's maintenance)"
			}
			return []any{move.Group, formatBytes(move.Bytes), move.Target}
		})
		t.printLine("Draining %s would move %d replicas with %s.", c.Name, len(preview.Moves), formatBytes(totalBytes))
	})
}

type nodeRemoveCommand struct {
	adminFlags
	confirmFlags
	Name  string `arg:"" help:"Name of the node."`
	Force bool   `help:"Remove it even if it is up and hosts replicas, if a group loses its majority, or if it may have the last copy of a body or a write."`
}

func (*nodeRemoveCommand) Help() string {
	return formatHelp("It asks first unless the node hosts no replica. The replicas of a failed node are rebuilt immediately, without waiting for replace-after.",
		"kavrel node remove node3")
}

func (c *nodeRemoveCommand) Run(ctx context.Context, t *terminal) error {
	progress, err := callAdmin(ctx, &c.adminFlags, adminapi.GetDrainProgress, adminapi.NodeRequest{Node: c.Name})
	if err != nil {
		return err
	}
	// Without --force, the server refuses the removal for progress.Reason.
	if !progress.IsSafeToRemove && (c.Force || progress.Reason == "") {
		var risk string
		if c.Force {
			risk = " With --force, a group may lose its majority, and bodies that only this node has are lost."
		}
		if progress.Reason != "" {
			risk += " The removal is unsafe: " + progress.Reason + "."
		}
		if err := c.confirm(ctx, t, "This discards the %d replicas on %s permanently and rebuilds them from the other copies. The node can return only without its metadata directory.%s",
			progress.WaitingCount+progress.MovingCount, c.Name, risk); err != nil {
			return err
		}
	}
	request := adminapi.RemoveRequest{Node: c.Name, IsForced: c.Force}
	if _, err := callAdmin(ctx, &c.adminFlags, adminapi.RemoveNode, request); err != nil {
		return err
	}
	return t.printMessage(request, "Removed %s.", c.Name)
}

type nodeSkipCommand struct {
	adminFlags
	confirmFlags
	Name string `arg:"" help:"Name of the absent node."`
}

func (*nodeSkipCommand) Help() string {
	return formatHelp("After a reboot, a replica asks the other voters whether its disk is out of date, and waits for them. "+
		"This command ends the wait for one node. It works without the control group.", "kavrel node skip node3")
}

func (c *nodeSkipCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.confirm(ctx, t, "Replicas that wait for %[1]s will vote without its answer. If one of them was restored from an old disk or snapshot, "+
		"acknowledged writes that only %[1]s has may be lost. If no disk was restored, nothing is lost.", c.Name); err != nil {
		return err
	}
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.SkipNode, adminapi.NodeRequest{Node: c.Name})
	if err != nil {
		return err
	}
	return t.printMessage(result, "%d replicas stopped waiting for %s.", result.ReplicaCount, c.Name)
}
