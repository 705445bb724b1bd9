package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

var (
	listQuarantinedMethod = peer.Method[peer.Empty, []multiraft.QuarantinedReplica]{Name: "admin.list-quarantined", Class: transport.ClassMetadata}
	quarantineMethod      = peer.Method[forceRequest, peer.Empty]{Name: "admin.quarantine", Class: transport.ClassMetadata}
)

// fetchQuarantinedReplicas asks the nodes that answered in o.
func (s *Service) fetchQuarantinedReplicas(ctx context.Context, o *health.Observation) (replicas []multiraft.QuarantinedReplica, err error) {
	nodes := slices.Collect(maps.Keys(o.Reports))
	lists, failures := observer.CallNodes(ctx, s.observer, o.Map, nodes, observer.LimitCalls(ctx, recoveryReportTimeout,
		func(ctx context.Context, node cluster.NodeID) (*[]multiraft.QuarantinedReplica, error) {
			return listQuarantinedMethod.Call(ctx, s.config.Endpoint, node, &peer.Empty{})
		}))
	for node, err := range failures {
		return nil, newQuarantineListError(o.Map, node, err)
	}
	if replicas, err = s.fetchReplicasOfSuccessors(ctx, o); err != nil {
		return nil, err
	}
	for _, list := range lists {
		replicas = append(replicas, *list...)
	}
	return slices.DeleteFunc(replicas, func(replica multiraft.QuarantinedReplica) bool {
		return replica.FormerCluster != nil && *replica.FormerCluster != o.Map.ClusterID
	}), nil
}

func newQuarantineListError(m *cluster.Map, node cluster.NodeID, cause error) error {
	return fmt.Errorf("list the quarantined replicas of %s (repeat the command, or pass --ignore-quarantined): %w", health.GetNodeName(m, node), cause)
}

// checkUnreadableFiles returns an error if a quarantine file that cannot be read may have the newest writes of a group of recovery.
func checkUnreadableFiles(m *cluster.Map, recovery *health.Recovery, quarantined []multiraft.QuarantinedReplica) error {
	for _, replica := range quarantined {
		for _, row := range recovery.Groups {
			if replica.ReadError != "" && replica.MayBelongTo(row.Group) {
				return newBadRequest("quarantine/%s on %s may have the newest writes of group %s, and cannot be read (%s); make it readable, or move it out of that directory to give up only that file",
					replica.FileName, health.GetSourceNodeName(m, &replica), row.Group, replica.ReadError)
			}
		}
	}
	return nil
}

// fetchReplicasOfSuccessors asks the new incarnations that cannot join before the control group is recovered, and
// so cannot supply that group. It omits an address that does not answer.
func (s *Service) fetchReplicasOfSuccessors(ctx context.Context, o *health.Observation) (replicas []multiraft.QuarantinedReplica, err error) {
	silentNodes := slices.DeleteFunc(observer.ListPresentNodes(o.Map), func(node cluster.NodeID) bool { return o.Reports[node] != nil })
	fetchList := observer.LimitCalls(ctx, recoveryReportTimeout, func(ctx context.Context, node cluster.NodeID) (*[]multiraft.QuarantinedReplica, error) {
		return listQuarantinedMethod.CallAddress(ctx, s.config.Endpoint, o.Map.Nodes[node].PeerAddress, &peer.Empty{})
	})
	type answer struct {
		list *[]multiraft.QuarantinedReplica
		err  error
	}
	for index, received := range async.Map(silentNodes, func(node cluster.NodeID) answer {
		list, err := fetchList(node)
		return answer{list, err}
	}) {
		if received.err == nil {
			replicas = append(replicas, *received.list...)
		} else if errors.As(received.err, new(*peer.RemoteError)) {
			return nil, newQuarantineListError(o.Map, silentNodes[index], received.err)
		}
	}
	return slices.DeleteFunc(replicas, func(replica multiraft.QuarantinedReplica) bool {
		return replica.Group == cluster.ControlGroup || o.Map.Nodes[replica.Node] != nil
	}), nil
}

