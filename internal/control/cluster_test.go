package control

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// testCluster runs agents on real Raft groups. Nothing changes the membership of a group.
type testCluster struct {
	t          *testing.T
	network    *transporttest.Network
	nodes      []*testNode
	lastNodeID cluster.NodeID
}

type testNode struct {
	*Agent
	config       Config
	hostName     string
	fileSystem   *vfs.MemFS
	isDiskBroken atomic.Bool
	storedBytes  atomic.Int64
	stop         func()
	// waitForTime is Services.WaitForTime from the next start.
	waitForTime func(context.Context, cluster.Membership, time.Time) (cluster.TimeInterval, error)
}

type emptyMachine struct{}

func (emptyMachine) Load(pebble.Reader) error                          { return nil }
func (emptyMachine) Apply(*pebble.Batch, multiraft.Entry) (any, error) { return nil, nil }
func (emptyMachine) NotifyCommitted()                                  {}

// runWithNodes calls test in a synctest bubble with nodeCount started nodes, of which the first seedCount are seeds.
func runWithNodes(t *testing.T, nodeCount, seedCount int, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, network: transporttest.NewNetwork(1)}
		c.network.SetConditions(transporttest.Conditions{Delay: time.Millisecond})
		defer func() {
			for _, node := range c.nodes {
				node.stop()
			}
		}()
		for range nodeCount {
			c.start(c.addNode(seedCount))
		}
		test(t, c)
	})
}

// runWithCluster is runWithNodes for an initialized cluster with three seeds and four shards per node.
func runWithCluster(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	runWithNodes(t, nodeCount, min(nodeCount, 3), func(t *testing.T, c *testCluster) {
		c.initialize(4 * nodeCount)
		test(t, c)
	})
}

func (c *testCluster) initialize(shardCount int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	_, err := c.nodes[0].InitCluster(ctx, InitOptions{NodeCount: len(c.nodes), ShardCount: shardCount, AutoSplit: "off"})
	require.NoError(c.t, err)
	c.waitForMaps(c.nodes, func(*cluster.Map) bool { return true })
}

// addNode returns a stopped node with an empty disk.
func (c *testCluster) addNode(seedCount int) *testNode {
	name := transporttest.GetHostName(len(c.nodes))
	node := &testNode{hostName: name, stop: func() {}}
	node.config = Config{Name: name, Zone: name, Logger: slog.New(slog.DiscardHandler)}
	for index := range seedCount {
		node.config.JoinAddresses = append(node.config.JoinAddresses, transporttest.GetAddress(index))
	}
	c.wipe(node)
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) wipe(node *testNode) {
	node.stop()
	c.lastNodeID++
	node.config.Node, node.fileSystem = c.lastNodeID, vfs.NewMem()
}

func (c *testCluster) start(node *testNode) {
	t, config := c.t, node.config
	store, err := metastore.Open(metastore.Config{FileSystem: node.fileSystem, Directory: "meta", MemoryBytes: 1 << 20, Logger: config.Logger})
	require.NoError(t, err)
	config.Metadata = store
	agent, err := NewAgent(config)
	require.NoError(t, err)
	machine := c.network.StartHost(node.hostName)
	connections, err := transport.New(transport.Config{
		Network: machine, ListenAddress: node.hostName + ":7000", Node: config.Node, Name: config.Name,
		Secrets: [][]byte{[]byte("test cluster secret")}, Maps: agent, Logger: config.Logger,
	})
	require.NoError(t, err)
	services := Services{
		WaitForTime:   node.waitForTime,
		Endpoint:      peer.NewEndpoint(connections),
		HasUsableDisk: func() bool { return !node.isDiskBroken.Load() },
		GetUsage: func(bool) *placement.Usage {
			return &placement.Usage{CapacityBytes: 1 << 30, StoredBytes: node.storedBytes.Load(), AvailableBytes: 1<<30 - node.storedBytes.Load()}
		},
	}
	if !config.IsGatewayOnly {
		services.Host, err = multiraft.Open(multiraft.Config{
			Endpoint: services.Endpoint, Metadata: store, Maps: agent, Logger: config.Logger,
			RuntimeFileSystem: node.fileSystem, RuntimeDirectory: "run", BootID: "boot",
			NewStateMachine: func(group cluster.GroupID) multiraft.StateMachine {
				if group == cluster.ControlGroup {
					return agent.NewStateMachine()
				}
				return emptyMachine{}
			},
		})
		require.NoError(t, err)
	}
	agent.Start(services)
	connections.Start()
	node.Agent = agent
	node.stop = sync.OnceFunc(func() {
		machine.Crash()
		agent.Close()
		err := connections.Close()
		if services.Host != nil {
			err = errors.Join(err, services.Host.Close())
		}
		require.NoError(t, errors.Join(err, store.Close()))
	})
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, isMet func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(10 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout of %v while waiting for %s", timeout, description)
	}
}

// waitForMaps waits until each of nodes has a map that satisfies isExpected.
func (c *testCluster) waitForMaps(nodes []*testNode, isExpected func(*cluster.Map) bool) {
	c.t.Helper()
	c.waitUntil("the expected map", 25*time.Second, func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.GetMap() == nil || !isExpected(node.GetMap()) })
	})
}

// splitByControlRole returns the voters of the control group and the other nodes.
func (c *testCluster) splitByControlRole() (voters, others []*testNode) {
	for _, node := range c.nodes {
		if node.getControlGroup() != nil {
			voters = append(voters, node)
		} else {
			others = append(others, node)
		}
	}
	return voters, others
}

func (c *testCluster) listNodesExcept(excluded ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return slices.Contains(excluded, node) })
}

func (c *testCluster) requireFailure(node *testNode, expected error) {
	c.t.Helper()
	select {
	case err := <-node.Failure():
		require.ErrorIs(c.t, err, expected)
	case <-time.After(time.Minute):
		require.Fail(c.t, "the node did not fail", "expected %v", expected)
	}
}

func countShards(m *cluster.Map, node cluster.NodeID) (count int) {
	for _, shard := range m.Shards {
		if slices.Contains(shard.Nodes, node) {
			count++
		}
	}
	return count
}
