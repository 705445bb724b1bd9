// Package feedlag measures how long an acknowledged write takes to reach a webhook or a second cluster.
package feedlag

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// Config configures Run.
type Config struct {
	Testbed testbed.Config
	// Workload is a key of workloads.
	Workload         string
	MinSize, MaxSize int64
	// PutRate, unless zero, replaces the workload's.
	PutRate float64
	// Duration is that of each phase with load. The first has no subscription.
	Duration time.Duration
	// Outage is how long a workload with faults makes the consumer unreachable.
	Outage time.Duration
	// RoundTrip is that of the link to a second cluster.
	RoundTrip time.Duration
	// ObjectCount objects exist before a catch-up or a rebuild.
	ObjectCount int
	// SiteCoreCount, unless zero, gives each site that many cores of its own.
	SiteCoreCount int
	// ProfileDirectory, unless empty, receives a CPU profile of the source's first node as WORKLOAD.prof.
	ProfileDirectory string
}

// getSiteConfig returns the configuration of the first site for siteIndex 0, and of the second for 1.
func (c *Config) getSiteConfig(siteIndex int) testbed.Config {
	config := c.Testbed
	if c.SiteCoreCount > 0 {
		config.ServerLauncher = []string{"taskset", "--cpu-list", fmt.Sprintf("%d-%d", siteIndex*c.SiteCoreCount, (siteIndex+1)*c.SiteCoreCount-1)}
	}
	return config
}

// Figure is one named number of a result.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Result describes one workload.
type Result struct {
	Workload string   `json:"workload"`
	Figures  []Figure `json:"figures"`
}

var workloads = map[string]struct {
	putRate float64
	measure func(*run, context.Context) error
}{
	"events":        {5000, (*run).measureEvents},
	"events-faults": {500, (*run).measureEventsUnderFaults},
	"replication":   {1500, (*run).measureReplication},
	"rebuilds":      {1500, (*run).measureRebuilds},
	"catch-up":      {1500, (*run).measureCatchUp},
	"import":        {0, (*run).measureImport},
	"minio":         {0, (*run).measureMinIO},
}

// write is an acknowledged PUT.
type write struct{ key, versionID string }

// run is one workload on a cluster with a versioned bucket.
type run struct {
	config    Config
	source    *testbed.Testbed
	generator *load.Generator
	transport *s3client.Transport
	// onWrite, if set, is called at each acknowledgement.
	onWrite atomic.Pointer[func(write)]
	result  Result
}

