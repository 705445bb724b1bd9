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
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

// buildResult describes a rebuild from second 5 to 15.5 that triples the latency. Its one source uploads
// 1 MiB per second and restarts in second 10, and the status estimate is 10% too high.
func buildResult() *Result {
	result := &Result{
		Scenario: Scenario{Name: "a<b"}, BaselineEndSecond: 5, HealStartSecond: 5, HealSeconds: 10.5, LostBodies: 2100, LostBytes: 10 * mebibyte,
		RatePhases: []RatePhase{{BytesPerSecond: 2 * mebibyte}}, ReadBack: &load.Report{},
	}
	var recorder stats.Recorder
	for second := range 17 {
		scheduled, latency := time.Duration(second)*time.Second, 2*time.Millisecond
		if second >= 5 && second < 15 {
			latency *= 3
		}
		recorder.Record(scheduled, scheduled+latency, stats.Counts{Completed: 1})
		node := testbed.NodeSample{Seconds: float64(second), PID: 1, UploadBytes: int64(max(second-5, 0)) * mebibyte}
		if second > 10 {
			node.PID, node.UploadBytes = 2, int64(min(second, 15)-10)*mebibyte
		}
		estimate := 1.1 * (15.5 - float64(second))
		result.Samples = append(result.Samples, testbed.Sample{Seconds: float64(second), StolenSeconds: 100 + float64(second)/4, Nodes: []testbed.NodeSample{node}, EstimatedSeconds: &estimate})
	}
	result.Load = &load.Report{Series: map[load.Kind]stats.Series{load.KindPut: recorder.GetSeries()}}
	result.computeMetrics()
	return result
}

func TestTextEndsWithTheHeadlineMetrics(t *testing.T) {
	var output strings.Builder
	require.NoError(t, buildResult().WriteText(&output, true))
	require.True(t, strings.HasSuffix(output.String(), "\nheal_seconds 10.50\nwrites_per_second 1.00\nlatency_ratio 3.00\n"), output.String())
	for _, line := range []string{"healed_bodies_per_second 200.00", "estimate_median_error_percent 10.00", "uploaded_to_lost_bytes_ratio 1.00", "cap_2_mib_max_use 0.50",
		"control_put_p99_ratio 1.00", "stolen_cores 0.25"} {
		require.Contains(t, output.String(), line+"\n")
	}
	require.NotContains(t, output.String(), "get_p50_ratio")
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
