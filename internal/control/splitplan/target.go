package splitplan

import (
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// MaxShardCount bounds automatic splits. docs/scale.md has the cost of 8,000 shards.
	MaxShardCount = 8192
	// With minReplicaCount replicas, one more or less changes a node's load by 4%.
	minReplicaCount = 24
	// A rebuild has one receiver for each replica. It should have three quarters of the other nodes, up to maxReceiverCount.
	maxReceiverCount = 64
	// shortageFactor is the ratio of the target to the shard count above which status warns.
	shortageFactor = 3
)

// CountStorageNodes returns the number of nodes that are meant to have replicas, also if they are down.
func CountStorageNodes(nodes map[cluster.NodeID]*cluster.Node) (count int) {
	for _, node := range nodes {
		if !node.IsGatewayOnly && node.State == cluster.NodeActive {
			count++
		}
	}
	return count
}

// ComputeTargetCount returns the least number of equal shards that balances nodeCount nodes and spreads a rebuild over them.
func ComputeTargetCount(nodeCount int) int {
	if nodeCount <= placement.ShardVoterCount {
		// Every node has every shard.
		return 1
	}
	replicaCount := max(minReplicaCount, min(maxReceiverCount, (nodeCount-1)*3/4))
	return min(MaxShardCount, (nodeCount*replicaCount+placement.ShardVoterCount-1)/placement.ShardVoterCount)
}

// ComputeInitialCount returns the default shard count of a new cluster. It is a power of two, so it equals that of a
// cluster that has grown to nodeCount.
func ComputeInitialCount(nodeCount int) int {
	return 1 << bits.Len(uint(ComputeTargetCount(max(nodeCount, placement.ShardVoterCount+1))-1))
}

// HasTooFewShards reports whether the shard count of m is far below its target.
func HasTooFewShards(m *cluster.Map) bool {
	return shortageFactor*m.CountShards() < ComputeTargetCount(CountStorageNodes(m.Nodes))
}

// computeTargetWeight returns the highest cluster.Map.GetShardWeight that needs no split for the node count of m.
func computeTargetWeight(m *cluster.Map) float64 {
	count := slices.IndexFunc(m.Shards, func(shard *cluster.Placement) bool { return shard.Split != nil })
	if count < 0 {
		count = len(m.Shards)
	}
	weight := 1.0
	for target := ComputeTargetCount(CountStorageNodes(m.Nodes)); count > 0 && count < target && 2*count <= MaxShardCount; count *= 2 {
		weight /= 2
	}
	return weight
}

// CountMissingShards returns how many shards the splits for the node count of m add, including those that are pending.
func CountMissingShards(m *cluster.Map) (count int) {
	targetWeight := computeTargetWeight(m)
	for shard := range m.IterateShards {
		count += max(int(m.GetShardWeight(shard)/targetWeight)-1, 0)
	}
	return max(min(count, MaxShardCount-m.CountShards()), 0)
}

// IsEnabled reports whether the settings of m allow automatic splits at its node count.
func IsEnabled(m *cluster.Map) bool {
	threshold := m.Settings.AutoSplitNodeCount
	return threshold > 0 && CountStorageNodes(m.Nodes) >= threshold
}

// ParseSetting returns the cluster.Settings.AutoSplitNodeCount for "on", "off" or a node count.
func ParseSetting(text string) (int, error) {
	switch text {
	case "off", "false", "no":
		return 0, nil
	case "on", "true", "yes":
		return 1, nil
	}
	if count, err := strconv.ParseUint(text, 10, 16); err == nil && count > 0 {
		return int(count), nil
	}
	return 0, fmt.Errorf("auto-split is %q, expected on, off, or the number of storage nodes from which it is on", text)
}

// FormatSetting is the inverse of ParseSetting.
func FormatSetting(nodeCount int) string {
	switch nodeCount {
	case 0:
		return "off"
	case 1:
		return "on"
	}
	return strconv.Itoa(nodeCount)
}
