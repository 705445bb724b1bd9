package faults

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScheduleDependsOnlyOnTheSeedAndCoversEachKind(t *testing.T) {
	kinds := []Kind{KindKill, KindPause, KindWipe, KindRot}
	drawFaults := func(seed uint64) (faults []Fault) {
		source := &schedule{random: rand.New(rand.NewPCG(seed, 0)), kinds: kinds, nodeCount: 5, meanDelay: time.Second}
		for range kinds {
			faults = append(faults, source.drawFault())
		}
		return faults
	}
	require.Equal(t, drawFaults(1), drawFaults(1))
	require.NotEqual(t, drawFaults(1), drawFaults(2))
	var drawnKinds []Kind
	for _, fault := range drawFaults(1) {
		drawnKinds = append(drawnKinds, fault.Kind)
	}
	require.ElementsMatch(t, kinds, drawnKinds)
}
