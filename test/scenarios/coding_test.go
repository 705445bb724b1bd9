package scenarios

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestCodedObjectsSurviveFourWipedNodes(t *testing.T) {
	runCodingScenario(t, simcluster.Config{NodeCount: 12}, 6, "", func(t *testing.T, f *fixture) {
		f.putCodedObjects(12, objectSize)
		require.Equal(t, "8+4", f.listStripes()[0].Code.String())
		f.requireObjects(f.GetMachine(1))
		require.Zero(t, f.sumMetric("kavrel_coding_degraded_reads_total"))
		f.wipeBodies(f.listHolders()[2:6]...)
		f.requireStripesHealed()
		require.Equal(t, f.countExpectedFragments(), f.countFragments())
	})
}

func TestDegradedReadDecodesAbsentHolders(t *testing.T) {
	runSmallCodingScenario(t, 8, func(t *testing.T, f *fixture) {
		f.putCodedObjects(6, objectSize)
		absent := excludeMachines(f.listHolders(), f.listVoters(onlyShard)...)[:2]
		for _, m := range absent {
			m.Kill()
		}
		f.requireObjects(f.ListRunningMachines()[0])
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("shards_at_risk")))
		f.requireNotHealed(f.ListRunningMachines()[0], 10*time.Second)
		// Other nodes take the slots after replace-after.
		f.requireStripesHealed()
		f.startMachines(absent...)
		f.waitUntilNoGarbage()
		f.requireStripesHealed()
	})
}

func TestDeletesFreeFragments(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putCodedObjects(36, 8<<10)
		require.Equal(t, 60, f.countFragments())
		for index := 0; index < 36; index += 2 {
			f.deleteObject(f.GetMachine(0), formatKey(index))
		}
		f.waitUntil("the live members are coded again", codingTimeout, func() bool { return f.countFragments() <= 32 })
		f.requireStripesHealed()
		for index := 1; index < 36; index += 2 {
			f.deleteObject(f.GetMachine(0), formatKey(index))
		}
		f.waitUntil("no fragment and no holder remains", codingTimeout, func() bool {
			return f.countFragments() == 0 && len(f.GetMap().Shards[onlyShard].HolderSets) == 0
		})
	})
}

func TestDrainMovesFragments(t *testing.T) {
	runSmallCodingScenario(t, 6, func(t *testing.T, f *fixture) {
		f.putCodedObjects(6, objectSize)
		drained := f.listHolders()[0]
		requireAdminCall(t, f.GetMachine(0), adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		f.waitUntil("the node is safe to remove", healTimeout, func() bool {
			return requireAdminCall(t, f.GetMachine(0), adminapi.GetDrainProgress, adminapi.NodeRequest{Node: drained.Name}).IsSafeToRemove
		})
		require.False(t, slices.Contains(f.listHolders(), drained))
		f.requireStripesHealed()
		f.waitUntil("the node has no fragment", time.Minute, func() bool { return len(f.listFragments(drained)) == 0 })
		_, err := simcluster.CallAdmin(t.Context(), f.GetMachine(0), adminapi.SetDraining, &adminapi.NodeFlagRequest{Node: f.listHolders()[1].Name, IsSet: true})
		require.ErrorContains(t, err, "needs 5 storage nodes")
	})
}

func TestSmallClusterKeepsCopiesUntilItHasGrown(t *testing.T) {
	runSmallCodingScenario(t, 4, func(t *testing.T, f *fixture) {
		f.putCodedObject("key", objectSize)
		time.Sleep(5 * time.Minute)
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("coding_waits")))
		f.requireHealed()
		require.Empty(t, f.listStripes())
		f.startMachines(f.AddMachine())
		f.waitUntilCoded()
		f.requireStripesHealed()
	})
}

