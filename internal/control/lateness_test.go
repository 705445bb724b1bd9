package control

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestProbesAndStealRatiosRankTheNodes(t *testing.T) {
	const typicalDelay, typicalRatio = 3 * time.Millisecond, 0.1
	answer := func(delay time.Duration, stealRatio float64) nodeProbes {
		return nodeProbes{usage: &placement.Usage{StealRatio: stealRatio}, totalDelay: 8 * delay, answerCount: 8}
	}
	for name, test := range map[string]struct {
		result   nodeProbes
		isLate   bool
		slowness float64
	}{
		"typical":              {answer(typicalDelay, typicalRatio), false, 1},
		"quick":                {answer(2*time.Millisecond, typicalRatio), false, 0.75},
		"late":                 {answer(9*time.Millisecond, typicalRatio), true, 2.5},
		"no steal":             {answer(typicalDelay, 0), false, 0.81},
		"quick and starved":    {answer(2*time.Millisecond, 0.55), true, 3},
		"invalid steal ratio":  {answer(typicalDelay, math.NaN()), false, 0.81},
		"complete steal ratio": {answer(typicalDelay, 1), true, 81},
		"silent":               {nodeProbes{}, true, 10},
		"unreachable":          {nodeProbes{isUnreachable: true}, true, math.Inf(1)},
	} {
		t.Run(name, func(t *testing.T) {
			typical := answer(typicalDelay, typicalRatio)
			measured := summarizeProbes([]cluster.NodeID{1, 2, 3, 4, 5}, []nodeProbes{test.result, typical, typical, typical, {}}, 5, 39*time.Millisecond)
			require.Equal(t, test.isLate, measured.lateNodes[1])
			require.InDelta(t, 1/test.slowness, 1/measured.slownesses[1], 0.001)
			require.False(t, measured.lateNodes[2] || measured.lateNodes[5])
			require.NotContains(t, measured.slownesses, cluster.NodeID(5), "the node that probes")
		})
	}
}
