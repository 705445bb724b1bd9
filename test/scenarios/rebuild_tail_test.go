package scenarios

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

var (
	tailBodyCount = flag.Int("tail.bodies", 0, "bodies in each lost shard of TestMeasureRebuildTail; zero skips that test")
	tailBodySize  = flag.Int("tail.size", 16<<10, "bytes in each body of TestMeasureRebuildTail")
	isTailTraced  = flag.Bool("tail.trace", false, "log the missing bodies of each receiver four times a second")
)

// tailTransferTime is the time in which a link carries one shard.
const tailTransferTime = 4 * time.Second

// tailRebuild wipes one of many nodes, so that each lost shard has a receiver of its own. Only those shards have objects.
type tailRebuild struct {
	*fixture
	ctx                context.Context
	tasks              sync.WaitGroup
	body               []byte
	linkBytesPerSecond int64
	observer, wiped    *machine
	shards             []cluster.GroupID
	keyCount           atomic.Int64
	preloadedBytes     int
}

func (r *tailRebuild) findNode(id cluster.NodeID) *machine {
	return r.findMachine(cluster.NewReplicaID(id, 1))
}

// makeKey returns a new key of one of r.shards.
func (r *tailRebuild) makeKey(m *cluster.Map, shard cluster.GroupID) string {
	for {
		if key := formatKey(int(r.keyCount.Add(1))); m.LocatePosition(m.Buckets[bucketName].ComputePosition(key)) == shard {
			return key
		}
	}
}

func (r *tailRebuild) setLink(m *machine, rateShare float64, delay time.Duration) {
	rate := int64(rateShare * float64(r.linkBytesPerSecond))
	r.Network.SetConditions(transporttest.Conditions{Delay: delay, Jitter: delay, BytesPerSecond: rate, ReceiveBytesPerSecond: rate}, m.Name)
}

// throttleLink leaves m a share of its link's rate.
func (r *tailRebuild) throttleLink(m *machine, rateShare float64) {
	r.setLink(m, rateShare, 700*time.Microsecond)
}

// starveMachine models a host that withholds processor time. The traffic and the body I/O of m stop for stopTime after
// each runTime, which are the means of exponential distributions.
func (r *tailRebuild) starveMachine(m *machine, runTime, stopTime time.Duration) {
	r.throttleLink(m, float64(runTime)/float64(runTime+stopTime))
	m.StartStealing()
	var resumeUnixNano atomic.Int64
	m.SetInjector(func(volume simcluster.Volume, _ disktest.Operation, _ string) error {
		if volume == simcluster.VolumeBodies {
			time.Sleep(time.Until(time.Unix(0, resumeUnixNano.Load())))
		}
		return nil
	})
	r.tasks.Go(func() {
		for async.Sleep(r.ctx, time.Duration(rand.ExpFloat64()*float64(runTime))) {
			duration := time.Duration(rand.ExpFloat64() * float64(stopTime))
			resumeUnixNano.Store(time.Now().Add(duration).UnixNano())
			r.Network.Isolate(m.Name)
			time.Sleep(duration)
			r.Network.Reconnect(m.Name)
		}
	})
}

// listSources returns the surviving voters of the first lost shard, its leader first.
func (r *tailRebuild) listSources() []*machine {
	leader := r.waitForLeader(r.shards[0])
	return append([]*machine{leader}, excludeMachines(r.listVoters(r.shards[0]), leader, r.wiped)...)
}

// onTarget calls apply as soon as the first lost shard has its target with the given index.
func (r *tailRebuild) onTarget(index int, apply func(*machine)) {
	initial := r.GetMap().Shards[r.shards[0]].Nodes
	r.tasks.Go(func() {
		simcluster.WaitUntil(r.ctx, 5*time.Millisecond, func() bool {
			placement := r.GetMap().Shards[r.shards[0]]
			targets := slices.DeleteFunc(slices.Concat(placement.PreviousNodes, placement.Nodes), func(id cluster.NodeID) bool { return slices.Contains(initial, id) })
			if targets = slices.Compact(targets); len(targets) > index {
				apply(r.findNode(targets[index]))
			}
			return len(targets) > index
		})
	})
}

