package scrub

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	startDelay      = time.Minute
	minPassInterval = 5 * time.Minute
	// degradedInterval replaces minPassInterval for the comparison of a group with a voter that is down.
	degradedInterval = 10 * time.Second
	// maxDegradedComparisonCount bounds the concurrent ones, each of which may wait digestTimeout for that voter.
	maxDegradedComparisonCount = 64
	// maxBytesPerSecond bounds the CPU time of each kind of pass (journal/metadata-scrub.md).
	maxBytesPerSecond = 1 << 20
)

// passStep does the next part of a pass, and stores its cursor so that a restart continues there.
type passStep func(ctx context.Context) (byteCount int64, isDone bool, err error)

func (s *Service) runPasses(ctx context.Context, step passStep) {
	for delay := startDelay; async.Sleep(ctx, delay); {
		startTime := time.Now()
		var byteCount int64
		var err error
		for isDone := false; s.waitForBudget(ctx, byteCount) && !isDone && err == nil; {
			byteCount, isDone, err = step(ctx)
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the metadata scrub failed and will be resumed", "error", err)
		}
		delay = minPassInterval - time.Since(startTime)
	}
}

// waitForBudget waits for the time that byteCount takes at the scrub rate, and while the scrub is paused.
// It returns false when ctx ends.
func (s *Service) waitForBudget(ctx context.Context, byteCount int64) bool {
	for {
		var bytesPerSecond int64
		if m := s.config.Maps.GetMap(); m != nil {
			bytesPerSecond = min(m.Settings.ScrubBytesPerSecond, maxBytesPerSecond)
		}
		if byteCount < bytesPerSecond {
			return async.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond)) && ctx.Err() == nil
		}
		if byteCount -= bytesPerSecond; !async.Sleep(ctx, time.Second) {
			return false
		}
	}
}

func (s *Service) scrubFiles(ctx context.Context) (byteCount int64, isDone bool, err error) {
	store, key := s.config.Metadata, metastore.SpaceNode.MakeNamedKey("scrub-files")
	request := &FileRequest{}
	if _, err := metastore.GetRow(store, key, &request.Cursor); err != nil {
		return 0, false, err
	}
	result, err := s.handleVerifyFile(ctx, 0, request)
	if err != nil {
		return 0, false, err
	}
	return result.ByteCount, result.Next == 0, store.Set(key, codec.Marshal(result.Next), pebble.NoSync)
}

// scrubRows checks the rows of the node's next replica against their digest.
func (s *Service) scrubRows(ctx context.Context) (byteCount int64, isDone bool, err error) {
	if s.config.Endpoint.GetClusterVersion() < cluster.Version4 {
		return 0, true, nil
	}
	store, key := s.config.Metadata, metastore.SpaceNode.MakeNamedKey("scrub-rows")
	// nextGroup is wider than a group ID, so that it can follow the last one.
	var nextGroup uint64
	if _, err := metastore.GetRow(store, key, &nextGroup); err != nil {
		return 0, false, err
	}
	for _, group := range s.config.Host.ListGroups() {
		if uint64(group.ID()) < nextGroup {
			continue
		}
		byteCount, err := group.CheckRows(ctx)
		if err != nil && !errors.Is(err, multiraft.ErrNoDigest) && group.Context().Err() == nil {
			return 0, false, err
		}
		return byteCount, false, store.Set(key, codec.Marshal(uint64(group.ID())+1), pebble.NoSync)
	}
	return 0, true, store.Delete(key, pebble.NoSync)
}

// compareSums compares the voters of each group that this node leads, which costs one log entry for each.
func (s *Service) compareSums(ctx context.Context) (byteCount int64, isDone bool, err error) {
	for _, group := range s.config.Host.ListGroups() {
		if !group.GetStatus().IsLeader || s.config.Endpoint.GetClusterVersion() < cluster.Version4 {
			continue
		}
		request := &compareRequest{Group: group.ID(), ComparesSums: true}
		if _, err := requestComparison(ctx, s.config.Endpoint, []cluster.NodeID{s.config.Endpoint.Node()}, request); ctx.Err() != nil {
			return 0, false, ctx.Err()
		} else if err != nil {
			// A group without a quorum must not block the others.
			s.config.Logger.Info("the metadata scrub skips a group until its next pass", "group", group.ID().String(), "error", err)
		}
	}
	return 0, true, nil
}

// runDegradedComparisons compares each group that this node leads while one of its voters is down and its log grows.
// Once the other intact voter has failed too, nothing could show an error of the leader, whose snapshots would replace both.
func (s *Service) runDegradedComparisons(ctx context.Context) {
	// comparedIndexes has the checkpoint of each such group's latest comparison.
	comparedIndexes := map[*multiraft.Group]*uint64{}
	for async.Sleep(ctx, degradedInterval) {
		m := s.config.Maps.GetMap()
		if m == nil || s.config.Endpoint.GetClusterVersion() < cluster.Version4 {
			continue
		}
		isDown := func(voter cluster.ReplicaID) bool {
			return m.Nodes[voter.Node()] != nil && m.Nodes[voter.Node()].IsDown
		}
		previous := maps.Clone(comparedIndexes)
		clear(comparedIndexes)
		var comparisons errgroup.Group
		comparisons.SetLimit(maxDegradedComparisonCount)
		for _, group := range s.config.Host.ListGroups() {
			if status := group.GetStatus(); status.IsLeader && slices.ContainsFunc(status.Membership.Voters, isDown) {
				comparedIndex := cmp.Or(previous[group], new(uint64))
				if comparedIndexes[group] = comparedIndex; status.AppliedIndex > *comparedIndex {
					comparisons.Go(func() error { return s.compareDegradedGroup(ctx, group, comparedIndex) })
				}
			}
		}
		if err := comparisons.Wait(); err != nil {
			s.config.Logger.Debug("the comparison of a group with a voter that is down failed", "error", err)
		}
	}
}

// compareDegradedGroup sets comparedIndex if two voters have answered. It leaves a known mismatch to the resolver.
func (s *Service) compareDegradedGroup(ctx context.Context, group *multiraft.Group, comparedIndex *uint64) error {
	if hasMismatch, err := HasMismatch(s.config.Metadata, group); hasMismatch || err != nil {
		return err
	}
	comparison, err := requestComparison(ctx, s.config.Endpoint, []cluster.NodeID{s.config.Endpoint.Node()}, &compareRequest{Group: group.ID(), ComparesSums: true})
	if answers := comparison.listAnswers(); len(answers) > 1 {
		*comparedIndex = answers[0].Index
	}
	return err
}
