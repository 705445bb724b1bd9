package multiraft

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A node that stops cleanly takes a ticket from some other nodes, its witnesses. A witness binds a ticket to the first
// marker that redeems it, so only one start of the disk or its copies gets a majority. Tickets are in the runtime directory,
// so they outlast a restart of the witness, and restoring its disk cannot make one valid again.
//
// A witness that stops cleanly moves the tickets of its co-voters, the nodes that vote in one of its groups, to its disk.
// That disk may be restored, so its first probe of the co-voter binds a loaded ticket too, before the witness has healed.
// To use such a ticket twice, both nodes must be rolled back at once, and so a majority of that group.

const (
	// With fewer than minWitnessCount witnesses, a majority of them would include both other voters.
	minWitnessCount = 3
	maxWitnessCount = 7
	// offerLifetime is how long a node that has stopped counts as part of a shutdown. Afterwards it may stay absent, and is no witness.
	offerLifetime = 2 * time.Minute
	// unknownRedeemer is the Redeemer of a ticket that was unredeemed on the disk. Another start from that disk may have seen its redemption.
	unknownRedeemer = math.MaxUint64
)

var (
	// issueTicketMethod exchanges two tickets, so that the receiver has enough witnesses if it is among the last to stop.
	issueTicketMethod  = peer.Method[issuedTicket, issuedTicket]{Name: "raft.issue-ticket", Class: transport.ClassMetadata}
	redeemTicketMethod = peer.Method[redemption, redemptionAnswer]{Name: "raft.redeem-ticket", Class: transport.ClassMetadata}
)

// ticketSet has the ticket of each witness of one stop.
type ticketSet map[cluster.NodeID]uint64

type issuedTicket struct {
	Ticket uint64 `cbor:"1,keyasint,omitempty"`
	// IsStopping means that the witness has begun a clean stop.
	IsStopping bool `cbor:"2,keyasint,omitempty"`
}

type offeredTicket struct {
	ticket    *issuedTicket
	offerTime time.Time
}

// redemption binds a ticket to Redeemer, a syncPosition.Series. A restart that matches the marker keeps it, and may repeat the call.
type redemption struct {
	Ticket   uint64 `cbor:"1,keyasint,omitempty"`
	Redeemer uint64 `cbor:"2,keyasint,omitempty"`
}

type redemptionAnswer struct {
	IsAccepted bool `cbor:"1,keyasint,omitempty"`
	// IsSaved means that the witness has stopped cleanly since it issued the ticket.
	IsSaved bool `cbor:"2,keyasint,omitempty"`
}

// savedTickets has the ticket that this node held for each co-voter at a clean stop.
type savedTickets map[cluster.NodeID]redemption

func makeSavedTicketsKey() []byte { return metastore.SpaceNode.MakeNamedKey("saved-tickets") }

func (h *Host) registerTicketHandlers() {
	h.ticketLock = make(chan struct{}, 1)
	h.startRedemptions()
	issueTicketMethod.Handle(h.config.Endpoint, h.handleIssueTicket)
	redeemTicketMethod.Handle(h.config.Endpoint, h.handleRedeemTicket)
}

func (h *Host) handleIssueTicket(_ context.Context, from cluster.NodeID, offered *issuedTicket) (*issuedTicket, error) {
	h.redeemer.offeredTickets.Store(from, offeredTicket{offered, time.Now()})
	// The sender's next probe would bind a loaded ticket to the start that is ending.
	if err := h.bindLoadedTicket(from, 0); err != nil {
		return nil, err
	}
	return h.issueTicket(from)
}

// issueTicket draws the ticket itself, so a delayed request cannot renew a redeemed one.
// It returns an unredeemed one again, because a token of node may name it.
func (h *Host) issueTicket(node cluster.NodeID) (*issuedTicket, error) {
	stored, err := h.updateTicket(node, func(issued redemption) redemption {
		if issued.Ticket == 0 || issued.Redeemer != 0 && issued.Redeemer != unknownRedeemer {
			return redemption{Ticket: drawLineageID()}
		}
		return issued
	})
	return &issuedTicket{Ticket: stored.Ticket, IsStopping: h.isStopping.Load()}, err
}

