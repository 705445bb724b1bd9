package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	pollInterval = 25 * time.Millisecond
	// holderPollInterval replaces it for rounds in which holders check their slots.
	holderPollInterval = 250 * time.Millisecond
	// maxWatchedGroupCount bounds the groups that are polled between two rounds.
	maxWatchedGroupCount = 32
)

func getRoundInterval(status *adminapi.Status) time.Duration {
	interval := max(pollInterval, status.GetRoundInterval())
	if status.Coding != nil {
		return max(interval, holderPollInterval)
	}
	return interval
}

// WaitHealed returns as soon as a round finds the cluster healed, or with the latest summary after MaxWaitMillis.
// Between rounds it polls only groups with a defect, so it sends few requests and returns promptly.
// A replica needs the bodies of the writes that preceded the wait or, if that is later, its own return to a leader.
func (s *Server) WaitHealed(ctx context.Context, request *adminapi.WaitRequest) (*adminapi.WaitResult, error) {
	var requests observer.ReportRequests
	if len(request.ContinuationToken) > 0 {
		if err := codec.Unmarshal(request.ContinuationToken, &requests); err != nil {
			return nil, newBadRequest("continuation_token is not from a result of this operation: %v", err)
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, time.Duration(request.MaxWaitMillis)*time.Millisecond)
	defer cancel()
	// A round costs a report for each replica, so it follows a large rebuild. Without reports, every group has a defect.
	if m := s.config.Control.GetMap(); m != nil && hasLargeRebuild(m) {
		s.waitForGroups(waitCtx, (&health.Observation{Map: m}).ListGroups(), requests)
	}
	status, o := s.buildStatus(ctx, requests)
	rounds := rate.NewLimiter(rate.Every(getRoundInterval(status)), 1)
	for !request.IsSatisfiedBy(&status.Summary) {
		if requests = observer.BuildRepeatedRequests(o); o != nil {
			s.waitForGroups(waitCtx, o.ListGroups(), requests)
		}
		if waitCtx.Err() != nil || !async.Sleep(waitCtx, rounds.Reserve().Delay()) {
			return &adminapi.WaitResult{Summary: status.Summary, ContinuationToken: codec.Marshal(requests)}, nil
		}
		status, o = s.buildStatus(ctx, requests)
	}
	return &adminapi.WaitResult{Summary: status.Summary}, nil
}

// waitForGroups returns when ctx ends, or when those of groups with the largest backlogs have no defect.
// It polls the slowest one, and asks the others again each time that one has healed.
func (s *Server) waitForGroups(ctx context.Context, allGroups []*health.Group, requests observer.ReportRequests) {
	refreshGroup := func(group *health.Group) *health.Group {
		return s.observer.ObserveGroup(ctx, s.config.Control.GetMap(), group.ID, requests)
	}
	isHealed := func(group *health.Group) bool { return group.FindDefect() == "" }
	for groups := slices.Clone(allGroups); ctx.Err() == nil; {
		if m := s.waitForLargeRebuild(ctx); m != nil {
			groups = slices.DeleteFunc(slices.Clone(allGroups), func(group *health.Group) bool { return !isRebuilding(m.GetPlacement(group.ID)) })
		}
		if groups = slices.DeleteFunc(groups, isHealed); len(groups) == 0 {
			return
		}
		slices.SortFunc(groups, func(a, b *health.Group) int {
			_, firstBytes := a.GetBacklog()
			_, secondBytes := b.GetBacklog()
			return cmp.Compare(secondBytes, firstBytes)
		})
		for !isHealed(refreshGroup(groups[0])) {
			if !async.Sleep(ctx, pollInterval) {
				return
			}
		}
		groups = async.Map(groups[1:min(len(groups), maxWatchedGroupCount)], refreshGroup)
	}
}

func isRebuilding(placement *cluster.Placement) bool {
	return placement != nil && placement.Reason == cluster.MoveRebuild
}

func hasLargeRebuild(m *cluster.Map) bool {
	return countUnsettledGroups(m)["rebuild"] > maxWatchedGroupCount
}

// waitForLargeRebuild waits, without a request, while the node's map has over maxWatchedGroupCount groups in a rebuild.
// It returns the last map if it has waited, and otherwise nil.
func (s *Server) waitForLargeRebuild(ctx context.Context) *cluster.Map {
	for hasWaited := false; ; hasWaited = true {
		m, mapChanged := s.config.Control.WatchMap()
		if !hasLargeRebuild(m) || ctx.Err() != nil {
			if hasWaited {
				return m
			}
			return nil
		}
		select {
		case <-ctx.Done():
		case <-mapChanged:
		}
	}
}
