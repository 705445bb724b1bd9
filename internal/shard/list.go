package shard

import (
	"bytes"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// maxOmittedRowCount bounds the private objects that one page skips.
const maxOmittedRowCount = 10000

var errTooManyPrivateObjects = object.ErrAccessDenied.WithMessage(
	"The listing would skip more than %d consecutive private objects of one shard. Sign the request, or narrow its prefix.", maxOmittedRowCount)

// listing merges the tables that a ListQuery reads. Each row that it visits yields an entry, except for at most
// one at the marker and maxOmittedRowCount private ones, so the work of a page is proportional to its length.
type listing struct {
	*view
	bucket  cluster.BucketID
	query   *object.ListQuery
	sources []listSource
	// markerSequence, unless zero, is the sequence of the version that the query's marker names.
	markerSequence object.Sequence
}

type listSource struct {
	table    table
	iterator *pebble.Iterator
}

func (v *view) queryList(bucket cluster.BucketID, query *object.ListQuery) *object.QueryResult {
	l := listing{view: v, bucket: bucket, query: query}
	var tables []table
	switch query.Kind {
	case object.ListObjects:
		tables = []table{tableObject}
	case object.ListVersions:
		tables = []table{tableObject, tableHistory}
		l.markerSequence = l.findMarkerSequence()
	case object.ListUploads:
		tables = []table{tableUpload}
	default:
		return &object.QueryResult{Error: object.ErrInvalidArgument.WithMessage("List kind %d is unknown.", query.Kind)}
	}
	for _, source := range tables {
		if iterator := v.newIterator(source.makeNamePrefix(v.shard, name{bucket, query.Prefix})); iterator != nil {
			iterator.SeekGE(l.makeStartKey(source))
			l.sources = append(l.sources, listSource{source, iterator})
		}
	}
	result := l.readPage()
	for _, source := range l.sources {
		v.check(source.iterator.Close())
	}
	return result
}

func (l *listing) findMarkerSequence() object.Sequence {
	marker := l.query.After
	if marker.VersionID != object.NullVersionID {
		return object.Sequence(marker.VersionID)
	}
	n := name{l.bucket, marker.Key}
	if row := l.findByID(n, object.NullVersionID); row != nil {
		return row.Sequence
	}
	// A deleted null version has no row in tableNull if it was the oldest, and zero skips the rest of its key.
	var sequence object.Sequence
	l.get(tableNull.makeNameKey(l.shard, n), &sequence)
	return sequence
}

// makeStartKey returns the lowest key in source that can follow the query's marker.
func (l *listing) makeStartKey(source table) []byte {
	marker := l.query.After
	n := name{l.bucket, marker.Key}
	if prefix, isFound := l.cutCommonPrefix(marker.Key); isFound {
		return l.makeKeyAfterPrefix(source, prefix)
	}
	switch {
	case source == tableUpload && marker.UploadID != (object.UploadID{}):
		return append(source.makeNameKey(l.shard, n, marker.UploadID[:]...), 0)
	case source == tableHistory && l.markerSequence != 0:
		return makeHistoryKey(l.shard, n, l.markerSequence-1)
	case source == tableObject && l.markerSequence != 0:
		// An older version is current if the marker's version has been deleted since the previous page.
		return source.makeNameKey(l.shard, n)
	}
	return metastore.GetPrefixEnd(source.makeNameKey(l.shard, n))
}

func (l *listing) makeKeyAfterPrefix(source table, prefix string) []byte {
	return metastore.GetPrefixEnd(source.makeNamePrefix(l.shard, name{l.bucket, prefix}))
}

// cutCommonPrefix returns the common prefix that stands for key in the listing, if there is one.
func (l *listing) cutCommonPrefix(key string) (prefix string, isFound bool) {
	rest, hasPrefix := strings.CutPrefix(key, l.query.Prefix)
	if !hasPrefix || l.query.Delimiter == "" {
		return "", false
	}
	_, after, isFound := strings.Cut(rest, l.query.Delimiter)
	return key[:len(key)-len(after)], isFound
}

// findLowestIterator returns the iterator that is at the next row, or nil at the end.
// A key's row in tableObject has no suffix, so it precedes the key's rows in tableHistory.
func (l *listing) findLowestIterator() (lowest *pebble.Iterator) {
	for _, source := range l.sources {
		if iterator := source.iterator; !iterator.Valid() {
			l.check(iterator.Error())
		} else if lowest == nil || bytes.Compare(iterator.Key()[tablePrefixSize:], lowest.Key()[tablePrefixSize:]) < 0 {
			lowest = iterator
		}
	}
	return lowest
}

func (l *listing) isOmitted(iterator *pebble.Iterator) bool {
	if !l.query.OmitsPrivate {
		return false
	}
	if l.query.Kind == object.ListUploads {
		var upload uploadRow
		return l.decode(iterator.Value(), &upload) && upload.Attributes.IsPrivate
	}
	row := l.decodeVersion(iterator.Value())
	return row != nil && row.Attributes.IsPrivate
}

func (l *listing) readPage() *object.QueryResult {
	result := &object.QueryResult{}
	limit := min(max(l.query.Limit, 1), object.MaxPageSize)
	omittedCount := 0
	for iterator := l.findLowestIterator(); iterator != nil && l.err == nil; iterator = l.findLowestIterator() {
		if l.ownership.served != (cluster.PositionRange{}) && l.isForeign(parseName(iterator.Key())) {
			iterator.Next()
			continue
		}
		if l.isOmitted(iterator) {
			if omittedCount++; omittedCount <= maxOmittedRowCount {
				iterator.Next()
				continue
			}
			// A marker after the omitted rows would name a private object.
			if len(result.Entries) == 0 {
				return &object.QueryResult{Error: errTooManyPrivateObjects}
			}
			result.IsTruncated = true
			break
		}
		if result.IsTruncated = len(result.Entries) == limit; result.IsTruncated {
			break
		}
		key := parseName(iterator.Key()).key
		if prefix, isFound := l.cutCommonPrefix(key); isFound {
			result.Entries = append(result.Entries, object.ListEntry{Key: prefix, IsPrefix: true})
			for _, source := range l.sources {
				source.iterator.SeekGE(l.makeKeyAfterPrefix(source.table, prefix))
			}
			continue
		}
		entry := object.ListEntry{Key: key}
		if l.query.Kind == object.ListUploads {
			entry.Upload = new(object.Upload)
			l.decode(iterator.Value(), entry.Upload)
		} else {
			l.decode(iterator.Value(), &entry.Version)
		}
		if l.markerSequence == 0 || key != l.query.After.Key || entry.Version.Sequence < l.markerSequence {
			result.Entries = append(result.Entries, entry)
		}
		iterator.Next()
	}
	return result
}
