package importer

import (
	"context"
	"slices"
	"unicode/utf8"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/remote"
)

// maxSequenceShift bounds the distance from a derived sequence to a stored one of the same version. Clients' writes are further away.
const maxSequenceShift = 1 << 32

// fingerprint is what a listing of another store and its imported copy have in common.
type fingerprint struct {
	size, modifiedUnixMilli int64
	eTag                    string
	isDeleteMarker          bool
}

func getFingerprint(summary *object.Summary) fingerprint {
	return fingerprint{summary.Size, summary.ModifiedUnixMilli, summary.ETag, summary.IsDeleteMarker}
}

// AlignSequences gives each entry with a derived sequence the one that an earlier import has given it, or else an unused one.
// page is the result of ListPage for prefix and startAfter.
func (i *Importer) AlignSequences(ctx context.Context, prefix, startAfter string, page []remote.Entry) error {
	if !slices.ContainsFunc(page, func(entry remote.Entry) bool { return entry.IsSequenceDerived }) {
		return nil
	}
	after, result := object.Marker{Key: startAfter}, &object.QueryResult{IsTruncated: true}
	for start, end := 0, 0; start < len(page); start = end {
		key := page[start].Key
		for end < len(page) && page[end].Key == key {
			end++
		}
		// This skips most keys that only this bucket has.
		if _, size := utf8.DecodeLastRuneInString(key); key[:len(key)-size] > after.Key {
			after = object.Marker{Key: key[:len(key)-size]}
		}
		var stored []object.Summary
		for len(result.Entries) > 0 && result.Entries[0].Key <= key || len(result.Entries) == 0 && result.IsTruncated {
			if len(result.Entries) > 0 {
				if result.Entries[0].Key == key {
					stored = append(stored, result.Entries[0].Version)
				}
				result.Entries = result.Entries[1:]
				continue
			}
			query := &object.ListQuery{Kind: object.ListVersions, Prefix: prefix, After: after, Limit: object.MaxPageSize}
			next, err := i.Gateway.Query(ctx, i.Bucket, &object.Query{Bucket: i.Bucket.ID, List: query})
			if err != nil {
				return err
			} else if next.Error != nil {
				return next.Error
			} else if result = next; len(result.Entries) > 0 {
				after = result.Entries[len(result.Entries)-1].GetMarker()
			}
		}
		alignHistory(page[start:end], stored)
	}
	return nil
}

// alignHistory is AlignSequences for one key. entries and stored start with the newest version.
func alignHistory(entries []remote.Entry, stored []object.Summary) {
	isUsed, copies, remainingCounts := map[object.Sequence]bool{}, map[fingerprint][]object.Sequence{}, map[fingerprint]int{}
	for _, summary := range slices.Backward(stored) {
		isUsed[summary.Sequence], copies[getFingerprint(&summary)] = true, append(copies[getFingerprint(&summary)], summary.Sequence)
	}
	for _, entry := range entries {
		remainingCounts[getFingerprint(&entry.Summary)]++
	}
	var previous object.Sequence
	for index := range slices.Backward(entries) {
		summary := &entries[index].Summary
		current := getFingerprint(summary)
		sequence := max(summary.Sequence, previous+1)
		first, _ := slices.BinarySearch(copies[current], previous+1)
		limit, _ := slices.BinarySearch(copies[current], sequence+maxSequenceShift)
		switch candidates := copies[current][first:limit]; {
		case !entries[index].IsSequenceDerived:
			sequence = summary.Sequence
		case len(candidates) >= remainingCounts[current], len(candidates) > 0 && isUsed[sequence]:
			sequence = candidates[0]
		default:
			if index == 0 {
				sequence = skipEqualDates(sequence, summary.ModifiedUnixMilli, stored)
			}
			for isUsed[sequence] {
				sequence++
			}
		}
		remainingCounts[current]--
		summary.Sequence, previous = sequence, max(previous, sequence)
	}
	// Of equal versions, the remote has more likely removed the older ones, so each takes the newest copy that keeps the order.
	next := previous + maxSequenceShift
	for index := range entries {
		summary := &entries[index].Summary
		if entries[index].IsSequenceDerived && isUsed[summary.Sequence] {
			candidates := copies[getFingerprint(summary)]
			limit, _ := slices.BinarySearch(candidates, max(next, summary.Sequence+1))
			summary.Sequence = candidates[limit-1]
		}
		next = summary.Sequence
	}
}

// skipEqualDates raises the sequence of a current version above those with its date that the remote has removed.
func skipEqualDates(sequence object.Sequence, modifiedUnixMilli int64, stored []object.Summary) object.Sequence {
	for _, summary := range stored {
		if summary.ModifiedUnixMilli == modifiedUnixMilli && summary.Sequence < sequence+maxSequenceShift {
			return max(sequence, summary.Sequence+1)
		}
	}
	return sequence
}
