package scenarios

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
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
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

var cappedLostMiB = flag.Int("capped.mib", 0, "MiB that the wiped node of TestMeasureCappedRebuild loses; zero skips that test")

const (
	statusInterval = 500 * time.Millisecond
	latencyWindow  = 5 * time.Second
	// The baseline gives each node's pacer a whole window of each operation.
	minBaselineDuration, baselineGetCount = 10 * time.Second, 320
)

// cappedHardware is that of every node.
type cappedHardware struct {
	newDisk func() disktest.Model
	limits  disk.RateLimits
	// linkBytesPerSecond applies to each direction. Zero is unlimited.
	linkBytesPerSecond int64
}

func newFastDisk() disktest.Model {
	return &disktest.ParallelDisk{Latency: 300 * time.Microsecond, BytesPerSecond: 2000 << 20}
}

// listHardware returns disks of 400 IOPS and 200 MiB/s and links of 1 Gbit/s, each divided by divisor.
func listHardware(divisor int64) map[string]cappedHardware {
	limit := disk.RateLimit{IOPS: 400 / divisor, BytesPerSecond: 200 << 20 / divisor}
	newSlicedDisk := func() disktest.Model {
		capped := disktest.NewCappedDisk()
		capped.IOPS, capped.BytesPerSecond = limit.IOPS, limit.BytesPerSecond
		return disktest.SlicedDisk{CappedDisk: capped}
	}
	newCappedDisk := func() disktest.Model { return disktest.SplitDisk{Reads: newSlicedDisk(), Writes: newSlicedDisk()} }
	newBurstDisk := func() disktest.Model {
		return &disktest.BurstDisk{BurstBytes: limit.BytesPerSecond, BytesPerSecond: limit.BytesPerSecond, Backend: newFastDisk()}
	}
	return map[string]cappedHardware{
		"declared": {newDisk: newCappedDisk, limits: disk.RateLimits{Read: limit, Write: limit}},
		"hidden":   {newDisk: newCappedDisk},
		"burst":    {newDisk: newBurstDisk},
		"link":     {newDisk: newFastDisk, linkBytesPerSecond: 125_000_000 / divisor},
	}
}

type requestSample struct {
	startTime time.Time
	latency   time.Duration
}

// cappedRebuild wipes the last node while the others serve open-loop clients. All times are simulated.
type cappedRebuild struct {
	*fixture
	cappedHardware
	body        []byte
	objectCount int

	mutex   sync.Mutex
	samples map[string][]requestSample
}

func (r *cappedRebuild) applyCaps(m *machine) {
	m.GetDisks().Bodies.SetModel(r.newDisk())
	m.GetDisks().Bodies.SetRateLimits(r.limits)
	r.Network.SetConditions(transporttest.Conditions{
		Delay: 700 * time.Microsecond, Jitter: 600 * time.Microsecond, BytesPerSecond: r.linkBytesPerSecond, ReceiveBytesPerSecond: r.linkBytesPerSecond,
	}, m.Name)
}

func (r *cappedRebuild) sendRequests(ctx context.Context, requests *sync.WaitGroup, method string, perSecond float64) {
	machines := r.ListMachines()
	for index := 0; async.Sleep(ctx, time.Duration(float64(time.Second)*(0.5+rand.Float64())/perSecond)); index++ {
		requests.Go(func() {
			key, body, startTime := fmt.Sprint("load", index), r.body, time.Now()
			if method == http.MethodGet {
				key, body = formatKey(rand.IntN(r.objectCount)), nil
			}
			response := send(machines[rand.IntN(len(machines)-1)], method, key, body)
			assert.Equal(r.t, http.StatusOK, response.Status, "%s %.200s", method, response.Body)
			assert.True(r.t, method == http.MethodPut || bytes.Equal(r.body, response.Body), "body of %s", key)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.samples[method] = append(r.samples[method], requestSample{startTime, time.Since(startTime)})
		})
	}
}

