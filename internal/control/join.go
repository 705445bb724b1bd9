package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
)

const (
	// offerTimeout is how long a seed without a map holds an offer, to answer as soon as it has one.
	offerTimeout     = 5 * time.Second
	offerRetryDelay  = 100 * time.Millisecond
	offerLogInterval = 10 * time.Second
	// candidateLifetime covers one held offer and the delay before the next.
	candidateLifetime = offerTimeout + 2*time.Second
)

// Bootstrap creates a cluster or joins one, and serves the nodes that use this one as their seed.
type Bootstrap struct {
	*localNode
	client      *Client
	invitations chan string

	mu sync.Mutex
	// candidates holds the nodes that wait for cluster init at this seed, keyed by peer address.
	candidates map[string]*candidate
}

// candidate is a node that waits for cluster init.
type candidate struct {
	node       cluster.Node
	expiryTime time.Time
}

// join offers this node to its seeds until it has a map, and reports whether it got one before Close.
func (b *Bootstrap) join() bool {
	ctx, cancel := context.WithCancel(b.ctx)
	var offers sync.WaitGroup
	defer offers.Wait()
	defer cancel()
	for _, address := range b.config.JoinAddresses {
		offers.Go(func() { b.repeatOffer(ctx, address) })
	}
	offers.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case address := <-b.invitations:
				// The member repeats its invitation for as long as the offer fails.
				_ = b.offer(ctx, address)
			}
		}
	})
	return b.waitForVersion(ctx, 1) == nil
}

func (b *Bootstrap) repeatOffer(ctx context.Context, address string) {
	logTime := time.Now()
	for delay, isChecked := offerRetryDelay, false; ; {
		var err error
		if !isChecked {
			err = b.checkSeed(ctx, address)
		}
		if err == nil {
			err = b.offer(ctx, address)
		}
		// After an error, another process may serve the address.
		if isChecked = err == nil; isChecked {
			delay = offerRetryDelay
		} else if delay = min(2*delay, maxRetryDelay); time.Since(logTime) >= offerLogInterval && ctx.Err() == nil {
			logTime = time.Now()
			b.config.Logger.Warn("cannot join the cluster yet", "seed", address, "error", err)
		}
		if !async.Sleep(ctx, delay) {
			return
		}
	}
}

func (b *Bootstrap) offer(ctx context.Context, address string) error {
	response, err := callAddress(ctx, b.localNode, offerMethod, address, offerTimeout+requestTimeout, &b.self)
	if err == nil && response.ParentAddress != "" {
		// If the parent fails, the next offer is not held, and so gets the map from the seed.
		response, err = callAddress(ctx, b.localNode, offerMethod, response.ParentAddress, offerTimeout+callTimeout, &b.self)
	}
	if err != nil {
		return err
	}
	if response.Refusal != nil {
		b.failIfFinal(response.Refusal)
		return response.Refusal
	}
	return b.installFromControlGroup(ctx, response.Map)
}

// failIfFinal stops the node for a refused registration that no retry can change, and reports whether it did.
func (b *Bootstrap) failIfFinal(err error) bool {
	var refused *refusal
	if !errors.As(err, &refused) || refused.Code == ErrConflict {
		return false
	}
	b.fail(refused)
	return true
}

