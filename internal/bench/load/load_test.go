package load

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/s3mock"
)

// testDrainTimeout makes the counts of a run independent of the machine's speed.
const testDrainTimeout = time.Hour

func newTestGenerator(t *testing.T, roundTripper http.RoundTripper) *Generator {
	client, err := s3client.New(s3client.Config{Endpoints: []string{"a:1", "b:1"}, Bucket: "bucket", RoundTripper: roundTripper})
	require.NoError(t, err)
	dataset := DatasetConfig{Seed: 1, MinSize: 100, MaxSize: 2000, PrefixCount: 3, DeleteFraction: 0.3}
	generator, err := NewGenerator(client, Config{DatasetConfig: dataset, MaxAttempts: DefaultMaxAttempts, ShouldCheckETags: true})
	require.NoError(t, err)
	return generator
}

func runMixedLoad(t *testing.T, defect s3mock.Defect) *Report {
	generator := newTestGenerator(t, s3mock.NewServer(defect))
	generator.Preload(t.Context(), 30, 1)
	report, err := generator.Run(t.Context(), Workload{
		Duration: 400 * time.Millisecond, DrainTimeout: testDrainTimeout, UpdateFraction: 0.8, ZipfExponent: DefaultZipfExponent,
		Write: Stream{Rate: 1000, Workers: 16}, Get: Stream{Rate: 1000, Workers: 16}, List: Stream{Rate: 250, Workers: 4},
	})
	require.NoError(t, err)
	report.ReadBack = generator.ReadBack(t.Context(), 4)
	return report
}

func TestCorrectServerPasses(t *testing.T) {
	report := runMixedLoad(t, s3mock.DefectNone)
	require.NoError(t, report.Check())
	require.EqualValues(t, 400, report.Totals[KindPut].Completed+report.Totals[KindDelete].Completed)
	require.Positive(t, report.Totals[KindDelete].Completed)
	require.EqualValues(t, 100, report.Totals[KindList].Completed)
}

func TestLateEffectOfRetriedWriteIsNotAWrongAnswer(t *testing.T) {
	report := runMixedLoad(t, s3mock.DefectUnknownOutcome)
	require.NoError(t, report.Check())
	require.Positive(t, report.Totals[KindPut].SlowDowns)
	require.Equal(t, report.Totals[KindPut].SlowDowns, report.Totals[KindPut].Retries)
}

func TestDefectsAreWrongAnswers(t *testing.T) {
	for defect, kind := range map[s3mock.Defect]Kind{
		s3mock.DefectStaleRead: KindGet, s3mock.DefectLostWrite: KindGet, s3mock.DefectCorruptBody: KindGet,
		s3mock.DefectShortListing: KindList, s3mock.DefectWrongETag: KindPut,
	} {
		t.Run(string(defect), func(t *testing.T) {
			report := runMixedLoad(t, defect)
			require.Positive(t, report.Totals[kind].WrongAnswers)
			require.Error(t, report.Check())
		})
	}
}

func TestReadBackFindsEveryLostWrite(t *testing.T) {
	generator := newTestGenerator(t, s3mock.NewServer(s3mock.DefectLostWrite))
	preload := generator.Preload(t.Context(), 100, 4)
	require.NoError(t, preload.Check())
	preload.ReadBack = generator.ReadBack(t.Context(), 4)
	require.EqualValues(t, 20, preload.ReadBack.Totals[KindGet].WrongAnswers)
	require.ErrorContains(t, preload.Check(), "read-back")
}

type delayedRoundTripper struct{ http.RoundTripper }

func (d delayedRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(20 * time.Millisecond)
	return d.RoundTripper.RoundTrip(request)
}

func TestOpenLoopLatencyIncludesQueueing(t *testing.T) {
	generator := newTestGenerator(t, delayedRoundTripper{s3mock.NewServer(s3mock.DefectNone)})
	report, err := generator.Run(t.Context(), Workload{Duration: 100 * time.Millisecond, DrainTimeout: testDrainTimeout, Write: Stream{Rate: 200, Workers: 1}})
	require.NoError(t, err)
	require.GreaterOrEqual(t, report.Totals[KindPut].MaxMs, 300.0, "20 writes of 20 ms each were due within 100 ms")
}

func TestOperationsOverdueAfterTheDefaultDrainTimeoutAreUnsent(t *testing.T) {
	generator := newTestGenerator(t, delayedRoundTripper{s3mock.NewServer(s3mock.DefectNone)})
	start := time.Now()
	report, err := generator.Run(t.Context(), Workload{Duration: 100 * time.Millisecond, Write: Stream{Rate: 2000, Workers: 1}})
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), 2100*time.Millisecond)
	total := report.Totals[KindPut]
	require.Positive(t, total.Unsent)
	require.EqualValues(t, 200, total.Completed+total.Unsent)
	require.ErrorContains(t, report.Check(), "unsent")
}

