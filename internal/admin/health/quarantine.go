package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// GetSourceNodeName returns the name of the node that has source, even if m lacks that node.
func GetSourceNodeName(m *cluster.Map, source *multiraft.QuarantinedReplica) string {
	return cmp.Or(source.NodeName, GetNodeName(m, source.Node))
}

// continuesLog reports whether survivor, which may be nil, can reach the end of source without the state of source.
func continuesLog(source *multiraft.QuarantinedReplica, survivor *replica.Report) bool {
	return survivor != nil && source.FirstIndex <= survivor.AppliedIndex+1 && survivor.AppliedIndex < source.Last.Index
}

// chooseQuarantinedReplica returns the most advanced usable one of replicas that is ahead of survivor, or nil.
func (g *Group) chooseQuarantinedReplica(replicas []multiraft.QuarantinedReplica, survivor *replica.Report) *multiraft.QuarantinedReplica {
	var candidates []multiraft.QuarantinedReplica
	for _, source := range replicas {
		// A map with missing rows is unusable, and every node has a whole copy.
		isUsable := g.ID != cluster.ControlGroup || !source.Unreadable.OverlapsSpace(metastore.SpaceState) || continuesLog(&source, survivor)
		if source.Group == g.ID && isUsable && (survivor == nil || source.Last.Compare(survivor.LastEntry) > 0) {
			candidates = append(candidates, source)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return new(slices.MaxFunc(candidates, func(a, b multiraft.QuarantinedReplica) int {
		return cmp.Or(a.Last.Compare(b.Last), cmp.Compare(len(b.Unreadable), len(a.Unreadable)), cmp.Compare(a.FileName, b.FileName))
	}))
}

// describeUnreadableRanges returns one line for each range of rows that source lacks.
func (o *Observation) describeUnreadableRanges(source *multiraft.QuarantinedReplica) (lines []string) {
	for _, keys := range source.Unreadable {
		switch metastore.Space(keys.Start[0]) {
		case metastore.SpaceGroup:
			lines = append(lines, "the applied index, so the last log entries may have no effect")
		case metastore.SpaceLog:
			lines = append(lines, fmt.Sprintf("log entries, which may include some after index %d", source.Last.Index))
		default:
			lines = append(lines, fmt.Sprintf("from %s to %s", shard.DescribeKey(o.Map, source.Group, keys.Start), shard.DescribeKey(o.Map, source.Group, keys.End)))
		}
	}
	return slices.Compact(lines)
}

func (o *Observation) addQuarantineProblems(list *problemList) {
	var suspended []string
	for index, placement := range o.Map.Shards {
		if placement.IsOrphanDeletionSuspended {
			suspended = append(suspended, cluster.GroupID(index).String())
		}
	}
	if len(suspended) > 0 {
		list.add(adminapi.SeverityWarning, "orphan_deletion_suspended",
			fmt.Sprintf("Bodies without a reference are kept in %s, which a recovery continued from quarantined or wrong metadata.", describeShards(suspended)),
			"Once you no longer need the bodies of the objects that it lost, run `kavrel cluster resume-orphan-deletion` with the shard numbers.")
	}
	if fileCount, nodeNames := o.sumFileCounts(func(r *NodeReport) int { return r.IntactFileCount }); fileCount > 0 {
		list.add(adminapi.SeverityWarning, "former_metadata_kept",
			fmt.Sprintf("The intact metadata of %s of a replaced incarnation is kept on %s.", english.Plural(fileCount, "replica", ""), summarizeNames(nodeNames)),
			"Once the cluster is healed, delete quarantine/ and metadata.suspect-*/ in the data directory.")
	}
	if fileCount, nodeNames := o.sumFileCounts(func(r *NodeReport) int { return r.QuarantineFileCount - r.IntactFileCount }); fileCount > 0 {
		list.add(adminapi.SeverityWarning, "metadata_quarantined",
			fmt.Sprintf("The damaged metadata of %s is quarantined on %s.", english.Plural(fileCount, "replica", ""), summarizeNames(nodeNames)),
			"Check the metadata disk and the memory. Once the cluster is healed, delete quarantine/ and metadata.suspect-*/ in the data directory.")
	}
}

// sumFileCounts returns the sum of getCount over all reports, and the sorted names of the nodes that add to it.
func (o *Observation) sumFileCounts(getCount func(*NodeReport) int) (fileCount int, nodeNames []string) {
	for node, report := range o.Reports {
		if count := getCount(report); count > 0 {
			fileCount, nodeNames = fileCount+count, append(nodeNames, o.getName(node))
		}
	}
	slices.Sort(nodeNames)
	return fileCount, nodeNames
}
