package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/monitor"
)

func TestCheckGrowthDistinguishesALeakFromAWarmUp(t *testing.T) {
	for name, buildSample := range map[string]func(int64) monitor.Sample{
		"RSS": func(value int64) monitor.Sample {
			return monitor.Sample{Nodes: []monitor.NodeSample{{ResidentBytes: value << 20}}}
		},
		"goroutines": func(value int64) monitor.Sample {
			return monitor.Sample{Nodes: []monitor.NodeSample{{GoroutineCount: value}}}
		},
		"descriptors": func(value int64) monitor.Sample {
			return monitor.Sample{Nodes: []monitor.NodeSample{{DescriptorCount: value}}}
		},
		"disk": func(value int64) monitor.Sample { return monitor.Sample{DiskUsedBytes: value << 20} },
	} {
		var leak, warmUp Samples
		for index := range int64(30) {
			leak, warmUp = append(leak, buildSample(5000+10*index)), append(warmUp, buildSample(5000+10*min(index, 12)))
		}
		require.ErrorContains(t, (&Result{Samples: []Samples{leak}}).CheckGrowth(), name)
		require.NoError(t, (&Result{Samples: []Samples{warmUp}}).CheckGrowth(), name)
	}
}
