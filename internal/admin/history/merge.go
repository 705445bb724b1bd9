package history

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// Document is the history of a cluster.
type Document struct {
	UnixMilli      int64 `json:"unix_milli"`
	IntervalMillis int64 `json:"interval_millis"`
	// Points is ordered by time, and omits the slots that no node recorded.
	Points []Point `json:"points"`
	// Events is ordered newest first.
	Events []Event `json:"events"`
}

// Point describes one slot. Rates are per second, and latency quantiles are in seconds.
type Point struct {
	// UnixMilli is the end of the slot, or the present for the current slot.
	UnixMilli int64 `json:"time"`
	// NodeCount is the number of nodes that recorded the slot.
	NodeCount     int      `json:"nodeCount"`
	Requests      float64  `json:"requests"`
	ServerErrors  float64  `json:"errors"`
	ReceivedBytes float64  `json:"received"`
	SentBytes     float64  `json:"sent"`
	RepairedBytes float64  `json:"repairBytes"`
	MissingBodies int64    `json:"missing"`
	CommitP50     *float64 `json:"p50,omitempty"`
	CommitP99     *float64 `json:"p99,omitempty"`
	RequestP50    *float64 `json:"requestP50,omitempty"`
	RequestP99    *float64 `json:"requestP99,omitempty"`
}

// Merger sums reports as they arrive, in memory that does not depend on their number. It is safe for concurrent use.
type Merger struct {
	mutex                       sync.Mutex
	resolution                  resolution
	unixMilli, firstSlot        int64
	sums                        []Sample
	nodeCounts                  []int
	commitBounds, requestBounds []float64
	events                      []Event
}

// NewMerger returns a merger for the valid period that ends at now.
func NewMerger(now time.Time, period Range) *Merger {
	resolution := resolutions[period]
	return &Merger{
		resolution: resolution, unixMilli: now.UnixMilli(), firstSlot: resolution.getSlot(now.UnixMilli()) - resolution.slotCount,
		sums: make([]Sample, resolution.slotCount+1), nodeCounts: make([]int, resolution.slotCount+1), events: []Event{},
	}
}

// AddReport shifts the times of report by the difference between its clock and receivedTime.
func (m *Merger) AddReport(report *Report, receivedTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	offsetMillis := receivedTime.UnixMilli() - report.UnixMilli
	slotOffset := int64(math.Round(float64(offsetMillis) / float64(m.resolution.interval.Milliseconds())))
	for _, sample := range report.Samples {
		if index := sample.Slot + slotOffset - m.firstSlot; index >= 0 && index < int64(len(m.sums)) && sample.Millis > 0 {
			sum := &m.sums[index]
			sum.addCounts(sample)
			sum.Millis, sum.MissingBodies = max(sum.Millis, sample.Millis), sum.MissingBodies+sample.MissingBodies
			m.nodeCounts[index]++
		}
	}
	if len(report.CommitBounds) > 0 {
		m.commitBounds = report.CommitBounds
	}
	if len(report.RequestBounds) > 0 {
		m.requestBounds = report.RequestBounds
	}
	// An offset below one tick is mostly the delay of the response, and would make the times differ at each refresh.
	eventOffsetMillis := offsetMillis / TickInterval.Milliseconds() * TickInterval.Milliseconds()
	// unmatched has the indexes of the events of earlier reports, each of which stands for at most one of this report.
	var unmatched []int
	for index := range m.events {
		unmatched = append(unmatched, index)
	}
	for _, event := range slices.Backward(report.Events) {
		event.UnixMilli += eventOffsetMillis
		position := slices.IndexFunc(unmatched, func(index int) bool { return event.isSameChange(m.events[index]) })
		if position < 0 {
			m.events = append(m.events, event)
			continue
		}
		if known := &m.events[unmatched[position]]; event.UnixMilli < known.UnixMilli {
			*known = event
		}
		unmatched = slices.Delete(unmatched, position, position+1)
	}
	slices.SortStableFunc(m.events, func(a, b Event) int { return cmp.Compare(b.UnixMilli, a.UnixMilli) })
	m.events = m.events[:min(len(m.events), maxEventCount)]
}

// BuildDocument is called after the last AddReport.
func (m *Merger) BuildDocument() *Document {
	intervalMillis := m.resolution.interval.Milliseconds()
	document := &Document{UnixMilli: m.unixMilli, IntervalMillis: intervalMillis, Points: []Point{}, Events: m.events}
	for index, sum := range m.sums {
		if m.nodeCounts[index] == 0 {
			continue
		}
		computeRate := func(count int64) float64 { return 1000 * float64(count) / float64(sum.Millis) }
		document.Points = append(document.Points, Point{
			UnixMilli: min((m.firstSlot+int64(index)+1)*intervalMillis, m.unixMilli), NodeCount: m.nodeCounts[index],
			Requests: computeRate(sum.Requests), ServerErrors: computeRate(sum.ServerErrors), ReceivedBytes: computeRate(sum.ReceivedBytes),
			SentBytes: computeRate(sum.SentBytes), RepairedBytes: computeRate(sum.RepairedBytes), MissingBodies: sum.MissingBodies,
			CommitP50: sum.CommitDurations.computeQuantile(m.commitBounds, 0.5), CommitP99: sum.CommitDurations.computeQuantile(m.commitBounds, 0.99),
			RequestP50: sum.RequestDurations.computeQuantile(m.requestBounds, 0.5), RequestP99: sum.RequestDurations.computeQuantile(m.requestBounds, 0.99),
		})
	}
	return document
}
