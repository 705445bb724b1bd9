package transporttest

import (
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// MapSource is a cluster.MapSource that a test sets. The zero value has no map.
type MapSource struct {
	mutex   sync.Mutex
	current *cluster.Map
	changed chan struct{}
}

// GetMap returns the map of the latest SetMap.
func (s *MapSource) GetMap() *cluster.Map {
	clusterMap, _ := s.WatchMap()
	return clusterMap
}

// WatchMap returns the map and a channel that the next SetMap closes.
func (s *MapSource) WatchMap() (*cluster.Map, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.current, s.changed
}

// SetMap publishes clusterMap.
func (s *MapSource) SetMap(clusterMap *cluster.Map) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
	}
	s.current, s.changed = clusterMap, nil
}

// Cluster is a set of started endpoints on one Network. Handlers can be registered at any time.
type Cluster struct {
	Network *Network
	// Maps is shared by all endpoints. At first it lists each node, in a zone of its own, and no groups.
	Maps *MapSource
	// Endpoints and Hosts are indexed alike. The node at index i has ID i+1 and the name GetHostName(i).
	Endpoints []*peer.Endpoint
	Hosts     []*Host
}

// Option changes the configuration of the node at index.
type Option func(index int, config *transport.Config)

// GetHostName returns the host and node name of the node at index.
func GetHostName(index int) string { return fmt.Sprintf("node%d", index) }

// GetAddress returns the peer address of the node at index.
func GetAddress(index int) string { return net.JoinHostPort(GetHostName(index), "7000") }

// NewCluster starts nodeCount endpoints, which are closed when the test ends.
func NewCluster(t testing.TB, nodeCount int, options ...Option) *Cluster {
	t.Helper()
	c := &Cluster{
		Network: NewNetwork(1), Maps: &MapSource{},
		Endpoints: make([]*peer.Endpoint, nodeCount), Hosts: make([]*Host, nodeCount),
	}
	nodes := map[cluster.NodeID]*cluster.Node{}
	for index := range nodeCount {
		id, name := cluster.NodeID(index+1), GetHostName(index)
		nodes[id] = &cluster.Node{ID: id, Name: name, Zone: name, PeerAddress: GetAddress(index)}
	}
	c.Maps.SetMap(&cluster.Map{Version: 1, ClusterID: 1, Nodes: nodes})
	for index := range nodeCount {
		c.RestartNode(t, index, options...)
	}
	return c
}

// RestartNode closes the endpoint at index and returns its replacement, which has no handlers yet.
// An option that sets Config.Node makes it a new incarnation, which the test may add to Maps.
func (c *Cluster) RestartNode(t testing.TB, index int, options ...Option) *peer.Endpoint {
	t.Helper()
	if previous := c.Endpoints[index]; previous != nil {
		require.NoError(t, previous.Close())
	}
	c.Hosts[index] = c.Network.StartHost(GetHostName(index))
	config := transport.Config{
		Network: c.Hosts[index], ListenAddress: GetAddress(index), Node: cluster.NodeID(index + 1),
		Name: GetHostName(index), Secrets: [][]byte{[]byte("test cluster secret")}, Maps: c.Maps,
	}
	for _, option := range options {
		option(index, &config)
	}
	started, err := transport.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Close()) })
	started.Start()
	c.Endpoints[index] = peer.NewEndpoint(started)
	return c.Endpoints[index]
}
