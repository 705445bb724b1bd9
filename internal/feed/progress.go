package feed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// surveyTimeout bounds the wait for the shards that do not answer.
const surveyTimeout = 2 * time.Second

// Survey is one linearizable read of the queues in every shard.
type Survey struct {
	// startUnixMilli precedes the reads by the clocks of a majority, or is zero. EndUnixMilli follows them.
	startUnixMilli, EndUnixMilli int64
	// results has an entry for each shard, which is nil if that has not answered.
	results map[cluster.GroupID]*object.QueryResult
}

// Progress sums the queues of one consumer over the shards.
type Progress struct {
	// Every change that was acknowledged before CompleteUnixMilli has been delivered. It is zero if no such time is known.
	CompleteUnixMilli int64
	// UnknownShardCount counts the shards that have not answered, or have not started their queue of a replication. The sums omit them.
	UnknownShardCount                                 int
	EventCount, EventBytes, FailedCount, DroppedCount int64
	// Error and GapReason are those of any one queue that has them.
	Error     string
	GapReason object.GapReason
	// The remaining counts are those of each shard's latest scan.
	ScanningShardCount        int
	ScannedCount, QueuedCount int64
}

// SurveyQueues reads the queues of bucket or, if that is zero, of all buckets.
func (s *Service) SurveyQueues(ctx context.Context, m *cluster.Map, bucket cluster.BucketID) *Survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	survey, startTime := &Survey{results: map[cluster.GroupID]*object.QueryResult{}}, time.Now()
	now, err := s.config.WaitForTime(ctx)
	if err == nil {
		survey.startUnixMilli = now.Earliest.UnixMilli()
	} else {
		now.Latest = startTime
	}
	shards := m.ListShards()
	queries := make([]shardclient.ShardQuery, len(shards))
	for index, shard := range shards {
		queries[index] = shardclient.ShardQuery{Target: shardclient.SelectRange(m, shard), Query: &object.Query{Bucket: bucket, Feed: &object.FeedQuery{}}}
	}
	// A failed query has no result.
	_ = s.config.Shards.QueryShards(ctx, queries)
	for index, query := range queries {
		if query.Result != nil && query.Result.Error != nil {
			query.Result = nil
		}
		survey.results[shards[index]] = query.Result
	}
	survey.EndUnixMilli = now.Latest.Add(time.Since(startTime)).UnixMilli()
	return survey
}

// GetWebhookProgress covers all buckets that the survey has read.
func (s *Survey) GetWebhookProgress(name string) Progress {
	progress := Progress{CompleteUnixMilli: s.startUnixMilli}
	for _, result := range s.results {
		if result == nil {
			progress.UnknownShardCount++
			continue
		}
		for index := range result.FeedQueues {
			if queue := &result.FeedQueues[index]; queue.Webhook == name {
				progress.addQueue(queue, s.startUnixMilli)
			}
		}
	}
	return progress
}

// GetReplicationProgress takes a replicated bucket.
func (s *Survey) GetReplicationProgress(bucket *cluster.Bucket) Progress {
	progress := Progress{CompleteUnixMilli: s.startUnixMilli}
	for _, queue := range s.ListReplicationQueues(bucket) {
		if queue == nil {
			progress.UnknownShardCount, progress.CompleteUnixMilli = progress.UnknownShardCount+1, 0
		} else {
			progress.addQueue(queue, s.startUnixMilli)
		}
	}
	return progress
}

// ListReplicationQueues returns the queue of a replicated bucket in each shard, or nil where that is unknown.
// A queue that is still paused counts as unknown, because it lacks every change but deletions until its scan has started.
func (s *Survey) ListReplicationQueues(bucket *cluster.Bucket) map[cluster.GroupID]*object.FeedQueue {
	id, queues := object.GetReplicationQueueID(bucket), make(map[cluster.GroupID]*object.FeedQueue, len(s.results))
	for shard, result := range s.results {
		queues[shard] = nil
		if result == nil {
			continue
		}
		if index, isFound := slices.BinarySearchFunc(result.FeedQueues, id, func(queue object.FeedQueue, id object.FeedQueueID) int { return queue.ID.Compare(id) }); isFound && !result.FeedQueues[index].IsPaused {
			queues[shard] = &result.FeedQueues[index]
		}
	}
	return queues
}

func (p *Progress) addQueue(queue *object.FeedQueue, readUnixMilli int64) {
	p.CompleteUnixMilli = min(p.CompleteUnixMilli, queue.GetCompleteUnixMilli(readUnixMilli))
	p.EventCount, p.EventBytes = p.EventCount+queue.EventCount, p.EventBytes+queue.EventBytes
	p.FailedCount, p.DroppedCount = p.FailedCount+queue.FailedCount, p.DroppedCount+queue.DroppedCount
	p.Error, p.GapReason = cmp.Or(p.Error, queue.Error), cmp.Or(p.GapReason, queue.GapReason)
	if queue.IsDestinationRecovered {
		p.GapReason = object.GapDestinationRecovery
	}
	p.ScannedCount, p.QueuedCount = p.ScannedCount+queue.Scan.ScannedCount, p.QueuedCount+queue.Scan.QueuedCount
	if queue.Scan.IsRunning {
		p.ScanningShardCount++
	}
}

// IsExact reports whether a zero CompleteUnixMilli of progress means that the consumer may lack any change.
// Otherwise the survey has failed.
func (s *Survey) IsExact(progress Progress) bool {
	return s.startUnixMilli != 0 && progress.UnknownShardCount == 0
}

// GetLag returns an upper bound of the age of the oldest undelivered change. None precedes createdUnixMilli.
func (s *Survey) GetLag(progress Progress, createdUnixMilli int64) time.Duration {
	return time.Duration(max(s.EndUnixMilli-cmp.Or(progress.CompleteUnixMilli, createdUnixMilli), 0)) * time.Millisecond
}
