package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/feed"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
)

// findBucket returns the newest map and its record of a bucket.
func (s *Server) findBucket(ctx context.Context, name string) (*cluster.Map, *cluster.Bucket, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	if m.Buckets[name] == nil {
		return nil, nil, newError(http.StatusNotFound, "bucket %q does not exist; `kavrel bucket list` shows the names", name)
	}
	return m, m.Buckets[name], nil
}

func (s *Server) findReplicatedBucket(ctx context.Context, name string) (*cluster.Map, *cluster.Bucket, error) {
	m, bucket, err := s.findBucket(ctx, name)
	if err == nil && bucket.Replication == nil {
		err = newNotReplicatedError(name)
	}
	return m, bucket, err
}

func newNotReplicatedError(name string) error {
	return newError(http.StatusNotFound, "no bucket %q is replicated from this cluster; see `kavrel replication add --help`", name)
}

// AddReplication prepares the destination, and returns once every shard records the bucket's changes for it.
func (s *Server) AddReplication(ctx context.Context, request *adminapi.ReplicationRequest) (*adminapi.Replication, error) {
	_, bucket, err := s.findBucket(ctx, request.Bucket)
	if err != nil {
		return nil, err
	}
	replication, err := s.config.Feed.PrepareReplication(ctx, bucket, cluster.Replication{Remote: request.Remote, RemoteBucket: cmp.Or(request.RemoteBucket, bucket.Name)}, true)
	if err == nil {
		err = s.config.UpdateBucket(ctx, nil, bucket.Name, func(current *cluster.Bucket) error {
			if current.ID != bucket.ID {
				return object.ErrNoSuchBucket
			}
			return object.SetReplication(current, replication)
		})
	}
	if err != nil {
		return nil, err
	}
	m, bucket, err := s.findReplicatedBucket(ctx, request.Bucket)
	if err != nil {
		return nil, err
	}
	// This adopts the destination's incarnation before the caller writes. The coordinator repeats it after a failure.
	_ = s.config.Feed.PublishProgress(ctx, m, bucket, s.config.Feed.SurveyQueues(ctx, m, bucket.ID), feed.NoSettings)
	return s.GetReplication(ctx, request)
}

// RemoveReplication ends a replication and discards its backlog. It changes nothing at the destination.
func (s *Server) RemoveReplication(ctx context.Context, request *adminapi.ReplicationRequest) (*adminapi.Empty, error) {
	if request.DiscardsFailback {
		return &adminapi.Empty{}, s.updateRole(ctx, request.Bucket, func(bucket *cluster.Bucket, _ string) error {
			if bucket.GetSource() != "" || bucket.Replication != nil {
				return object.ErrInvalidRequest.WithMessage("Bucket %q is a replica or is replicated, so it keeps no deletions for a failback.", bucket.Name)
			}
			bucket.FailbackID = 0
			return nil
		})
	}
	if _, _, err := s.findReplicatedBucket(ctx, request.Bucket); err != nil {
		return nil, err
	}
	return &adminapi.Empty{}, s.config.UpdateBucket(ctx, nil, request.Bucket, func(bucket *cluster.Bucket) error {
		bucket.Replication = nil
		return nil
	})
}

// GetReplication asks every shard and the destination. While the control group is unavailable, it uses this node's map.
func (s *Server) GetReplication(ctx context.Context, request *adminapi.ReplicationRequest) (*adminapi.Replication, error) {
	m, _, err := s.observer.GetNewestMap(ctx)
	if err != nil {
		return nil, err
	}
	bucket := m.Buckets[request.Bucket]
	if feed.IsReplica(bucket) {
		return new(describeReplica(s.config.Feed.ReadReplicaProgress(ctx, m, bucket))), nil
	}
	if bucket == nil || bucket.Replication == nil {
		return nil, newNotReplicatedError(request.Bucket)
	}
	// The survey is last, so that its lag is current.
	checkErr := s.config.Feed.CheckDestination(ctx, m, bucket)
	survey := s.config.Feed.SurveyQueues(ctx, m, bucket.ID)
	described := describeReplication(bucket, survey)
	if checkErr != nil {
		described.State, described.Error = adminapi.ReplicationFailing, checkErr.Error()
	}
	if errors.Is(checkErr, destination.ErrNoSuchBucket) || errors.Is(checkErr, destination.ErrForeign) {
		// The queues describe a bucket that the remote no longer has.
		described.CompleteUnixMilli, described.LagSeconds = 0, survey.GetLag(feed.Progress{}, bucket.CreatedUnixMilli).Seconds()
	}
	return &described, nil
}

