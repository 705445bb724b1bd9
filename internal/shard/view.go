package shard

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

// view reads the rows of one shard. A row that cannot be read or decoded looks absent and sets err,
// so the owner of the view must discard whatever it has derived unless err is nil at the end.
type view struct {
	reader pebble.Reader
	shard  cluster.GroupID
	// frozen, if not nil, serves every read from the state at its creation. Unlike a Pebble snapshot,
	// an iterator keeps its rows when the installation of a Raft snapshot excises them.
	frozen *pebble.Iterator
	// tracker, if not nil, receives the rows that are read, so that the digest need not read them again.
	tracker *rowdigest.Tracker
	// ownership is set by loadOwnership.
	ownership keyOwnership
	// historyGaps is nil except during a command that may look one key up many times.
	historyGaps historyGaps
	err         error
}

// readConsistently calls read with a view that concurrent writes do not change.
func readConsistently(reader pebble.Reader, shard cluster.GroupID, read func(*view)) error {
	frozen, err := metastore.NewPrefixIterator(reader, metastore.SpaceState.MakeGroupKey(shard))
	v := &view{shard: shard, frozen: frozen}
	if v.check(err) {
		read(v)
		v.check(frozen.Close())
	}
	return v.err
}

// check records the first error and reports whether err is nil.
func (v *view) check(err error) bool {
	if err != nil && v.err == nil {
		v.err = fmt.Errorf("shard %s: %w", v.shard, err)
	}
	return err == nil
}

// get decodes the value of key into row, unless row is nil, and reports whether the key exists.
func (v *view) get(key []byte, row any) bool {
	return v.read(key, func(value []byte) {
		if row != nil {
			v.decode(value, row)
		}
	})
}

// read reports whether key exists and, if so, calls parse with its value, which is valid during the call.
func (v *view) read(key []byte, parse func(value []byte)) bool {
	if v.frozen != nil {
		if !v.frozen.SeekPrefixGE(key) {
			v.check(v.frozen.Error())
			return false
		}
		parse(v.frozen.Value())
		return v.err == nil
	}
	value, closer, err := v.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		v.tracker.RecordAbsence(key)
		return false
	} else if err != nil {
		return v.check(fmt.Errorf("read key %x: %w", key, err))
	}
	v.tracker.RecordValue(key, value)
	parse(value)
	return v.check(closer.Close()) && v.err == nil
}

func (v *view) decode(value []byte, row any) bool { return v.check(codec.Unmarshal(value, row)) }

// newIterator returns an unpositioned iterator over the keys that start with prefix, or nil after an error.
func (v *view) newIterator(prefix []byte) *pebble.Iterator {
	return v.newRangeIterator(prefix, metastore.GetPrefixEnd(prefix))
}

// newRangeIterator is newIterator for the keys from start up to and excluding end.
func (v *view) newRangeIterator(start, end []byte) *pebble.Iterator {
	options := &pebble.IterOptions{LowerBound: start, UpperBound: end}
	var iterator *pebble.Iterator
	var err error
	if v.frozen != nil {
		iterator, err = v.frozen.Clone(pebble.CloneOptions{IterOptions: options})
	} else {
		iterator, err = v.reader.NewIter(options)
	}
	v.check(err)
	return iterator
}

// scan yields the rows whose keys start with prefix and are not below start, which may be nil.
// A key and its value are valid until the next row. Writes made during the scan are not visible to it.
func (v *view) scan(prefix, start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator := v.newIterator(prefix)
		if iterator == nil {
			return
		}
		for isValid := iterator.SeekGE(start); isValid && v.err == nil; isValid = iterator.Next() {
			v.tracker.RecordValue(iterator.Key(), iterator.Value())
			if !yield(iterator.Key(), iterator.Value()) {
				break
			}
		}
		v.check(iterator.Close())
	}
}

// getFirst is like get for the first row that scan yields.
func (v *view) getFirst(prefix, start []byte, row any) bool {
	for _, value := range v.scan(prefix, start) {
		return row == nil || v.decode(value, row)
	}
	return false
}
