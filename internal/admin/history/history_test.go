package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

type testNode struct {
	*Recorder
	now       time.Time
	state     State
	registry  *prometheus.Registry
	requests  prometheus.Counter
	durations prometheus.Histogram
}

func newTestNode(now time.Time) *testNode {
	n := &testNode{Recorder: NewRecorder("node", now), now: now, registry: prometheus.NewRegistry()}
	n.requests = promauto.With(n.registry).NewCounter(prometheus.CounterOpts{Name: "kavrel_s3_requests_total"})
	n.durations = promauto.With(n.registry).NewHistogram(prometheus.HistogramOpts{
		Name: "kavrel_s3_request_duration_seconds", Buckets: prometheus.ExponentialBuckets(1, 2, 16),
	})
	return n
}

// runTicks serves 10 requests of durationSeconds in each tick.
func (n *testNode) runTicks(t testing.TB, tickCount int, durationSeconds float64) {
	for range tickCount {
		for range 10 {
			n.requests.Inc()
			n.durations.Observe(durationSeconds)
		}
		var err error
		n.state.Counters, err = ReadCounters(n.registry)
		require.NoError(t, err)
		n.now = n.now.Add(TickInterval)
		n.Record(n.now, n.state)
	}
}

func mergeNodes(period Range, nodes ...*testNode) *Document {
	merger := NewMerger(nodes[0].now, period)
	for _, node := range nodes {
		merger.AddReport(node.BuildReport(node.now, period), nodes[0].now)
	}
	merger.AddReport(nodes[0].BuildClusterReport(nodes[0].now), nodes[0].now)
	return merger.BuildDocument()
}

func TestEachRangeIsBoundedAndCoversItsPeriod(t *testing.T) {
	node := newTestNode(startTime)
	node.runTicks(t, int(25*time.Hour/TickInterval), 3)
	for period, duration := range map[Range]time.Duration{"5m": 5 * time.Minute, "1h": time.Hour, "1d": 24 * time.Hour} {
		require.Len(t, node.samples[period], int(resolutions[period].slotCount))
		document := mergeNodes(period, node)
		require.Equal(t, node.now.Add(-duration).UnixMilli(), document.Points[0].UnixMilli-document.IntervalMillis)
		for _, point := range document.Points {
			require.Equal(t, []float64{1, 3}, []float64{point.Requests, *point.RequestP50})
			require.Nil(t, point.CommitP50)
		}
	}
}

func TestMergeCorrectsClocksAndTakesQuantilesOverAllNodes(t *testing.T) {
	fast, slow := newTestNode(startTime), newTestNode(startTime.Add(-72*time.Hour))
	fast.runTicks(t, 4, 0.5)
	slow.runTicks(t, 2, 1e9)
	points := mergeNodes("5m", fast, slow).Points
	require.Len(t, points, 4)
	require.Equal(t, []int{1, 2}, []int{points[1].NodeCount, points[2].NodeCount})
	require.Equal(t, []float64{2, 1, 1 << 15}, []float64{points[3].Requests, *points[3].RequestP50, *points[3].RequestP99})
}

func TestPauseIsAGapAndClockStepLeavesNoFutureSample(t *testing.T) {
	node := newTestNode(startTime)
	node.runTicks(t, 1, 1)
	node.now = node.now.Add(time.Minute)
	node.runTicks(t, 2, 1)
	points := mergeNodes("5m", node).Points
	require.Len(t, points, 2)
	require.EqualValues(t, 80_000, points[1].UnixMilli-points[0].UnixMilli)

	node.now = startTime.Add(-time.Hour)
	node.runTicks(t, 2, 1)
	require.Len(t, node.samples["1d"], 1)
}

func TestEventsAreOrderedAndBounded(t *testing.T) {
	node := newTestNode(startTime)
	for _, nodes := range []map[cluster.NodeID]*cluster.Node{
		{2: {Name: "a"}},
		{2: {Name: "a", IsDown: true}},
		{2: {Name: "a", State: cluster.NodeGone}, 1: {Name: "a"}},
		{2: {Name: "a", State: cluster.NodeGone}, 1: {Name: "a"}},
	} {
		node.state.Map = &cluster.Map{Nodes: nodes}
		node.runTicks(t, 1, 1)
	}
	node.state.Disks = map[string]Disk{"/d": {"full", 2}}
	node.runTicks(t, 2, 1)
	var messages []string
	for _, event := range mergeNodes("5m", node).Events {
		messages = append(messages, event.Message)
	}
	require.Equal(t, []string{
		"Disk /d of node had 2 bad copies.", "Disk /d of node is full.", "a joined the cluster.",
		"a lost its data.", "a counts as down: it is unreachable, or has no usable disk.", "node started.",
	}, messages)

	for index := range 2 * maxEventCount {
		node.state.Disks = map[string]Disk{"/d": {Condition: fmt.Sprint(index)}}
		node.state.Map = &cluster.Map{ClusterVersion: uint32(index)}
		node.runTicks(t, 1, 1)
	}
	require.Len(t, node.nodeEvents, maxNodeEventCount)
	require.Len(t, node.clusterEvents, maxEventCount)
	require.Len(t, mergeNodes("1d", node).Events, maxEventCount)
}