func TestLostStripeIsReportedAndWrittenOff(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putCodedObjects(3, 8<<10)
		holders, m := f.listHolders(), f.GetMachine(0)
		f.wipeBodies(holders[0], holders[3], holders[4])
		require.NoError(t, f.WaitForStatus(healTimeout, hasProblem("chunks_lost")))
		require.Error(t, f.Verify(t.Context()))
		lost := requireAdminCall(t, m, adminapi.ListDamage, adminapi.DamageRequest{Limit: 10}).Chunks
		require.Len(t, lost, 1)
		f.requireStatus(http.StatusServiceUnavailable, m, http.MethodGet, lost[0].Key, nil)
		location := requireAdminCall(t, m, adminapi.LocateObject, adminapi.LocateRequest{Bucket: bucketName, Key: lost[0].Key})
		require.False(t, location.Chunks[0].Stripe.IsReadable)
		for key := range f.objects {
			_, err := simcluster.CallAdmin(t.Context(), m, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: key})
			require.Equal(t, key == lost[0].Key, err == nil, "write-off of %q: %v", key, err)
		}
		f.objects[lost[0].Key] = nil
		f.requireStripesHealed()
		f.waitUntilNoGarbage()
	})
}

func TestStopCheckCountsHolders(t *testing.T) {
	runSmallCodingScenario(t, 8, func(t *testing.T, f *fixture) {
		f.putCodedObjects(3, objectSize)
		require.NoError(t, f.WaitHealed(healTimeout))
		holders := excludeMachines(f.listHolders(), f.listVoters(onlyShard)...)
		checkStop := func(names ...string) *adminapi.StopResult {
			return requireAdminCall(t, f.GetMachine(0), adminapi.CheckStop, adminapi.StopRequest{Nodes: names})
		}
		require.True(t, checkStop(holders[0].Name).IsSafe)
		blocking := checkStop(holders[0].Name, holders[1].Name).BlockingGroups
		require.NotEmpty(t, blocking)
		require.Contains(t, blocking[len(blocking)-1].Reason, "3 complete holders of code 3+2 would remain")
	})
}

// The stripe mixes a sealed body with bodies of format 1, whose ranges have no block table.
func TestBodiesOfFormat1AreCodedByALifecycleRule(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		voters := f.listVoters(onlyShard)
		f.putObject(voters[0], "sealed", 7<<10)
		for index, key := range []string{"first", "second"} {
			f.objects[key] = makeBody(7<<10 + index)
			require.NoError(t, f.commitCommand(voters[0], f.storeBody(key, f.objects[key], voters...)))
		}
		f.configureBucket(voters[0], "lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>"+
			"<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition></Rule></LifecycleConfiguration>")
		f.waitUntilCoded()
		stripes := f.listStripes()
		require.Len(t, stripes, 1)
		require.False(t, stripes[0].IsCiphertext)
		absent := f.listHolders()[:2]
		for _, m := range absent {
			m.Kill()
			m.WipeBodies()
			f.requireObjects(f.ListRunningMachines()[0])
			f.startMachines(m)
		}
		require.NotZero(t, f.sumMetric("kavrel_coding_degraded_reads_total"))
		f.requireStripesHealed()
	})
}

func TestStripesOfACodeThatNoLongerFitsAreConverted(t *testing.T) {
	runCodingScenario(t, simcluster.Config{NodeCount: 10}, 100, "", func(t *testing.T, f *fixture) {
		f.putCodedObjects(12, objectSize)
		require.Equal(t, "6+4", f.listStripes()[0].Code.String())
		removed := excludeMachines(f.listHolders(), f.listVoters(onlyShard)...)[0]
		removed.Kill()
		f.waitUntil("the node is removed", healTimeout, func() bool {
			_, err := simcluster.CallAdmin(t.Context(), f.ListRunningMachines()[0], adminapi.RemoveNode, &adminapi.RemoveRequest{Node: removed.Name})
			return err == nil
		})
		f.requireStripesHealed()
		for _, stripe := range f.listStripes() {
			require.Equal(t, "5+4", stripe.Code.String())
		}
		f.waitUntilNoGarbage()
	})
}
