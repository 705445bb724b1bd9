package chunkstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const indexValueSize = 56

// table is the prefix of one kind of row.
type table string

const (
	// tableIndex maps (space, chunk ID) to an IndexEntry.
	tableIndex = table(metastore.SpaceBodyIndex)
	// tableQuarantine maps (space, chunk ID) to the IndexEntry of a copy that failed verification.
	// tableIndex has another copy of the same body only until that has been hashed on an eligible disk.
	tableQuarantine = table(metastore.SpaceDisk) + "q"
	// tableSegment maps a segment ID to a segmentRow.
	tableSegment = table(metastore.SpaceDisk) + "s"
	// tableGarbage is the set of (segment ID, offset, end) that no row names and that is not yet punched.
	tableGarbage = table(metastore.SpaceDisk) + "g"
	// tableDraining is the set of disk IDs that take no writes.
	tableDraining = table(metastore.SpaceDisk) + "d"
	// tableUnowned is the set of disk IDs whose segments were indexed only to serve reads. Their rows prove no ownership.
	tableUnowned = table(metastore.SpaceDisk) + "u"
	// Releases before cluster version 3 use the prefix "a" in metastore.SpaceDisk.
)

// bodyKey identifies a body.
type bodyKey struct {
	space SpaceID
	id    chunk.ID
}

// makeSpacePrefix leaves capacity for a chunk ID.
func (t table) makeSpacePrefix(space SpaceID) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, len(t)+4+len(chunk.ID{})), t...), uint32(space))
}

func (t table) makeBodyKey(key bodyKey) []byte {
	return append(t.makeSpacePrefix(key.space), key.id[:]...)
}

func (t table) parseBodyKey(encoded []byte) bodyKey {
	return bodyKey{SpaceID(binary.BigEndian.Uint32(encoded[len(t):])), metastore.ParseChunkID(encoded)}
}

