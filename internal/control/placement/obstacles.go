package placement

import (
	"maps"
	"math"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Obstacle says why a node takes no replica of a group. It follows the node's name in a sentence.
type Obstacle string

// The values of Obstacle, in the order in which they are checked.
const (
	ObstacleZone        Obstacle = "in the zone of another voter"
	ObstacleDown        Obstacle = "down"
	ObstacleMaintenance Obstacle = "in maintenance"
	ObstacleDraining    Obstacle = "draining"
	ObstacleMetadata    Obstacle = "short of metadata space"
	ObstacleLinks       Obstacle = "cut off from the other voters"
	ObstacleSpace       Obstacle = "short of space for bodies"
)

// Explainer tells why Plan starts no move.
type Explainer struct{ planner *planner }

// NewExplainer takes the arguments of Plan.
func NewExplainer(m *cluster.Map, options Options) Explainer {
	return Explainer{newPlanner(m, options, math.MaxInt)}
}

// IsRebuildRunning reports whether planned moves wait for a rebuild.
func (e Explainer) IsRebuildRunning() bool { return e.planner.isRebuildRunning() }

// FindObstacles returns why each other storage node cannot replace voter, which is lost or draining, in group.
// It returns nil and true if one can.
func (e Explainer) FindObstacles(group cluster.GroupID, voter cluster.NodeID) (nodes map[Obstacle][]cluster.NodeID, hasTarget bool) {
	p, voters := e.planner, e.planner.m.GetPlacement(group).Nodes
	peers, isRebuild := subtract(voters, []cluster.NodeID{voter}), p.nodes[voter].isLost()
	if isRebuild {
		if peers = filter(peers, func(id cluster.NodeID) bool { return !p.nodes[id].isLost() }); p.chooseRebuildTarget(group, peers) != nil {
			return nil, true
		}
	}
	nodes = map[Obstacle][]cluster.NodeID{}
	for _, id := range subtract(slices.Sorted(maps.Keys(p.nodes)), voters) {
		obstacle := ObstacleSpace
		switch node := p.nodes[id]; {
		case node.State == cluster.NodeGone:
			continue
		case !p.canJoin(group, node, peers):
			obstacle = ObstacleZone
		case !node.isUp() || p.lacksReport(node):
			obstacle = ObstacleDown
		case node.IsInMaintenance:
			obstacle = ObstacleMaintenance
		case node.State == cluster.NodeDraining && !isRebuild:
			obstacle = ObstacleDraining
		case node.hasFullMetadata():
			obstacle = ObstacleMetadata
		case p.isIsolated(node, peers):
			obstacle = ObstacleLinks
		case !isRebuild && (group == cluster.ControlGroup || p.hasSpaceForMove(node, p.nodes[voter], p.shardBytes[group], cluster.MoveDrain)):
			return nil, true
		}
		nodes[obstacle] = append(nodes[obstacle], id)
	}
	return nodes, false
}
