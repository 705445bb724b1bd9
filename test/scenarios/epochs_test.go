package scenarios

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// runMaintenance does what the shard's leader would if its clock were wrong by offset.
func (f *fixture) runMaintenance(ctx context.Context, offset time.Duration) {
	leader := f.FindLeader(onlyShard)
	if leader == nil {
		return
	}
	n := leader.GetNode()
	commands, _, err := shard.NewPlanner(onlyShard).Plan(n.Metadata, n.Control.GetMap(), time.Now().Add(offset))
	for index := 0; index < len(commands) && err == nil; index++ {
		_, err = n.Host.GetGroup(onlyShard).Propose(ctx, codec.Marshal(commands[index]))
	}
}

func (f *fixture) getShardState() shard.State {
	state, err := shard.ReadState(f.waitForLeader(onlyShard).GetNode().Metadata, onlyShard)
	require.NoError(f.t, err)
	return state
}

// closeOpenEpochs closes every open epoch in one step, which also makes the versions removed so far due.
func (f *fixture) closeOpenEpochs() {
	for range shard.OpenEpochCount {
		command := &object.Command{UnixMilli: time.Now().UnixMilli(), AdvanceEpoch: &object.AdvanceEpoch{From: f.getShardState().Epoch}}
		_, err := f.waitForLeader(onlyShard).GetNode().Shards.ProposeCommand(f.t.Context(), shardclient.SelectShard(onlyShard), command)
		require.NoError(f.t, err)
	}
}

// storeBody performs the first half of a write, as a gateway does, and returns the command that would finish it.
func (f *fixture) storeBody(key string, content []byte, holders ...*machine) *object.Command {
	body := buffer.Copy(content)
	defer body.Release()
	stored := chunk.Stored{Reference: chunk.NewReference(chunk.NewID(f.getShardState().Epoch, uint64(time.Now().UnixNano()), rand.Uint64()), content)}
	for _, holder := range holders {
		endpoint := holder.GetNode().Endpoint
		response, _, err := shardrpc.StoreBody.CallWithBodies(f.t.Context(), endpoint, endpoint.Node(), &shardrpc.StoreRequest{Shard: onlyShard, Reference: stored.Reference}, body)
		require.NoError(f.t, err)
		stored.Receipts = append(stored.Receipts, response.Receipt)
	}
	return &object.Command{
		Bucket: object.NewBucketState(f.GetMap().Buckets[bucketName]), Key: key,
		Put: &object.Put{Content: object.Content{Chunks: []chunk.Stored{stored}}},
	}
}

func (f *fixture) commitCommand(m *machine, command *object.Command) error {
	result, err := m.GetNode().Shards.ProposeCommand(f.t.Context(), shardclient.SelectShard(onlyShard), command)
	require.NoError(f.t, err)
	return result.Error.AsError()
}

func TestUnreferencedBodyIsKeptUntilItsEpochCloses(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		f.objects["slow"], f.objects["late"] = makeBody(objectSize), nil
		slow := f.storeBody("slow", f.objects["slow"], leader, follower)
		late := f.storeBody("late", makeBody(objectSize), leader, follower)
		time.Sleep(3 * time.Minute)
		require.NoError(t, f.commitCommand(leader, slow))
		f.requireHealed()
		f.waitUntil("the orphan is deleted", healTimeout, func() bool { return len(f.listBodies(leader))+len(f.listBodies(follower)) == 2 })
		require.ErrorIs(t, f.commitCommand(leader, late), object.ErrChunkEpoch)
		f.requireHealed()
	})
}

// The isolated replica's clock says that the epoch ended long ago, but its log does not.
func TestIsolatedReplicaDeletesNoBodyHoweverLongItWaits(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, isolated, _ := f.getShardMachines()
		f.objects["key"] = makeBody(objectSize)
		command := f.storeBody("key", f.objects["key"], leader, isolated)
		f.Partition(isolated)
		require.NoError(t, f.commitCommand(leader, command))
		time.Sleep(20 * time.Minute)
		require.Len(t, f.listBodies(isolated), 1)
		f.Network.Heal()
		f.requireHealed()
	})
}

// Every node reads the bubble's clock, so the jumps enter where a leader's clock does: in planning and in commands.
func TestClockJumpsOfHoursLoseNothing(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		machines := f.ListMachines()
		firstEpoch := f.getShardState().Epoch
		ctx, stopJumps := context.WithCancel(t.Context())
		var jumps sync.WaitGroup
		defer jumps.Wait()
		defer stopJumps()
		jumps.Go(func() {
			offsets := []time.Duration{3 * time.Hour, -5 * time.Hour, 1000 * time.Hour, 0}
			for index := 0; async.Sleep(ctx, 100*time.Millisecond); index++ {
				f.runMaintenance(ctx, offsets[index%len(offsets)])
			}
		})
		for index := range 60 {
			m, key := machines[index%len(machines)], formatKey(index%7)
			f.putObject(m, key, 1+index%4*objectSize)
			if index%5 == 0 {
				f.deleteObject(m, key)
			}
			f.requireObjects(machines[(index+1)%len(machines)])
			time.Sleep(time.Duration(index%8) * 100 * time.Millisecond)
		}
		require.Greater(t, f.getShardState().Epoch, firstEpoch+100)
		// The last epoch begins far in the future, which must not stop collection.
		stopJumps()
		jumps.Wait()
		f.runMaintenance(t.Context(), 2000*time.Hour)
		for key := range f.objects {
			f.deleteObject(machines[0], key)
		}
		f.putObjects(machines[0], 1)
		for _, m := range machines {
			f.waitUntil("only the live body remains", healTimeout, func() bool { return len(f.listBodies(m)) == 1 })
		}
		f.requireHealed()
	})
}
