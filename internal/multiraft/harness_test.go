package multiraft

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const testGroup cluster.GroupID = 7

// listMachine stores each entry under its index.
type listMachine struct {
	group  cluster.GroupID
	onLoad func(pebble.Reader)
}

func (m listMachine) Load(reader pebble.Reader) error {
	if m.onLoad != nil {
		m.onLoad(reader)
	}
	return nil
}

func (listMachine) NotifyCommitted() {}

func (m listMachine) Apply(batch *pebble.Batch, entry Entry) (any, error) {
	return entry.Index, batch.Set(binary.BigEndian.AppendUint64(metastore.SpaceState.MakeGroupKey(m.group), entry.Index), entry.Data, nil)
}

// nextEpochValue opens an epoch of an epochListMachine.
const nextEpochValue = "next epoch"

type epochListMachine struct {
	listMachine
	epoch uint32
}

func (m *epochListMachine) GetEpoch() uint32 { return m.epoch }

func (m *epochListMachine) countEpoch(value []byte) {
	if string(value) == nextEpochValue {
		m.epoch++
	}
}

func (m *epochListMachine) Load(reader pebble.Reader) error {
	m.epoch = 0
	return errors.Join(m.listMachine.Load(reader), metastore.ScanPrefix(reader, metastore.SpaceState.MakeGroupKey(m.group), func(_, value []byte) error {
		m.countEpoch(value)
		return nil
	}))
}

func (m *epochListMachine) Apply(batch *pebble.Batch, entry Entry) (any, error) {
	m.countEpoch(entry.Data)
	return m.listMachine.Apply(batch, entry)
}

type testNode struct {
	disk, runtime *vfs.MemFS
	store         *metastore.Store
	host          *Host
	// onLoad is passed to the state machines of the node's next start.
	onLoad         func(pebble.Reader)
	refusesEntries *atomic.Bool
}

type testCluster struct {
	*transporttest.Cluster
	t     *testing.T
	nodes []*testNode
}

// newTestCluster starts nodeCount nodes, of which the first voterCount form testGroup.
func newTestCluster(t *testing.T, nodeCount, voterCount int) *testCluster {
	return newClusterOfVersion(t, nodeCount, voterCount, cluster.SupportedVersion)
}

func (c *testCluster) setClusterVersion(version uint32) {
	clusterMap := *c.Maps.GetMap()
	clusterMap.ClusterVersion = version
	c.Maps.SetMap(&clusterMap)
}

func newClusterOfVersion(t *testing.T, nodeCount, voterCount int, version uint32) *testCluster {
	c := &testCluster{Cluster: transporttest.NewCluster(t, nodeCount), t: t}
	c.setClusterVersion(version)
	c.Network.SetConditions(transporttest.Conditions{Delay: time.Millisecond})
	var voters []cluster.NodeID
	for index := range nodeCount {
		c.nodes = append(c.nodes, &testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()})
		c.openNode(index)
		if index < voterCount {
			voters = append(voters, c.Endpoints[index].Node())
		}
	}
	t.Cleanup(func() {
		for index := range c.nodes {
			c.crashNode(index)
		}
	})
	for index := range voterCount {
		require.NoError(t, c.nodes[index].host.Bootstrap(testGroup, cluster.NewMembership(voters), nil))
	}
	c.waitForLeader()
	return c
}

func openTestStore(t *testing.T, disk vfs.FS) *metastore.Store {
	store, err := metastore.Open(metastore.Config{FileSystem: disk, Directory: "metadata", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return store
}

func (c *testCluster) openNode(index int) {
	node := c.nodes[index]
	refusesEntries := &atomic.Bool{}
	node.store, node.refusesEntries = openTestStore(c.t, node.disk), refusesEntries
	var err error
	node.host, err = Open(Config{
		Endpoint: c.Endpoints[index], Metadata: node.store, Maps: c.Maps, Logger: slog.New(slog.DiscardHandler),
		NewStateMachine: func(group cluster.GroupID) StateMachine {
			return &epochListMachine{listMachine: listMachine{group, node.onLoad}}
		},
		AcceptsEntry:      func(cluster.GroupID, []byte) bool { return !refusesEntries.Load() },
		RuntimeFileSystem: node.runtime, RuntimeDirectory: "run", BootID: "boot", RetainedEntryCount: 16,
		AcceptsBlockingEntries: func() bool { return true },
	})
	require.NoError(c.t, err)
}

// crashNode keeps only the synced writes.
func (c *testCluster) crashNode(index int) {
	node := c.nodes[index]
	if node.host == nil {
		return
	}
	c.Hosts[index].Crash()
	image := c.captureImage(index)
	require.NoError(c.t, c.Endpoints[index].Close())
	require.NoError(c.t, node.host.Close())
	require.NoError(c.t, node.store.Close())
	node.disk, node.host = image, nil
}

func (c *testCluster) captureImage(index int) *vfs.MemFS {
	return c.nodes[index].disk.CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) startNode(index int) {
	c.RestartNode(c.t, index)
	c.openNode(index)
}

func (c *testCluster) getGroup(index int) *Group {
	if host := c.nodes[index].host; host != nil {
		return host.GetGroup(testGroup)
	}
	return nil
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

// findLeader returns the index of the node whose leadership a quorum confirms, or -1.
func (c *testCluster) findLeader() int {
	for index := range c.nodes {
		if group := c.getGroup(index); group != nil && group.GetStatus().IsLeader && c.readIndex(index) == nil {
			return index
		}
	}
	return -1
}

func (c *testCluster) waitForLeader() (leader int) {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool { leader = c.findLeader(); return leader >= 0 })
	return leader
}

func (c *testCluster) requireNoLeader(duration time.Duration) {
	c.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		require.Equal(c.t, -1, c.findLeader())
	}
}

func (c *testCluster) readIndex(index int) error {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	_, err := c.getGroup(index).ReadIndex(ctx)
	return err
}

func (c *testCluster) write(values ...string) {
	c.t.Helper()
	for _, value := range values {
		_, err := c.getGroup(c.waitForLeader()).Propose(context.Background(), []byte(value))
		require.NoError(c.t, err)
	}
}

// readValues returns the node's state after a linearizable read.
func (c *testCluster) readValues(index int) (values []string) {
	c.t.Helper()
	c.waitUntil("the replica is current", func() bool { return c.getGroup(index) != nil && c.readIndex(index) == nil })
	iterator, err := metastore.NewPrefixIterator(c.nodes[index].store, metastore.SpaceState.MakeGroupKey(testGroup))
	require.NoError(c.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		values = append(values, string(iterator.Value()))
	}
	require.NoError(c.t, iterator.Close())
	return values
}

func (c *testCluster) changeMembership(change func(next *cluster.Membership)) error {
	group := c.getGroup(c.waitForLeader())
	next := group.GetStatus().Membership
	next.Generation++
	change(&next)
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return group.ChangeMembership(ctx, next)
}
