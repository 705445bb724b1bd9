package history

import "slices"

// Sample is the activity in one slot of a Range, of one node or summed over several.
type Sample struct {
	// Slot is the Unix time divided by the range's interval.
	Slot int64 `cbor:"1,keyasint,omitempty"`
	// Millis is the part of the slot that was recorded.
	Millis        int64 `cbor:"2,keyasint,omitempty"`
	Requests      int64 `cbor:"3,keyasint,omitempty"`
	ServerErrors  int64 `cbor:"4,keyasint,omitempty"`
	ReceivedBytes int64 `cbor:"5,keyasint,omitempty"`
	SentBytes     int64 `cbor:"6,keyasint,omitempty"`
	RepairedBytes int64 `cbor:"7,keyasint,omitempty"`
	// MissingBodies is a node's highest sum of its backlog and State.AbsentBodies in the slot.
	MissingBodies    int64     `cbor:"8,keyasint,omitempty"`
	CommitDurations  histogram `cbor:"9,keyasint,omitempty"`
	RequestDurations histogram `cbor:"10,keyasint,omitempty"`
}

// histogram has a count for each upper bound, then one for the higher values. Trailing zeros are omitted.
type histogram []uint64

func subtractCounters(after, before *Counters) Sample {
	return Sample{
		Requests: int64(after.Requests - before.Requests), ServerErrors: int64(after.ServerErrors - before.ServerErrors),
		ReceivedBytes: int64(after.ReceivedBytes - before.ReceivedBytes), SentBytes: int64(after.SentBytes - before.SentBytes),
		RepairedBytes: int64(after.RepairedBytes - before.RepairedBytes), MissingBodies: int64(after.MissingBodies),
		CommitDurations:  subtractHistograms(after.CommitCounts, before.CommitCounts, after.Commits-before.Commits),
		RequestDurations: subtractHistograms(after.RequestCounts, before.RequestCounts, after.TimedRequests-before.TimedRequests),
	}
}

// subtractHistograms takes cumulative counts. before is empty if the metric had no series yet.
func subtractHistograms(after, before []uint64, totalCount uint64) (difference histogram) {
	for index, lowerCount := 0, uint64(0); lowerCount < totalCount; index++ {
		count := totalCount
		if index < len(after) {
			count = after[index]
		}
		if index < len(before) {
			count -= before[index]
		}
		difference, lowerCount = append(difference, count-lowerCount), count
	}
	return difference
}

// addCounts adds all of other but Slot, Millis and MissingBodies.
func (s *Sample) addCounts(other Sample) {
	s.Requests += other.Requests
	s.ServerErrors += other.ServerErrors
	s.ReceivedBytes += other.ReceivedBytes
	s.SentBytes += other.SentBytes
	s.RepairedBytes += other.RepairedBytes
	s.CommitDurations = sumHistograms(s.CommitDurations, other.CommitDurations)
	s.RequestDurations = sumHistograms(s.RequestDurations, other.RequestDurations)
}

// sumHistograms modifies neither argument, so samples can share histograms.
func sumHistograms(a, b histogram) histogram {
	if len(a) < len(b) {
		a, b = b, a
	}
	sum := slices.Clone(a)
	for index, count := range b {
		sum[index] += count
	}
	return sum
}

// computeQuantile interpolates within a bucket. It returns nil for an empty histogram, and at most the last of bounds.
func (h histogram) computeQuantile(bounds []float64, quantile float64) *float64 {
	var rank, lowerBound float64
	for _, count := range h {
		rank += quantile * float64(count)
	}
	if rank == 0 {
		return nil
	}
	for index, count := range h[:min(len(h), len(bounds))] {
		if rank <= float64(count) {
			return new(lowerBound + (bounds[index]-lowerBound)*rank/float64(count))
		}
		rank, lowerBound = rank-float64(count), bounds[index]
	}
	return &lowerBound
}
