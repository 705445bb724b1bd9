// Package iosched decides when each operation of one disk starts. It does no I/O and reads no clock.
// journal/disk-scheduler.md has the measurements behind its constants.
package iosched

import (
	"slices"
	"time"
)

const (
	// minClientWait is the delay that is small against a request's round trips, however fast the disk is.
	minClientWait = time.Millisecond
	// maxClientBacklog is the cost of running client operations at which background work stops. It is below one seek.
	maxClientBacklog = 4 * time.Millisecond
	// A disk without a client operation for idleTimeout runs background work up to a cost of idleBacklog at once.
	idleTimeout = 10 * time.Second
	idleBacklog = 30 * time.Millisecond
	// Each running operation occupies a thread.
	maxClientCount, maxBackgroundCount = 128, 16

	minPieceSize = 256 << 10
	// MaxPieceSize is the most that one device request is assumed to transfer.
	MaxPieceSize = 2 << 20
)

// Class is a priority. A lower value is served first.
type Class uint8

// Classes. All but Client are background work.
const (
	Client Class = iota
	UrgentRepair
	Repair
	Move
	Scrub
	Maintenance
	ClassCount
)

func (c Class) String() string {
	return [ClassCount]string{"client", "urgent_repair", "repair", "move", "scrub", "maintenance"}[c]
}

// floorDivisors gives each background class 1/divisor of the disk's time, whatever else waits.
var floorDivisors = [ClassCount]time.Duration{UrgentRepair: 4, Repair: 8, Move: 16, Scrub: 32, Maintenance: 8}

// Kind selects the cost model of a request.
type Kind uint8

// Kinds.
const (
	Read Kind = iota
	Write
	// DurableWrite writes zero or more bytes and syncs.
	DurableWrite
	// Free punches a hole or removes a file.
	Free
	kindCount
)

// Request is one operation. The caller sets the exported fields before Submit.
type Request struct {
	Class Class
	Kind  Kind
	// Size is the number of bytes transferred, and IOCount the expected number of device requests.
	Size    int64
	IOCount int
	// OnStart is called by Dispatch. It must not call the Scheduler.
	OnStart func()

	submitTime, startTime time.Time
	cost                  time.Duration
}

// load sums running requests.
type load struct {
	count int
	cost  time.Duration
}

// clientHistory describes the client requests of one kind.
type clientHistory struct {
	meanSize float64
	lastTime time.Time
}

// Scheduler is the state of one disk. The zero value is ready. It is not safe for concurrent use.
// The caller calls Dispatch after each Submit, Cancel and Finish.
type Scheduler struct {
	waiting [ClassCount][]*Request
	// floorTimes holds the time up to which each class has received its floor.
	floorTimes          [ClassCount]time.Time
	clients, background load
	histories           [kindCount]clientHistory
	models              [kindCount]costModel
	throttle            throttle
	// busyStartTime is when a request last started on the idle disk.
	busyStartTime, lastFinishTime time.Time
}

// Submit queues request.
func (s *Scheduler) Submit(now time.Time, request *Request) {
	request.submitTime = now
	if request.Class == Client {
		history := &s.histories[request.Kind]
		history.meanSize += (float64(request.Size) - history.meanSize) / sampleWindow
		history.lastTime = now
		// The writers are few, and must not wait behind queued reads.
		if request.Kind != Read {
			s.start(now, request)
			return
		}
	}
	s.waiting[request.Class] = append(s.waiting[request.Class], request)
}

// Cancel forgets a request that waits, or that has started and failed.
func (s *Scheduler) Cancel(request *Request) {
	if index := slices.Index(s.waiting[request.Class], request); index >= 0 {
		s.waiting[request.Class] = slices.Delete(s.waiting[request.Class], index, index+1)
	} else {
		s.addLoad(request, -1)
	}
}

// Finish records the end of a started request.
func (s *Scheduler) Finish(now time.Time, request *Request) {
	expectedTime := 2 * max(outlierFactor*request.cost, s.clients.cost+s.background.cost)
	if pause := min(now.Sub(s.busyStartTime), now.Sub(s.lastFinishTime)); pause > max(minPause, expectedTime) {
		s.throttle.recordPause(now, pause)
	}
	s.throttle.recordFinish(request)
	// Concurrent requests share the elapsed time, so a disk that serves them in parallel has lower costs.
	s.models[request.Kind].addSample(request.Size, min(now.Sub(request.startTime), now.Sub(s.lastFinishTime)))
	s.addLoad(request, -1)
	s.lastFinishTime = now
}

// Dispatch starts the requests whose turn it is. If it returns a positive delay, it must be called again after that.
func (s *Scheduler) Dispatch(now time.Time) time.Duration {
	for {
		class, delay := s.chooseClass(now)
		if class == ClassCount {
			return delay
		}
		request := s.waiting[class][0]
		s.waiting[class] = slices.Delete(s.waiting[class], 0, 1)
		s.start(now, request)
	}
}

