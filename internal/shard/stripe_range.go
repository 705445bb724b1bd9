package shard

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

// StripeRange identifies the set of stripes whose IDs are above After and not above Last.
type StripeRange struct {
	_           struct{} `cbor:",toarray"`
	After, Last chunk.ID
	// Digest is the sum of the hashes of their IDs.
	Digest uint64
}

// DescribeRange reads only the keys of the stripes.
func (r StripeReader) DescribeRange(after, last chunk.ID) StripeRange {
	described, lastKey := StripeRange{After: after, Last: last}, tableStripe.makeIDKey(r.v.shard, last)
	for key := range r.v.scan(tableStripe.makeKey(r.v.shard), append(tableStripe.makeIDKey(r.v.shard, after), 0)) {
		if bytes.Compare(key, lastKey) > 0 {
			break
		}
		described.Digest += xxh3.Hash(key[len(key)-len(last):])
	}
	return described
}

// SkipUnchangedRanges returns the end of the consecutive ranges of seen, from after on, that still have the same stripes.
// It returns after if there is none.
func (r StripeReader) SkipUnchangedRanges(after chunk.ID, seen []StripeRange) chunk.ID {
	for _, candidate := range seen {
		if candidate.Last.Compare(after) <= 0 {
			continue
		}
		if candidate.After.Compare(after) > 0 || r.DescribeRange(candidate.After, candidate.Last) != candidate {
			break
		}
		after = candidate.Last
	}
	return after
}
