// Package simcluster runs a whole cluster of the real code in one testing/synctest bubble,
// on an in-memory network and in-memory disks.
package simcluster

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
)

// ClientHostName is the network host from which all S3 and admin requests come.
const ClientHostName = "client"

var seedOffset = flag.Uint64("simcluster.seed-offset", 0, "added to the seed of each cluster, so that a test meets other placements and leaders")

// Config configures Run. Each zero field selects the default in parentheses.
type Config struct {
	// Seed determines the node IDs, and so the placements, the network's jitter and which unsynced writes survive a power loss.
	Seed uint64
	// NodeCount (3) machines, each in a zone of its own, host ShardCount (2) shards.
	NodeCount, ShardCount int
	// AutoSplit (off) is the setting auto-split.
	AutoSplit string
	// ChunkSize (8 KiB) and RetainedEntryCount (16) are small, so that multi-chunk objects and snapshots occur.
	ChunkSize          int
	RetainedEntryCount uint64
	// BodyDirectoryCount (1) is the number of body disks of each machine.
	BodyDirectoryCount int
	// HasSeparateMetadataDisk tells each node that no body disk holds its log, which allows streams on slow ones.
	HasSeparateMetadataDisk bool
	// ConfigureNode may change a node's configuration before each start.
	ConfigureNode func(machine *Machine, config *node.Config)
}

// Cluster is a set of machines. Its methods are safe for concurrent use inside the bubble.
type Cluster struct {
	// Network starts with NormalConditions. Machine.Name is a machine's host name.
	Network *transporttest.Network
	// Destination is the bucket of the remote ModelRemoteName.
	Destination Destination
	// RemoteLink carries the connections to SelfRemote.
	RemoteLink RemoteLink

	t          *testing.T
	config     Config
	log        *logTail
	clientHost *transporttest.Host
	requests   skewCorrector
	redirects  sync.Map
	processes  sync.WaitGroup

	mutex    sync.Mutex
	random   *rand.Rand
	machines []*Machine
	closers  []func()
}

// NormalConditions returns the conditions of a network without faults.
func NormalConditions() transporttest.Conditions {
	return transporttest.Conditions{Delay: 200 * time.Microsecond, Jitter: 600 * time.Microsecond}
}

// Run starts and initializes a cluster in a new bubble, calls test, and kills the nodes. The test fails if a
// request handler panics or a goroutine is left, and a failed test prints the end of the nodes' log.
// Calls must not overlap, because Pebble keeps channels in process-wide pools and a channel belongs to one bubble.
func Run(t *testing.T, config Config, test func(t *testing.T, c *Cluster)) {
	t.Helper()
	config.NodeCount, config.ShardCount = cmp.Or(config.NodeCount, 3), cmp.Or(config.ShardCount, 2)
	config.ChunkSize, config.RetainedEntryCount = cmp.Or(config.ChunkSize, 8<<10), cmp.Or(config.RetainedEntryCount, 16)
	config.BodyDirectoryCount = cmp.Or(config.BodyDirectoryCount, 1)
	config.Seed += *seedOffset
	// Two collections empty every sync.Pool.
	runtime.GC()
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{
			Network: transporttest.NewNetwork(config.Seed), t: t, config: config, log: newLogTail(),
			random: rand.New(rand.NewPCG(config.Seed, 1)),
		}
		c.Network.SetConditions(NormalConditions())
		c.clientHost = c.Network.StartHost(ClientHostName)
		c.requests = skewCorrector{&clientTransport{Transport: s3client.NewTransport(c.dial)}, c}
		defer c.close()
		for range config.NodeCount {
			require.NoError(t, c.AddMachine().Start())
		}
		_, err := CallAdmin(t.Context(), c.GetMachine(0), adminapi.InitCluster,
			&adminapi.InitRequest{NodeCount: config.NodeCount, ShardCount: config.ShardCount, ChunkSize: config.ChunkSize, AutoSplit: cmp.Or(config.AutoSplit, "off")})
		require.NoError(t, err)
		test(t, c)
	})
}

func (c *Cluster) close() {
	// A client sees only a broken connection, which many faults cause too.
	if report := c.log.firstPanic.Load(); report != nil {
		c.t.Error("FAILURE:", *report)
	}
	if c.t.Failed() {
		c.t.Logf("end of the nodes' log:\n%s", c.log.String())
	}
	c.clientHost.Crash()
	for _, closeServer := range c.closers {
		closeServer()
	}
	for _, machine := range c.ListMachines() {
		machine.Kill()
	}
	c.processes.Wait()
	// The clock stops when the test returns, and net/http sleeps before it closes a connection.
	time.Sleep(time.Minute)
}

// deferClose calls closeServer at the end of Run.
func (c *Cluster) deferClose(closeServer func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closers = append(c.closers, closeServer)
}

// Logf adds a line to the nodes' log.
func (c *Cluster) Logf(format string, values ...any) {
	c.log.newLogger("test", nil).Info(fmt.Sprintf(format, values...))
}

func (c *Cluster) drawSeed() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.random.Uint64()
}

// AddMachine returns a new machine with empty disks. Its node joins the cluster after Start.
func (c *Cluster) AddMachine() *Machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	machine := newMachine(c, len(c.machines))
	c.machines = append(c.machines, machine)
	return machine
}

// ListMachines returns all machines in index order.
func (c *Cluster) ListMachines() []*Machine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.machines)
}

// GetMachine returns the machine at index.
func (c *Cluster) GetMachine(index int) *Machine { return c.ListMachines()[index] }

// ListRunningMachines returns the machines whose node is running.
func (c *Cluster) ListRunningMachines() []*Machine {
	return slices.DeleteFunc(c.ListMachines(), func(machine *Machine) bool { return machine.GetNode() == nil })
}

// GetMap returns the newest map on a running node, or nil.
func (c *Cluster) GetMap() (newest *cluster.Map) {
	for _, machine := range c.ListMachines() {
		if n := machine.GetNode(); n != nil {
			if clusterMap := n.Control.GetMap(); clusterMap != nil && (newest == nil || clusterMap.Version > newest.Version) {
				newest = clusterMap
			}
		}
	}
	return newest
}

// FindLeader returns a running machine whose replica of group reports itself as the leader, or nil.
func (c *Cluster) FindLeader(group cluster.GroupID) *Machine {
	for _, machine := range c.ListMachines() {
		if n := machine.GetNode(); n != nil && n.Host != nil {
			if replica := n.Host.GetGroup(group); replica != nil && replica.GetStatus().IsLeader {
				return machine
			}
		}
	}
	return nil
}

// Partition blocks both directions between the machines of side and all other machines, until Network.Heal.
// Clients still reach every machine.
func (c *Cluster) Partition(side ...*Machine) {
	var sideNames, otherNames []string
	for _, machine := range c.ListMachines() {
		if slices.Contains(side, machine) {
			sideNames = append(sideNames, machine.Name)
		} else {
			otherNames = append(otherNames, machine.Name)
		}
	}
	c.Logf("partition %v from %v", sideNames, otherNames)
	c.Network.Partition(sideNames, otherNames)
}

// WaitUntil polls condition every interval and reports whether it became true before ctx ended.
func WaitUntil(ctx context.Context, interval time.Duration, condition func() bool) bool {
	for !condition() {
		if s3client.Sleep(ctx, interval) != nil {
			return false
		}
	}
	return true
}
