package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/intents"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/shard"
)

const largestBucketCount = 3

var usageMethod = peer.Method[usageRequest, usageTotals]{Name: "admin.usage", Class: transport.ClassMetadata}

type usageRequest struct {
	Shards []cluster.GroupID `cbor:"1,keyasint,omitempty"`
}

// usageTotals sums some shards.
type usageTotals struct {
	Buckets         map[cluster.BucketID]shard.Usage `cbor:"1,keyasint,omitempty"`
	UnreleasedBytes int64                            `cbor:"2,keyasint,omitempty"`
	// ExactShardCount is the number of shards of which Buckets includes every version.
	ExactShardCount int `cbor:"3,keyasint,omitempty"`
}

func (s *Server) handleUsage(_ context.Context, _ cluster.NodeID, request *usageRequest) (*usageTotals, error) {
	return s.readUsage(request.Shards)
}

// readUsage omits a shard of which this node has no replica.
func (s *Server) readUsage(shards []cluster.GroupID) (*usageTotals, error) {
	totals := &usageTotals{Buckets: map[cluster.BucketID]shard.Usage{}}
	for _, group := range s.listLocalGroups() {
		if group.ID() == cluster.ControlGroup || group.Context().Err() != nil || !slices.Contains(shards, group.ID()) {
			continue
		}
		hasOpenIntents := intents.GetTable(group).HasOpenIntents()
		state, codedBytes, err := shard.AddUsage(s.config.Metadata, group.ID(), totals.Buckets)
		if err != nil {
			return nil, err
		}
		totals.UnreleasedBytes += state.ChunkBytes + codedBytes - state.ObjectBytes
		// The rows of a replica that has stopped meanwhile may have been deleted.
		if state.IsUsageExact() && !state.Split.HasForeignRows() && !hasOpenIntents && group.Context().Err() == nil {
			totals.ExactShardCount++
		}
	}
	return totals, nil
}

// collectUsage reads each shard once, on one replica. Each node answers with one sum per bucket.
func (s *Server) collectUsage(ctx context.Context, o *health.Observation) (totals usageTotals, isPartial bool) {
	shardsByNode := map[cluster.NodeID][]cluster.GroupID{}
	for _, group := range o.ListGroups()[1:] {
		source := group.ChooseReadSource()
		if isPartial = isPartial || !source.IsCurrent; source.ID != 0 {
			shardsByNode[source.ID.Node()] = append(shardsByNode[source.ID.Node()], group.ID)
		}
	}
	answers, _ := observer.CallNodes(ctx, s.observer, o.Map, slices.Collect(maps.Keys(shardsByNode)),
		observer.LimitCalls(ctx, observer.ReportTimeout, func(ctx context.Context, node cluster.NodeID) (*usageTotals, error) {
			return usageMethod.Call(ctx, s.config.Endpoint, node, &usageRequest{Shards: shardsByNode[node]})
		}))
	totals.Buckets = map[cluster.BucketID]shard.Usage{}
	for _, answer := range answers {
		totals.UnreleasedBytes += answer.UnreleasedBytes
		totals.ExactShardCount += answer.ExactShardCount
		for id, usage := range answer.Buckets {
			totals.Buckets[id] = totals.Buckets[id].Add(usage)
		}
	}
	return totals, isPartial || totals.ExactShardCount < o.Map.CountShards()
}

// describeUsage returns the buckets in name order, each with its usage, and their summary.
func (s *Server) describeUsage(ctx context.Context, o *health.Observation) ([]adminapi.Bucket, *adminapi.UsageSummary) {
	totals, isPartial := s.collectUsage(ctx, o)
	buckets := describeRecords(o.Map.Buckets, func(bucket *cluster.Bucket) adminapi.Bucket {
		described, usage := describeBucket(bucket), totals.Buckets[bucket.ID]
		described.Usage = &adminapi.BucketUsage{ObjectCount: usage.ObjectCount, Bytes: usage.ObjectBytes, IsPartial: isPartial}
		return described
	})
	bySize := slices.SortedStableFunc(slices.Values(buckets), func(a, b adminapi.Bucket) int { return cmp.Compare(b.Usage.Bytes, a.Usage.Bytes) })
	byQuotaUse := slices.DeleteFunc(slices.Clone(bySize), func(b adminapi.Bucket) bool { return b.QuotaBytes == 0 && b.PrefixQuotaBytes == 0 })
	slices.SortStableFunc(byQuotaUse, func(a, b adminapi.Bucket) int { return cmp.Compare(computeQuotaUse(b), computeQuotaUse(a)) })
	var orphaned shard.Usage
	for _, usage := range s.selectOrphanedUsage(o, totals) {
		orphaned = orphaned.Add(usage)
	}
	return buckets, &adminapi.UsageSummary{
		BucketCount: len(buckets), LargestBuckets: append([]adminapi.Bucket{}, bySize[:min(len(bySize), largestBucketCount)]...),
		QuotaBucketCount: len(byQuotaUse), QuotaBuckets: byQuotaUse[:min(len(byQuotaUse), largestBucketCount)],
		UnreleasedBytes: totals.UnreleasedBytes, IsPartial: isPartial,
		OrphanedObjectCount: orphaned.ObjectCount, OrphanedBytes: orphaned.ObjectBytes,
	}
}

// computeQuotaUse returns the fraction of bucket.QuotaBytes that its versions use, or zero without that quota.
func computeQuotaUse(bucket adminapi.Bucket) float64 {
	if bucket.QuotaBytes == 0 {
		return 0
	}
	return float64(bucket.Usage.Bytes) / float64(bucket.QuotaBytes)
}

// mayHaveOrphans reports whether a shard can have objects of a bucket that m lacks. A recovery of the control group
// may lose a bucket, and one of a shard may lose the deletes that had emptied a bucket.
func mayHaveOrphans(m *cluster.Map) bool { return control.IsRecovered(m) || m.RecoveryID != 0 }

// selectOrphanedUsage returns the buckets of totals that the map had neither before nor after their collection.
func (s *Server) selectOrphanedUsage(o *health.Observation, totals usageTotals) map[cluster.BucketID]shard.Usage {
	if !o.IsMapCurrent || !mayHaveOrphans(o.Map) {
		return nil
	}
	orphaned := maps.Clone(totals.Buckets)
	for _, m := range []*cluster.Map{o.Map, s.config.Control.GetMap()} {
		for _, bucket := range m.Buckets {
			delete(orphaned, bucket.ID)
		}
	}
	return orphaned
}

// countObjects implements recovery.Config.CountObjects.
func (s *Server) countObjects(ctx context.Context, o *health.Observation) (map[cluster.BucketID]int64, bool) {
	totals, isPartial := s.collectUsage(ctx, o)
	counts := map[cluster.BucketID]int64{}
	for bucket, usage := range totals.Buckets {
		counts[bucket] = usage.ObjectCount
	}
	return counts, isPartial
}
