// Package rowdigest maintains the sum of the hashes of a group's state rows, so that a replica can check its rows
// without its peers.
//
// A write subtracts the hash of the row that it replaces, as stored, and adds that of the new row. So the difference
// that a lost, restored or altered row makes between the digest and the rows outlasts every later write of that row.
package rowdigest

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Layout returns the length of the prefix of key that names its section, or zero if key is in none. key lacks the
// group's prefix. A section is a range of rows that is deleted as a whole, which then needs no scan of those rows.
// A nil Layout has no sections. The section of a stored row must not change between releases.
type Layout func(key []byte) (prefixLength int)

func (l Layout) getSection(key []byte) []byte {
	if key = key[metastore.GroupPrefixSize:]; l != nil {
		return key[:l(key)]
	}
	return nil
}

// subtotal is the sum of one section or, if Section is empty, of all rows outside the sections.
type subtotal struct {
	_       struct{} `cbor:",toarray"`
	Section []byte
	Sum     uint64
}

// Digest describes a set of rows. The zero value describes none.
type Digest struct {
	Subtotals []subtotal `cbor:"1,keyasint,omitempty"`
	// isPartial means that the digest has only the changes since NewPartial, which have deleted deletedSections.
	isPartial       bool
	deletedSections [][]byte
}

// NewPartial returns a digest that collects changes while the digest of the earlier rows is being computed.
func NewPartial() *Digest { return &Digest{isPartial: true} }

// IsPartial reports whether d awaits Complete.
func (d *Digest) IsPartial() bool { return d.isPartial }

// Complete adds base, the digest of the rows at the time of NewPartial.
func (d *Digest) Complete(base *Digest) {
	for _, part := range base.Subtotals {
		if !slices.ContainsFunc(d.deletedSections, func(section []byte) bool { return bytes.Equal(section, part.Section) }) {
			d.addToSection(part.Section, part.Sum)
		}
	}
	d.isPartial, d.deletedSections = false, nil
}

// GetSum returns the sum of the hashes of all rows, modulo 2^64. It does not depend on the layout or on the group's ID.
func (d *Digest) GetSum() (sum uint64) {
	for _, part := range d.Subtotals {
		sum += part.Sum
	}
	return sum
}

// AddRow adds a row that d lacks. key has the group's prefix.
func (d *Digest) AddRow(layout Layout, key, value []byte) {
	d.addToSection(layout.getSection(key), hashRow(key, value))
}

func (d *Digest) addToSection(section []byte, hash uint64) {
	for index := range d.Subtotals {
		if part := &d.Subtotals[index]; bytes.Equal(part.Section, section) {
			part.Sum += hash
			return
		}
	}
	d.Subtotals = append(d.Subtotals, subtotal{Section: append([]byte{}, section...), Sum: hash})
}

func (d *Digest) deleteSection(section []byte) {
	d.Subtotals = slices.DeleteFunc(d.Subtotals, func(part subtotal) bool { return bytes.Equal(part.Section, section) })
	if d.isPartial {
		d.deletedSections = append(d.deletedSections, bytes.Clone(section))
	}
}

// hashRow is part of the format of cluster version 4. It detects accidents, not forgery.
func hashRow(key, value []byte) uint64 {
	return xxh3.HashSeed(value, xxh3.Hash(key[metastore.GroupPrefixSize:]))
}
