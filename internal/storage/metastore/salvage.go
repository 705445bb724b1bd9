package metastore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// SalvageResult describes what Salvage could not copy.
type SalvageResult struct {
	// Unreadable contains the key of every row that was not copied.
	Unreadable KeyRanges
	// Groups have a copied row in one of ListReplicaPrefixes.
	Groups []cluster.GroupID
	// DamagedTableNames is set only by SalvageWithLinks.
	DamagedTableNames []string
}

// ListReplicaPrefixes returns the sorted prefixes of the rows that make up the node's replica of group.
func ListReplicaPrefixes(group cluster.GroupID) [][]byte {
	return [][]byte{SpaceGroup.MakeGroupKey(group), SpaceLog.MakeGroupKey(group), SpaceState.MakeGroupKey(group)}
}

// Salvage copies the readable rows of the database that config names to destination, and changes no row of the source.
// A copied row has its newest value, because a read fails if a bad block may hold a newer one.
//
// It returns ErrCorrupt if the manifest or a write-ahead log is damaged, since any row may then be out of date.
func Salvage(config Config, destination *Store) (*SalvageResult, error) {
	return copyReadableRows(withMediaErrorCheck(config), destination)
}

func copyReadableRows(config Config, destination *Store) (_ *SalvageResult, err error) {
	source, err := openDatabase(config, true)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	return copyRows(source, destination, func([]byte) bool { return true })
}

// copyRows reads every row of source, and writes those for which isCopied holds.
func copyRows(source, destination *Store, isCopied func(key []byte) bool) (_ *SalvageResult, err error) {
	c := &rowCopier{
		source: source, writer: destination.NewPagedWriter(), isCopied: isCopied,
		groups: map[cluster.GroupID]bool{}, boundaries: map[string]bool{},
	}
	for space := 'a'; space <= 'z'; space++ {
		c.boundaries[string(space)] = true
	}
	unreadable := KeyRanges{{Start: []byte{0}, End: []byte{0xff}}}
	for usedBoundaryCount := 0; usedBoundaryCount < len(c.boundaries); {
		usedBoundaryCount = len(c.boundaries)
		if unreadable, err = c.copyRanges(unreadable); err != nil {
			return nil, err
		}
	}
	return &SalvageResult{Unreadable: unreadable, Groups: slices.Sorted(maps.Keys(c.groups))}, destination.checkFormat()
}

type rowCopier struct {
	source   *Store
	writer   *PagedWriter
	isCopied func(key []byte) bool
	groups   map[cluster.GroupID]bool
	// boundaries are those of spaces, groups and damaged tables. Seeks to them reach the rows between two bad blocks.
	boundaries map[string]bool
}

// copyRanges splits ranges at c.boundaries, copies each part, and returns what remains unread.
func (c *rowCopier) copyRanges(ranges KeyRanges) (unreadable KeyRanges, err error) {
	boundaries := slices.Sorted(maps.Keys(c.boundaries))
	for _, rest := range ranges {
		for bytes.Compare(rest.Start, rest.End) < 0 {
			part := rest
			index, _ := slices.BinarySearch(boundaries, string(part.Start)+"\x00")
			if index < len(boundaries) && boundaries[index] < string(part.End) {
				part.End = []byte(boundaries[index])
			}
			rest.Start = part.End
			for _, isReverse := range []bool{false, true} {
				if part, err = c.copyUntilDamage(part, isReverse); err != nil {
					return nil, fmt.Errorf("salvage %s: %w", c.source.Directory, err)
				}
			}
			unreadable = unreadable.add(part)
		}
	}
	return unreadable, c.writer.Commit()
}

// copyUntilDamage copies rows from one end of r, and returns the part of r that it did not reach.
func (c *rowCopier) copyUntilDamage(r KeyRange, isReverse bool) (KeyRange, error) {
	if bytes.Compare(r.Start, r.End) >= 0 {
		return KeyRange{}, nil
	}
	iterator, err := c.source.NewIter(&pebble.IterOptions{LowerBound: r.Start, UpperBound: r.End})
	if err != nil {
		return r, err
	}
	rest := KeyRange{Start: slices.Clone(r.Start), End: slices.Clone(r.End)}
	seek, advance := iterator.First, iterator.Next
	if isReverse {
		seek, advance = iterator.Last, iterator.Prev
	}
	for isValid := seek(); isValid && err == nil; isValid = advance() {
		key, value := iterator.Key(), iterator.Value()
		if iterator.Error() != nil {
			break
		}
		if isReverse {
			rest.End = append(rest.End[:0], key...)
		} else {
			rest.Start = append(append(rest.Start[:0], key...), 0)
		}
		c.recordGroup(key)
		if c.isCopied(key) {
			err = c.writer.Set(key, value)
		}
	}
	// An error such as EMFILE says nothing about the table, and must not cost its rows.
	readErr := iterator.Close()
	if err != nil || !isDamage(readErr) {
		return KeyRange{}, errors.Join(err, readErr)
	}
	if table := pebble.ExtractDataCorruptionInfo(readErr); table != nil {
		c.boundaries[string(table.Bounds.Start)], c.boundaries[string(table.Bounds.End.Key)+"\x00"] = true, true
	}
	return rest, nil
}

func (c *rowCopier) recordGroup(key []byte) {
	space := Space(key[0])
	if space != SpaceGroup && space != SpaceLog && space != SpaceState || len(key) < GroupPrefixSize || c.groups[ParseGroup(key)] {
		return
	}
	c.groups[ParseGroup(key)] = true
	for _, prefix := range ListReplicaPrefixes(ParseGroup(key)) {
		c.boundaries[string(prefix)], c.boundaries[string(GetPrefixEnd(prefix))] = true, true
	}
}