func (r *cappedRebuild) getP99(method string, startTime time.Time, duration time.Duration) time.Duration {
	var latencies []time.Duration
	for _, sample := range r.samples[method] {
		if offset := sample.startTime.Sub(startTime); offset >= 0 && offset < duration {
			latencies = append(latencies, sample.latency)
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// rebuildResult describes the time from the wipe until the cluster is healed.
type rebuildResult struct {
	duration  time.Duration
	lostBytes int64
	// p99Ratios has, for each method, that of the latencyWindow which starts at each second.
	p99Ratios map[string][]float64
	// estimateRatios has each status's estimate over the true remaining time, which is zero without an estimate.
	estimateRatios []float64
}

func (r *cappedRebuild) run(requestsPerSecond map[string]float64) (result rebuildResult) {
	machines := r.ListMachines()
	var preload errgroup.Group
	preload.SetLimit(8)
	for index := range r.objectCount {
		preload.Go(func() error {
			assert.Equal(r.t, http.StatusOK, send(machines[index%len(machines)], http.MethodPut, formatKey(index), r.body).Status)
			return nil
		})
	}
	require.NoError(r.t, preload.Wait())
	// A restart discards the latencies of the preload, which had no caps.
	for _, m := range machines {
		m.Kill()
		r.applyCaps(m)
		r.startMachines(m)
		require.NoError(r.t, r.WaitHealed(healTimeout))
	}
	ctx, stopLoad := context.WithCancel(r.t.Context())
	defer stopLoad()
	var requests sync.WaitGroup
	for method, perSecond := range requestsPerSecond {
		requests.Go(func() { r.sendRequests(ctx, &requests, method, perSecond) })
	}
	baselineDuration := max(minBaselineDuration, time.Duration(baselineGetCount/requestsPerSecond[http.MethodGet])*time.Second)
	time.Sleep(time.Second + baselineDuration)
	wiped, faultTime := machines[len(machines)-1], time.Now()
	for _, status := range wiped.GetNode().Bodies.ListDisks() {
		result.lostBytes += status.LiveBytes
	}
	wiped.Wipe()
	r.applyCaps(wiped)
	require.NoError(r.t, wiped.Start())
	var estimates [][2]float64
	var statusCalls sync.WaitGroup
	var isHealed atomic.Bool
	// A status call takes up to a second while replicas are incomplete, so the calls overlap.
	for time.Sleep(statusInterval); !isHealed.Load(); time.Sleep(statusInterval) {
		require.Less(r.t, time.Since(faultTime), healTimeout)
		statusCalls.Go(func() {
			status, err := simcluster.CallAdmin(r.t.Context(), machines[0], adminapi.GetStatus, &adminapi.Empty{})
			r.mutex.Lock()
			defer r.mutex.Unlock()
			switch {
			case !assert.NoError(r.t, err) || isHealed.Load():
			case status.IsHealed:
				result.duration = time.Since(faultTime)
				isHealed.Store(true)
			default:
				estimates = append(estimates, [2]float64{time.Since(faultTime).Seconds(), status.Repair.EstimatedSeconds})
			}
		})
	}
	stopLoad()
	requests.Wait()
	statusCalls.Wait()
	for _, estimate := range estimates {
		result.estimateRatios = append(result.estimateRatios, estimate[1]/(result.duration.Seconds()-estimate[0]))
	}
	result.p99Ratios = map[string][]float64{}
	for method := range requestsPerSecond {
		usual := r.getP99(method, faultTime.Add(-baselineDuration), baselineDuration-time.Second)
		for offset := time.Duration(0); offset == 0 || offset+latencyWindow <= result.duration; offset += time.Second {
			result.p99Ratios[method] = append(result.p99Ratios[method], float64(r.getP99(method, faultTime.Add(offset), latencyWindow))/float64(usual))
		}
	}
	return result
}

func (r rebuildResult) getMedianEstimateError() float64 {
	ratios := slices.SortedFunc(slices.Values(r.estimateRatios), func(a, b float64) int { return cmp.Compare(math.Abs(a-1), math.Abs(b-1)) })
	return math.Abs(ratios[len(ratios)/2] - 1)
}

type cappedCase struct {
	cappedHardware
	nodeCount, shardCount, bodySize int
	putsPerSecond, getsPerSecond    float64
}

func (c cappedCase) run(t *testing.T, lostMiB int) (result rebuildResult) {
	config := simcluster.Config{NodeCount: c.nodeCount, ShardCount: c.shardCount, ChunkSize: 4 << 20, RetainedEntryCount: 128}
	config.ConfigureNode = func(_ *machine, config *node.Config) { config.MemoryBytes, config.RepairBytesPerSecond = 2<<30, 2<<30 }
	runScenario(t, config, func(_ *testing.T, f *fixture) {
		r := &cappedRebuild{
			fixture: f, cappedHardware: c.cappedHardware, body: makeBody(c.bodySize), samples: map[string][]requestSample{},
			objectCount: lostMiB << 20 / c.bodySize * c.nodeCount / 3,
		}
		result = r.run(map[string]float64{http.MethodPut: c.putsPerSecond, http.MethodGet: c.getsPerSecond})
	})
	t.Logf("%d MiB in %.1f s: %.0f MiB/s\np99 ratios: %.1f\nestimates: %.2f, median error %.2f", result.lostBytes>>20, result.duration.Seconds(),
		float64(result.lostBytes>>20)/result.duration.Seconds(), []any{result.p99Ratios[http.MethodPut], result.p99Ratios[http.MethodGet]},
		result.estimateRatios, result.getMedianEstimateError())
	return result
}

// Each case needs about five times -capped.mib of memory with three nodes, and ten times with six.
func TestMeasureCappedRebuild(t *testing.T) {
	if *cappedLostMiB == 0 {
		t.Skip("-capped.mib is not set")
	}
	for name, hardware := range listHardware(1) {
		slowHardware := listHardware(4)[name]
		for layout, test := range map[string]cappedCase{
			"single-small": {hardware, 3, 1, 160 << 10, 40, 80},
			"single-large": {hardware, 3, 1, 4_000_000, 4, 4},
			"spread-small": {slowHardware, 6, 48, 160 << 10, 10, 30},
			"spread-large": {slowHardware, 6, 48, 1 << 20, 4, 12},
		} {
			t.Run(name+"-"+layout, func(t *testing.T) { test.run(t, *cappedLostMiB) })
		}
	}
}

// The caps are a quarter of the usual ones, which makes the rebuild of little data last long enough.
func TestOneReceiverUsesItsCappedLinkAndEstimatesItsTime(t *testing.T) {
	hardware := listHardware(4)["link"]
	test := cappedCase{hardware, 3, 1, 160 << 10, 10, 30}
	result := test.run(t, 200)
	spareRate := float64(hardware.linkBytesPerSecond) - test.putsPerSecond*float64(test.bodySize)
	assert.Greater(t, float64(result.lostBytes)/result.duration.Seconds(), 0.85*spareRate)
	assert.Less(t, result.getMedianEstimateError(), 0.25)
}
