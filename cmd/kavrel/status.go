package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

const maxListedGroupCount = 10

type statusCommand struct {
	adminFlags
	AllShards bool `help:"List every shard, not only the first few that are not healed."`
}

func (*statusCommand) Help() string {
	return formatHelp("Asks every node. The exit status is 0 whatever the cluster's health; scripts can use `kavrel wait-healed` or --json.",
		"kavrel status", "kavrel status --json | jq .repair")
}

func (c *statusCommand) Run(ctx context.Context, t *terminal) error {
	status, err := callAdmin(ctx, &c.adminFlags, adminapi.GetStatus, adminapi.Empty{})
	if err != nil {
		return err
	}
	return t.printResult(status, func() {
		printSummary(t, &status.Summary, status.Nodes)
		if status.Control == nil {
			return
		}
		groups := append([]adminapi.GroupStatus{*status.Control}, status.Shards...)
		if c.AllShards {
			printGroups(t, groups, len(groups))
			return
		}
		groups = slices.DeleteFunc(groups, func(group adminapi.GroupStatus) bool { return group.Health == adminapi.HealthHealed })
		slices.SortStableFunc(groups, func(a, b adminapi.GroupStatus) int { return b.Health.Compare(a.Health) })
		printGroups(t, groups, maxListedGroupCount)
	})
}

func formatHealth(health adminapi.Health) string { return strings.ReplaceAll(string(health), "_", " ") }

func printSummary(t *terminal, s *adminapi.Summary, nodes []adminapi.NodeStatus) {
	headline := formatHealth(s.Health)
	if s.Health == adminapi.HealthHealing && s.WaitingShardCount > 0 && s.WaitingShardCount == s.ShardCounts[adminapi.HealthHealing] {
		headline += " waits for absent nodes"
	}
	if s.Space.FullShardCount+s.Space.DisklessShardCount > 0 {
		headline += ", uploads refused"
	}
	t.printLine("Health   %s", strings.ToUpper(headline))
	if s.Health != adminapi.HealthUninitialized {
		var shardCounts []string
		for _, health := range adminapi.ListHealthValues() {
			count := s.ShardCounts[health]
			if health == adminapi.HealthHealing && s.WaitingShardCount > 0 {
				count, shardCounts = count-s.WaitingShardCount, append(shardCounts, formatCount(s.WaitingShardCount)+" waiting")
			}
			if count > 0 {
				shardCounts = append(shardCounts, fmt.Sprintf("%s %s", formatCount(count), formatHealth(health)))
			}
		}
		if s.MovingShardCount > 0 {
			shardCounts = append(shardCounts, fmt.Sprintf("%s of them moving", formatCount(s.MovingShardCount)))
		}
		t.printLine("Cluster  %s, cluster version %d, map version %d, seen from %s", s.ClusterID, s.ClusterVersion, s.MapVersion, s.AskedNode)
		if s.RecoveryID != "" {
			t.printLine("Recovery %s", s.RecoveryID)
		}
		t.printLine("Nodes    %s of %s answer", formatCount(s.AnsweringNodeCount), formatCount(s.NodeCount))
		t.printLine("Shards   %s", strings.Join(shardCounts, ", "))
		printUsage(t, s)
		t.printLine("Repair   %s", describeRepair(s))
		if s.Coding != nil {
			t.printLine("Coding   %s", describeCoding(s.Coding))
		}
		if !s.Moves.IsIdle() {
			t.printLine("Moves    %s; `kavrel wait-healed --moves` waits for them", describeMoves(s.Moves))
		}
		if !s.Splits.IsIdle() {
			t.printLine("Splits   %s", describeSplits(s.Splits))
		}
		if keyLines := describeMetadataKeys(nodes); len(keyLines) > 0 {
			t.printLine("Metadata encrypted on %s of %s nodes", formatCount(s.EncryptedNodeCount), formatCount(s.NodeCount))
			for _, line := range keyLines {
				t.printLine("         %s", line)
			}
		}
		if s.Scrub.IsPaused {
			t.printLine("Scrub    paused, because scrub-rate is 0")
		} else {
			t.printLine("Scrub    one pass takes about %s", formatSeconds(max(s.Scrub.EstimatedPassSeconds, 1)))
		}
	}
	printFeed(t, s)
	if names := strings.Join(s.PublicBuckets, ", "); names != "" {
		if omittedCount := s.PublicBucketCount - len(s.PublicBuckets); omittedCount > 0 {
			names += " and " + formatCount(omittedCount) + " more"
		}
		t.printLine("Public   %s; `kavrel bucket list` shows what anyone can read", names)
	}
	for _, problem := range s.Problems {
		t.printLine("\n%-8s %s", strings.ToUpper(string(problem.Severity)), escapeText(problem.Message))
		if problem.Action != "" {
			t.printLine("%-8s %s", "", problem.Action)
		}
	}
}

func describeMoves(moves adminapi.MoveSummary) string {
	text := fmt.Sprintf("%s running, with %s of %s left to copy", formatCount(moves.RunningCount), formatBytes(moves.RemainingBytes), formatBytes(moves.TotalBytes))
	if moves.WaitingCount > 0 {
		text += fmt.Sprintf(", and at least %s more to start", formatCount(moves.WaitingCount))
	}
	return text
}

