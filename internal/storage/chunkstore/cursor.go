package chunkstore

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// BodyCursor lists the indexed bodies of one space in ID order.
type BodyCursor struct {
	*metastore.ChunkCursor
	store *Store
}

// OpenCursor returns a cursor at the first body after the given ID. reader is the metadata or a snapshot of it.
func (s *Store) OpenCursor(reader pebble.Reader, space SpaceID, after chunk.ID) *BodyCursor {
	return &BodyCursor{metastore.OpenChunkCursor(reader, tableIndex.makeSpacePrefix(space), after), s}
}

// IsCounted reports whether the current body is on a disk that is in service.
func (c *BodyCursor) IsCounted() bool {
	entry, err := ParseIndexValue(c.GetValue())
	if err != nil {
		c.Fail(err)
	}
	return err == nil && c.store.IsDiskInService(entry.DiskID)
}

// HasCountedBodies returns the results of HasCountedBody for ids. It is fastest if they are in ascending order.
func (s *Store) HasCountedBodies(space SpaceID, ids []chunk.ID) ([]bool, error) {
	lookup, hasBody := newIndexLookup(s.config.Metadata, ids), make([]bool, len(ids))
	for index, id := range ids {
		entry, isFound, err := lookup.getEntry(tableIndex, bodyKey{space, id})
		if err != nil {
			return nil, errors.Join(err, lookup.close())
		}
		hasBody[index] = isFound && s.IsDiskInService(entry.DiskID)
	}
	return hasBody, lookup.close()
}

// ListSpaces returns the spaces that have an indexed body.
func (s *Store) ListSpaces() ([]SpaceID, error) {
	ids, err := metastore.SpaceBodyIndex.ListGroups(s.config.Metadata)
	spaces := make([]SpaceID, len(ids))
	for index, id := range ids {
		spaces[index] = SpaceID(id)
	}
	return spaces, err
}

// IndexedBody is one result of ListBodies.
type IndexedBody struct {
	Space SpaceID
	ID    chunk.ID
	IndexEntry
}

// ListBodies returns at most limit bodies of any space, which follow the position after. Nil is the start.
// The returned position is that of the last body, or nil if no body follows it.
func (s *Store) ListBodies(after []byte, limit int) (bodies []IndexedBody, position []byte, err error) {
	var last bodyKey
	next, err := tableIndex.scan(s.config.Metadata, append(slices.Clip(after), 0), func(key, value []byte) (bool, error) {
		entry, err := ParseIndexValue(value)
		last = tableIndex.parseBodyKey(key)
		bodies = append(bodies, IndexedBody{last.space, last.id, entry})
		return len(bodies) < limit, err
	})
	if next != nil {
		position = tableIndex.makeBodyKey(last)
	}
	return bodies, position, err
}

// GetIndexEntry returns chunk.ErrMissing if the index in reader does not name the body. The loss hooks may call it.
func GetIndexEntry(reader pebble.Reader, space SpaceID, id chunk.ID) (IndexEntry, error) {
	entry, isFound, err := tableIndex.getEntry(reader, bodyKey{space, id})
	if err == nil && !isFound {
		err = chunk.ErrMissing
	}
	return entry, err
}

// WaitForIndexUpdate returns once the batch of every loss hook that was called earlier is committed, or when ctx ends.
func (s *Store) WaitForIndexUpdate(ctx context.Context) {
	select {
	case s.catalog.transactionLock <- struct{}{}:
		<-s.catalog.transactionLock
	case <-ctx.Done():
	}
}
