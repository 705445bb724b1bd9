package scenarios

import (
	"flag"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

var largeNodeCount = flag.Int("large-nodes", 36, "node count of the larger cluster in TestRequestCostIsIndependentOfClusterSize")

const scaleRoundTripTime = 2 * time.Millisecond

// peerCost is the peer traffic of a whole cluster, or the mean of one request or one node.
type peerCost struct{ roundTrips, frames, handshakes, bytes float64 }

func (c peerCost) String() string {
	return fmt.Sprintf("%.2f round trips, %.1f frames, %.2f handshakes, %.0f bytes", c.roundTrips, c.frames, c.handshakes, c.bytes)
}

// computeMeanExcess returns the traffic by which c exceeds baseline, divided by count.
func (c peerCost) computeMeanExcess(baseline peerCost, count float64) peerCost {
	return peerCost{frames: (c.frames - baseline.frames) / count, handshakes: (c.handshakes - baseline.handshakes) / count, bytes: (c.bytes - baseline.bytes) / count}
}

func (f *fixture) sumPeerCost() (total peerCost) {
	for _, m := range f.ListMachines() {
		total.frames += float64(f.getMetric(m, "kavrel_peer_sent_frames_total"))
		total.handshakes += float64(f.getMetric(m, "kavrel_peer_handshakes_total"))
		total.bytes += float64(f.getMetric(m, "kavrel_peer_sent_bytes_total"))
	}
	return total
}

func (f *fixture) formatNodeKey(prefix string, nodeIndex, index int) string {
	return fmt.Sprintf("%s-%d-%d", prefix, nodeIndex%len(f.ListMachines()), index)
}

// connectToVoters completes the steady state: a leader may change, and a read selects its witness and source at random.
func (f *fixture) connectToVoters(keyPrefix string, requestCount int) {
	clusterMap := f.GetMap()
	for _, m := range f.ListMachines() {
		for index := range 2 * requestCount {
			shard := clusterMap.LocateKey(clusterMap.Buckets[bucketName], f.formatNodeKey(keyPrefix, m.Index+index%2, index/2))
			for _, voter := range clusterMap.Shards[shard].Nodes {
				m.GetNode().Endpoint.PrepareConnection(voter, transport.ClassMetadata)
				m.GetNode().Endpoint.PrepareConnection(voter, transport.ClassBody)
			}
		}
	}
	time.Sleep(time.Second)
}

// measureRequestCost sends requestCount requests through each node. The result includes the background traffic of that time.
func (f *fixture) measureRequestCost(method, keyPrefix string, requestCount int, content []byte) peerCost {
	before, machines := f.sumPeerCost(), f.ListMachines()
	durations := async.Map(machines, func(m *machine) time.Duration {
		startTime := time.Now()
		for index := range requestCount {
			if method == http.MethodPut {
				assert.Equal(f.t, http.StatusOK, send(m, method, f.formatNodeKey(keyPrefix, m.Index, index), content).Status)
			} else {
				assert.Equal(f.t, content, send(m, method, f.formatNodeKey(keyPrefix, m.Index+1, index), nil).Body)
			}
		}
		return time.Since(startTime)
	})
	time.Sleep(150 * time.Millisecond)
	totalCount := float64(requestCount * len(machines))
	cost := f.sumPeerCost().computeMeanExcess(before, totalCount)
	for _, duration := range durations {
		cost.roundTrips += float64(duration) / float64(scaleRoundTripTime) / totalCount
	}
	return cost
}

// clusterCosts has the first requests of each gateway, the same ones ten minutes later, and one second of an idle node.
type clusterCosts struct{ firstWrite, firstRead, write, read, idle peerCost }

func measureClusterCosts(t *testing.T, nodeCount int) (costs clusterCosts) {
	config := simcluster.Config{NodeCount: nodeCount, ShardCount: nodeCount / 3, ConfigureNode: func(_ *machine, config *node.Config) {
		config.JoinAddresses = config.JoinAddresses[:3]
	}}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		const requestCount, idleDuration = 8, 10 * time.Minute
		content := makeBody(objectSize)
		f.Network.SetConditions(transporttest.Conditions{Delay: scaleRoundTripTime / 2})
		f.putObject(f.GetMachine(0), "creates-bucket", 1)
		f.measureRequestCost(http.MethodPut, "warm-up", 1, content)
		costs.firstWrite = f.measureRequestCost(http.MethodPut, "key", requestCount, content)
		costs.firstRead = f.measureRequestCost(http.MethodGet, "key", requestCount, content)
		f.connectToVoters("key", requestCount)
		before := f.sumPeerCost()
		time.Sleep(idleDuration)
		costs.idle = f.sumPeerCost().computeMeanExcess(before, idleDuration.Seconds()*float64(nodeCount))
		costs.write = f.measureRequestCost(http.MethodPut, "key", requestCount, content)
		costs.read = f.measureRequestCost(http.MethodGet, "key", requestCount, content)
	})
	t.Logf("%d nodes\nfirst write: %v\nfirst read: %v\nwrite: %v\nread: %v\nidle second: %v",
		nodeCount, costs.firstWrite, costs.firstRead, costs.write, costs.read, costs.idle)
	return costs
}

func TestRequestCostIsIndependentOfClusterSize(t *testing.T) {
	small, large := measureClusterCosts(t, 9), measureClusterCosts(t, *largeNodeCount)
	require.Zero(t, large.write.handshakes+large.read.handshakes)
	// One is the client's. A write adds the copies and their receipts, the proposal and its append, and a read adds the query.
	require.InDelta(t, 4, large.write.roundTrips, 0.25)
	require.InDelta(t, 2, large.read.roundTrips, 0.25)
	// With nine nodes, a third of the gateways host a replica of the shard and so save messages.
	require.Less(t, large.write.frames, 1.2*small.write.frames)
	require.Less(t, large.write.bytes, 1.2*small.write.bytes)
	require.Less(t, large.read.frames, 1.5*small.read.frames)
	require.Less(t, large.idle.frames, 1.2*small.idle.frames)
}

func TestUniformDelayDoesNotMultiplyTheMessagesOfAWrite(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 9, ShardCount: 3}, func(t *testing.T, f *fixture) {
		const delay = 100 * time.Millisecond
		content := makeBody(objectSize)
		f.putObject(f.GetMachine(0), "creates-bucket", 1)
		f.measureRequestCost(http.MethodPut, "fast", 16, content)
		f.Network.SetConditions(transporttest.Conditions{Delay: delay})
		f.measureRequestCost(http.MethodPut, "transition", 16, content)
		// A write has 12 frames, and its node sends about 24 others meanwhile. Checks every 100 ms would add 34.
		cost := f.measureRequestCost(http.MethodPut, "slow", 16, content)
		require.Less(t, cost.frames, 45.0)
	})
}

// The first pass begins on all nodes of a new cluster simultaneously.
func TestScrubOfSmallBodiesYieldsToClients(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		const objectCount, metricName = 300, "kavrel_repair_scrubbed_bytes_total"
		m := f.GetMachine(0)
		f.putObjects(m, objectCount)
		writeForOneSecond := func() {
			f.putObject(m, "load", objectSize)
			time.Sleep(time.Second)
		}
		f.waitUntil("the scrub has begun", healTimeout, func() bool {
			writeForOneSecond()
			return f.getMetric(m, metricName) > 0
		})
		writeForOneSecond()
		require.Less(t, f.getMetric(m, metricName), objectCount/2*objectSize)
		time.Sleep(3 * time.Second)
		require.Greater(t, f.getMetric(m, metricName), objectCount*objectSize)
	})
}
