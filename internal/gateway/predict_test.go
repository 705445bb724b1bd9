package gateway

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

func (c *fakeCluster) advanceAllEpochs(count int) {
	c.modify(func() {
		for index := range count * len(c.shards) {
			id := cluster.GroupID(index % len(c.shards))
			c.apply(id, &object.Command{AdvanceEpoch: &object.AdvanceEpoch{From: c.shards[id].machine.GetState().Epoch}})
		}
	})
}

func TestUnusedAndStaleShardsNeedNoRouteRequest(t *testing.T) {
	runCluster(t, 8, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.advanceAllEpochs(100)
		for index := range 30 {
			require.NoError(t, c.putObject(fmt.Sprint("key", index), []byte("x")))
			time.Sleep(10 * time.Minute)
			c.advanceAllEpochs(10)
		}
		require.Equal(t, 1, c.getCallCount(shardrpc.GetRoute.Name))
		require.Equal(t, 3*30, c.getCallCount(shardrpc.StoreBody.Name))
		require.Equal(t, 30, c.getCallCount(shardrpc.Propose.Name))
	})
}

func TestWronglyPredictedEpochIsCorrectedBeforeTheProposal(t *testing.T) {
	for name, epochCount := range map[string]int{"future": 0, "closed": 30} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
				require.NoError(t, c.putObject("first", []byte("x")))
				time.Sleep(10 * time.Minute)
				c.advanceAllEpochs(epochCount)
				require.NoError(t, c.putObject("second", []byte("x")))
				synctest.Wait()
				require.Equal(t, 2, c.getCallCount(shardrpc.Propose.Name))
				for _, voter := range c.shards[0].membership.Voters {
					require.Len(t, c.nodes[voter.Node()].bodies, 2)
				}
			})
		})
	}
}

func TestRequestOnAStaleRouteTakesEffectOnceDespiteALostResponse(t *testing.T) {
	for epochCount := range 20 {
		runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
			c.bucket = &cluster.Bucket{ID: 8, Versioning: cluster.VersioningEnabled}
			require.NoError(t, c.putObject("key", []byte("x")))
			time.Sleep(10 * time.Minute)
			c.advanceAllEpochs(epochCount)
			var firstProposal object.Command
			c.modify(func() {
				c.afterApply = func(command *object.Command) error {
					firstProposal, c.afterApply = *command, nil
					return errors.New("leadership lost")
				}
			})
			err := getResultError(c.gateway.Mutate(t.Context(), c.bucket, &object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: "key"}}}}))
			for range 20 {
				c.modify(func() { c.apply(0, &firstProposal) })
				c.advanceAllEpochs(1)
			}
			require.NoError(t, err, "%d epochs", epochCount)
			require.Equal(t, 2, c.getVersionCount(), "%d epochs", epochCount)
		})
	}
}

func TestPredictedTargetsAreCorrectedByTheReplicas(t *testing.T) {
	for _, isMapCurrent := range []bool{false, true} {
		runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
			require.NoError(t, c.putObject("first", []byte("x")))
			synctest.Wait()
			voters := []cluster.ReplicaID{cluster.NewReplicaID(1, 1), cluster.NewReplicaID(2, 1), cluster.NewReplicaID(4, 2)}
			c.modify(func() {
				c.shards[0].membership = cluster.Membership{Generation: 5, PlacementVersion: 1, Voters: voters}
			})
			if isMapCurrent {
				*c.gateway.GetMap().Shards[0] = cluster.Placement{Version: 1, Nodes: []cluster.NodeID{1, 2, 4}}
			} else {
				time.Sleep(shardclient.MaxRouteAge)
			}
			require.NoError(t, c.putObject("second", []byte("x")))
			synctest.Wait()
			require.Len(t, c.nodes[4].bodies, 1)
			require.Equal(t, 1, c.getCallCount(shardrpc.GetRoute.Name))
			require.Equal(t, 2, c.getCallCount(shardrpc.Propose.Name))
		})
	}
}

func TestNewLeaderCostsNoRouteRequest(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		require.NoError(t, c.putObject("key", []byte("x")))
		countQueries := func(leader cluster.NodeID) int {
			c.modify(func() { c.shards[0].leader, c.callCounts = leader, map[string]int{} })
			_, err := c.gateway.Query(t.Context(), c.bucket, &object.Query{Bucket: c.bucket.ID, Key: "key", Get: &object.GetQuery{}})
			require.NoError(t, err)
			require.Zero(t, c.getCallCount(shardrpc.GetRoute.Name))
			return c.getCallCount(shardrpc.Query.Name)
		}
		require.Equal(t, 2, countQueries(2), "the refusal names the leader")
		require.Equal(t, 2, countQueries(1))

		m := *c.Maps.GetMap()
		m.Nodes = maps.Clone(m.Nodes)
		m.Nodes[1] = &cluster.Node{ID: 1, State: cluster.NodeGone}
		m.Shards = []*cluster.Placement{m.Shards[0].Retarget([]cluster.NodeID{3, 2, 4}, cluster.MoveRebuild)}
		c.Maps.SetMap(&m)
		require.Equal(t, 1, countQueries(3), "the map names the leader")
	})
}

// movePositions makes shard 1, whose replicas have the same IDs as those of shard 0, serve the positions of every test key.
func (c *fakeCluster) movePositions() {
	m := *c.Maps.GetMap()
	m.Shards = []*cluster.Placement{m.Shards[0], {Nodes: m.Shards[1].Nodes, StartPosition: 1}}
	c.Maps.SetMap(&m)
}

func TestRequestFollowsItsPositionToAnotherShard(t *testing.T) {
	for name, prepare := range map[string]func(*fakeCluster){
		"during the copies":   func(c *fakeCluster) { c.setDelay(shardrpc.StoreBody.Name, 2*time.Second, 1, 2, 3) },
		"during the proposal": func(c *fakeCluster) { c.modify(func() { c.shards[0].leader = 0 }) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, testChunkSize, func(t *testing.T, c *fakeCluster) {
				key := "key"
				for c.Maps.GetMap().LocateKey(c.bucket, key) != 0 {
					key += "x"
				}
				prepare(c)
				time.AfterFunc(time.Second, c.movePositions)
				require.NoError(t, c.putObject(key, []byte("value")))
				c.requireObject(key, []byte("value"))
				// The last copy continues after the acknowledgement.
				synctest.Wait()
				require.Equal(t, 2*3, c.getCallCount(shardrpc.StoreBody.Name), "the receipts of shard 0 do not count in shard 1")
			})
		})
	}
}
