package chunkstore

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// A drive can take minutes to fail the read of a bad sector. The caller has then left, after a timeout or because the
// disk counts as hung, and so would every later one.

const (
	// lateErrorLifetime is how long maintenance takes a late error for the result of reading its copy.
	lateErrorLifetime = 5 * time.Minute
	maxLateErrorCount = 4096
)

// lateErrors holds the media errors that reads of bodies returned after their callers had left.
type lateErrors struct {
	mutex   sync.Mutex
	byEntry map[IndexEntry]lateError
	// pending are the copies that await quarantineLateErrors.
	pending []indexRow
}

type lateError struct {
	err  error
	time time.Time
}

func (e lateError) isExpired() bool { return time.Since(e.time) >= lateErrorLifetime }

// selectRows returns those of rows, which ascend, that overlap the given range of their segment.
func selectRows(rows []indexRow, offset, end int64) []indexRow {
	for len(rows) > 0 && rows[0].entry.getEnd() <= offset {
		rows = rows[1:]
	}
	for len(rows) > 0 && rows[len(rows)-1].entry.offset >= end {
		rows = rows[:len(rows)-1]
	}
	return rows
}

// record takes the result of one read. Its error counts against all of rows, and a good copy returns with its next read.
func (l *lateErrors) record(rows []indexRow, err error) {
	if !isMediaError(err) {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.byEntry, func(_ IndexEntry, late lateError) bool { return late.isExpired() })
	if l.byEntry == nil || len(l.byEntry) >= maxLateErrorCount {
		l.byEntry = map[IndexEntry]lateError{}
	}
	for _, row := range rows {
		l.byEntry[row.entry] = lateError{err, time.Now()}
		if len(l.pending) < maxLateErrorCount && !slices.Contains(l.pending, row) {
			l.pending = append(l.pending, row)
		}
	}
}

// get returns the recent late error of a copy, or nil.
func (l *lateErrors) get(entry IndexEntry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if late, isFound := l.byEntry[entry]; isFound && !late.isExpired() {
		return late.err
	}
	return nil
}

// getPending returns the oldest pending copy.
func (l *lateErrors) getPending() (row indexRow, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.pending) == 0 {
		return indexRow{}, false
	}
	return l.pending[0], true
}

func (l *lateErrors) removePending() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pending = l.pending[1:]
}

// quarantineLateErrors handles each pending copy as if its caller had received the error.
func (v *volume) quarantineLateErrors() error {
	late := &v.device.lateErrors
	for row, isPending := late.getPending(); isPending; row, isPending = late.getPending() {
		isIndexed := false
		err := v.catalog.update(func(t *transaction) {
			if isIndexed = t.hasRow(tableIndex, row); isIndexed {
				t.quarantineIndexed(row, false)
			}
		})
		if err != nil {
			return err
		}
		if late.removePending(); isIndexed {
			v.handleBadCopy(row, late.get(row.entry))
		}
	}
	return nil
}
