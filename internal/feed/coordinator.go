package feed

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
)

const (
	coordinatorInterval = time.Second
	// checkTimeout bounds a call to a destination that concerns no version.
	checkTimeout = 10 * time.Second
)

// publication is what the coordinator knows of one replication.
type publication struct {
	// results has the outcome of the call in progress, after which the destination has callScope of callRevision. It is nil between calls.
	results      chan error
	callRevision uint64
	callScope    SettingsScope
	// revision is the latest of the bucket. It has preceded revisionUnixMilli, and the destination has sentScope of it.
	revision          uint64
	revisionUnixMilli int64
	sentScope         SettingsScope
	err               error
	// progress is the latest exact one, so that the lag grows while a shard does not answer.
	progress Progress
}

// runCoordinator does, on the control leader, what needs the progress of all shards. Two of them at once do no harm.
func (s *Service) runCoordinator(ctx context.Context) {
	publications := map[object.FeedQueueID]*publication{}
	for async.WaitForTick(ctx, coordinatorInterval) {
		m := s.config.Control.GetMap()
		s.webhooks.retain(func(name string) bool { return m != nil && m.Webhooks[name] != nil })
		s.remotes.retain(func(name string) bool {
			return m != nil && m.Buckets[name] != nil && m.Buckets[name].Replication != nil
		})
		var samples []sample
		previous := maps.Clone(publications)
		if clear(publications); IsInUse(m) && s.config.Control.IsLeader() {
			survey := s.SurveyQueues(ctx, m, 0)
			for name, record := range m.Webhooks {
				progress := survey.GetWebhookProgress(name)
				samples = append(samples, sample{label: name, gauges: webhookGauges, progress: progress, lag: survey.GetLag(progress, record.CreatedUnixMilli)})
			}
			for _, bucket := range ListReplicatedBuckets(m) {
				id := object.GetReplicationQueueID(bucket)
				if publications[id] = previous[id]; previous[id] == nil {
					publications[id] = &publication{}
				}
				samples = append(samples, s.publishInBackground(ctx, m, bucket, survey, publications[id]))
			}
		}
		if s.config.Control.IsLeader() {
			samples = append(samples, s.sampleReplicas(ctx, m)...)
		}
		s.metrics.samples.Store(&samples)
	}
}

// followDestination acts on err, which it returns, if that says that the destination of bucket has a new incarnation or has been promoted.
func (s *Service) followDestination(ctx context.Context, bucket *cluster.Bucket, err error) error {
	if changed, isChanged := errors.AsType[destination.IncarnationError](err); isChanged {
		previous := bucket.Replication
		isRecovered := previous.RemoteIncarnation != 0 && changed.RecoveryID != 0 && changed.RecoveryID != previous.RemoteRecoveryID
		if scanErr := s.startScans(ctx, bucket, object.UpdateFeed{RequiresScan: true, IsDestinationRecovered: isRecovered}); scanErr != nil {
			return errors.Join(err, scanErr)
		}
		return errors.Join(err, s.config.Objects.UpdateBucket(ctx, nil, bucket.Name, func(current *cluster.Bucket) error {
			if IsReplicatedBy(current, object.GetReplicationQueueID(bucket)) {
				current.Replication = new(*current.Replication)
				current.Replication.RemoteIncarnation, current.Replication.RemoteRecoveryID = changed.Incarnation, changed.RecoveryID
				current.Term = max(current.Term, changed.MinTerm)
			}
			return nil
		}))
	}
	if !errors.Is(err, destination.ErrPromoted) || bucket.Replica != nil {
		return err
	}
	s.config.Logger.Warn("the destination of a replication has been promoted, so the bucket becomes read-only", "bucket", bucket.Name)
	return errors.Join(err, s.config.Objects.UpdateBucket(ctx, nil, bucket.Name, func(current *cluster.Bucket) error {
		if IsReplicatedBy(current, object.GetReplicationQueueID(bucket)) && current.Replica == nil {
			current.Replica = &cluster.Replica{}
		}
		return nil
	}))
}

// publishInBackground starts a call of PublishProgress unless one is running, so that a dead remote delays only itself.
func (s *Service) publishInBackground(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, survey *Survey, p *publication) sample {
	select {
	case err := <-p.results:
		if err != nil && p.err == nil {
			s.config.Logger.Warn("the destination of a replication fails", "bucket", bucket.Name, "remote", bucket.Replication.Remote, "error", err)
		}
		// A destination that has failed may have lost the settings too.
		if p.results, p.err, p.sentScope = nil, err, NoSettings; err == nil && p.callRevision == p.revision {
			p.sentScope = p.callScope
		}
	default:
	}
	if p.revision != bucket.Revision {
		p.revision, p.revisionUnixMilli, p.sentScope = bucket.Revision, survey.EndUnixMilli, NoSettings
	}
	progress := survey.GetReplicationProgress(bucket)
	if p.results == nil {
		results, scope := make(chan error, 1), SettingsWithoutGrants
		// The survey has followed the read of bucket.
		isDrained := progress.EventCount == 0 && progress.CompleteUnixMilli == survey.startUnixMilli
		if survey.IsExact(progress) && (isDrained || progress.CompleteUnixMilli > p.revisionUnixMilli) {
			scope = AllSettings
		}
		if p.results, p.callRevision, p.callScope = results, bucket.Revision, max(scope, p.sentScope); scope <= p.sentScope {
			scope = NoSettings
		}
		s.tasks.Go(func() { results <- s.PublishProgress(ctx, m, bucket, survey, scope) })
	}
	if survey.IsExact(progress) {
		p.progress = progress
	}
	return sample{s.getBucketLabel(bucket), replicationGauges, p.progress, survey.GetLag(p.progress, bucket.CreatedUnixMilli), p.err != nil}
}
