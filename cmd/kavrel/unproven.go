package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

type unprovenCommands struct {
	List    unprovenListCommand    `cmd:"" help:"List the writes that former replicas have and their shards may lack."`
	Discard unprovenDiscardCommand `cmd:"" help:"Delete those writes, and the bodies that are kept for them."`
}

type unprovenListCommand struct{ adminFlags }

// unprovenListing is an element of the JSON output of unprovenListCommand.
type unprovenListing struct {
	adminapi.UnprovenLog
	Writes []adminapi.UnprovenWrite `json:"writes"`
}

func (*unprovenListCommand) Help() string {
	return formatHelp("A replica that leaves its shard keeps the log entries of which it cannot prove that the shard has them. "+
		"After a restore or a recovery, they may be acknowledged writes. Only the nodes that answer are included.", "kavrel unproven list")
}

func (c *unprovenListCommand) Run(ctx context.Context, t *terminal) error {
	logs, err := callAdmin(ctx, &c.adminFlags, adminapi.ListUnprovenLogs, adminapi.Empty{})
	if err != nil {
		return err
	}
	listings := []unprovenListing{}
	for _, log := range *logs {
		listing := unprovenListing{UnprovenLog: log, Writes: []adminapi.UnprovenWrite{}}
		for index := log.FirstSavedIndex; index != 0; {
			page, err := callAdmin(ctx, &c.adminFlags, adminapi.ListUnprovenWrites, adminapi.UnprovenRequest{Log: log, FirstIndex: index})
			if err != nil {
				return err
			}
			listing.Writes, index = append(listing.Writes, page.Writes...), page.NextIndex
		}
		listings = append(listings, listing)
	}
	return t.printResult(listings, func() { printUnprovenListings(t, listings) })
}

func printUnprovenListings(t *terminal, listings []unprovenListing) {
	if len(listings) == 0 {
		t.printLine("No node that answers keeps a write that its shard lacks.")
	}
	for _, listing := range listings {
		t.printLine("Shard %d may lack %s that %s has logged.", listing.Shard, english.Plural(len(listing.Writes), "write", ""), listing.Node)
		if listing.FirstIndex < listing.FirstSavedIndex {
			t.printLine("It may also lack any of the %d entries before them, of which the node keeps only the resulting state.", listing.FirstSavedIndex-listing.FirstIndex)
		}
		if len(listing.Writes) > 0 {
			printTable(t.stdout, "TIME\tOPERATION\tBUCKET\tKEY", listing.Writes, func(write adminapi.UnprovenWrite) []any {
				return []any{time.UnixMilli(write.UnixMilli).UTC().Format(time.RFC3339), write.Operation, write.Bucket, write.Key}
			})
			t.printLine("A later write may have replaced any of these. Repeat none, above all no delete, without comparing its key with the source.")
		}
	}
}

type unprovenDiscardCommand struct {
	adminFlags
	confirmFlags
	Shards []uint32 `arg:"" name:"shard" help:"The shard numbers, as unproven list names them."`
}

func (*unprovenDiscardCommand) Help() string {
	return formatHelp("It affects the nodes that answer.", "kavrel unproven discard 3 17")
}

func (c *unprovenDiscardCommand) Run(ctx context.Context, t *terminal) error {
	logs, err := callAdmin(ctx, &c.adminFlags, adminapi.ListUnprovenLogs, adminapi.Empty{})
	if err != nil {
		return err
	}
	for _, shard := range c.Shards {
		if !slices.ContainsFunc(*logs, func(log adminapi.UnprovenLog) bool { return log.Shard == shard }) {
			return fmt.Errorf("no node that answers keeps unproven writes of shard %d; see `kavrel unproven list`", shard)
		}
	}
	selected := slices.DeleteFunc(*logs, func(log adminapi.UnprovenLog) bool { return !slices.Contains(c.Shards, log.Shard) })
	description := english.Plural(len(selected), "former replica", "")
	if err := c.confirm(ctx, t, "This permanently deletes the unproven writes of %s, which may have their last copies.", description); err != nil {
		return err
	}
	for _, log := range selected {
		if _, err := callAdmin(ctx, &c.adminFlags, adminapi.DiscardUnprovenLog, log); err != nil {
			return err
		}
	}
	return t.printMessage(selected, "Discarded the unproven writes of %s.", description)
}
