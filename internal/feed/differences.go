package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// ListExtraVersions returns those versions in one page of the destination's listing that bucket lacks. It deletes nothing.
func (s *Service) ListExtraVersions(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, marker string) (extra []destination.ListedVersion, nextMarker string, err error) {
	remote, err := s.openRemoteBucket(m, bucket)
	if err != nil {
		return nil, "", err
	}
	page, nextMarker, err := remote.ListVersions(ctx, marker)
	if err != nil {
		return nil, "", err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardclient.MaxParallelShardCount)
	for index, version := range page {
		group.Go(func() error {
			summary := object.Summary{Sequence: version.Sequence, HasVersionID: version.HasVersionID}
			query := &object.Query{Bucket: bucket.ID, Key: version.Key, Get: &object.GetQuery{VersionID: summary.GetVersionID(), IsHead: true}}
			result, err := s.config.Shards.Query(ctx, shardclient.SelectKey(bucket, version.Key), query)
			switch {
			case err != nil:
				return err
			case result.Version == nil && !errors.Is(result.Error.AsError(), object.ErrNoSuchVersion):
				return result.Error.AsError()
			case result.Version != nil && result.Version.Sequence == version.Sequence:
				page[index].Key = ""
			}
			return nil
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(page, func(version destination.ListedVersion) bool { return version.Key == "" }), nextMarker, err
}

// KeptChange is a version whose deletion or change at the destination has outlasted its replication.
type KeptChange struct {
	Key        string
	VersionID  object.VersionID
	IsDeletion bool
}

// ListKeptChanges compares the delivered versions in the page of bucket that follows after. next is zero at the end.
func (s *Service) ListKeptChanges(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, after object.Marker) (kept []KeptChange, next object.Marker, err error) {
	remote, err := s.openRemoteBucket(m, bucket)
	if err != nil {
		return nil, next, err
	}
	replica, isReplica := remote.Destination.(destination.Replica)
	if !isReplica {
		return nil, next, errors.ErrUnsupported
	}
	page, err := s.config.Objects.Query(ctx, bucket, &object.Query{Bucket: bucket.ID, List: &object.ListQuery{Kind: object.ListVersions, After: after, Limit: object.MaxPageSize}})
	if err == nil {
		err = page.Error.AsError()
	}
	if err != nil {
		return nil, next, err
	} else if page.IsTruncated {
		next = page.Entries[len(page.Entries)-1].GetMarker()
	}
	versions, err := s.readDeliveredVersions(ctx, bucket, page.Entries)
	if err != nil {
		return nil, next, err
	}
	for batch := range slices.Chunk(versions, siteapi.MaxCompareCount) {
		areDifferent, areAbsent, err := replica.FindDifferences(ctx, batch)
		if err != nil {
			return nil, next, fmt.Errorf("compare %d versions: %w", len(batch), err)
		}
		for index, version := range batch {
			if areDifferent[index] {
				kept = append(kept, KeptChange{version.Key, version.GetVersionID(), areAbsent[index]})
			}
		}
	}
	return kept, next, nil
}

// readDeliveredVersions returns the states of entries, without those that are gone or have yet to be sent.
func (s *Service) readDeliveredVersions(ctx context.Context, bucket *cluster.Bucket, entries []object.ListEntry) ([]*destination.Version, error) {
	versions := make([]*destination.Version, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardclient.MaxParallelShardCount)
	for index, entry := range entries {
		group.Go(func() error {
			query := &object.Query{Bucket: bucket.ID, BucketRevision: bucket.Revision, Key: entry.Key, Get: &object.GetQuery{VersionID: entry.Version.GetVersionID(), IsHead: true}}
			result, err := s.config.Shards.Query(ctx, shardclient.SelectKey(bucket, entry.Key), query)
			switch {
			case err != nil:
				return err
			case result.Version == nil && !result.Error.Is(object.ErrNoSuchVersion):
				return result.Error.AsError()
			case result.ReplicationStatus == object.ReplicationCompleted:
				versions[index] = &destination.Version{Key: entry.Key, Version: *result.Version}
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(versions, func(version *destination.Version) bool { return version == nil }), err
}

// ListKeptSettings names the settings in which the destination of bucket keeps its own restrictions.
func (s *Service) ListKeptSettings(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket) ([]string, error) {
	remote, err := s.openRemoteBucket(m, bucket)
	if err != nil {
		return nil, err
	}
	if replica, isReplica := remote.Destination.(destination.Replica); isReplica {
		return replica.ListKeptSettings(ctx)
	}
	return nil, nil
}
