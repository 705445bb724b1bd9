package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// captureShard returns a function that leaves only survivor with a state of the shard, which is the present one.
func (f *fixture) captureShard() (survivor *machine, rollBack func()) {
	require.NoError(f.t, f.WaitHealed(healTimeout))
	_, survivor, _ = f.getShardMachines()
	others, image := excludeMachines(f.listVoters(onlyShard), survivor), survivor.CaptureImage()
	return survivor, func() {
		for _, m := range others {
			m.WipeMetadata()
		}
		survivor.RestoreImage(simcluster.Disks{Metadata: image.Metadata})
	}
}

// recoverWithFullDisks requires that no object is written off while no node can store what it has decoded, and then heals.
func (f *fixture) recoverWithFullDisks(survivor *machine) {
	f.startMachines(excludeMachines(f.ListMachines(), f.ListRunningMachines()...)...)
	time.Sleep(10 * time.Second)
	for _, m := range f.ListMachines() {
		failBodyOperations(m, disk.ErrNoSpace, disktest.OpWrite)
	}
	f.recoverLostMajority(survivor)
	time.Sleep(time.Minute)
	for key, body := range f.objects {
		if body != nil {
			_, err := simcluster.CallAdmin(f.t.Context(), survivor, adminapi.WriteOff, &adminapi.WriteOffRequest{Bucket: bucketName, Key: key, IsDryRun: true})
			require.Error(f.t, err, "write-off of %q", key)
		}
	}
	for _, m := range f.ListMachines() {
		m.SetInjector(nil)
	}
	// The survivor's old index still names the copies that it has released.
	_ = f.Verify(f.t.Context())
	f.requireStripesHealed()
}

// destroyTwoFragments wipes the holder of a member of stripe, and that of the next slot that is not empty.
func destroyTwoFragments(stripe *object.Stripe, holders []*machine) {
	first := slices.IndexFunc(stripe.Fragments, object.Fragment.IsLive)
	second := first + 1 + slices.IndexFunc(stripe.Fragments[first+1:], func(fragment object.Fragment) bool { return fragment.Size > 0 })
	for _, slot := range []int{first, second} {
		holders[slot].Kill()
		holders[slot].WipeBodies()
	}
}

func TestRecoveryDecodesAForgottenStripe(t *testing.T) {
	for memberCount := 1; memberCount <= 3; memberCount++ {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			runSmallCodingScenario(t, 7, func(t *testing.T, f *fixture) {
				for index := range memberCount {
					f.putCodedObject(formatKey(index), (2+2*index)<<10)
				}
				survivor, rollBack := f.captureShard()
				require.Empty(t, f.listStripes())
				f.waitUntilCoded()
				stripe, holders := f.listStripes()[0], f.listHolders()
				rollBack()
				destroyTwoFragments(stripe, holders)
				f.recoverWithFullDisks(survivor)
			})
		})
	}
}

func TestRecoveryDecodesTheForgottenStripeOfAMovedMember(t *testing.T) {
	checkRecoveryOfMovedMembers(t, destroyTwoFragments)
}

// Without parity nothing can be decoded, so each member is found by the hash of its data fragment.
func TestRecoveryFindsMovedMembersWithoutParity(t *testing.T) {
	checkRecoveryOfMovedMembers(t, func(stripe *object.Stripe, holders []*machine) {
		for _, holder := range holders[stripe.Code.GetDataCount():] {
			holder.Kill()
			holder.WipeBodies()
		}
	})
}

