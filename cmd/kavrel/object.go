package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

const objectTimeout = 30 * time.Minute

type objectCommands struct {
	Locate   locateCommand   `cmd:"" help:"Show the shard and nodes of an object, and check its copies."`
	Damaged  damagedCommand  `cmd:"" help:"List the objects that have a chunk with one copy or none."`
	WriteOff writeOffCommand `cmd:"" help:"Delete the versions of an object that have a chunk with no copy."`
}

type objectArguments struct {
	Bucket string `arg:"" help:"Name of the bucket."`
	Key    string `arg:"" help:"Object key."`
}

// callWithProgress runs an operation that may read many chunks or rows.
func callWithProgress[Request, Response any](ctx context.Context, t *terminal, f *adminFlags, activity string,
	operation adminapi.Operation[Request, Response], request Request) (response *Response, err error) {
	err = runWithProgress(ctx, t, describeElapsed(activity), func() error {
		response, err = callWithTimeout(ctx, f, objectTimeout, operation, request)
		return err
	})
	return response, err
}

type locateCommand struct {
	adminFlags
	objectArguments
	VersionID string   `name:"version-id" help:"Version to locate. Default: the current one."`
	Offset    byteSize `help:"Start at the chunk with this byte. One call checks up to 256 chunks."`
}

func (*locateCommand) Help() string {
	return formatHelp("Each node rereads and rehashes its copies.", "kavrel object locate photos 2026/cat.jpg")
}

func (c *locateCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.LocateRequest{Bucket: c.Bucket, Key: c.Key, VersionID: c.VersionID, Offset: int64(c.Offset)}
	location, err := callWithProgress(ctx, t, &c.adminFlags, "Checking the copies", adminapi.LocateObject, request)
	if err != nil {
		return err
	}
	if err := t.printResult(location, func() { printLocation(t, location) }); err != nil || location.Error == "" {
		return err
	}
	return errors.New(location.Error)
}

func printLocation(t *terminal, location *adminapi.Location) {
	if location.Error == "" {
		t.printLine("Version %s, %s bytes", location.VersionID, formatCount(location.Size))
	}
	printGroups(t, []adminapi.GroupStatus{location.Shard}, 1)
	if len(location.Chunks) == 0 {
		return
	}
	header := "\nCHUNK\tOFFSET\tSIZE"
	for _, replica := range location.Shard.Replicas {
		header += "\t" + replica.Node
	}
	printTable(t.stdout, header, location.Chunks, func(chunk adminapi.ChunkLocation) []any {
		cells := []any{chunk.ChunkID, chunk.Offset, chunk.Size}
		for _, state := range chunk.Copies {
			cells = append(cells, state)
		}
		if chunk.Stripe != nil {
			cells = append(cells, slices.Repeat([]any{"coded"}, len(location.Shard.Replicas))...)
		}
		return cells
	})
	printStripes(t, location.Chunks)
	if location.NextOffset > 0 {
		t.printLine("More chunks follow at --offset %d.", location.NextOffset)
	}
}

type damagedCommand struct {
	adminFlags
	Bucket string `help:"List only the objects of this bucket."`
	Lost   bool   `help:"List only the chunks with no copy."`
	Limit  int    `default:"1000" help:"Largest number of chunks to list."`
}

func (*damagedCommand) Help() string {
	return formatHelp("Counts the copies on the nodes that answer. It reads no bodies, so it knows only of the damage that reads, the scrub or `kavrel verify` have found.",
		"kavrel object damaged --lost")
}

func (c *damagedCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.DamageRequest{Bucket: c.Bucket, MaxCopyCount: 1, Limit: c.Limit}
	if c.Lost {
		request.MaxCopyCount = 0
	}
	list, err := callWithProgress(ctx, t, &c.adminFlags, "Comparing the missing sets", adminapi.ListDamage, request)
	if err != nil {
		return err
	}
	return t.printResult(list, func() {
		if len(list.Chunks) > 0 {
			printTable(t.stdout, "COPIES\tSHARD\tCHUNK\tBUCKET\tKEY", list.Chunks, func(chunk adminapi.DamagedChunk) []any {
				return []any{chunk.CopyCount, chunk.Shard, chunk.ChunkID, chunk.Bucket, chunk.Key}
			})
		} else if len(list.Shards) == 0 {
			t.printLine("No chunk is known to have fewer than %s.", english.Plural(request.MaxCopyCount+1, "copy", ""))
		}
		if list.IsTruncated {
			t.printLine("More chunks follow; raise --limit.")
		}
		if len(list.Shards) > 0 {
			t.printLine("Too few replicas of these shards answer with a finished scan, so any of their objects may be affected:")
			printGroups(t, list.Shards, len(list.Shards))
		}
	})
}

type writeOffCommand struct {
	adminFlags
	confirmFlags
	objectArguments
	DryRun     bool     `help:"Show what would be deleted and change nothing."`
	IgnoreNode []string `placeholder:"NODE" help:"Give up any copy on these nodes if they do not answer or a recovery has excluded them. They must not be members of the shard."`
}

func (*writeOffCommand) Help() string {
	return formatHelp("A shard with a lost chunk never counts as healed. This command gives the chunk up, after every storage node has confirmed that it has no copy. "+
		"It ignores object lock. In a versioned bucket, the previous version becomes current. "+
		"If the chunk is less than five minutes old or belongs to an unfinished upload, uploads in progress in its shard may get a 503.", "kavrel object write-off photos 2026/cat.jpg")
}

func (c *writeOffCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.WriteOffRequest{Bucket: c.Bucket, Key: c.Key, IsDryRun: true, IgnoredNodes: c.IgnoreNode}
	result, err := callWithProgress(ctx, t, &c.adminFlags, "Checking the copies", adminapi.WriteOff, request)
	if err != nil {
		return err
	}
	if c.DryRun {
		return t.printMessage(result, "Would delete %s of %q.%s", describeWriteOff(result), c.Key, describeSideEffects(result))
	}
	if err := c.confirm(ctx, t, "This permanently deletes %s of %q in bucket %s, including the chunks that are intact.%s",
		describeWriteOff(result), c.Key, c.Bucket, describeSideEffects(result)); err != nil {
		return err
	}
	request.IsDryRun = false
	if result, err = callWithProgress(ctx, t, &c.adminFlags, "Deleting", adminapi.WriteOff, request); err != nil {
		return err
	}
	return t.printMessage(result, "Deleted %s of %q.", describeWriteOff(result), c.Key)
}

// describeSideEffects returns the sentences, each after a space, that name the effects on other keys.
func describeSideEffects(result *adminapi.WriteOffResult) (description string) {
	if result.HasInterruptedWrite {
		return " The key returns to its previous state."
	}
	description = " Object lock is ignored, and uploads in progress in this shard may get a 503."
	if !result.SparesDownloads {
		description += " Until the cluster's upgrade is finished, downloads of overwritten or deleted objects of this shard may break too."
	}
	return description
}

func describeWriteOff(result *adminapi.WriteOffResult) string {
	var parts []string
	if result.HasInterruptedWrite {
		parts = append(parts, "the interrupted write")
	}
	for _, id := range result.VersionIDs {
		parts = append(parts, "version "+id)
	}
	for _, id := range result.UploadIDs {
		parts = append(parts, "multipart upload "+id)
	}
	return strings.Join(parts, ", ")
}
