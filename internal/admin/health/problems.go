package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	// healTarget is the time within which every replica should be complete again.
	healTarget         = 10 * time.Minute
	minFreeDiskPercent = 10
	maxListedCount     = 5

	noMajorityAction   = "Start the absent nodes. If they are lost permanently, run `kavrel cluster recover --dry-run`."
	goneMajorityAction = "Too many voters were wiped, removed or have no usable replica. If this lasts, `kavrel cluster recover --dry-run` says what is lost."
	noLeaderAction     = "A majority answers, so an election ends this within seconds, unless a start-up check waits or the nodes cannot reach each other."
)

// problemList keeps at most maxListedCount problems of each code.
type problemList struct {
	problems []adminapi.Problem
	counts   map[string]int
}

func (l *problemList) add(severity adminapi.Severity, code, message, action string) {
	if l.counts[code]++; l.counts[code] <= maxListedCount {
		l.problems = append(l.problems, adminapi.Problem{Severity: severity, Code: code, Message: message, Action: action})
	}
}

func (l *problemList) finish() []adminapi.Problem {
	seenCounts := map[string]int{}
	for index, problem := range l.problems {
		if seenCounts[problem.Code]++; seenCounts[problem.Code] == maxListedCount && l.counts[problem.Code] > maxListedCount {
			l.problems[index].Message += fmt.Sprintf(" (%d more like this.)", l.counts[problem.Code]-maxListedCount)
		}
	}
	// "critical" sorts before "warning".
	slices.SortStableFunc(l.problems, func(a, b adminapi.Problem) int { return cmp.Compare(a.Severity, b.Severity) })
	return l.problems
}

// summarizeNames joins the first few names and counts the others.
func summarizeNames(names []string) string {
	if len(names) <= maxListedCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedCount], ", "), len(names)-maxListedCount)
}

func describeShards(numbers []string) string {
	return fmt.Sprintf("%s (%s)", english.Plural(len(numbers), "shard", ""), summarizeNames(numbers))
}

func (o *Observation) listProblems(status *adminapi.Status, groups []*Group) []adminapi.Problem {
	list := &problemList{problems: []adminapi.Problem{}, counts: map[string]int{}}
	o.addRecoveryProblems(list)
	o.addStartupProblems(list, groups)
	o.addMismatchProblems(list, groups)
	o.addDuplicateProblems(list)
	o.addUndecidedProblems(list, groups[1:])
	o.addShardProblems(list, status, groups[1:])
	o.addCodingProblems(list, status, groups[1:])
	o.addUnreadableProblems(list, status, groups[1:])
	if status.Control.Health == adminapi.HealthUnavailable {
		action := noMajorityAction
		if groups[0].hasAnsweringMajority() {
			action = noLeaderAction
		} else if !groups[0].canRegainMajority() {
			action = goneMajorityAction
		}
		list.add(adminapi.SeverityCritical, "control_unavailable", "The control group has no leader, so buckets, keys and placement cannot change.", action)
	} else if !o.IsMapCurrent {
		list.add(adminapi.SeverityWarning, "map_not_current", "The control group did not confirm the map of "+status.AskedNode+".", "Repeat the command, or ask another node.")
	}
	for _, node := range status.Nodes {
		o.addNodeProblems(list, node)
	}
	o.addSpace(list, status, groups[1:])
	o.addClockProblems(list)
	o.addLifecycleProblems(list)
	o.addSlowNodes(list, status)
	o.addLinkProblems(list)
	o.addDrainProblems(list)
	addSlowDisks(list, status.Nodes)
	o.addRepairProblems(list, groups)
	o.addStallProblems(list, groups)
	o.addPlacementProblems(list, groups[1:])
	o.addRedundancy(list, &status.Redundancy, groups[1:])
	o.addZoneProblems(list, groups[1:])
	o.addQuarantineProblems(list)
	o.addUnprovenProblem(list)
	return list.finish()
}

