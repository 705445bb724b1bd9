package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// addLinkProblems names the failed links between answering nodes.
func (o *Observation) addLinkProblems(list *problemList) {
	unreachableNames := map[string][]string{}
	for id, report := range o.Reports {
		for _, node := range report.FailedLinks {
			if o.Reports[node] != nil {
				unreachableNames[o.getName(id)] = append(unreachableNames[o.getName(id)], o.getName(node))
			}
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(unreachableNames), CompareNodeNames) {
		slices.SortFunc(unreachableNames[name], CompareNodeNames)
		list.add(adminapi.SeverityWarning, "link_failed", fmt.Sprintf("%s cannot reach %s.", name, summarizeNames(unreachableNames[name])),
			"Check the routes, firewalls and MTU between them. Leaderships move to voters that reach both ends, and a node that reaches no other counts as down.")
	}
}

// listRemainingVoters returns the voters that CheckStop counts, or nil if the group has no member on nodes.
func (g *Group) listRemainingVoters(nodes []cluster.NodeID) []cluster.ReplicaID {
	isLeaving := func(member cluster.ReplicaID) bool { return slices.Contains(nodes, member.Node()) }
	members := g.Membership.ListMembers()
	if !slices.ContainsFunc(members, isLeaving) {
		return nil
	}
	return slices.DeleteFunc(members, func(member cluster.ReplicaID) bool {
		return isLeaving(member) || !g.Membership.IsVoter(member) || g.findStopDefect(member) != ""
	})
}

// ListRequiredLinks returns, for each node, the peers with which it must form a majority once nodes have stopped.
func (o *Observation) ListRequiredLinks(nodes []cluster.NodeID) map[cluster.NodeID][]cluster.NodeID {
	links := map[cluster.NodeID][]cluster.NodeID{}
	for _, group := range o.ListGroups() {
		voters := group.listRemainingVoters(nodes)
		for _, voter := range voters {
			for _, other := range voters {
				if other != voter && !slices.Contains(links[voter.Node()], other.Node()) {
					links[voter.Node()] = append(links[voter.Node()], other.Node())
				}
			}
		}
	}
	return links
}

// explainFailedLinks names a failed link if, without nodes, no voter of the group would reach a majority. Otherwise it returns "".
func (g *Group) explainFailedLinks(nodes []cluster.NodeID) (cause string) {
	o, voters := g.observation, g.listRemainingVoters(nodes)
	for _, candidate := range voters {
		reachable := slices.DeleteFunc(slices.Clone(voters), func(other cluster.ReplicaID) bool {
			first, second := candidate.Node(), other.Node()
			hasFailed := slices.Contains(o.Reports[first].FailedLinks, second) || slices.Contains(o.Reports[second].FailedLinks, first)
			if hasFailed {
				cause = fmt.Sprintf("the link between %s and %s has failed", o.getName(first), o.getName(second))
			}
			return hasFailed
		})
		if g.Membership.HasQuorum(reachable) {
			return ""
		}
	}
	return cause
}
