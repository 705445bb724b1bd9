// Package codec encodes peer messages, log entries and metadata rows as deterministic CBOR.
//
// Struct fields carry a tag of the form `cbor:"1,keyasint,omitempty"`. A field number is never reused.
// Unknown fields are skipped, but a new field must not be sent or stored before its cluster version. In a peer
// message, the tag `since:"4"` ensures that.
//
// The last field of a `toarray` struct may have the tag `codec:"optional"`, which omits it if it is zero. The library
// lacks that option, so such a type implements cbor.Marshaler with Marshal and cbor.Unmarshaler with UnmarshalByPlan.
package codec

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

const (
	maxElementCount = 1 << 22
	scratchSize     = 4 << 10
)

var scratchBuffers = sync.Pool{New: func() any { return new([scratchSize]byte) }}

var (
	encoder = requireNoError(cbor.EncOptions{Sort: cbor.SortBytewiseLexical, Time: cbor.TimeRFC3339Nano}.EncMode())
	decoder = requireNoError(cbor.DecOptions{
		UTF8:             cbor.UTF8DecodeInvalid,
		MaxArrayElements: maxElementCount,
		MaxMapPairs:      maxElementCount,
	}.DecMode())
)

func requireNoError[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("codec: %v", err))
	}
	return value
}

// Marshal encodes value, which is faster through a pointer. It panics if the type of value is not encodable.
func Marshal(value any) []byte {
	p, address := getPlan(value)
	if p == nil {
		return requireNoError(encoder.Marshal(value))
	}
	scratch := scratchBuffers.Get().(*[scratchSize]byte)
	defer scratchBuffers.Put(scratch)
	return slices.Clone(p.appendValue(scratch[:0], address))
}

// decodeByPlan reports whether it has decoded all of data. If not, it may have decoded some fields.
func decodeByPlan(data []byte, value any) bool {
	p, address := getPlan(value)
	r := parser{unread: data}
	return p != nil && r.readValue(p, address) && len(r.unread) == 0
}

// UnmarshalByPlan is Unmarshal without the library, so it accepts only what Marshal writes for the type of value.
func UnmarshalByPlan(data []byte, value any) error {
	if !decodeByPlan(data, value) {
		return fmt.Errorf("decode %T from %d bytes: malformed or unknown encoding", value, len(data))
	}
	return nil
}

// Unmarshal decodes data into value, which does not alias data afterwards and is undefined after an error.
func Unmarshal(data []byte, value any) error {
	if decodeByPlan(data, value) {
		return nil
	}
	if err := decoder.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %T from %d bytes: %w", value, len(data), err)
	}
	return nil
}
