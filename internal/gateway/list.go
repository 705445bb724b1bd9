package gateway

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	// maxBufferedEntryCount bounds the sum of the page sizes of one listing, unless it spans very many shards.
	maxBufferedEntryCount = 16 << 10
	minPageSizeLimit      = 4
	manyShardCount        = 1000
	// listEntryBytes approximates the memory of a decoded entry, without its key.
	listEntryBytes = 256
)

// keySizeEstimate predicts the length of listed keys, since a listing reserves its memory before it has read them.
// It rises at once, and falls by an eighth with each page of shorter keys. A concurrent update may be lost.
type keySizeEstimate struct{ byteCount atomic.Int64 }

func (e *keySizeEstimate) recordPage(entries []object.ListEntry) {
	if len(entries) == 0 {
		return
	}
	keyBytes := 0
	for index := range entries {
		keyBytes += len(entries[index].Key)
	}
	e.byteCount.Store(max(int64(keyBytes/len(entries)), e.byteCount.Load()*7/8))
}

// listCursor is the position of a listing in one shard.
type listCursor struct {
	target  shardclient.Target
	entries []object.ListEntry
	// hasMore means that the shard has entries after marker.
	hasMore  bool
	marker   object.Marker
	pageSize int
	// partialCount is the number of final entries that are versions of a key which may have more. They follow marker,
	// and the next query replaces them, because two queries can see two states of that key.
	partialCount int
	// isBlocking means that the page continues with those entries.
	isBlocking bool
}

// addPage appends the result of a query that started at c.marker.
func (c *listCursor) addPage(kind object.ListKind, page *object.QueryResult) {
	c.entries = append(c.entries[:len(c.entries)-c.partialCount], page.Entries...)
	c.hasMore, c.partialCount, c.isBlocking = page.IsTruncated, 0, false
	if !page.IsTruncated {
		return
	}
	last := &page.Entries[len(page.Entries)-1]
	if kind != object.ListVersions || last.IsPrefix {
		c.marker = last.GetMarker()
		return
	}
	completeCount := slices.IndexFunc(page.Entries, func(entry object.ListEntry) bool { return entry.Key == last.Key })
	if c.partialCount = len(page.Entries) - completeCount; last.Key != c.marker.Key {
		// The next query starts at this key, because the page may have passed every earlier one by then.
		c.marker = object.Marker{Key: last.Key, VersionID: math.MaxUint64}
	}
}

// cursorHeap orders cursors, each with at least one entry, by their first key.
type cursorHeap []*listCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].entries[0].Key < h[j].entries[0].Key }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*listCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// listing merges the shards' pages into one page of a bucket.
type listing struct {
	gateway *Gateway
	bucket  *cluster.Bucket
	caller  object.Caller
	query   object.ListQuery
	memory  *admission.Reservation
	cursors cursorHeap
	entries []object.ListEntry
}

// listEntries returns a complete page or an error: it never skips a shard that does not answer.
func (g *Gateway) listEntries(ctx context.Context, bucket *cluster.Bucket, query object.ListQuery) (*object.QueryResult, error) {
	return g.listEntriesForCaller(ctx, bucket, query, object.Caller{})
}

func (g *Gateway) listEntriesForCaller(ctx context.Context, bucket *cluster.Bucket, query object.ListQuery, caller object.Caller) (page *object.QueryResult, err error) {
	// A marker is a key, so a split restarts only the page that it interrupts.
	err = g.shards.RunAcrossSplits(func(m *cluster.Map) (err error) {
		page, err = g.mergeShardPages(ctx, m, bucket, query, caller)
		return err
	})
	return page, err
}

func (g *Gateway) mergeShardPages(ctx context.Context, m *cluster.Map, bucket *cluster.Bucket, query object.ListQuery, caller object.Caller) (*object.QueryResult, error) {
	query.Limit = min(max(query.Limit, 0), object.MaxPageSize)
	l := &listing{gateway: g, bucket: bucket, caller: caller, query: query, memory: g.reads.Memory.NewReservation()}
	defer l.memory.Release()
	shards := m.ListShardsForPrefix(bucket, query.Prefix)
	// A shard's share of a page is about Poisson distributed. With this margin few shards need a second round.
	mean := float64(query.Limit+1) / float64(len(shards))
	pageSize := int(mean+3*math.Sqrt(mean)) + 2
	if mean < 1 && len(shards) >= manyShardCount {
		// Among so many shards one needs a second round in any case, and most entries of the first are discarded.
		pageSize = int(mean+2*math.Sqrt(mean)) + 1
	}
	for _, shard := range shards {
		l.cursors = append(l.cursors, &listCursor{target: shardclient.SelectRange(m, shard), hasMore: true, marker: query.After, pageSize: pageSize})
	}
	for {
		if err := l.refillCursors(ctx); err != nil {
			return nil, err
		}
		l.mergeCursors()
		g.listedKeySize.recordPage(l.entries)
		if len(l.entries) > query.Limit {
			return &object.QueryResult{Entries: l.entries[:query.Limit], IsTruncated: true}, nil
		}
		if len(l.cursors) == 0 {
			return &object.QueryResult{Entries: l.entries}, nil
		}
	}
}