func (h *Host) handleRedeemTicket(_ context.Context, from cluster.NodeID, request *redemption) (*redemptionAnswer, error) {
	// The sender runs again, so its next absence may be a failure.
	h.redeemer.offeredTickets.Delete(from)
	if err := h.bindLoadedTicket(from, request.Redeemer); err != nil {
		return nil, err
	}
	stored, err := h.updateTicket(from, func(issued redemption) redemption {
		if issued.Ticket == request.Ticket && issued.Redeemer == 0 {
			return *request
		}
		return issued
	})
	return &redemptionAnswer{IsAccepted: stored == *request, IsSaved: h.writer.marker.loadedTickets[from].Ticket == request.Ticket}, err
}

// bindLoadedTicket binds a ticket with unknownRedeemer to series, with which node runs.
// It deletes that ticket if series is zero, or if node is no longer a co-voter.
func (h *Host) bindLoadedTicket(node cluster.NodeID, series uint64) error {
	if _, isBound := h.redeemer.boundNodes.Load(node); isBound {
		return nil
	}
	_, err := h.updateTicket(node, func(issued redemption) redemption {
		switch {
		case issued.Redeemer != unknownRedeemer:
			return issued
		case series == 0 || !h.hasRecordedCoVoter(node):
			return redemption{}
		}
		return redemption{Ticket: issued.Ticket, Redeemer: series}
	})
	if err == nil {
		h.redeemer.boundNodes.Store(node, nil)
	}
	return err
}

// hasRecordedCoVoter reports whether a replica votes with node and has its own record of it. Otherwise the two
// have been moved apart since the ticket was saved, and this node may have healed without a probe of node.
func (h *Host) hasRecordedCoVoter(node cluster.NodeID) bool {
	return slices.ContainsFunc(h.ListGroups(), func(group *Group) bool {
		membership, lineage := group.status.Load().Membership, group.lineage.Load()
		return membership.IsVoter(group.replica) && membership.IsVoter(membership.FindMember(node)) && lineage.Records[node] != 0 && lineage.Sources[node] == 0
	})
}

// updateTicket calls updateTicketFile, unless Close has begun and may have saved the ticket.
func (h *Host) updateTicket(node cluster.NodeID, update func(redemption) redemption) (redemption, error) {
	h.ticketLock <- struct{}{}
	defer func() { <-h.ticketLock }()
	if h.ctx.Err() != nil {
		return redemption{}, ErrStopped
	}
	return updateTicketFile(h.config, h.node, node, update)
}

