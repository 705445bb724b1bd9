package chunkstore

import (
	"errors"
	"io"
	"sync/atomic"
)

const (
	// maxSegmentBodyCount bounds the footer, and so the memory of an open segment.
	maxSegmentBodyCount = 8192
	// maxFooterSize bounds what recovery reads for the size that a footer block declares.
	maxFooterSize = 4 << 20
	// searchWindowSize is the read size while a scan looks for the next valid header.
	searchWindowSize = 256 << 10
)

// segmentRow is the durable state of a segment.
type segmentRow struct {
	Disk DiskID `cbor:"1,keyasint,omitempty"`
	// End is the file size of a sealed segment, and otherwise the end of the newest indexed record.
	End int64 `cbor:"2,keyasint,omitempty"`
	// NewestRecord is the offset of the newest indexed record.
	NewestRecord     int64 `cbor:"3,keyasint,omitempty"`
	BodyCount        int64 `cbor:"4,keyasint,omitempty"`
	LiveBytes        int64 `cbor:"5,keyasint,omitempty"`
	QuarantinedCount int64 `cbor:"6,keyasint,omitempty"`
	IsSealed         bool  `cbor:"7,keyasint,omitempty"`
	// IsLost means that the segment's rows are being dropped. Its file, if any, is left untouched.
	IsLost bool `cbor:"8,keyasint,omitempty"`
	// LinkCount is the number of the segment's rows in tableLink. The other counters include a linked body once for each space.
	LinkCount int64 `cbor:"245,keyasint,omitempty"`
}

func (r segmentRow) isEmpty() bool { return r.BodyCount == 0 && r.QuarantinedCount == 0 }

// getOccupiedBytes estimates the space of the indexed bodies with their padding and their entries in a header and
// the footer. It is an upper bound for the padding once a body has been deleted.
func (r segmentRow) getOccupiedBytes() int64 {
	return min(max(r.End, r.LiveBytes), r.LiveBytes+r.BodyCount*(blockSize+2*blockEntrySize))
}

// isSizeExpected reports whether an intact file can have the given size.
func (r segmentRow) isSizeExpected(size int64) bool {
	return size == r.End || (!r.IsSealed && size > r.End)
}

// isOpenSize reports whether an open segment can have the given size. See encodeFooter.
func isOpenSize(size int64) bool { return size%(2*blockSize) == 0 }

// segment is one append-only file of bodies.
type segment struct {
	id   segmentID
	disk DiskID
	// row is replaced under catalog.transactionLock.
	row atomic.Pointer[segmentRow]
	// owner is that of the file's name. It is zero until the directory has been listed.
	owner atomic.Pointer[owner]
	// isActive means that a writer owns the segment.
	isActive atomic.Bool
	// lastAudit is nil until the first audit after the disk was attached.
	lastAudit atomic.Pointer[auditRecord]
	// hasHungAudit means that the disk hung during an audit, as each one would at a bad sector that fails slowly.
	hasHungAudit atomic.Bool
	// mayBePunched means that no audit has looked for holes in the live bodies since the disk was attached.
	mayBePunched atomic.Bool
}

func (s *segment) getRow() segmentRow { return *s.row.Load() }

// getName returns the name that the file was last known to have. See useSegmentFile.
func (s *segment) getName() segmentName { return segmentName{*s.owner.Load(), s.id} }

func (s *segment) setName(name segmentName) { s.owner.Store(&name.owner) }

func (s *segment) makeIndexRow(entry blockEntry) indexRow {
	return indexRow{entry.getKey(), IndexEntry{
		DiskID: s.disk, Size: entry.reference.Size, Hash: entry.reference.Hash, segment: s.id, offset: entry.offset,
	}}
}

// readIndexBlock reads the block at offset and reports whether it is a valid block of the given kind.
func (s *segment) readIndexBlock(file *deviceFile, kind blockKind, offset int64) (indexBlock, bool, error) {
	data, err := file.readIndexBytes(offset, blockSize)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return indexBlock{}, false, nil
	} else if err != nil {
		return indexBlock{}, false, err
	}
	defer data.Release()
	block, isValid := parseIndexBlock(data.Bytes(), kind, s.id, offset)
	return block, isValid, nil
}

// scanRecords calls visit for each valid header between offset and end. It reads past holes and bad headers.
func (s *segment) scanRecords(file *deviceFile, offset, end int64, visit func(indexBlock) error) error {
	for end -= end % blockSize; offset < end; {
		header, isValid, err := s.readIndexBlock(file, kindHeader, offset)
		switch {
		case err != nil:
		case isValid:
			offset, err = header.link, visit(header)
		default:
			offset, err = s.findHeader(file, offset+blockSize, end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// scanEntries returns the entries of the valid headers before end.
func (s *segment) scanEntries(file *deviceFile, end int64) (entries []blockEntry, err error) {
	err = s.scanRecords(file, 0, end, func(header indexBlock) error {
		entries = append(entries, header.entries...)
		return nil
	})
	return entries, err
}

// findHeader returns the offset of the first valid header at or after offset, or end.
func (s *segment) findHeader(file *deviceFile, offset, end int64) (int64, error) {
	for {
		dataOffset, err := file.findData(offset)
		if err != nil || dataOffset >= end {
			return end, err
		}
		offset = dataOffset - dataOffset%blockSize
		window, err := file.readIndexBytes(offset, int(min(searchWindowSize, end-offset)))
		if err != nil {
			return end, err
		}
		for data := window.Bytes(); len(data) > 0; data, offset = data[blockSize:], offset+blockSize {
			if _, isValid := parseIndexBlock(data, kindHeader, s.id, offset); isValid {
				window.Release()
				return offset, nil
			}
		}
		window.Release()
	}
}

// readFooter returns the entries of the footer that ends at size, and reports whether there is a valid one.
func (s *segment) readFooter(file *deviceFile, size int64) ([]blockEntry, bool, error) {
	if size == 0 || size%blockSize != 0 {
		return nil, false, nil
	}
	last, isValid, err := s.readIndexBlock(file, kindFooter, size-blockSize)
	if !isValid || size-last.link > maxFooterSize {
		return nil, false, err
	}
	footer, err := file.readIndexBytes(last.link, int(size-last.link))
	if err != nil {
		return nil, false, err
	}
	defer footer.Release()
	entries, isValid := parseFooter(footer.Bytes(), s.id, last.link)
	return entries, isValid, nil
}

// writeFooter durably ends the file with a footer at offset, and returns the file size.
// Nil entries are read from the record headers.
func (s *segment) writeFooter(file *deviceFile, offset int64, entries []blockEntry) (int64, error) {
	if entries == nil {
		var err error
		if entries, err = s.scanEntries(file, offset); err != nil {
			return 0, err
		}
	}
	footer := encodeFooter(s.id, offset, entries)
	defer footer.Release()
	size := offset + int64(footer.Len())
	// Truncating first returns the preallocated space, which a full volume needs for the footer.
	if err := file.truncate(size); err != nil {
		return 0, err
	}
	return size, file.writeBufferDurably(offset, footer)
}
