package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const recoverTimeout = 30 * time.Minute

type clusterCommands struct {
	Init    initCommand    `cmd:"" help:"Create the cluster from the nodes that are waiting."`
	Export  exportCommand  `cmd:"" help:"Save the settings, placement, buckets and keys to a file."`
	Import  importCommand  `cmd:"" help:"Restore the settings, missing buckets and selected keys from an export."`
	Recover recoverCommand `cmd:"" help:"Make the groups that lost their majority serve again."`

	EraseDeleted         eraseDeletedCommand         `cmd:"" help:"Erase deleted versions from the files of every node now, and confirm it."`
	ResumeOrphanDeletion resumeOrphanDeletionCommand `cmd:"" help:"Delete the unreferenced bodies that a recovery has kept."`
}

type initCommand struct {
	adminFlags
	Nodes     int      `required:"" help:"Number of storage nodes to wait for."`
	Shards    int      `help:"Number of shards. Default: enough for the nodes, and at least 32."`
	AutoSplit string   `placeholder:"on|off|NODES" help:"Whether shards are split as the cluster grows, or from how many storage nodes. Default: on, or with --shards from twice the first nodes."`
	ChunkSize byteSize `default:"4MiB" help:"Largest piece of an object that is stored as one body."`
	Timeout   duration `default:"10m" help:"How long to wait for the nodes and the shards."`
}

func (*initCommand) Help() string {
	return formatHelp("Run it once, against any node. It returns when every shard serves. Nodes that start later join by themselves.",
		"kavrel cluster init --nodes 6")
}

func (c *initCommand) Run(ctx context.Context, t *terminal) error {
	if c.ChunkSize == 0 {
		return errors.New("--chunk-size is 0, expected a size such as 4MiB")
	}
	deadline := time.Now().Add(time.Duration(c.Timeout))
	startCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := c.pollUntil(startCtx, t, retryDelay, func() (bool, string, error) {
		_, err := callAdmin(startCtx, &c.adminFlags, adminapi.GetStatus, adminapi.Empty{})
		return true, "", err
	})
	if err != nil {
		return err
	}
	var summary *adminapi.Summary
	request := adminapi.InitRequest{
		NodeCount: c.Nodes, ShardCount: c.Shards, ChunkSize: int(c.ChunkSize), AutoSplit: c.AutoSplit, TimeoutMillis: max(time.Until(deadline).Milliseconds(), 1),
	}
	if err := runWithProgress(ctx, t, c.describeProgress, func() (err error) {
		summary, err = callWithTimeout(ctx, &c.adminFlags, time.Until(deadline)+requestTimeout, adminapi.InitCluster, request)
		return err
	}); err != nil {
		return err
	}
	return t.printMessage(summary, "Cluster %s serves %d shards on %d nodes.", summary.ClusterID, summary.ShardCount, summary.NodeCount)
}

func (c *initCommand) describeProgress(ctx context.Context) string {
	summary, err := callAdmin(ctx, &c.adminFlags, adminapi.WaitHealed, adminapi.WaitRequest{})
	if err == nil && summary.Health != adminapi.HealthUninitialized {
		return fmt.Sprintf("%d of %d shards serve", summary.ShardCounts[adminapi.HealthHealed], summary.ShardCount)
	}
	waiting, err := callAdmin(ctx, &c.adminFlags, adminapi.ListWaitingNodes, adminapi.Empty{})
	if err != nil {
		return fmt.Sprintf("Waiting for %d storage nodes, which cannot be listed: %v", c.Nodes, err)
	}
	progress := fmt.Sprintf("%d of %d storage nodes seen: %s", len(waiting.Names), c.Nodes, escapeText(cmp.Or(strings.Join(waiting.Names, ", "), "none")))
	if len(waiting.Names) < c.Nodes {
		progress += "\nThe others need the same --join list and cluster secret."
	}
	if waiting.Error != "" {
		progress += "\n" + escapeText(strings.ReplaceAll(waiting.Error, "\n", "; "))
	}
	return progress
}

type exportCommand struct {
	adminFlags
	File      string `arg:"" help:"File to write, with mode 0600."`
	Discarded bool   `help:"Export the map of another history that a recovery has replaced on the asked node."`
}

