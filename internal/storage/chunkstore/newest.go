package chunkstore

import (
	"errors"
	"slices"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const maxNewestIDCount = 64

// newestIDs shows, without a lookup in Pebble, that the index has no row for a new body. Chunk IDs begin with
// an epoch and a timestamp, so a new one is nearly always among the greatest of its space.
//
// Invariant: the slice is sorted and not empty, and each ID that has a row is in it or below its first element.
type newestIDs []chunk.ID

func (n newestIDs) mayContain(id chunk.ID) bool {
	index, isFound := slices.BinarySearchFunc(n, id, chunk.ID.Compare)
	return isFound || index == 0
}

func (n newestIDs) add(id chunk.ID) newestIDs {
	index, isFound := slices.BinarySearchFunc(n, id, chunk.ID.Compare)
	switch {
	case isFound || index == 0:
	case len(n) < maxNewestIDCount:
		return slices.Insert(n, index, id)
	default:
		copy(n, n[1:index])
		n[index-1] = id
	}
	return n
}

// getNewestIDs starts from the last row of space at its first use. After an error the transaction is aborted.
func (t *transaction) getNewestIDs(space SpaceID) newestIDs {
	if known := t.catalog.newestIDs[space]; known != nil {
		return known
	}
	loaded := newestIDs{{}}
	iterator, err := metastore.NewPrefixIterator(t.catalog.config.Metadata, tableIndex.makeSpacePrefix(space))
	if err == nil {
		if iterator.Last() {
			loaded[0] = metastore.ParseChunkID(iterator.Key())
		}
		err = errors.Join(iterator.Error(), iterator.Close())
	}
	if t.recordError(err); err == nil {
		t.catalog.newestIDs[space] = loaded
	}
	return loaded
}

// recordID must precede the insertion of the index row of key.
func (t *transaction) recordID(key bodyKey) {
	if known := t.getNewestIDs(key.space); t.err == nil {
		t.catalog.newestIDs[key.space] = known.add(key.id)
	}
}
