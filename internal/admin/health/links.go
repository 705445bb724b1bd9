package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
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
