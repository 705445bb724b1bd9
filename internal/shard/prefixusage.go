package shard

import (
	"iter"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// maxConcurrentCounts bounds the CountPrefixes commands of one plan.
const maxConcurrentCounts = 4

// maxScannedUsageRows bounds the rows that one object.UsageQuery with MayScan reads.
const maxScannedUsageRows = 8192

// countPhase says which rows of a bucket tablePrefixUsage includes. Zero means none.
type countPhase uint8

const (
	// countsSomeVersions includes the versions whose makeUsagePosition is at most countRow.Cursor.
	countsSomeVersions countPhase = iota + 1
	// countsSomeUploads includes all versions, and the uploads whose makeUploadPosition is at most countRow.Cursor.
	countsSomeUploads
	countsEverything
)

// countRow is the row of a whole bucket in tablePrefixUsage.
type countRow struct {
	Phase  countPhase   `cbor:"1,keyasint,omitempty"`
	Cursor string       `cbor:"2,keyasint,omitempty"`
	Total  object.Usage `cbor:"3,keyasint,omitzero"`
}

// countID names the rows of tablePrefixUsage that count the keys of a bucket in one range.
type countID struct {
	positions cluster.PositionRange
	bucket    cluster.BucketID
}

func (v *view) makeCountPrefix(positions cluster.PositionRange) []byte {
	return tablePrefixUsage.makeKey(v.shard, positions.First, positions.Last)
}

func (v *view) makePrefixUsageKey(id countID, prefix string) []byte {
	return append(appendNumbers(v.makeCountPrefix(id.positions), uint64(id.bucket)), prefix...)
}

func (v *view) readCountRow(id countID) (row countRow) {
	v.get(v.makePrefixUsageKey(id, ""), &row)
	return row
}

// scanCountRows yields each countRow whose key starts with prefix. It takes one seek for each.
func (v *view) scanCountRows(prefix []byte) iter.Seq2[countID, countRow] {
	return func(yield func(countID, countRow) bool) {
		iterator := v.newIterator(prefix)
		defer v.closeIterators(iterator)
		for isValid := iterator != nil && iterator.First(); isValid; {
			key := iterator.Key()
			id := countID{cluster.PositionRange{First: parseNumber(key, 0), Last: parseNumber(key, 1)}, cluster.BucketID(parseNumber(key, 2))}
			if !yield(id, v.readCountRow(id)) {
				return
			}
			isValid = iterator.SeekGE(metastore.GetPrefixEnd(v.makePrefixUsageKey(id, "")))
		}
	}
}

func (t *transaction) getCountRow(id countID) countRow {
	row, isCached := t.counts[id]
	if !isCached && t.state.Version >= cluster.Version5 {
		if len(t.counts) >= maxCachedBuckets {
			clear(t.counts)
		}
		row = t.readCountRow(id)
		t.counts[id] = row
	}
	return row
}

func (t *transaction) storeCountRow(id countID, row countRow) {
	t.counts[id] = row
	t.set(t.makePrefixUsageKey(id, ""), &row)
}

func makeUploadPosition(n name, id object.UploadID) string {
	return string(tableUpload.makeNameKey(0, n, id[:]...)[tablePrefixSize:])
}

// countPrefixVersion records that row, which is no delete marker, was added if delta is 1, or removed if it is -1.
func (t *transaction) countPrefixVersion(n name, row *versionRow, delta int64) {
	for positions := range t.state.Split.iterateCountedRanges {
		id := countID{positions, n.bucket}
		count := t.getCountRow(id)
		if count.Phase > countsSomeVersions || count.Phase == countsSomeVersions && makeUsagePosition(n, row) <= count.Cursor {
			t.addPrefixUsage(id, n, &count, object.Usage{VersionCount: delta, VersionBytes: delta * row.Size})
			t.storeCountRow(id, count)
		}
	}
}

// countParts records a change of the number and the total size of an upload's parts.
func (t *transaction) countParts(n name, upload object.UploadID, partCount, partBytes int64) {
	for positions := range t.state.Split.iterateCountedRanges {
		id := countID{positions, n.bucket}
		count := t.getCountRow(id)
		if count.Phase == countsEverything || count.Phase == countsSomeUploads && makeUploadPosition(n, upload) <= count.Cursor {
			t.addPrefixUsage(id, n, &count, object.Usage{PartCount: partCount, PartBytes: partBytes})
			t.storeCountRow(id, count)
		}
	}
}

// addPrefixUsage adds change to the row of the prefix of n, and to count, which the caller stores. It ignores a key outside the range of id.
func (t *transaction) addPrefixUsage(id countID, n name, count *countRow, change object.Usage) {
	if (t.state.Split.HasForeignRows() || t.state.Split.HasOtherCounts()) && t.isOutside(id.positions, n) {
		return
	}
	count.Total = count.Total.Add(change)
	prefix := object.GetTopLevelPrefix(n.key)
	if prefix == "" {
		return
	}
	var usage object.Usage
	key := t.makePrefixUsageKey(id, prefix)
	t.get(key, &usage)
	if usage = usage.Add(change); usage == (object.Usage{}) {
		t.delete(key)
	} else {
		t.set(key, &usage)
	}
}

func (t *transaction) countPrefixes() {
	t.continueCount(countID{t.state.Split.getServedRange(), t.command.CountPrefixes.Bucket})
}

// continueCount adds a bounded number of uncounted rows.
func (t *transaction) continueCount(id countID) {
	count := t.getCountRow(id)
	if count.Phase <= countsSomeVersions {
		versions := t.listVersionsAfter(count.Cursor, uint64(id.bucket))
		for _, version := range versions {
			if count.Cursor = version.position; !version.row.IsDeleteMarker {
				t.addPrefixUsage(id, version.name, &count, object.Usage{VersionCount: 1, VersionBytes: version.row.Size})
			}
		}
		if count.Phase = countsSomeVersions; len(versions) == 0 {
			count.Phase, count.Cursor = countsSomeUploads, ""
		}
	}
	if count.Phase == countsSomeUploads && t.countUploads(id, &count) {
		count.Phase, count.Cursor = countsEverything, ""
	}
	t.storeCountRow(id, count)
}

// countUploads moves count.Cursor past whole uploads, until it has read usageBudget rows.
func (t *transaction) countUploads(id countID, count *countRow) (isFinished bool) {
	budget := usageBudget
	for key, value := range t.scan(tableUpload.makeKey(t.shard, uint64(id.bucket)), append(tableUpload.makeKey(t.shard), count.Cursor+"\x00"...)) {
		if budget <= 0 {
			return false
		}
		usage := t.sumParts(value)
		t.addPrefixUsage(id, parseName(key), count, usage)
		count.Cursor, budget = string(key[tablePrefixSize:]), budget-1-int(usage.PartCount)
	}
	return true
}

func (v *view) queryUsage(bucket cluster.BucketID, query *object.UsageQuery) *object.QueryResult {
	id := countID{v.getState().Split.getServedRange(), bucket}
	count := v.readCountRow(id)
	result := &object.UsageResult{IsPartial: count.Phase != countsEverything}
	if query.Prefix == "" {
		result.Usage = count.Total
	} else {
		v.get(v.makePrefixUsageKey(id, query.Prefix), &result.Usage)
	}
	if result.IsPartial && query.MayScan {
		if usage, isComplete := v.scanUsage(name{bucket, query.Prefix}); isComplete || usage.GetBytes() > result.Usage.GetBytes() {
			result.Usage, result.IsPartial = usage, !isComplete
		}
	}
	return &object.QueryResult{Usage: result}
}

// scanUsage sums the versions and parts of the served keys that begin with prefix. It stops after maxScannedUsageRows rows.
func (v *view) scanUsage(prefix name) (usage object.Usage, isComplete bool) {
	budget := maxScannedUsageRows
	for _, source := range [...]table{tableObject, tableHistory, tableUpload} {
		for key, value := range v.scan(source.makeNamePrefix(v.shard, prefix), nil) {
			switch budget--; {
			case budget < 0:
				return usage, false
			case v.isForeign(parseName(key)):
			case source == tableUpload:
				parts := v.sumParts(value)
				usage, budget = usage.Add(parts), budget-int(parts.PartCount)
			default:
				if row := v.decodeVersion(value); row != nil && !row.IsDeleteMarker {
					usage = usage.Add(object.Usage{VersionCount: 1, VersionBytes: row.Size})
				}
			}
		}
	}
	return usage, true
}

// sumParts returns the usage of the upload with the given value in tableUpload.
func (v *view) sumParts(value []byte) (usage object.Usage) {
	if upload := new(object.Upload); v.decode(value, upload) {
		for part := range v.scanUploadParts(upload.ID, 0) {
			usage = usage.Add(object.Usage{PartCount: 1, PartBytes: part.Size})
		}
	}
	return usage
}

// planPrefixCount continues the counts of the buckets that need one. It reads nothing once all are complete, until the map changes.
func (p *plan) planPrefixCount() {
	planner, served := p.planner, p.state.Split.getServedRange()
	// A split may change the range to one that has no counts.
	if planner.countedMapVersion != p.clusterMap.Version || planner.countedSplit != p.state.Split {
		planner.countedSplit = p.state.Split
		planner.countedMapVersion, planner.uncountedBuckets = p.clusterMap.Version, nil
		for _, bucket := range p.clusterMap.Buckets {
			if bucket.Quota.IsCounted {
				planner.uncountedBuckets = append(planner.uncountedBuckets, bucket.ID)
			}
		}
		// The cursor of a deleted bucket has the name of a key until its count ends.
		for id, count := range p.scanCountRows(p.makeCountPrefix(served)) {
			if count.Phase != countsEverything && !slices.Contains(planner.uncountedBuckets, id.bucket) {
				planner.uncountedBuckets = append(planner.uncountedBuckets, id.bucket)
			}
		}
	}
	planner.uncountedBuckets = slices.DeleteFunc(planner.uncountedBuckets, func(id cluster.BucketID) bool {
		return p.readCountRow(countID{served, id}).Phase == countsEverything
	})
	// A small bucket does not wait for a large one.
	for _, id := range planner.uncountedBuckets[:min(len(planner.uncountedBuckets), maxConcurrentCounts)] {
		p.addCommand(&object.Command{CountPrefixes: &object.CountPrefixes{Bucket: id}})
		p.hasMore = true
	}
}
