package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/coding/encoder"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// GetCodingReport returns what the most advanced replica says about erasure coding. It is zero if none says anything.
// It skips a current replica without stripe state, which may have been removed between the two parts of its node's report.
func (g *Group) GetCodingReport() encoder.ShardReport {
	newest, appliedIndex := g.findCodingReport(g.GetNewestReport().ID.Node()), uint64(0)
	if newest.State != (shard.CodingState{}) {
		return newest
	}
	for _, report := range g.reports {
		if coding := g.findCodingReport(report.ID.Node()); report.IsCurrent && report.AppliedIndex >= appliedIndex && coding.State != (shard.CodingState{}) {
			newest, appliedIndex = coding, report.AppliedIndex
		}
	}
	return newest
}

func (g *Group) findCodingReport(node cluster.NodeID) encoder.ShardReport {
	if report := g.observation.Reports[node]; report != nil {
		for _, coding := range report.CodedShards {
			if coding.Shard == g.ID {
				return coding
			}
		}
	}
	return encoder.ShardReport{}
}

// ListHolderSets returns a set for each code of which the shard has a stripe, or may have one if no replica is current.
// A set has no slots if the map names no holders.
func (g *Group) ListHolderSets() (sets []cluster.HolderSet) {
	if g.observation.OmitsFragments {
		return nil
	}
	if !g.GetNewestReport().IsCurrent {
		return slices.DeleteFunc(slices.Clone(g.Placement.HolderSets), func(set cluster.HolderSet) bool { return len(set.Slots) == 0 })
	}
	for _, code := range slices.Sorted(maps.Keys(g.GetCodingReport().Usage)) {
		set, _ := g.Placement.GetHolderSet(code)
		sets = append(sets, set)
	}
	return sets
}

// getSlotReport returns nil unless node has reported on that slot of code.
func (g *Group) getSlotReport(node cluster.NodeID, code cluster.CodeID, slot int) *holder.SlotReport {
	if report := g.observation.Reports[node]; report != nil && !g.observation.IsGone(node) {
		for index := range report.Slots {
			if found := &report.Slots[index]; found.Shard == g.ID && found.Code == code && found.Slot == slot {
				return found
			}
		}
	}
	return nil
}

// countSpareHolders returns how many more holders of set can be lost, beyond those on excluded, those that are stopping and those whose disk has stalled.
func (g *Group) countSpareHolders(set cluster.HolderSet, excluded []cluster.NodeID) int {
	count := -set.Code.GetDataCount()
	for index, slot := range set.Slots {
		if slices.ContainsFunc(slot.ListNodes(), func(node cluster.NodeID) bool {
			report := g.getSlotReport(node, set.Code, index)
			return report != nil && report.IsComplete && !slices.Contains(excluded, node) &&
				!g.observation.Reports[node].IsStopping && !g.observation.Reports[node].hasStalledDisk()
		}) {
			count++
		}
	}
	return count
}

// GetSpareHolderCount returns how many more holders every stripe of the shard can lose, and whether it has a stripe.
func (g *Group) GetSpareHolderCount() (count int, hasStripes bool) {
	for _, set := range g.ListHolderSets() {
		if spareCount := g.countSpareHolders(set, nil); !hasStripes || spareCount < count {
			count, hasStripes = spareCount, true
		}
	}
	return count, hasStripes
}

// FindFragmentDefect returns the first reason why a stripe may lack a fragment, or "". A planned move is no defect.
func (g *Group) FindFragmentDefect() string {
	for _, set := range g.ListHolderSets() {
		if len(set.Slots) == 0 {
			return "its stripes of code " + set.Code.String() + " have no holders"
		}
		for index, slot := range set.Slots {
			if defect := g.findSlotDefect(slot, set.Code, index); defect != "" {
				return "holder " + g.observation.getName(slot.GetResponsibleNode()) + " " + defect
			}
		}
	}
	return ""
}

func (g *Group) findSlotDefect(slot cluster.HolderSlot, code cluster.CodeID, index int) string {
	node := slot.GetResponsibleNode()
	switch report := g.getSlotReport(node, code, index); {
	case g.observation.IsGone(node):
		return "was wiped or removed"
	case g.observation.Reports[node] == nil:
		return "does not answer"
	case g.observation.Reports[node].IsStopping:
		return "is stopping"
	case report != nil && report.Backlog.MissingCount > 0:
		return "lacks " + english.Plural(int(report.Backlog.MissingCount), "fragment", "")
	case report == nil || !report.IsComplete:
		return "cannot confirm that it has every fragment"
	case node != slot.Holder:
		return "is replacing a lost holder"
	}
	return ""
}

