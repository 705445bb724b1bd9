package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/control/splitplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// collector exports what is wrong now, from the node's map and replicas. A scrape sends no request to other nodes.
type collector struct {
	server                                                          *Server
	build, nodes, unsettledGroups, localReplicas, unavailableChunks *prometheus.Desc
	isSlow, failedLinks, elections, splits, targetShards            *prometheus.Desc
}

func newCollector(server *Server) *collector {
	return &collector{
		server: server,
		build:  prometheus.NewDesc("kavrel_build_info", "The running release, as a label.", nil, prometheus.Labels{"version": server.release}),
		nodes: prometheus.NewDesc("kavrel_cluster_nodes",
			"Nodes in this node's map. A node that does not answer is maintenance, lost or down.", []string{"state"}, nil),
		unsettledGroups: prometheus.NewDesc("kavrel_cluster_unsettled_groups",
			"Groups whose voters are moving in this node's map, to rebuild a lost voter or as planned.", []string{"reason"}, nil),
		splits: prometheus.NewDesc("kavrel_cluster_splits",
			"All splits in this node's map: pending, inheriting, finished or abandoned.", []string{"phase"}, nil),
		targetShards: prometheus.NewDesc("kavrel_cluster_target_shards", "The least shard count that balances the storage nodes and spreads a rebuild.", nil, nil),
		localReplicas: prometheus.NewDesc("kavrel_node_replicas",
			"Replicas on this node: leader, follower, leaderless, or waiting in the start-up check.", []string{"state"}, nil),
		isSlow:            prometheus.NewDesc("kavrel_node_slow", "1 while this node's peers consider it slow.", nil, nil),
		failedLinks:       prometheus.NewDesc("kavrel_node_failed_links", "Nodes that are up, and with which this node cannot exchange full-sized packets.", nil, nil),
		elections:         prometheus.NewDesc("kavrel_node_elections_won_total", "Times that a replica on this node became a leader.", nil, nil),
		unavailableChunks: prometheus.NewDesc("kavrel_node_unavailable_chunks", "Chunks that this node lacks and no peer supplied in the latest pass.", nil, nil),
	}
}

func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{c.build, c.nodes, c.unsettledGroups, c.localReplicas, c.unavailableChunks, c.isSlow, c.failedLinks, c.elections, c.splits, c.targetShards} {
		descriptions <- description
	}
}

func (c *collector) Collect(samples chan<- prometheus.Metric) {
	sendCounts := func(description *prometheus.Desc, counts map[string]int) {
		for label, count := range counts {
			samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(count), label)
		}
	}
	samples <- prometheus.MustNewConstMetric(c.build, prometheus.GaugeValue, 1)
	sendCounts(c.localReplicas, c.countLocalReplicas())
	samples <- prometheus.MustNewConstMetric(c.unavailableChunks, prometheus.GaugeValue, float64(c.countUnavailableChunks()))
	var isSlow, electionCount float64
	if endpoint := c.server.config.Endpoint; endpoint.IsSlow(endpoint.Node()) {
		isSlow = 1
	}
	if host := c.server.config.Host; host != nil {
		electionCount = float64(host.CountWonElections())
	}
	samples <- prometheus.MustNewConstMetric(c.isSlow, prometheus.GaugeValue, isSlow)
	samples <- prometheus.MustNewConstMetric(c.elections, prometheus.CounterValue, electionCount)
	if m := c.server.config.Control.GetMap(); m != nil {
		samples <- prometheus.MustNewConstMetric(c.failedLinks, prometheus.GaugeValue, float64(c.server.config.Control.GetLinks().CountFailed()))
		sendCounts(c.nodes, countNodes(m))
		sendCounts(c.unsettledGroups, countUnsettledGroups(m))
		sendCounts(c.splits, countSplits(m))
		samples <- prometheus.MustNewConstMetric(c.targetShards, prometheus.GaugeValue, float64(splitplan.ComputeTargetCount(splitplan.CountStorageNodes(m.Nodes))))
	}
}

func (c *collector) countLocalReplicas() map[string]int {
	counts := map[string]int{"leader": 0, "follower": 0, "leaderless": 0, "waiting": 0}
	for _, group := range c.server.listLocalGroups() {
		switch status := group.GetStatus(); {
		case len(status.AwaitedNodes) > 0:
			counts["waiting"]++
		case status.IsLeader:
			counts["leader"]++
		case status.Leader != 0:
			counts["follower"]++
		default:
			counts["leaderless"]++
		}
	}
	return counts
}

func (c *collector) countUnavailableChunks() (count int64) {
	for _, group := range c.server.listLocalGroups() {
		if group.ID() != cluster.ControlGroup {
			count += c.server.config.Repair.GetBacklog(group).UnavailableCount
		}
	}
	return count
}

func countNodes(m *cluster.Map) map[string]int {
	counts := map[string]int{"active": 0, "draining": 0, "maintenance": 0, "lost": 0, "down": 0}
	for _, node := range m.Nodes {
		switch {
		case node.State == cluster.NodeGone:
		case node.IsInMaintenance:
			counts["maintenance"]++
		case node.IsDown && node.State != cluster.NodeLost:
			counts["down"]++
		default:
			counts[node.State.String()]++
		}
	}
	return counts
}

func countUnsettledGroups(m *cluster.Map) map[string]int {
	counts := map[string]int{"rebuild": 0, "planned": 0}
	for _, placement := range m.IteratePlacements {
		if placement.Reason == cluster.MoveRebuild {
			counts["rebuild"]++
		} else if !placement.IsSettled() {
			counts["planned"]++
		}
	}
	return counts
}

func countSplits(m *cluster.Map) map[string]int {
	counts := map[string]int{"pending": 0, "inheriting": 0, "finished": 0, "abandoned": 0}
	for _, shard := range m.Shards {
		if shard.Split != nil {
			counts[shard.Split.Phase.String()]++
		}
	}
	return counts
}
