package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// addRecoveryProblems reports that a recovery has excluded the observing node, or else the nodes that run with another.
func (o *Observation) addRecoveryProblems(list *problemList) {
	if exclusion := o.Exclusion; exclusion != nil {
		cause := "discarded changes of this node's cluster map"
		if exclusion.IsRemoved {
			cause = "removed this node"
		}
		list.add(adminapi.SeverityCritical, "excluded",
			fmt.Sprintf("Recovery %s has %s, so it serves no client. It keeps its data.", exclusion.RecoveryID, cause),
			"Save its buckets and keys with `kavrel cluster export`, and add it again as docs/operations.md says under A node is excluded. If the recovered nodes are lost, run `kavrel cluster recover --dry-run` here.")
		return
	}
	if o.IsMapForked && !o.IsMapCurrent {
		list.add(adminapi.SeverityCritical, "excluded",
			"This node serves no client, because its control nodes are excluded by a recovery, or have another history of the cluster map.",
			"Start the absent nodes. If this lasts, run `kavrel cluster recover --dry-run`.")
	}
	excludedNames, earlierNames, rivalNames := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for id, report := range o.Reports {
		if report.IsExcluded && !o.IsGone(id) {
			excludedNames[o.getName(id)] = true
		}
	}
	for _, foreign := range o.listForeignNodes() {
		if o.Map.HasRecovery(foreign.RecoveryID) {
			earlierNames[foreign.Name] = true
		} else {
			rivalNames[foreign.Name] = true
		}
	}
	if len(excludedNames) > 0 {
		list.add(adminapi.SeverityCritical, "excluded",
			fmt.Sprintf("A recovery that this node lacks has excluded these nodes, so they serve no client: %s.", summarizeNodeNames(excludedNames)),
			"Run `kavrel status` on one of them.")
	}
	if len(earlierNames) > 0 {
		list.add(adminapi.SeverityWarning, "other_history",
			fmt.Sprintf("These nodes run without recovery %s, and are no part of the cluster: %s.", o.Map.RecoveryID, summarizeNodeNames(earlierNames)),
			fmt.Sprintf("They may still serve clients, unless the proxy sends the header %s. Export from one of them what you need, and stop them. "+
				"Keep their body disks, which may have the last copies of objects: docs/operations.md says under A node is excluded how to add them again.", cluster.RecoveryHeader))
	}
	if len(rivalNames) > 0 {
		list.add(adminapi.SeverityWarning, "other_history",
			fmt.Sprintf("These nodes run as a second cluster, with a recovery that this one lacks: %s.", summarizeNodeNames(rivalNames)),
			"Both may acknowledge writes. Select one, export from the other what you need, and stop it. Keep its body disks, which may have the last copies of objects.")
	}
}

// listForeignNodes returns the running nodes of other histories, with repetitions. It omits one that has taken the recovery
// since its handshake, or whose name and address now belong to an answering member.
func (o *Observation) listForeignNodes() (nodes []transport.ForeignNode) {
	for _, report := range o.Reports {
		for _, foreign := range report.ForeignNodes {
			successor := o.Map.FindNode(foreign.Name)
			isReplaced := successor != nil && successor.PeerAddress == foreign.Address && o.Reports[successor.ID] != nil
			if o.Reports[foreign.Node] == nil && !isReplaced {
				nodes = append(nodes, foreign)
			}
		}
	}
	return nodes
}

// ListExcludedStorageNodes returns the sorted names of the running nodes that are no members any more, and may have bodies.
func (o *Observation) ListExcludedStorageNodes() []string {
	names := map[string]bool{}
	for _, foreign := range o.listForeignNodes() {
		if record := o.Map.Nodes[foreign.Node]; record == nil || !record.IsGatewayOnly && o.Map.IsGone(foreign.Node) {
			names[foreign.Name] = true
		}
	}
	return slices.SortedFunc(maps.Keys(names), CompareNodeNames)
}

// listSilentStorageNodes returns the sorted names of the storage nodes that did not answer and may return.
func (o *Observation) listSilentStorageNodes() (names []string) {
	for id := range o.Errors {
		if node := o.Map.Nodes[id]; node != nil && !node.IsGatewayOnly && !o.IsGone(id) {
			names = append(names, node.Name)
		}
	}
	slices.SortFunc(names, CompareNodeNames)
	return names
}

// describeLossAction returns the action for lost chunks.
func (o *Observation) describeLossAction() string {
	const listing = "`kavrel object damaged --lost` names the objects. "
	if names := o.ListExcludedStorageNodes(); len(names) > 0 {
		return listing + fmt.Sprintf("These excluded nodes may have them, so add them again with their body disks: %s.", summarizeNames(names))
	}
	if silentNames := o.listSilentStorageNodes(); len(silentNames) > 0 {
		return listing + fmt.Sprintf("These absent nodes may have them from an earlier replica, so start them before any `kavrel object write-off`: %s.", summarizeNames(silentNames))
	}
	return listing + "Bring back a disk that has them, or run `kavrel object write-off`."
}

func summarizeNodeNames(names map[string]bool) string {
	return summarizeNames(slices.SortedFunc(maps.Keys(names), CompareNodeNames))
}
