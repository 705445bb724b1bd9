package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) removeStoppedNode(m *machine) {
	f.waitUntil("the node is removed", healTimeout, func() bool {
		_, err := simcluster.CallAdmin(f.t.Context(), f.ListRunningMachines()[0], adminapi.RemoveNode, &adminapi.RemoveRequest{Node: m.Name})
		return err == nil
	})
}

func TestHoldersOfManyNewStripesAreComplete(t *testing.T) {
	const chunkSize, stripeCount = 4096, 2*fragments.ListPageSize + 4
	runCodingScenario(t, simcluster.Config{NodeCount: 3, ChunkSize: chunkSize}, 3, "2+1", func(t *testing.T, f *fixture) {
		f.putCodedObjects(10, 2*stripeCount/10*chunkSize)
		require.Len(t, f.listStripes(), stripeCount)
		require.NoError(t, f.WaitHealed(10*time.Second))
		// Three pages now take longer than a report may. The holders need only one once they have seen every stripe.
		time.Sleep(30 * time.Second)
		f.Network.SetConditions(transporttest.Conditions{Delay: 110 * time.Millisecond})
		require.NoError(t, f.WaitHealed(10*time.Second))
		f.Network.SetConditions(transporttest.Conditions{})

		// A stripe that the worker has not seen lacks a fragment, beyond the first page.
		m, oldStripes := f.listHolders()[0], f.listStripes()
		stripes := oldStripes
		f.waitUntil("the worker has not seen the latest stripe", codingTimeout, func() bool {
			expectedCount := len(stripes) + 8
			f.putCodedObject(formatKey(expectedCount), 16*chunkSize)
			f.waitUntil("the object is coded", time.Minute, func() bool { stripes = f.listStripes(); return len(stripes) == expectedCount })
			cursor, err := m.GetNode().Repair.GetStore().GetFragments(onlyShard).ReadCursor()
			require.NoError(t, err)
			return cursor.CommitCount < uint64(expectedCount)
		})
		slices.Reverse(stripes)
		stripe := stripes[slices.IndexFunc(stripes, func(stripe *object.Stripe) bool {
			return !slices.ContainsFunc(oldStripes, func(old *object.Stripe) bool { return old.ID == stripe.ID })
		})]
		require.NoError(t, m.GetNode().Bodies.DeleteNow(t.Context(), chunkstore.GetFragmentSpace(onlyShard), stripe.ID.GetFragmentID(0)))
		// The report begins with the first page, as after the removal of one of its stripes.
		local := m.GetNode().Repair.GetStore().GetFragments(onlyShard)
		cursor, err := local.ReadCursor()
		require.NoError(t, err)
		cursor.Seen = nil
		require.NoError(t, local.WriteCursor(cursor))
		require.False(t, m.GetNode().Holder.BuildReports(t.Context())[0].IsComplete)
	})
}

func TestHolderOfANewChildIsCompleteBeforeItsFirstPass(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		f.putStripeOfChild()
		n := excludeMachines(f.listHolders(), f.listVoters(onlyShard)...)[0].GetNode()
		f.Network.SetConditions(transporttest.Conditions{Delay: 10 * time.Millisecond})
		f.requestSplit(onlyShard)
		for deadline := time.Now().Add(time.Minute); len(n.Control.GetMap().Shards) == 1 || !n.Control.GetMap().Shards[firstChild].IsServing(); {
			require.True(t, time.Now().Before(deadline), "the child does not serve")
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Millisecond)
		require.True(t, slices.ContainsFunc(n.Holder.BuildReports(t.Context()), func(report holder.SlotReport) bool {
			return report.Shard == firstChild && report.IsComplete
		}))
	})
}

func TestSplitEndsWithoutARemovedHolderThatNoNodeCanReplace(t *testing.T) {
	runCodingScenario(t, simcluster.Config{NodeCount: 9}, 100, "", func(t *testing.T, f *fixture) {
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		f.putStripeOfChild()
		removed := excludeMachines(f.listHolders(), slices.Concat(f.listVoters(onlyShard), f.listVoters(cluster.ControlGroup))...)[0]
		removed.Kill()
		f.requestSplit(onlyShard)
		time.Sleep(time.Minute)
		require.Equal(t, cluster.SplitInheriting, f.GetMap().Shards[firstChild].GetSplitPhase())
		f.removeStoppedNode(removed)
		f.requireSplitCluster()
	})
}

func TestRebuildOfASlotGetsAnotherTargetAfterACrash(t *testing.T) {
	runSmallCodingScenario(t, 7, func(t *testing.T, f *fixture) {
		settings := adminapi.Settings{IsRebalancePaused: new(true), ReplaceAfterMillis: new(time.Hour.Milliseconds())}
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, settings)
		f.putCodedObjects(3, objectSize)
		holders, voters := f.listHolders(), f.listVoters(onlyShard)
		removed, spares := excludeMachines(holders, voters...)[0], excludeMachines(f.ListMachines(), holders...)
		getSlot := func() cluster.HolderSlot {
			return f.GetMap().Shards[onlyShard].HolderSets[0].Slots[slices.Index(holders, removed)]
		}
		for _, m := range spares {
			failBodyOperations(m, disk.ErrNoSpace, disktest.OpWrite)
		}
		removed.Kill()
		f.removeStoppedNode(removed)
		f.waitUntil("the rebuild has a target", time.Minute, func() bool { return getSlot().Incoming != 0 })
		// The control group replaces the removed node meanwhile, if that was a voter.
		time.Sleep(20 * time.Second)
		target := f.findMachine(cluster.NewReplicaID(getSlot().Incoming, 1))
		target.Kill()
		other := excludeMachines(spares, target)[0]
		other.SetInjector(nil)
		f.waitUntil("the other node holds the slot", time.Minute, func() bool { return getSlot().Holder == other.GetNode().Endpoint.Node() })
		f.startMachines(target)
		f.requireStripesHealed()
	})
}

func TestDrainConvertsStripesThatNeedTheNode(t *testing.T) {
	runCodingScenario(t, simcluster.Config{NodeCount: 8}, 100, "", func(t *testing.T, f *fixture) {
		f.putCodedObjects(4, objectSize)
		drained := f.GetMachine(7)
		f.startMachines(f.AddMachine())
		time.Sleep(10 * time.Second)
		f.putCodedObject("new", objectSize)
		f.waitUntilCoded()
		require.True(t, slices.ContainsFunc(f.listStripes(), func(stripe *object.Stripe) bool { return stripe.Code.String() == "5+4" }))
		requireAdminCall(t, f.GetMachine(0), adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		f.waitUntil("the node is safe to remove", codingTimeout, func() bool {
			return requireAdminCall(t, f.GetMachine(0), adminapi.GetDrainProgress, adminapi.NodeRequest{Node: drained.Name}).IsSafeToRemove
		})
		require.NotContains(t, f.listHolders(), drained)
		for _, stripe := range f.listStripes() {
			require.Equal(t, "4+4", stripe.Code.String())
		}
		drained.Kill()
		f.removeStoppedNode(drained)
		f.requireStripesHealed()
	})
}
