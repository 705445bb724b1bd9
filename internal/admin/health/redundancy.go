package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

// missingCopy says since when a shard has lacked a copy, and how it gets one back. Either time is zero if unknown.
type missingCopy struct {
	sinceUnixMilli, rebuildUnixMilli int64
	nextStep                         string
}

// addRedundancy sets summary and adds one problem for the shards that share a missingCopy.
func (o *Observation) addRedundancy(list *problemList, summary *adminapi.RedundancySummary, shards []*Group) {
	replaceable, shardsByCopy := o.findReplaceableGroups(), map[missingCopy][]string{}
	hasControlLeader := o.GetGroup(cluster.ControlGroup).GetLeader() != 0
	for _, shard := range shards {
		for _, voter := range shard.Membership.Voters {
			if shard.GetReport(voter) == nil {
				summary.AbsentBodies += shard.GetNewestReport().ChunkCount
			}
		}
		if len(shard.listMembers(isComplete)) == 2 && shard.FindDefect() != "" {
			missing := shard.describeMissingCopy(replaceable[shard.ID], hasControlLeader)
			shardsByCopy[missing] = append(shardsByCopy[missing], shard.ID.String())
			summary.TwoCopyShardCount++
		}
	}
	for _, missing := range slices.SortedFunc(maps.Keys(shardsByCopy), func(a, b missingCopy) int {
		return cmp.Or(cmp.Compare(a.sinceUnixMilli, b.sinceUnixMilli), cmp.Compare(a.nextStep, b.nextStep))
	}) {
		summary.SinceUnixMilli = cmp.Or(summary.SinceUnixMilli, missing.sinceUnixMilli)
		summary.RebuildUnixMilli = cmp.Or(summary.RebuildUnixMilli, missing.rebuildUnixMilli)
		message := "Only two copies of " + describeShards(shardsByCopy[missing]) + " are complete"
		if missing.sinceUnixMilli != 0 {
			message += ", since " + o.formatTime(missing.sinceUnixMilli)
		}
		list.add(adminapi.SeverityWarning, "two_copies", message+". "+missing.nextStep, "")
	}
}

func (o *Observation) formatTime(unixMilli int64) string {
	moment := time.UnixMilli(unixMilli).UTC()
	return fmt.Sprintf("%s (%s)", moment.Format("Jan 2 15:04:05 MST"), humanize.RelTime(moment, o.Time, "ago", "from now"))
}

func (g *Group) describeMissingCopy(isReplaceable, hasControlLeader bool) missingCopy {
	o, absent := g.observation, &cluster.Node{}
	for _, id := range slices.Concat(g.Placement.GetSettledNodes(), g.Placement.Nodes) {
		if node := o.Map.Nodes[id]; node != nil && (o.Reports[id] == nil || o.IsGone(id)) {
			absent = node
		}
	}
	missing := missingCopy{sinceUnixMilli: cmp.Or(absent.DownUnixMilli, absent.GoneUnixMilli)}
	isStalled := func(report *replica.Report) bool {
		return !report.IsComplete && report.Backlog.StallReason != "" && slices.Contains(g.Placement.Nodes, report.ID.Node())
	}
	fullTargets := g.listMembers(func(report *replica.Report) bool {
		volume := o.Reports[report.ID.Node()].MetadataVolume
		return !report.IsComplete && volume != nil && volume.Level == freespace.LevelCritical.String() && slices.Contains(g.Placement.Nodes, report.ID.Node())
	})
	laggingVoters := g.listMembers(func(report *replica.Report) bool {
		return !report.IsCurrent && g.Membership.IsVoter(report.ID) && slices.Contains(g.Placement.Nodes, report.ID.Node())
	})
	switch hasTarget := !slices.Contains(g.Placement.Nodes, absent.ID); {
	case hasTarget && len(fullTargets) > 0:
		missing.nextStep = "The third waits for space on the metadata volume of " + o.getName(fullTargets[0].Node()) + "."
	case hasTarget && len(g.listMembers(isStalled)) > 0:
		missing.nextStep = "The repair of the third is stalled."
	case hasTarget && len(laggingVoters) > 0:
		missing.nextStep = "The third, on " + o.getName(laggingVoters[0].Node()) + ", has not caught up with the leader."
	case hasTarget:
		missing.nextStep = "The third is being rebuilt."
	case absent.IsInMaintenance && !o.IsGone(absent.ID):
		missing.nextStep = "No rebuild starts while " + absent.Name + " is in maintenance."
	case !isReplaceable:
		missing.nextStep = "No rebuild can start, because no node can replace " + absent.Name + "."
	case !hasControlLeader:
		missing.nextStep = "No rebuild can start while the control group has no leader."
	case o.IsGone(absent.ID) || absent.State == cluster.NodeLost:
		missing.nextStep = "The rebuild is starting."
	case absent.DownUnixMilli == 0:
		missing.nextStep = fmt.Sprintf("The rebuild starts once %s has been down for %s.", absent.Name, o.Map.Settings.ReplaceAfter)
	default:
		// The timeout pauses while no storage node runs.
		missing.rebuildUnixMilli = absent.DownUnixMilli + o.Map.Settings.ReplaceAfter.Milliseconds()
		missing.nextStep = "The rebuild starts at " + o.formatTime(missing.rebuildUnixMilli) + " at the earliest."
	}
	return missing
}

// findReplaceableGroups returns the groups that would get a new target if every silent node were lost.
func (o *Observation) findReplaceableGroups() map[cluster.GroupID]bool {
	if len(o.Errors) == 0 {
		return nil
	}
	future, groups := *o.Map, map[cluster.GroupID]bool{}
	future.Nodes = maps.Clone(o.Map.Nodes)
	for id := range o.Errors {
		if node := future.Nodes[id]; node != nil && node.State != cluster.NodeGone {
			lost := *node
			lost.State, lost.IsDown = cluster.NodeLost, true
			future.Nodes[id] = &lost
		}
	}
	for _, move := range placement.PlanRepairs(&future, placement.Options{}) {
		groups[move.Group] = move.Reason != cluster.MoveNone
	}
	// Draining nodes, and those of a zone that is mostly lost, become targets only with the reports.
	for _, move := range placement.Plan(&future, o.getPlanOptions()) {
		groups[move.Group] = groups[move.Group] || move.Reason == cluster.MoveRebuild
	}
	return groups
}
