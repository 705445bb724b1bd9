package metastore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// ChunkCursor moves forward over rows whose keys are a prefix and a chunk ID.
// A failure makes it look exhausted, so the caller checks GetError before it acts on an absent row.
type ChunkCursor struct {
	iterator   *pebble.Iterator
	key        []byte
	prefixSize int
	err        error
}

// OpenChunkCursor returns a cursor at the first row after the given ID. The zero ID selects the first row.
func OpenChunkCursor(reader pebble.Reader, prefix []byte, after chunk.ID) *ChunkCursor {
	c := &ChunkCursor{key: append(make([]byte, 0, len(prefix)+len(after)), prefix...), prefixSize: len(prefix)}
	if c.iterator, c.err = NewPrefixIterator(reader, prefix); c.err == nil {
		if after == (chunk.ID{}) {
			c.iterator.First()
		} else if c.seekFromStart(after) {
			c.Next()
		}
	}
	return c
}

// IsValid reports whether the cursor is at a row.
func (c *ChunkCursor) IsValid() bool { return c.err == nil && c.iterator.Valid() }

// GetID returns the ID of the current row.
func (c *ChunkCursor) GetID() chunk.ID { return ParseChunkID(c.iterator.Key()) }

// GetValue returns the value of the current row, which is valid until the cursor moves.
func (c *ChunkCursor) GetValue() []byte { return c.iterator.Value() }

// Next advances by one row.
func (c *ChunkCursor) Next() { c.iterator.Next() }

// AdvanceTo moves to the first row at or after id and reports whether it is the row of id.
func (c *ChunkCursor) AdvanceTo(id chunk.ID) bool {
	// Callers usually ask for consecutive rows, and a step is cheaper than a seek.
	for stepCount := 0; c.IsValid(); stepCount++ {
		if order := c.GetID().Compare(id); order >= 0 {
			return order == 0
		}
		if stepCount > 0 {
			return c.seekFromStart(id)
		}
		c.Next()
	}
	return false
}

func (c *ChunkCursor) seekFromStart(id chunk.ID) bool {
	c.key = append(c.key[:c.prefixSize], id[:]...)
	return c.iterator.SeekGE(c.key) && c.GetID() == id
}

// Fail ends the cursor with an error about the current row.
func (c *ChunkCursor) Fail(err error) { c.err = errors.Join(c.err, err) }

// GetError returns the failure that has ended the cursor, or nil.
func (c *ChunkCursor) GetError() error {
	if c.err != nil {
		return c.err
	}
	return c.iterator.Error()
}

// Close releases the cursor and returns any failure.
func (c *ChunkCursor) Close() error {
	if c.iterator == nil {
		return c.err
	}
	return errors.Join(c.err, c.iterator.Close())
}

// ListGroups returns the groups that have a row in the space, in ascending order.
func (s Space) ListGroups(reader pebble.Reader) (groups []cluster.GroupID, err error) {
	iterator, err := NewPrefixIterator(reader, []byte{byte(s)})
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid(); {
		group := ParseGroup(iterator.Key())
		groups = append(groups, group)
		iterator.SeekGE(GetPrefixEnd(s.MakeGroupKey(group)))
	}
	return groups, iterator.Close()
}