// getMissingCount includes one entry beyond the page, which decides IsTruncated.
func (l *listing) getMissingCount() int { return l.query.Limit + 1 - len(l.entries) }

// getLastCandidate returns a key at or before which the page ends, if enough entries are buffered to tell.
func (l *listing) getLastCandidate() (key string, isKnown bool) {
	var keys []string
	for _, cursor := range l.cursors {
		for index := range cursor.entries {
			keys = append(keys, cursor.entries[index].Key)
		}
	}
	slices.Sort(keys)
	if keys = slices.Compact(keys); len(keys) < l.getMissingCount() {
		return "", false
	}
	return keys[l.getMissingCount()-1], true
}

// refillCursors reads, in one round, the next page of every shard that could run empty before the page is full.
func (l *listing) refillCursors(ctx context.Context) error {
	lastKey, isLastKeyKnown := l.getLastCandidate()
	pageSizeLimit := min(l.getMissingCount(), max(maxBufferedEntryCount/len(l.cursors), minPageSizeLimit))
	var cursors []*listCursor
	var queries []shardclient.ShardQuery
	bufferedCount := l.query.Limit
	for _, cursor := range l.cursors {
		bufferedCount += len(cursor.entries)
		isSufficient := isLastKeyKnown && cursor.marker.Key >= lastKey && len(cursor.entries) > 0
		if !cursor.isBlocking && (!cursor.hasMore || isSufficient || len(cursor.entries) >= pageSizeLimit) {
			continue
		}
		page := l.query
		page.After, page.Limit = cursor.marker, min(cursor.pageSize, pageSizeLimit)
		if cursor.isBlocking {
			page.Limit = min(max(page.Limit, 4*cursor.partialCount), l.getMissingCount())
		}
		cursor.pageSize = 4 * page.Limit
		bufferedCount += page.Limit
		cursors = append(cursors, cursor)
		query := &object.Query{Bucket: l.bucket.ID, BucketRevision: l.bucket.Revision, Caller: l.caller, List: &page}
		queries = append(queries, shardclient.ShardQuery{Target: cursor.target, Query: query})
	}
	if err := l.memory.Grow(ctx, bufferedCount*(listEntryBytes+int(l.gateway.listedKeySize.byteCount.Load()))); err != nil {
		return err
	}
	if err := l.gateway.shards.QueryShards(ctx, queries); err != nil {
		return err
	}
	if slices.ContainsFunc(queries, func(q shardclient.ShardQuery) bool { return q.Result.IsBucketSealed }) {
		if err := l.gateway.checkBucketExists(ctx, l.bucket); err != nil {
			return err
		}
	}
	for index, cursor := range cursors {
		page := queries[index].Result
		if page.Error != nil {
			_, err := l.gateway.checkBucketState(ctx, l.bucket, page, nil)
			return cmp.Or(err, page.Error.AsError())
		}
		cursor.addPage(l.query.Kind, page)
	}
	l.cursors = slices.DeleteFunc(l.cursors, func(cursor *listCursor) bool { return len(cursor.entries) == 0 })
	heap.Init(&l.cursors)
	return nil
}

// mergeCursors moves entries to the page until it is full, the listing ends, or a cursor needs a refill.
func (l *listing) mergeCursors() {
	// A cursor that runs empty stops the merge only after its last key, which others may hold as a common prefix.
	var drained []*listCursor
	for len(l.cursors) > 0 && l.getMissingCount() > 0 {
		cursor := l.cursors[0]
		entry := &cursor.entries[0]
		isDuplicate := entry.IsPrefix && len(l.entries) > 0 && l.entries[len(l.entries)-1].Key == entry.Key
		if !isDuplicate {
			if len(drained) > 0 {
				break
			}
			if cursor.partialCount == len(cursor.entries) {
				if cursor.isBlocking = cursor.partialCount < l.query.Limit-len(l.entries); cursor.isBlocking {
					break
				}
				// The page ends within these versions.
				cursor.partialCount, cursor.marker = 0, cursor.entries[len(cursor.entries)-1].GetMarker()
			}
			l.entries = append(l.entries, *entry)
		}
		if cursor.entries = cursor.entries[1:]; len(cursor.entries) > 0 {
			heap.Fix(&l.cursors, 0)
		} else if heap.Pop(&l.cursors); cursor.hasMore {
			drained = append(drained, cursor)
		}
	}
	l.cursors = append(l.cursors, drained...)
}
