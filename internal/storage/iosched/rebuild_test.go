package iosched

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

const mebibyte, virtualBytesPerSecond, virtualLatency = 1 << 20, 900e6, 150 * time.Microsecond

// stopProcess is a host that withholds stoppedShare of the time, in stops of 1 to 50 ms with a log-uniform duration.
type stopProcess struct {
	random               *rand.Rand
	stoppedShare         float64
	stopTime, resumeTime time.Time
}

// getResumeTime returns the first time from now on that is outside a stop. Calls are in the order of now. p may be nil.
func (p *stopProcess) getResumeTime(now time.Time) time.Time {
	const meanStopSeconds = 0.0125
	if p == nil {
		return now
	}
	for p.resumeTime.Before(now) {
		p.stopTime = p.resumeTime.Add(convertSeconds(p.random.ExpFloat64() * meanStopSeconds * (1/p.stoppedShare - 1)))
		p.resumeTime = p.stopTime.Add(convertSeconds(0.001 * math.Pow(50, p.random.Float64())))
	}
	if now.Before(p.stopTime) {
		return now
	}
	return p.resumeTime
}

// noisyDisk adds a lognormal latency to each access, and accepts none during a stop of the hypervisor's I/O thread.
type noisyDisk struct {
	disktest.Model
	random *rand.Rand
	stops  *stopProcess
}

func (d noisyDisk) Serve(now time.Time, access disktest.Access) time.Time {
	return d.Model.Serve(d.stops.getResumeTime(now), access).Add(convertSeconds(50e-6 * math.Exp(d.random.NormFloat64())))
}

// varyingDisk is a virtual disk whose neighbors change its speed by a lognormal factor at random times.
type varyingDisk struct {
	disktest.ParallelDisk
	random       *rand.Rand
	sigma        float64
	meanInterval time.Duration
	changeTime   time.Time
}

func (d *varyingDisk) Serve(now time.Time, access disktest.Access) time.Time {
	for d.changeTime.Before(now) {
		d.changeTime = d.changeTime.Add(convertSeconds(d.random.ExpFloat64() * d.meanInterval.Seconds()))
		d.BytesPerSecond = int64(virtualBytesPerSecond * math.Exp(d.sigma*d.random.NormFloat64()))
	}
	return d.ParallelDisk.Serve(now, access)
}

type stopScope string

const (
	stopHost   stopScope = "host"
	stopCores  stopScope = "cores"
	stopDevice stopScope = "device"
)

// rebuildCase is one node with open-loop clients, whose repair is limited by nothing but its Scheduler.
type rebuildCase struct {
	newDisk                             func() disktest.Model
	hasLog, isSource, hasDeclaredLimits bool
	bodySize, clientSize                int64
	writesPerSecond, readsPerSecond     float64
	// offeredMiBPerSecond, unless zero, is the mean rate at which the sources deliver.
	offeredMiBPerSecond float64
	// speedSigma, unless zero, replaces the disk with a varyingDisk.
	speedSigma    float64
	speedInterval time.Duration
	stopScope     stopScope
	stoppedShare  float64
	duration      time.Duration
}

// rebuild is a simulation with the writers of a chunk store, and the latencies that the clients of its node see.
type rebuild struct {
	*simulation
	rebuildCase
	clientLatencies latencies
	writerCount     int
	pendingBytes    int64
}

func (c rebuildCase) start(seed uint64) *rebuild {
	r := &rebuild{simulation: newSimulation(nil, seed), rebuildCase: c}
	newStops := func(stream uint64) *stopProcess {
		return &stopProcess{random: rand.New(rand.NewPCG(seed, stream)), stoppedShare: c.stoppedShare, resumeTime: r.now}
	}
	disk := noisyDisk{Model: c.newDisk(), random: r.random}
	if c.speedSigma > 0 {
		disk.Model = &varyingDisk{
			ParallelDisk: disktest.ParallelDisk{Latency: virtualLatency, BytesPerSecond: virtualBytesPerSecond},
			random:       rand.New(rand.NewPCG(seed, 7)), sigma: c.speedSigma, meanInterval: c.speedInterval, changeTime: r.now,
		}
	}
	switch c.stopScope {
	case stopHost:
		r.hostStops = newStops(1)
	case stopCores:
		r.coreStops = []*stopProcess{newStops(1), newStops(2), newStops(3), newStops(4)}
	case stopDevice:
		disk.stops = newStops(1)
	}
	if r.disk, r.HasLog = disk, c.hasLog; c.hasDeclaredLimits {
		r.SetDeclaredLimits(Read, 400, 200*mebibyte)
		r.SetDeclaredLimits(Write, 400, 200*mebibyte)
	}
	r.startRequests(DurableWrite, c.writesPerSecond, r.now, rand.New(rand.NewPCG(seed, 5)))
	r.startRequests(Read, c.readsPerSecond, r.now, rand.New(rand.NewPCG(seed, 6)))
	return r
}

