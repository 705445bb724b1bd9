package codec

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
	"time"

	"github.com/stretchr/testify/require"
)

type Pair struct {
	ID     [3]byte `cbor:"1,keyasint,omitzero"`
	Signed int8    `cbor:"300,keyasint,omitempty"`
}

type tuple struct {
	_     struct{} `cbor:",toarray"`
	Count uint16
	Names []string
}

type optional struct {
	Flag bool   `cbor:"1,keyasint,omitempty"`
	Name string `cbor:"2,keyasint,omitempty"`
}

type Everything struct {
	Pair
	Wide     int64             `cbor:"30,keyasint"`
	Narrow   uint32            `cbor:"2,keyasint,omitempty"`
	Data     []byte            `cbor:"3,keyasint"`
	Pointer  *Pair             `cbor:"4,keyasint"`
	Number   *int32            `cbor:"5,keyasint,omitempty"`
	Pointers []*optional       `cbor:"6,keyasint,omitempty"`
	Labels   map[string]uint64 `cbor:"7,keyasint,omitempty"`
	Optional optional          `cbor:"8,keyasint,omitempty"`
	Zero     Pair              `cbor:"9,keyasint,omitzero"`
	Empty    struct{}          `cbor:"10,keyasint"`
}

type sample struct {
	Everything
	Tuple tuple `cbor:"11,keyasint,omitempty"`
}

// generateSample returns a value of which about half of the fields are zero.
func generateSample(random *rand.Rand) *sample {
	value, _ := quick.Value(reflect.TypeFor[Everything](), random)
	for _, member := range value.Fields() {
		if random.Intn(2) == 0 {
			member.SetZero()
		}
	}
	return &sample{value.Interface().(Everything), tuple{Count: uint16(random.Int()), Names: make([]string, random.Intn(3))}}
}

func TestPlanMatchesLibrary(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for range 2000 {
		value := generateSample(random)
		data := requireNoError(encoder.Marshal(value))
		require.Equal(t, data, Marshal(value))
		var expected, actual sample
		require.NoError(t, decoder.Unmarshal(data, &expected))
		require.True(t, decodeByPlan(data, &actual))
		require.Equal(t, expected, actual)
	}
}

func TestUnsupportedTypesHaveNoPlan(t *testing.T) {
	type list struct {
		Next *list `cbor:"1,keyasint"`
	}
	type duplicate struct {
		Pair
		Other int `cbor:"1,keyasint"`
	}
	for _, value := range []any{&list{}, &duplicate{}, &time.Time{}, new(float64), &struct{ Name string }{}, Pair{}, (*Pair)(nil), nil} {
		p, _ := getPlan(value)
		require.Nil(t, p, "%T", value)
	}
}

func FuzzUnmarshalMatchesLibrary(f *testing.F) {
	random := rand.New(rand.NewSource(1))
	for range 20 {
		data := Marshal(generateSample(random))
		f.Add(data)
		data[random.Intn(len(data))]++
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual sample
		if decoder.Unmarshal(data, &expected) != nil {
			require.Error(t, Unmarshal(data, &actual))
			return
		}
		require.NoError(t, Unmarshal(data, &actual))
		require.Equal(t, expected, actual)
		require.Equal(t, requireNoError(encoder.Marshal(&expected)), Marshal(&actual))
	})
}
