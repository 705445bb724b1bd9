package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/replica"
)

// countUnreadableChunks returns the number of chunks that no node supplies and that some node may have but cannot read.
// A complete voter does not rule that out, because it may be the one that fails its reads.
func (g *Group) countUnreadableChunks() (count int64) {
	for _, report := range g.reports {
		if g.Membership.IsVoter(report.ID) && !report.IsComplete && g.isBacklogConclusive(report) {
			count = max(count, report.Backlog.UnreadableCount)
		}
	}
	return count
}

// isBacklogConclusive is false if a source was silent in the latest pass of report, and every member answers now.
// That source has returned since, and may have the chunks.
func (g *Group) isBacklogConclusive(report *replica.Report) bool {
	return !report.Backlog.HasSilentSource || g.hasAbsentMember()
}

func (o *Observation) addUnreadableProblems(list *problemList, status *adminapi.Status, shards []*Group) {
	var numbers, objects []string
	causes := map[string]string{}
	for _, shard := range shards {
		if shard.countUnreadableChunks() == 0 {
			continue
		}
		numbers, objects = append(numbers, shard.ID.String()), append(objects, shard.listUnavailableObjects(true)...)
		for _, report := range shard.reports {
			if failure := report.Backlog.ReadFailure; failure != nil {
				name := o.getName(failure.Node)
				causes[name] = fmt.Sprintf("%s (%s)", name, failure.Error)
			}
		}
	}
	if len(numbers) > 0 {
		list.add(adminapi.SeverityCritical, "chunks_unreadable",
			fmt.Sprintf("The only copies of some chunks in %s cannot be read on %s.%s",
				describeShards(numbers), summarizeNames(slices.Sorted(maps.Values(causes))), describeAffectedObjects(objects)),
			"The copies may be intact, so do not wipe or replace that disk. Repair continues once it can be read.")
	}
	for _, node := range status.Nodes {
		for _, row := range node.Disks {
			if row.IsInService && row.Error != "" {
				list.add(adminapi.SeverityWarning, "disk_read_errors",
					fmt.Sprintf("Disk %s of %s failed a read in the last minute: %s.", row.Directory, node.Name, row.Error),
					"Check the kernel's log, and the node's limit of open files.")
			}
		}
	}
}

// describeAffectedObjects returns a sentence with a leading space, or "" without objects.
func describeAffectedObjects(objects []string) string {
	if len(objects) == 0 {
		return ""
	}
	return fmt.Sprintf(" Affected objects include %s.", summarizeNames(objects))
}
