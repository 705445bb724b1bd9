package history

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// generateHistory executes random operations on one register, widens their intervals, and changes up to one read.
// Two PUTs may write the same value, and times may be equal.
func generateHistory(random *rand.Rand) (history History) {
	current := ""
	for index := range int64(12) {
		call, returnTime := 2*index-random.Int64N(8), 2*index+random.Int64N(8)
		etag := fmt.Sprint(random.IntN(12))
		switch random.IntN(10) {
		case 0:
			history, current = append(history, newOperation(KindDelete, "", OutcomeOK, call, returnTime)), ""
		case 1:
			history, current = append(history, newOperation(KindPut, etag, OutcomeOK, call, returnTime)), etag
		case 2:
			history, current = append(history, newOperation(KindPut, etag, OutcomeUnknown, call, returnTime)), etag
		case 3:
			history, current = append(history, newConditionalPut(etag, current, OutcomeOK, call, returnTime)), etag
		default:
			history = append(history, newOperation(KindGet, current, OutcomeOK, call, returnTime))
		}
	}
	if changed := &history[random.IntN(len(history))]; changed.Kind == KindGet {
		changed.ETag = history[random.IntN(len(history))].ETag
	}
	return history
}

func TestReductionKeepsTheVerdict(t *testing.T) {
	random, model := rand.New(rand.NewPCG(1, 0)), newRegisterModel()
	verdictCounts := map[bool]int{}
	for range 20_000 {
		history := generateHistory(random)
		operationsByKey, _ := partitionByKey(history)
		operations := operationsByKey[history[0].Key]
		expected := porcupine.CheckOperations(model, operations)
		require.Equal(t, expected, porcupine.CheckOperations(model, reduceReads(operations)), "%+v", history)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 1000)
}

func TestStaleReadAmongManyConcurrentReadsIsRejected(t *testing.T) {
	const putCount, readCount, stallEnd = 4, 200, 1000
	stalled := History{newOperation(KindPut, "stale", OutcomeOK, 1, 2), newOperation(KindPut, "0", OutcomeOK, 3, 4)}
	etags := []string{"", "0"}
	for index := range int64(putCount) {
		etags = append(etags, fmt.Sprint(index+1))
		stalled = append(stalled, newOperation(KindPut, etags[len(etags)-1], OutcomeOK, 10+index, stallEnd+readCount+index))
	}
	stalled = append(stalled, newOperation(KindDelete, "", OutcomeUnknown, 20, math.MaxInt64))
	// No read contains another.
	for index := range int64(readCount) {
		stalled = append(stalled, newOperation(KindGet, etags[int(index)%len(etags)], OutcomeOK, 100+index, stallEnd+index))
	}
	require.NoError(t, Check(stalled, time.Minute))
	staleRead := newOperation(KindGet, "stale", OutcomeOK, 500, 2*stallEnd)
	require.ErrorIs(t, Check(append(slices.Clone(stalled), staleRead), time.Minute), ErrViolation)
}
