// Package coding measures erasure coding on a local cluster: the transition, reads, rebuilds and space.
package coding

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	pollInterval = 200 * time.Millisecond
	// clientTimeout is the time without clients after which a node codes at full speed.
	clientTimeout = 5 * time.Second
	// codedShare ends the timed part of a transition. The last chunks of each shard wait for others to fill their stripe.
	codedShare = 0.9
	// spaceTimeout is the time within which deletes should free their space.
	spaceTimeout      = 20 * time.Minute
	spacePollInterval = 15 * time.Second
	// wipedZoneCount zones lose their body disks in the last fault, which is four nodes by default. Each shard keeps a copy.
	wipedZoneCount = 2
	// putSize is that of the objects whose uploads are timed. They keep their copies.
	putSize = 4 << 10
)

// Config configures Run.
type Config struct {
	Testbed          testbed.Config
	MinSize, MaxSize int64
	ObjectCount      int
	// GetRate and PutRate are the open-loop load of each measurement of latency. One without background work lasts for Duration.
	GetRate, PutRate float64
	Duration         time.Duration
	// HasSteadyClients starts the clients with the transition, instead of in its middle.
	HasSteadyClients bool
	// SpaceGoal, unless zero, adds a phase that waits for that many stored bytes per live byte, before and after it deletes a third.
	SpaceGoal float64
}

type run struct {
	*testbed.Testbed
	config Config
	client *s3client.Client
	// generator has the coded objects, and writer those of putSize.
	generator, writer *load.Generator
	liveBytes         float64
	metrics           stats.Metrics
}

// Run returns the figures of the phases that have ended, and an error for a wrong answer or a failed request.
func Run(ctx context.Context, config Config) (metrics stats.Metrics, err error) {
	if config.MinSize <= putSize {
		return nil, fmt.Errorf("the smallest object has %d bytes, expected more than %d", config.MinSize, putSize)
	}
	if config.PutRate > 0 && config.SpaceGoal > 0 {
		return nil, errors.New("the copies of the timed uploads would count against the space goal; measure the two in separate runs")
	}
	err = testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) (err error) {
		r := &run{Testbed: bed, config: config}
		defer func() { metrics = r.metrics }()
		for _, phase := range []func(context.Context) error{r.loadCopies, r.transition, r.readCoded, r.rebuildOneNode, r.rebuildFourNodes, r.measureSpace} {
			if err := phase(ctx); err != nil {
				return err
			}
		}
		return r.VerifyHealed(ctx)
	})
	return metrics, err
}

func (r *run) getStatus(ctx context.Context) (*adminapi.Status, error) {
	return adminapi.GetStatus.Call(ctx, r.AdminClients[0], &adminapi.Empty{})
}

func (r *run) waitForStatus(ctx context.Context, timeout time.Duration, isReached func(*adminapi.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		status, err := r.getStatus(ctx)
		if err != nil || isReached(status) {
			return err
		}
		if err := s3client.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("coding is at %+v with the problems %v: %w", status.Coding, status.Problems, err)
		}
	}
}

// measureLatency adds the latencies of uniform reads and of small uploads while work runs.
func (r *run) measureLatency(ctx context.Context, name string, work func() error) error {
	r.Logf("measuring latency: %s", name)
	stop, reports := make(chan struct{}), make([]*load.Report, 2)
	var clients errgroup.Group
	clients.Go(func() (err error) {
		reports[0], err = r.generator.Run(ctx, load.Workload{Stop: stop, Get: load.Stream{Rate: r.config.GetRate}})
		return err
	})
	if r.config.PutRate > 0 {
		clients.Go(func() (err error) {
			reports[1], err = r.writer.Run(ctx, load.Workload{Stop: stop, Write: load.Stream{Rate: r.config.PutRate}})
			return err
		})
	}
	err := work()
	close(stop)
	err = errors.Join(err, clients.Wait())
	for index, kind := range []load.Kind{load.KindGet, load.KindPut} {
		if report := reports[index]; report != nil {
			r.metrics.Add(fmt.Sprintf("%s_%s_p50_ms", name, kind), report.Totals[kind].P50Ms)
			r.metrics.Add(fmt.Sprintf("%s_%s_p99_ms", name, kind), report.Totals[kind].P99Ms)
			err = errors.Join(err, report.Check())
		}
	}
	return err
}

func (r *run) measureIdleLatency(ctx context.Context, name string) error {
	return r.measureLatency(ctx, name, func() error { return s3client.Sleep(ctx, r.config.Duration) })
}

