package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

type eraseDeletedCommand struct {
	adminFlags
	ThisSiteOnly bool     `help:"Confirm the erasure although the second site of a replicated bucket may keep the versions."`
	Timeout      duration `default:"6h" help:"How long to wait for the confirmation."`
}

func (*eraseDeletedCommand) Help() string {
	return formatHelp("Every node does this by itself within a day. The command does it now, and exits with 0 once no file of any node has the name, the metadata "+
		"or a chunk key of a version that was deleted before it started. That takes at least five minutes after a deletion.", "kavrel cluster erase-deleted")
}

func (c *eraseDeletedCommand) Run(ctx context.Context, t *terminal) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(c.Timeout))
	defer cancel()
	erasure, err := callAdmin(ctx, &c.adminFlags, adminapi.StartErasure, adminapi.EraseRequest{IsThisSiteOnly: c.ThisSiteOnly})
	if err != nil {
		return err
	}
	request := adminapi.Erasure{ID: erasure.ID}
	err = c.pollUntil(ctx, t, 2*time.Second, func() (bool, string, error) {
		if erasure, err = callAdmin(ctx, &c.adminFlags, adminapi.PollErasure, request); err != nil {
			return false, "", err
		}
		return erasure.IsConfirmed, describeObstacles(erasure.Obstacles), nil
	})
	if err != nil {
		return fmt.Errorf("the erasure is not confirmed: %w", err)
	}
	return t.printMessage(erasure, "The versions that were deleted before this command are erased from the files of %s.", english.Plural(erasure.NodeCount, "node", ""))
}

// describeObstacles names each reason once, with its first node.
func describeObstacles(obstacles []adminapi.ErasureObstacle) string {
	nodeCounts := map[string]int{}
	for _, obstacle := range obstacles {
		nodeCounts[obstacle.Reason]++
	}
	var descriptions []string
	for _, obstacle := range obstacles {
		switch count := nodeCounts[obstacle.Reason]; {
		case count == 1:
			descriptions = append(descriptions, fmt.Sprintf("%s: %s", obstacle.Node, obstacle.Reason))
		case count > 1:
			descriptions = append(descriptions, fmt.Sprintf("%s and %d more: %s", obstacle.Node, count-1, obstacle.Reason))
		}
		delete(nodeCounts, obstacle.Reason)
	}
	return strings.Join(descriptions, "; ")
}