func (*exportCommand) Help() string {
	return formatHelp("The file holds the secrets of all access keys, and no objects. Without a control quorum, it has the asked node's copy of the map.",
		"kavrel cluster export cluster.json", "kavrel cluster export discarded.json --discarded")
}

func (c *exportCommand) Run(ctx context.Context, t *terminal) error {
	operation := adminapi.Export
	if c.Discarded {
		operation = adminapi.ExportDiscarded
	}
	backup, err := callAdmin(ctx, &c.adminFlags, operation, adminapi.Empty{})
	if err != nil {
		return err
	}
	if err := writeJSONFile(c.File, backup); err != nil {
		return err
	}
	if !backup.IsMapCurrent && !c.Discarded {
		t.printNotice("The control group did not answer, so the export may lack the newest changes.")
	}
	backup.Map = nil
	return t.printMessage(backup, "Wrote map version %d, with %s and %s, to %s. Keep it secret.",
		backup.MapVersion, english.Plural(backup.BucketCount, "bucket", ""), english.Plural(backup.KeyCount, "access key", ""), c.File)
}

type importCommand struct {
	adminFlags
	confirmFlags
	File                string   `arg:"" help:"File written by cluster export."`
	RestoreKeys         nameList `placeholder:"ACCESS-KEY" help:"Missing access keys to restore, or all that this cluster has not revoked. Default: none, because they may have been revoked since the export."`
	RestoreDestinations nameList `placeholder:"NAME" help:"Missing webhooks and remotes to restore, or all, with the notifications and replications of the restored buckets. Default: none, because they may have been removed since the export."`
	DryRun              bool     `help:"List what the cluster lacks or has in another form, and change nothing."`
}

func (*importCommand) Help() string {
	return formatHelp("Use it to give a new cluster the buckets and keys of another, or if the export is newer than a recovered map. "+
		"It changes no existing bucket or key, and never hold-upgrade.",
		"kavrel cluster import cluster.json --dry-run", "kavrel cluster import cluster.json --restore-keys all")
}

func (c *importCommand) Run(ctx context.Context, t *terminal) error {
	var backup adminapi.Backup
	if err := readJSONFile(c.File, &backup); err != nil {
		return err
	}
	if backup.Format == 0 {
		return fmt.Errorf("%s was not written by `kavrel cluster export`", c.File)
	}
	request := adminapi.ImportRequest{Backup: backup, IsDryRun: true}
	if !slices.Equal(c.RestoreKeys, []string{"all"}) {
		request.RestoredKeys = c.RestoreKeys
	}
	restoresAllDestinations := slices.Equal(c.RestoreDestinations, []string{"all"})
	if !restoresAllDestinations {
		request.RestoredDestinations = c.RestoreDestinations
	}
	plan, err := callAdmin(ctx, &c.adminFlags, adminapi.Import, request)
	if err != nil {
		return err
	}
	for index, destination := range plan.Destinations {
		if restoresAllDestinations && destination.IsSkipped {
			plan.Destinations[index].IsSkipped, request.RestoredDestinations = false, append(request.RestoredDestinations, destination.Name)
		}
	}
	if slices.Equal(c.RestoreKeys, []string{"all"}) {
		plan.RestoredKeys, plan.SkippedKeys = plan.SkippedKeys, plan.RestoredKeys
		for _, key := range plan.RestoredKeys {
			request.RestoredKeys = append(request.RestoredKeys, key.AccessKey)
		}
	}
	if c.DryRun {
		return t.printResult(plan, func() { printImportPlan(t.stdout, plan) })
	}
	printImportPlan(t.stderr, plan)
	if err := c.confirm(ctx, t, "This imports the settings and records of cluster %s at map version %d.", escapeText(backup.ClusterID), backup.MapVersion); err != nil {
		return err
	}
	request.IsDryRun = false
	result, err := callAdmin(ctx, &c.adminFlags, adminapi.Import, request)
	if err != nil {
		return err
	}
	message := fmt.Sprintf("Imported the settings, %s and %s.",
		english.Plural(len(result.Buckets), "bucket", ""), english.Plural(len(result.RestoredKeys), "access key", ""))
	if len(result.DifferentBuckets)+len(result.DifferentKeys) > 0 {
		message += fmt.Sprintf(" These still differ from the export: %s and %s.",
			english.Plural(len(result.DifferentBuckets), "bucket", ""), english.Plural(len(result.DifferentKeys), "access key", ""))
	}
	return t.printMessage(result, "%s", message)
}

