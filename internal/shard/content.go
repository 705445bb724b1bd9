package shard

import (
	"iter"
	"slices"

	"github.com/kavrel/kavrel/internal/model/object"
)

// manifestPageSize is the number of parts in each page of a manifest but the last.
const manifestPageSize = 64

// manifestPart is one part of a multipart version. Its chunks are the extent rows of Attempt.
type manifestPart struct {
	Attempt  object.AttemptID `cbor:"1,keyasint,omitempty"`
	Size     int64            `cbor:"2,keyasint,omitempty"`
	Checksum object.Checksum  `cbor:"3,keyasint,omitempty"`
	// AttemptOffset is where the part starts in Attempt. Only the parts of one Put share an attempt.
	AttemptOffset int64 `cbor:"190,keyasint,omitempty"`
}

// manifestPage is one row of tableManifest. Its key is valid until the scan continues.
type manifestPage struct {
	key         []byte
	startOffset int64
	// firstNumber is the part number of parts[0].
	firstNumber int
	parts       []manifestPart
}

func sumPartSizes(parts []manifestPart) (size int64) {
	for index := range parts {
		size += parts[index].Size
	}
	return size
}

// storeManifest writes the manifest of parts and returns its pin.
func (t *transaction) storeManifest(parts []manifestPart) object.Pin {
	id := t.allocateSequence()
	var endOffset, pageIndex uint64
	for page := range slices.Chunk(parts, manifestPageSize) {
		endOffset += uint64(sumPartSizes(page))
		t.set(tableManifest.makeKey(t.shard, id, endOffset, pageIndex), page)
		pageIndex++
	}
	return t.storePin(object.Pin{ContentID: id, IsMultipart: true})
}

// storePin binds pin to the command's request and records it.
func (t *transaction) storePin(pin object.Pin) object.Pin {
	pin.RequestID = t.command.RequestID
	t.set(tablePin.makeKey(t.shard, pin.ContentID), pin)
	return pin
}

// isPinValid reports whether pin still names the content that it was issued for.
func (v *view) isPinValid(pin object.Pin) bool {
	var stored object.Pin
	return v.get(tablePin.makeKey(v.shard, pin.ContentID), &stored) && stored == pin
}

// scanManifest yields the pages of a manifest whose end offset is at least minEndOffset.
func (v *view) scanManifest(id uint64, minEndOffset int64) iter.Seq[manifestPage] {
	return func(yield func(manifestPage) bool) {
		start := tableManifest.makeKey(v.shard, id, uint64(minEndOffset))
		for key, value := range v.scan(tableManifest.makeKey(v.shard, id), start) {
			page := manifestPage{key: key, firstNumber: int(parseNumber(key, 2))*manifestPageSize + 1}
			if !v.decode(value, &page.parts) {
				return
			}
			page.startOffset = int64(parseNumber(key, 1)) - sumPartSizes(page.parts)
			if !yield(page) {
				return
			}
		}
	}
}

// locatedPart is a part of a multipart version with its number and its offset in the object.
type locatedPart struct {
	manifestPart
	number int
	offset int64
}

// scanPartsByOffset yields the parts of a manifest, starting with the page that scanManifest selects.
func (v *view) scanPartsByOffset(id uint64, minEndOffset int64) iter.Seq[locatedPart] {
	return func(yield func(locatedPart) bool) {
		for page := range v.scanManifest(id, minEndOffset) {
			offset := page.startOffset
			for index, part := range page.parts {
				if !yield(locatedPart{part, page.firstNumber + index, offset}) {
					return
				}
				offset += part.Size
			}
		}
	}
}

// scanPartsByNumber yields the parts of a manifest whose number is above afterNumber.
func (v *view) scanPartsByNumber(id uint64, afterNumber int) iter.Seq[locatedPart] {
	return func(yield func(locatedPart) bool) {
		var endOffset int64
		for key := range v.scan(tableManifest.makeKey(v.shard, id), nil) {
			if endOffset = int64(parseNumber(key, 1)); int(parseNumber(key, 2)) >= afterNumber/manifestPageSize {
				break
			}
		}
		for part := range v.scanPartsByOffset(id, endOffset) {
			if part.number > afterNumber && !yield(part) {
				return
			}
		}
	}
}

// scanExtents yields the extents of an attempt that end after offset. Offsets are relative to the attempt.
func (v *view) scanExtents(id object.AttemptID, offset int64) iter.Seq[object.Extent] {
	return func(yield func(object.Extent) bool) {
		start := tableExtent.makeKey(v.shard, uint64(id), uint64(offset)+1)
		for key, value := range v.scan(tableExtent.makeKey(v.shard, uint64(id)), start) {
			var extent object.Extent
			if !v.decode(value, &extent.Reference) {
				return
			}
			extent.Offset = int64(parseNumber(key, 1)) - int64(extent.Reference.GetContentSize())
			if !yield(extent) {
				return
			}
		}
	}
}

// extentPage gathers the consecutive extents that cover the bytes from nextOffset to endOffset.
type extentPage struct {
	extents    []object.Extent
	nextOffset int64
	endOffset  int64
}

// add offers the next extent of the object and reports whether the page takes more.
// It stops at a gap, which a collection in progress leaves.
func (p *extentPage) add(extent object.Extent) bool {
	if extent.GetEnd() <= p.nextOffset {
		return true
	}
	if extent.Offset > p.nextOffset {
		return false
	}
	p.extents = append(p.extents, extent)
	p.nextOffset = extent.GetEnd()
	return p.nextOffset < p.endOffset && len(p.extents) < object.MaxExtentsPerResult
}

// addAttempt offers the extents of the attempt that starts at baseOffset, and reports whether the page takes more.
func (p *extentPage) addAttempt(v *view, id object.AttemptID, baseOffset int64) bool {
	for extent := range v.scanExtents(id, max(p.nextOffset-baseOffset, 0)) {
		extent.Offset += baseOffset
		if !p.add(extent) {
			return false
		}
	}
	return true
}

// listExtents returns the first page of the extents that cover length bytes of row from offset on.
// It reads only the Chunks and Pin of row.
func (v *view) listExtents(row *versionRow, offset, length int64) []object.Extent {
	page := extentPage{nextOffset: offset, endOffset: offset + length}
	switch {
	case length <= 0:
	case row.Pin.IsMultipart:
		for part := range v.scanPartsByOffset(row.Pin.ContentID, offset+1) {
			if part.offset+part.Size <= page.nextOffset {
				continue
			}
			if part.offset > page.nextOffset || !page.addAttempt(v, part.Attempt, part.offset-part.AttemptOffset) {
				break
			}
		}
	case row.Pin.ContentID != 0:
		page.addAttempt(v, object.AttemptID(row.Pin.ContentID), 0)
	default:
		var extent object.Extent
		for _, reference := range row.Chunks {
			if extent = (object.Extent{Offset: extent.GetEnd(), Reference: reference}); !page.add(extent) {
				break
			}
		}
	}
	return page.extents
}
