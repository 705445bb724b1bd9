package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func requireOneCluster(t *testing.T, c *testCluster) {
	c.waitForMaps(c.nodes, func(*cluster.Map) bool { return true })
	for _, node := range c.nodes {
		m, err := node.SyncMap(t.Context())
		require.NoError(t, err)
		require.Equal(t, c.nodes[0].GetMap().ClusterID, m.ClusterID)
	}
}

func TestInitBootstrapsEveryGroup(t *testing.T) {
	runWithNodes(t, 7, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(20 * time.Second)
		require.Nil(t, c.nodes[0].GetMap(), "empty nodes started a cluster by themselves")
		m, err := c.nodes[6].InitCluster(t.Context(), InitOptions{NodeCount: 7, ShardCount: 14})
		require.NoError(t, err)
		require.Len(t, m.Control.Nodes, 5)
		require.Equal(t, defaultChunkSize, m.ChunkSize)
		c.waitUntil("a leader of each shard", 10*time.Second, func() bool {
			leaderCount := 0
			for _, node := range c.nodes {
				for _, group := range node.services.Host.ListGroups() {
					if group.GetStatus().IsLeader {
						leaderCount++
					}
				}
			}
			return leaderCount == 14+1
		})
		_, err = c.nodes[1].InitCluster(t.Context(), InitOptions{NodeCount: 7, ShardCount: 14})
		require.ErrorIs(t, err, ErrAlreadyInitialized)
	})
}

func TestChosenShardCountStaysUntilTheNodesHaveDoubled(t *testing.T) {
	for options, expected := range map[InitOptions]struct{ shardCount, autoSplitNodeCount int }{
		{}:                               {32, 1},
		{ShardCount: 2}:                  {2, 6},
		{ShardCount: 2, AutoSplit: "on"}: {2, 1},
		{AutoSplit: "off"}:               {32, 0},
	} {
		t.Run(fmt.Sprint(options), func(t *testing.T) {
			runWithNodes(t, 3, 3, func(t *testing.T, c *testCluster) {
				_, err := c.nodes[0].InitCluster(t.Context(), InitOptions{NodeCount: 3, AutoSplit: "maybe"})
				require.ErrorIs(t, err, ErrInvalidArgument)
				options.NodeCount = 3
				m, err := c.nodes[0].InitCluster(t.Context(), options)
				require.NoError(t, err)
				require.Len(t, m.Shards, expected.shardCount)
				require.Equal(t, expected.autoSplitNodeCount, m.Settings.AutoSplitNodeCount)
			})
		})
	}
}

func TestAutoSplitIsRefusedBesideAnEarlierRelease(t *testing.T) {
	runWithNodes(t, 2, 3, func(t *testing.T, c *testCluster) {
		earlier := c.addNode(3)
		earlier.config.MaxClusterVersion = cluster.Version4
		c.start(earlier)
		_, err := c.nodes[0].InitCluster(t.Context(), InitOptions{NodeCount: 3, AutoSplit: "on"})
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, "requires cluster version 5")
		c.initialize(2)
	})
}

func TestSingleNodeNeedsNoSeed(t *testing.T) {
	runWithNodes(t, 1, 0, func(t *testing.T, c *testCluster) {
		_, err := c.nodes[0].InitCluster(t.Context(), InitOptions{NodeCount: 1, ShardCount: -1})
		require.ErrorIs(t, err, ErrInvalidArgument)
		c.initialize(2)
		second := c.addNode(1)
		c.start(second)
		c.waitForMaps(c.nodes, func(m *cluster.Map) bool { return countShards(m, second.config.Node) == 2 })
	})
}

func TestConcurrentInitsCreateOneCluster(t *testing.T) {
	runWithNodes(t, 6, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		var calls sync.WaitGroup
		results := make([]error, len(c.nodes))
		for index, node := range c.nodes {
			calls.Go(func() {
				_, results[index] = node.InitCluster(t.Context(), InitOptions{NodeCount: 3, ShardCount: 1 + index})
			})
		}
		calls.Wait()
		requireOneCluster(t, c)
		for index, err := range results {
			if 1+index != len(c.nodes[0].GetMap().Shards) {
				assert.ErrorIs(t, err, ErrAlreadyInitialized)
			}
		}
	})
}