func printImportPlan(output io.Writer, plan *adminapi.ImportResult) {
	var rows [][]any
	for _, bucket := range plan.Buckets {
		action := "restore, without a public ACL or policy"
		if slices.Contains(plan.LifecycleBuckets, bucket.Name) {
			action += ", and with its lifecycle rules, which expire objects"
		}
		if slices.Contains(plan.ReplicaBuckets, bucket.Name) {
			action += "; a read-only replica, which needs `kavrel replication promote` before a restore of its objects"
		}
		rows = append(rows, []any{"bucket", bucket.Name, action})
	}
	for _, key := range plan.RestoredKeys {
		rows = append(rows, []any{"access key", key.AccessKey + " " + key.Name, "restore, even if it was revoked"})
	}
	for _, key := range plan.SkippedKeys {
		rows = append(rows, []any{"access key", key.AccessKey + " " + key.Name, "skip; it may have been revoked (see --restore-keys)"})
	}
	for _, key := range plan.SkippedRevokedKeys {
		rows = append(rows, []any{"access key", key.AccessKey + " " + key.Name, "skip; this cluster has REVOKED it, so --restore-keys must name it"})
	}
	for _, destination := range plan.Destinations {
		rows = append(rows, []any{destination.Kind, destination.Name + " " + destination.Origin, describeDestinationImport(destination)})
	}
	if len(rows) > 0 {
		printTable(output, "MISSING\tNAME\tACTION", rows, func(row []any) []any { return row })
	}
	differences := listImportDifferences(plan)
	if len(differences) > 0 {
		printTable(output, "DIFFERENT\tNAME\tACTION", differences, func(row []any) []any { return row })
	} else if len(rows) == 0 {
		fmt.Fprintln(output, "The cluster has every bucket, access key and setting of the export.")
	}
}

func describeDestinationImport(destination adminapi.ImportedDestination) string {
	action, bucketAction := "restore, even if it was removed", "; these restored buckets send to it: "
	if destination.IsPresent {
		action = "keep the cluster's"
	} else if destination.IsSkipped {
		action, bucketAction = "skip; it may have been removed (see --restore-destinations)", "; these restored buckets no longer send to it: "
	}
	if len(destination.Buckets) > 0 {
		action += bucketAction + strings.Join(destination.Buckets, ", ")
	}
	return action
}

func listImportDifferences(plan *adminapi.ImportResult) (rows [][]any) {
	for _, bucket := range plan.DifferentBuckets {
		action := "keep; these differ from the export: " + strings.Join(bucket.Settings, ", ")
		if bucket.IsRecreated {
			action = "keep; it is another bucket of this name, without the objects and settings of the exported one"
		}
		rows = append(rows, []any{"bucket", bucket.Name, action})
	}
	for _, id := range plan.DifferentKeys {
		rows = append(rows, []any{"access key", id, "keep; the export has another secret, name or rights"})
	}
	for _, id := range plan.RevokedKeys {
		rows = append(rows, []any{"access key", id, "keep; the export has REVOKED it, so run `kavrel key revoke`"})
	}
	for _, shard := range plan.MovedShards {
		rows = append(rows, []any{"placement", "shard " + shard, "move the replicas to the nodes of the export"})
	}
	exportedSettings := listSettings(plan.ExportedSettings)
	for index, previous := range listSettings(plan.PreviousSettings) {
		switch exported := exportedSettings[index]; {
		case previous.getValue() == exported.getValue():
		case previous.name == "hold-upgrade":
			rows = append(rows, []any{"setting", previous.name, fmt.Sprintf("keep %s; the export has %s", previous.format(), exported.format())})
		default:
			rows = append(rows, []any{"setting", previous.name, fmt.Sprintf("replace %s with %s", previous.format(), exported.format())})
		}
	}
	return rows
}

