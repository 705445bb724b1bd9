package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/control/splitplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// AddSplits describes the splits, and warns of a shard count that is far too low for the nodes.
func (o *Observation) AddSplits(status *adminapi.Status) {
	m, summary := o.Map, &status.Splits
	summary.TargetShardCount = splitplan.ComputeTargetCount(splitplan.CountStorageNodes(m.Nodes))
	for _, shard := range m.Shards {
		if shard.IsUnfinishedChild() {
			summary.RunningCount++
		}
	}
	if splitplan.IsEnabled(m) {
		summary.MissingShardCount = splitplan.CountMissingShards(m)
	}
	if summary.MissingShardCount > 0 && summary.RunningCount == 0 {
		summary.Obstacle = cmp.Or(splitplan.FindObstacle(m), o.findFullMetadata(), describeAbandonedSplit(m))
	}
	if splitplan.HasTooFewShards(m) {
		nodeCount := splitplan.CountStorageNodes(m.Nodes)
		status.Problems = append(status.Problems, adminapi.Problem{
			Severity: adminapi.SeverityWarning, Code: "few_shards",
			Message: fmt.Sprintf("%d storage nodes have %.1f replicas each on average, which is too few to fill them evenly or to spread a rebuild. They need %d shards instead of %d.",
				nodeCount, float64(placement.ShardVoterCount*m.CountShards())/float64(nodeCount), summary.TargetShardCount, m.CountShards()),
			Action: describeSplitAction(m, summary),
		})
	}
}

func (o *Observation) findFullMetadata() string {
	var names []string
	for id, report := range o.Reports {
		if report.Usage != nil && report.Usage.IsMetadataFull {
			names = append(names, o.getName(id))
		}
	}
	if len(names) == 0 {
		return ""
	}
	slices.SortFunc(names, CompareNodeNames)
	return "metadata space is short on " + summarizeNames(names)
}

// describeAbandonedSplit returns "" unless the latest split was abandoned.
func describeAbandonedSplit(m *cluster.Map) string {
	if latest := m.Shards[len(m.Shards)-1]; latest.GetSplitPhase() == cluster.SplitAbandoned {
		return fmt.Sprintf("the split of shard %s was abandoned (%s)", latest.Split.Parent, latest.Split.AbandonReason)
	}
	return ""
}

func describeSplitAction(m *cluster.Map, summary *adminapi.SplitSummary) string {
	switch {
	case m.ClusterVersion < cluster.Version5:
		return "Finish the upgrade, and then run `kavrel config set auto-split on`."
	case m.Settings.AutoSplitNodeCount == 0:
		return "Run `kavrel config set auto-split on`, and the cluster splits its shards while it serves."
	case !splitplan.IsEnabled(m):
		return fmt.Sprintf("The cluster splits its shards once it has %d storage nodes, or after `kavrel config set auto-split on`.", m.Settings.AutoSplitNodeCount)
	case summary.Obstacle != "":
		return "The cluster splits its shards by itself, but waits because " + summary.Obstacle + "."
	}
	return "The cluster is splitting its shards. `kavrel wait-healed --moves` waits for that."
}
