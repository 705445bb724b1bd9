package schedule

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	batchBytes     = 4 << 20
	bodyBytes      = 160 << 10
	sliceBytes     = 48 << 10
	minWindowBytes = 8 << 10
	gigabit        = 125e6
	// clientWorkDuration is the part of a client's request that no link takes part in.
	clientWorkDuration = 2 * time.Millisecond
)

func getDuration(byteCount, bytesPerSecond float64) time.Duration {
	return time.Duration(byteCount / bytesPerSecond * float64(time.Second))
}

// model is a discrete-event simulation of hosts whose network interfaces and disks serve in order of arrival.
type model struct {
	now    time.Duration
	events []event
	random *rand.Rand
	hosts  map[cluster.NodeID]*host
	// remainingCount is the number of batches that are not stored yet.
	remainingCount int
}

type event struct {
	time time.Duration
	run  func()
}

func newModel() *model {
	return &model{random: rand.New(rand.NewPCG(1, 2)), hosts: map[cluster.NodeID]*host{}}
}

func (m *model) getTime() time.Time { return time.Unix(1e9, 0).Add(m.now) }

func (m *model) runAfter(delay time.Duration, run func()) {
	index := sort.Search(len(m.events), func(index int) bool { return m.events[index].time > m.now+delay })
	m.events = slices.Insert(m.events, index, event{m.now + delay, run})
}

// run returns the time until the last batch was stored, or timeout. Without a batch it runs until timeout.
func (m *model) run(timeout time.Duration) time.Duration {
	start, hasBatches := m.now, m.remainingCount > 0
	for m.runAfter(timeout, func() {}); m.now < start+timeout && (m.remainingCount > 0 || !hasBatches); {
		next := m.events[0]
		m.now, m.events = next.time, m.events[1:]
		next.run()
	}
	return m.now - start
}

// occupy queues work of the given duration at a resource that is busy until *busyUntil.
func (m *model) occupy(busyUntil *time.Duration, duration time.Duration, done func()) {
	*busyUntil = max(*busyUntil, m.now) + duration
	m.runAfter(*busyUntil-m.now, done)
}

// hardware describes a host. A zero field selects a fast default.
type hardware struct {
	linkBytesPerSecond, diskBytesPerSecond, repairBytesPerSecond float64
	// coreBytesPerSecond is the rate at which the host's one core can receive.
	coreBytesPerSecond                 float64
	delay, jitter, seekTime, clockSkew time.Duration
	memoryBytes                        int64
	// hasNoFloor hides the backlog from the scheduler.
	hasNoFloor bool
}

type host struct {
	hardware
	model                                *model
	id                                   cluster.NodeID
	egress, ingress, core, disk, limiter time.Duration
	hasClients                           bool
	clientLatencies                      []time.Duration

	// peer answers the host's pings.
	peer        *host
	uploads     UploadAllocator
	ambient     AmbientMeter
	connections map[*host]*connection

	scheduler *Scheduler
	wakeTime  time.Time
	// supplied holds the jobs whose bodies have arrived, and onStart what to do at a job's first fetch.
	supplied                                   map[*Job]bool
	onStart                                    map[*Job]func()
	backlogBytes, receivedBytes                int64
	startedCount, storedCount, peakActiveCount int
	finishTimes                                [priorityCount]time.Duration
}

func (m *model) addHost(h hardware) *host {
	h.linkBytesPerSecond, h.diskBytesPerSecond = cmp.Or(h.linkBytesPerSecond, 10*gigabit), cmp.Or(h.diskBytesPerSecond, 2e9)
	h.repairBytesPerSecond, h.memoryBytes = cmp.Or(h.repairBytesPerSecond, 400<<20), cmp.Or(h.memoryBytes, 256<<20)
	h.delay, h.coreBytesPerSecond = cmp.Or(h.delay, 250*time.Microsecond), cmp.Or(h.coreBytesPerSecond, math.Inf(1))
	added := &host{
		hardware: h, model: m, id: cluster.NodeID(len(m.hosts) + 1), scheduler: New(h.memoryBytes),
		connections: map[*host]*connection{}, supplied: map[*Job]bool{}, onStart: map[*Job]func(){},
	}
	m.hosts[added.id] = added
	return added
}

func (h *host) getTime() time.Time { return h.model.getTime().Add(h.clockSkew) }

