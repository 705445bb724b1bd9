package multiraft

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// A node that stops cleanly takes a ticket from some running nodes, its witnesses. A witness binds a ticket to the first
// marker that redeems it, so only one start of the disk or its copies gets a majority. Tickets are in the runtime directory,
// so they outlast a restart of the witness, and restoring its disk cannot make one valid again.

const (
	// With fewer than minWitnessCount witnesses, a majority of them would include both other voters.
	minWitnessCount = 3
	maxWitnessCount = 7
)

var (
	issueTicketMethod  = peer.Method[peer.Empty, uint64]{Name: "raft.issue-ticket", Class: transport.ClassMetadata}
	redeemTicketMethod = peer.Method[redemption, bool]{Name: "raft.redeem-ticket", Class: transport.ClassMetadata}
)

// ticketSet has the ticket of each witness of one stop.
type ticketSet map[cluster.NodeID]uint64

// redemption binds a ticket to Redeemer, a syncPosition.Series. A restart that matches the marker keeps it, and may repeat the call.
type redemption struct {
	Ticket   uint64 `cbor:"1,keyasint,omitempty"`
	Redeemer uint64 `cbor:"2,keyasint,omitempty"`
}

// ticketRedeemer redeems this node's tickets once for all its replicas.
type ticketRedeemer struct {
	// lock is held during the calls.
	lock chan struct{}
	// isAccepted has the answer for each ticket, and retryTimes the earliest next call for one without an answer.
	isAccepted map[uint64]bool
	retryTimes map[uint64]time.Time
}

func (h *Host) registerTicketHandlers() {
	h.ticketLock = make(chan struct{}, 1)
	h.redeemer = ticketRedeemer{lock: make(chan struct{}, 1), isAccepted: map[uint64]bool{}, retryTimes: map[uint64]time.Time{}}
	issueTicketMethod.Handle(h.config.Endpoint, h.handleIssueTicket)
	redeemTicketMethod.Handle(h.config.Endpoint, h.handleRedeemTicket)
}

// handleIssueTicket draws the ticket itself, so a delayed request cannot renew a redeemed one.
func (h *Host) handleIssueTicket(_ context.Context, from cluster.NodeID, _ *peer.Empty) (*uint64, error) {
	if h.isStopping.Load() {
		return nil, ErrStopped
	}
	ticket := drawLineageID()
	_, err := h.updateTicket(from, func(redemption) redemption { return redemption{Ticket: ticket} })
	return &ticket, err
}

func (h *Host) handleRedeemTicket(_ context.Context, from cluster.NodeID, request *redemption) (*bool, error) {
	stored, err := h.updateTicket(from, func(issued redemption) redemption {
		if issued.Ticket == request.Ticket && issued.Redeemer == 0 {
			return *request
		}
		return issued
	})
	return new(stored == *request), err
}

// updateTicket replaces the latest ticket issued to node with the result of update, and returns that. Redeemer is zero until its redemption.
// The file has the marker's format, so update receives the zero value after a reboot, and from a copy of the file.
func (h *Host) updateTicket(node cluster.NodeID, update func(redemption) redemption) (_ redemption, err error) {
	h.ticketLock <- struct{}{}
	defer func() { <-h.ticketLock }()
	file, err := openMarkerFile(h.config, h.node.String()+"-"+node.String()+".ticket")
	if err != nil {
		return redemption{}, err
	}
	defer func() { err = errors.Join(err, file.close()) }()
	var stored redemption
	if position, isValid, isOriginal := file.read(); isValid && isOriginal {
		stored = redemption{Ticket: position.Series, Redeemer: position.Count}
	}
	updated := update(stored)
	if updated == stored {
		return stored, nil
	}
	file.position = syncPosition{Series: updated.Ticket, Count: updated.Redeemer}
	return updated, file.write()
}

// requestTickets returns nil if fewer than minWitnessCount nodes issue one.
func (h *Host) requestTickets() ticketSet {
	if !h.hasClusterVersion(cluster.Version5) {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, stopProbeTimeout)
	defer cancel()
	records := h.config.Maps.GetMap().Nodes
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(records)), func(id cluster.NodeID) bool {
		return id == h.node || records[id].IsDown || records[id].IsGatewayOnly || records[id].State == cluster.NodeGone
	})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	tickets := ticketSet{}
	for index, ticket := range async.Map(nodes[:min(len(nodes), maxWitnessCount)], func(node cluster.NodeID) *uint64 {
		ticket, _ := issueTicketMethod.Call(ctx, h.config.Endpoint, node, &peer.Empty{}) // After an error, the node is no witness.
		return ticket
	}) {
		if ticket != nil {
			tickets[nodes[index]] = *ticket
		}
	}
	if len(tickets) < minWitnessCount {
		return nil
	}
	return tickets
}

// redeemTickets reports whether this node has redeemed a majority of tickets. It waits for no further witness once it has.
func (h *Host) redeemTickets(tickets ticketSet) bool {
	r := &h.redeemer
	r.lock <- struct{}{}
	defer func() { <-r.lock }()
	type reply struct {
		ticket     uint64
		isAccepted *bool
	}
	ctx, cancel := context.WithTimeout(h.ctx, probeTimeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	missingCount, pendingCount, replies := len(tickets)/2+1, 0, make(chan reply, len(tickets))
	for _, ticket := range tickets {
		if r.isAccepted[ticket] {
			missingCount--
		}
	}
	for node, ticket := range tickets {
		if _, isAnswered := r.isAccepted[ticket]; missingCount > 0 && !isAnswered && time.Until(r.retryTimes[ticket]) <= 0 {
			pendingCount++
			defer func() { r.retryTimes[ticket] = time.Now().Add(maxProbeRetryInterval) }()
			calls.Go(func() {
				isAccepted, _ := redeemTicketMethod.Call(ctx, h.config.Endpoint, node, &redemption{ticket, h.writer.marker.position.Series}) // A later call repeats it.
				replies <- reply{ticket, isAccepted}
			})
		}
	}
	for ; missingCount > 0 && pendingCount > 0; pendingCount-- {
		if received := <-replies; received.isAccepted != nil {
			if r.isAccepted[received.ticket] = *received.isAccepted; *received.isAccepted {
				missingCount--
			}
		}
	}
	return missingCount <= 0
}