type tailResult struct {
	// duration ends when all lost shards have settled.
	duration time.Duration
	// changeCount counts the placements of the lost shards after the first, and sentRatio is the fetched over the lost bytes.
	changeCount int
	sentRatio   float64
}

// tailCluster has four replicas on each node.
type tailCluster struct {
	nodeCount, bodyCount, bodySize int
	memoryBytes                    int64
}

func (c tailCluster) run(t *testing.T, injectFault func(*tailRebuild)) (result tailResult) {
	config := simcluster.Config{NodeCount: c.nodeCount, ShardCount: c.nodeCount * 4 / 3, ChunkSize: 1 << 20, RetainedEntryCount: 128}
	config.ConfigureNode = func(_ *machine, config *node.Config) {
		config.MemoryBytes, config.RepairBytesPerSecond = c.memoryBytes, 2<<30
	}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		r := &tailRebuild{fixture: f, ctx: ctx, body: makeBody(c.bodySize)}
		defer r.tasks.Wait()
		defer cancel()
		r.preload(c.bodyCount)
		r.tasks.Go(r.sendRequests)
		injectFault(r)
		time.Sleep(5 * time.Second)
		result = r.measureRebuild()
	})
	t.Logf("RESULT %s: %.1f s, %d changes, %.2f of the lost bytes",
		t.Name(), result.duration.Seconds(), result.changeCount, result.sentRatio)
	return result
}

func (r *tailRebuild) preload(bodyCount int) {
	m := r.GetMap()
	r.observer = r.waitForLeader(cluster.ControlGroup)
	r.wiped = excludeMachines(r.ListMachines(), r.listVoters(cluster.ControlGroup)...)[0]
	// The control leader measures the targets and serves the clients, so it must not become a slow one.
	requireAdminCall(r.t, r.observer, adminapi.SetMaintenance, adminapi.NodeFlagRequest{Node: r.observer.Name, IsSet: true})
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for shard, placement := range m.IterateShards {
		if !slices.Contains(placement.Nodes, r.wiped.GetNode().Endpoint.Node()) {
			continue
		}
		r.shards = append(r.shards, shard)
		for range bodyCount {
			uploads.Go(func() error {
				assert.Equal(r.t, http.StatusOK, send(r.observer, http.MethodPut, r.makeKey(m, shard), r.body).Status)
				return nil
			})
		}
	}
	require.NoError(r.t, uploads.Wait())
	index := slices.IndexFunc(r.shards, func(shard cluster.GroupID) bool {
		return r.waitForLeader(shard) != r.wiped && !slices.Contains(r.listVoters(shard), r.observer)
	})
	r.shards[0], r.shards[max(index, 0)] = r.shards[max(index, 0)], r.shards[0]
	require.NoError(r.t, r.WaitHealed(healTimeout))
	r.preloadedBytes = len(r.shards) * bodyCount * len(r.body)
	r.linkBytesPerSecond = int64(float64(bodyCount*len(r.body)) / tailTransferTime.Seconds())
	for _, m := range r.ListMachines() {
		r.throttleLink(m, 1)
	}
}

// sendRequests writes and reads an object in each lost shard, 20 times a second.
func (r *tailRebuild) sendRequests() {
	m, body := r.GetMap(), r.body[:1000]
	for async.Sleep(r.ctx, 50*time.Millisecond/time.Duration(len(r.shards))) {
		r.tasks.Go(func() {
			key := r.makeKey(m, r.shards[rand.IntN(len(r.shards))])
			if send(r.observer, http.MethodPut, key, body).Status == http.StatusOK {
				response := send(r.observer, http.MethodGet, key, nil)
				assert.True(r.t, response.Status == http.StatusServiceUnavailable || bytes.Equal(body, response.Body), "GET %s: %d", key, response.Status)
			}
		})
	}
}

