// Package inventory compares the bodies that a node is expected to have with those that it stores.
//
// Missing work is durable: it is the difference between a Table and the node's body index. The missing set caches
// that difference, and the reference scan recomputes it. This package neither fetches nor deletes a body.
package inventory

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Body is a body that the node is expected to have, and the object that it was uploaded for.
type Body struct {
	chunk.Reference
	// IsCiphertext means that the body is sealed.
	IsCiphertext bool
	Bucket       cluster.BucketID
	Key          string
}

// Table describes the metadata rows that list expected bodies.
type Table interface {
	// MakeKeyPrefix returns the bytes that precede the chunk ID in each row's key.
	MakeKeyPrefix() []byte
	// ParseRow decodes a row. The result does not alias value.
	ParseRow(id chunk.ID, value []byte) (Body, error)
	// FindBody reads the row of id, and reports whether there is one.
	FindBody(reader pebble.Reader, id chunk.ID) (Body, bool, error)
	// ReadOldestOpenEpoch returns the epoch below which the table gains no further row.
	ReadOldestOpenEpoch(reader pebble.Reader) (chunk.Epoch, error)
}

// Store is the storage of one node.
type Store struct {
	Metadata *metastore.Store
	Bodies   *chunkstore.Store
	// GetTable returns the table of a shard. It is GetChunkTable, except in tests.
	GetTable func(cluster.GroupID) Table
	// Maps, unless nil, names the ancestors of each shard.
	Maps cluster.MapSource
	// OnUnverified, unless nil, is called in the index update in which InheritBodies adds to an unverified set. It must not block.
	OnUnverified func(cluster.GroupID)
	// OnMissing is called after RecordMissing has added a row. It must not block.
	OnMissing func(cluster.GroupID)
}

// Inventory joins one Table with the stored bodies of one space.
type Inventory struct {
	*Store
	// Group is part of the keys of the missing set, the unverified set and the scan basis.
	Group    cluster.GroupID
	Space    chunkstore.SpaceID
	Expected Table
}

// FindMissing returns the expected body of id, and reports whether there is one that has no counted copy here.
func (i Inventory) FindMissing(id chunk.ID) (Body, bool, error) {
	body, isExpected, err := i.Expected.FindBody(i.Metadata, id)
	if err != nil || !isExpected {
		return body, false, err
	}
	hasBody, err := i.Bodies.HasCountedBody(i.Space, id)
	return body, !hasBody && err == nil, err
}

// CheckReference implements chunkstore.Config.CheckReference. It accepts a body that has no reference.
func (s *Store) CheckReference(space chunkstore.SpaceID, stored chunk.Reference) error {
	expected, isReferenced, err := s.GetTable(space.GetShard()).FindBody(s.Metadata, stored.ID)
	if err != nil || !isReferenced {
		return err
	}
	return chunkstore.CompareReferences(stored, expected.Reference)
}

// Page is a run of expected bodies in ID order.
type Page struct {
	Bodies []Body
	// Last is the ID behind which the next page starts.
	Last   chunk.ID
	IsDone bool
}

// ReadExpectedPage returns the bodies after an ID, whether or not they are stored. It ends once it has reached either limit.
func (i Inventory) ReadExpectedPage(after chunk.ID, maxBodyCount, maxBytes int) (page Page, err error) {
	rows := metastore.OpenChunkCursor(i.Metadata, i.Expected.MakeKeyPrefix(), after)
	for byteCount := 0; rows.IsValid() && len(page.Bodies) < maxBodyCount && byteCount < maxBytes; rows.Next() {
		page.Last = rows.GetID()
		body, parseErr := i.Expected.ParseRow(page.Last, rows.GetValue())
		err = errors.Join(err, parseErr)
		page.Bodies, byteCount = append(page.Bodies, body), byteCount+int(body.Size)
	}
	page.IsDone = !rows.IsValid()
	return page, errors.Join(err, rows.Close())
}

// ListStored returns a page of the indexed bodies after an ID, including those of disks that are out of service.
func (i Inventory) ListStored(after chunk.ID) ([]chunk.ID, error) {
	return readIDs(i.Bodies.OpenCursor(i.Metadata, i.Space, after).ChunkCursor, 2*PageSize)
}

// readIDs closes rows.
func readIDs(rows *metastore.ChunkCursor, maxCount int) (ids []chunk.ID, err error) {
	for ; rows.IsValid() && len(ids) < maxCount; rows.Next() {
		ids = append(ids, rows.GetID())
	}
	return ids, rows.Close()
}

// ListGroups returns the groups that have a row in the missing set or the unverified set. One may occur twice.
func (s *Store) ListGroups() ([]cluster.GroupID, error) {
	incomplete, missingErr := metastore.SpaceMissing.ListGroups(s.Metadata)
	adopting, unverifiedErr := metastore.SpaceUnverified.ListGroups(s.Metadata)
	return append(incomplete, adopting...), errors.Join(missingErr, unverifiedErr)
}

// DeleteRows deletes the missing set and the unverified set.
func (i Inventory) DeleteRows() error {
	return errors.Join(metastore.DeletePrefix(i.Metadata, metastore.SpaceMissing.MakeGroupKey(i.Group)),
		metastore.DeletePrefix(i.Metadata, metastore.SpaceUnverified.MakeGroupKey(i.Group)))
}

// ListIDs returns the ID of each of bodies.
func ListIDs(bodies []Body) []chunk.ID {
	ids := make([]chunk.ID, len(bodies))
	for index, body := range bodies {
		ids[index] = body.ID
	}
	return ids
}

// SumSizes returns the total stored size of bodies.
func SumSizes(bodies []Body) (byteCount int64) {
	for _, body := range bodies {
		byteCount += int64(body.Size)
	}
	return byteCount
}