// handleOffer gives the map to a node that it already names without asking the control group, which may need
// that node for its first quorum.
func (b *Bootstrap) handleOffer(ctx context.Context, _ cluster.NodeID, node *cluster.Node) (*offerResponse, error) {
	if b.GetMap() == nil {
		if !b.waitWithCandidate(ctx, node) {
			return &offerResponse{}, nil
		}
		if parent := findInitParent(b.GetMap(), node.ID); parent != nil && parent.ID != b.self.ID {
			return &offerResponse{ParentAddress: parent.PeerAddress}, nil
		}
	}
	if b.GetExclusion() != nil {
		return nil, ErrExcluded
	}
	if b.GetMap().Nodes[node.ID] == nil {
		var refused *refusal
		if err := b.client.execute(ctx, &command{Register: &registration{Node: *node}}); errors.As(err, &refused) {
			return &offerResponse{Refusal: refused}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return &offerResponse{Map: b.history.getBranch().makeFullDelta()}, nil
}

// findInitParent returns the parent of node in the distribution tree, or nil if a seed should send it the first map.
// At init all held offers end simultaneously, and a seed that answered each with the map would hold a copy per node.
func findInitParent(m *cluster.Map, node cluster.NodeID) *cluster.Node {
	if len(m.Nodes) <= treeFanOut || m.IsGone(node) || m.Nodes[node] == nil || slices.Contains(m.Control.Nodes, node) {
		return nil
	}
	return m.Nodes[listUpstreams(m, node)[0]]
}

// waitWithCandidate lists node as a candidate while it waits, and reports whether this seed got a map meanwhile.
func (b *Bootstrap) waitWithCandidate(ctx context.Context, node *cluster.Node) bool {
	entry := &candidate{node: *node, expiryTime: time.Now().Add(candidateLifetime)}
	b.mu.Lock()
	b.candidates[node.PeerAddress] = entry
	b.mu.Unlock()
	holdContext, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	hasMap := b.waitForVersion(holdContext, 1) == nil
	b.mu.Lock()
	defer b.mu.Unlock()
	if (hasMap || ctx.Err() != nil) && b.candidates[node.PeerAddress] == entry {
		delete(b.candidates, node.PeerAddress)
	}
	return hasMap
}

func (b *Bootstrap) handleInspect(context.Context, cluster.NodeID, *peer.Empty) (*inspection, error) {
	response := &inspection{Node: b.self, JoinAddresses: b.config.JoinAddresses}
	if m := b.GetMap(); m != nil {
		response.ClusterID, response.HasServingVersion = m.ClusterID, !m.IsObsolete()
	} else if b.services.FindUsedDirectory != nil {
		response.UsedDirectory = b.services.FindUsedDirectory()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for address, entry := range b.candidates {
		if time.Now().After(entry.expiryTime) {
			delete(b.candidates, address)
		} else {
			response.Candidates = append(response.Candidates, entry.node)
		}
	}
	return response, nil
}

// inviteSuccessor lets a wiped node rejoin even if its --join list names no member, as that of a sole seed does.
func (b *Bootstrap) inviteSuccessor(ctx context.Context, replaced *cluster.Node) {
	request := &invitation{Name: replaced.Name, Address: b.self.PeerAddress}
	if _, err := callAddress(ctx, b.localNode, inviteMethod, replaced.PeerAddress, callTimeout, request); err != nil {
		b.config.Logger.Debug("invite a wiped node", "name", replaced.Name, "error", err)
	}
}

func (b *Bootstrap) handleInvitation(_ context.Context, _ cluster.NodeID, request *invitation) (*peer.Empty, error) {
	if request.Name == b.self.Name {
		async.TrySend(b.invitations, request.Address)
	}
	return &peer.Empty{}, nil
}

func (b *Bootstrap) isRegistered(m *cluster.Map) bool {
	record := *m.Nodes[b.self.ID]
	return describeNode(record, &b.self) == record
}

// updateRegistration records this run's address, zone and release. It compares with a current map, because the
// persisted one may be older than the node's last registration.
func (b *Bootstrap) updateRegistration() {
	for async.Sleep(b.ctx, offerRetryDelay) {
		m, err := b.client.SyncMembership(b.ctx)
		if err == nil && !b.isRegistered(m) {
			err = b.client.execute(b.ctx, &command{Register: &registration{Node: b.self, HasJoined: true}})
		}
		// While the map is obsolete, raiseObsoleteVersion may overwrite the record.
		if err == nil && !m.IsObsolete() || b.failIfFinal(err) {
			return
		}
	}
}

// bootstrapGroups creates this node's replicas of the groups that still have their first placement, and then that of each pending child.
func (b *Bootstrap) bootstrapGroups() {
	m, changed := b.WatchMap()
	for group, placement := range m.IteratePlacements {
		b.bootstrapGroup(group, placement)
	}
	for ; ; m, changed = b.WatchMap() {
		for index, placement := range m.Shards {
			if placement.GetSplitPhase() == cluster.SplitPending {
				b.bootstrapGroup(cluster.GroupID(index), placement)
			}
		}
		select {
		case <-b.ctx.Done():
			return
		case <-changed:
		}
	}
}

func (b *Bootstrap) bootstrapGroup(group cluster.GroupID, placement *cluster.Placement) {
	if placement.Version != 0 || !slices.Contains(placement.Nodes, b.self.ID) || b.ctx.Err() != nil {
		return
	}
	if err := b.services.Host.Bootstrap(group, cluster.NewMembership(placement.Nodes), nil); err != nil && !errors.Is(err, multiraft.ErrStopped) {
		b.fail(fmt.Errorf("bootstrap group %s: %w", group, err))
	}
}
