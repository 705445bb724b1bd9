package shardclient

import (
	"context"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// QueryUsage sums the usage of a top-level prefix, or of bucket if query.Prefix is empty, over the shards that can have it.
func (c *Client) QueryUsage(ctx context.Context, bucket *cluster.Bucket, query object.UsageQuery) (total object.UsageResult, err error) {
	err = c.RunAcrossSplits(func(m *cluster.Map) (err error) {
		total, err = c.sumUsage(ctx, m, bucket, &query)
		return err
	})
	return total, err
}

func (c *Client) sumUsage(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, usage *object.UsageQuery) (total object.UsageResult, _ error) {
	var queries []ShardQuery
	for _, shard := range m.ListShardsForPrefix(bucket, usage.Prefix) {
		queries = append(queries, ShardQuery{Target: SelectRange(m, shard), Query: &object.Query{Bucket: bucket.ID, Usage: usage}})
	}
	if err := c.QueryShards(ctx, queries); err != nil {
		return total, err
	}
	for _, query := range queries {
		if query.Result.Error != nil {
			return total, query.Result.Error
		}
		total.Usage, total.IsPartial = total.Usage.Add(query.Result.Usage.Usage), total.IsPartial || query.Result.Usage.IsPartial
	}
	return total, nil
}