func (r *run) loadCopies(ctx context.Context) (err error) {
	if r.client, err = r.NewClient(r.ListEndpoints(), 0); err != nil {
		return err
	}
	if r.generator, err = r.NewGenerator(r.ListEndpoints(), r.config.MinSize, r.config.MaxSize, load.DefaultMaxAttempts); err != nil {
		return err
	}
	if r.writer, err = r.NewGenerator(r.ListEndpoints(), putSize, putSize, load.DefaultMaxAttempts); err != nil {
		return err
	}
	perSecond, err := r.Preload(ctx, r.generator, r.config.ObjectCount)
	if err != nil {
		return err
	}
	status, err := r.getStatus(ctx)
	if err != nil {
		return err
	}
	r.liveBytes = float64(status.LogicalBytes)
	r.metrics.Add("live_mib", r.liveBytes/(1<<20))
	r.metrics.Add("ingest_mib_per_second", perSecond*r.liveBytes/float64(r.config.ObjectCount)/(1<<20))
	// The first reads of a gateway open its connections.
	if err := r.generator.ReadBack(ctx, testbed.BatchWorkerCount).Check(); err != nil {
		return err
	}
	return r.measureIdleLatency(ctx, "copies")
}

// waitUntilCoded returns the coded bytes once they exceed share of all. It reads metrics, because a status makes every holder take a census.
func (r *run) waitUntilCoded(ctx context.Context, share float64) (codedBytes float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.config.Testbed.HealTimeout)
	defer cancel()
	for codedBytes <= share*r.liveBytes {
		if err := s3client.Sleep(ctx, pollInterval); err != nil {
			return 0, fmt.Errorf("%.0f of %.0f bytes are coded: %w", codedBytes, r.liveBytes, err)
		}
		codedBytes = 0
		for _, node := range r.ListNodes() {
			scraped, err := node.ScrapeMetrics(ctx)
			if err != nil {
				return 0, err
			}
			codedBytes += scraped.GetSum("kavrel_coding_member_bytes_total")
		}
	}
	return codedBytes, nil
}

// transition measures the cost of its first half without clients, and their latency during the second.
func (r *run) transition(ctx context.Context) error {
	r.Logf("coding")
	if !r.config.HasSteadyClients {
		if err := s3client.Sleep(ctx, clientTimeout); err != nil {
			return err
		}
	}
	if err := r.client.PutTransitionRule(ctx, 0, putSize); err != nil {
		return err
	}
	if r.config.HasSteadyClients {
		return r.measureCodingLatency(ctx, 0)
	}
	// The measurement starts with the first stripe, because leaders look for new work only every few seconds.
	startBytes, startErr := r.waitUntilCoded(ctx, 0)
	startTime := time.Now()
	startCPUTime, cpuErr := r.SumCPUTime()
	middleBytes, middleErr := r.waitUntilCoded(ctx, codedShare/2)
	endCPUTime, err := r.SumCPUTime()
	if err := errors.Join(startErr, cpuErr, middleErr, err); err != nil {
		return err
	}
	r.metrics.Add("coding_mib_per_second", (middleBytes-startBytes)/(1<<20)/time.Since(startTime).Seconds())
	r.metrics.Add("coding_cpu_seconds_per_gib", (endCPUTime-startCPUTime).Seconds()/((middleBytes-startBytes)/(1<<30)))
	return r.measureCodingLatency(ctx, middleBytes)
}

// measureCodingLatency times the clients for the rest of a transition that has coded startBytes.
func (r *run) measureCodingLatency(ctx context.Context, startBytes float64) error {
	startTime := time.Now()
	return r.measureLatency(ctx, "coding", func() error {
		endBytes, err := r.waitUntilCoded(ctx, codedShare)
		r.metrics.Add("coding_with_clients_mib_per_second", (endBytes-startBytes)/(1<<20)/time.Since(startTime).Seconds())
		return err
	})
}

