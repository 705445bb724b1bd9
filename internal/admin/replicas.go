package admin

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/feed"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	maxUndeleteDays      = 36500
	replicaSurveyTimeout = 2 * time.Second
	// promotionDeliveryTimeout ends the wait for the shards before the operation's own timeout.
	promotionDeliveryTimeout = 15 * time.Second
)

var globalIDPattern = regexp.MustCompile(`^[0-9a-f]{16}/[0-9a-f]{16}$`)

// findUpgradedBucket is findBucket for an operation that needs cluster.Version5.
func (s *Server) findUpgradedBucket(ctx context.Context, name string) (*cluster.Map, *cluster.Bucket, error) {
	m, bucket, err := s.findBucket(ctx, name)
	if err == nil && m.ClusterVersion < cluster.Version5 {
		err = newError(http.StatusConflict, "replication requires cluster version %d, and the cluster has version %d", cluster.Version5, m.ClusterVersion)
	}
	return m, bucket, err
}

// updateRole changes the record of a bucket, and returns once every shard has it. update gets the bucket's global ID.
func (s *Server) updateRole(ctx context.Context, name string, update func(bucket *cluster.Bucket, globalID string) error) error {
	m, _, err := s.findUpgradedBucket(ctx, name)
	if err != nil {
		return err
	}
	return s.config.UpdateBucket(ctx, nil, name, func(bucket *cluster.Bucket) error { return update(bucket, bucket.GetGlobalID(m.ClusterID)) })
}

// ApproveSource makes a bucket the read-only replica of a bucket at another site.
func (s *Server) ApproveSource(ctx context.Context, request *adminapi.ReplicaRequest) (*adminapi.Empty, error) {
	if !globalIDPattern.MatchString(request.Source) {
		return nil, newBadRequest("--source is %.200q, expected the CLUSTER/BUCKET IDs that `kavrel replication add` prints at the other site", request.Source)
	}
	return &adminapi.Empty{}, s.updateRole(ctx, request.Bucket, func(bucket *cluster.Bucket, globalID string) error {
		if globalID == request.Source {
			return siteapi.RefusalLoop.WithMessage("A bucket cannot be its own replica.")
		}
		var sourceTerm uint32
		if bucket.GetSource() == request.Source {
			sourceTerm = bucket.Replica.MaxTerm
		}
		return siteapi.Approve(bucket, request.Source, sourceTerm)
	})
}

