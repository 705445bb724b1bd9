package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// replaceUnscrubbedNode returns once the other nodes have the data of former, which stays down.
func (f *fixture) replaceUnscrubbedNode(former *machine) {
	requireAdminCall(f.t, former, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0)), IsRebalancePaused: new(true)})
	former.Kill()
	time.Sleep(15 * time.Minute)
	require.NoError(f.t, f.WaitHealed(healTimeout))
}

// requireRescueFromFormerVoter rots body on every running node, and then starts former.
func (f *fixture) requireRescueFromFormerVoter(former *machine, body []byte) {
	for _, m := range f.ListRunningMachines() {
		f.rotStoredBytes(m, body)
	}
	f.startMachines(former)
	f.waitUntil("the former voter has no body", healTimeout, func() bool { return len(f.listBodies(former)) == 0 })
	f.requireObjects(former)
}

func TestFormerVoterRestoresABodyThatHasRottedUnreadOnEveryVoter(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, former, _ := f.getShardMachines()
		f.putObjects(leader, 3)
		f.requireHealed()
		f.replaceUnscrubbedNode(former)
		f.requireRescueFromFormerVoter(former, f.getSealedBody(f.objects[formatKey(0)]))
	})
}

func TestFormerVoterRestoresARottedBodyOfAChildFromTheSpaceOfItsParent(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, former, _ := f.getShardMachines()
		requireAdminCall(t, leader, adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		key := f.findChildKey("rotten")
		f.putObject(leader, key, objectSize)
		f.requireHealed()
		body := f.getSealedBody(f.objects[key])
		f.splitShard(onlyShard)
		require.NoError(t, f.WaitHealed(healTimeout))
		f.removeLinks(former, chunkstore.GetShardSpace)
		require.NoError(t, former.GetNode().Metadata.Sync())
		f.replaceUnscrubbedNode(former)
		f.requireRescueFromFormerVoter(former, body)
	})
}

// The code 3+2 cannot decode the stripe without the former holder's fragment.
func TestFormerHolderRestoresAFragmentThatHasRottedUnreadOnItsSuccessor(t *testing.T) {
	runSmallCodingScenario(t, 6, func(t *testing.T, f *fixture) {
		f.putCodedObjects(3, 8<<10)
		former, stripe := f.listHolders()[0], f.listStripes()[0]
		f.replaceUnscrubbedNode(former)
		for _, slot := range []int{0, 3, 4} {
			f.rotFragment(f.listHolders()[slot], stripe.ID.GetFragmentID(slot))
		}
		f.startMachines(former)
		f.waitUntil("the former holder has no fragment", healTimeout, func() bool { return len(f.listFragments(former)) == 0 })
		f.requireObjects(former)
	})
}
