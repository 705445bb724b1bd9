package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// tableLink maps (segment ID, offset) to the spaces that have a row for that location. It has a row only for a body
// that has been linked, because the header names the only space of any other.
const tableLink = table(metastore.SpaceDisk) + "l"

func makeLinkKey(segment segmentID, offset int64) []byte {
	return tableLink.makeNumericKey(uint64(segment), uint64(offset))
}

// readLinkedSpaces returns nil for a body that has never been linked.
func readLinkedSpaces(reader pebble.Reader, segment segmentID, offset int64) (spaces []SpaceID, err error) {
	_, err = metastore.GetRow(reader, makeLinkKey(segment, offset), &spaces)
	return spaces, err
}

// Link adds to target those of ids that it lacks and that source has, without reading or writing a disk. As with a hard link,
// a body's bytes are freed when every space has deleted it. onLinked is called with the batch of each new row.
//
// A link is durable with the next metadata sync, and exists only in the metadata. If that is lost, the body returns in the
// space that wrote it.
func (s *Store) Link(ctx context.Context, source, target SpaceID, ids []chunk.ID, onLinked func(*pebble.Batch, chunk.ID) error) error {
	if err := s.beginTask(); err != nil {
		return err
	}
	defer s.tasks.Done()
	// Most calls find nothing, and so need no transaction.
	lookup, lookupErr := newIndexLookup(s.config.Metadata, ids), error(nil)
	ids = slices.DeleteFunc(slices.Clone(ids), func(id chunk.ID) bool {
		_, isFound, err := lookup.getEntry(tableIndex, bodyKey{source, id})
		lookupErr = cmp.Or(lookupErr, err)
		return !isFound
	})
	if err := errors.Join(lookupErr, lookup.close()); err != nil {
		return err
	}
	for page := range slices.Chunk(ids, rowsPerTransaction) {
		err := s.catalog.update(func(t *transaction) {
			for _, link := range t.planLinks(source, target, page) {
				if t.linkRow(source, link.indexRow, link.spaces) {
					t.recordError(onLinked(t.batch, link.key.id))
				}
			}
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// plannedLink is a row of the target, and the result of listLinkedSpaces for its entry.
type plannedLink struct {
	indexRow
	spaces []SpaceID
}

// planLinks returns the links of those of ids that source has and target lacks. It precedes the transaction's first write, and reads
// each table in the order of its keys.
func (t *transaction) planLinks(source, target SpaceID, ids []chunk.ID) (links []plannedLink) {
	lookup := newIndexLookup(t.catalog.config.Metadata, ids)
	defer func() { t.recordError(lookup.close()) }()
	for _, id := range ids {
		entry, isFound, err := lookup.getEntry(tableIndex, bodyKey{source, id})
		if t.recordError(err); isFound {
			links = append(links, plannedLink{indexRow: indexRow{bodyKey{target, id}, entry}})
		}
	}
	t.absentKeys = make(map[bodyKey]bool, len(links))
	lookup.forgetPosition()
	links = slices.DeleteFunc(links, func(link plannedLink) bool {
		_, isIndexed, err := lookup.getEntry(tableIndex, link.key)
		t.recordError(err)
		t.absentKeys[link.key] = !isIndexed
		return isIndexed
	})
	byLocation := make([]*plannedLink, 0, len(links))
	for index, link := range links {
		if segment := t.catalog.getSegment(link.entry.segment); segment != nil && segment.getRow().LinkCount > 0 {
			byLocation = append(byLocation, &links[index])
		}
	}
	slices.SortFunc(byLocation, func(a, b *plannedLink) int {
		return cmp.Or(cmp.Compare(a.entry.segment, b.entry.segment), cmp.Compare(a.entry.offset, b.entry.offset))
	})
	lookup.forgetPosition()
	for _, link := range byLocation {
		isLinked, err := lookup.seekRow(makeLinkKey(link.entry.segment, link.entry.offset))
		if t.recordError(err); isLinked {
			t.recordError(codec.Unmarshal(lookup.iterator.Value(), &link.spaces))
		}
	}
	return links
}

// linkRow inserts row, whose entry is that of the same chunk in source and is linked into spaces, and reports whether it did.
func (t *transaction) linkRow(source SpaceID, row indexRow, spaces []SpaceID) bool {
	segment := t.catalog.getSegment(row.entry.segment)
	// The check of a damaged segment would miss a row that is inserted behind its cursor.
	if segment == nil || segment.getRow().End < 0 {
		return false
	}
	if _, isIndexed := t.getEntry(tableIndex, row.key); isIndexed {
		return false
	}
	if slices.Contains(spaces, row.key.space) {
		// The target has quarantined this copy.
		return false
	}
	if spaces == nil {
		spaces = []SpaceID{source}
		t.editRow(segment).LinkCount++
	}
	t.recordError(t.batch.Set(makeLinkKey(row.entry.segment, row.entry.offset), codec.Marshal(append(spaces, row.key.space)), nil))
	t.adoptBody(row, false)
	return true
}

func (t *transaction) listLinkedSpaces(entry IndexEntry) []SpaceID {
	if segment := t.catalog.getSegment(entry.segment); segment == nil || t.editRow(segment).LinkCount == 0 {
		return nil
	}
	spaces, err := readLinkedSpaces(t.batch, entry.segment, entry.offset)
	t.recordError(err)
	return spaces
}

// unlinkRow follows the removal of row, and reports whether another space still has its bytes.
func (t *transaction) unlinkRow(row indexRow) (isShared bool) {
	spaces, key := t.listLinkedSpaces(row.entry), makeLinkKey(row.entry.segment, row.entry.offset)
	if spaces == nil {
		return false
	}
	if spaces = slices.DeleteFunc(spaces, func(space SpaceID) bool { return space == row.key.space }); len(spaces) > 0 {
		t.recordError(t.batch.Set(key, codec.Marshal(spaces), nil))
		return true
	}
	t.recordError(t.batch.Delete(key, nil))
	t.editRow(t.catalog.getSegment(row.entry.segment)).LinkCount--
	return false
}
