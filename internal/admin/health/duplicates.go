package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

func (o *Observation) addDuplicateProblems(list *problemList) {
	duplicates := map[cluster.NodeID]transport.Duplicate{}
	for _, report := range o.Reports {
		maps.Copy(duplicates, report.Duplicates)
	}
	for _, node := range slices.Sorted(maps.Keys(duplicates)) {
		duplicate := duplicates[node]
		list.add(adminapi.SeverityWarning, "duplicate_node",
			fmt.Sprintf("%s runs at %s, and a second process with a copy of its data directory was refused at %s.",
				o.getName(node), duplicate.HolderAddress, duplicate.RefusedAddress),
			fmt.Sprintf("Disable the server at %s, unless its data is the newer; see Change addresses in docs/operations.md.", duplicate.RefusedAddress))
	}
}
