package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/heal"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
)

// faultFlags describe a fault that the user injects during a load.
type faultFlags struct {
	FaultAt       int64         `group:"Fault" placeholder:"UNIX_SECONDS" help:"When you inject a fault. Latency after it is compared with latency before it."`
	FaultDuration time.Duration `group:"Fault" help:"Measure this long instead of a rebuild: for a slow node, or a control run without a fault."`
	FaultNodes    []string      `group:"Fault" placeholder:"NAME" help:"Measure the latency of these nodes' shards, and count their bodies as lost."`
	AdminAddr     string        `group:"Fault" placeholder:"HOST:PORT" help:"Admin address of a node without the fault. The access key must be the root key."`
	MetricsAddrs  []string      `group:"Fault" placeholder:"HOST:PORT" help:"Admin addresses of the nodes whose repair upload, CPU and memory this generator samples."`
	WarmUp        time.Duration `default:"5s" group:"Fault" help:"Load before the baseline."`
	Refill        bool          `default:"true" negatable:"" group:"Fault" help:"Continue until the wiped nodes have their replicas again."`
	Secondary     bool          `group:"Fault" help:"Leave the timing of the rebuild to another generator. Set it on all but one."`
}

func (f *faultFlags) checkFaultFlags(workload *load.Workload) error {
	switch {
	case f.FaultAt == 0 && (f.FaultDuration != 0 || f.AdminAddr != "" || len(f.FaultNodes)+len(f.MetricsAddrs) > 0):
		return errors.New("--fault-duration, --fault-nodes, --admin-addr and --metrics-addrs require --fault-at")
	case f.FaultAt == 0:
		return nil
	case f.FaultDuration != 0 && f.FaultDuration < time.Second:
		return fmt.Errorf("--fault-duration is %s, expected at least 1s", f.FaultDuration)
	case f.AdminAddr == "" && (f.FaultDuration == 0 || len(f.FaultNodes) > 0):
		return errors.New("--admin-addr is required with --fault-nodes, and with --fault-at unless --fault-duration is set")
	}
	return workload.Validate()
}

func (f *faultFlags) observeFault(ctx context.Context, endpoints *endpointFlags, generator *load.Generator, workload load.Workload) (result *heal.Result, err error) {
	workload.Start = cmp.Or(workload.Start, time.Unix(time.Now().Unix()+1, 0))
	fault := heal.Fault{
		WarmUpSeconds: int(f.WarmUp / time.Second), Second: int(f.FaultAt - workload.Start.Unix()), DurationSeconds: int(f.FaultDuration / time.Second),
		NodeNames: f.FaultNodes, Bucket: endpoints.Bucket, IsSecondary: f.Secondary, ShouldAwaitRefill: f.Refill,
	}
	if f.AdminAddr != "" {
		if fault.Admin, err = adminapi.NewClient(f.AdminAddr, endpoints.AccessKey, endpoints.SecretKey, nil); err != nil {
			return nil, err
		}
		defer fault.Admin.Close()
	}
	if fault.SampledNodes, err = monitor.NewClients(f.MetricsAddrs, endpoints.AccessKey, endpoints.SecretKey); err != nil {
		return nil, err
	}
	defer monitor.CloseClients(fault.SampledNodes)
	return heal.Observe(ctx, generator, workload, fault)
}

// writeFaultResult prints result and returns an error if it holds a failure.
func writeFaultResult(terminal console, flags *outputFlags, result *heal.Result, shouldPrintSeries bool) error {
	result.ComputeMetrics()
	writeText := func(output io.Writer) error { return result.WriteText(output, shouldPrintSeries) }
	return errors.Join(flags.writeResult(terminal, result, writeText), result.Check())
}