// startRequests starts Poisson arrivals after previousTime. Each also takes a lognormal time outside the disk.
func (r *rebuild) startRequests(kind Kind, perSecond float64, previousTime time.Time, random *rand.Rand) {
	if perSecond == 0 {
		return
	}
	startTime := previousTime.Add(convertSeconds(random.ExpFloat64() / perSecond))
	otherTime := convertSeconds(0.001 * math.Exp(0.6*random.NormFloat64()))
	var logAccesses []disktest.Access
	if r.hasLog && kind == DurableWrite {
		logAccesses = listAccesses(Client, DurableWrite, 0, 4096)
	}
	r.schedule(startTime, func() {
		r.submitRequest(Client, kind, 0, r.clientSize, func() {
			r.serveAccesses(logAccesses, func() {
				r.clientLatencies[kind] = append(r.clientLatencies[kind], r.now.Sub(startTime)+otherTime)
			})
		})
		r.startRequests(kind, perSecond, startTime, random)
	})
}

// startWriters applies the WritePolicy as a chunk store does.
func (r *rebuild) startWriters() {
	const maxWriterCount = 4
	for policy := r.GetWritePolicy(r.now); r.pendingBytes > 0 && (r.writerCount == 0 || policy.AllowsParallelWriters && r.writerCount < maxWriterCount); {
		size := min(r.pendingBytes, max(policy.MaxBackgroundBatchSize/r.bodySize, 1)*r.bodySize)
		r.writerCount, r.pendingBytes = r.writerCount+1, r.pendingBytes-size
		r.writeBatch(size)
	}
}

func (r *rebuild) writeBatch(size int64) {
	if pieceSize := r.GetPieceSize(r.now, Write); size > pieceSize {
		r.submitRequest(Repair, Write, 0, pieceSize, func() { r.writeBatch(size - pieceSize) })
		return
	}
	r.submitRequest(Repair, DurableWrite, 0, size, func() {
		r.writerCount--
		r.startWriters()
	})
}

// deliverBatches adds Poisson arrivals of 4 MiB after previousTime, up to the memory of repair.
func (r *rebuild) deliverBatches(previousTime time.Time) {
	const batchSize, maxPendingBytes = 4 * mebibyte, 64 * mebibyte
	arrivalTime := previousTime.Add(convertSeconds(r.random.ExpFloat64() * batchSize / mebibyte / r.offeredMiBPerSecond))
	r.schedule(arrivalTime, func() {
		r.pendingBytes = min(r.pendingBytes+batchSize, maxPendingBytes)
		r.startWriters()
		r.deliverBatches(arrivalTime)
	})
}

func (r *rebuild) startTransfer() {
	switch {
	case r.isSource:
		r.startReaders(Repair, 12, r.bodySize)
	case r.offeredMiBPerSecond > 0:
		r.deliverBatches(r.now)
	default:
		r.pendingBytes = math.MaxInt64
		r.startWriters()
	}
}

// rebuildResult pools the latencies of several seeds.
type rebuildResult struct {
	control, loaded latencies
	// limitedShare is the part of the time in which a limit was enforced.
	limitedShare, meanMiBPerSecond float64
}

func (c rebuildCase) run(seedCount int) rebuildResult {
	const baselineDuration = 10 * time.Second
	var result rebuildResult
	for seed := range uint64(seedCount) {
		control, loaded := c.start(seed), c.start(seed)
		for _, r := range []*rebuild{control, loaded} {
			r.runFor(baselineDuration)
			r.clientLatencies = latencies{}
		}
		loaded.startTransfer()
		control.runFor(c.duration)
		for offset := time.Duration(0); offset < c.duration; offset += c.duration / 100 {
			loaded.schedule(loaded.now.Add(offset), func() {
				if estimates := loaded.GetEstimates(loaded.now); estimates.IOPSLimit+estimates.BytesPerSecondLimit > 0 {
					result.limitedShare += 0.01 / float64(seedCount)
				}
			})
		}
		loaded.runFor(c.duration)
		result.control.add(control.clientLatencies)
		result.loaded.add(loaded.clientLatencies)
		result.meanMiBPerSecond += loaded.getMiBPerSecond(Repair, c.duration) / float64(seedCount)
	}
	return result
}

func newVirtualDisk() disktest.Model {
	return &disktest.ParallelDisk{Latency: virtualLatency, BytesPerSecond: virtualBytesPerSecond}
}

func getBurstDiskConstructor(burstMiB, mibPerSecond int64) func() disktest.Model {
	return func() disktest.Model {
		backend := &disktest.ParallelDisk{Latency: 100 * time.Microsecond, BytesPerSecond: 2000 * mebibyte}
		return &disktest.BurstDisk{BurstBytes: burstMiB * mebibyte, BytesPerSecond: mibPerSecond * mebibyte, Backend: backend}
	}
}
