// Package iosched decides when each operation of one disk starts. It does no I/O and reads no clock.
// journal/disk-scheduler.md has the measurements behind its constants.
package iosched

import (
	"math"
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

	// A disk seeks if a request of minPieceSize costs more than minSeekCost.
	minSeekCost = 3 * time.Millisecond
	// A disk that seeks takes writes faster than maxPlatterBytesPerSecond only into a cache.
	maxPlatterBytesPerSecond = 320 << 20
	// successorTimeout is how long a disk that seeks waits for the next piece of a background transfer.
	successorTimeout = time.Millisecond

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
	// IsOverwrite means that a DurableWrite changes no extent.
	IsOverwrite bool
	// HasSuccessor means that the next piece of the same transfer is submitted once this one has finished. That has IsSuccessor.
	HasSuccessor, IsSuccessor bool
	// OnStart is called by Dispatch. It must not call the Scheduler.
	OnStart func()

	submitTime, startTime time.Time
	cost                  time.Duration
}

// load sums running requests.
type load struct {
	count int
	cost  time.Duration
	// seekingCount is the number of those that have HasSuccessor on a disk that seeks, or are reads with IsSuccessor.
	seekingCount int
}

// clientHistory describes the client requests of one kind.
type clientHistory struct {
	meanSize float64
	lastTime time.Time
}

func (h clientHistory) isRecent(now time.Time) bool { return now.Before(h.lastTime.Add(idleTimeout)) }

// Scheduler is the state of one disk. The zero value is ready. It is not safe for concurrent use.
// The caller calls Dispatch after each Submit, Cancel and Finish.
type Scheduler struct {
	// HasLog means that the disk may also hold the log, whose syncs bypass the scheduler.
	HasLog bool
	// IsInMemory means that there is no device. No request then delays another, and a long one has waited for a CPU.
	IsInMemory bool

	waiting [ClassCount][directionCount][]*Request
	// floorTimes holds the time up to which each class has received its floor.
	floorTimes          [ClassCount]time.Time
	clients, background load
	// running is in the order of the starts.
	running   []*Request
	histories [kindCount]clientHistory
	models    [kindCount]costModel
	// extendingModel is that of the requests of kind DurableWrite that write new blocks.
	extendingModel costModel
	// hasWriteCache means that a write has been faster than a platter. None is while the cache is full.
	hasWriteCache  bool
	throttle       throttle
	dutyCycle      dutyCycle
	lastFinishTime time.Time
	// Until successorDeadline, the disk is kept for a request with IsSuccessor.
	successorDeadline time.Time
}

// Submit queues request.
func (s *Scheduler) Submit(now time.Time, request *Request) {
	request.submitTime = now
	if request.Class == Client {
		history := &s.histories[request.Kind]
		history.meanSize += (float64(request.Size) - history.meanSize) / sampleWindow
		history.lastTime = now
	}
	queue := s.getQueue(request)
	if request.IsSuccessor && s.hasSeeks(request.Kind) {
		*queue, s.successorDeadline = slices.Insert(*queue, 0, request), time.Time{}
	} else {
		*queue, request.IsSuccessor = append(*queue, request), false
	}
}

func (s *Scheduler) getQueue(request *Request) *[]*Request {
	return &s.waiting[request.Class][request.Kind.getDirection()]
}

// dequeue reports whether request was waiting.
func (s *Scheduler) dequeue(request *Request) bool {
	queue := s.getQueue(request)
	index := slices.Index(*queue, request)
	if index >= 0 {
		*queue = slices.Delete(*queue, index, index+1)
	}
	return index >= 0
}

// Cancel forgets a request that waits, or that has started and failed.
func (s *Scheduler) Cancel(request *Request) {
	if !s.dequeue(request) {
		s.removeRunning(request)
		s.throttle.recordFailure(request)
	}
}

