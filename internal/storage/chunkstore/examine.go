package chunkstore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

// A copy that may be intact is freed only in favor of one that has just been hashed, on a disk that isEligible.

// copyState is the result of examining a body during recovery.
type copyState uint8

const (
	copyUnexamined copyState = iota
	copyGood
	// copyUnhashed is complete, and the only copy that could be indexed.
	copyUnhashed
	// copyRedundant is no better than the indexed copy.
	copyRedundant
	// copyIncomplete is punched, or was never written in full.
	copyIncomplete
	// copyCorrupt is complete but wrong.
	copyCorrupt
	copyUnreadable
)

// foundCopy is a copy that a header or a footer lists.
type foundCopy struct {
	indexRow
	state copyState
	// indexed is the entry that the index had for the body when state was determined, or zero.
	indexed IndexEntry
}

// indexEntries examines entries and commits their rows together with updateRow.
func (v *volume) indexEntries(
	segment *segment, file *deviceFile, entries []blockEntry, isFromFooter, isWritable bool, updateRow func(*segmentRow),
) error {
	copies, copyCounts := make([]foundCopy, len(entries)), make(map[bodyKey]int, len(entries))
	for index, entry := range entries {
		copies[index].indexRow = segment.makeIndexRow(entry)
		copyCounts[entry.getKey()]++
	}
	for isCommitted := false; !isCommitted; {
		for index := range copies {
			found := &copies[index]
			if found.state != copyUnexamined {
				continue
			}
			err := v.examineCopy(file, found, isFromFooter, copyCounts[found.key] > 1)
			if err == nil && found.state == copyIncomplete && !isFromFooter && isWritable {
				err = eraseTornCopy(file, found.entry)
			}
			if err != nil {
				return err
			}
		}
		err := v.catalog.update(func(t *transaction) {
			if isCommitted = t.confirmExaminations(copies); !isCommitted {
				return
			}
			updateRow(t.editRow(segment))
			for _, found := range copies {
				t.indexFoundCopy(found, isFromFooter)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// confirmExaminations resets the state of those of copies whose index row has changed since their examination,
// as when another disk is indexed concurrently. It reports whether there is none.
func (t *transaction) confirmExaminations(copies []foundCopy) (areCurrent bool) {
	areCurrent = true
	for index, found := range copies {
		if indexed, _ := t.getEntry(tableIndex, found.key); indexed != found.indexed && found.state != copyIncomplete {
			copies[index].state, areCurrent = copyUnexamined, false
		}
	}
	return areCurrent
}

func (t *transaction) indexFoundCopy(found foundCopy, isFromFooter bool) {
	switch found.state {
	case copyGood, copyUnhashed:
		t.adoptBody(found.indexRow, found.state == copyGood)
		if hook := t.catalog.config.OnBodyAdopted; isFromFooter && hook != nil {
			hook(t.batch, found.key.space, found.key.id)
		}
	case copyCorrupt, copyUnreadable:
		t.quarantine(found.indexRow, found.state == copyCorrupt)
	default:
		t.addGarbage(found.entry)
	}
}

// examineCopy sets the state of found. It leaves a body unhashed if a footer lists it, it has no hole, and neither the index
// nor its segment has another copy. Config.OnBodyAdopted takes over then, because hashing every sealed segment would delay the start by days.
func (v *volume) examineCopy(file *deviceFile, found *foundCopy, isFromFooter, isRepeated bool) error {
	hole, err := file.findHole(found.entry.offset)
	if err != nil {
		return err
	}
	// A hole is not proof of deletion: some file systems and copy tools store zeros as holes.
	hasHole := hole < found.entry.getEnd()
	if found.state = copyUnhashed; hasHole || !isFromFooter {
		if found.state, err = v.hashCopy(file, found.indexRow, isFromFooter, hasHole); err != nil || found.state == copyIncomplete {
			return err
		}
	}
	indexed, isIndexed, err := tableIndex.getEntry(v.config.Metadata, found.key)
	switch found.indexed = indexed; {
	case err != nil:
	case isIndexed && v.prefersIndexedCopy(*found):
		found.state = copyRedundant
	case found.state == copyUnhashed && (isIndexed || isRepeated):
		found.state, err = v.hashCopy(file, found.indexRow, isFromFooter, hasHole)
	}
	return errors.Join(err, v.lifetime.Err())
}

// prefersIndexedCopy reports whether the indexed copy is intact and on an eligible disk.
func (v *volume) prefersIndexedCopy(found foundCopy) bool {
	// A record that the index lacks may be an acknowledged Put that has replaced other content.
	isReplacement := v.isEligible.Load() && found.indexed.Hash != found.entry.Hash
	return !isReplacement && v.catalog.isDiskEligible(found.indexed.DiskID) && v.catalog.isIntactCopy(tableIndex, indexRow{found.key, found.indexed})
}

func (v *volume) hashCopy(file *deviceFile, row indexRow, isFromFooter, hasHole bool) (copyState, error) {
	body, err := readAndHash(v.lifetime, classMaintenance, file, row)
	body.Release()
	switch {
	case err == nil:
		return copyGood, nil
	case isMediaError(err):
		return copyUnreadable, nil
	case !errors.Is(err, chunk.ErrCorrupt) && !isFileDamage(err):
		return copyUnexamined, err
	case hasHole, !isFromFooter && v.hasZeroBlock(file, row.entry):
		return copyIncomplete, nil
	}
	return copyCorrupt, nil
}

// eraseTornCopy makes sure that a copy has a hole before a footer lists it. If its garbage row were lost with the
// metadata, examineCopy would otherwise take it for a good one.
func eraseTornCopy(file *deviceFile, entry IndexEntry) error {
	if hole, err := file.findHole(entry.offset); err != nil || hole < entry.getEnd() {
		return err
	}
	if err := file.punchHole(entry.offset, entry.getEnd()-entry.offset); err != nil {
		return err
	}
	return file.sync()
}

// hasZeroBlock reports whether a body may have been written in part over the zeros of writer.getPrefillEnd.
func (v *volume) hasZeroBlock(file *deviceFile, entry IndexEntry) bool {
	body, err := readWithRetry(v.lifetime, classMaintenance, file, entry.offset, int(entry.Size))
	if err != nil {
		return false
	}
	defer body.Release()
	for block := range slices.Chunk(body.AlignedBytes(), blockSize) {
		if bytes.Equal(block, getZeros()[:blockSize]) {
			return true
		}
	}
	return false
}
