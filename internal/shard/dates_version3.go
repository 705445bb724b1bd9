package shard

import (
	"iter"
	"math"
	"math/bits"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// dateCandidateCount is the number of bits in dateCandidates.usedSecondMask.
	dateCandidateCount = 64
	// maxTrackedUploadCount bounds the open uploads of a key that a write of that key reads and updates.
	maxTrackedUploadCount = 16
)

// dateCandidates holds the seconds, from the start of an upload, that can become the Last-Modified of its version
// in a log entry of cluster.Version3. Later entries use only the start.
type dateCandidates struct {
	startUnixMilli int64
	// usedSecondMask has bit i set if another version may have been dated i seconds after the start.
	usedSecondMask uint64
}

func (u *uploadRow) getDateCandidates() *dateCandidates {
	return &dateCandidates{u.InitiatedUnixMilli, u.UsedSecondMask}
}

// newDateCandidates excludes every second that current, which may be nil, or an earlier version of its key can have had.
func (t *transaction) newDateCandidates(startUnixMilli int64, current *versionRow) *dateCandidates {
	latestUnixMilli := t.state.DeletedUnixMilli
	if current != nil {
		latestUnixMilli = max(latestUnixMilli, current.GetCommitUnixMilli())
	}
	usedCount := max(latestUnixMilli/1000-startUnixMilli/1000+1, 0)
	return &dateCandidates{startUnixMilli, 1<<usedCount - 1}
}

// getSecondMask returns the bit of the date of row, or zero if row is nil, has no data or is dated outside the candidates.
func (c *dateCandidates) getSecondMask(row *versionRow) uint64 {
	if row == nil || row.IsDeleteMarker || row.ModifiedUnixMilli/1000 < c.startUnixMilli/1000 {
		return 0
	}
	return 1 << (row.ModifiedUnixMilli/1000 - c.startUnixMilli/1000)
}

// selectDate returns the first unused time for a version that replaces current, or math.MaxInt64 if there is none.
func (c *dateCandidates) selectDate(current *versionRow) (unixMilli int64) {
	offset := bits.TrailingZeros64(^(c.usedSecondMask | c.getSecondMask(current)))
	if offset == dateCandidateCount {
		return math.MaxInt64
	}
	return max(c.startUnixMilli, (c.startUnixMilli/1000+int64(offset))*1000)
}

// getUploadDateCandidates returns the candidates for the version that upload makes in place of current, which may be nil.
func (t *transaction) getUploadDateCandidates(upload *uploadRow, current *versionRow) *dateCandidates {
	if !upload.IsTracked {
		return t.newDateCandidates(upload.InitiatedUnixMilli, current)
	}
	return upload.getDateCandidates()
}

// scanNewestUploads yields at most maxTrackedUploadCount open uploads of n, newest first. They include every tracked one.
func (t *transaction) scanNewestUploads(n name) iter.Seq2[int, *uploadRow] {
	return func(yield func(index int, upload *uploadRow) bool) {
		iterator := t.newIterator(tableUpload.makeNameKey(t.shard, n))
		if iterator == nil {
			return
		}
		for index, isValid := 0, iterator.Last(); isValid && index < maxTrackedUploadCount; index, isValid = index+1, iterator.Prev() {
			if upload := new(uploadRow); !t.decode(iterator.Value(), upload) || !yield(index, upload) {
				break
			}
		}
		t.check(iterator.Close())
	}
}

// startDateTracking prepares upload, which is not stored yet, and ends the tracking of the upload that it displaces.
func (t *transaction) startDateTracking(upload *uploadRow) {
	if t.state.Version != cluster.Version3 {
		return
	}
	upload.IsTracked = true
	upload.UsedSecondMask = t.newDateCandidates(upload.InitiatedUnixMilli, t.findCurrent(t.name)).usedSecondMask
	for index, older := range t.scanNewestUploads(t.name) {
		if index == maxTrackedUploadCount-1 && older.IsTracked {
			older.IsTracked = false
			t.updateUpload(t.name, older)
		}
	}
}

// excludeDateFromUploads records the date of row, which is being replaced or removed, in the tracked uploads of n.
func (t *transaction) excludeDateFromUploads(n name, row *versionRow) {
	if t.state.Version != cluster.Version3 {
		return
	}
	for _, upload := range t.scanNewestUploads(n) {
		if mask := upload.getDateCandidates().getSecondMask(row); upload.IsTracked && mask&^upload.UsedSecondMask != 0 {
			upload.UsedSecondMask |= mask
			t.updateUpload(n, upload)
		}
	}
}