// sumFragmentBacklogs covers the nodes that should be complete. Its StallReason is any of theirs.
func (g *Group) sumFragmentBacklogs() (sum holder.Backlog) {
	for _, set := range g.ListHolderSets() {
		for index, slot := range set.Slots {
			if report := g.getSlotReport(slot.GetResponsibleNode(), set.Code, index); report != nil {
				backlog := report.Backlog
				sum.MissingCount, sum.MissingBytes = sum.MissingCount+backlog.MissingCount, sum.MissingBytes+backlog.MissingBytes
				sum.LostChunkCount, sum.UnreachableChunkCount = sum.LostChunkCount+backlog.LostChunkCount, sum.UnreachableChunkCount+backlog.UnreachableChunkCount
				sum.FragmentsPerSecond, sum.BytesPerSecond = sum.FragmentsPerSecond+backlog.FragmentsPerSecond, sum.BytesPerSecond+backlog.BytesPerSecond
				sum.StallReason = cmp.Or(sum.StallReason, backlog.StallReason)
			}
		}
	}
	return sum
}

// hasTooFewHolders reports whether more than M slots of a set have no node that answers.
func (g *Group) hasTooFewHolders() bool {
	return slices.ContainsFunc(g.ListHolderSets(), func(set cluster.HolderSet) bool {
		answering := slices.DeleteFunc(slices.Clone(set.Slots), func(slot cluster.HolderSlot) bool {
			return !slices.ContainsFunc(slot.ListNodes(), func(node cluster.NodeID) bool { return g.observation.Reports[node] != nil })
		})
		return len(answering) < set.Code.GetDataCount()
	})
}

// getFragmentHealth is for a shard with a fragment defect. Without a spare holder, a stripe is as near to loss as one copy.
func (g *Group) getFragmentHealth() adminapi.Health {
	spareCount, _ := g.GetSpareHolderCount()
	switch backlog := g.sumFragmentBacklogs(); {
	case backlog.LostChunkCount > 0:
		return adminapi.HealthLost
	case backlog.UnreachableChunkCount > 0 || g.hasTooFewHolders():
		return adminapi.HealthUnavailable
	case spareCount <= 0:
		return adminapi.HealthAtRisk
	}
	return adminapi.HealthHealing
}

// addFragmentStatus adds the holders to the status of the shard's replicas.
func (g *Group) addFragmentStatus(status *adminapi.GroupStatus) {
	for _, set := range g.ListHolderSets() {
		for index, slot := range set.Slots {
			status.IsMoving = status.IsMoving || slot.Incoming != 0
			for _, node := range slot.ListNodes() {
				row := adminapi.HolderStatus{Code: set.Code.String(), Slot: index, Node: g.observation.getName(node), IsIncoming: node == slot.Incoming}
				if report := g.getSlotReport(node, set.Code, index); report != nil {
					row.IsComplete, row.MissingFragments = report.IsComplete, report.Backlog.MissingCount
				}
				status.Holders = append(status.Holders, row)
			}
		}
	}
	if defect := g.FindFragmentDefect(); defect != "" {
		if health := g.getFragmentHealth(); health.Compare(status.Health) > 0 {
			status.Health, status.Reason = health, defect
		}
	}
}

// explainTooFewHolders returns why the stripes of the shard depend on nodes, or "". Like a group that keeps two of three
// copies, they must survive one more failure, unless their code has only one parity fragment.
func (g *Group) explainTooFewHolders(nodes []cluster.NodeID) string {
	for _, set := range g.ListHolderSets() {
		isAffected := slices.ContainsFunc(nodes, func(node cluster.NodeID) bool {
			// A former holder keeps a fragment until its successor has it.
			return set.FindSlot(node) >= 0 || g.observation.mayHaveBodies(node, chunkstore.GetFragmentSpace(g.ID).GetShard())
		})
		if count, minCount := g.countSpareHolders(set, nodes), min(1, set.Code.GetParityCount()-1); isAffected && count < minCount {
			return fmt.Sprintf("%d complete holders of code %s would remain, expected at least %d", set.Code.GetDataCount()+count, set.Code, set.Code.GetDataCount()+minCount)
		}
	}
	return ""
}

// mayHaveFragments asks the nodes too, because a recovered map may lack the holders of a shard with fragments.
// With such a map, any node outside lostNodes that has not reported all its disks may have some.
func (g *Group) mayHaveFragments(isMapRecovered bool, lostNodes []cluster.NodeID) bool {
	o, space := g.observation, chunkstore.GetFragmentSpace(g.ID).GetShard()
	return len(g.Placement.HolderSets) > 0 || slices.ContainsFunc(holders.ListCandidates(o.Map, lostNodes), func(node cluster.NodeID) bool {
		return isMapRecovered && o.mayHaveBodies(node, space) || o.Reports[node] != nil && slices.Contains(o.Reports[node].BodyShards, space)
	})
}