func TestDispatchSubmitsEachOperationWhenItIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &run{collector: newCollector(time.Now())}
		r.end.Store(int64(2 * time.Second))
		sleep := func(duration time.Duration) error { time.Sleep(duration); return nil }
		var submitMillis []int64
		submit := func(scheduled time.Duration) {
			require.Equal(t, scheduled, r.getElapsed())
			submitMillis = append(submitMillis, scheduled.Milliseconds())
		}
		require.NoError(t, r.dispatch(t.Context(), sleep, submit, KindPut, 0.25, func(time.Duration) float64 { return 2 }))
		require.Equal(t, []int64{250, 750, 1250, 1750}, submitMillis)
	})
}

func TestBurstReplacesTheWriteRate(t *testing.T) {
	report, err := newTestGenerator(t, s3mock.NewServer(s3mock.DefectNone)).Run(t.Context(), Workload{
		Duration: 400 * time.Millisecond, DrainTimeout: testDrainTimeout, Write: Stream{Rate: 500, Workers: 4},
		Burst: Burst{Rate: 2000, Start: 100 * time.Millisecond, Duration: 50 * time.Millisecond, Period: 200 * time.Millisecond},
	})
	require.NoError(t, err)
	require.InDelta(t, 0.3*500+0.1*2000, report.Totals[KindPut].Completed, 8)
}

func TestMergeAlignsReportsByStartTime(t *testing.T) {
	first := newTestGenerator(t, s3mock.NewServer(s3mock.DefectNone)).Preload(t.Context(), 10, 1)
	encoded, err := json.Marshal(first)
	require.NoError(t, err)
	second := &Report{}
	require.NoError(t, json.Unmarshal(encoded, second))
	second.Start = second.Start.Add(time.Minute)

	merged, err := Merge([]*Report{second, first})
	require.NoError(t, err)
	require.EqualValues(t, 20, merged.Totals[KindPut].Completed)
	require.NoError(t, merged.SelectWindow(60, 120))
	require.EqualValues(t, 10, merged.Totals[KindPut].Completed)
	require.Equal(t, first.Totals[KindPut].P99Ms, merged.Totals[KindPut].P99Ms)
}

func TestZipfFrequencies(t *testing.T) {
	const keyCount, sampleCount = 50, 200_000
	for _, exponent := range []float64{0, 0.99, 1, 1.5} {
		random := rand.New(rand.NewPCG(1, 2))
		var counts [keyCount]float64
		for range sampleCount {
			counts[sampleZipf(random, keyCount, exponent)]++
		}
		for _, index := range []int{1, 9, keyCount - 1} {
			require.InEpsilon(t, math.Pow(float64(index+1), -exponent), counts[index]/counts[0], 0.15, "exponent %g, index %d", exponent, index)
		}
	}
}

func TestRangeReadsAreChecked(t *testing.T) {
	for _, test := range []struct {
		defect                        s3mock.Defect
		rangeSize, expectedWrongCount int64
	}{{s3mock.DefectNone, 90, 0}, {s3mock.DefectCorruptBody, 2000, 20}} {
		generator := newTestGenerator(t, s3mock.NewServer(test.defect))
		generator.config.ShouldTimeFirstByte = true
		require.NoError(t, generator.Preload(t.Context(), 100, 1).Check())
		totals := generator.ReadRanges(t.Context(), test.rangeSize).Totals
		require.Equal(t, test.expectedWrongCount, totals[KindGet].WrongAnswers)
		require.Equal(t, 100-test.expectedWrongCount, totals[KindFirstByte].Completed)
		require.LessOrEqual(t, totals[KindGet].Bytes, 100*test.rangeSize)
	}
}

func TestSlowTransfersInProgressAtTheEndAreNotCounted(t *testing.T) {
	server := httptest.NewServer(s3mock.NewServer(s3mock.DefectNone))
	defer server.Close()
	const size = 1 << 30
	throttle := &s3client.Throttle{MinBytesPerSecond: 1e6, MaxBytesPerSecond: 2e6}
	client, err := s3client.New(s3client.Config{Endpoints: []string{server.URL}, Bucket: "bucket"}.WithThrottle(throttle, size))
	require.NoError(t, err)
	generator, err := NewGenerator(client, Config{DatasetConfig: DatasetConfig{MinSize: size, MaxSize: size, PrefixCount: 1}, MaxAttempts: 1})
	require.NoError(t, err)
	stop := make(chan struct{})
	go func() {
		for throttle.GetByteCount() < 200e3 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		close(stop)
	}()
	report, err := generator.Run(t.Context(), Workload{Stop: stop, Write: Stream{Workers: 3}, HasSlowClients: true})
	require.NoError(t, err)
	require.NoError(t, report.Check())
	require.Zero(t, report.SumCounts())
}

func TestMediaSizesHaveTheDocumentedMean(t *testing.T) {
	const keyCount = 100_000
	var data dataset
	data.SelectMediaSizes()
	var totalSize int64
	for keyIndex := range keyCount {
		totalSize += data.getSize(keyIndex, 1)
	}
	require.InEpsilon(t, MeanMediaSize, totalSize/keyCount, 0.05)
}