type recoverCommand struct {
	adminFlags
	confirmFlags
	LostNodes []string `arg:"" optional:"" name:"lost-node" help:"The absent voters, as --dry-run lists them."`
	DryRun    bool     `help:"Show the plan and change nothing."`
	Recreate  bool     `help:"Create the groups without a survivor again: a shard empty, and the control group from the newest copy of the map."`

	IgnoreQuarantined bool `help:"Use no quarantined replica, even if it has newer writes than every survivor."`

	KeepHistoryOf []string `placeholder:"NODE" help:"Continue the diverged groups and the cluster map from the history of these nodes. Required if the logs do not relate those groups."`
}

func (*recoverCommand) Help() string {
	return formatHelp("A last resort for nodes that can never return. In each shard or control group without a majority, "+
		"the survivor with the most advanced log becomes the only voter, and the others are rebuilt from it. "+
		"A quarantined replica is used if it is ahead of every survivor. Acknowledged writes may be lost. "+
		"The control group continues from the newest map of any answering node. After an interruption, repeat the command.",
		"kavrel cluster recover --dry-run", "kavrel cluster recover node1 node2")
}

func (c *recoverCommand) Run(ctx context.Context, t *terminal) error {
	request := adminapi.RecoverRequest{IsDryRun: true, ShouldIgnoreQuarantined: c.IgnoreQuarantined, HistoryNodes: c.KeepHistoryOf}
	plan, err := callWithTimeout(ctx, &c.adminFlags, recoverTimeout, adminapi.Recover, request)
	if err != nil {
		return err
	}
	if len(plan.Groups) == 0 {
		return t.printMessage(plan, "A majority of every group answers, so there is nothing to recover.%s", describeRecoveryID(plan))
	}
	if c.DryRun {
		return t.printResult(plan, func() {
			printRecoveryPlan(t.stdout, plan)
			t.printLine("\nTo proceed, run: %s", plan.FormatCommand())
		})
	}
	printRecoveryPlan(t.stderr, plan)
	request.IsDryRun, request.LostNodes, request.ShouldRecreate = false, c.LostNodes, c.Recreate
	if err := plan.CheckRequest(&request); err != nil {
		return err
	}
	if err := c.confirm(ctx, t, "\nThis cannot be undone."); err != nil {
		return err
	}
	if err := runWithProgress(ctx, t, describeElapsed("Recovering"), func() (err error) {
		plan, err = callWithTimeout(ctx, &c.adminFlags, recoverTimeout, adminapi.Recover, request)
		return err
	}); err != nil {
		return err
	}
	return t.printMessage(plan, "Recovered %d groups. Next: add nodes if too few remain, with a surviving node in their --join, then run `kavrel wait-healed` and `kavrel object damaged --lost`.%s",
		len(plan.Groups), describeRecoveryID(plan))
}

// describeRecoveryID returns a further line, or "" if the cluster has no recovery with an ID.
func describeRecoveryID(plan *adminapi.RecoveryPlan) string {
	if plan.RecoveryID == "" {
		return ""
	}
	return fmt.Sprintf("\nHave your proxy send this header with every request, so that a node without the last recovery answers 503:\n  %s: %s",
		cluster.RecoveryHeader, escapeText(plan.RecoveryID))
}

func countShardsWithoutSurvivor(plan *adminapi.RecoveryPlan) (count int) {
	for _, group := range plan.Groups {
		if group.Survivor == "" && group.Quarantined == nil && group.Group != "control" {
			count++
		}
	}
	return count
}

