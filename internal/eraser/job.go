package eraser

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	stagedSnapshotObstacle = "a snapshot is staged"

	maxJobCount = 4
	// jobLifetime is how long a job outlasts its latest poll.
	jobLifetime  = 10 * time.Minute
	pollInterval = time.Second
	readTimeout  = 5 * time.Second
	// obstacleTimeout is how long a job waits for remnants and leaders before it erases what it can.
	obstacleTimeout = 30 * time.Second
	// jobLogAge lets the running members of a shard receive the entries that a job deletes.
	jobLogAge = 5 * time.Second
)

// Poll starts the job with an ID, unless the node has it, and returns its progress.
var Poll = peer.Method[Request, Progress]{Name: "eraser.poll", Class: transport.ClassMetadata}

// Request is that of Poll.
type Request struct {
	JobID string `cbor:"1,keyasint,omitempty"`
}

// Progress is the result of Poll.
type Progress struct {
	// Obstacle says why a file of the node may have a version that was deleted before the first Poll of the job. It is empty once none has.
	Obstacle string `cbor:"1,keyasint,omitempty"`
}

// job proves an erasure for one set of replicas.
type job struct {
	// snapshotIndexes identifies the states of the replicas. Another replica or snapshot may bring deleted versions back.
	snapshotIndexes map[*multiraft.Group]uint64
	progress        atomic.Pointer[Progress]
	ctx             context.Context
	cancel          context.CancelFunc
	expiry          *time.Timer
}

func (j *job) reportObstacle(obstacle string) { j.progress.Store(&Progress{Obstacle: obstacle}) }

func (s *Service) handlePoll(_ context.Context, _ cluster.NodeID, request *Request) (*Progress, error) {
	progress, err := s.pollJob(request.JobID)
	if err != nil || progress.Obstacle != "" {
		return progress, err
	}
	paths, err := s.config.ListKeptPaths()
	if len(paths) > 0 {
		return &Progress{Obstacle: fmt.Sprintf("%s keeps rows for a recovery", paths[0])}, err
	}
	hasFiles, listErr := s.config.Host.DiscardAbandonedSnapshots()
	if hasFiles {
		return &Progress{Obstacle: stagedSnapshotObstacle}, err
	}
	return progress, errors.Join(err, listErr)
}

func (s *Service) pollJob(id string) (*Progress, error) {
	snapshotIndexes := map[*multiraft.Group]uint64{}
	for _, group := range s.listShards() {
		snapshotIndexes[group] = group.GetStatus().SnapshotIndex
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	maps.DeleteFunc(s.jobs, func(_ string, j *job) bool { return j.ctx.Err() != nil })
	if j := s.jobs[id]; j != nil && maps.Equal(j.snapshotIndexes, snapshotIndexes) {
		j.expiry.Reset(jobLifetime)
		return j.progress.Load(), nil
	} else if j != nil {
		j.cancel()
	} else if len(s.jobs) >= maxJobCount {
		return &Progress{Obstacle: fmt.Sprintf("%d other erasures have run in the last %s", len(s.jobs), jobLifetime)}, nil
	}
	j := &job{snapshotIndexes: snapshotIndexes}
	j.ctx, j.cancel = context.WithCancel(s.ctx)
	j.expiry = time.AfterFunc(jobLifetime, j.cancel)
	j.reportObstacle("the erasure has started")
	s.jobs[id] = j
	s.tasks.Go(func() {
		for err := s.runJob(j); err != nil; err = s.runJob(j) {
			if j.reportObstacle(err.Error()); !async.Sleep(j.ctx, retryDelay) {
				return
			}
		}
		j.progress.Store(&Progress{})
	})
	return j.progress.Load(), nil
}

// waitUntilClear calls findObstacle until that returns none, and reports each one.
func waitUntilClear(ctx context.Context, report func(string), findObstacle func() (string, error)) error {
	for {
		obstacle, err := findObstacle()
		if err != nil || obstacle == "" {
			return err
		}
		if report(obstacle); !async.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%s: %w", obstacle, ctx.Err())
		}
	}
}