func (o *Observation) addShardProblems(list *problemList, status *adminapi.Status, shards []*Group) {
	var withoutMajority, withGoneMajority, silentVoters, leaderless, onAbsentNodes, lost, atRisk, absentObjects, lostObjects []string
	for index, row := range status.Shards {
		if row.Health != adminapi.HealthHealed {
			// addCodingProblems describes the fragments.
			row.Health = shards[index].getHealth(shards[index].FindDefect())
		}
		switch {
		case row.Health == adminapi.HealthLost:
			lost, lostObjects = append(lost, row.Group), append(lostObjects, shards[index].listUnavailableObjects(false)...)
		case row.Health == adminapi.HealthAtRisk:
			atRisk = append(atRisk, row.Group)
		case row.Health == adminapi.HealthUnavailable && shards[index].GetNewestReport().IsCurrent:
			if shards[index].countUnavailableChunks() > 0 {
				onAbsentNodes, absentObjects = append(onAbsentNodes, row.Group), append(absentObjects, shards[index].listUnavailableObjects(false)...)
			}
		case row.Health == adminapi.HealthUnavailable && shards[index].hasAnsweringMajority():
			leaderless = append(leaderless, row.Group)
		case row.Health == adminapi.HealthUnavailable && !shards[index].canRegainMajority():
			withGoneMajority = append(withGoneMajority, row.Group)
		case row.Health == adminapi.HealthUnavailable:
			withoutMajority, silentVoters = append(withoutMajority, row.Group), append(silentVoters, shards[index].listSilentVoters()...)
		}
	}
	addShards := func(numbers []string, code, format, action string, objects ...string) {
		if len(numbers) == 0 {
			return
		}
		message := fmt.Sprintf(format, describeShards(numbers)) + describeAffectedObjects(objects)
		list.add(adminapi.SeverityCritical, code, message, action)
	}
	addShards(lost, "chunks_lost", "No replica has a good copy of some chunks in %s.", o.describeLossAction(), lostObjects...)
	var cause string
	if len(silentVoters) > 0 {
		cause = ": " + strings.ReplaceAll(describeSilentNodes(silentVoters), "%", "%%")
	}
	addShards(withoutMajority, "no_quorum", "Reads and writes fail for lack of a majority in %s"+cause+".", noMajorityAction)
	addShards(withGoneMajority, "no_quorum", "Reads and writes fail for lack of a majority in %s, which no absent node can restore.", goneMajorityAction)
	addShards(leaderless, "no_leader", "Reads and writes wait for a leader in %s.", noLeaderAction)
	addShards(onAbsentNodes, "chunks_unavailable", "Only absent nodes can have some chunks in %s.",
		fmt.Sprintf("A former voter can be among them, so start them before any `kavrel object write-off`: %s. Run `kavrel node remove` for one that cannot return.",
			summarizeNames(o.listSilentStorageNodes())), absentObjects...)
	addShards(atRisk, "shards_at_risk", "Fewer than a majority of the voters is complete in %s.",
		"Stop no node. `kavrel object damaged` names the objects with one copy.")
}

