package erasure

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFragmentsOfSeveralStepsAreRebuilt(t *testing.T) {
	code := Code{CodecCauchy, 3, 2}
	stripe, bodies := encodeStripe(t, code, [][]byte{makeBody(0, 2*stepBytes+1), makeBody(1, stepBytes), makeBody(2, stepBytes+77)})
	for slot, expected := range bodies {
		actual, err := rebuildFragment(stripe, bodies, slot, listSlots(code))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "slot=%d", slot)
	}
}
