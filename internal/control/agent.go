// Package control maintains the cluster map: the control group's state machine and reconciler, joining and
// initialization, and each node's persisted copy of the map.
package control

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/liveness"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Config configures NewAgent.
type Config struct {
	Metadata      *metastore.Store
	Node          cluster.NodeID
	Name, Zone    string
	IsGatewayOnly bool
	Clock         cluster.Clock
	// MaxClusterVersion, unless zero, is reported instead of cluster.SupportedVersion.
	MaxClusterVersion uint32
	// MaxSettingsBytes, unless zero, bounds the decoded settings of all buckets in the changes that this node accepts as the leader.
	MaxSettingsBytes int64
	// JoinAddresses are the peer addresses of the seeds. They may include this node's own.
	JoinAddresses []string
	Logger        *slog.Logger
}

// Services are the parts of the node that exist only after the agent.
type Services struct {
	Endpoint *peer.Endpoint
	// Host is nil on a gateway-only node.
	Host *multiraft.Host
	// HasUsableDisk reports whether the node can store bodies. If not, it counts as down. Nil means yes.
	HasUsableDisk func() bool
	// FindUsedDirectory returns a body directory of an existing cluster while the node has no map, or "". It may be nil.
	FindUsedDirectory func() string
	// ListQuarantinedDirectories returns the paths of quarantined metadata, and ReadFormerMap the newest map in it, or
	// a zero Branch. Both may be nil.
	ListQuarantinedDirectories func() []string
	ReadFormerMap              func(context.Context) (Branch, error)
	// HasSpace reports whether the metadata may grow. Nil means yes.
	HasSpace func() bool
	// GetUsage describes the body disks and, with includesReplicas, the replicas. It is nil on a gateway-only node.
	GetUsage func(includesReplicas bool) *placement.Usage
	// WaitForTime returns the time by readings of other clocks that follow since. Nil means Config.Clock.
	WaitForTime func(ctx context.Context, membership cluster.Membership, since time.Time) (cluster.TimeInterval, error)
}

// Agent starts and stops the parts of a node that maintain the cluster map. Each part uses only those before it.
type Agent struct {
	*localNode
	*Client
	*Bootstrap
	distributor *distributor
	leader      *leader

	goroutines sync.WaitGroup
}

// NewAgent loads the persisted map. It returns an error of the kind that Failure delivers if that map does not
// admit this node.
func NewAgent(config Config) (*Agent, error) {
	node, err := newLocalNode(config)
	if err != nil {
		return nil, err
	}
	node.links = liveness.NewLinks(node)
	client := &Client{localNode: node, syncRequests: make(chan chan error), settlementRequests: make(chan settlementRequest)}
	return &Agent{
		localNode:   node,
		Client:      client,
		Bootstrap:   &Bootstrap{localNode: node, client: client, invitations: make(chan string, 1), candidates: map[string]*candidate{}},
		distributor: &distributor{localNode: node, machineChanged: make(chan struct{}, 1)},
		leader:      &leader{localNode: node, probedNodes: map[cluster.NodeID]bool{}, mapsFetched: make(chan struct{})},
	}, nil
}

// NewStateMachine returns a state machine for this node's replica of cluster.ControlGroup.
func (a *Agent) NewStateMachine() multiraft.StateMachine {
	return newMachine(func() { async.Signal(a.distributor.machineChanged) })
}

// Start registers the peer methods and begins to join, follow the map, probe and reconcile.
// Only GetMap, WatchMap, GetLinks, NewStateMachine and Close may be called before it.
func (a *Agent) Start(services Services) {
	a.services = services
	a.self.PeerAddress = services.Endpoint.Address()
	if services.GetUsage != nil {
		// Only cluster init reads this value.
		a.self.CapacityBytes = services.GetUsage(false).CapacityBytes
	}
	a.leader.detector = liveness.NewDetector(liveness.Config{
		Endpoint: services.Endpoint, Maps: a, Links: a.links, HasUsableDisk: services.HasUsableDisk,
		Report: a.reportLiveness, OnReplaced: a.inviteSuccessor,
	})
	a.registerHandlers()
	a.goroutines.Go(a.runSyncs)
	a.goroutines.Go(a.runSettlements)
	a.goroutines.Go(func() {
		wasMember := a.GetMap() != nil
		if !wasMember && !a.join() {
			return
		}
		if wasMember || !a.isRegistered(a.GetMap()) {
			a.goroutines.Go(a.updateRegistration)
		}
		a.goroutines.Go(func() { a.fetchMapsAtStart(wasMember) })
		a.goroutines.Go(a.runForkReports)
		a.goroutines.Go(a.checkForeignNodes)
		a.goroutines.Go(a.distributor.fetchMapsOutsideTree)
		a.goroutines.Go(a.distributor.followUpstream)
		a.goroutines.Go(func() { a.leader.detector.Run(a.ctx) })
		if services.GetUsage != nil {
			a.goroutines.Go(a.requestUsageRounds)
		}
		if services.Host != nil {
			a.goroutines.Go(a.distributor.installCommittedMaps)
			a.leader.restoreOutages()
			a.goroutines.Go(a.leader.runOutageSaves)
			a.goroutines.Go(a.leader.runReconciler)
			a.goroutines.Go(a.checkRemovedNodes)
			a.bootstrapGroups()
		}
	})
}

// Close stops the agent. It does not touch the metadata store afterwards, even if peers still call it.
func (a *Agent) Close() {
	if a.ctx.Err() != nil {
		return
	}
	a.cancel()
	a.goroutines.Wait()
	a.storeLock <- struct{}{}
}

// GetLinks returns the state of this node's links to the other nodes.
func (a *Agent) GetLinks() *liveness.Links { return a.links }
