package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// electionTimeout is how long a check waits for a group that has a majority to elect a leader.
const electionTimeout = 5 * time.Second

// PreviewDrain lists the moves that SetDraining would cause, or returns the error with which it would be refused.
func (s *Server) PreviewDrain(ctx context.Context, request *adminapi.NodeRequest) (*adminapi.DrainPreview, error) {
	transfers, err := s.config.Control.PreviewDrain(ctx, request.Node)
	if err != nil {
		return nil, err
	}
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	byteCounts := map[cluster.GroupID]int64{}
	for _, group := range o.ListGroups() {
		byteCounts[group.ID] = group.GetNewestReport().ByteCount
	}
	preview := &adminapi.DrainPreview{Moves: []adminapi.Move{}}
	for _, transfer := range transfers {
		move := adminapi.Move{Group: transfer.Group.String(), Bytes: byteCounts[transfer.Group]}
		if transfer.Target != 0 {
			move.Target = health.GetNodeName(o.Map, transfer.Target)
		}
		preview.Moves = append(preview.Moves, move)
	}
	return preview, nil
}

// SetDraining starts to move all replicas off a node, or cancels that.
func (s *Server) SetDraining(ctx context.Context, request *adminapi.NodeFlagRequest) (*adminapi.Empty, error) {
	if request.IsSet {
		return &adminapi.Empty{}, s.config.Control.DrainNode(ctx, request.Node)
	}
	return &adminapi.Empty{}, s.config.Control.CancelDrain(ctx, request.Node)
}

// GetDrainProgress counts the groups that still depend on a node, according to the control group.
// Once there are none, it asks the nodes whether this one may still have the last copy of a body.
func (s *Server) GetDrainProgress(ctx context.Context, request *adminapi.NodeRequest) (*adminapi.DrainProgress, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	node, err := findNode(m, request.Node)
	if err != nil {
		return nil, err
	}
	progress := placement.GetDrainProgress(m, node.ID)
	result := &adminapi.DrainProgress{
		IsDraining: node.IsDrainRequested, WaitingCount: progress.WaitingCount, MovingCount: progress.MovingCount,
		IsSafeToRemove: progress.IsSafeToRemove(),
	}
	if names := health.ListWithheldTargets(m, node); len(names) > 0 {
		result.Reason = fmt.Sprintf("%d replicas are waiting, and these nodes take none until `kavrel node maintenance NAME off`: %s", progress.WaitingCount, strings.Join(names, ", "))
	} else if cause := health.ExplainDrain(m, placement.Options{}, node); cause != "" {
		result.Reason = fmt.Sprintf("%d replicas are waiting, because %s", progress.WaitingCount, cause)
	}
	if result.IsSafeToRemove {
		o, err := s.observer.Observe(ctx, observer.ReportTimeout)
		if err != nil {
			return nil, err
		}
		if err := o.CheckLastCopies(node.ID); err != nil {
			result.IsSafeToRemove, result.Reason, result.HasUnprovenWrites = false, err.Error(), errors.Is(err, health.ErrUnprovenWrites)
		}
	}
	return result, nil
}

// SetMaintenance sets whether a node may stay down without losing its replicas.
func (s *Server) SetMaintenance(ctx context.Context, request *adminapi.NodeFlagRequest) (*adminapi.Empty, error) {
	return &adminapi.Empty{}, s.config.Control.SetMaintenance(ctx, request.Node, request.IsSet)
}

// RemoveNode removes a node permanently.
func (s *Server) RemoveNode(ctx context.Context, request *adminapi.RemoveRequest) (*adminapi.Empty, error) {
	if !request.IsForced {
		if err := s.checkRemoval(ctx, request.Node); err != nil {
			return nil, err
		}
	}
	return &adminapi.Empty{}, s.config.Control.RemoveNode(ctx, request.Node, request.IsForced)
}

// checkRemoval repeats health.Observation.CheckRemoval for electionTimeout, because the node may have just stopped.
func (s *Server) checkRemoval(ctx context.Context, name string) error {
	for deadline := time.Now().Add(electionTimeout); ; {
		o, err := s.observer.Observe(ctx, observer.ReportTimeout)
		if err != nil {
			return err
		}
		node, err := findNode(o.Map, name)
		if err != nil {
			return err
		}
		if err = o.CheckRemoval(node.ID); err == nil {
			return nil
		}
		if time.Now().After(deadline) || !async.Sleep(ctx, pageRetryDelay) {
			if _, isStartupWait := errors.AsType[*health.StartupWaitError](err); isStartupWait {
				return fmt.Errorf("%w: remove %q: %w", control.ErrUnsafe, name, err)
			}
			return fmt.Errorf("%w: remove %q: %w; wait until that has ended, or pass --force to accept the loss", control.ErrUnsafe, name, err)
		}
	}
}

// SkipNode ends the wait for an absent node in every start-up check. It does not need the control group.
func (s *Server) SkipNode(ctx context.Context, request *adminapi.NodeRequest) (*adminapi.SkipResult, error) {
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	node, err := findNode(o.Map, request.Node)
	if err != nil {
		return nil, err
	}
	if o.Reports[node.ID] != nil {
		return nil, newError(http.StatusConflict, "%s answers, so skipping it would risk data for nothing; check its connections to the waiting nodes", node.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, observer.ReportTimeout)
	defer cancel()
	results, _ := observer.CallNodes(ctx, s.observer, o.Map, observer.ListPresentNodes(o.Map), func(target cluster.NodeID) (*adminapi.SkipResult, error) {
		return skipMethod.Call(ctx, s.config.Endpoint, target, &skipRequest{Node: node.ID})
	})
	total := &adminapi.SkipResult{}
	for _, result := range results {
		total.ReplicaCount += result.ReplicaCount
	}
	return total, nil
}

// DrainDisk returns once the bodies of a directory are on the other disks of its node, or cancels that.
func (s *Server) DrainDisk(ctx context.Context, request *adminapi.DiskRequest) (*adminapi.Empty, error) {
	m, _, err := s.observer.GetNewestMap(ctx)
	if err != nil {
		return nil, err
	}
	node, err := findNode(m, request.Node)
	if err != nil {
		return nil, err
	}
	if _, err := drainDiskMethod.Call(ctx, s.config.Endpoint, node.ID, request); err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	return &adminapi.Empty{}, nil
}