// Run returns the figures that were measured, and an error for a failed request or a write that never arrived.
func Run(ctx context.Context, config Config) (*Result, error) {
	workload, isKnown := workloads[config.Workload]
	if !isKnown || config.Duration <= 0 || config.PutRate < 0 {
		return nil, fmt.Errorf("workload is %q, duration %s and rate %g; expected a known workload and positive values", config.Workload, config.Duration, config.PutRate)
	}
	if config.PutRate == 0 {
		config.PutRate = workload.putRate
	}
	r := &run{config: config, result: Result{Workload: config.Workload}, transport: s3client.NewTransport((&net.Dialer{}).DialContext)}
	defer r.transport.CloseIdleConnections()
	err := testbed.Run(ctx, config.getSiteConfig(0), func(ctx context.Context, bed *testbed.Testbed) error {
		r.source = bed
		client, err := bed.ConnectClient(s3client.Config{Endpoints: bed.ListEndpoints(), RoundTripper: r})
		if err == nil {
			r.generator, err = load.NewGenerator(client, testbed.NewLoadConfig(config.MinSize, config.MaxSize))
		}
		if err == nil {
			err = r.configureBucket(ctx, "versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		}
		if err != nil {
			return err
		}
		return workload.measure(r, ctx)
	})
	return &r.result, err
}

// RoundTrip sends a request of the generator.
func (r *run) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.transport.RoundTrip(request)
	if onWrite := r.onWrite.Load(); err == nil && onWrite != nil && request.Method == http.MethodPut && response.StatusCode == http.StatusOK {
		(*onWrite)(write{strings.TrimPrefix(request.URL.Path, "/"+testbed.BucketName+"/"), response.Header.Get("X-Amz-Version-Id")})
	}
	return response, err
}

// sendRequest returns the status of a request that the root key of bed signs. target follows the bucket's name.
func (r *run) sendRequest(ctx context.Context, bed *testbed.Testbed, method, target, body string) (int, error) {
	request, err := http.NewRequestWithContext(ctx, method, bed.GetNode(0).GetEndpoint()+"/"+testbed.BucketName+target, strings.NewReader(body))
	if err != nil {
		return 0, err
	}
	credentials := bed.GetConfig().Credentials
	if err := (&sigv4.Signer{AccessKeyID: credentials.AccessKey, Secret: credentials.SecretKey}).Sign(request, sigv4.HashPayload([]byte(body)), time.Now()); err != nil {
		return 0, err
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, errors.Join(err, response.Body.Close())
}

func (r *run) configureBucket(ctx context.Context, setting, document string) error {
	status, err := r.sendRequest(ctx, r.source, http.MethodPut, "?"+setting, document)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("PUT ?%s: status %d, expected 200", setting, status)
	}
	return err
}

// runLoad writes new keys in an open loop until during returns, and for at least Config.Duration. during may be nil.
func (r *run) runLoad(ctx context.Context, during func() error) (stats.Summary, error) {
	stop, duringErr := make(chan struct{}), error(nil)
	go func() {
		defer close(stop)
		endTime := time.Now().Add(r.config.Duration)
		if during != nil {
			duringErr = during()
		}
		_ = s3client.Sleep(ctx, time.Until(endTime)) // Run reports the end of ctx.
	}()
	report, err := r.generator.Run(ctx, load.Workload{Stop: stop, Write: load.Stream{Rate: r.config.PutRate}})
	if <-stop; err != nil {
		return stats.Summary{}, errors.Join(duringErr, err)
	}
	return report.Totals[load.KindPut], errors.Join(duringErr, report.Check())
}

// phase is the result of runLoad, and the CPU time of the source's nodes for each PUT.
type phase struct {
	stats.Summary
	cpuMicroseconds float64
}

func (r *run) runPhase(ctx context.Context, during func() error) (phase, error) {
	sumCPUSeconds := func() (seconds float64) {
		for _, node := range monitor.SampleNodes(ctx, r.source.AdminClients, time.Now(), time.Minute).Nodes {
			seconds += node.CPUSeconds
		}
		return seconds
	}
	startSeconds := sumCPUSeconds()
	summary, err := r.runLoad(ctx, during)
	return phase{summary, (sumCPUSeconds() - startSeconds) * 1e6 / float64(summary.Completed)}, err
}

// compareLoads runs the load twice before subscribe and twice after it, and records the ratios of the latencies.
// The first phase of each pair opens the connections. during, which may be nil, accompanies the last.
func (r *run) compareLoads(ctx context.Context, subscribe, during func() error) (err error) {
	r.source.Logf("offering %.0f PUT/s without a subscription, and then with one", r.config.PutRate)
	var before, start, after phase
	for range 2 {
		if before, err = r.runPhase(ctx, nil); err != nil {
			return err
		}
	}
	if err = subscribe(); err != nil {
		return err
	}
	if start, err = r.runPhase(ctx, nil); err != nil {
		return err
	}
	var profiler errgroup.Group
	profiler.Go(func() error { return r.saveProfile(ctx) })
	after, err = r.runPhase(ctx, during)
	if err = errors.Join(err, profiler.Wait()); err != nil {
		return err
	}
	r.addFigure("put_per_second", after.PerSecond)
	r.addFigure("put_p99_before_ms", before.P99Ms)
	r.addFigure("put_p50_ratio", after.P50Ms/before.P50Ms)
	r.addFigure("put_p99_ratio", after.P99Ms/before.P99Ms)
	r.addFigure("put_p99_start_ratio", start.P99Ms/before.P99Ms)
	if during == nil {
		r.addFigure("cpu_per_put_before_us", before.cpuMicroseconds)
		r.addFigure("cpu_per_put_us", after.cpuMicroseconds)
	}
	return nil
}

func (r *run) saveProfile(ctx context.Context) error {
	if r.config.ProfileDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(r.config.ProfileDirectory, 0o750); err != nil {
		return err
	}
	_, err := r.source.GetNode(0).RunAdminCommand(ctx, "debug", "profile", "cpu", "--duration", r.config.Duration.String(),
		"--output", filepath.Join(r.config.ProfileDirectory, r.config.Workload+".prof"))
	return err
}

func (r *run) addFigure(name string, value float64) {
	r.result.Figures = append(r.result.Figures, Figure{name, value})
}

func (r *run) addPercentiles(name string, histogram *stats.Histogram) {
	for _, percentile := range []float64{50, 99, 100} {
		r.addFigure(fmt.Sprintf("%s_p%.0f_ms", name, percentile), stats.ToMilliseconds(histogram.ComputePercentile(percentile)))
	}
}

// restartNode kills the node with index, and waits until its cluster is healed.
func (r *run) restartNode(ctx context.Context, bed *testbed.Testbed, index int, isWiped bool) error {
	node := bed.GetNode(index)
	bed.Logf("restarting %s; wiped: %t", node.Name, isWiped)
	if node.Kill(); isWiped {
		if err := node.Wipe(); err != nil {
			return err
		}
	}
	if err := node.Start(ctx); err != nil {
		return err
	}
	return bed.WaitHealed(ctx, r.config.Testbed.HealTimeout)
}

// WriteText prints one line for each figure.
func WriteText(output io.Writer, results []*Result) (err error) {
	for _, result := range results {
		for _, figure := range result.Figures {
			_, writeErr := fmt.Fprintf(output, "%s %s %.6g\n", result.Workload, figure.Name, math.Round(figure.Value*100)/100)
			err = errors.Join(err, writeErr)
		}
	}
	return err
}
