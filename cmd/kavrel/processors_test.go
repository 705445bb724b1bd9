package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountRisesImmediatelyAndFallsAfterADelay(t *testing.T) {
	governor := processorGovernor{limit: 32}
	count := governor.addSample(0)
	require.Equal(t, minProcessorCount, count)
	for range 6 {
		count = governor.addSample(0.95 * float64(count))
	}
	require.Equal(t, 32, count)
	for range usageSampleCount - 1 {
		require.Equal(t, 32, governor.addSample(4))
	}
	require.Equal(t, 6, governor.addSample(4))
}