func describeSplits(splits adminapi.SplitSummary) string {
	text := formatCount(splits.RunningCount) + " running"
	if splits.MissingShardCount > 0 {
		text += fmt.Sprintf(", and %s shards to add", formatCount(splits.MissingShardCount))
	}
	if splits.Obstacle != "" {
		text += "; they wait because " + escapeText(splits.Obstacle)
	}
	return text
}

func describeRepair(s *adminapi.Summary) string {
	repair := s.Repair
	switch {
	case s.IsHealed:
		return "nothing is missing"
	case repair.MissingBodies == 0 && s.Redundancy.AbsentBodies > 0:
		return formatCount(s.Redundancy.AbsentBodies) + " bodies belong on absent nodes; no backlog is known on the others"
	case repair.MissingBodies == 0:
		return "no backlog is known on the answering nodes"
	}
	description := fmt.Sprintf("%s bodies (%s) left at %s bodies/s (%s/s)", formatCount(repair.MissingBodies), formatBytes(repair.MissingBytes),
		formatCount(int64(repair.BodiesPerSecond)), formatBytes(int64(repair.BytesPerSecond)))
	if repair.EstimatedSeconds > 0 {
		description += ", about " + formatSeconds(repair.EstimatedSeconds) + " to go"
	} else if repair.MinimumSeconds > 0 {
		description += ", at least " + formatSeconds(repair.MinimumSeconds) + " to go"
	}
	return description
}

// printGroups lists the first maxCount groups. A star marks the leader.
func printGroups(t *terminal, groups []adminapi.GroupStatus, maxCount int) {
	if len(groups) == 0 {
		return
	}
	t.printLine("")
	printTable(t.stdout, "SHARD\tHEALTH\tREPLICAS (* LEADER)\tREASON", groups[:min(len(groups), maxCount)], func(group adminapi.GroupStatus) []any {
		var names []string
		for _, replica := range group.Replicas {
			name := replica.Node
			if replica.Role != adminapi.RoleVoter {
				name += "(" + string(replica.Role) + ")"
			}
			if replica.IsAnswering && replica.Node == group.Leader {
				name += "*"
			}
			names = append(names, name)
		}
		health := formatHealth(group.Health)
		if group.IsWaiting {
			health = "waiting"
		}
		return []any{group.Group, health, strings.Join(names, " "), group.Reason}
	})
	if len(groups) > maxCount {
		t.printLine("... and %s more", formatCount(len(groups)-maxCount))
	}
}

type waitHealedCommand struct {
	adminFlags
	Timeout duration `default:"10m" help:"How long to wait."`
	Moves   bool     `help:"Also wait until the splits and moves of a drain or an added node have ended."`
}

func (*waitHealedCommand) Help() string {
	return formatHelp("Exits with status 0 once every voter of every group answers, agrees on the voters, and by its index has the body of every write that preceded the command. "+
		"It prints how many copies of later writes are still missing. It reads no body, so it finds no corruption; `kavrel verify` does. "+
		"Planned moves delay it only with --moves. It keeps trying while the asked node starts or joins.",
		"kavrel wait-healed --timeout 30m", "kavrel wait-healed --moves --timeout 1d")
}

func (c *waitHealedCommand) Run(ctx context.Context, t *terminal) error {
	// Even the shortest timeout allows one round of reports.
	const minTimeout = 2 * time.Second
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(time.Duration(c.Timeout), minTimeout))
	defer cancel()
	var summary *adminapi.Summary
	request := adminapi.WaitRequest{IncludesMoves: c.Moves}
	err := c.pollUntil(ctx, t, retryDelay/2, func() (bool, string, error) {
		latest, err := callAdmin(ctx, &c.adminFlags, adminapi.WaitHealed, request)
		if err != nil {
			return false, "", err
		}
		summary = &latest.Summary
		request.ContinueAfter(latest)
		return request.IsSatisfiedBy(summary), describeHealing(summary), nil
	})
	if summary == nil {
		return err
	}
	if printErr := t.printResult(summary, func() {
		if err != nil {
			printSummary(t, summary, nil)
		} else {
			t.printLine("Healed after %.2f s.", time.Since(startTime).Seconds())
			if count := summary.Repair.NewerMissingBodies; count > 0 {
				t.printLine("Copies of later writes that are still missing: %s.", formatCount(count))
			}
		}
	}); printErr != nil {
		return printErr
	}
	return err
}

func describeHealing(s *adminapi.Summary) string {
	progress := fmt.Sprintf("%s of %s shards healed; %s", formatCount(s.ShardCounts[adminapi.HealthHealed]), formatCount(s.ShardCount), describeRepair(s))
	switch {
	case s.Health == adminapi.HealthUninitialized:
		return s.Problems[0].Message
	case s.IsHealed && !s.Splits.IsIdle():
		return "Splits: " + describeSplits(s.Splits)
	case s.IsHealed:
		return "Moves: " + describeMoves(s.Moves)
	case len(s.Problems) > 0:
		return progress + ". " + escapeText(s.Problems[0].Message)
	}
	return progress
}
