package node

import (
	"slices"
	"sync"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// newSoleVoterCheck returns a function that reports whether the present map makes self the only voter of a group,
// or did so before a move that has not settled.
func newSoleVoterCheck(maps cluster.MapSource, self cluster.NodeID) func() bool {
	isOnlyVoter := func(placement *cluster.Placement) bool {
		return slices.Equal(placement.Nodes, []cluster.NodeID{self}) || slices.Equal(placement.SourceNodes, []cluster.NodeID{self})
	}
	var mutex sync.Mutex
	var checkedMap *cluster.Map
	var result bool
	return func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		if m := maps.GetMap(); m != checkedMap {
			checkedMap, result = m, isOnlyVoter(m.GetPlacement(cluster.ControlGroup)) || slices.ContainsFunc(m.Shards, isOnlyVoter)
		}
		return result
	}
}