func TestRepeatedInitAdoptsAnAcceptedMap(t *testing.T) {
	runWithNodes(t, 3, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		interrupted := &initializer{localNode: c.nodes[0].localNode, options: InitOptions{NodeCount: 3, ShardCount: 4, ChunkSize: defaultChunkSize, AutoSplit: "off"}}
		seeds, err := interrupted.inspectSeeds(t.Context())
		require.NoError(t, err)
		nodes, err := interrupted.collectNodes(seeds)
		require.NoError(t, err)
		accepted := interrupted.buildFirstMap(nodes)
		_, err = c.nodes[1].handleVote(t.Context(), 0, &voteRequest{Ballot: 5 << ballotNonceBits, Proposal: accepted})
		require.NoError(t, err)
		c.nodes[1].stop()
		c.start(c.nodes[1])
		time.Sleep(time.Second)

		c.initialize(4)
		require.Equal(t, accepted.ClusterID, c.nodes[0].GetMap().ClusterID)
		requireOneCluster(t, c)
	})
}

func TestInitWaitsForNodesAndForMostSeeds(t *testing.T) {
	runWithNodes(t, 4, 4, func(t *testing.T, c *testCluster) {
		requireTimeout := func(nodeCount int, expectedMessage string) {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			_, err := c.nodes[0].InitCluster(ctx, InitOptions{NodeCount: nodeCount, ShardCount: 4})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.ErrorContains(t, err, expectedMessage)
			require.Nil(t, c.nodes[0].GetMap())
		}
		requireTimeout(5, "4 storage nodes are waiting")
		c.network.Partition([]string{"node0", "node1"}, []string{"node2", "node3"})
		requireTimeout(2, "2 of 4 --join addresses do not answer")
	})
}

func TestInitOnAnEmptyNodeOfAClusterIsRefused(t *testing.T) {
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.nodes[1].stop()
		c.wipe(c.nodes[0])
		c.start(c.nodes[0])
		_, err := c.nodes[0].InitCluster(t.Context(), InitOptions{NodeCount: 1, ShardCount: 4})
		require.ErrorIs(t, err, ErrAlreadyInitialized)
	})
}

func TestInitRefusesDuplicateNames(t *testing.T) {
	runWithNodes(t, 2, 1, func(t *testing.T, c *testCluster) {
		duplicate := c.addNode(1)
		duplicate.config.Name = "node1"
		c.start(duplicate)
		_, err := c.nodes[0].InitCluster(t.Context(), InitOptions{NodeCount: 3, ShardCount: 4})
		require.ErrorIs(t, err, ErrDuplicateName)
	})
}

func TestInitPassesTheMapDownTheTree(t *testing.T) {
	const nodeCount = 2 * treeFanOut
	runWithNodes(t, nodeCount, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		_, err := c.nodes[0].InitCluster(t.Context(), InitOptions{NodeCount: nodeCount, ShardCount: 1})
		require.NoError(t, err)
		start := time.Now()
		c.waitForMaps(c.nodes, func(*cluster.Map) bool { return true })
		require.Less(t, time.Since(start), time.Second)
		voters, others := c.splitByControlRole()
		require.Nil(t, findInitParent(voters[0].GetMap(), voters[0].self.ID))
		require.NotNil(t, findInitParent(voters[0].GetMap(), others[0].self.ID))
	})
}

func TestInitReachesTheChildrenOfAStoppedParent(t *testing.T) {
	const nodeCount = 2 * treeFanOut
	runWithNodes(t, nodeCount, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		stopping := make(chan struct{})
		var parents []*testNode
		go func() {
			defer close(stopping)
			if c.nodes[0].waitForVersion(t.Context(), 1) != nil {
				return
			}
			for _, node := range c.nodes[1:] {
				if slices.Contains(c.nodes[0].GetMap().Control.Nodes[:2], node.self.ID) {
					parents = append(parents, node)
					node.stop()
				}
			}
		}()
		// The control group may need the stopped voters for its first election, so init may time out.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _ = c.nodes[0].InitCluster(ctx, InitOptions{NodeCount: nodeCount, ShardCount: 1})
		<-stopping
		require.NotEmpty(t, parents)
		c.waitForMaps(c.listNodesExcept(parents...), func(*cluster.Map) bool { return true })
	})
}
