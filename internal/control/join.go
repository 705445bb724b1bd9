package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/peer"
)

const (
	// offerTimeout is how long a seed without a map holds an offer, to answer as soon as it has one.
	offerTimeout     = 5 * time.Second
	offerRetryDelay  = 100 * time.Millisecond
	offerLogInterval = 10 * time.Second
	// candidateLifetime covers one held offer and the delay before the next.
	candidateLifetime = offerTimeout + 2*time.Second
)

// candidate is a node that waits for cluster init.
type candidate struct {
	node       cluster.Node
	expiryTime time.Time
}

// join offers this node to its seeds until it has a map, and reports whether it got one before Close.
func (a *Agent) join() bool {
	ctx, cancel := context.WithCancel(a.ctx)
	var offers sync.WaitGroup
	defer offers.Wait()
	defer cancel()
	for _, address := range a.config.JoinAddresses {
		offers.Go(func() { a.repeatOffer(ctx, address) })
	}
	offers.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case address := <-a.invitations:
				// The member repeats its invitation for as long as the offer fails.
				_ = a.offer(ctx, address)
			}
		}
	})
	return a.waitForVersion(ctx, 1) == nil
}

func (a *Agent) repeatOffer(ctx context.Context, address string) {
	logTime := time.Now()
	for delay := offerRetryDelay; ; {
		if err := a.offer(ctx, address); err == nil {
			delay = offerRetryDelay
		} else if delay = min(2*delay, maxRetryDelay); time.Since(logTime) >= offerLogInterval && ctx.Err() == nil {
			logTime = time.Now()
			a.config.Logger.Warn("cannot join the cluster yet", "seed", address, "error", err)
		}
		if !async.Sleep(ctx, delay) {
			return
		}
	}
}

func (a *Agent) offer(ctx context.Context, address string) error {
	response, err := callAddress(ctx, a, offerMethod, address, offerTimeout+requestTimeout, &a.self)
	if err == nil && response.ParentAddress != "" {
		// If the parent fails, the next offer is not held, and so gets the map from the seed.
		response, err = callAddress(ctx, a, offerMethod, response.ParentAddress, offerTimeout+callTimeout, &a.self)
	}
	if err != nil {
		return err
	}
	if response.Refusal != nil {
		a.failIfFinal(response.Refusal)
		return response.Refusal
	}
	return a.install(ctx, response.Map)
}

// failIfFinal stops the node for a refused registration that no retry can change, and reports whether it did.
func (a *Agent) failIfFinal(err error) bool {
	var refused *refusal
	if !errors.As(err, &refused) || refused.Code == ErrConflict {
		return false
	}
	a.fail(refused)
	return true
}

// handleOffer gives the map to a node that it already names without asking the control group, which may need
// that node for its first quorum.
func (a *Agent) handleOffer(ctx context.Context, _ cluster.NodeID, node *cluster.Node) (*offerResponse, error) {
	if a.GetMap() == nil {
		if !a.holdOffer(ctx, node) {
			return &offerResponse{}, nil
		}
		if parent := findInitParent(a.GetMap(), node.ID); parent != nil && parent.ID != a.self.ID {
			return &offerResponse{ParentAddress: parent.PeerAddress}, nil
		}
	}
	if a.GetMap().Nodes[node.ID] == nil {
		var refused *refusal
		if err := a.execute(ctx, &command{Register: &registration{Node: *node}}); errors.As(err, &refused) {
			return &offerResponse{Refusal: refused}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return &offerResponse{Map: newFullDelta(a.GetMap())}, nil
}

// findInitParent returns the parent of node in the distribution tree, or nil if a seed should send it the first map.
// At init all held offers end simultaneously, and a seed that answered each with the map would hold a copy per node.
func findInitParent(m *cluster.Map, node cluster.NodeID) *cluster.Node {
	if len(m.Nodes) <= treeFanOut || m.IsGone(node) || m.Nodes[node] == nil || slices.Contains(m.Control.Nodes, node) {
		return nil
	}
	return m.Nodes[listUpstreams(m, node)[0]]
}

// holdOffer lists node as a candidate while it waits, and reports whether this seed got a map meanwhile.
func (a *Agent) holdOffer(ctx context.Context, node *cluster.Node) bool {
	entry := &candidate{node: *node, expiryTime: time.Now().Add(candidateLifetime)}
	a.mu.Lock()
	a.candidates[node.PeerAddress] = entry
	a.mu.Unlock()
	holdContext, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	hasMap := a.waitForVersion(holdContext, 1) == nil
	a.mu.Lock()
	defer a.mu.Unlock()
	if (hasMap || ctx.Err() != nil) && a.candidates[node.PeerAddress] == entry {
		delete(a.candidates, node.PeerAddress)
	}
	return hasMap
}

func (a *Agent) handleInspect(context.Context, cluster.NodeID, *peer.Empty) (*inspection, error) {
	response := &inspection{Node: a.self, JoinAddresses: a.config.JoinAddresses}
	if m := a.GetMap(); m != nil {
		response.ClusterID = m.ClusterID
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for address, entry := range a.candidates {
		if time.Now().After(entry.expiryTime) {
			delete(a.candidates, address)
		} else {
			response.Candidates = append(response.Candidates, entry.node)
		}
	}
	return response, nil
}

// inviteSuccessor lets a wiped node rejoin even if its --join list names no member, as that of a sole seed does.
func (a *Agent) inviteSuccessor(ctx context.Context, replaced *cluster.Node) {
	request := &invitation{Name: replaced.Name, Address: a.self.PeerAddress}
	if _, err := callAddress(ctx, a, inviteMethod, replaced.PeerAddress, callTimeout, request); err != nil {
		a.config.Logger.Debug("invite a wiped node", "name", replaced.Name, "error", err)
	}
}

func (a *Agent) handleInvitation(_ context.Context, _ cluster.NodeID, request *invitation) (*peer.Empty, error) {
	if request.Name == a.self.Name {
		async.TrySend(a.invitations, request.Address)
	}
	return &peer.Empty{}, nil
}

func (a *Agent) isRegistered(m *cluster.Map) bool {
	record := *m.Nodes[a.self.ID]
	return describeNode(record, &a.self) == record
}

// updateRegistration records this run's address, zone and release. It compares with a current map, because the
// persisted one may be older than the node's last registration.
func (a *Agent) updateRegistration() {
	for async.Sleep(a.ctx, offerRetryDelay) {
		m, err := a.SyncMap(a.ctx)
		if err == nil && !a.isRegistered(m) {
			err = a.execute(a.ctx, &command{Register: &registration{Node: a.self, HasJoined: true}})
		}
		if err == nil || a.failIfFinal(err) {
			return
		}
	}
}

// bootstrapGroups creates this node's replicas of the groups that still have their first placement.
func (a *Agent) bootstrapGroups() {
	for group, placement := range a.GetMap().IteratePlacements {
		if placement.Version != 0 || !slices.Contains(placement.Nodes, a.self.ID) || a.ctx.Err() != nil {
			continue
		}
		err := a.services.Host.Bootstrap(group, cluster.NewMembership(placement.Nodes), nil)
		if err != nil && !errors.Is(err, multiraft.ErrStopped) {
			a.fail(fmt.Errorf("bootstrap group %s: %w", group, err))
			return
		}
	}
}
