package main

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

type diskCommands struct {
	List  diskListCommand  `cmd:"" help:"List the body disks."`
	Drain diskDrainCommand `cmd:"" help:"Move the bodies of one disk to the other disks of its node."`
}

type diskListCommand struct {
	adminFlags
	Node string `arg:"" optional:"" help:"List only the disks of this node."`
}

func (*diskListCommand) Help() string {
	return formatHelp("LIVE is the size of the stored bodies. USED is for the whole volume, so it also has record headers, alignment, "+
		"garbage that is not freed yet, and any other files.", "kavrel disk list node3")
}

type diskRow struct {
	Node string `json:"node"`
	adminapi.DiskStatus
	LastScrubUnixMilli int64 `json:"last_scrub_unix_milli"`
}

func (c *diskListCommand) Run(ctx context.Context, t *terminal) error {
	disks, silentNodes, err := c.listDisks(ctx, c.Node)
	if err != nil {
		return err
	}
	for _, name := range silentNodes {
		t.printNotice("%s does not answer, so its disks are not listed.", name)
	}
	return t.printResult(disks, func() {
		printTable(t.stdout, "NODE\tDIRECTORY\tSTATE\tBODIES\tLIVE\tUSED\tFREE\tLAST SCRUB", disks, func(disk diskRow) []any {
			if !disk.IsInService {
				return []any{disk.Node, disk.Directory, disk.State, "-", "-", "-", "-", "-"}
			}
			return []any{
				disk.Node, disk.Directory, disk.State, formatCount(disk.BodyCount), formatBytes(disk.LiveBytes),
				formatBytes(disk.UsedBytes), formatBytes(disk.FreeBytes), formatUnixMilli(disk.LastScrubUnixMilli),
			}
		})
	})
}

// listDisks returns the disks of the named node, or of all nodes if nodeName is empty.
func (f *adminFlags) listDisks(ctx context.Context, nodeName string) (disks []diskRow, silentNodes []string, err error) {
	nodes, err := f.listNodes(ctx)
	if err != nil {
		return nil, nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(node adminapi.NodeStatus) bool {
		return node.State == "gone" || nodeName != "" && node.Name != nodeName
	})
	if len(nodes) == 0 {
		return nil, nil, fmt.Errorf("node %q does not exist; `kavrel node list` shows the names", nodeName)
	}
	disks = []diskRow{}
	for _, node := range nodes {
		if !node.IsAnswering {
			silentNodes = append(silentNodes, node.Name)
		}
		for _, disk := range node.Disks {
			disks = append(disks, diskRow{node.Name, disk, node.LastScrubUnixMilli})
		}
	}
	return disks, silentNodes, nil
}

type diskDrainCommand struct {
	adminFlags
	Node      string `arg:"" help:"Name of the node."`
	Directory string `arg:"" help:"Body directory, as disk list shows it."`
	Cancel    bool   `help:"Stop the drain and let the disk take writes again."`
}

func (*diskDrainCommand) Help() string {
	return formatHelp("Afterwards the disk takes no writes until --cancel, or until its directory is emptied. A failed disk needs no drain: its bodies are fetched from other nodes.",
		"kavrel disk drain node3 /mnt/disk2/kavrel")
}

func (c *diskDrainCommand) Run(ctx context.Context, t *terminal) error {
	if err := c.connect(); err != nil {
		return err
	}
	request := adminapi.DiskRequest{Node: c.Node, Directory: filepath.Clean(c.Directory), IsCanceled: c.Cancel}
	if err := runWithProgress(ctx, t, c.describeProgress, func() error {
		_, err := callWithTimeout(ctx, &c.adminFlags, math.MaxInt64, adminapi.DrainDisk, request)
		return err
	}); err != nil {
		return err
	}
	if c.Cancel {
		return t.printMessage(request, "%s on %s is no longer draining.", request.Directory, c.Node)
	}
	return t.printMessage(request, "%s on %s holds no body and is safe to remove.", request.Directory, c.Node)
}

func (c *diskDrainCommand) describeProgress(ctx context.Context) string {
	disks, _, _ := c.listDisks(ctx, c.Node)
	for _, disk := range disks {
		if disk.Directory == filepath.Clean(c.Directory) {
			return fmt.Sprintf("%s bodies (%s) are left to move", formatCount(disk.BodyCount), formatBytes(disk.LiveBytes))
		}
	}
	return c.Node + " does not report on the disk"
}
