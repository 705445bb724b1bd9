package main

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountRisesImmediatelyAndFallsAfterADelay(t *testing.T) {
	governor := processorGovernor{limit: 32}
	count := governor.addSample(0, 0)
	require.Equal(t, minProcessorCount, count)
	for range 6 {
		count = governor.addSample(0.95*float64(count), 0)
	}
	require.Equal(t, 32, count)
	for range usageSampleCount - 1 {
		require.Equal(t, 32, governor.addSample(4, 0))
	}
	require.Equal(t, 5, governor.addSample(4, 0))
}

func TestBurstGetsProcessorsAtOnceAndWithinTheLimit(t *testing.T) {
	require.Equal(t, 8, (&processorGovernor{limit: 8}).addBurst())
	governor := processorGovernor{limit: 32}
	require.Equal(t, burstProcessorCount, governor.addBurst())
	for range burstSampleCount - 1 {
		require.Equal(t, burstProcessorCount, governor.addSample(1, 0))
	}
	require.Equal(t, minProcessorCount, governor.addSample(1, 0))
}

func TestBlockedSystemCallsGetProcessorsOfTheirOwn(t *testing.T) {
	const blockedCount = 8
	descriptors := make([]int, 2)
	require.NoError(t, syscall.Pipe(descriptors))
	var readers sync.WaitGroup
	for range blockedCount {
		readers.Go(func() { _, _ = syscall.Read(descriptors[0], make([]byte, 1)) })
	}
	defer func() {
		_, err := syscall.Write(descriptors[1], make([]byte, blockedCount))
		require.NoError(t, err)
		readers.Wait()
		require.NoError(t, errors.Join(syscall.Close(descriptors[0]), syscall.Close(descriptors[1])))
	}()
	require.Eventually(t, func() bool { return countSystemCalls() >= blockedCount }, time.Minute, time.Millisecond)
	governor := processorGovernor{limit: 32}
	require.Equal(t, 3+blockedCount/systemCallSampleCount, governor.addSample(2, blockedCount), "one sample may be a burst")
	for range systemCallSampleCount - 2 {
		governor.addSample(2, blockedCount)
	}
	require.Equal(t, 3+blockedCount, governor.addSample(2, blockedCount))
}
