package shard

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// usageBudget is the number of versions and delete markers that one CountUsage entry passes.
const usageBudget = 256

// Usage covers the current and noncurrent versions of one bucket, but not its delete markers.
type Usage struct {
	ObjectCount int64 `cbor:"1,keyasint,omitempty"`
	ObjectBytes int64 `cbor:"2,keyasint,omitempty"`
}

// Add returns the sum of u and other.
func (u Usage) Add(other Usage) Usage {
	return Usage{u.ObjectCount + other.ObjectCount, u.ObjectBytes + other.ObjectBytes}
}

// IsUsageExact reports whether the usage rows include every version. From cluster.Version2 on, it then stays true.
func (s State) IsUsageExact() bool { return s.CountedObjectCount == s.ObjectCount }

// AddUsage adds the usage rows of shard to totals, and returns the state and the size of the coded chunks at the same log index.
func AddUsage(reader pebble.Reader, shard cluster.GroupID, totals map[cluster.BucketID]Usage) (state State, codedBytes int64, err error) {
	err = readConsistently(reader, shard, func(v *view) {
		state = v.getState().State
		for _, usage := range (StripeReader{v}).GetUsage() {
			codedBytes += usage.ChunkBytes
		}
		for key, value := range v.scan(tableUsage.makeKey(shard), nil) {
			var row Usage
			if bucket := cluster.BucketID(parseNumber(key, 0)); v.decode(value, &row) {
				totals[bucket] = totals[bucket].Add(row)
			}
		}
	})
	return state, codedBytes, err
}

// makeUsagePosition orders all versions of a shard. It does not change when a version moves between tables.
func makeUsagePosition(n name, row *versionRow) string {
	return string(makeHistoryKey(0, n, row.Sequence)[tablePrefixSize:])
}

// updateUsage keeps the usage rows and the counters of the state in step with change.
func (t *transaction) updateUsage(change versionChange) {
	if change.before == nil {
		t.countVersion(change.name, change.after, 1)
	} else if change.after == nil {
		t.countVersion(change.name, change.before, -1)
	}
}

// countVersion records that row was added, if delta is 1, or removed, if it is -1.
func (t *transaction) countVersion(n name, row *versionRow, delta int64) {
	if row.IsDeleteMarker {
		return
	}
	if t.state.Version >= cluster.Version2 && (t.state.IsUsageExact() || makeUsagePosition(n, row) <= t.state.UsageCursor) {
		t.addUsage(n.bucket, Usage{delta, delta * row.Size})
	}
	t.countPrefixVersion(n, row, delta)
	t.state.ObjectCount += delta
	t.state.ObjectBytes += delta * row.Size
}

func (t *transaction) addUsage(bucket cluster.BucketID, change Usage) {
	key := tableUsage.makeKey(t.shard, uint64(bucket))
	row, isCached := t.usage[bucket]
	if !isCached {
		if len(t.usage) >= maxCachedBuckets {
			clear(t.usage)
		}
		t.get(key, &row)
	}
	row = row.Add(change)
	t.usage[bucket] = row
	t.state.CountedObjectCount += change.ObjectCount
	if row.ObjectCount == 0 {
		t.delete(key)
	} else {
		t.set(key, &row)
	}
}

// positionedVersion is a version or a delete marker with its makeUsagePosition.
type positionedVersion struct {
	position string
	name     name
	row      *versionRow
}

// listVersionsAfter returns the first usageBudget rows of tableObject and tableHistory that follow cursor.
// keyNumbers is empty, or the ID of the only bucket to read.
func (v *view) listVersionsAfter(cursor string, keyNumbers ...uint64) (candidates []positionedVersion) {
	collectCandidates := func(versions table, start string) {
		limit := len(candidates) + usageBudget
		for key, value := range v.scan(versions.makeKey(v.shard, keyNumbers...), append(versions.makeKey(v.shard), start...)) {
			n, row := parseName(key), v.decodeVersion(value)
			if row == nil || len(candidates) == limit {
				return
			}
			if position := makeUsagePosition(n, row); position > cursor {
				candidates = append(candidates, positionedVersion{position, n, row})
			}
		}
	}
	collectCandidates(tableObject, cursor[:max(len(cursor)-numberSize, 0)])
	collectCandidates(tableHistory, cursor)
	slices.SortFunc(candidates, func(a, b positionedVersion) int { return cmp.Compare(a.position, b.position) })
	return candidates[:min(len(candidates), usageBudget)]
}

// countUsage moves UsageCursor past the next usageBudget rows of tableObject and tableHistory, and counts them.
func (t *transaction) countUsage() {
	if t.state.IsUsageExact() {
		return
	}
	candidates := t.listVersionsAfter(t.state.UsageCursor)
	for _, next := range candidates {
		if t.state.UsageCursor = next.position; !next.row.IsDeleteMarker {
			t.addUsage(next.name.bucket, Usage{1, next.row.Size})
		}
	}
	if len(candidates) == 0 {
		// Every version is counted, so ObjectCount is wrong. Uncorrected, it would make the leader propose forever.
		t.state.ObjectCount = t.state.CountedObjectCount
	}
	if t.state.IsUsageExact() {
		t.state.UsageCursor = ""
	}
}

func (p *plan) planUsage() {
	if !p.state.IsUsageExact() {
		p.addCommand(&object.Command{CountUsage: &object.CountUsage{}})
		p.hasMore = true
	}
}
