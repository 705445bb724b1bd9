package object

import "strings"

// Conditions are the preconditions of a write. They are decided when the command is applied.
type Conditions struct {
	// IfMatch and IfNoneMatch are header values as MatchETag takes them. Empty means "no condition".
	IfMatch     string `cbor:"1,keyasint,omitempty"`
	IfNoneMatch string `cbor:"2,keyasint,omitempty"`
	// IfMatchSize and IfMatchModifiedUnixSecond are nil for "no condition".
	IfMatchSize               *int64 `cbor:"3,keyasint,omitempty"`
	IfMatchModifiedUnixSecond *int64 `cbor:"4,keyasint,omitempty"`
	// IsOverwriteDenied refuses a write that would remove a stored version, with ErrAccessDenied.
	IsOverwriteDenied bool `cbor:"5,keyasint,omitempty"`
}

// Match reports whether the conditions hold for an existing version.
func (c *Conditions) Match(version *Summary) bool {
	return (c.IfMatch == "" || MatchETag(c.IfMatch, version.ETag)) &&
		(c.IfNoneMatch == "" || !MatchETag(c.IfNoneMatch, version.ETag)) &&
		(c.IfMatchSize == nil || *c.IfMatchSize == version.Size) &&
		(c.IfMatchModifiedUnixSecond == nil || version.IsIdentifiedByDate(*c.IfMatchModifiedUnixSecond))
}

// MatchETag reports whether header, which is "*" or a comma-separated list of ETags with or without quotes,
// matches etag, which has no quotes.
func MatchETag(header, etag string) bool {
	for candidate := range strings.SplitSeq(header, ",") {
		candidate = strings.TrimSpace(candidate)
		if candidate == "*" || strings.Trim(strings.TrimPrefix(candidate, "W/"), `"`) == etag {
			return true
		}
	}
	return false
}

// Range is an HTTP byte range.
type Range struct {
	// First and Last are inclusive offsets. A negative Last means "to the end".
	First int64 `cbor:"1,keyasint,omitempty"`
	Last  int64 `cbor:"2,keyasint,omitempty"`
	// IsSuffix selects the final SuffixLength bytes instead.
	IsSuffix     bool  `cbor:"3,keyasint,omitempty"`
	SuffixLength int64 `cbor:"4,keyasint,omitempty"`
}

// Resolve returns the bytes that r selects from an object of the given size. A nil range selects all of them.
func (r *Range) Resolve(size int64) (offset, length int64, isSatisfiable bool) {
	// A suffix that exceeds the object selects all of it, even if that is empty.
	if r == nil || r.IsSuffix && r.SuffixLength > size {
		return 0, size, true
	}
	first, last := r.First, size-1
	if r.IsSuffix {
		first = size - min(max(r.SuffixLength, 0), size)
	} else if r.Last >= 0 {
		last = min(r.Last, last)
	}
	if first < 0 || first > last {
		return 0, 0, false
	}
	return first, last - first + 1, true
}
