package heal

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	badSourceIndex     = 1
	sourcePauseTime    = 2 * time.Second
	repairRateStepTime = 6 * time.Second
	pollInterval       = 50 * time.Millisecond
)

// step is a further disturbance during the rebuild.
type step struct {
	description string
	// waitUntilDue returns an error if its context ends first.
	waitUntilDue func(context.Context) error
	apply        func(context.Context) error
}

func (r *runner) buildSteps() []step {
	var steps []step
	for index, rate := range r.Scenario.RepairRates {
		if index > 0 {
			steps = append(steps, step{
				description:  "change the repair rate",
				waitUntilDue: func(ctx context.Context) error { return s3client.Sleep(ctx, repairRateStepTime) },
				apply:        func(ctx context.Context) error { return r.setRepairRate(ctx, rate) },
			})
		}
	}
	if source := r.bed.GetNode(badSourceIndex); r.Scenario.HasBadSource {
		steps = append(steps, step{"pause " + source.Name, r.newProgressWait(0.1), func(ctx context.Context) error {
			source.Pause()
			defer source.Resume()
			return s3client.Sleep(ctx, sourcePauseTime)
		}}, r.newRestartStep(source, 0.3))
	}
	if r.Scenario.ShouldRestartReceiver {
		steps = append(steps, r.newRestartStep(r.receiver, 0.5))
	}
	return steps
}

func (r *runner) newRestartStep(node *localcluster.Node, progress float64) step {
	return step{"kill and restart " + node.Name, r.newProgressWait(progress), func(ctx context.Context) error {
		node.Kill()
		if err := node.Start(ctx); err != nil {
			return err
		}
		return node.WaitReady(ctx)
	}}
}

// newProgressWait returns a function that waits until the receiver's backlog has fallen by the given share of its peak.
func (r *runner) newProgressWait(progress float64) func(context.Context) error {
	return func(ctx context.Context) error {
		for ctx.Err() == nil {
			if metrics, err := r.receiver.ScrapeMetrics(ctx); err == nil {
				backlog := metrics.GetSum("kavrel_repair_missing_bodies")
				r.peakBacklog = max(r.peakBacklog, backlog)
				if backlog > 0 && backlog <= (1-progress)*r.peakBacklog {
					return nil
				}
			}
			_ = s3client.Sleep(ctx, pollInterval)
		}
		return ctx.Err()
	}
}

func (r *runner) setRepairRate(ctx context.Context, bytesPerSecond int64) error {
	changeStart := time.Since(r.start).Seconds()
	if _, err := r.bed.GetNode(0).RunAdminCommand(ctx, "config", "set", "repair-rate", strconv.FormatInt(bytesPerSecond, 10)); err != nil {
		return err
	}
	r.recordEvent(fmt.Sprintf("repair rate %g MiB/s", float64(bytesPerSecond)/mebibyte))
	r.result.RatePhases = append(r.result.RatePhases, RatePhase{BytesPerSecond: bytesPerSecond, RequestSeconds: changeStart, StartSeconds: time.Since(r.start).Seconds()})
	return nil
}

// waitHealedWithSteps applies the scenario's steps and returns when the cluster is healed.
// A step that is not due by then is recorded as skipped.
func (r *runner) waitHealedWithSteps(ctx context.Context) error {
	waitHealed := func(ctx context.Context) error { return r.bed.GetNode(0).WaitHealed(ctx, r.Testbed.HealTimeout) }
	for _, next := range r.buildSteps() {
		raceContext, endRace := context.WithCancel(ctx)
		healResult := make(chan error, 1)
		go func() {
			healResult <- waitHealed(raceContext)
			endRace()
		}()
		isDue := next.waitUntilDue(raceContext) == nil
		endRace()
		if healErr := <-healResult; !isDue {
			r.recordEvent("skip, because the rebuild has ended: " + next.description)
			return healErr
		}
		r.recordEvent(next.description)
		if err := next.apply(ctx); err != nil {
			return err
		}
	}
	return waitHealed(ctx)
}
