package pace

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	mebibyte    = 1 << 20
	gibibyte    = 1 << 30
	batchBytes  = 4 * mebibyte
	clientBytes = 64 << 10
	// baselineDuration is the time of client load before background work.
	baselineDuration = 10 * time.Second
)

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// device serves in order of arrival at peakRate. With a sustainedRate, it is that slow once it has used burstBytes.
type device struct {
	peakRate, sustainedRate, burstBytes float64
	busyUntil, refillTime               time.Time
}

// submit returns the time until a request has ended.
func (d *device) submit(byteCount float64) time.Duration {
	now := time.Now()
	d.busyUntil = now.Add(max(d.busyUntil.Sub(now), 0) + convertSeconds(byteCount/d.peakRate))
	if d.sustainedRate > 0 {
		d.refillTime = now.Add(max(d.refillTime.Sub(now), 0) + convertSeconds(byteCount/d.sustainedRate))
		d.busyUntil = d.busyUntil.Add(max(d.refillTime.Sub(d.busyUntil)-convertSeconds(d.burstBytes/d.sustainedRate), 0))
	}
	return d.busyUntil.Sub(now)
}

// node has a Pacer and clients in a synctest bubble. A request takes a lognormal time of its own and a write to the device.
type node struct {
	*Pacer
	// mutex guards the following fields.
	mutex  sync.Mutex
	device device
	// getSlowdown, unless nil, multiplies the own time of a request.
	getSlowdown func() float64
	latencies   []time.Duration
}

func startNode(t *testing.T, seed uint64, requestsPerSecond, sigma float64, d device) *node {
	n, random := &node{Pacer: New(nil), device: d}, rand.New(rand.NewPCG(seed, 1))
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	requests.Go(func() {
		for t.Context().Err() == nil {
			time.Sleep(convertSeconds(random.ExpFloat64() / requestsPerSecond))
			n.mutex.Lock()
			seconds := 0.003 * math.Exp(sigma*random.NormFloat64())
			if n.getSlowdown != nil {
				seconds *= n.getSlowdown()
			}
			latency := convertSeconds(seconds) + n.device.submit(clientBytes)
			n.latencies = append(n.latencies, latency)
			n.mutex.Unlock()
			requests.Go(func() {
				time.Sleep(latency)
				n.RecordLatency(Commit, latency)
			})
		}
	})
	return n
}

func (n *node) setSlowdown(getSlowdown func() float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getSlowdown = getSlowdown
}

// takeQuantiles returns p50 and p99 of the requests since the previous call.
func (n *node) takeQuantiles() quantiles {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	latencies := slices.Sorted(slices.Values(n.latencies))
	n.latencies = nil
	return quantiles{latencies[len(latencies)/2], latencies[len(latencies)*99/100]}
}

// transfer writes byteCount with eight batches at a time, each in pieces of 512 KiB, and returns its duration.
func (n *node) transfer(t *testing.T, byteCount int64) time.Duration {
	const writerCount, pieceCount = 8, 8
	startTime := time.Now()
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for range byteCount / batchBytes / writerCount {
				_ = n.Run(t.Context(), Work{Class: chunkstore.ClassRepair, ByteCount: batchBytes, MaxDelay: MaxDelay}, func() error {
					for range pieceCount {
						n.mutex.Lock()
						duration := n.device.submit(batchBytes / pieceCount)
						n.mutex.Unlock()
						time.Sleep(duration)
					}
					return nil
				})
			}
		})
	}
	writers.Wait()
	return time.Since(startTime)
}
