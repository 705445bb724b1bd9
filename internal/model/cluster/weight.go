package cluster

import "math"

// GetShardWeight returns the part of an initial shard's range that shard serves, which is a power of two.
func (m *Map) GetShardWeight(shard GroupID) float64 {
	if placement := m.Shards[shard]; placement.Split == nil && len(placement.Children) == 0 {
		return 1
	}
	served := m.GetRange(shard)
	return math.Exp2(math.Round(math.Log2((float64(served.Last-served.First) + 1) / (float64(m.GetInitialRange(0).Last) + 1))))
}