// Finish records the end of a started request.
func (s *Scheduler) Finish(now time.Time, request *Request) {
	expectedTime := 2 * max(outlierFactor*request.cost, s.clients.cost+s.background.cost)
	if s.IsInMemory {
		expectedTime = math.MaxInt64
	}
	s.throttle.recordFinish(now, request, expectedTime)
	// Concurrent requests share the elapsed time, so a disk that serves them in parallel has lower costs.
	serviceTime := min(now.Sub(request.startTime), now.Sub(s.lastFinishTime))
	s.models[request.Kind].addSample(request.Size, serviceTime)
	if request.Kind == DurableWrite && !request.IsOverwrite && request.Size > 0 {
		s.extendingModel.addSample(request.Size, serviceTime)
	}
	if request.Kind == Write && request.Size >= minPieceSize && now.Sub(request.startTime).Seconds()*maxPlatterBytesPerSecond < float64(request.Size) {
		s.hasWriteCache = true
	}
	if !s.IsInMemory {
		s.throttle.burst.recordFinish(now, request, serviceTime, !s.hasSeeks(request.Kind))
	}
	if request.HasSuccessor {
		s.successorDeadline = now.Add(successorTimeout)
	}
	s.discountOvertaken(now, request)
	s.removeRunning(request)
	s.lastFinishTime = now
}

// discountOvertaken clears the cost of the overdue requests that started before finished, if the disk has served that promptly.
// They wait for something else, such as a core that the host has stopped.
func (s *Scheduler) discountOvertaken(now time.Time, finished *Request) {
	if now.Sub(finished.startTime) > 2*minClientWait {
		return
	}
	for _, request := range s.running[:slices.Index(s.running, finished)] {
		if request.Kind.getDirection() == finished.Kind.getDirection() && now.Sub(request.startTime) > 2*max(request.cost, minClientWait) {
			s.addLoad(request, -1)
			request.cost = 0
			s.addLoad(request, 1)
		}
	}
}

func (s *Scheduler) removeRunning(request *Request) {
	index := slices.Index(s.running, request)
	s.running = slices.Delete(s.running, index, index+1)
	s.addLoad(request, -1)
}

// Dispatch starts the requests whose turn it is. If it returns a positive delay, it must be called again after that.
func (s *Scheduler) Dispatch(now time.Time) time.Duration {
	for {
		request, delay := s.chooseRequest(now)
		if request == nil {
			return delay
		}
		s.dequeue(request)
		s.start(now, request)
	}
}

// chooseRequest returns the request that starts next, or else nil and the result of Dispatch.
func (s *Scheduler) chooseRequest(now time.Time) (chosen *Request, delay time.Duration) {
	for direction, queue := range s.waiting[Client] {
		// The writers are few, and must not wait for reads.
		if len(queue) > 0 && (direction == directionWrite || s.clients.count < maxClientCount) {
			return queue[0], 0
		}
	}
	for class := UrgentRepair; class < ClassCount && s.background.count < maxBackgroundCount; class++ {
		for _, queue := range s.waiting[class] {
			if len(queue) == 0 {
				continue
			}
			request := queue[0]
			wait := max(s.floorTimes[class].Sub(now), request.submitTime.Sub(now)+s.getFloorInterval(now, request))
			if wait <= 0 {
				return request, 0
			}
			_, throttleDelay := s.throttle.getBackgroundCost(now, request)
			if s.hasDutyCycle(now, request) {
				throttleDelay = s.dutyCycle.resumeTime.Sub(now)
			}
			if throttleDelay = max(throttleDelay, s.successorDeadline.Sub(now)); throttleDelay > 0 {
				wait = min(wait, throttleDelay)
			} else if chosen == nil || (chosen.Class == class && request.precedes(chosen)) {
				chosen = request
			}
			if delay == 0 || wait < delay {
				delay = wait
			}
		}
	}
	if chosen == nil || !s.hasSpareTime(now) {
		return nil, delay
	}
	return chosen, 0
}

// precedes orders a read and a write of one class.
func (r *Request) precedes(other *Request) bool {
	if r.IsSuccessor != other.IsSuccessor {
		return r.IsSuccessor
	}
	return r.submitTime.Before(other.submitTime)
}

// hasSeeks reports whether transfers in the direction of kind are as slow as those of a hard disk, or not yet measured.
func (s *Scheduler) hasSeeks(kind Kind) bool {
	model := &s.extendingModel
	if kind == Read {
		model = &s.models[Read]
	}
	return !s.IsInMemory && model.getCost(minPieceSize) > minSeekCost
}

