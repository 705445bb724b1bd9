package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kavrel/kavrel/internal/bench/heal"
)

type healCommand struct {
	Scenario string `default:"wiped-node" enum:"single-replica,wiped-node,overflow,rate-cap,bad-source,saturation,many-shards" help:"Preset: ${enum}."`
	clusterFlags
	outputFlags
	Series      bool          `help:"Print latency, backlog and repair upload for each second."`
	Timeline    bool          `help:"Scrape all nodes every 50 ms during the rebuild, and print its milestones and the time in each stage."`
	Baseline    time.Duration `default:"10s" help:"Duration of the load without repair."`
	Settle      time.Duration `default:"5s" help:"Idle time before the baseline."`
	DeleteWiped bool          `help:"Delete the wiped node's data before the rebuild, to need less disk space."`
	Refill      bool          `default:"true" negatable:"" help:"Continue until the wiped node has its replicas again."`
	Control     time.Duration `help:"Inject no fault, and measure this long instead of a rebuild."`

	Objects     int           `group:"Overrides of the preset" help:"Objects to preload."`
	Size        *sizeRange    `group:"Overrides of the preset" help:"Body size or range."`
	PutRate     *float64      `group:"Overrides of the preset" xor:"put" help:"PUTs per second, open loop."`
	PutWorkers  *int          `group:"Overrides of the preset" xor:"put" help:"Closed-loop writers."`
	GetRate     *float64      `group:"Overrides of the preset" help:"GETs per second, open loop."`
	Outage      time.Duration `group:"Overrides of the preset" help:"Pause the node for this long instead of wiping it."`
	RepairRates []byteSize    `group:"Overrides of the preset" placeholder:"SIZE" help:"Repair rates per second to set one after another."`
}

func (c *healCommand) buildScenario() (heal.Scenario, error) {
	scenario, err := heal.GetScenario(c.Scenario)
	scenario.NodeCount = cmp.Or(c.Nodes, scenario.NodeCount)
	scenario.ShardCount = cmp.Or(c.Shards, scenario.ShardCount)
	scenario.ObjectCount = cmp.Or(c.Objects, scenario.ObjectCount)
	scenario.Outage = cmp.Or(c.Outage, scenario.Outage)
	if c.Size != nil {
		scenario.MinSize, scenario.MaxSize = int64(c.Size.minimum), int64(c.Size.maximum)
	}
	if c.PutRate != nil {
		scenario.PutRate, scenario.PutWorkers, scenario.PeakFraction = *c.PutRate, 0, 0
	}
	if c.PutWorkers != nil {
		scenario.PutRate, scenario.PutWorkers, scenario.PeakFraction = 0, *c.PutWorkers, 0
	}
	if c.GetRate != nil {
		scenario.GetRate = *c.GetRate
	}
	if len(c.RepairRates) > 0 {
		scenario.RepairRates = nil
		for _, rate := range c.RepairRates {
			scenario.RepairRates = append(scenario.RepairRates, int64(rate))
		}
	}
	return scenario, err
}

func (c *healCommand) Run(ctx context.Context, terminal console) error {
	scenario, err := c.buildScenario()
	if err != nil {
		return err
	}
	result, err := heal.Run(ctx, heal.Config{
		Testbed: c.buildConfig(terminal), Scenario: scenario,
		BaselineSeconds: int(c.Baseline / time.Second), SettleTime: c.Settle, ShouldDeleteWipedData: c.DeleteWiped,
		ShouldAwaitRefill: c.Refill, ControlSeconds: int(c.Control / time.Second), ShouldRecordTimeline: c.Timeline,
	})
	if result == nil {
		return err
	}
	return errors.Join(err, writeFaultResult(terminal, &c.outputFlags, result, c.Series))
}

type plotCommand struct {
	Report string `arg:"" type:"existingfile" help:"JSON report of the heal command. The SVG goes to standard output."`
}

func (c *plotCommand) Run(terminal console) error {
	var result heal.Result
	if err := readJSON(c.Report, &result); err != nil {
		return err
	}
	return result.WritePlot(terminal.output)
}