// listCodedShards returns the value of r.CodedShards.
func (r *Recovery) listCodedShards(groups []*Group) (shards []cluster.GroupID) {
	_, recoversControl := r.NewVoters[cluster.ControlGroup]
	for _, group := range groups {
		_, hasSurvivor := r.Survivors[group.ID]
		_, isRecreated := r.NewVoters[group.ID]
		isRecreatedChild := isRecreated && group.Placement.Split != nil
		if (hasSurvivor || isRecreatedChild) && group.ID != cluster.ControlGroup && group.mayHaveFragments(recoversControl || group.observation.Map.RecoveryID != 0, r.LostNodeIDs) {
			shards = append(shards, group.ID)
		}
	}
	return shards
}

// describeAbsentHolders names the shards that cannot decode their stripes without the holders that do not answer, or returns "".
func (o *Observation) describeAbsentHolders(groups []*Group) string {
	var shards []string
	names := map[string]bool{}
	for _, group := range groups {
		if !group.hasTooFewHolders() {
			continue
		}
		shards = append(shards, group.ID.String())
		for _, set := range group.ListHolderSets() {
			for _, slot := range set.Slots {
				for _, node := range slot.ListNodes() {
					if o.Reports[node] == nil {
						names[o.getName(node)] = true
					}
				}
			}
		}
	}
	if len(shards) == 0 {
		return ""
	}
	return fmt.Sprintf("The coded objects of %s, because too few holders answer. KEEP THE BODY DISKS of these nodes, and add them again with those disks: %s.",
		describeShards(shards), strings.Join(slices.SortedFunc(maps.Keys(names), CompareNodeNames), " "))
}

// ExplainNeededOrphans returns why a fragment whose stripe a recovery has lost, or may yet lose, may be the last copy of a chunk, or "".
func (g *Group) ExplainNeededOrphans() string {
	awaitsRecovery := len(g.Placement.HolderSets) == 0 && !g.GetNewestReport().IsCurrent
	if !g.Placement.IsOrphanDeletionSuspended && !awaitsRecovery || !g.mayHaveFragments(g.observation.Map.RecoveryID != 0, nil) {
		return ""
	}
	return cmp.Or(g.FindDefect(), g.FindFragmentDefect())
}

// addCoding adds the coded chunks of shards to the totals of status, and sets status.Coding if there are any.
func (o *Observation) addCoding(status *adminapi.Status, shards []*Group) {
	var summary adminapi.CodingSummary
	for _, shard := range shards {
		report, backlog := shard.GetCodingReport(), shard.sumFragmentBacklogs()
		summary.QueuedObjectCount, summary.QueuedBytes = summary.QueuedObjectCount+report.State.QueuedVersionCount, summary.QueuedBytes+report.State.QueuedBytes
		for _, usage := range report.Usage {
			summary.StripeCount, summary.StoredBytes = summary.StripeCount+usage.StripeCount, summary.StoredBytes+usage.FragmentBytes
			summary.ChunkCount, summary.LogicalBytes = summary.ChunkCount+usage.ChunkCount, summary.LogicalBytes+usage.ChunkBytes
		}
		summary.MissingFragments, summary.MissingBytes = summary.MissingFragments+backlog.MissingCount, summary.MissingBytes+backlog.MissingBytes
		summary.BytesPerSecond += backlog.BytesPerSecond
		status.Repair.BodiesPerSecond += backlog.FragmentsPerSecond
		status.Repair.LostChunks += backlog.LostChunkCount
		status.Repair.UnreachableChunks += backlog.UnreachableChunkCount
		status.Repair.IsLossUnknown = status.Repair.IsLossUnknown || shard.hasTooFewHolders()
		if count, hasStripes := shard.GetSpareHolderCount(); hasStripes && (summary.SpareHolderCount == nil || count < *summary.SpareHolderCount) {
			summary.SpareHolderCount = &count
		}
	}
	if summary == (adminapi.CodingSummary{}) {
		return
	}
	if code, err := erasure.SelectCode(o.Map); err != nil {
		summary.Reason = err.Error()
	} else {
		summary.Code = code.String()
	}
	status.Coding, status.ChunkCount, status.LogicalBytes = &summary, status.ChunkCount+summary.ChunkCount, status.LogicalBytes+summary.LogicalBytes
	status.Repair.MissingBodies += summary.MissingFragments
	status.Repair.MissingBytes += summary.MissingBytes
	status.Repair.BytesPerSecond += summary.BytesPerSecond
}