func (h *host) send(to *host, byteCount float64, delivered func()) {
	m := h.model
	m.occupy(&h.egress, getDuration(byteCount, h.linkBytesPerSecond), func() {
		m.runAfter(h.delay+to.delay+h.drawJitter(), func() {
			m.occupy(&to.ingress, getDuration(byteCount, to.linkBytesPerSecond), func() {
				m.occupy(&to.core, getDuration(byteCount, to.coreBytesPerSecond), delivered)
			})
		})
	})
}

func (h *host) drawJitter() time.Duration {
	return time.Duration(h.model.random.ExpFloat64() * float64(h.jitter))
}

// startClients takes the given share of both directions of the host's link, with requests that arrive at random.
func (h *host) startClients(share float64) {
	m := h.model
	h.hasClients = true
	m.runAfter(getDuration(m.random.ExpFloat64()*bodyBytes, share*h.linkBytesPerSecond), func() {
		start, transferTime := m.now, getDuration(bodyBytes, h.linkBytesPerSecond)
		m.occupy(&h.ingress, transferTime, func() {
			m.occupy(&h.egress, transferTime, func() { h.clientLatencies = append(h.clientLatencies, m.now-start+clientWorkDuration) })
		})
		h.startClients(share)
	})
}

// startClosedLoopClient keeps one request of random length queued at the host's core.
func (h *host) startClosedLoopClient() {
	m, start := h.model, h.model.now
	h.hasClients = true
	m.occupy(&h.core, time.Duration(m.random.ExpFloat64()*float64(time.Millisecond)), func() {
		h.clientLatencies = append(h.clientLatencies, m.now-start)
		h.startClosedLoopClient()
	})
}

// takePercentiles returns p50 and p99 of the client requests since the previous call.
func (h *host) takePercentiles() [2]time.Duration {
	latencies := slices.Sorted(slices.Values(h.clientLatencies))
	h.clientLatencies = nil
	return [2]time.Duration{latencies[len(latencies)/2], latencies[len(latencies)*99/100]}
}

// loseShard makes the host fetch batchCount batches. Like a replica's walk, it keeps four of them queued.
func (h *host) loseShard(priority Priority, batchCount int, sources ...*host) {
	h.model.remainingCount += batchCount
	h.backlogBytes += int64(batchCount) * batchBytes
	var submit func()
	submit = func() {
		if batchCount--; batchCount < 0 {
			return
		}
		job := &Job{Priority: priority, MemoryBytes: batchBytes}
		for _, source := range sources {
			job.Sources = append(job.Sources, source.id)
		}
		h.onStart[job] = submit
		h.scheduler.Submit(h.getTime(), job)
		h.advance()
	}
	for range 4 {
		h.model.runAfter(0, submit)
	}
}

func (h *host) advance() {
	m := h.model
	conditions := Conditions{h.backlogBytes, h.hasClients, h.ambient.GetRoundTrip()}
	if h.hasNoFloor {
		conditions.BacklogBytes = 0
	}
	actions := h.scheduler.Advance(h.getTime(), conditions)
	for _, fetch := range actions.Fetches {
		if onStart := h.onStart[fetch.Job]; onStart != nil {
			delete(h.onStart, fetch.Job)
			h.startedCount++
			h.peakActiveCount = max(h.peakActiveCount, h.startedCount-h.storedCount)
			m.runAfter(0, onStart)
		}
		h.send(m.hosts[fetch.Source], 0, func() { m.hosts[fetch.Source].serveFetch(h, fetch) })
	}
	for _, probe := range actions.Probes {
		h.sendProbe(probe)
	}
	if !actions.WakeTime.IsZero() && (actions.WakeTime.Before(h.wakeTime) || !h.wakeTime.After(h.getTime())) {
		h.wakeTime = actions.WakeTime
		m.runAfter(h.wakeTime.Sub(h.getTime()), h.advance)
	}
}

func (h *host) sendProbe(probe Probe) {
	m, source, start := h.model, h.model.hosts[probe.Source], h.model.now
	source.getConnection(h).windowBytes = max(probe.Pace.WindowBytes, minWindowBytes)
	h.send(source, 0, func() {
		c, share := source.applyPace(h, probe.Pace)
		response := &ProbeResponse{SentBytes: c.sentBytes, Share: share, HasClientLoad: source.hasClients, AmbientRoundTrip: source.ambient.GetRoundTrip()}
		response.ClockUnixNano = source.scheduler.MergeClock(source.getTime(), probe.Pace.ClockUnixNano)
		response.HasWaited, c.sentBytes, c.hasWaited = c.hasWaited && c.bytesPerSecond == probe.Pace.BytesPerSecond, 0, false
		source.pingPeer(probe.Pace.PingTimeout, func(roundTrip time.Duration) {
			response.PingRoundTrip = roundTrip
			source.send(h, 0, func() {
				h.scheduler.EndProbe(h.getTime(), source.id, m.now-start, response)
				h.advance()
			})
		})
	})
}

