package multiraft

import (
	"context"
	"sync"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// ticketRedeemer redeems this node's tickets once for all its replicas. It continues after their checks have ended,
// so that no copy of the disk can use the tickets either.
type ticketRedeemer struct {
	// startRows has the row with which each replica started. It is immutable.
	startRows map[cluster.GroupID]lineageRow
	// offeredTickets maps a cluster.NodeID to the offeredTicket that it sent at its latest stop.
	offeredTickets sync.Map
	// boundNodes has each cluster.NodeID for which bindLoadedTicket has succeeded.
	boundNodes sync.Map
	cancel     context.CancelFunc
	calls      sync.WaitGroup

	mutex sync.Mutex
	// answers has a key for each ticket whose first call has ended. The value is zero until the witness answers.
	answers map[uint64]redemptionAnswer
	// changed is closed and replaced at each change of answers.
	changed chan struct{}
}

// redemptionCounts counts the tickets of one token.
type redemptionCounts struct {
	acceptedCount int
	// savedCount is the number of accepted ones with redemptionAnswer.IsSaved.
	savedCount int
	// pendingCount is the number whose first call has not ended.
	pendingCount int
}

// getRequiredTicketCount returns a majority, or with the marker the smallest number that intersects every majority.
// Only one start can match the marker.
func (t *token) getRequiredTicketCount() int {
	if t.HasMarker {
		return len(t.Tickets) - len(t.Tickets)/2
	}
	return len(t.Tickets)/2 + 1
}

func (h *Host) startRedemptions() {
	r := &h.redeemer
	r.startRows, r.answers, r.changed = map[cluster.GroupID]lineageRow{}, map[uint64]redemptionAnswer{}, make(chan struct{})
	witnesses := map[uint64]cluster.NodeID{}
	for _, group := range h.ListGroups() {
		row := group.lineage.Load().lineageRow
		for witness, ticket := range row.Token.Tickets {
			witnesses[ticket], r.startRows[group.id] = witness, lineageRow{ID: row.ID, Token: row.Token}
		}
	}
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(h.ctx)
	for ticket, witness := range witnesses {
		request := &redemption{Ticket: ticket, Redeemer: h.writer.marker.position.Series}
		r.calls.Go(func() { h.redeemTicket(ctx, witness, request) })
	}
}

// stopRedemptions precedes requestTickets, because a witness issues an unredeemed ticket again.
func (h *Host) stopRedemptions() {
	h.redeemer.cancel()
	h.redeemer.calls.Wait()
}

// redeemTicket repeats the call until witness answers or is gone.
func (h *Host) redeemTicket(ctx context.Context, witness cluster.NodeID, request *redemption) {
	r := &h.redeemer
	for interval := minProbeRetryInterval; ; interval = min(2*interval, maxProbeRetryInterval) {
		callCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		answer, err := redeemTicketMethod.Call(callCtx, h.config.Endpoint, witness, request)
		cancel()
		if err != nil {
			answer = &redemptionAnswer{}
		}
		r.mutex.Lock()
		close(r.changed)
		r.answers[request.Ticket], r.changed = *answer, make(chan struct{})
		r.mutex.Unlock()
		if clusterMap := h.config.Maps.GetMap(); err == nil || clusterMap != nil && clusterMap.IsGone(witness) || !async.Sleep(ctx, interval) {
			return
		}
	}
}

// countRedemptions also returns a channel that is closed once counts may have changed.
func (r *ticketRedeemer) countRedemptions(tickets ticketSet) (counts redemptionCounts, changed <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, ticket := range tickets {
		switch answer, hasEnded := r.answers[ticket]; {
		case !hasEnded:
			counts.pendingCount++
		case answer.IsAccepted:
			if counts.acceptedCount++; answer.IsSaved {
				counts.savedCount++
			}
		}
	}
	return counts, r.changed
}

// awaitRedemptions reports whether this node has redeemed enough tickets of t. It waits only for first calls, and only until then.
func (r *ticketRedeemer) awaitRedemptions(ctx context.Context, t token) bool {
	for {
		counts, changed := r.countRedemptions(t.Tickets)
		if isRedeemed := counts.acceptedCount >= t.getRequiredTicketCount(); isRedeemed || counts.pendingCount == 0 || ctx.Err() != nil {
			return isRedeemed
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// getPredecessor returns the lineage that ended with the token from which lineage began, or zero. It requires a shutdown:
// enough witnesses have stopped since they issued their tickets, and have then admitted this start.
func (r *ticketRedeemer) getPredecessor(group cluster.GroupID, lineage uint64) uint64 {
	row := r.startRows[group]
	if counts, _ := r.countRedemptions(row.Token.Tickets); row.ID != lineage || counts.savedCount < row.Token.getRequiredTicketCount() {
		return 0
	}
	return row.Token.Lineage
}