func listMessages(events []Event) (messages []string) {
	for _, event := range events {
		messages = append(messages, event.Message)
	}
	return messages
}

func TestMergeListsEachChangeOfTheMapOnceAtItsEarliestTime(t *testing.T) {
	// In map version v, node "a" is in maintenance if v is even, and the cluster version rises at 5.
	recordVersions := func(versions ...uint64) *Report {
		node := newTestNode(startTime)
		for _, version := range versions {
			node.state.Map = &cluster.Map{Version: version, ClusterVersion: uint32(version / 5), Nodes: map[cluster.NodeID]*cluster.Node{1: {Name: "a", IsInMaintenance: version%2 == 0}}}
			node.runTicks(t, 1, 1)
		}
		return node.BuildClusterReport(node.now)
	}
	cutOff, connected := recordVersions(1, 1, 1, 1, 1, 1, 1, 5), recordVersions(1, 2, 3, 4, 5, 5, 5, 5)
	now := time.UnixMilli(connected.UnixMilli)
	for _, reports := range [][]*Report{{cutOff, connected, connected}, {connected, cutOff}} {
		merger := NewMerger(now, "5m")
		for _, report := range reports {
			merger.AddReport(report, now)
		}
		require.ElementsMatch(t, connected.Events, merger.BuildDocument().Events)
	}
	require.Len(t, connected.Events, 5)
}

func TestOutagesThatNoMapRecordsAreEvents(t *testing.T) {
	node := newTestNode(startTime)
	for _, lacksLeader := range []bool{true, false, true, true, false} {
		node.state.LacksControlLeader = lacksLeader
		node.runTicks(t, 1, 1)
	}
	node.now = node.now.Add(18 * time.Second)
	node.runTicks(t, 2, 1)
	require.Equal(t, []string{
		"node started.", "The control group has no leader that node can reach.", "node has a leader of the control group again.",
		"node recorded nothing for 28s: it was suspended, or its clock jumped.",
	}, listMessages(node.nodeEvents))
}

func TestSeriesOfSplitsIsFewEvents(t *testing.T) {
	const pending, finished, abandoned = cluster.SplitPending, cluster.SplitFinished, cluster.SplitAbandoned
	node := newTestNode(startTime)
	for _, phases := range [][]cluster.SplitPhase{{}, {pending}, {finished, pending}, {finished, abandoned, pending}, {finished, abandoned, finished}} {
		node.state.Map = &cluster.Map{Shards: []*cluster.Placement{{}}}
		for _, phase := range phases {
			node.state.Map.Shards = append(node.state.Map.Shards, &cluster.Placement{Split: &cluster.Split{Phase: phase, AbandonReason: "no space"}})
		}
		node.runTicks(t, 1, 1)
	}
	var messages []string
	for _, event := range node.clusterEvents {
		messages = append(messages, event.Message)
	}
	require.Equal(t, []string{"Splits began, at 1 shard.", "1 split was abandoned, such as that of shard 0: no space.", "Splits ended, at 3 shards."}, messages)
}

func TestRepairIsOneEventWithItsTotal(t *testing.T) {
	recorder, now := NewRecorder("node", startTime), startTime
	for index, repairedMiB := range []float64{1, 1, 4, 4, 4} {
		// The second tick follows a timer that fired early by the wall clock.
		if now = now.Add(time.Millisecond); index != 1 {
			now = now.Add(TickInterval)
		}
		recorder.Record(now, State{Counters: &Counters{RepairedBytes: repairedMiB * (1 << 20)}})
	}
	require.Len(t, recorder.nodeEvents, 2)
	require.Equal(t, "node fetched 4.0 MiB of missing bodies.", recorder.nodeEvents[1].Message)
}

func BenchmarkMergeADayOf1000Nodes(b *testing.B) {
	node := newTestNode(startTime)
	node.runTicks(b, int(24*time.Hour/TickInterval), 1e9)
	nodes := make([]*testNode, 1000)
	for index := range nodes {
		nodes[index] = node
	}
	for b.Loop() {
		mergeNodes("1d", nodes...)
	}
}
