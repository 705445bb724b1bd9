package admin

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// purgePageSize keeps each deletion small enough for a metadata volume that is nearly full.
const purgePageSize = 128

// ListOrphanedBuckets returns the buckets that a recovery has lost, by ID.
func (s *Server) ListOrphanedBuckets(ctx context.Context, _ *adminapi.Empty) (*[]adminapi.OrphanedBucket, error) {
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	if !o.IsMapCurrent {
		return nil, control.ErrUnavailable
	}
	totals, isPartial := s.collectUsage(ctx, o)
	orphaned, buckets := s.selectOrphanedUsage(o, totals), []adminapi.OrphanedBucket{}
	hasHidden, isHiddenPartial := s.findOrphanedHiddenVersions(ctx, o)
	isPartial = isPartial || isHiddenPartial
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(orphaned)), maps.Keys(hasHidden))))) {
		if usage := orphaned[id]; usage.ObjectCount > 0 || hasHidden[id] {
			buckets = append(buckets, adminapi.OrphanedBucket{
				ID: fmt.Sprintf("%016x", uint64(id)), Usage: adminapi.BucketUsage{ObjectCount: usage.ObjectCount, Bytes: usage.ObjectBytes, IsPartial: isPartial},
				HasHiddenVersions: hasHidden[id],
			})
		}
	}
	return &buckets, nil
}

// findOrphanedHiddenVersions returns the lost buckets with hidden versions, which no usage counts.
func (s *Server) findOrphanedHiddenVersions(ctx context.Context, o *health.Observation) (hasHidden map[cluster.BucketID]bool, isPartial bool) {
	if !mayHaveOrphans(o.Map) || o.Map.ClusterVersion < cluster.Version5 {
		return nil, false
	}
	var queries []shardclient.ShardQuery
	for id := range o.Map.IterateShards {
		queries = append(queries, shardclient.ShardQuery{Target: shardclient.SelectRange(o.Map, id), Query: &object.Query{Hidden: &object.HiddenQuery{}}})
	}
	hasHidden, isPartial = map[cluster.BucketID]bool{}, s.config.Shards.QueryShards(ctx, queries) != nil
	for _, answered := range queries {
		if answered.Result != nil {
			for _, id := range answered.Result.HiddenBuckets {
				hasHidden[id] = true
			}
		}
	}
	for _, bucket := range s.config.Control.GetMap().Buckets {
		delete(hasHidden, bucket.ID)
	}
	return hasHidden, isPartial
}

// PurgeBucket deletes the visible and hidden versions of a bucket that the map lacks, except those under object lock. It can be repeated.
// The bucket's multipart uploads expire by themselves.
func (s *Server) PurgeBucket(ctx context.Context, request *adminapi.PurgeRequest) (*adminapi.PurgeResult, error) {
	id, err := strconv.ParseUint(request.ID, 16, 64)
	if err != nil {
		return nil, newBadRequest("bucket ID %q is not a hexadecimal number; see `kavrel bucket list-orphaned`", request.ID)
	}
	if err := s.checkBucketOrphaned(ctx, cluster.BucketID(id)); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	total := &adminapi.PurgeResult{}
	return total, s.config.Shards.RunOnEachShard(ctx, maxConcurrentQueries, func(ctx context.Context, target shardclient.Target) error {
		result, err := s.purgeShard(ctx, target, cluster.BucketID(id))
		if err == nil && s.config.Control.GetMap().ClusterVersion >= cluster.Version5 {
			err = s.purgeHiddenVersions(ctx, target, cluster.BucketID(id), &result)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if total.DeletedCount += result.DeletedCount; err != nil {
			return fmt.Errorf("purge shard %s: %w", s.config.Shards.Resolve(target).GetShard(), err)
		}
		total.LockedCount += result.LockedCount
		return nil
	})
}

// checkBucketOrphaned returns an error unless the current map lacks the bucket with id.
func (s *Server) checkBucketOrphaned(ctx context.Context, id cluster.BucketID) error {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return err
	}
	for name, bucket := range m.Buckets {
		if bucket.ID == id {
			return newError(http.StatusConflict, "ID %016x is that of bucket %q, which is not orphaned", uint64(id), name)
		}
	}
	return nil
}

func (s *Server) purgeShard(ctx context.Context, target shardclient.Target, bucket cluster.BucketID) (total adminapi.PurgeResult, err error) {
	query := &object.Query{Bucket: bucket, IncludesBucketState: true, List: &object.ListQuery{Kind: object.ListVersions, Limit: purgePageSize}}
	for {
		page, err := s.config.Shards.Query(ctx, target, query)
		if err == nil {
			err = page.Error.AsError()
		}
		if err != nil || len(page.Entries) == 0 {
			return total, err
		}
		// The map is read after the page, which therefore has no version that was written since an import.
		if err := s.checkBucketOrphaned(ctx, bucket); err != nil {
			return total, err
		}
		deletion := &object.Delete{IsPurge: s.config.Control.GetMap().ClusterVersion >= cluster.Version5}
		for _, entry := range page.Entries {
			// The condition spares a null version that replaces this one after an import.
			deletion.Items = append(deletion.Items, object.DeleteItem{Key: entry.Key, VersionID: entry.Version.GetVersionID(), Conditions: object.Conditions{IfMatch: entry.Version.ETag}})
		}
		result, err := s.config.Shards.ProposeCommand(ctx, target, &object.Command{Bucket: *page.Bucket, Delete: deletion})
		if err == nil {
			err = result.Error.AsError()
		}
		if err != nil {
			return total, err
		}
		countPurged(&total, result)
		if query.List.After = page.Entries[len(result.Deleted)-1].GetMarker(); !page.IsTruncated && result.OmittedCount == 0 {
			return total, nil
		}
	}
}

func (s *Server) purgeHiddenVersions(ctx context.Context, target shardclient.Target, bucket cluster.BucketID, total *adminapi.PurgeResult) error {
	for after := (object.VersionName{}); ; {
		query := &object.Query{Bucket: bucket, IncludesBucketState: true, Hidden: &object.HiddenQuery{After: after, Limit: purgePageSize}}
		page, err := s.config.Shards.Query(ctx, target, query)
		if err == nil {
			err = page.Error.AsError()
		}
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		if err := s.checkBucketOrphaned(ctx, bucket); err != nil {
			return err
		}
		purge := &object.PurgeHidden{UntilUnixMilli: math.MaxInt64, ReportsResults: true}
		for _, entry := range page.Entries {
			after = object.VersionName{Key: entry.Key, Sequence: entry.Version.Sequence}
			purge.Versions = append(purge.Versions, after)
		}
		result, err := s.config.Shards.ProposeCommand(ctx, target, &object.Command{Bucket: *page.Bucket, PurgeHidden: purge})
		if err == nil {
			err = result.Error.AsError()
		}
		if err != nil {
			return err
		}
		countPurged(total, result)
	}
}

func countPurged(total *adminapi.PurgeResult, result *object.Result) {
	for _, deleted := range result.Deleted {
		if deleted.Error == nil {
			total.DeletedCount++
		} else if !deleted.Error.Is(object.ErrPreconditionFailed) {
			total.LockedCount++
		}
	}
}
