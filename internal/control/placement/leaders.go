package placement

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// leaderBalancer reassigns preferred leaders among each shard's voters.
type leaderBalancer struct {
	*planner
	leaders []cluster.NodeID // indexed by GroupID
}

// balanceLeaders minimizes the highest count of preferred leaders. Moving one leadership at a time to a voter
// with fewer can stop short of that, so it follows augmenting paths over several shards.
func (p *planner) balanceLeaders() {
	b := leaderBalancer{p, make([]cluster.NodeID, len(p.m.Shards))}
	for group, placement := range p.m.IterateShards {
		b.leaders[group] = placement.Nodes[0]
	}
	compareLeaderCounts := func(a, b *nodeLoad) int { return cmp.Compare(a.leaderCount, b.leaderCount) }
	for sources := slices.Clone(p.eligible); len(sources) > 0; {
		source := slices.MaxFunc(sources, compareLeaderCounts)
		if source.leaderCount-slices.MinFunc(p.eligible, compareLeaderCounts).leaderCount < 2 {
			break
		}
		if visited, isShifted := b.shiftLeader(source); !isShifted {
			// No path leaves the visited nodes, so none of them can transfer a leadership either.
			sources = slices.DeleteFunc(sources, func(node *nodeLoad) bool { return visited[node] != nil })
		}
	}
	for group, placement := range p.m.IterateShards {
		if slot := slices.Index(placement.Nodes, b.leaders[group]); slot > 0 {
			voters := slices.Clone(placement.Nodes)
			voters[0], voters[slot] = voters[slot], voters[0]
			p.addMove(group, voters, cluster.MoveNone)
		}
	}
}

// leaderStep says that a node can receive the leadership of group from the node before it on a path.
type leaderStep struct {
	from  *nodeLoad
	group cluster.GroupID
}

// shiftLeader searches breadth first for a node that leads at least two shards fewer than source,
// and passes one leadership along each step of the path to it.
func (b leaderBalancer) shiftLeader(source *nodeLoad) (visited map[*nodeLoad]*leaderStep, isShifted bool) {
	visited = map[*nodeLoad]*leaderStep{source: {}}
	for queue := []*nodeLoad{source}; len(queue) > 0; queue = queue[1:] {
		for _, group := range queue[0].groups {
			if b.leaders[group] != queue[0].ID {
				continue
			}
			for _, id := range b.m.Shards[group].Nodes {
				node := b.nodes[id]
				if visited[node] != nil || !node.isEligible() {
					continue
				}
				visited[node] = &leaderStep{queue[0], group}
				if node.leaderCount < source.leaderCount-1 {
					source.leaderCount--
					node.leaderCount++
					for ; node != source; node = visited[node].from {
						b.leaders[visited[node].group] = node.ID
					}
					return visited, true
				}
				queue = append(queue, node)
			}
		}
	}
	return visited, false
}