func (r *tailRebuild) countFetchedBytes() (byteCount int) {
	for _, m := range r.ListRunningMachines() {
		byteCount += r.getMetric(m, "kavrel_repair_fetched_bytes_total")
	}
	return byteCount
}

func (r *tailRebuild) logBacklogs(before *cluster.Map) {
	for startTime := time.Now(); async.Sleep(r.ctx, 250*time.Millisecond); {
		m, line := r.GetMap(), ""
		for _, shard := range r.shards {
			line += " |"
			for _, id := range m.Shards[shard].ListHosts() {
				if n := r.findNode(id).GetNode(); n != nil && !slices.Contains(before.Shards[shard].Nodes, id) {
					line += fmt.Sprintf(" %s:%d", r.findNode(id), n.Repair.CountMissingBodies(shard))
				}
			}
			if m.Shards[shard].IsSettled() {
				line += " settled"
			}
		}
		r.t.Log(time.Since(startTime), line)
	}
}

func (r *tailRebuild) measureRebuild() (result tailResult) {
	before, lostBytes, fetchedBytes := r.GetMap(), r.preloadedBytes, r.countFetchedBytes()
	startTime := time.Now()
	if *isTailTraced {
		r.tasks.Go(func() { r.logBacklogs(before) })
	}
	r.wiped.Wipe()
	r.startMachines(r.wiped)
	// wait-healed would also wait for the other replicas of a slow node.
	for _, shard := range r.shards {
		r.waitUntil("the shard has settled", 2*time.Minute, func() bool {
			placement := r.GetMap().Shards[shard]
			return placement.IsSettled() && placement.Version > before.Shards[shard].Version
		})
	}
	result.duration = time.Since(startTime)
	for _, shard := range r.shards {
		result.changeCount += int(r.GetMap().Shards[shard].Version-before.Shards[shard].Version) - 1
	}
	result.sentRatio = float64(r.countFetchedBytes()-fetchedBytes) / float64(lostBytes)
	return result
}

var tailFaults = map[string]func(r *tailRebuild){
	"none":              func(*tailRebuild) {},
	"receiver-link-40%": func(r *tailRebuild) { r.onTarget(0, func(m *machine) { r.throttleLink(m, 0.4) }) },
	"receiver-link-25%": func(r *tailRebuild) { r.onTarget(0, func(m *machine) { r.throttleLink(m, 0.25) }) },
	"receiver-link-10%": func(r *tailRebuild) { r.onTarget(0, func(m *machine) { r.throttleLink(m, 0.1) }) },
	"receiver-starved": func(r *tailRebuild) {
		r.onTarget(0, func(m *machine) { r.starveMachine(m, 10*time.Millisecond, 15*time.Millisecond) })
	},
	"receiver-unresponsive": func(r *tailRebuild) {
		r.onTarget(0, func(m *machine) { r.starveMachine(m, 20*time.Millisecond, 300*time.Millisecond) })
	},
	"receiver-collapses": func(r *tailRebuild) {
		r.onTarget(0, func(m *machine) {
			time.Sleep(tailTransferTime * 6 / 10)
			r.throttleLink(m, 0.05)
		})
	},
	"two-receivers-10%": func(r *tailRebuild) {
		r.onTarget(0, func(m *machine) { r.throttleLink(m, 0.1) })
		r.onTarget(1, func(m *machine) { r.throttleLink(m, 0.1) })
	},
	"source-link-10%": func(r *tailRebuild) { r.throttleLink(r.listSources()[1], 0.1) },
	"source-starved":  func(r *tailRebuild) { r.starveMachine(r.listSources()[1], 10*time.Millisecond, 15*time.Millisecond) },
	"source-unresponsive": func(r *tailRebuild) {
		r.starveMachine(r.listSources()[1], 20*time.Millisecond, 300*time.Millisecond)
	},
	"source-delayed": func(r *tailRebuild) { r.setLink(r.listSources()[1], 1, 150*time.Millisecond) },
	"leader-starved": func(r *tailRebuild) { r.starveMachine(r.listSources()[0], 10*time.Millisecond, 15*time.Millisecond) },
	"leader-delayed": func(r *tailRebuild) {
		leader := r.listSources()[0]
		r.onTarget(0, func(*machine) { r.setLink(leader, 1, 150*time.Millisecond) })
	},
	"both-sources-link-20%": func(r *tailRebuild) {
		for _, m := range r.listSources() {
			r.throttleLink(m, 0.2)
		}
	},
	"third-starved": func(r *tailRebuild) {
		others := excludeMachines(r.ListMachines(), r.observer, r.wiped)
		for _, index := range rand.Perm(len(others))[:6] {
			r.starveMachine(others[index], 10*time.Millisecond, 15*time.Millisecond)
		}
	},
}

