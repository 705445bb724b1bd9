package shard

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// HasOtherCounts reports whether the shard counts the usage of ranges that it does not serve.
func (s SplitState) HasOtherCounts() bool { return s.OtherCounts != [2]cluster.PositionRange{} }

// getServedRange returns all positions if Range is not set.
func (s SplitState) getServedRange() cluster.PositionRange {
	if !s.HasRange() {
		return cluster.PositionRange{Last: math.MaxUint64}
	}
	return s.Range
}

// iterateCountedRanges yields the ranges whose rows in tablePrefixUsage each write updates.
func (s SplitState) iterateCountedRanges(yield func(cluster.PositionRange) bool) {
	if yield(s.getServedRange()) && s.HasOtherCounts() && yield(s.OtherCounts[0]) {
		yield(s.OtherCounts[1])
	}
}

// setOtherCounts deletes the usage of each range that others, which may be zero, replaces.
func (t *transaction) setOtherCounts(others [2]cluster.PositionRange) {
	for _, positions := range t.state.Split.OtherCounts {
		if positions != (cluster.PositionRange{}) && !slices.Contains(others[:], positions) {
			t.deletePrefix(t.makeCountPrefix(positions))
			clear(t.counts)
		}
	}
	t.state.Split.OtherCounts = others
}

// countHalves executes an object.SplitCount. A prefix can have keys on both sides, so each side needs its own count
// to have an exact usage from the cut on.
func (t *transaction) countHalves(operation *object.Split) *object.Error {
	if state := t.state.Split; state.Phase == PhaseCut || slices.Contains(operation.Halves[:], state.getServedRange()) {
		return errStaleAttempt
	}
	t.setOtherCounts(operation.Halves)
	if id, isUncounted := t.findUncountedHalf(operation.Halves, operation.Bucket); isUncounted && t.state.Split.HasOtherCounts() {
		t.continueCount(id)
	}
	return nil
}

// findUncountedHalf finds none in a bucket without a route, whose keys have no known position.
func (v *view) findUncountedHalf(halves [2]cluster.PositionRange, bucket cluster.BucketID) (_ countID, isFound bool) {
	for _, half := range halves {
		if id := (countID{half, bucket}); v.readCountRow(id).Phase != countsEverything {
			return id, v.get(tableRoute.makeKey(v.shard, uint64(bucket)), nil)
		}
	}
	return countID{}, false
}

// ListUncountedBuckets returns the buckets whose usage shard counts, and for which halves need another object.SplitCount.
func ListUncountedBuckets(reader pebble.Reader, shard cluster.GroupID, halves [2]cluster.PositionRange) (buckets []cluster.BucketID, err error) {
	err = readConsistently(reader, shard, func(v *view) {
		for id := range v.scanCountRows(v.makeCountPrefix(v.getState().Split.getServedRange())) {
			if _, isUncounted := v.findUncountedHalf(halves, id.bucket); isUncounted {
				buckets = append(buckets, id.bucket)
			}
		}
	})
	return buckets, err
}