// PromoteBucket makes a read-only bucket writable, and refuses its source. An unavailable shard learns of that when it returns.
func (s *Server) PromoteBucket(ctx context.Context, request *adminapi.ReplicaRequest) (*adminapi.Promotion, error) {
	m, current, err := s.findUpgradedBucket(ctx, request.Bucket)
	if err != nil {
		return nil, err
	}
	if current.Replication != nil && errors.Is(s.config.Feed.CheckDestination(ctx, m, current), destination.ErrPromoted) {
		return nil, newError(http.StatusConflict, "the destination of bucket %q has been promoted; fail back, or run `kavrel replication remove` first to let both sites take writes", current.Name)
	}
	result := &adminapi.Promotion{}
	promoted, err := s.config.Control.UpdateBucket(ctx, nil, request.Bucket, func(bucket *cluster.Bucket) error {
		bucket.HasPendingSettings = true
		// A source has chosen these settings, and must not be able to destroy versions here. A recovery can have removed its approval.
		hasSourceSettings := bucket.GetSource() != "" || bucket.FormerSource != "" && bucket.Replication == nil
		if *result = (adminapi.Promotion{LacksGrants: bucket.Replica != nil && bucket.Replica.HasDeferredGrants}); hasSourceSettings {
			result.RemovedStatements = policy.RevokeAnonymousDeletion(bucket)
		}
		if hasSourceSettings && !request.KeepsLifecycle {
			result.DisabledRules = siteapi.DisableExpiry(bucket)
		}
		return siteapi.Promote(bucket)
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, promotionDeliveryTimeout)
	defer cancel()
	if err := s.config.ResumeBucketOperation(ctx, promoted); err != nil {
		result.DeliveryError = err.Error()
	}
	return result, nil
}

// DemoteBucket makes a replicated bucket read-only. Its replication continues.
func (s *Server) DemoteBucket(ctx context.Context, request *adminapi.ReplicaRequest) (*adminapi.Empty, error) {
	if _, _, err := s.findReplicatedBucket(ctx, request.Bucket); err != nil {
		return nil, err
	}
	return &adminapi.Empty{}, s.updateRole(ctx, request.Bucket, func(bucket *cluster.Bucket, _ string) error {
		if bucket.Replica == nil {
			bucket.Replica = &cluster.Replica{}
		}
		return nil
	})
}

// SetUndeletePeriod sets how long a bucket keeps the versions that its source deletes.
func (s *Server) SetUndeletePeriod(ctx context.Context, request *adminapi.ReplicaRequest) (*adminapi.Empty, error) {
	if request.UndeleteDays < 1 || request.UndeleteDays > maxUndeleteDays {
		return nil, newBadRequest("--days is %d, expected 1 to %d", request.UndeleteDays, maxUndeleteDays)
	}
	return &adminapi.Empty{}, s.updateRole(ctx, request.Bucket, func(bucket *cluster.Bucket, _ string) error {
		bucket.UndeleteDays = request.UndeleteDays
		return nil
	})
}

// UndeleteVersions restores the versions that the deletions of a bucket's source have hidden.
func (s *Server) UndeleteVersions(ctx context.Context, request *adminapi.ReplicaRequest) (*adminapi.Undeletion, error) {
	_, bucket, err := s.findUpgradedBucket(ctx, request.Bucket)
	if err != nil {
		return nil, err
	}
	var restoredCount atomic.Int64
	err = s.config.Shards.RunOnEachShard(ctx, shardclient.MaxParallelShardCount, func(ctx context.Context, target shardclient.Target) error {
		for after := (object.VersionName{}); ; {
			operation := &object.Undelete{Prefix: request.Prefix, SinceUnixMilli: request.SinceUnixMilli, After: after}
			result, err := s.config.Shards.ProposeCommand(ctx, target, &object.Command{Bucket: object.NewBucketState(bucket), Undelete: operation})
			if err != nil {
				return err
			} else if result.Error != nil {
				return result.Error
			}
			restoredCount.Add(int64(result.Undeleted.RestoredCount))
			if after = result.Undeleted.Next; after.Key == "" {
				return nil
			}
		}
	})
	return &adminapi.Undeletion{RestoredCount: restoredCount.Load()}, err
}

func describeReplica(progress feed.ReplicaProgress) adminapi.Replication {
	bucket := progress.Bucket
	described := adminapi.Replication{
		Bucket: bucket.Name, State: adminapi.ReplicationReplica, IsReadOnly: true, Source: bucket.GetSource(), UndeleteDays: bucket.GetUndeleteDays(),
		CompleteUnixMilli: progress.CompleteUnixMilli, FeedProgress: adminapi.FeedProgress{LagSeconds: progress.Lag.Seconds()},
	}
	if described.Source == "" {
		described.State = adminapi.ReplicationReadOnly
	}
	if progress.Err != nil {
		described.UnknownShardCount, described.Error = 1, "read the complete time: "+progress.Err.Error()
	}
	return described
}

// startReplicaSurvey returns the function that waits for the replicas' status.
func (s *Server) startReplicaSurvey(ctx context.Context, m *cluster.Map) func() []adminapi.Replication {
	surveys := make(chan []feed.ReplicaProgress, 1)
	go func() { surveys <- s.config.Feed.SurveyReplicas(ctx, m, replicaSurveyTimeout) }()
	return func() (replicas []adminapi.Replication) {
		for _, progress := range <-surveys {
			replicas = append(replicas, describeReplica(progress))
		}
		slices.SortFunc(replicas, func(a, b adminapi.Replication) int { return strings.Compare(a.Bucket, b.Bucket) })
		return replicas
	}
}
