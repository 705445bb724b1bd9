package scenarios

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// loseSplits splits onlyShard twice, calls afterSplits, and kills the shard's voters but survivor. That one starts again
// with its current bodies and its metadata from before the splits.
func (f *fixture) loseSplits(afterSplits func(survivor *machine)) (survivor *machine) {
	requireAdminCall(f.t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{IsRebalancePaused: new(true)})
	f.putObjects(f.GetMachine(0), 2*splitKeyCount)
	f.requireHealed()
	leader, follower, survivor := f.getShardMachines()
	image := survivor.CaptureImage()
	image.Bodies = nil
	f.splitShard(onlyShard)
	f.splitShard(onlyShard)
	afterSplits(survivor)
	leader.Kill()
	follower.Kill()
	survivor.RestoreImage(image)
	f.startMachines(survivor)
	return survivor
}

func TestLostChunkOfOneChildKeepsNoSiblingFromItsRows(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		var deletedKey string
		survivor := f.loseSplits(func(*machine) {
			for index := 0; deletedKey == ""; index++ {
				request := adminapi.LocateRequest{Bucket: bucketName, Key: formatKey(index)}
				if requireAdminCall(t, f.GetMachine(0), adminapi.LocateObject, request).Shard.Group == firstChild.String() {
					deletedKey = request.Key
				}
			}
			f.deleteObject(f.GetMachine(0), deletedKey)
			time.Sleep(15 * time.Minute)
		})
		// The old index names the punched body, which would count until it is read.
		for _, id := range f.listBodies(survivor) {
			_ = survivor.GetNode().Bodies.Verify(t.Context(), onlySpace, id)
		}
		f.recoverLostMajority(survivor)
		time.Sleep(time.Minute)
		require.True(t, f.GetMap().Shards[firstChild].IsUnfinishedChild())
		delete(f.objects, deletedKey)
		f.requireObjects(survivor)
		require.Len(t, f.listKeysFrom(""), len(f.objects)+1)

		requireAdminCall(t, survivor, adminapi.WriteOff, adminapi.WriteOffRequest{Bucket: bucketName, Key: deletedKey})
		f.waitForSplits()
		f.requireObjects(survivor)
	})
}

// A node without a replica of the child deletes the bodies in its space once a voter is complete.
func TestRecreatedChildIsNotCompleteBeforeItHasItsRows(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		survivor := f.loseSplits(func(survivor *machine) {
			// Repair stores each body in the space of its child, as compaction does.
			f.wipeBodies(survivor)
			require.NoError(t, f.WaitHealed(healTimeout))
		})
		// No child answers its parent until the nodes restart.
		running := f.ListRunningMachines()
		for _, m := range running {
			method := peer.Method[peer.Empty, peer.Empty]{Name: "split.child", Class: transport.ClassBody}
			method.Handle(m.GetNode().Endpoint, func(context.Context, cluster.NodeID, *peer.Empty) (*peer.Empty, error) {
				return nil, errors.ErrUnsupported
			})
		}
		f.recoverLostMajority(survivor)
		time.Sleep(3 * time.Minute)
		for _, child := range f.GetMap().Shards[onlyShard].Children {
			for _, node := range f.GetMap().Shards[child].Nodes {
				assert.False(t, replica.IsCompleteVoter(t.Context(), survivor.GetNode().Endpoint, node, child))
			}
		}
		assert.Equal(t, 2, requireAdminCall(t, survivor, adminapi.GetStatus, adminapi.Empty{}).ShardCounts[adminapi.HealthUnavailable])
		for _, m := range running {
			m.Kill()
		}
		f.startMachines(running...)
		f.waitForSplits()
		require.NoError(t, f.WaitHealed(healTimeout))
		f.requireObjects(survivor)
	})
}
