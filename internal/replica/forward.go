package replica

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/cluster"
)

const forwardTimeout = 10 * time.Second

// forwardBody stores body on every target and returns at a quorum. The remaining copies have no memory bound.
func (s *Service) forwardBody(membership cluster.Membership, request StoreRequest, body *buffer.Buffer) *StoreResponse {
	request.IsForwarded = false
	targets := membership.ListBodyTargets()
	receipts := make(chan cluster.ReplicaID, len(targets))
	for _, target := range targets {
		body.Retain()
		s.forwarders.Go(func() {
			defer body.Release()
			ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
			defer cancel()
			response, _, err := StoreBody.CallWithBodies(ctx, s.config.Endpoint, target.Node(), &request, body)
			if err != nil {
				response = &StoreResponse{}
			}
			receipts <- response.Receipt
		})
	}
	response := &StoreResponse{}
	for range targets {
		if receipt := <-receipts; receipt != 0 {
			response.Receipt, response.Receipts = receipt, append(response.Receipts, receipt)
		}
		if membership.HasQuorum(response.Receipts) {
			return response
		}
	}
	return &StoreResponse{Refusal: RefusalNoReplica}
}
