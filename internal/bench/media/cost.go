package media

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/localcluster"
)

// cost is what all nodes together have spent.
type cost struct {
	cpuTime time.Duration
	// diskReadBytes were read from body disks for clients, so they exclude repair and the scrub.
	diskReadBytes float64
}

func (c *cost) addNodes(ctx context.Context, nodes ...*localcluster.Node) error {
	for _, node := range nodes {
		usage, usageErr := node.ReadUsage()
		metrics, scrapeErr := node.ScrapeMetrics(ctx)
		if err := errors.Join(usageErr, scrapeErr); err != nil {
			return err
		}
		counters := metrics["kavrel_chunkstore_read_bytes_total"].GetMetric()
		index := slices.IndexFunc(counters, func(counter *dto.Metric) bool { return counter.GetLabel()[0].GetValue() == "client" })
		if index < 0 {
			return fmt.Errorf(`%s has no metric kavrel_chunkstore_read_bytes_total{class="client"}`, node.Name)
		}
		c.cpuTime, c.diskReadBytes = c.cpuTime+usage.CPUTime, c.diskReadBytes+counters[index].GetCounter().GetValue()
	}
	return nil
}

// measureCost calls runClients, during rebuilds if they are configured, and returns what the nodes spent meanwhile.
func (r *runner) measureCost(ctx context.Context, runClients func() error) (cost, error) {
	r.bed.Logf("measuring %s", r.Workload)
	var before, after cost
	if err := before.addNodes(ctx, r.bed.ListNodes()...); err != nil {
		return cost{}, err
	}
	start := time.Now()
	nodeMonitor := r.bed.StartMonitor(ctx, start, time.Second)
	defer nodeMonitor.Stop()
	err := r.runDuringRebuilds(ctx, &after, runClients)
	if err := errors.Join(err, after.addNodes(ctx, r.bed.ListNodes()...)); err != nil {
		return cost{}, err
	}
	samples := append(nodeMonitor.Stop(), monitor.SampleNodes(ctx, r.bed.AdminClients, start, time.Second))
	r.maxResidentBytes = max(r.maxResidentBytes, monitor.FindMaximum(samples, monitor.GetResidentBytes))
	return cost{after.cpuTime - before.cpuTime, after.diskReadBytes - before.diskReadBytes}, r.bed.WaitHealed(ctx, r.Testbed.HealTimeout)
}

// runDuringRebuilds wipes the next node whenever the cluster is healed, until runClients returns.
// It adds what each wiped process had spent to spent.
func (r *runner) runDuringRebuilds(ctx context.Context, spent *cost, runClients func() error) error {
	if r.RebuildObjectCount <= 0 {
		return runClients()
	}
	wipeNextNode := func() error {
		node := r.bed.GetNode(1 + r.rebuildCount%(r.Testbed.NodeCount-1))
		r.rebuildCount++
		return errors.Join(spent.addNodes(ctx, node), node.Wipe(), node.Start(ctx), r.bed.DeleteTrash())
	}
	if err := wipeNextNode(); err != nil {
		return err
	}
	clientContext, endRebuilds := context.WithCancel(ctx)
	var rebuilds errgroup.Group
	rebuilds.Go(func() (err error) {
		for err == nil {
			if err = r.bed.GetNode(0).WaitHealed(clientContext, r.Testbed.HealTimeout); clientContext.Err() != nil {
				return nil
			}
			if err == nil {
				err = wipeNextNode()
			}
		}
		return err
	})
	err := runClients()
	endRebuilds()
	return errors.Join(err, rebuilds.Wait())
}