// waitForSources returns once every answering node knows the nodes of recovery.Sources, which planned may lack.
func (s *Service) waitForSources(ctx context.Context, planned *cluster.Map, recovery *health.Recovery) error {
	var nodes []cluster.NodeID
	var names []string
	for _, source := range recovery.Sources {
		if planned.Nodes[source.Node] == nil && !slices.Contains(nodes, source.Node) {
			nodes, names = append(nodes, source.Node), append(names, health.GetSourceNodeName(planned, source))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for joinedVersion := uint64(0); len(nodes) > 0; {
		o, err := s.observer.Observe(ctx, observer.ReportTimeout)
		if err == nil && !slices.ContainsFunc(nodes, func(node cluster.NodeID) bool { return o.Reports[node] == nil }) {
			joinedVersion = cmp.Or(joinedVersion, o.Map.Version)
			if !slices.ContainsFunc(slices.Collect(maps.Values(o.Reports)), func(report *health.NodeReport) bool { return report.MapVersion < joinedVersion }) {
				break
			}
		}
		if !async.Sleep(ctx, pollInterval) {
			return fmt.Errorf("nodes %v have quarantined replicas but have not joined; repeat the command, or pass --ignore-quarantined", names)
		}
	}
	return nil
}

func (s *Service) handleListQuarantined(ctx context.Context, _ cluster.NodeID, _ *peer.Empty) (*[]multiraft.QuarantinedReplica, error) {
	if s.config.Host == nil {
		return &[]multiraft.QuarantinedReplica{}, nil
	}
	if err := s.config.WaitForFormerReplicas(ctx); err != nil {
		return nil, err
	}
	replicas, err := s.config.Host.ListQuarantinedReplicas()
	for index := range replicas {
		replicas[index].NodeName = s.config.Name
	}
	return &replicas, err
}

func (s *Service) handleQuarantine(_ context.Context, _ cluster.NodeID, request *forceRequest) (*peer.Empty, error) {
	if s.config.Host == nil {
		return nil, errStoresNothing
	}
	return &peer.Empty{}, s.config.Host.QuarantineReplica(request.Group, errors.New("a recovery chose a quarantined replica with a longer log"))
}

// restoreQuarantinedReplica starts a group from request.Source, with membership.
func (s *Service) restoreQuarantinedReplica(ctx context.Context, request *forceRequest, membership cluster.Membership) error {
	repairState := func(*metastore.Store, cluster.GroupID) error { return nil }
	if request.Group != cluster.ControlGroup {
		// A missing row makes a live body look like an orphan.
		if err := s.config.Control.SetOrphanDeletion(ctx, request.Group, true); err != nil {
			return fmt.Errorf("suspend orphan deletion: %w", err)
		}
		membership.PlacementVersion, repairState = s.config.Control.GetMap().GetPlacement(request.Group).Version, shard.RebuildDerivedRows
	}
	// The survivors will be destroyed as former members, and may have the only copy of a row that the source lacks.
	for _, survivor := range request.Survivors {
		if _, err := quarantineMethod.Call(ctx, s.config.Endpoint, survivor.Node(), &forceRequest{Group: request.Group}); err != nil {
			return fmt.Errorf("quarantine replica %s: %w", survivor, err)
		}
	}
	return s.config.Host.RestoreQuarantinedReplica(ctx, request.Source, membership, repairState)
}

// ResumeOrphanDeletion lets the shards delete bodies without a reference again, after Recover has suspended that.
func (s *Service) ResumeOrphanDeletion(ctx context.Context, request *adminapi.ShardsRequest) (*adminapi.Empty, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	if len(request.Shards) == 0 || int(slices.Max(request.Shards)) >= len(m.Shards) {
		return nil, newBadRequest("shards is %v, expected one or more numbers from 0 to %d", request.Shards, len(m.Shards)-1)
	}
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	for _, number := range request.Shards {
		if reason := o.GetGroup(cluster.GroupID(number)).ExplainNeededOrphans(); reason != "" {
			return nil, newBadRequest("shard %d may need fragments without a stripe, because %s; wait until it is healed, and write off what is lost", number, reason)
		}
	}
	for _, number := range request.Shards {
		if err := s.config.Control.SetOrphanDeletion(ctx, cluster.GroupID(number), false); err != nil {
			return nil, err
		}
	}
	return &adminapi.Empty{}, nil
}
