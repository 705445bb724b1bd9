package node

import (
	"math"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// stealDecayTime is the time constant of stealMeter. A host's load changes within seconds.
const stealDecayTime = 2 * time.Second

// ProcessorTimes are sums over the machine's processors since its start.
type ProcessorTimes struct {
	// StealSeconds is the time in which a virtual processor was ready to run, and its host ran something else.
	BusySeconds, StealSeconds float64
}

// readProcessorTimes fails on a system without /proc.
func readProcessorTimes() (ProcessorTimes, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return ProcessorTimes{}, err
	}
	stat, err := fileSystem.Stat()
	total := stat.CPUTotal
	return ProcessorTimes{BusySeconds: total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, StealSeconds: total.Steal}, err
}

// stealMeter measures placement.Usage.StealRatio.
type stealMeter struct {
	mutex sync.Mutex
	// latest was read at sampleTime. recent has the exponentially decaying sums of the differences between readings.
	latest, recent ProcessorTimes
	sampleTime     time.Time
}

// measureRatio takes a new reading. It returns zero for the first one, and if read fails.
func (s *stealMeter) measureRatio(read func() (ProcessorTimes, error)) float64 {
	// minSeconds is a few ticks of the kernel's counters, so that one tick on an idle machine means little.
	const minSeconds = 0.05
	s.mutex.Lock()
	defer s.mutex.Unlock()
	times, err := read()
	if err != nil {
		return 0
	}
	if !s.sampleTime.IsZero() {
		// A counter can fall when the machine moves to another host.
		decay := math.Exp(-float64(time.Since(s.sampleTime)) / float64(stealDecayTime))
		s.recent.BusySeconds = decay*s.recent.BusySeconds + max(times.BusySeconds-s.latest.BusySeconds, 0)
		s.recent.StealSeconds = decay*s.recent.StealSeconds + max(times.StealSeconds-s.latest.StealSeconds, 0)
	}
	s.latest, s.sampleTime = times, time.Now()
	return s.recent.StealSeconds / (s.recent.StealSeconds + max(s.recent.BusySeconds, minSeconds))
}
