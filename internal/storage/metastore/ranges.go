package metastore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxPageBytes bounds one batch of a PagedWriter.
const maxPageBytes = 1 << 20

// KeyRange is the set of keys in [Start, End).
type KeyRange struct {
	Start []byte `cbor:"1,keyasint,omitempty"`
	End   []byte `cbor:"2,keyasint,omitempty"`
}

// KeyRanges is a sorted list of disjoint ranges.
type KeyRanges []KeyRange

// Intersect returns the parts of ranges whose keys start with one of the sorted prefixes.
func (ranges KeyRanges) Intersect(prefixes ...[]byte) (parts KeyRanges) {
	for _, prefix := range prefixes {
		for _, r := range ranges {
			parts = parts.add(KeyRange{
				Start: slices.MaxFunc([][]byte{r.Start, prefix}, bytes.Compare),
				End:   slices.MinFunc([][]byte{r.End, GetPrefixEnd(prefix)}, bytes.Compare),
			})
		}
	}
	return parts
}

// OverlapsSpace reports whether ranges contains a key of one of spaces.
func (ranges KeyRanges) OverlapsSpace(spaces ...Space) bool {
	return slices.ContainsFunc(spaces, func(space Space) bool { return len(ranges.Intersect([]byte{byte(space)})) > 0 })
}

// add appends r, which follows all of ranges, unless it is empty. It merges adjacent ranges.
func (ranges KeyRanges) add(r KeyRange) KeyRanges {
	switch last := len(ranges) - 1; {
	case bytes.Compare(r.Start, r.End) >= 0:
	case last >= 0 && bytes.Equal(ranges[last].End, r.Start):
		ranges[last].End = r.End
	default:
		return append(ranges, r)
	}
	return ranges
}

// DeletePrefix deletes the rows whose keys start with prefix, without a sync.
func DeletePrefix(writer pebble.Writer, prefix []byte) error {
	return writer.DeleteRange(prefix, GetPrefixEnd(prefix), pebble.NoSync)
}

// ScanPrefix passes the rows whose keys start with prefix to visit, until that returns an error.
func ScanPrefix(reader pebble.Reader, prefix []byte, visit func(key, value []byte) error) error {
	iterator, err := NewPrefixIterator(reader, prefix)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// PagedWriter writes any number of rows in unsynced batches of bounded size.
type PagedWriter struct {
	store *Store
	batch *pebble.Batch
}

// NewPagedWriter returns a writer whose last rows are written by Commit.
func (s *Store) NewPagedWriter() *PagedWriter { return &PagedWriter{s, s.NewBatch()} }

// Set adds a row.
func (w *PagedWriter) Set(key, value []byte) error {
	if err := w.batch.Set(key, value, nil); err != nil || w.batch.Len() < maxPageBytes {
		return err
	}
	return w.Commit()
}

// Commit makes all added rows visible.
func (w *PagedWriter) Commit() error {
	batch := w.batch
	w.batch = w.store.NewBatch()
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}
