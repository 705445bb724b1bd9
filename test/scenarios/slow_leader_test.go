package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestSlowLeaderIsReplacedWhileMostNodesAreSlow(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *machine) (undo func()){
		"link": (*fixture).slowDownLink,
		"disk": func(_ *fixture, m *machine) func() {
			return slowDownVolumes(m, 150*time.Millisecond, simcluster.VolumeRuntime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
				var shard cluster.GroupID
				for f.waitForLeader(shard) != slowNode {
					shard++
				}
				followers := excludeMachines(f.listVoters(shard), slowNode)
				for _, m := range excludeMachines(others, followers...) {
					defer injectFault(f, m)()
				}
				undo := injectFault(f, slowNode)
				defer undo()
				f.runLoad(followers, 10*time.Second)
				leader := f.waitForLeader(shard)
				require.NotEqual(t, slowNode.Name, leader.Name)
				term := leader.GetNode().Host.GetGroup(shard).GetStatus().Term
				f.runLoad(followers, 15*time.Second)
				require.Equal(t, term, leader.GetNode().Host.GetGroup(shard).GetStatus().Term, "the leadership must not return")

				undo()
				f.waitUntil("the preferred leader leads again", time.Minute, func() bool { return f.waitForLeader(shard) == slowNode })
			})
		})
	}
}