// hasSpareTime reports whether the running requests leave capacity for background work.
func (s *Scheduler) hasSpareTime(now time.Time) bool {
	if s.IsInMemory {
		return true
	}
	if s.isIdle(now) {
		// A second transfer would make a hard disk seek between the pieces of both.
		return s.background.cost < idleBacklog && s.background.seekingCount == 0
	}
	// The clients that a pause has delayed must finish before the next one.
	hasDelayedClients := s.clients.count > 0 && s.throttle.getTimeSinceLongPause(now) < minPause
	if burst := &s.throttle.burst; burst.mayBeSlow(now) && s.background.count > 1 || burst.isCongested() && s.background.count > 0 {
		return false
	}
	return !hasDelayedClients && s.clients.cost < maxClientBacklog && s.background.cost < minClientWait
}

func (s *Scheduler) isIdle(now time.Time) bool {
	return !slices.ContainsFunc(s.histories[:], func(history clientHistory) bool { return history.isRecent(now) })
}

// getFloorInterval returns the time for which request uses up the floor of its class.
func (s *Scheduler) getFloorInterval(now time.Time, request *Request) time.Duration {
	cappedCost, _ := s.throttle.getBackgroundCost(now, request)
	return floorDivisors[request.Class] * max(s.models[request.Kind].getCost(request.Size), cappedCost)
}

func (s *Scheduler) start(now time.Time, request *Request) {
	if request.Class != Client {
		// Service above the floor counts for this long, so that the floor does not interrupt a burst of clients.
		const maxFloorCredit = 250 * time.Millisecond
		credit := min(max(s.floorTimes[request.Class].Sub(now), 0), maxFloorCredit)
		s.floorTimes[request.Class] = now.Add(credit + s.getFloorInterval(now, request))
	}
	request.startTime, request.cost = now, s.models[request.Kind].getCost(request.Size)
	request.HasSuccessor = request.HasSuccessor && s.hasSeeks(request.Kind)
	s.running = append(s.running, request)
	s.addLoad(request, 1)
	if s.hasDutyCycle(now, request) {
		s.dutyCycle.recordStart(now, request, &s.models[request.Kind])
	}
	s.throttle.recordStart(now, request)
	request.OnStart()
}

func (s *Scheduler) addLoad(request *Request, sign int) {
	total := &s.background
	if request.Class == Client {
		total = &s.clients
	}
	// A request that starts beside the last piece of a read may reach the disk first, because each has its own thread.
	if total.count += sign; request.HasSuccessor || request.IsSuccessor && request.Kind == Read {
		total.seekingCount += sign
	}
	total.cost += time.Duration(sign) * request.cost
}

// GetPieceSize returns the most bytes for a background request: those that the disk transfers in the time of
// one client request. A client waits for half a piece on average. The result is a multiple of 256 KiB.
func (s *Scheduler) GetPieceSize(now time.Time, kind Kind) int64 {
	if s.throttle.burst.isCongested() && !s.isIdle(now) {
		return minPieceSize
	}
	if s.throttle.burst.mayBeSlow(now) && !s.isIdle(now) {
		return min(max(int64(s.throttle.burst.limit.rate*minClientWait.Seconds()/minPieceSize), 1)*minPieceSize, MaxPieceSize)
	}
	// A capped disk transfers faster than its limit, and smaller pieces would only use up its IOPS.
	// Its limit is measured with the same pieces.
	if cappedCost, _ := s.throttle.getBackgroundCost(now, &Request{Kind: kind, Size: minPieceSize, IOCount: 1}); cappedCost > 0 || s.throttle.getTimeSinceLongPause(now) < maxInterval || s.IsInMemory {
		return MaxPieceSize
	}
	clientCost := idleBacklog
	for clientKind, history := range s.histories {
		if history.isRecent(now) {
			clientCost = min(clientCost, s.models[clientKind].getCost(int64(history.meanSize)))
		}
	}
	minSize := s.models[kind].getTransferSize(minClientWait - s.models[kind].getCost(0))
	// With the log, a write consists of twice as many consecutive device requests, each of which waits for another piece.
	// Many reads wait with their size already chosen, so a disk that slows down must still serve them.
	if s.HasLog || kind == Read {
		minSize = min(minSize, typicalBreakEvenSize)
	}
	size := min(max(s.models[kind].getTransferSize(clientCost), minSize), MaxPieceSize)
	return max(int64(math.Round(size/minPieceSize)), 1) * minPieceSize
}

