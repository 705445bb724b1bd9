package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control/placement"
)

// addZoneProblems judges the target voters, so a move that separates them ends the warning when it starts.
func (o *Observation) addZoneProblems(list *problemList, shards []*Group) {
	shardsByZone := map[string][]string{}
	for _, shard := range shards {
		targets, voterCounts := shard.Placement.Nodes, map[string]int{}
		for _, id := range targets {
			if node := o.Map.Nodes[id]; node != nil && len(targets) >= placement.ShardVoterCount {
				if voterCounts[node.Zone]++; voterCounts[node.Zone] == len(targets)/2+1 {
					shardsByZone[node.Zone] = append(shardsByZone[node.Zone], shard.ID.String())
				}
			}
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(shardsByZone)) {
		list.add(adminapi.SeverityWarning, "zone_majority",
			fmt.Sprintf("Zone %s holds a majority of the voters of %s. Its loss would stop them and could lose acknowledged writes.", zone, describeShards(shardsByZone[zone])),
			fmt.Sprintf("Run storage nodes in at least %d zones (--zone).", placement.ShardVoterCount))
	}
}