func TestMeasureRebuildTail(t *testing.T) {
	if *tailBodyCount == 0 {
		t.Skip("-tail.bodies is not set")
	}
	for _, name := range slices.Sorted(maps.Keys(tailFaults)) {
		t.Run(name, func(t *testing.T) {
			tailCluster{nodeCount: 18, bodyCount: *tailBodyCount, bodySize: *tailBodySize, memoryBytes: 1 << 30}.run(t, tailFaults[name])
		})
	}
}

// smallTailCluster has little memory, so that a shard has many batches.
var smallTailCluster = tailCluster{nodeCount: 12, bodyCount: 128, bodySize: 64 << 10, memoryBytes: 16 << 20}

func TestEqualReceiversKeepTheirRebuilds(t *testing.T) {
	require.Zero(t, smallTailCluster.run(t, tailFaults["none"]).changeCount)
}

// A receiver that is down would otherwise be replaced after 30 s, and one at a quarter of the rate never.
func TestIdleNodeTakesOverFromASlowReceiver(t *testing.T) {
	for name, slowDown := range map[string]func(*tailRebuild, *machine){
		"slow link": func(r *tailRebuild, m *machine) { r.throttleLink(m, 0.25) },
		"cut off":   func(r *tailRebuild, m *machine) { r.Network.Isolate(m.Name) },
	} {
		t.Run(name, func(t *testing.T) {
			var replacementTime time.Duration
			smallTailCluster.run(t, func(r *tailRebuild) {
				r.onTarget(0, func(m *machine) {
					startTime := time.Now()
					slowDown(r, m)
					r.waitForReplacement(m)
					replacementTime = time.Since(startTime)
					r.Network.Reconnect(m.Name)
				})
			})
			t.Log("replaced after", replacementTime)
			require.Less(t, replacementTime, 3*tailTransferTime)
		})
	}
}

// waitForReplacement returns when m is no target of the first lost shard, or at the end of the rebuild.
func (r *tailRebuild) waitForReplacement(m *machine) {
	id := m.GetNode().Endpoint.Node()
	simcluster.WaitUntil(r.ctx, 5*time.Millisecond, func() bool { return !slices.Contains(r.GetMap().Shards[r.shards[0]].Nodes, id) })
}

// The first receiver recovers as soon as it is replaced, and would otherwise fetch the whole shard too.
func TestReplacedReceiverStopsFetching(t *testing.T) {
	// The batches that it has queued are a quarter of this shard.
	fetchedBytes, c := 0, smallTailCluster
	c.bodyCount *= 2
	result := c.run(t, func(r *tailRebuild) {
		r.onTarget(0, func(m *machine) {
			r.throttleLink(m, 0.1)
			r.waitForReplacement(m)
			r.throttleLink(m, 1)
			<-r.ctx.Done()
			fetchedBytes = r.getMetric(m, "kavrel_repair_fetched_bytes_total")
		})
	})
	t.Log("fetched", fetchedBytes)
	require.Positive(t, result.changeCount)
	require.Less(t, fetchedBytes, c.bodyCount*c.bodySize*9/10)
}
