// Package codec encodes peer messages, log entries and metadata rows as deterministic CBOR.
//
// Struct fields carry a tag of the form `cbor:"1,keyasint,omitempty"`. A field number is never reused.
// Unknown fields are skipped, so adding a field is a compatible change.
package codec

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

const maxElementCount = 1 << 22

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

// Marshal encodes value. It panics if the type of value is not encodable.
func Marshal(value any) []byte { return requireNoError(encoder.Marshal(value)) }

// Unmarshal decodes data into value, which does not alias data afterwards.
func Unmarshal(data []byte, value any) error {
	if err := decoder.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %T from %d bytes: %w", value, len(data), err)
	}
	return nil
}