func (t table) makeNumericKey(fields ...uint64) []byte {
	encoded := append(make([]byte, 0, len(t)+8*len(fields)), t...)
	for _, field := range fields {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return encoded
}

func (t table) parseNumericField(encoded []byte, index int) uint64 {
	return binary.BigEndian.Uint64(encoded[len(t)+8*index:])
}

// scan calls visit for each row at or after cursor (nil is the start) until visit returns false.
// It returns the key of the first row that it did not visit, or nil at the end of the table.
func (t table) scan(reader pebble.Reader, cursor []byte, visit func(key, value []byte) (bool, error)) ([]byte, error) {
	iterator, err := metastore.NewPrefixIterator(reader, []byte(t))
	if err != nil {
		return nil, fmt.Errorf("scan table %q: %w", t, err)
	}
	isValid, shouldContinue := iterator.SeekGE(cursor), true
	for ; isValid && shouldContinue && err == nil; isValid = iterator.Next() {
		shouldContinue, err = visit(iterator.Key(), iterator.Value())
	}
	var next []byte
	if isValid {
		next = slices.Clone(iterator.Key())
	}
	return next, errors.Join(err, iterator.Close())
}

// IndexEntry is the location of a stored body. A location is never reused.
type IndexEntry struct {
	DiskID  DiskID
	Size    uint32
	Hash    chunk.Hash
	segment segmentID
	offset  int64
}

func (e IndexEntry) getEnd() int64 { return e.offset + getStoredSize(e.Size) }

// GetLocation returns the end of the name of the body's segment file and the byte range that it occupies, with its padding.
func (e IndexEntry) GetLocation() (nameSuffix string, start, end int64) {
	return segmentName{id: e.segment}.String(), e.offset, e.getEnd()
}

func (e IndexEntry) getReference(id chunk.ID) chunk.Reference {
	return chunk.Reference{ID: id, Size: e.Size, Hash: e.Hash}
}

func (e IndexEntry) encode() []byte {
	value := binary.BigEndian.AppendUint64(make([]byte, 0, indexValueSize), uint64(e.DiskID))
	value = binary.BigEndian.AppendUint64(value, uint64(e.segment))
	value = binary.BigEndian.AppendUint32(value, uint32(e.offset/blockSize))
	return append(binary.BigEndian.AppendUint32(value, e.Size), e.Hash[:]...)
}

// ParseIndexValue decodes the value of a row in metastore.SpaceBodyIndex.
func ParseIndexValue(value []byte) (IndexEntry, error) {
	if len(value) != indexValueSize {
		return IndexEntry{}, fmt.Errorf("body index value has %d bytes, expected %d", len(value), indexValueSize)
	}
	entry := IndexEntry{
		DiskID:  DiskID(binary.BigEndian.Uint64(value)),
		segment: segmentID(binary.BigEndian.Uint64(value[8:])),
		offset:  int64(binary.BigEndian.Uint32(value[16:])) * blockSize,
		Size:    binary.BigEndian.Uint32(value[20:]),
		Hash:    chunk.Hash(value[24:]),
	}
	if entry.Size > chunk.MaxStoredSize {
		return IndexEntry{}, fmt.Errorf("body index value has size %d, expected at most %d", entry.Size, chunk.MaxStoredSize)
	}
	return entry, nil
}

// HasBody reports whether the index in reader names a body.
func HasBody(reader pebble.Reader, space SpaceID, id chunk.ID) (bool, error) {
	return metastore.GetRow(reader, tableIndex.makeBodyKey(bodyKey{space, id}), nil)
}

func (t table) getEntry(reader pebble.Reader, key bodyKey) (entry IndexEntry, isFound bool, err error) {
	value, closer, err := reader.Get(t.makeBodyKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return IndexEntry{}, false, nil
	}
	if err != nil {
		return IndexEntry{}, false, fmt.Errorf("look up chunk %s of body space %s: %w", key.id, key.space, err)
	}
	defer closer.Close()
	entry, err = ParseIndexValue(value)
	return entry, err == nil, err
}

// minDenseKeyCount is the number of ascending keys from which neighbours are likely to share their blocks.
const minDenseKeyCount = 32

// indexLookup reads rows by their keys. If isRepeated, it shares one iterator among them, which is cheapest for ascending keys.
// That shows reader as of the first lookup. Unless isDense, it never steps over the tombstones between two keys.
type indexLookup struct {
	reader     pebble.Reader
	isRepeated bool
	// isDense steps from one key to the next, which costs far less than a seek in each level.
	isDense  bool
	iterator *pebble.Iterator
	// previousKey and state describe the latest dense lookup.
	previousKey []byte
	state       pebble.IterValidityState
}

// newIndexLookup returns the cheapest lookup for ids.
func newIndexLookup(reader pebble.Reader, ids []chunk.ID) *indexLookup {
	return &indexLookup{reader: reader, isRepeated: len(ids) > 1, isDense: len(ids) >= minDenseKeyCount && slices.IsSortedFunc(ids, chunk.ID.Compare)}
}

func (l *indexLookup) getEntry(table table, key bodyKey) (entry IndexEntry, isFound bool, err error) {
	if !l.isRepeated {
		return table.getEntry(l.reader, key)
	}
	if isFound, err = l.seekRow(table.makeBodyKey(key)); !isFound {
		return IndexEntry{}, false, err
	}
	entry, err = ParseIndexValue(l.iterator.Value())
	return entry, err == nil, err
}

// seekRow reports whether key has a row, and then leaves l.iterator on it.
func (l *indexLookup) seekRow(key []byte) (isFound bool, err error) {
	if l.iterator == nil {
		if l.iterator, err = l.reader.NewIter(nil); err != nil {
			return false, err
		}
	}
	if l.isDense {
		isFound = l.advanceTo(key)
	} else {
		// The comparer's prefix is the whole key.
		isFound = l.iterator.SeekPrefixGE(key)
	}
	return isFound, l.iterator.Error()
}

// advanceTo seeks only if key is not within maxStepCount rows after the previous one.
func (l *indexLookup) advanceTo(key []byte) (isFound bool) {
	const maxStepCount = 8
	// Pebble's own stepping before a seek does not apply with a limit, which keeps a lookup from passing the tombstones behind key.
	limit, isAhead := append(slices.Clip(key), 0), l.previousKey != nil && bytes.Compare(l.previousKey, key) < 0
	isBehind := func() bool { return l.state == pebble.IterValid && bytes.Compare(l.iterator.Key(), key) < 0 }
	if isAhead && l.state == pebble.IterAtLimit {
		l.state = l.iterator.NextWithLimit(limit)
	}
	for stepCount := 0; isAhead && stepCount < maxStepCount && isBehind(); stepCount++ {
		l.state = l.iterator.NextWithLimit(limit)
	}
	if !isAhead || isBehind() {
		l.state = l.iterator.SeekGEWithLimit(key, limit)
	}
	l.previousKey = key
	return l.state == pebble.IterValid && bytes.Equal(l.iterator.Key(), key)
}

// forgetPosition precedes the keys of another space or table, so that the lookup does not step towards them.
func (l *indexLookup) forgetPosition() { l.previousKey = nil }

func (l *indexLookup) close() error {
	if l.iterator == nil {
		return nil
	}
	return l.iterator.Close()
}

// indexRow is a row of tableIndex or tableQuarantine.
type indexRow struct {
	key   bodyKey
	entry IndexEntry
}

// forEachPage passes the rows whose entry matches to process, in pages of at most rowsPerTransaction.
// No iterator is open while process runs.
func (t table) forEachPage(reader pebble.Reader, isMatch func(IndexEntry) bool, process func([]indexRow) error) error {
	const maxVisitCount = 1 << 16
	var cursor []byte
	for {
		var rows []indexRow
		var err error
		visitCount := 0
		cursor, err = t.scan(reader, cursor, func(key, value []byte) (bool, error) {
			entry, err := ParseIndexValue(value)
			if err == nil && isMatch(entry) {
				rows = append(rows, indexRow{t.parseBodyKey(key), entry})
			}
			visitCount++
			return len(rows) < rowsPerTransaction && visitCount < maxVisitCount, err
		})
		if err == nil {
			err = process(rows)
		}
		if err != nil || cursor == nil {
			return err
		}
	}
}
