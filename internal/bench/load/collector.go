package load

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/bench/stats"
)

// maxFailureSamples bounds the messages kept of errors, and separately of wrong answers.
const maxFailureSamples = 5

// collector turns outcomes into a Report. It is safe for concurrent use.
type collector struct {
	start        time.Time
	startCPUTime time.Duration
	recorders    recorderSet
	// affectedRecorders also get the operations on the keys that isKeyAffected selects, unless it is nil.
	affectedRecorders recorderSet
	isKeyAffected     func(key string) bool

	mutex        sync.Mutex
	failures     []string
	sampleCounts map[bool]int // Keyed by whether the failure is a wrong answer.
}

type recorderSet map[Kind]*stats.Recorder

func newRecorderSet() recorderSet {
	recorders := recorderSet{}
	for _, kind := range listKinds() {
		recorders[kind] = &stats.Recorder{}
	}
	return recorders
}

// getSeries leaves out the kinds without an operation.
func (s recorderSet) getSeries() map[Kind]stats.Series {
	seriesByKind := map[Kind]stats.Series{}
	for kind, recorder := range s {
		if series := recorder.GetSeries(); len(series) > 0 {
			seriesByKind[kind] = series
		}
	}
	return seriesByKind
}

func newCollector(start time.Time) *collector {
	return &collector{start: start, startCPUTime: readCPUTime(), recorders: newRecorderSet(), affectedRecorders: newRecorderSet(), sampleCounts: map[bool]int{}}
}

func (c *collector) getElapsed() time.Duration { return time.Since(c.start) }

// record adds an operation that ends now. It ignores the zero outcome.
func (c *collector) record(scheduled time.Duration, result outcome) {
	if result.kind == "" {
		return
	}
	ended := c.getElapsed()
	c.recorders[result.kind].Record(scheduled, ended, result.counts)
	if c.isKeyAffected != nil && result.key != "" && c.isKeyAffected(result.key) {
		c.affectedRecorders[result.kind].Record(scheduled, ended, result.counts)
	}
	if result.err == nil {
		if !result.firstByteTime.IsZero() {
			c.recorders[KindFirstByte].Record(scheduled, result.firstByteTime.Sub(c.start), stats.Counts{Completed: 1})
		}
		return
	}
	if errors.Is(result.err, errRunEnded) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isWrongAnswer := result.counts.WrongAnswers > 0; c.sampleCounts[isWrongAnswer] < maxFailureSamples {
		c.sampleCounts[isWrongAnswer]++
		c.failures = append(c.failures, "at "+scheduled.Round(time.Millisecond).String()+": "+result.err.Error())
	}
}

// buildReport must be called after the last record. The report lasts until now, so rates include the drain time.
func (c *collector) buildReport() *Report {
	elapsed := c.getElapsed()
	report := &Report{
		Start:                c.start,
		Seconds:              elapsed.Seconds(),
		MaxGeneratorCPUCores: (readCPUTime() - c.startCPUTime).Seconds() / elapsed.Seconds(),
		Failures:             c.failures,
		Series:               c.recorders.getSeries(),
		AffectedSeries:       c.affectedRecorders.getSeries(),
	}
	report.computeTotals()
	return report
}

// readCPUTime returns this process's user and system time.
func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