func (s *Service) runJob(j *job) error {
	watch := &remnantWatch{service: s, unreadShards: slices.Collect(maps.Keys(j.snapshotIndexes)), remnants: map[cluster.GroupID][]shard.Remnant{}}
	findObstacle := func() (string, error) { return watch.findObstacle(j.ctx) }
	obstacleCtx, cancel := context.WithTimeout(j.ctx, obstacleTimeout)
	defer cancel()
	if waitUntilClear(obstacleCtx, j.reportObstacle, findObstacle) != nil {
		// An obstacle may last for days, and concerns few versions. A shard without a leader collects no garbage.
		if err := s.runPass(j, watch.unreadShards); err != nil {
			return err
		}
		if err := waitUntilClear(j.ctx, j.reportObstacle, findObstacle); err != nil {
			return err
		}
	}
	return s.runPass(j, nil)
}

// runPass waits for the collection of the present garbage, except in skippedShards, and then erases the logs and the files.
func (s *Service) runPass(j *job, skippedShards []*multiraft.Group) error {
	lastKeys := map[cluster.GroupID][]byte{}
	for group := range j.snapshotIndexes {
		if lastKey, err := shard.FindLastGarbage(s.config.Metadata, group.ID()); err != nil {
			return err
		} else if !slices.Contains(skippedShards, group) {
			lastKeys[group.ID()] = lastKey
		}
	}
	err := waitUntilClear(j.ctx, j.reportObstacle, func() (string, error) {
		var longestDelay time.Duration
		for id, lastKey := range lastKeys {
			delay, err := shard.GetCollectionDelay(s.config.Metadata, id, lastKey)
			if err != nil {
				return "", err
			} else if longestDelay = max(longestDelay, delay); delay == 0 {
				delete(lastKeys, id)
			}
		}
		if longestDelay > 0 {
			return fmt.Sprintf("deleted versions are kept for running requests for about %.0f more min", longestDelay.Minutes()), nil
		}
		return "", nil
	})
	if err != nil {
		return err
	}
	indexes := s.readAppliedIndexes(j.ctx)
	if j.reportObstacle("the logs are being truncated"); !async.Sleep(j.ctx, jobLogAge) {
		return j.ctx.Err()
	}
	if err := s.truncateLogs(j.ctx, indexes, j.reportObstacle); err != nil {
		return err
	}
	return s.rewriteFiles(j.ctx, j.reportObstacle)
}

// remnantWatch waits for the remnants that each shard had when its replica had applied every earlier deletion.
type remnantWatch struct {
	service *Service
	// unreadShards have not confirmed yet that they are current.
	unreadShards []*multiraft.Group
	remnants     map[cluster.GroupID][]shard.Remnant
}

func (w *remnantWatch) findObstacle(ctx context.Context) (obstacle string, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	readErrors := async.Map(w.unreadShards, func(group *multiraft.Group) error {
		_, err := group.ReadIndex(ctx)
		return err
	})
	var unreadShards []*multiraft.Group
	for index, group := range w.unreadShards {
		if readErrors[index] != nil {
			unreadShards = append(unreadShards, group)
		} else if w.remnants[group.ID()], err = shard.ListRemnants(w.service.config.Metadata, group.ID()); err != nil {
			return "", err
		}
	}
	w.unreadShards = unreadShards
	for _, id := range slices.Sorted(maps.Keys(w.remnants)) {
		current, err := shard.ListRemnants(w.service.config.Metadata, id)
		if err != nil {
			return "", err
		}
		if w.remnants[id] = slices.DeleteFunc(w.remnants[id], func(r shard.Remnant) bool { return !r.IsAmong(current) }); len(w.remnants[id]) == 0 {
			delete(w.remnants, id)
		} else {
			obstacle = w.remnants[id][0].Description
		}
	}
	if len(unreadShards) > 0 {
		obstacle = fmt.Sprintf("the replica of shard %s cannot confirm that it is current", unreadShards[0].ID())
	}
	return obstacle, nil
}
