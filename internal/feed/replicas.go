package feed

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
)

// ReplicaProgress is what a read-only bucket without a replication knows of its source's progress.
type ReplicaProgress struct {
	Bucket *cluster.Bucket
	// CompleteUnixMilli is zero if it is unknown. Lag is then the age of the bucket.
	CompleteUnixMilli int64
	Lag               time.Duration
	Err               error
}

// IsReplica reports whether bucket, which may be nil, has a ReplicaProgress.
func IsReplica(bucket *cluster.Bucket) bool {
	return bucket != nil && bucket.Replica != nil && bucket.Replication == nil
}

// ReadReplicaProgress asks one shard, and no other site.
func (s *Service) ReadReplicaProgress(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket) ReplicaProgress {
	progress, store := ReplicaProgress{Bucket: bucket}, &siteapi.Store{Gateway: s.config.Objects, Bucket: bucket}
	progress.CompleteUnixMilli, progress.Err = store.GetCompleteTime(ctx, siteapi.ComputeIncarnation(m, bucket))
	sinceUnixMilli := progress.CompleteUnixMilli
	if sinceUnixMilli == 0 {
		sinceUnixMilli = bucket.CreatedUnixMilli
	}
	progress.Lag = max(time.Since(time.UnixMilli(sinceUnixMilli)), 0)
	return progress
}

// SurveyReplicas returns the progress of each replica of m, which may be nil, within timeout.
func (s *Service) SurveyReplicas(ctx context.Context, m *cluster.Map, timeout time.Duration) (replicas []ReplicaProgress) {
	if m == nil {
		return nil
	}
	for _, bucket := range m.Buckets {
		if IsReplica(bucket) {
			replicas = append(replicas, ReplicaProgress{Bucket: bucket})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var reads sync.WaitGroup
	for index := range replicas {
		reads.Go(func() { replicas[index] = s.ReadReplicaProgress(ctx, m, replicas[index].Bucket) })
	}
	reads.Wait()
	return replicas
}

// sampleReplicas gives the second site a lag of its own, because the metrics of a lost site are gone with it.
func (s *Service) sampleReplicas(ctx context.Context, m *cluster.Map) (samples []sample) {
	for _, replica := range s.SurveyReplicas(ctx, m, coordinatorInterval) {
		if replica.Err == nil && replica.Bucket.GetSource() != "" {
			samples = append(samples, sample{label: s.getBucketLabel(replica.Bucket), gauges: replicationGauges, lag: replica.Lag})
		}
	}
	return samples
}

func (s *Service) getBucketLabel(bucket *cluster.Bucket) string {
	if s.config.LabelsBuckets {
		return bucket.Name
	}
	return fmt.Sprintf("%016x", uint64(bucket.ID))
}