// chooseClass returns the class whose first request may start, or else ClassCount and the result of Dispatch.
func (s *Scheduler) chooseClass(now time.Time) (_ Class, delay time.Duration) {
	if len(s.waiting[Client]) > 0 && s.clients.count < maxClientCount {
		return Client, 0
	}
	first := ClassCount
	for class := UrgentRepair; class < ClassCount && s.background.count < maxBackgroundCount; class++ {
		if len(s.waiting[class]) == 0 {
			continue
		}
		request := s.waiting[class][0]
		floorDelay := max(s.floorTimes[class].Sub(now), request.submitTime.Sub(now)+s.getFloorInterval(now, request))
		if floorDelay <= 0 {
			return class, 0
		}
		if first == ClassCount {
			first, delay = class, floorDelay
		}
		delay = min(delay, floorDelay)
	}
	maxBacklog, throttleDelay := idleBacklog, time.Duration(0)
	if _, hasClients := s.getClientCost(now); hasClients {
		maxBacklog, throttleDelay = minClientWait, s.throttle.getBackgroundDelay(now)
	}
	// The clients that a pause has delayed must finish before the next one.
	hasDelayedClients := s.clients.count > 0 && now.Sub(s.throttle.lastPauseTime) < minPause
	switch {
	case hasDelayedClients || s.clients.cost >= maxClientBacklog || s.background.cost >= maxBacklog:
		return ClassCount, delay
	case throttleDelay > 0:
		return ClassCount, min(delay, throttleDelay)
	}
	return first, 0
}

// getFloorInterval returns the time for which request uses up the floor of its class.
func (s *Scheduler) getFloorInterval(now time.Time, request *Request) time.Duration {
	return floorDivisors[request.Class] * max(s.models[request.Kind].getCost(request.Size), s.throttle.getBackgroundCost(now, request))
}

func (s *Scheduler) start(now time.Time, request *Request) {
	if request.Class != Client {
		// Service above the floor counts for this long, so that the floor does not interrupt a burst of clients.
		const maxFloorCredit = 250 * time.Millisecond
		credit := min(max(s.floorTimes[request.Class].Sub(now), 0), maxFloorCredit)
		s.floorTimes[request.Class] = now.Add(credit + s.getFloorInterval(now, request))
	}
	request.startTime, request.cost = now, s.models[request.Kind].getCost(request.Size)
	if s.clients.count+s.background.count == 0 {
		s.busyStartTime = now
	}
	s.addLoad(request, 1)
	s.throttle.charge(now, request)
	request.OnStart()
}

func (s *Scheduler) addLoad(request *Request, sign int) {
	total := &s.background
	if request.Class == Client {
		total = &s.clients
	}
	total.count += sign
	total.cost += time.Duration(sign) * request.cost
}

// getClientCost returns the mean cost of the cheapest kind of recent client request, and at most idleBacklog.
func (s *Scheduler) getClientCost(now time.Time) (cost time.Duration, hasClients bool) {
	cost = idleBacklog
	for kind, history := range s.histories {
		if now.Before(history.lastTime.Add(idleTimeout)) {
			cost, hasClients = min(cost, s.models[kind].getCost(int64(history.meanSize))), true
		}
	}
	return cost, hasClients
}

// GetPieceSize returns the most bytes for a background request: those that the disk transfers in the time of
// one client request. A client waits for half a piece on average. The result is a multiple of 256 KiB.
func (s *Scheduler) GetPieceSize(now time.Time, kind Kind) int64 {
	// A capped disk transfers faster than its limit, and smaller pieces would only use up its IOPS.
	if s.throttle.isRestricting(now, unitIO) || s.throttle.isRestricting(now, unitByte) {
		return MaxPieceSize
	}
	clientCost, _ := s.getClientCost(now)
	size := min(s.models[kind].getTransferSize(max(clientCost, minClientWait)), MaxPieceSize)
	return max(int64(size)/minPieceSize, 1) * minPieceSize
}

// GetBatchDelay returns how long client writes should accumulate before the next sync.
// It is zero unless the disk is close to a known limit of requests per second.
func (s *Scheduler) GetBatchDelay(now time.Time) time.Duration { return s.throttle.getBatchDelay(now) }

// Estimates is what a Scheduler has learned.
type Estimates struct {
	// IOPSLimit and BytesPerSecondLimit are zero unless they are being enforced.
	IOPSLimit, BytesPerSecondLimit float64
	PauseCount                     int64
}

// GetEstimates returns the current estimates.
func (s *Scheduler) GetEstimates(now time.Time) Estimates {
	limits := &s.throttle.limits
	return Estimates{limits[unitIO].getEnforcedRate(now), limits[unitByte].getEnforcedRate(now), s.throttle.pauseCount}
}