// addHolderMoves adds the planned moves of slots to moves.
func (o *Observation) addHolderMoves(moves *adminapi.MoveSummary, shards []*Group) {
	for _, shard := range shards {
		for _, set := range shard.Placement.HolderSets {
			for index, slot := range set.Slots {
				if slot.Incoming == 0 && o.Map.Nodes[slot.Holder] != nil && o.Map.Nodes[slot.Holder].State == cluster.NodeDraining {
					moves.WaitingCount++
				}
				if slot.Reason <= cluster.HolderMoveRebuild {
					continue
				}
				moves.RunningCount++
				if report := shard.getSlotReport(slot.Incoming, set.Code, index); report != nil {
					moves.TotalBytes, moves.RemainingBytes = moves.TotalBytes+max(report.ByteCount, report.Backlog.MissingBytes), moves.RemainingBytes+report.Backlog.MissingBytes
				}
			}
		}
	}
}

func (o *Observation) addCodingProblems(list *problemList, status *adminapi.Status, shards []*Group) {
	if status.Coding == nil {
		return
	}
	if status.Coding.Code == "" && status.Coding.QueuedObjectCount > 0 {
		list.add(adminapi.SeverityWarning, "coding_waits", "Objects of STANDARD_IA keep three copies: "+status.Coding.Reason+".", "Coding starts by itself once the cluster has grown.")
	}
	if coding := status.Coding; coding.BytesPerSecond >= 1 && float64(coding.MissingBytes)/coding.BytesPerSecond > healTarget.Seconds() {
		list.add(adminapi.SeverityWarning, "repair_slow",
			fmt.Sprintf("At its recent rate, the repair of fragments would need %.0f minutes, which is more than %.0f.", float64(coding.MissingBytes)/coding.BytesPerSecond/60, healTarget.Minutes()),
			"Each byte needs K bytes from other nodes. If the network has spare bandwidth, raise the cap with `kavrel config set repair-rate`.")
	}
	type finding struct {
		severity              adminapi.Severity
		code, message, action string
	}
	shardsByFinding, lossAction := map[finding][]string{}, o.describeLossAction()
	for _, shard := range shards {
		add := func(severity adminapi.Severity, code, message, action string) {
			key := finding{severity, code, message, action}
			shardsByFinding[key] = append(shardsByFinding[key], shard.ID.String())
		}
		if reason := shard.findCodingReport(shard.GetLeader().Node()).StallReason; reason != "" && status.Coding.Code != "" {
			add(adminapi.SeverityWarning, "coding_waits", "No stripe is being coded ("+reason+")",
				"The objects keep their copies or their stripes meanwhile. The slot of a full holder moves once a node outside the shard's holders has twice its size free.",
			)
		}
		if slices.ContainsFunc(shard.ListHolderSets(), o.dependsOnOneZone) {
			add(adminapi.SeverityWarning, "fragments_in_one_zone", "The loss of one zone would lose coded chunks", "Add nodes in other zones. The holders then spread by themselves.")
		}
		if shard.FindFragmentDefect() == "" {
			continue
		}
		if reason := shard.sumFragmentBacklogs().StallReason; reason != "" {
			add(adminapi.SeverityWarning, "repair_stalled", "The repair of fragments is stalled ("+reason+")", "")
		}
		switch shard.getFragmentHealth() {
		case adminapi.HealthLost:
			add(adminapi.SeverityCritical, "chunks_lost", "Too few fragments remain to decode some chunks", lossAction)
		case adminapi.HealthUnavailable:
			add(adminapi.SeverityCritical, "chunks_unavailable", "Too few holders answer to decode some chunks", "Start the absent nodes.")
		case adminapi.HealthAtRisk:
			add(adminapi.SeverityCritical, "shards_at_risk", "No holder of fragments is spare", "Stop no node. `kavrel object damaged` names the objects that one more failure would lose.")
		default:
			add(adminapi.SeverityWarning, "fragments_missing", "Some stripes lack fragments and can still be decoded",
				"Holders rebuild them. The slots of an absent holder move after replace-after, if the cluster has a node that holds no other slot of the shard.")
		}
	}
	for _, found := range slices.SortedFunc(maps.Keys(shardsByFinding), func(a, b finding) int { return cmp.Compare(a.message, b.message) }) {
		list.add(found.severity, found.code, found.message+" in "+describeShards(shardsByFinding[found])+".", found.action)
	}
}

// dependsOnOneZone reports whether a zone has more than M holders of set.
func (o *Observation) dependsOnOneZone(set cluster.HolderSet) bool {
	counts := map[string]int{}
	return slices.ContainsFunc(set.Slots, func(slot cluster.HolderSlot) bool {
		node := o.Map.Nodes[slot.GetResponsibleNode()]
		if node == nil {
			return false
		}
		counts[node.Zone]++
		return counts[node.Zone] > set.Code.GetParityCount()
	})
}
