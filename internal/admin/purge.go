package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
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
	for _, id := range slices.Sorted(maps.Keys(orphaned)) {
		if usage := orphaned[id]; usage.ObjectCount > 0 {
			buckets = append(buckets, adminapi.OrphanedBucket{
				ID: fmt.Sprintf("%016x", uint64(id)), Usage: adminapi.BucketUsage{ObjectCount: usage.ObjectCount, Bytes: usage.ObjectBytes, IsPartial: isPartial},
			})
		}
	}
	return &buckets, nil
}

// PurgeBucket deletes the versions of a bucket that the map lacks, except those under object lock. It can be repeated.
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
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(maxConcurrentQueries)
	for shard := range cluster.GroupID(len(s.config.Control.GetMap().Shards)) {
		shards.Go(func() error {
			result, err := s.purgeShard(ctx, shard, cluster.BucketID(id))
			if err != nil {
				return fmt.Errorf("purge shard %s: %w", shard, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.DeletedCount, total.LockedCount = total.DeletedCount+result.DeletedCount, total.LockedCount+result.LockedCount
			return nil
		})
	}
	return total, shards.Wait()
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

func (s *Server) purgeShard(ctx context.Context, shard cluster.GroupID, bucket cluster.BucketID) (total adminapi.PurgeResult, err error) {
	query := &object.Query{Bucket: bucket, IncludesBucketState: true, List: &object.ListQuery{Kind: object.ListVersions, Limit: purgePageSize}}
	for {
		page, err := s.config.Shards.Query(ctx, shardclient.SelectShard(shard), query)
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
		deletion := &object.Delete{}
		for _, entry := range page.Entries {
			// The condition spares a null version that replaces this one after an import.
			deletion.Items = append(deletion.Items, object.DeleteItem{Key: entry.Key, VersionID: entry.Version.GetVersionID(), Conditions: object.Conditions{IfMatch: entry.Version.ETag}})
		}
		result, err := s.config.Shards.ProposeCommand(ctx, shard, &object.Command{Bucket: *page.Bucket, Delete: deletion})
		if err == nil {
			err = result.Error.AsError()
		}
		if err != nil {
			return total, err
		}
		for _, deleted := range result.Deleted {
			if deleted.Error == nil {
				total.DeletedCount++
			} else if !deleted.Error.Is(object.ErrPreconditionFailed) {
				total.LockedCount++
			}
		}
		if query.List.After = page.Entries[len(result.Deleted)-1].GetMarker(); !page.IsTruncated && result.OmittedCount == 0 {
			return total, nil
		}
	}
}
