package admin

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/object"
)

// renewBucketIDs gives a new ID to each of buckets, which m lacks, unless the shards have its objects or uploads.
// A shard keeps the seal, the revision and the versioning mode of a deleted bucket under its ID.
func (s *Server) renewBucketIDs(ctx context.Context, m *cluster.Map, buckets map[string]*cluster.Bucket) error {
	var shards []*health.Group
	// Only a recovery removes a bucket that is not empty.
	if len(buckets) > 0 && control.IsRecovered(m) {
		o, err := s.observe(ctx, reportTimeout)
		if err != nil {
			return err
		}
		shards = o.ListGroups()[1:]
	}
	for name, bucket := range buckets {
		hasContent, err := s.hasBucketContent(ctx, m, shards, bucket)
		if err != nil {
			return fmt.Errorf("look for objects of bucket %q: %w", name, err)
		}
		if !hasContent {
			bucket.ID, bucket.Revision, bucket.HasPublicObjects = cluster.BucketID(rand.Uint64N(math.MaxUint64)+1), 1, false
			bucket.IsRoutedByName = m.ClusterVersion >= cluster.Version3
		}
	}
	return nil
}

// hasBucketContent reports whether any of shards has a version or an upload of bucket.
func (s *Server) hasBucketContent(ctx context.Context, m *cluster.Map, shards []*health.Group, bucket *cluster.Bucket) (bool, error) {
	var isFound atomic.Bool
	var queries errgroup.Group
	queries.SetLimit(maxConcurrentGroups)
	for _, shard := range shards {
		queries.Go(func() error {
			for _, kind := range []object.ListKind{object.ListVersions, object.ListUploads} {
				if isFound.Load() {
					return nil
				}
				result, err := (&keyShard{shard, s, m, bucket}).runQuery(ctx, &object.Query{Bucket: bucket.ID, List: &object.ListQuery{Kind: kind, Limit: 1}})
				if err != nil {
					return err
				}
				// The deletion of a bucket may leave uploads.
				if len(result.Entries) > 0 && !result.IsBucketSealed {
					isFound.Store(true)
				}
			}
			return nil
		})
	}
	if err := queries.Wait(); !isFound.Load() {
		return false, err
	}
	return true, nil
}
