package heal

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/stats"
)

// buildResult describes a rebuild from second 5 to 15.5 that triples the latency of one shard in 200, and a refill in
// seconds 20 to 22 that quadruples it. The one source uploads 1 MiB per second and restarts in second 10, and the
// minimum time in the status is 10% too high.
func buildResult() *Result {
	result := &Result{
		Scenario: Scenario{Name: "a<b"}, BaselineEndSecond: 5, FaultSecond: 5, HealSeconds: 10.5, LostBodies: 2100, LostBytes: 10 * mebibyte,
		RatePhases: []RatePhase{{BytesPerSecond: 2 * mebibyte}}, AffectedShardCount: 1, ShardCount: 200,
	}
	var affected, all stats.Recorder
	for second := range 25 {
		status := StatusSample{Seconds: float64(second), MinimumSeconds: 1.1 * (15.5 - float64(second)), EstimatedSeconds: 0.8 * (15.5 - float64(second))}
		scheduled, latency := time.Duration(second)*time.Second, 2*time.Millisecond
		for range 199 {
			all.Record(scheduled, scheduled+latency, stats.Counts{Completed: 1})
		}
		if second >= 5 && second < 15 {
			latency *= 3
		} else if second >= 20 && second <= 22 {
			latency, status.MovingShardCount = 4*latency, 1
		}
		all.Record(scheduled, scheduled+latency, stats.Counts{Completed: 1})
		affected.Record(scheduled, scheduled+latency, stats.Counts{Completed: 1})
		node := monitor.NodeSample{Address: "source", Seconds: float64(second), UploadBytes: int64(max(second-5, 0)) * mebibyte}
		// The node uses one core, and one more per GiB that it uploads. Its CPU time starts again with it.
		node.CPUSeconds = float64(second) + float64(node.UploadBytes)/(1<<30)
		if second > 10 {
			node.UploadBytes = int64(min(second, 15)-10) * mebibyte
			node.CPUSeconds = float64(second-10) + float64(node.UploadBytes)/(1<<30)
		}
		result.Samples = append(result.Samples, monitor.Sample{Seconds: float64(second), StolenSeconds: 100 + float64(second)/4, Nodes: []monitor.NodeSample{node}})
		result.Statuses = append(result.Statuses, status)
	}
	result.Load = &load.Report{
		Seconds: 25, Series: map[load.Kind]stats.Series{load.KindPut: all.GetSeries()}, AffectedSeries: map[load.Kind]stats.Series{load.KindPut: affected.GetSeries()},
	}
	return result
}

func formatResult(t *testing.T, result *Result) string {
	var output strings.Builder
	result.ComputeMetrics()
	require.NoError(t, result.WriteText(&output, true))
	return output.String()
}

func TestMetricsCoverTheAffectedShardsThroughTheRefill(t *testing.T) {
	output := formatResult(t, buildResult())
	require.True(t, strings.HasSuffix(output, "\nheal_seconds 10.50\nwrites_per_second 200\nlatency_ratio 3\n"), output)
	for _, field := range []string{
		"healed_bodies_per_second 200", "minimum_time_max_ratio 1.10", "uploaded_to_lost_bytes_ratio 1", "cap_2_mib_max_use 0.50",
		"control_put_p99_ratio 1", "stolen_cores 0.25", "refill_seconds 3", "refill_put_p99_ratio 4", "slowest_put_p99_ratio 4",
		"estimate_max_error 0.20", "first_second_put_p99_ratio 3", "cpu_seconds_per_gib 1",
		"put p99 by second: 2 2 2 2 2 | 6 6",
	} {
		require.Regexp(t, `\b`+field+`\s`, output)
	}
	require.NotContains(t, output, "get_p50_ratio")
}

func TestMergeAddsLoadsAndNodesToThePrimaryResult(t *testing.T) {
	secondary := buildResult()
	secondary.IsSecondary, secondary.HealSeconds = true, 20
	for _, sample := range secondary.Samples {
		sample.Nodes[0].Address = "second source"
	}
	merged, err := Merge([]*Result{secondary, buildResult(), secondary})
	require.NoError(t, err)
	for _, field := range []string{"heal_seconds 10.50", "writes_per_second 600", "uploaded_to_lost_bytes_ratio 2", "latency_ratio 3"} {
		require.Regexp(t, `\b`+field+`\s`, formatResult(t, merged))
	}
	_, err = Merge([]*Result{secondary})
	require.ErrorContains(t, err, "secondary")
	secondary.FaultSecond++
	_, err = Merge([]*Result{secondary, buildResult()})
	require.ErrorContains(t, err, "expected equal values")
}

func TestUnfinishedRebuildFailsTheCheck(t *testing.T) {
	result := buildResult()
	require.NoError(t, result.Check())
	result.HealSeconds = 0
	require.ErrorContains(t, result.Check(), "no rebuild ended")
	require.NotContains(t, formatResult(t, result), "heal_seconds")
}

func TestUnhealedBaselineAndUnfinishedRefillAreWarnings(t *testing.T) {
	result := buildResult()
	require.NotContains(t, formatResult(t, result), "warning")
	result.IsRefillUnfinished = true
	result.Statuses[4].UnhealedShardCount, result.Statuses[4].Reason = 2, "n1 lacks 3 bodies"
	require.NoError(t, result.Check())
	require.Regexp(t, `warning: .* 2 shards .* n1 lacks 3 bodies\nwarning: .* refill(?s:.*)heal_seconds 10.50`, formatResult(t, result))
}

func TestPlotOfSavedResultIsValidXML(t *testing.T) {
	encoded, err := json.Marshal(buildResult())
	require.NoError(t, err)
	var decoded Result
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	var svg bytes.Buffer
	require.NoError(t, decoded.WritePlot(&svg))
	var document struct {
		Polylines []struct{} `xml:"polyline"`
	}
	require.NoError(t, xml.Unmarshal(svg.Bytes(), &document))
	require.Len(t, document.Polylines, 3)
	require.NotContains(t, svg.String(), "NaN")
}
