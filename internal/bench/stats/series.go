package stats

import (
	"sync"
	"time"
)

// Counts are the additive results of a set of operations.
type Counts struct {
	// Completed counts operations with a correct answer, and Bytes their body bytes.
	Completed int64 `json:"completed"`
	Bytes     int64 `json:"bytes"`
	// Errors counts operations that failed after all their attempts.
	Errors int64 `json:"errors,omitempty"`
	// WrongAnswers counts operations whose answer failed a check.
	WrongAnswers int64 `json:"wrong_answers,omitempty"`
	// Retries counts attempts after the first.
	Retries int64 `json:"retries,omitempty"`
	// SlowDowns counts attempts that were answered with status 503.
	SlowDowns int64 `json:"slow_downs,omitempty"`
	// Unsent counts scheduled operations that were still waiting for a worker when the run ended.
	Unsent int64 `json:"unsent,omitempty"`
}

// Add adds each count of other.
func (c *Counts) Add(other Counts) {
	c.Completed += other.Completed
	c.Bytes += other.Bytes
	c.Errors += other.Errors
	c.WrongAnswers += other.WrongAnswers
	c.Retries += other.Retries
	c.SlowDowns += other.SlowDowns
	c.Unsent += other.Unsent
}

// Interval describes one second. Counts are of the operations that ended in it. Latency is of the completed
// operations that were scheduled in it, so a window's percentiles include operations that outlast the window.
type Interval struct {
	Counts
	Latency Histogram `json:"latency"`
	// LongestStall is the longest time during which an operation was due and none completed.
	LongestStall time.Duration `json:"longest_stall_ns,omitempty"`
}

func (i *Interval) merge(other Interval) {
	i.Add(other.Counts)
	i.Latency.Merge(other.Latency)
	i.LongestStall = max(i.LongestStall, other.LongestStall)
}

// Series is indexed by the seconds since the start of a run.
type Series []Interval

// Merge adds other, whose run started offsetSeconds later.
func (s *Series) Merge(other Series, offsetSeconds int) {
	for second, interval := range other {
		s.getInterval(second + offsetSeconds).merge(interval)
	}
}

func (s *Series) getInterval(second int) *Interval {
	for len(*s) <= second {
		*s = append(*s, Interval{})
	}
	return &(*s)[second]
}

// Summary describes a window of a Series.
type Summary struct {
	Counts
	PerSecond      float64 `json:"per_second"`
	MiBPerSecond   float64 `json:"mib_per_second"`
	P50Ms          float64 `json:"p50_ms"`
	P90Ms          float64 `json:"p90_ms"`
	P99Ms          float64 `json:"p99_ms"`
	P999Ms         float64 `json:"p999_ms"`
	MaxMs          float64 `json:"max_ms"`
	LongestStallMs float64 `json:"longest_stall_ms"`
}

// Summarize describes the seconds from startSecond up to, but excluding, endSecond.
func (s Series) Summarize(startSecond, endSecond int) Summary {
	var total Interval
	for second := max(startSecond, 0); second < min(endSecond, len(s)); second++ {
		total.merge(s[second])
	}
	seconds := float64(max(endSecond-startSecond, 1))
	return Summary{
		Counts:         total.Counts,
		PerSecond:      float64(total.Completed) / seconds,
		MiBPerSecond:   float64(total.Bytes) / seconds / (1 << 20),
		P50Ms:          ToMilliseconds(total.Latency.ComputePercentile(50)),
		P90Ms:          ToMilliseconds(total.Latency.ComputePercentile(90)),
		P99Ms:          ToMilliseconds(total.Latency.ComputePercentile(99)),
		P999Ms:         ToMilliseconds(total.Latency.ComputePercentile(99.9)),
		MaxMs:          ToMilliseconds(total.Latency.Max),
		LongestStallMs: ToMilliseconds(total.LongestStall),
	}
}

// Recorder builds the Series of one kind of operation. It is safe for concurrent use.
type Recorder struct {
	mutex          sync.Mutex
	series         Series
	lastCompletion time.Duration
	// failingSince is the start of the stall that failed operations have begun, if isFailing.
	failingSince time.Duration
	isFailing    bool
}

// Record adds one operation. Both times are offsets from the start of the run.
func (r *Recorder) Record(scheduled, ended time.Duration, counts Counts) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stallStart := max(scheduled, r.lastCompletion)
	if r.isFailing {
		stallStart = min(stallStart, r.failingSince)
	}
	r.series.getInterval(int(ended / time.Second)).merge(Interval{Counts: counts, LongestStall: ended - stallStart})
	r.isFailing, r.failingSince = counts.Completed == 0, stallStart
	if counts.Completed > 0 {
		r.lastCompletion = max(r.lastCompletion, ended)
		r.series.getInterval(int(scheduled / time.Second)).Latency.Record(ended - scheduled)
	}
}

// GetSeries returns the series. Record must not be called afterwards.
func (r *Recorder) GetSeries() Series {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.series
}