// updateTicketFile replaces the latest ticket that witness issued to node with the result of update, and returns that. Redeemer is zero until its redemption.
// The file has the marker's format, so update receives the zero value after a reboot, and from a copy of the file.
func updateTicketFile(config Config, witness, node cluster.NodeID, update func(redemption) redemption) (_ redemption, err error) {
	file, err := openMarkerFile(config, witness.String()+"-"+node.String()+".ticket")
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

// saveTickets moves the tickets of the co-voters to the disk. A file that kept its ticket could be redeemed beside a second runtime directory.
func (h *Host) saveTickets() error {
	if !h.isStopping.Load() || !h.hasClusterVersion(cluster.Version5) {
		return nil
	}
	h.ticketLock <- struct{}{}
	defer func() { <-h.ticketLock }()
	saved := savedTickets{}
	for node := range h.getCoVoters() {
		if _, err := updateTicketFile(h.config, h.node, node, func(issued redemption) redemption {
			saved[node] = issued
			return redemption{}
		}); err != nil {
			return err
		}
	}
	return h.config.Metadata.Set(makeSavedTicketsKey(), codec.Marshal(saved), pebble.Sync)
}

// loadTickets deletes the saved tickets in batch. If isTrusted, it moves them to the runtime directory and returns them.
func loadTickets(config Config, witness cluster.NodeID, batch *pebble.Batch, isTrusted bool) (saved savedTickets, err error) {
	if isTrusted {
		_, err = metastore.GetRow(config.Metadata, makeSavedTicketsKey(), &saved)
	}
	for node, ticket := range saved {
		if ticket.Ticket != 0 && ticket.Redeemer == 0 {
			ticket.Redeemer = unknownRedeemer
		}
		_, updateErr := updateTicketFile(config, witness, node, func(redemption) redemption { return ticket })
		err = errors.Join(err, updateErr)
	}
	return saved, errors.Join(err, batch.Delete(makeSavedTicketsKey(), nil))
}

func (h *Host) getCoVoters() map[cluster.NodeID]bool {
	isCoVoter := map[cluster.NodeID]bool{}
	for _, group := range h.ListGroups() {
		if membership := group.status.Load().Membership; slices.Contains(membership.Voters, group.replica) {
			for _, voter := range membership.Voters {
				isCoVoter[voter.Node()] = true
			}
		}
	}
	delete(isCoVoter, h.node)
	return isCoVoter
}

// listWitnessCandidates returns the other storage nodes, best first. The zones alternate, and co-voters precede the others in each.
func (h *Host) listWitnessCandidates(records map[cluster.NodeID]*cluster.Node, isCoVoter map[cluster.NodeID]bool) []cluster.NodeID {
	var coVoters, others []cluster.NodeID
	nodes := slices.Sorted(maps.Keys(records))
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, node := range nodes {
		switch {
		case node == h.node || records[node].IsGatewayOnly || records[node].State == cluster.NodeGone:
		case isCoVoter[node]:
			coVoters = append(coVoters, node)
		default:
			others = append(others, node)
		}
	}
	nodes = slices.Concat(coVoters, others)
	zoneCounts, indexesInZone := map[string]int{}, map[cluster.NodeID]int{}
	for _, node := range nodes {
		indexesInZone[node] = zoneCounts[records[node].Zone]
		zoneCounts[records[node].Zone]++
	}
	slices.SortStableFunc(nodes, func(first, second cluster.NodeID) int {
		return cmp.Compare(indexesInZone[first], indexesInZone[second])
	})
	return nodes
}

// requestTickets returns nil if fewer than minWitnessCount nodes have issued one. It calls every co-voter, which may need the offered ticket.
func (h *Host) requestTickets() ticketSet {
	if !h.hasClusterVersion(cluster.Version5) {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, stopProbeTimeout)
	defer cancel()
	records, isCoVoter := h.config.Maps.GetMap().Nodes, h.getCoVoters()
	candidates := h.listWitnessCandidates(records, isCoVoter)
	var calledNodes []cluster.NodeID
	for _, node := range candidates {
		if !records[node].IsDown && (len(calledNodes) < maxWitnessCount || isCoVoter[node]) {
			calledNodes = append(calledNodes, node)
		}
	}
	answers := async.Map(calledNodes, func(node cluster.NodeID) *issuedTicket {
		offered, err := h.issueTicket(node)
		if err != nil {
			return nil
		}
		answer, _ := issueTicketMethod.Call(ctx, h.config.Endpoint, node, offered) // After an error, the node is absent.
		return answer
	})
	issued := map[cluster.NodeID]*issuedTicket{}
	for node, value := range h.redeemer.offeredTickets.Range {
		if offered := value.(offeredTicket); time.Since(offered.offerTime) < offerLifetime {
			issued[node.(cluster.NodeID)] = offered.ticket
		}
	}
	for index, answer := range answers {
		if answer != nil {
			issued[calledNodes[index]] = answer
		}
	}
	return selectTickets(candidates, issued, isCoVoter)
}

// selectTickets takes the running witnesses. It adds those that have stopped until the co-voters, which alone keep their
// tickets in a reboot, are a majority without one of them. One running witness could never be a majority, so it then adds all.
func selectTickets(candidates []cluster.NodeID, issued map[cluster.NodeID]*issuedTicket, isCoVoter map[cluster.NodeID]bool) ticketSet {
	tickets, coVoterCount, runningCount := ticketSet{}, 0, 0
	for _, isStopping := range []bool{false, true} {
		for _, node := range candidates {
			if len(tickets) == maxWitnessCount || isStopping && runningCount > 1 && coVoterCount-1 > len(tickets)/2 {
				break
			}
			if ticket := issued[node]; ticket != nil && ticket.IsStopping == isStopping {
				if tickets[node] = ticket.Ticket; isCoVoter[node] {
					coVoterCount++
				}
			}
		}
		runningCount = len(tickets)
	}
	if len(tickets) < minWitnessCount {
		return nil
	}
	return tickets
}