func printRecoveryPlan(output io.Writer, plan *adminapi.RecoveryPlan) {
	printTable(output, "GROUP\tSURVIVOR\tLAST LOG INDEX\tOBJECTS\tMISSING BODIES", plan.Groups, func(group adminapi.GroupRecovery) []any {
		if group.Survivor == "" {
			return []any{group.Group, "none; recreate on " + group.RecreatedOn, "-", "-", "-"}
		}
		return []any{group.Group, group.Survivor, group.LastIndex, formatCount(group.ObjectCount), formatCount(group.MissingBodies)}
	})
	for _, group := range plan.Groups {
		printQuarantinedSource(output, group)
	}
	fmt.Fprintln(output, "\nWhat may be lost:")
	fmt.Fprintln(output, "  - Writes and deletes after a group's last log index, even acknowledged ones.")
	fmt.Fprintln(output, "    If nodes last ran with another --data-dir, those writes are there: start them with it again instead.")
	fmt.Fprintln(output, "  - Objects with a body that no survivor has.")
	if slices.ContainsFunc(plan.Groups, func(group adminapi.GroupRecovery) bool { return group.IsDiverged }) {
		fmt.Fprintln(output, "  - In each diverged group, all writes of the history that its survivor lacks.")
	}
	if plan.Groups[0].Group == "control" {
		fmt.Fprintf(output, "  - Changes of buckets, keys, revocations, settings, nodes and placement that no answering node has. The map continues from version %d.\n", plan.MapVersion)
		if len(plan.AbsentNodes) > 0 {
			fmt.Fprintf(output, "    These nodes do not answer either and are excluded if they have such changes, so start them first if you can: %s\n", strings.Join(plan.AbsentNodes, " "))
		}
	}
	for _, conflict := range plan.Conflicts {
		fmt.Fprintf(output, "  - %s\n", escapeText(conflict))
	}
	if count := countShardsWithoutSurvivor(plan); count > 0 {
		fmt.Fprintf(output, "  - ALL objects of the %d shards without a survivor. Their keys will be reported as absent, and cannot be listed.\n", count)
	}
	printDiscardedMaps(output, plan)
	if plan.IsUpgrade {
		fmt.Fprintln(output, "The cluster version rises and hold-upgrade ends, so no node can return to its previous release.")
	}
	if len(plan.LostNodes) > 0 {
		fmt.Fprintf(output, "These nodes are removed permanently, and must never start with their old metadata: %s\n", strings.Join(plan.LostNodes, " "))
		fmt.Fprintln(output, "To add one again, move only its metadata directory away. Its body disks may have the last copies of objects.")
	}
}

func printDiscardedMaps(output io.Writer, plan *adminapi.RecoveryPlan) {
	for _, discarded := range plan.DiscardedMaps {
		nodes := escapeText(strings.Join(discarded.Nodes, ","))
		if len(discarded.Differences) == 0 {
			fmt.Fprintf(output, "The cluster map of %s is of another history, but the recovered map has all its buckets, keys and settings.\n", nodes)
			continue
		}
		fmt.Fprintf(output, "The cluster map of %s is of another history, and is discarded:\n", nodes)
		for _, difference := range discarded.Differences {
			fmt.Fprintf(output, "  - %s\n", escapeText(difference))
		}
		fmt.Fprintf(output, "  Afterwards, `kavrel cluster export --discarded` on such a node saves it for an import. To keep it instead, pass --keep-history-of %s.\n", nodes)
	}
	if len(plan.Restrictions) > 0 {
		fmt.Fprintln(output, "These restrictions of the discarded history are kept:")
	}
	for _, restriction := range plan.Restrictions {
		fmt.Fprintf(output, "  - %s\n", escapeText(restriction))
	}
}

func printQuarantinedSource(output io.Writer, group adminapi.GroupRecovery) {
	source := group.Quarantined
	if source == nil {
		return
	}
	fmt.Fprintf(output, "\nGroup %s: the quarantined replica %s on %s has the log through index %d.\n", group.Group, source.FileName, source.Node, source.LastIndex)
	if !source.IsStateUsed {
		fmt.Fprintf(output, "  %s takes the newer entries from it, and no other row.\n", group.Survivor)
		return
	}
	fmt.Fprintf(output, "  The group starts again from its rows, which were quarantined for this cause: %s.\n", source.Cause)
	for _, description := range source.UnreadableRanges {
		fmt.Fprintf(output, "  UNREADABLE: %s\n", description)
	}
	if group.Group != "control" {
		fmt.Fprintf(output, "  Bodies without a reference are kept until `kavrel cluster resume-orphan-deletion %s`.\n", group.Group)
	}
	if group.Survivor != "" {
		fmt.Fprintf(output, "  To keep the intact but older replica on %s instead, pass --ignore-quarantined.\n", group.Survivor)
	}
}