func (o *Observation) addStartupProblems(list *problemList, groups []*Group) {
	waitingCounts := map[string]int{}
	for _, group := range groups {
		for _, report := range group.reports {
			for _, node := range report.AwaitedNodes {
				if o.Reports[node] == nil {
					waitingCounts[o.getName(node)]++
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(waitingCounts)) {
		list.add(adminapi.SeverityCritical, "startup_check",
			fmt.Sprintf("The start-up check of %s waits for %s.", english.Plural(waitingCounts[name], "replica", ""), name),
			fmt.Sprintf("Start %[1]s. If it cannot return, run `kavrel node skip %[1]s`.", name))
	}
	o.addRollbackProblem(list, groups)
}

// summarizeCallError reduces a dial error to its innermost cause. NodeStatus.Error has the whole text.
func summarizeCallError(text string) string {
	causes := strings.Split(strings.ReplaceAll(text, "\n", ": "), ": ")
	if strings.Contains(text, "dial tcp ") {
		causes = causes[len(causes)-1:]
	}
	return strings.Join(causes, ": ")
}

func (o *Observation) addNodeProblems(list *problemList, node adminapi.NodeStatus) {
	if !node.IsAnswering && node.State != cluster.NodeGone.String() {
		action := fmt.Sprintf("Start it. If other nodes can take its replicas, they are rebuilt after %s of absence, or immediately with `kavrel node remove %s`.",
			o.Map.Settings.ReplaceAfter, node.Name)
		switch {
		case node.Error == goneNodeError:
			action = "It rejoins by itself while the control group has a quorum."
		case !o.IsMapCurrent:
			action = "Start it. A rebuild or a removal needs the control group."
		case node.IsInMaintenance:
			action = fmt.Sprintf("It keeps its replicas until `kavrel node maintenance %s off`.", node.Name)
		case node.IsGatewayOnly || node.State == cluster.NodeLost.String():
			action = fmt.Sprintf("Start it, or run `kavrel node remove %s`.", node.Name)
		}
		list.add(adminapi.SeverityWarning, "node_down", fmt.Sprintf("%s does not answer: %s.", node.Name, summarizeCallError(node.Error)), action)
	}
	if node.IsMetadataDiskHung {
		list.add(adminapi.SeverityWarning, "node_down", node.Name+" counts as down, because its metadata disk hangs or needs over half a second for most syncs.",
			"Repair the disk. Until then, its replicas are treated as those of an absent node.")
	}
	addMetadataSpaceProblem(list, node)
	addMetadataEncryptionProblem(list, node)
	addAuditProblem(list, node)
	for _, disk := range node.Disks {
		if !disk.IsInService {
			list.add(adminapi.SeverityWarning, "disk_out_of_service", fmt.Sprintf("Disk %s of %s is out of service: %s.", disk.Directory, node.Name, disk.Error),
				"Mount it writable, or mount an empty disk there; neither needs a restart. Or restart the node without that --body-dir.")
		} else if disk.LacksInodes {
			list.add(adminapi.SeverityWarning, "disk_nearly_full", fmt.Sprintf("Disk %s of %s has no free inode, so it takes no uploads.", disk.Directory, node.Name),
				"Delete files of other programs from that volume. `df -i` counts them.")
		} else if disk.State == string(chunkstore.DiskFull) || disk.FreeBytes < disk.CapacityBytes/100*minFreeDiskPercent {
			list.add(adminapi.SeverityWarning, "disk_nearly_full",
				fmt.Sprintf("Disk %s of %s has only %s free.", disk.Directory, node.Name, humanize.IBytes(uint64(max(disk.FreeBytes, 0)))),
				"Add disks or nodes, or delete objects. A full node refuses uploads.")
		}
	}
}

func (o *Observation) addRepairProblems(list *problemList, groups []*Group) {
	stalledShards := map[string][]string{}
	for _, group := range groups {
		for _, report := range group.reports {
			if report.Backlog.StallReason != "" && !report.IsComplete && !slices.Contains(group.Membership.Retiring, report.ID) {
				cause := o.getName(report.ID.Node()) + ": " + report.Backlog.StallReason
				stalledShards[cause] = append(stalledShards[cause], group.ID.String())
			}
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(stalledShards)) {
		list.add(adminapi.SeverityWarning, "repair_stalled", fmt.Sprintf("Repair of %s is stalled on %s.", describeShards(stalledShards[cause]), cause), "")
	}
	if seconds := o.extrapolateRepairSeconds(groups); seconds > healTarget.Seconds() {
		action := "If the network has spare bandwidth, raise the cap with `kavrel config set repair-rate`."
		for _, report := range o.Reports {
			if report.Repair.IsThrottled {
				action = "Repair is yielding to client requests. It runs as fast as their latency allows."
			}
		}
		list.add(adminapi.SeverityWarning, "repair_slow",
			fmt.Sprintf("At its recent rate, repair would need %.0f minutes, which is more than %.0f.", seconds/60, healTarget.Minutes()), action)
	}
}

func (o *Observation) addPlacementProblems(list *problemList, shards []*Group) {
	var blocked []*Group
	var underReplicated []string
	for _, shard := range shards {
		if shard.findLostTarget() != 0 && shard.GetNewestReport().IsCurrent {
			blocked = append(blocked, shard)
		}
		if len(shard.Placement.Nodes) < placement.ShardVoterCount {
			underReplicated = append(underReplicated, shard.ID.String())
		}
	}
	if len(blocked) > 0 {
		o.addReplacementProblems(list, blocked)
	}
	if len(underReplicated) > 0 {
		list.add(adminapi.SeverityWarning, "few_replicas", fmt.Sprintf("There are fewer than %d replicas of %s.", placement.ShardVoterCount, describeShards(underReplicated)),
			fmt.Sprintf("Run at least %d storage nodes to survive the loss of one.", placement.ShardVoterCount))
	}
}
