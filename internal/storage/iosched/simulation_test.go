package iosched

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// simulation runs a Scheduler against a disk model, as a sequence of events.
type simulation struct {
	Scheduler
	disk          disktest.Model
	random        *rand.Rand
	now           time.Time
	events        []event
	wakeupTime    time.Time
	latencies     latencies
	finishedBytes [ClassCount]int64
	// hostStops delays all events, and each of coreStops those completions that its core handles.
	hostStops *stopProcess
	coreStops []*stopProcess
}

type event struct {
	time time.Time
	run  func()
}

func newSimulation(disk disktest.Model, seed uint64) *simulation {
	return &simulation{disk: disk, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0)}
}

func (s *simulation) schedule(at time.Time, run func()) {
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].time.After(at) })
	s.events = slices.Insert(s.events, index, event{at, run})
}

// runFor clears the results and advances the time by duration.
func (s *simulation) runFor(duration time.Duration) {
	s.latencies, s.finishedBytes = latencies{}, [ClassCount]int64{}
	isDone := false
	s.schedule(s.now.Add(duration), func() { isDone = true })
	for !isDone {
		if delay := s.Dispatch(s.now); delay > 0 && (!s.wakeupTime.After(s.now) || s.now.Add(delay).Before(s.wakeupTime)) {
			s.wakeupTime = s.now.Add(delay)
			s.schedule(s.wakeupTime, func() {})
		}
		next := s.events[0]
		if s.events = s.events[1:]; next.time.After(s.now) {
			s.now = s.hostStops.getResumeTime(next.time)
		}
		next.run()
	}
}

// listAccesses returns the device requests of one request. A DurableWrite also writes the inode and flushes.
func listAccesses(class Class, kind Kind, offset, size int64) (accesses []disktest.Access) {
	operation := [directionCount]disktest.Operation{disktest.OpRead, disktest.OpWrite}[kind.getDirection()]
	for position := int64(0); position < size; position += MaxPieceSize {
		accesses = append(accesses, disktest.Access{
			Operation: operation, Path: class.String(), Offset: offset + position, Size: min(size-position, MaxPieceSize),
		})
	}
	if kind == DurableWrite {
		accesses = append(accesses, disktest.Access{Operation: operation, Path: "inode", Size: 4096}, disktest.Access{Operation: disktest.OpSync})
	}
	return accesses
}

// serveAccesses runs accesses consecutively, without the scheduler.
func (s *simulation) serveAccesses(accesses []disktest.Access, onFinish func()) {
	if len(accesses) == 0 && s.coreStops != nil {
		s.schedule(s.coreStops[s.random.IntN(len(s.coreStops))].getResumeTime(s.now), onFinish)
		return
	} else if len(accesses) == 0 {
		onFinish()
		return
	}
	s.schedule(s.disk.Serve(s.now, accesses[0]), func() { s.serveAccesses(accesses[1:], onFinish) })
}

func (s *simulation) submitRequest(class Class, kind Kind, offset, size int64, onFinish func()) {
	accesses := listAccesses(class, kind, offset, size)
	request := &Request{Class: class, Kind: kind, Size: size, IOCount: len(accesses)}
	finishRequest := func() {
		s.Finish(s.now, request)
		if s.finishedBytes[class] += size; class == Client {
			s.latencies[kind] = append(s.latencies[kind], s.now.Sub(request.submitTime))
		}
		onFinish()
	}
	request.OnStart = func() { s.serveAccesses(accesses, finishRequest) }
	s.Submit(s.now, request)
}

// startClients starts Poisson arrivals.
func (s *simulation) startClients(kind Kind, perSecond float64, size int64) {
	s.schedule(s.now.Add(convertSeconds(s.random.ExpFloat64()/perSecond)), func() {
		s.submitRequest(Client, kind, 0, size, func() {})
		s.startClients(kind, perSecond, size)
	})
}

// startLoggedWriters starts Poisson arrivals of a durable write and a subsequent log sync, and adds their latencies to results.
func (s *simulation) startLoggedWriters(perSecond float64, size int64, results *latencies) {
	startTime := s.now.Add(convertSeconds(s.random.ExpFloat64() / perSecond))
	s.schedule(startTime, func() {
		s.submitRequest(Client, DurableWrite, 0, size, func() {
			s.serveAccesses(listAccesses(Client, DurableWrite, 0, 4096), func() {
				results[DurableWrite] = append(results[DurableWrite], s.now.Sub(startTime))
			})
		})
		s.startLoggedWriters(perSecond, size, results)
	})
}

// startReaders starts closed loops of random reads.
func (s *simulation) startReaders(class Class, count int, size int64) {
	for range count {
		s.submitRequest(class, Read, 0, min(size, s.GetPieceSize(s.now, Read)), func() { s.startReaders(class, 1, size) })
	}
}

// startRepairWriter appends pieces from offset on, and syncs every 16 MiB.
func (s *simulation) startRepairWriter(offset int64) {
	kind, size := Write, s.GetPieceSize(s.now, Write)
	if (offset+size)>>24 > offset>>24 {
		kind = DurableWrite
	}
	s.submitRequest(Repair, kind, offset, size, func() { s.startRepairWriter(offset + size) })
}

// startRepair starts the reads of a source with bodies of size, or else the writes of a receiver.
func (s *simulation) startRepair(isSource bool, size int64) {
	if isSource {
		s.startReaders(Repair, 12, size)
	} else {
		s.startRepairWriter(0)
	}
}

// latencies holds those of the client requests.
type latencies [kindCount][]time.Duration

func (l *latencies) add(other latencies) {
	for kind := range kindCount {
		l[kind] = append(l[kind], other[kind]...)
	}
}

// getPercentile includes 2 ms for the network.
func (l *latencies) getPercentile(kind Kind, percent int) time.Duration {
	slices.Sort(l[kind])
	return 2*time.Millisecond + l[kind][len(l[kind])*percent/100]
}

func (s *simulation) getMiBPerSecond(class Class, duration time.Duration) float64 {
	return float64(s.finishedBytes[class]) / (1 << 20) / duration.Seconds()
}
