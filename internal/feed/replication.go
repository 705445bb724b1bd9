package feed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// PrepareReplication returns the replication of bucket to the destination in template, once that is ready for it. It keeps
// the ID of an existing one to that destination. Only an operator may create and approve the remote bucket.
func (s *Service) PrepareReplication(ctx context.Context, bucket *cluster.Bucket, template cluster.Replication, isOperator bool) (*cluster.Replication, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	template.ID = rand.Uint32N(math.MaxUint32) + 1
	next := *bucket
	if err := object.SetReplication(&next, &template); err != nil {
		return nil, err
	}
	opened, err := s.config.OpenDestination(m, &next)
	if err == nil {
		defer opened.Close()
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		switch {
		case isOperator:
			err = opened.Prepare(ctx)
		case bucket.Replication == nil && opened.OrdersByArrival():
			return nil, object.ErrAccessDenied.WithMessage("Remote %s cannot approve a source, so only the root key may replicate to it.", template.Remote)
		default:
			err = opened.PutSettings(ctx, &next)
		}
	}
	if err != nil {
		return nil, object.ErrInvalidRequest.WithMessage("Bucket %q of remote %.200q cannot be the destination: %v.", template.RemoteBucket, template.Remote, err)
	}
	// Another store would turn a recorded deletion into a delete marker above an object of its own.
	if bucket.Replication == nil && bucket.FailbackID != 0 && !opened.OrdersByArrival() {
		next.Replication.ID = bucket.FailbackID
	}
	return next.Replication, nil
}

// CheckDestination returns the reason for which the destination of bucket, a replicated bucket of m, would refuse a version.
func (s *Service) CheckDestination(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket) error {
	remote, err := s.openRemoteBucket(m, bucket)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return remote.Check(ctx)
}

// ReserveTerm must succeed before bucket, a bucket of m, takes term. Otherwise a promotion of its replica could take that too.
func (s *Service) ReserveTerm(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, term uint32) error {
	if bucket.Replication == nil || term <= bucket.Term {
		return nil
	}
	remote, err := s.openRemoteBucket(m, bucket)
	if err != nil || remote.OrdersByArrival() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	// A bucket that has not approved this one gets the term after its approval, before any version.
	if err := remote.PutSettings(ctx, &cluster.Bucket{Term: term}); !errors.Is(err, destination.ErrForeign) {
		return err
	}
	return nil
}

// SettingsScope selects what PublishProgress sends of a bucket's settings.
type SettingsScope uint8

// Settings scopes.
const (
	NoSettings SettingsScope = iota
	// SettingsWithoutGrants lets a replica defer the access that they newly allow.
	SettingsWithoutGrants
	// AllSettings requires that the destination has every change that has preceded them.
	AllSettings
)

// PublishProgress sends the destination of bucket the settings in scope, and then its complete time.
// It acts on a refusal that says that the destination has changed, and returns that too.
func (s *Service) PublishProgress(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, survey *Survey, scope SettingsScope) error {
	return s.followDestination(ctx, bucket, s.sendProgress(ctx, m, bucket, survey, scope))
}

func (s *Service) sendProgress(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, survey *Survey, scope SettingsScope) error {
	remote, err := s.openRemoteBucket(m, bucket)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if replica, isReplica := remote.Destination.(destination.Replica); isReplica && scope == AllSettings {
		err = replica.PutGrants(ctx, bucket)
	} else if scope != NoSettings {
		err = remote.PutSettings(ctx, bucket)
	}
	if err != nil {
		return err
	}
	progress := survey.GetReplicationProgress(bucket)
	if !survey.IsExact(progress) {
		// The last complete time stays in place. A failing source is the one that most needs to learn of a promotion.
		return remote.Check(ctx)
	}
	var completeTime time.Time
	if progress.CompleteUnixMilli != 0 {
		completeTime = time.UnixMilli(progress.CompleteUnixMilli)
	}
	return remote.PutCompleteTime(ctx, completeTime)
}

// StartScan makes every shard compare its versions of a replicated bucket with the destination, and send those that differ.
func (s *Service) StartScan(ctx context.Context, bucket *cluster.Bucket) error {
	return s.startScans(ctx, bucket, object.UpdateFeed{StartsScan: true})
}

// startScans proposes update for the replication of bucket in each shard.
func (s *Service) startScans(ctx context.Context, bucket *cluster.Bucket, update object.UpdateFeed) error {
	update.Queue = object.GetReplicationQueueID(bucket)
	return s.config.Shards.RunOnEachShard(ctx, shardclient.MaxParallelShardCount, func(ctx context.Context, target shardclient.Target) error {
		result, err := s.config.Shards.ProposeCommand(ctx, target, &object.Command{UpdateFeed: new(update)})
		if err == nil {
			err = result.Error.AsError()
		}
		if err != nil {
			return fmt.Errorf("start the scan of shard %s: %w", s.config.Shards.Resolve(target).GetShard(), err)
		}
		return nil
	})
}
