package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// recoveryProposal is a plan with its inputs.
type recoveryProposal struct {
	observation *health.Observation
	recovery    *health.Recovery
	// branches has the fields of control.Recovery that describe a merge, if the map has several branches.
	branches control.Recovery
}

// proposeRecovery plans from the newest map of the answering nodes, or from the merge of its branches.
func (s *Service) proposeRecovery(ctx context.Context, request *adminapi.RecoverRequest) (*recoveryProposal, error) {
	if _, isCurrent, _ := s.observer.GetNewestMap(ctx); !isCurrent {
		branches := s.config.Control.FetchNewestMap(ctx)
		if !branches.IsComplete() {
			return nil, errors.New("a node has a map of another history and did not send it in time; repeat the command")
		}
		if len(branches.Heads) > 1 {
			if proposal, err := s.proposeMerge(ctx, request, branches); err != nil || proposal.branches.Base != nil {
				return proposal, err
			}
		}
	}
	o, err := s.observer.Observe(ctx, recoveryReportTimeout)
	if err != nil {
		return nil, err
	}
	recovery, err := s.planRecovery(ctx, o, request)
	return &recoveryProposal{observation: o, recovery: recovery}, err
}

// proposeMerge plans with the nodes of all branches. It sets no Base unless the plan recovers the control group.
func (s *Service) proposeMerge(ctx context.Context, request *adminapi.RecoverRequest, branches *control.Branches) (*recoveryProposal, error) {
	base := branches.SelectHead(0)
	proposal, err := s.planFromBase(ctx, request, base, branches.Heads)
	if err != nil {
		return nil, err
	}
	// The first plan selects the survivor, whose branch must be the base.
	if selected := branches.SelectHead(proposal.recovery.Survivors[cluster.ControlGroup].Node()); selected != base {
		base = selected
		if proposal, err = s.planFromBase(ctx, request, base, branches.Heads); err != nil {
			return nil, err
		}
	}
	if _, recoversControl := proposal.recovery.NewVoters[cluster.ControlGroup]; !recoversControl {
		return proposal, nil
	}
	proposal.branches = control.Recovery{Base: base, Heads: branches.Heads, UsedBuckets: s.listUsedBuckets(ctx, proposal.observation, branches.Heads)}
	proposal.branches.AnsweringNodes = slices.Collect(maps.Keys(proposal.observation.Reports))
	merge := control.MergeBranches(base, branches.Heads, proposal.branches.UsedBuckets)
	proposal.recovery.IsMerge, proposal.recovery.Conflicts = true, append(merge.Conflicts, proposal.recovery.Conflicts...)
	if shards := proposal.observation.ListSplitShards(); len(shards) > 0 {
		proposal.recovery.Conflicts = append(proposal.recovery.Conflicts, "The voters of these shards were restored to before a move, so each has two histories: "+
			strings.Join(shards, " ")+". They will stop, and their recovery keeps the writes of one. Back up the objects that were written since the restore first, and repeat the dry run afterwards.")
	}
	recreatesShard := slices.ContainsFunc(proposal.recovery.Groups, func(row adminapi.GroupRecovery) bool { return row.Survivor == "" })
	for _, node := range merge.OmittedNodes {
		if recreatesShard && branches.HasAnswered(node.ID) {
			return nil, newBadRequest("some groups have no survivor, and the node at %s may have them, but each history has its own node %q; stop that node to give its data up",
				node.PeerAddress, node.Name)
		}
	}
	return proposal, nil
}

func (s *Service) planFromBase(ctx context.Context, request *adminapi.RecoverRequest, base *cluster.Map, heads []*cluster.Map) (*recoveryProposal, error) {
	o := &health.Observation{Time: s.config.Clock.Now(), Map: control.MergeBranches(base, heads, nil).Map}
	o.Reports, o.Errors = observer.CallNodes(ctx, s.observer, o.Map, observer.ListPresentNodes(o.Map),
		observer.LimitCalls(ctx, recoveryReportTimeout, func(ctx context.Context, node cluster.NodeID) (*health.NodeReport, error) {
			return observer.ReportMethod.Call(ctx, s.config.Endpoint, node, &observer.ReportRequest{})
		}))
	recovery, err := s.planRecovery(ctx, o, request)
	return &recoveryProposal{observation: o, recovery: recovery}, err
}

// listUsedBuckets returns the buckets of heads that have objects, or all of them unless every shard answers.
func (s *Service) listUsedBuckets(ctx context.Context, o *health.Observation, heads []*cluster.Map) []cluster.BucketID {
	counts, isPartial := s.config.CountObjects(ctx, o)
	isUsed := map[cluster.BucketID]bool{}
	for _, head := range heads {
		for _, bucket := range head.Buckets {
			if isPartial || counts[bucket.ID] > 0 {
				isUsed[bucket.ID] = true
			}
		}
	}
	return slices.Collect(maps.Keys(isUsed))
}
