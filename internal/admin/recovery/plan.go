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
	"github.com/kavrel/kavrel/internal/multiraft"
)

// proposal is a plan with its inputs.
type proposal struct {
	observation *health.Observation
	recovery    *health.Recovery
	// maps has the fields of control.Recovery that describe the maps, if the plan recovers the control group.
	maps control.Recovery
}

func (p *proposal) recoversControl() bool {
	_, isPlanned := p.recovery.NewVoters[cluster.ControlGroup]
	return isPlanned
}

// proposeRecovery plans from the newest map of the history that continues.
func (s *Service) proposeRecovery(ctx context.Context, request *adminapi.RecoverRequest) (*proposal, error) {
	m, isCurrent, err := s.observer.GetNewestMap(ctx)
	if err != nil {
		return nil, err
	}
	if isExcluded := s.config.Control.GetExclusion() != nil || s.config.Control.HasExcludedVoter(ctx, m); !isCurrent || isExcluded {
		if p, err := s.proposeControlRecovery(ctx, request, isExcluded); err != nil || p.recoversControl() {
			return p, err
		}
	}
	o, err := s.observer.Observe(ctx, recoveryReportTimeout)
	if err != nil {
		return nil, err
	}
	p, err := s.planRecovery(ctx, o, request)
	if err == nil && p.recoversControl() {
		// The control group has stopped meanwhile.
		return s.proposeControlRecovery(ctx, request, false)
	}
	return p, err
}

// proposeControlRecovery compares the maps of all answering nodes. The plan omits the control group if that has a majority,
// unless isExcluded says that this node or a control voter is excluded.
func (s *Service) proposeControlRecovery(ctx context.Context, request *adminapi.RecoverRequest, isExcluded bool) (*proposal, error) {
	survey := s.config.Control.SurveyMaps(ctx)
	if !survey.IsComplete() {
		return nil, errors.New("a node has a map of another history and did not send it in time; repeat the command")
	}
	kept := survey.SelectHead(control.HeadPreference{})
	p, err := s.planFromHead(ctx, request, survey, kept, isExcluded)
	if err != nil {
		return nil, err
	}
	// The first plan selects the survivors, whose history must be that of the map.
	if selected := survey.SelectHead(p.recovery.Preference); selected.Map != kept.Map {
		kept = selected
		if p, err = s.planFromHead(ctx, request, survey, kept, isExcluded); err != nil {
			return nil, err
		}
	}
	if !p.recoversControl() {
		return p, nil
	}
	if err := s.checkControlRecovery(ctx, survey, p); err != nil {
		return nil, err
	}
	p.maps.ReplacedMaps, p.maps.AnsweringNodes = survey.ListReplacedMaps(kept), slices.Collect(maps.Keys(p.observation.Reports))
	p.recovery.MapVersion, p.recovery.IsUpgrade = kept.Map.Version, kept.Map.ClusterVersion < cluster.Version4
	s.describeDiscardedMaps(ctx, survey, p)
	return p, nil
}

// planFromHead plans with the nodes of kept, and with the answering nodes that only the other heads of survey have.
func (s *Service) planFromHead(ctx context.Context, request *adminapi.RecoverRequest, survey *control.Survey, kept control.Branch, isExcluded bool) (*proposal, error) {
	var discarded []*cluster.Map
	for _, head := range survey.Heads {
		if head.Map != kept.Map {
			discarded = append(discarded, head.Map)
		}
	}
	o := &health.Observation{
		Time: s.config.Clock.Now(), Map: control.AddAnsweringNodes(kept.Map, discarded, survey.HasAnswered), IsHistoryExcluded: isExcluded,
	}
	s.collectReports(ctx, o, observer.ListPresentNodes(o.Map))
	p, err := s.planRecovery(ctx, o, request)
	if err != nil {
		return nil, err
	}
	p.maps = control.Recovery{Kept: kept, Discarded: discarded}
	return p, nil
}

// collectReports sets o.Reports and o.Errors.
func (s *Service) collectReports(ctx context.Context, o *health.Observation, nodes []cluster.NodeID) {
	o.Reports, o.Errors = observer.CallNodes(ctx, s.observer, o.Map, nodes,
		observer.LimitCalls(ctx, recoveryReportTimeout, func(ctx context.Context, node cluster.NodeID) (*health.NodeReport, error) {
			return observer.ReportMethod.Call(ctx, s.config.Endpoint, node, &observer.ReportRequest{})
		}))
}

// checkControlRecovery returns an error if an answering node must be stopped or upgraded first.
func (s *Service) checkControlRecovery(ctx context.Context, survey *control.Survey, p *proposal) error {
	m := p.observation.Map
	if len(survey.ForeignAddresses) > 0 {
		return newBadRequest("the nodes at %s run with a recovery that %s lacks, so another would leave two clusters; "+
			"to keep their history, send the command to one of them, and to give it up, stop them first", strings.Join(survey.ForeignAddresses, ", "), s.config.Name)
	}
	if err := s.checkReleases(ctx, m); err != nil {
		return err
	}
	if !slices.ContainsFunc(p.recovery.Groups, func(row adminapi.GroupRecovery) bool { return row.Survivor == "" }) {
		return nil
	}
	for _, other := range p.maps.Discarded {
		for id, node := range other.Nodes {
			if m.Nodes[id] == nil && survey.HasAnswered(id) {
				return newBadRequest("some groups have no survivor, and the node at %s may have them, but each history has its own node %q; stop that node to give its data up",
					node.PeerAddress, node.Name)
			}
		}
	}
	return nil
}

// checkReleases returns an error if an answering node of m lacks the version that a recovery of the control group sets.
func (s *Service) checkReleases(ctx context.Context, m *cluster.Map) error {
	if names := s.config.Control.ListEarlierReleases(ctx, m); len(names) > 0 {
		return newBadRequest("a recovery of the control group needs cluster version %d, which the release of %s lacks; upgrade every running node, and repeat the command",
			cluster.Version4, strings.Join(names, ", "))
	}
	return nil
}

func (s *Service) planRecovery(ctx context.Context, o *health.Observation, request *adminapi.RecoverRequest) (_ *proposal, err error) {
	var quarantined []multiraft.QuarantinedReplica
	if !request.ShouldIgnoreQuarantined {
		if quarantined, err = s.fetchQuarantinedReplicas(ctx, o); err != nil {
			return nil, err
		}
	}
	historyNodes, err := findHistoryNodes(o, request.HistoryNodes)
	if err != nil {
		return nil, err
	}
	readable := slices.DeleteFunc(slices.Clone(quarantined), func(replica multiraft.QuarantinedReplica) bool { return replica.ReadError != "" })
	recovery, err := o.PlanRecoveryOfHistory(historyNodes, readable)
	if err == nil {
		err = checkUnreadableFiles(o.Map, recovery, quarantined)
	}
	return &proposal{observation: o, recovery: recovery}, err
}

// findHistoryNodes returns the IDs of the nodes with names. Each must answer, or its history would be discarded.
func findHistoryNodes(o *health.Observation, names []string) (nodes []cluster.NodeID, err error) {
	for _, name := range names {
		node := o.Map.FindNode(name)
		if node == nil || o.Reports[node.ID] == nil {
			return nil, newBadRequest("--keep-history-of names %q, expected a member of the cluster that answers", name)
		}
		nodes = append(nodes, node.ID)
	}
	return nodes, nil
}