// GetMaxReadGap returns the bytes between two reads that take as long to transfer as to skip, or zero if the disk does not seek.
func (s *Scheduler) GetMaxReadGap() int64 {
	if model := &s.models[Read]; model.sampleCount > 0 && s.hasSeeks(Read) {
		return int64(model.getTransferSize(model.getCost(0)))
	}
	return 0
}

// WritePolicy says how the writers of a disk should use it.
type WritePolicy struct {
	// AllowsParallelWriters means that the disk neither seeks nor pauses at a limit, so that CPU time bounds a single background writer.
	AllowsParallelWriters bool
	// PrefersOverwrites means that the disk seeks or limits its IOPS, so that an update of extents costs more than additional bytes.
	PrefersOverwrites bool
	// DelaysSyncs means that the disk seeks and caches writes, so that a client's sync waits for a whole background batch.
	DelaysSyncs bool
	// PrefersRareSyncs means that the disk is known to seek, and holds no log whose syncs could wait for background writes.
	PrefersRareSyncs bool
	// MaxBackgroundBatchSize is the most that a background writer should write per sync.
	// MaxExclusiveBatchSize replaces it while no client write is expected.
	MaxBackgroundBatchSize, MaxExclusiveBatchSize int64
}

// GetWritePolicy returns the policy for the next batch.
func (s *Scheduler) GetWritePolicy(now time.Time) WritePolicy {
	// A client's sync also flushes a background batch from the disk's cache. Otherwise only the three seeks of a sync count.
	const piecesPerBatch, piecesPerExclusiveBatch = 8, 16
	cappedCost, _ := s.throttle.getBackgroundCost(now, &Request{Kind: DurableWrite, Size: minPieceSize, IOCount: 1})
	policy := WritePolicy{
		AllowsParallelWriters:  (cappedCost == 0 || s.throttle.burst.limit.isEnforced(now)) && !s.hasSeeks(DurableWrite),
		PrefersOverwrites:      s.throttle.hasWriteIOPSLimit() || s.extendingModel.sampleCount > 0 && s.hasSeeks(DurableWrite),
		DelaysSyncs:            s.hasSeeks(DurableWrite) && s.hasWriteCache,
		PrefersRareSyncs:       s.extendingModel.sampleCount > 0 && s.hasSeeks(DurableWrite) && !s.HasLog,
		MaxBackgroundBatchSize: piecesPerBatch * s.GetPieceSize(now, Write),
	}
	if policy.MaxExclusiveBatchSize = policy.MaxBackgroundBatchSize; s.hasSeeks(DurableWrite) && !s.HasLog {
		policy.MaxExclusiveBatchSize = piecesPerExclusiveBatch * MaxPieceSize
	}
	return policy
}

// GetBatchDelay returns how long client writes should accumulate before the next sync.
// It is zero unless the disk is close to a known limit of requests per second.
func (s *Scheduler) GetBatchDelay(now time.Time) time.Duration { return s.throttle.getBatchDelay(now) }

// SetDeclaredLimits sets the limits that the operating system reports for the direction of kind. Zero means none.
// The caller sets HasLog first, because the log takes an unknown part of them.
func (s *Scheduler) SetDeclaredLimits(kind Kind, iops, bytesPerSecond int64) {
	direction := &s.throttle.directions[kind.getDirection()]
	direction.hasExactLimits = iops > 0 && bytesPerSecond > 0 && !s.HasLog
	for unit, rate := range (amounts{unitIO: float64(iops), unitByte: float64(bytesPerSecond)}) {
		limit := &direction.declaredLimits[unit]
		limit.rate, limit.isDeclared, limit.restrictsBackground = rate, rate > 0, true
	}
}

// Estimates is what a Scheduler has learned.
type Estimates struct {
	// IOPSLimit and BytesPerSecondLimit are the highest that are being enforced, on reads or on writes, or zero.
	IOPSLimit, BytesPerSecondLimit float64
	PauseCount                     int64
}

// GetEstimates returns the current estimates.
func (s *Scheduler) GetEstimates(now time.Time) Estimates {
	var rates amounts
	for kind := range kindCount {
		for unit, limit := range s.throttle.listLimits(now, kind) {
			rates[unit] = max(rates[unit], limit.rate)
		}
	}
	return Estimates{rates[unitIO], rates[unitByte], s.throttle.pauseCount}
}