// pingPeer reports zero at once without a timeout or a peer.
func (h *host) pingPeer(timeout time.Duration, report func(roundTrip time.Duration)) {
	if timeout == 0 || h.peer == nil {
		report(0)
		return
	}
	m, start := h.model, h.model.now
	reportOnce := sync.OnceFunc(func() { report(m.now - start) })
	m.runAfter(timeout, reportOnce)
	h.send(h.peer, 0, func() { h.peer.send(h, 0, reportOnce) })
}

// connection carries a source's responses to one receiver, in order, with the transport's pacing and flow control.
type connection struct {
	source, receiver          *host
	bytesPerSecond, sentBytes int64
	responses                 []*Job
	hasWaited                 bool

	windowBytes, readOffset, grantedOffset, writeOffset, writeLimit int64
	// resume continues a write that waits for credit.
	resume func()
}

func (h *host) getConnection(receiver *host) *connection {
	if h.connections[receiver] == nil {
		h.connections[receiver] = &connection{source: h, receiver: receiver}
	}
	return h.connections[receiver]
}

func (c *connection) grantCredit() {
	limit := c.readOffset + c.windowBytes
	if limit-c.grantedOffset < min(c.windowBytes, max(c.windowBytes/4, sliceBytes)) {
		return
	}
	c.grantedOffset = limit
	c.receiver.send(c.source, 0, func() {
		resume := c.resume
		if c.writeLimit, c.resume = max(c.writeLimit, limit), nil; resume != nil {
			resume()
		}
	})
}

func (h *host) applyPace(receiver *host, pace Pace) (c *connection, share float64) {
	c = h.getConnection(receiver)
	c.bytesPerSecond, share = h.uploads.Allocate(h.getTime(), receiver.id, pace, int64(h.repairBytesPerSecond))
	return c, share
}

// serveFetch seeks to each body, because the bodies of other shards lie between them.
func (h *host) serveFetch(receiver *host, fetch Fetch) {
	c, _ := h.applyPace(receiver, fetch.Pace)
	h.model.occupy(&h.disk, batchBytes/bodyBytes*h.seekTime+getDuration(batchBytes, h.diskBytesPerSecond), func() {
		if c.responses = append(c.responses, fetch.Job); len(c.responses) == 1 {
			c.sendSlice(batchBytes)
		}
	})
}

func (c *connection) sendSlice(remainingBytes int64) {
	m, job, size := c.source.model, c.responses[0], min(remainingBytes, sliceBytes)
	if c.writeLimit > 0 {
		if size = min(size, c.writeLimit-c.writeOffset); size <= 0 {
			c.hasWaited, c.resume = true, func() { c.sendSlice(remainingBytes) }
			return
		}
	}
	c.writeOffset += size
	nextTime := m.now + getDuration(float64(size), float64(c.bytesPerSecond))
	m.occupy(&c.source.limiter, getDuration(float64(size), c.source.repairBytesPerSecond), func() {
		c.sentBytes += size
		c.source.send(c.receiver, float64(size), func() {
			c.readOffset += size
			c.grantCredit()
			if c.receiver.receivedBytes += size; size == remainingBytes {
				c.receiver.storeBatch(job, c.source)
			}
		})
		c.hasWaited = c.hasWaited || nextTime > m.now
		m.runAfter(max(nextTime-m.now, 0), func() {
			if size < remainingBytes {
				c.sendSlice(remainingBytes - size)
			} else if c.responses = c.responses[1:]; len(c.responses) > 0 {
				c.sendSlice(batchBytes)
			}
		})
	})
}

// storeBatch seeks once for the write and once for its sync.
func (h *host) storeBatch(job *Job, source *host) {
	if h.supplied[job] {
		return
	}
	m := h.model
	h.supplied[job] = true
	h.scheduler.EndFetch(h.getTime(), job, source.id, SuppliedAll)
	h.advance()
	m.occupy(&h.disk, 2*h.seekTime+getDuration(batchBytes, h.diskBytesPerSecond), func() {
		m.remainingCount, h.storedCount, h.backlogBytes = m.remainingCount-1, h.storedCount+1, h.backlogBytes-batchBytes
		h.finishTimes[job.Priority] = m.now
		h.scheduler.Finish(h.getTime(), job, batchBytes/bodyBytes, batchBytes)
		h.advance()
	})
}
