// Package stats holds per-second request statistics that can be merged across time and across load generators.
package stats

import (
	"maps"
	"math"
	"slices"
	"time"
)

// bucketRatio is the ratio of adjacent bucket bounds, and so the precision of a percentile.
const bucketRatio = 1.01

// Histogram is a sparse latency histogram. The zero value is empty.
type Histogram struct {
	// Buckets maps i to the number of latencies above 1.01^(i-1) and at most 1.01^i microseconds.
	Buckets map[int]int64 `json:"buckets,omitempty"`
	Max     time.Duration `json:"max_ns,omitempty"`
}

// Record adds one latency.
func (h *Histogram) Record(latency time.Duration) {
	microseconds := max(float64(latency)/float64(time.Microsecond), 1)
	h.addToBucket(int(math.Ceil(math.Log(microseconds)/math.Log(bucketRatio))), 1)
	h.Max = max(h.Max, latency)
}

// Merge adds the latencies of other.
func (h *Histogram) Merge(other Histogram) {
	for bucket, count := range other.Buckets {
		h.addToBucket(bucket, count)
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) addToBucket(bucket int, count int64) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	h.Buckets[bucket] += count
}

// ComputePercentile returns an upper bound within 1% of the given percentile (0 to 100), or 0 if h is empty.
func (h *Histogram) ComputePercentile(percentile float64) time.Duration {
	var total, cumulative int64
	for _, count := range h.Buckets {
		total += count
	}
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		cumulative += h.Buckets[bucket]
		if float64(cumulative)*100 >= percentile*float64(total) {
			return min(time.Duration(math.Ceil(math.Pow(bucketRatio, float64(bucket))*float64(time.Microsecond))), h.Max)
		}
	}
	return 0
}

// ToMilliseconds converts a duration for reports.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
