package scenarios

import (
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestVoterThatCrashedAsADrainStartedNeedsOnlyAMajority(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		controlLeader := f.waitForLeader(cluster.ControlGroup)
		absent, crashed, drained := f.getShardMachines()
		if crashed == controlLeader {
			crashed, drained = drained, crashed
		}
		target := excludeMachines(f.ListMachines(), absent, crashed, drained)[0]
		f.putObjects(absent, 2)
		crashed.Kill()
		requireAdminCall(t, controlLeader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		f.waitUntil("the target has a replica", time.Minute, func() bool { return target.GetNode().Host.GetGroup(onlyShard) != nil })
		time.Sleep(10 * time.Second)
		absent.Kill()
		f.startMachines(crashed)
		f.waitForLeader(onlyShard)
		f.requireObjects(target)
		f.startMachines(absent)
		f.requireHealed()
	})
}
