package admin

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const maxConcurrentQueries = 16

// renewBucketIDs gives a new ID to each of buckets, which m lacks, unless the shards have its visible or hidden versions, or its uploads.
// A shard keeps the seal, the revision and the versioning mode of a deleted bucket under its ID.
// A bucket that keeps its ID and was exported without versioning gets the mode of the shards, which cannot end it.
func (s *Server) renewBucketIDs(ctx context.Context, m *cluster.Map, buckets map[string]*cluster.Bucket) error {
	var shards []*health.Group
	// Only a recovery removes a bucket that is not empty.
	if len(buckets) > 0 && control.IsRecovered(m) {
		o, err := s.observer.Observe(ctx, observer.ReportTimeout)
		if err != nil {
			return err
		}
		shards = o.ListGroups()[1:]
	}
	for name, bucket := range buckets {
		hasContent, versioning, err := s.inspectLostBucket(ctx, m, shards, bucket)
		if err != nil {
			return fmt.Errorf("look for objects of bucket %q: %w", name, err)
		}
		if !hasContent {
			bucket.ID, bucket.Revision, bucket.HasPublicObjects = cluster.BucketID(rand.Uint64N(math.MaxUint64)+1), 1, false
			bucket.IsRoutedByName = true
		} else if bucket.GetTargetVersioning() == cluster.VersioningOff {
			bucket.Versioning = versioning
		}
	}
	return nil
}

// inspectLostBucket reports whether any of shards has a visible or hidden version or an upload of bucket. It also
// returns their newest versioning mode if bucket has none.
func (s *Server) inspectLostBucket(ctx context.Context, m *cluster.Map, shards []*health.Group, bucket *cluster.Bucket) (bool, cluster.Versioning, error) {
	needsStates := bucket.GetTargetVersioning() == cluster.VersioningOff
	states := make([]*object.BucketState, len(shards))
	probes := []object.Query{{List: &object.ListQuery{Kind: object.ListVersions, Limit: 1}}, {List: &object.ListQuery{Kind: object.ListUploads, Limit: 1}}}
	if m.ClusterVersion >= cluster.Version5 {
		probes = append(probes, object.Query{Hidden: &object.HiddenQuery{Limit: 1}})
	}
	var isFound atomic.Bool
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentQueries)
	for index, shard := range shards {
		queries.Go(func() error {
			for _, query := range probes {
				if isFound.Load() && !needsStates {
					return nil
				}
				query.Bucket, query.IncludesBucketState = bucket.ID, needsStates
				result, err := (&keyShard{Group: shard, server: s, clusterMap: m, bucket: bucket}).runQuery(ctx, &query)
				if err != nil {
					return err
				}
				states[index] = result.Bucket
				// The deletion of a bucket may leave uploads.
				if len(result.Entries) > 0 && !result.IsBucketSealed {
					isFound.Store(true)
				}
			}
			return nil
		})
	}
	if err := queries.Wait(); err != nil && (needsStates || !isFound.Load()) {
		return false, cluster.VersioningOff, err
	}
	return isFound.Load(), object.FindNewestVersioning(states), nil
}
