package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// The oldest maxLabeledBucketCount buckets have their own series, so every node labels the same ones.
	maxLabeledBucketCount = 200
	// otherBucketsLabel is not a valid bucket name.
	otherBucketsLabel = "(other)"
)

// usageCollector exports the usage of the shards that the node leads, so the sum over all nodes counts each once.
type usageCollector struct {
	server                                               *Server
	objects, bytes, unreleasedBytes, exactShards, shards *prometheus.Desc
	quotaRatio                                           *prometheus.Desc
}

func newUsageCollector(server *Server) *usageCollector {
	describeGauge := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("kavrel_usage_"+name, help+", of the shards that this node leads.", labels, nil)
	}
	return &usageCollector{
		server:          server,
		objects:         describeGauge("objects", "Current and noncurrent versions", "bucket"),
		bytes:           describeGauge("bytes", "Size of the current and noncurrent versions", "bucket"),
		unreleasedBytes: describeGauge("unreleased_bytes", "Size of the deleted versions that are not yet freed and of unfinished uploads"),
		exactShards:     describeGauge("exact_shards", "Those that have counted all their versions"),
		quotaRatio:      describeGauge("quota_ratio", "Part of a bucket's quota that its versions use", "bucket"),
		shards:          prometheus.NewDesc("kavrel_cluster_shards", "Shards in this node's map.", nil, nil),
	}
}

func (c *usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{c.objects, c.bytes, c.unreleasedBytes, c.exactShards, c.quotaRatio, c.shards} {
		descriptions <- description
	}
}

func (c *usageCollector) Collect(samples chan<- prometheus.Metric) {
	m := c.server.config.Control.GetMap()
	if m == nil {
		return
	}
	var ledGroups []cluster.GroupID
	for _, group := range c.server.listLocalGroups() {
		if group.GetStatus().IsLeader {
			ledGroups = append(ledGroups, group.ID())
		}
	}
	totals, err := c.server.readUsage(ledGroups)
	if err != nil {
		samples <- prometheus.NewInvalidMetric(c.bytes, err)
		return
	}
	sendGauge := func(description *prometheus.Desc, value int64, labels ...string) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	usageByLabel, quotaCount := map[string]shard.Usage{}, 0
	for index, bucket := range slices.SortedFunc(maps.Values(m.Buckets), func(a, b *cluster.Bucket) int {
		return cmp.Or(cmp.Compare(a.CreatedUnixMilli, b.CreatedUnixMilli), cmp.Compare(a.Name, b.Name))
	}) {
		label := otherBucketsLabel
		if index < maxLabeledBucketCount && c.server.config.LabelsBuckets {
			label = bucket.Name
		}
		usageByLabel[label] = usageByLabel[label].Add(totals.Buckets[bucket.ID])
		if bucket.Quota.BucketBytes > 0 && quotaCount < maxLabeledBucketCount {
			quotaCount++
			if label = bucket.Name; !c.server.config.LabelsBuckets {
				label = fmt.Sprintf("%016x", uint64(bucket.ID))
			}
			ratio := float64(totals.Buckets[bucket.ID].ObjectBytes) / float64(bucket.Quota.BucketBytes)
			samples <- prometheus.MustNewConstMetric(c.quotaRatio, prometheus.GaugeValue, ratio, label)
		}
	}
	for label, usage := range usageByLabel {
		sendGauge(c.objects, usage.ObjectCount, label)
		sendGauge(c.bytes, usage.ObjectBytes, label)
	}
	sendGauge(c.unreleasedBytes, totals.UnreleasedBytes)
	sendGauge(c.exactShards, int64(totals.ExactShardCount))
	sendGauge(c.shards, int64(m.CountShards()))
}
