package shard

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// historyGap is an inclusive range of sequences in which a key has no row in tableHistory.
type historyGap struct{ highest, lowest object.Sequence }

// historyGaps has the gaps that the lookups of one command have passed, disjoint and highest first. Until a compaction,
// each deleted row of a gap costs a step of the iterator, so a command must not scan a gap for each of its items.
type historyGaps map[name][]historyGap

// excludeSequence splits the gap that contains the sequence of a new row. g may be nil.
func (g historyGaps) excludeSequence(n name, sequence object.Sequence) {
	index := slices.IndexFunc(g[n], func(gap historyGap) bool { return gap.lowest <= sequence && sequence <= gap.highest })
	if index < 0 {
		return
	}
	var parts []historyGap
	gap := g[n][index]
	if sequence < gap.highest {
		parts = append(parts, historyGap{gap.highest, sequence + 1})
	}
	if sequence > gap.lowest {
		parts = append(parts, historyGap{sequence - 1, gap.lowest})
	}
	g[n] = slices.Replace(g[n], index, index+1, parts...)
}

// findAcrossGaps returns the newest row of n in tableHistory with a sequence of at most highest, or nil.
func (v *view) findAcrossGaps(n name, highest object.Sequence) (row *versionRow) {
	gaps := v.historyGaps[n]
	first := 0
	for first < len(gaps) && gaps[first].lowest > highest {
		first++
	}
	// passed replaces gaps[first:end].
	passed, end := historyGap{highest: highest}, first
	for {
		if end == len(gaps) {
			row = v.findInHistoryRange(n, highest, 0)
			break
		}
		next := gaps[end]
		if highest > next.highest {
			if row = v.findInHistoryRange(n, highest, next.highest+1); row != nil {
				break
			}
		}
		if passed.highest, end = max(passed.highest, next.highest), end+1; next.lowest == 0 {
			break
		}
		highest = next.lowest - 1
	}
	if row != nil {
		if row.Sequence == passed.highest {
			return row
		}
		passed.lowest = row.Sequence + 1
	}
	v.historyGaps[n] = slices.Replace(gaps, first, end, passed)
	return row
}

// findInHistoryRange returns the newest row of n in tableHistory with a sequence from highest down to lowest, or nil.
func (v *view) findInHistoryRange(n name, highest, lowest object.Sequence) (row *versionRow) {
	iterator := v.newRangeIterator(makeHistoryKey(v.shard, n, highest), metastore.GetPrefixEnd(makeHistoryKey(v.shard, n, lowest)))
	if iterator == nil {
		return nil
	}
	if iterator.First() && v.err == nil {
		v.tracker.RecordValue(iterator.Key(), iterator.Value())
		row = v.decodeVersion(iterator.Value())
	}
	v.check(iterator.Close())
	return row
}
