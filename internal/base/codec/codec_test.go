package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type oldRow struct {
	Name string `cbor:"1,keyasint,omitempty"`
	Data []byte `cbor:"2,keyasint,omitempty"`
}

func TestMapEncodingIsSorted(t *testing.T) {
	require.Equal(t, []byte{0xa4, 1, 0, 2, 0, 3, 0, 4, 0}, Marshal(map[int]int{4: 0, 2: 0, 3: 0, 1: 0}))
}

func TestUnmarshalSkipsNewFieldsKeepsInvalidUTF8AndCopies(t *testing.T) {
	data := Marshal(map[int]any{1: "\xff", 2: []byte{7}, 3: true})
	var row oldRow
	require.NoError(t, Unmarshal(data, &row))
	clear(data)
	require.Equal(t, oldRow{"\xff", []byte{7}}, row)
}

func TestBadInputIsRefused(t *testing.T) {
	data := Marshal(oldRow{"name", []byte{1, 2}})
	for size := range data {
		require.Error(t, Unmarshal(data[:size], &oldRow{}))
	}
	require.Panics(t, func() { Marshal(func() {}) })
}
