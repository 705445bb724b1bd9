package multiraft

import (
	"context"
	"maps"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// stopProbeTimeout is how long a stopping node waits before it counts a voter as absent.
const stopProbeTimeout = time.Second

// token lets a replica that stopped cleanly start once without its marker and without a full check.
//
// It states that Lineage has ended with this disk. The next start replaces Lineage in the records of all Holders,
// which only one copy of the disk can do. No other voter can confirm that start, not even with the marker,
// because that would leave the token usable. With Tickets, their witnesses admit only one start, so the holders
// that are a majority with the replica suffice.
type token struct {
	Lineage uint64 `cbor:"1,keyasint,omitempty"`
	// Holders has the lineage that each holder had at the stop. A holder counts only while that lineage is confirmed,
	// because in any other it may have been restored and have forgotten an earlier use of the token.
	// With Tickets, it also counts if that lineage is its probeAnswer.Predecessor.
	Holders map[cluster.NodeID]uint64 `cbor:"2,keyasint,omitempty"`
	// IsSealed means that the marker was written after the token, so no earlier copy of the disk can continue Lineage.
	IsSealed bool `cbor:"3,keyasint,omitempty"`
	// Tickets needs cluster.Version5.
	Tickets ticketSet `cbor:"190,keyasint,omitempty"`
	// HasMarker means that the token has Tickets, and that every start of this disk since the stop has matched the marker.
	// Any voter then counts in any lineage, as it does for a marker alone.
	HasMarker bool `cbor:"191,keyasint,omitempty"`
}

// AnnounceStop makes this node decline to hold tokens, and become the last choice as a witness.
func (h *Host) AnnounceStop() { h.isStopping.Store(true) }

// PrepareStop selects the replicas for which Close leaves a token: those whose full check would now wait for an
// absent voter, and with enough witnesses all that have two other voters. The others keep their marker, which any voter can confirm.
func (h *Host) PrepareStop() {
	h.AnnounceStop()
	h.stopRedemptions()
	tickets := h.requestTickets()
	ctx, cancel := context.WithTimeout(h.ctx, stopProbeTimeout)
	defer cancel()
	async.Map(h.ListGroups(), func(group *Group) struct{} {
		group.plannedToken.Store(group.planToken(ctx, tickets))
		return struct{}{}
	})
}

// planToken returns nil if the replica needs no token or cannot leave one.
func (g *Group) planToken(ctx context.Context, tickets ticketSet) *token {
	survey := g.newSurvey(g.status.Load().Membership)
	// The tickets have admitted this start, which has not used the token. New ones admit the next start.
	if unused := survey.lineage.Token; len(unused.Tickets) > 0 {
		if tickets == nil || !g.host.redeemer.awaitRedemptions(ctx, unused) {
			return nil
		}
		unused.Tickets = tickets
		return &unused
	}
	witnessed := &token{Lineage: survey.lineage.ID, Holders: map[cluster.NodeID]uint64{}, Tickets: tickets}
	maps.Copy(witnessed.Holders, survey.lineage.Records)
	nodes := survey.listNodesToProbe()
	for index, answer := range async.Map(nodes, func(node cluster.NodeID) *probeAnswer {
		answer, _ := g.probeWithLineage(ctx, node, 0) // An error makes the node absent.
		return answer
	}) {
		if answer == nil || answer.Lineage == 0 {
			continue
		}
		witnessed.Holders[nodes[index]] = answer.Lineage
		// Without tickets, replicas that held each other's tokens would wait for each other's checks.
		if !answer.IsStopping {
			survey.record(nodes[index], answer, nil)
		}
	}
	maps.DeleteFunc(witnessed.Holders, func(node cluster.NodeID, _ uint64) bool {
		return !survey.membership.IsVoter(survey.membership.FindMember(node))
	})
	result := survey.summarize()
	switch {
	case !result.isVoter:
		return nil
	// A sole holder is needed in any case.
	case tickets != nil && len(witnessed.Holders) > 1:
		return witnessed
	case !survey.isConfirmed() || result.hasEnoughAnswers():
		return nil
	}
	planned := &token{Lineage: survey.lineage.ID, Holders: map[cluster.NodeID]uint64{}}
	for node, answer := range survey.answers {
		if survey.isConfirmedBy(node) && survey.membership.IsVoter(survey.membership.FindMember(node)) {
			planned.Holders[node] = answer.Lineage
		}
	}
	return planned
}

// writeTokens runs after the groups and the log writer have stopped. It also saves the tickets of other nodes.
func (h *Host) writeTokens() error {
	h.stopRedemptions()
	for _, isSealed := range []bool{false, true} {
		var writes []logWrite
		for _, group := range h.ListGroups() {
			if row, hasToken := group.makeTokenRow(); hasToken {
				row.Token.IsSealed = isSealed
				writes = append(writes, logWrite{group: group, lineage: &lineageState{lineageRow: row}})
			}
		}
		if err := h.writer.persist(writes); err != nil {
			return err
		}
	}
	return h.saveTickets()
}

// makeTokenRow returns the row with the planned token, unless the replica has left the lineage or the token that the plan continues.
func (g *Group) makeTokenRow() (_ lineageRow, hasToken bool) {
	planned, state := g.plannedToken.Load(), g.lineage.Load()
	switch {
	case planned == nil:
	case g.check == nil && planned.Lineage == state.ID:
		return lineageRow{Records: state.Records, Sources: state.Sources, Token: *planned}, true
	case g.getState() == StateUnconfirmed && planned.Lineage == state.Token.Lineage:
		return lineageRow{ID: state.ID, Records: state.Records, Sources: state.Sources, Token: *planned}, true
	}
	return lineageRow{}, false
}
