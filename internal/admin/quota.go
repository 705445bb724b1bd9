package admin

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const usagePollInterval = 250 * time.Millisecond

// SetQuota changes the limits of a bucket, and returns its usage.
func (s *Server) SetQuota(ctx context.Context, request *adminapi.QuotaRequest) (*adminapi.Usage, error) {
	for _, limit := range []*int64{request.BucketBytes, request.PrefixBytes} {
		if limit != nil && *limit < 0 {
			return nil, newBadRequest("a quota is %d bytes, expected at least 0", *limit)
		}
	}
	bucket, err := s.updateQuota(ctx, request)
	if err != nil {
		return nil, err
	}
	// The shards then refuse the uploads that a gateway with an earlier map has admitted.
	if err := s.config.ResumeBucketOperation(ctx, bucket); err != nil {
		return nil, newError(http.StatusServiceUnavailable, "the quota is recorded, and reaches every shard without a retry once they are all available: %v", err)
	}
	return s.waitForUsage(ctx, bucket, "")
}

// GetUsage returns the usage of a bucket or of one of its top-level prefixes.
func (s *Server) GetUsage(ctx context.Context, request *adminapi.UsageRequest) (*adminapi.Usage, error) {
	prefix := request.Prefix
	if prefix != "" && !strings.Contains(prefix, "/") {
		prefix += "/"
	}
	if prefix != object.GetTopLevelPrefix(prefix) {
		return nil, newBadRequest("--prefix is %q, expected a top-level prefix such as %q", prefix, object.GetTopLevelPrefix(prefix))
	}
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	bucket := m.Buckets[request.Bucket]
	if bucket == nil || !bucket.Quota.IsCounted {
		if bucket, err = s.updateQuota(ctx, &adminapi.QuotaRequest{Bucket: request.Bucket}); err != nil {
			return nil, err
		}
	}
	return s.waitForUsage(ctx, bucket, prefix)
}

func (s *Server) updateQuota(ctx context.Context, request *adminapi.QuotaRequest) (*cluster.Bucket, error) {
	return s.config.Control.UpdateBucket(ctx, nil, request.Bucket, func(bucket *cluster.Bucket) error {
		if version := s.config.Control.GetMap().ClusterVersion; version < cluster.Version5 {
			return newError(http.StatusConflict, "usage and quotas require cluster version %d, and the cluster has version %d", cluster.Version5, version)
		}
		bucket.Quota.IsCounted = true
		bucket.HasPendingSettings = bucket.HasPendingSettings || request.BucketBytes != nil || request.PrefixBytes != nil
		assignIfSet(&bucket.Quota.BucketBytes, request.BucketBytes)
		assignIfSet(&bucket.Quota.PrefixBytes, request.PrefixBytes)
		return nil
	})
}

func (s *Server) waitForUsage(ctx context.Context, bucket *cluster.Bucket, prefix string) (*adminapi.Usage, error) {
	for {
		m := s.config.Control.GetMap()
		if current := m.Buckets[bucket.Name]; current == nil || current.ID != bucket.ID {
			return nil, newError(http.StatusNotFound, "bucket %q was deleted", bucket.Name)
		}
		result, err := s.config.Shards.QueryUsage(ctx, bucket, object.UsageQuery{Prefix: prefix})
		if err != nil {
			return nil, err
		}
		if usage := result.Usage; !result.IsPartial {
			return &adminapi.Usage{
				UsageRequest: adminapi.UsageRequest{Bucket: bucket.Name, Prefix: prefix}, Bytes: usage.GetBytes(),
				VersionCount: usage.VersionCount, VersionBytes: usage.VersionBytes, PartCount: usage.PartCount, PartBytes: usage.PartBytes,
				QuotaBytes: bucket.Quota.BucketBytes, PrefixQuotaBytes: bucket.Quota.PrefixBytes,
			}, nil
		}
		if !async.Sleep(ctx, usagePollInterval) {
			return nil, ctx.Err()
		}
	}
}