func (r *run) readCoded(ctx context.Context) (err error) {
	if err := r.generator.ReadBack(ctx, testbed.BatchWorkerCount).Check(); err != nil {
		return err
	}
	if err := r.measureIdleLatency(ctx, "coded"); err != nil {
		return err
	}
	endpoints, stopped := r.ListEndpoints(), r.GetNode(len(r.ListNodes())-1)
	others, err := r.NewClient(endpoints[:len(endpoints)-1], 0)
	if err != nil {
		return err
	}
	r.generator.SetClient(others)
	r.writer.SetClient(others)
	stopped.Kill()
	if err := r.waitForStatus(ctx, time.Minute, func(status *adminapi.Status) bool { return status.UnconfirmedShardCount == 0 }); err != nil {
		return err
	}
	if err := r.measureIdleLatency(ctx, "degraded"); err != nil {
		return err
	}
	return errors.Join(stopped.Start(ctx), r.WaitHealed(ctx, r.config.Testbed.HealTimeout))
}

// wipeBodyDisks restarts nodes with empty body disks.
func wipeBodyDisks(ctx context.Context, nodes ...*localcluster.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.WipeBodies())
	}
	for _, node := range nodes {
		err = errors.Join(err, node.Start(ctx))
	}
	return err
}

// measureRebuild times the healing of the wiped body disks of nodes, from the end of their restart.
func (r *run) measureRebuild(ctx context.Context, name string, nodes []*localcluster.Node) error {
	startTime, err := time.Now(), r.WaitHealed(ctx, r.config.Testbed.HealTimeout)
	seconds, byteCount := time.Since(startTime).Seconds(), 0.0
	for _, node := range nodes {
		scraped, scrapeErr := node.ScrapeMetrics(ctx)
		byteCount, err = byteCount+scraped.GetSum("kavrel_coding_rebuilt_bytes_total"), errors.Join(err, scrapeErr)
	}
	r.metrics.Add(name+"_seconds", seconds)
	r.metrics.Add(name+"_mib_per_second", byteCount/(1<<20)/seconds)
	return err
}

// rebuildOneNode wipes the node to which readCoded has stopped sending requests.
func (r *run) rebuildOneNode(ctx context.Context) error {
	nodes := r.ListNodes()[len(r.ListNodes())-1:]
	if err := wipeBodyDisks(ctx, nodes...); err != nil {
		return err
	}
	return r.measureLatency(ctx, "rebuilding", func() error { return r.measureRebuild(ctx, "one_node", nodes) })
}

func (r *run) rebuildFourNodes(ctx context.Context) error {
	var nodes []*localcluster.Node
	for index, node := range r.ListNodes() {
		if index%r.config.Testbed.ZoneCount < wipedZoneCount && len(nodes) < 2*wipedZoneCount {
			nodes = append(nodes, node)
		}
	}
	r.Logf("rebuilding four nodes")
	if err := wipeBodyDisks(ctx, nodes...); err != nil {
		return err
	}
	if err := r.measureRebuild(ctx, "four_nodes", nodes); err != nil {
		return err
	}
	return r.generator.ReadBack(ctx, testbed.BatchWorkerCount).Check()
}

// waitForSpace adds the stored bytes per live byte once they are within the goal, or at spaceTimeout.
func (r *run) waitForSpace(ctx context.Context, name string) error {
	startTime, ratio := time.Now(), 0.0
	err := r.waitForStatus(ctx, spaceTimeout, func(status *adminapi.Status) bool {
		ratio = float64(r.SumAllocatedBytes()) / r.liveBytes
		r.Logf("%.3f stored bytes per live byte, of which the stripes have %.3f", ratio, float64(status.Coding.StoredBytes)/r.liveBytes)
		return ratio <= r.config.SpaceGoal && status.Coding.QueuedObjectCount == 0 || s3client.Sleep(ctx, spacePollInterval) != nil
	})
	r.metrics.Add(name+"_stored_per_live_byte", ratio)
	r.metrics.Add(name+"_space_seconds", time.Since(startTime).Seconds())
	return err
}

func (r *run) measureSpace(ctx context.Context) error {
	if r.config.SpaceGoal == 0 {
		return nil
	}
	if err := r.waitForSpace(ctx, "coded"); err != nil {
		return err
	}
	r.Logf("deleting a third")
	for page, index := (&s3client.Page{IsTruncated: true}), 0; page.IsTruncated; {
		var err error
		if page, err = r.client.ListPage(ctx, 0, "", page.NextContinuationToken, 1000); err != nil {
			return err
		}
		for _, entry := range page.Contents {
			if index++; index%3 == 0 {
				r.liveBytes, err = r.liveBytes-float64(entry.Size), errors.Join(err, r.client.Delete(ctx, 0, entry.Key))
			}
		}
		if err != nil {
			return err
		}
	}
	return r.waitForSpace(ctx, "deleted")
}