// checkRecoveryOfMovedMembers returns a shard to before the recoding of its stripes, and lets damage hit the new one.
func checkRecoveryOfMovedMembers(t *testing.T, damage func(stripe *object.Stripe, holders []*machine)) {
	runSmallCodingScenario(t, 7, func(t *testing.T, f *fixture) {
		f.putCodedObjects(9, 8<<10)
		for _, stripe := range f.listStripes() {
			for _, fragment := range stripe.Fragments[1:3] {
				f.deleteObject(f.GetMachine(0), f.getMemberKey(fragment.Member))
			}
		}
		survivor, rollBack := f.captureShard()
		require.Len(t, f.listStripes(), 3)
		f.waitUntil("one stripe remains", codingTimeout, func() bool { return len(f.listStripes()) == 1 && f.countFragments() == 5 })
		stripe, holders := f.listStripes()[0], f.listHolders()
		rollBack()
		damage(stripe, holders)
		f.recoverWithFullDisks(survivor)
	})
}

// The child takes the rows of its recovered parent, which lack the stripes that the child has committed.
func TestRefilledChildDecodesItsForgottenStripes(t *testing.T) {
	runSmallCodingScenario(t, 7, func(t *testing.T, f *fixture) {
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		f.putObjects(f.GetMachine(0), splitKeyCount)
		survivor, rollBack := f.captureShard()
		f.splitShard(onlyShard)
		f.configureBucket(survivor, "lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>"+
			"<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition></Rule></LifecycleConfiguration>")
		f.waitUntil("the child has coded every chunk", codingTimeout, func() bool { return f.readShardState(survivor, firstChild).ChunkCount == 0 })
		f.requireStatus(http.StatusNoContent, survivor, http.MethodDelete, "?lifecycle", nil)
		f.requireHealed()
		firstHolder := f.findMachine(cluster.NewReplicaID(f.GetMap().Shards[firstChild].HolderSets[0].Slots[0].Holder, 1))
		voters := f.listVoters(onlyShard)
		rollBack()
		for _, m := range append(voters, firstHolder) {
			m.Kill()
		}
		firstHolder.WipeBodies()
		f.startMachines(excludeMachines(f.ListMachines(), f.ListRunningMachines()...)...)
		time.Sleep(10 * time.Second)
		f.recoverLostMajority(survivor)
		time.Sleep(time.Minute)
		// The survivor's old index still names the copies that it has released.
		_ = f.Verify(t.Context())
		f.requireSplitCluster()
	})
}

// A recovered map can lack the holders of a shard that has kept its stripes. The next holders are other nodes.
func TestStripesOutlastTheHoldersInTheMap(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putCodedObjects(6, 8<<10)
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
		f.startMachines(f.AddMachine(), f.AddMachine(), f.AddMachine())
		time.Sleep(closedEpochsDuration)
		require.NoError(t, f.GetMachine(0).GetNode().Control.RemoveHolderSet(t.Context(), onlyShard, f.GetMap().Shards[onlyShard].HolderSets[0]))
		f.requireObjects(f.ListMachines()...)
		f.requireStripesHealed()
		f.waitUntilNoGarbage()
		f.requireStripesHealed()
	})
}

func TestPurgeFreesTheFragmentsOfALostBucket(t *testing.T) {
	runCodingScenario(t, simcluster.Config{}, 3, "", func(t *testing.T, f *fixture) {
		f.recoverWithoutBucket(func() {
			f.newCall(http.MethodPut, "/restored?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>"+
				"<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition></Rule></LifecycleConfiguration>").requireAttempt(1, http.StatusOK)
			time.Sleep(time.Minute)
		})
		asked := f.GetMachine(0)
		requireAdminCall(t, asked, adminapi.UpdateSettings, adminapi.Settings{ErasureCode: new("2+1")})
		f.putCodedObjects(1, 8<<10)
		orphaned := *requireAdminCall(t, asked, adminapi.ListOrphanedBuckets, adminapi.Empty{})
		require.EqualValues(t, 80, orphaned[0].Usage.ObjectCount)
		require.EqualValues(t, 80, requireAdminCall(t, asked, adminapi.PurgeBucket, adminapi.PurgeRequest{ID: orphaned[0].ID}).DeletedCount)
		f.waitUntil("one stripe remains", codingTimeout, func() bool { return len(f.listStripes()) == 1 && f.countFragments() == f.countExpectedFragments() })
		f.requireStripesHealed()
	})
}