// WaitReplication checks once whether the destination has every change before the first call of a wait. If so, it first
// sends the destination the bucket's settings and its complete time.
func (s *Server) WaitReplication(ctx context.Context, request *adminapi.ReplicationWait) (*adminapi.ReplicationWait, error) {
	m, bucket, err := s.findReplicatedBucket(ctx, request.Bucket)
	if err != nil {
		return nil, err
	}
	survey := s.config.Feed.SurveyQueues(ctx, m, bucket.ID)
	result := &adminapi.ReplicationWait{Bucket: bucket.Name, IncludesScans: request.IncludesScans, IsDone: true, Status: new(describeReplication(bucket, survey))}
	// A shard that is split off meanwhile has inherited events, and starts with its own position.
	result.Positions = make([]uint64, len(m.Shards))
	// Newer settings may be sent only after the changes that have preceded them.
	if result.Revision = bucket.Revision; request.Revision == bucket.Revision {
		copy(result.Positions, request.Positions)
	}
	for shard, queue := range survey.ListReplicationQueues(bucket) {
		if queue != nil {
			result.Positions[shard] = cmp.Or(result.Positions[shard], queue.LastPosition)
		}
		result.IsDone = result.IsDone && queue != nil && queue.HasDelivered(result.Positions[shard]) && (!request.IncludesScans || !queue.Scan.IsRunning)
	}
	if result.IsDone {
		if err := s.config.Feed.PublishProgress(ctx, m, bucket, survey, feed.AllSettings); err != nil {
			result.IsDone, result.Status.State, result.Status.Error = false, adminapi.ReplicationFailing, err.Error()
		}
	}
	return result, nil
}

// ResyncReplication starts a comparison of all versions, which sends those that differ. It clears a reported gap.
func (s *Server) ResyncReplication(ctx context.Context, request *adminapi.ReplicationRequest) (*adminapi.Empty, error) {
	_, bucket, err := s.findReplicatedBucket(ctx, request.Bucket)
	if err != nil {
		return nil, err
	}
	return &adminapi.Empty{}, s.config.Feed.StartScan(ctx, bucket)
}

// ListExtraVersions returns the versions in one page of the destination that the bucket lacks.
func (s *Server) ListExtraVersions(ctx context.Context, request *adminapi.ReplicationRequest) (*adminapi.ExtraVersions, error) {
	m, bucket, err := s.findReplicatedBucket(ctx, request.Bucket)
	if err != nil {
		return nil, err
	} else if request.ListsKeptChanges {
		return s.listKeptChanges(ctx, m, bucket, request.Marker)
	}
	versions, nextMarker, err := s.config.Feed.ListExtraVersions(ctx, m, bucket, request.Marker)
	if errors.Is(err, errors.ErrUnsupported) {
		return &adminapi.ExtraVersions{IsUnsupported: true}, nil
	} else if err != nil {
		return nil, newError(http.StatusServiceUnavailable, "compare the listing of the destination: %v", err)
	}
	result := &adminapi.ExtraVersions{NextMarker: nextMarker}
	if nextMarker == "" {
		if result.KeptSettings, err = s.config.Feed.ListKeptSettings(ctx, m, bucket); err != nil {
			return nil, newError(http.StatusServiceUnavailable, "compare the settings of the destination: %v", err)
		}
	}
	for _, version := range versions {
		summary := object.Summary{Sequence: version.Sequence, HasVersionID: version.HasVersionID}
		result.Versions = append(result.Versions, adminapi.ExtraVersion{Key: version.Key, VersionID: summary.GetVersionID().String()})
	}
	return result, nil
}

// listKeptChanges returns the versions in one page of bucket that the destination had deleted or changed before it became a replica.
func (s *Server) listKeptChanges(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, marker string) (*adminapi.ExtraVersions, error) {
	after, err := object.ParseMarker(marker)
	if err != nil {
		return nil, newBadRequest("%v", err)
	}
	kept, next, err := s.config.Feed.ListKeptChanges(ctx, m, bucket, after)
	if errors.Is(err, errors.ErrUnsupported) {
		return &adminapi.ExtraVersions{IsUnsupported: true}, nil
	} else if err != nil {
		return nil, newError(http.StatusServiceUnavailable, "compare the listing of the bucket with the destination: %v", err)
	}
	result := &adminapi.ExtraVersions{NextMarker: next.Encode()}
	for _, version := range kept {
		listed := adminapi.ExtraVersion{Key: version.Key, VersionID: version.VersionID.String(), Change: "changed"}
		if version.IsDeletion {
			listed.Change = "deleted"
		}
		result.Versions = append(result.Versions, listed)
	}
	return result, nil
}

func describeReplication(bucket *cluster.Bucket, survey *feed.Survey) adminapi.Replication {
	progress := survey.GetReplicationProgress(bucket)
	described := adminapi.Replication{
		Bucket: bucket.Name, Remote: bucket.Replication.Remote, RemoteBucket: bucket.Replication.RemoteBucket, State: adminapi.ReplicationActive,
		FeedProgress: describeProgress(progress, survey.GetLag(progress, bucket.CreatedUnixMilli)), CompleteUnixMilli: progress.CompleteUnixMilli,
		FailedCount: progress.FailedCount, Gap: string(progress.GapReason), IsReadOnly: bucket.Replica != nil,
		ScanningShardCount: progress.ScanningShardCount, ScannedCount: progress.ScannedCount, DifferentCount: progress.QueuedCount,
	}
	switch {
	case progress.Error != "":
		described.State = adminapi.ReplicationFailing
	case !survey.IsExact(progress):
		described.State = adminapi.ReplicationUnknown
	case progress.CompleteUnixMilli == 0:
		described.State = adminapi.ReplicationSynchronizing
	}
	return described
}

func describeReplications(m *cluster.Map, survey *feed.Survey) (replications []adminapi.Replication) {
	for _, bucket := range feed.ListReplicatedBuckets(m) {
		replications = append(replications, describeReplication(bucket, survey))
	}
	slices.SortFunc(replications, func(a, b adminapi.Replication) int { return strings.Compare(a.Bucket, b.Bucket) })
	return replications
}
