package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/bench/faults"
	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/recording"
	"github.com/kavrel/kavrel/internal/bench/s3client"
)

const defaultFaultNodeCount, codedFaultNodeCount = 5, 9

// checkFlags configure the linearizability check.
type checkFlags struct {
	CheckTimeout time.Duration `default:"1m" help:"Timeout of the linearizability check of one key."`
}

// clientFlags configure the clients that record a history.
type clientFlags struct {
	checkFlags
	Seed     uint64        `default:"${seed}" help:"Seed of the operations and of the fault schedule. Default: the time."`
	Duration time.Duration `default:"1m" help:"Duration of the recording."`
	Clients  int           `default:"16" help:"Concurrent clients."`
	HotKeys  int           `default:"4" help:"Keys that the clients contend for at one time."`
	MaxSize  byteSize      `default:"16KiB" help:"Largest body."`
	Interval time.Duration `default:"10ms" help:"Mean idle time of a client between operations."`
	Output   string        `short:"o" placeholder:"FILE" help:"Write the history to this file as JSON."`
}

func (f *clientFlags) buildHistoryConfig() history.Config {
	return history.Config{
		Prefix: fmt.Sprintf("history-%x", time.Now().UnixNano()), Seed: f.Seed,
		ClientCount: f.Clients, HotKeyCount: f.HotKeys, MaxSize: int64(f.MaxSize), Interval: f.Interval,
	}
}

// replicaFlags select an existing second site.
type replicaFlags struct {
	Endpoints  []string `placeholder:"URL" help:"S3 endpoints of the site to which the bucket is replicated under the same name. Implies --versions."`
	AdminAddrs []string `placeholder:"ADDRESS" help:"Admin addresses of that site."`
	AccessKey  string   `env:"KAVREL_REMOTE_ACCESS_KEY" help:"Root key of that site."`
	SecretKey  string   `env:"KAVREL_REMOTE_SECRET_KEY" help:"Its secret."`
}

type historyCommand struct {
	endpointFlags
	clientFlags
	Versions     bool          `help:"Enable versioning, and check the listing of all versions against the history."`
	Coding       bool          `help:"Write STANDARD_IA, and replace the bucket's lifecycle rules with a transition. Implies --versions."`
	WebhookAddr  string        `placeholder:"HOST:PORT" help:"Receive and check the bucket's events at this address, which the nodes must reach. Implies --versions."`
	AdminAddrs   []string      `placeholder:"ADDRESS" help:"Admin addresses, for a webhook or a replica."`
	Replica      replicaFlags  `embed:"" prefix:"replica-"`
	DrainTimeout time.Duration `default:"10m" help:"Timeout of the waits for the webhook's backlog and for the replica."`
}

func (c *historyCommand) Run(ctx context.Context, terminal console) (err error) {
	site, hasReplica := &recording.Site{}, len(c.Replica.Endpoints)+len(c.Replica.AdminAddrs) > 0
	if (hasReplica || c.WebhookAddr != "") && len(c.AdminAddrs) == 0 || hasReplica && len(c.Replica.AdminAddrs) == 0 {
		return errors.New("a webhook needs --admin-addrs, and a replica needs --admin-addrs and --replica-admin-addrs")
	}
	if site.Admins, err = monitor.NewClients(c.AdminAddrs, c.AccessKey, c.SecretKey); err != nil {
		return err
	}
	defer monitor.CloseClients(site.Admins)
	if site.Client, err = c.connect(ctx); err != nil {
		return err
	}
	defer site.Client.Close()
	config := recording.Config{History: c.buildHistoryConfig(), IsVersioned: c.Versions || c.Coding || c.WebhookAddr != "" || hasReplica, DrainTimeout: c.DrainTimeout}
	config.History.HasCodedPuts, config.History.AllowsReadOnly = c.Coding, hasReplica
	if config.IsVersioned {
		if err := site.EnableVersioning(ctx); err != nil {
			return err
		}
	}
	if hasReplica {
		if config.Replica, err = c.connectReplica(); err != nil {
			return err
		}
		defer config.Replica.Client.Close()
		defer monitor.CloseClients(config.Replica.Admins)
	}
	if c.WebhookAddr != "" {
		listener, err := net.Listen("tcp", c.WebhookAddr)
		if err != nil {
			return err
		}
		receiver := &recording.Receiver{}
		server := &http.Server{Handler: receiver, ReadTimeout: c.Timeout}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // A failure shows as a backlog.
		if err := site.AddWebhook(ctx, receiver, "http://"+listener.Addr().String()); err != nil {
			return err
		}
	}
	return c.recordAndCheck(ctx, terminal, site, config)
}

func (c *historyCommand) connectReplica() (_ *recording.Site, err error) {
	replica, config := &recording.Site{}, c.buildClientConfig()
	config.Endpoints, config.AccessKey, config.SecretKey = c.Replica.Endpoints, c.Replica.AccessKey, c.Replica.SecretKey
	if replica.Client, err = s3client.New(config); err == nil {
		replica.Admins, err = monitor.NewClients(c.Replica.AdminAddrs, config.AccessKey, config.SecretKey)
	}
	return replica, err
}

func (c *historyCommand) recordAndCheck(ctx context.Context, terminal console, site *recording.Site, config recording.Config) error {
	current, err := recording.Start(ctx, site, config)
	if err != nil {
		return err
	}
	fmt.Fprintf(terminal.progress, "recording for %s with seed %d\n", c.Duration, c.Seed)
	_ = s3client.Sleep(ctx, c.Duration) // Finish reports the end of ctx.
	if current.Stop(); config.Replica != nil {
		err = current.ReadReplica(ctx)
	}
	err = errors.Join(err, current.Finish(ctx))
	output := outputFlags{Output: c.Output}
	writeErr := output.writeResult(terminal, &current.Record, func(output io.Writer) error { return writeCounts(output, &current.Record) })
	return writeVerdict(terminal, errors.Join(err, writeErr, current.Record.Check(c.CheckTimeout)))
}

func writeCounts(output io.Writer, record *history.Record) error {
	counts := map[string]int{}
	record.AddCounts(counts)
	_, err := io.WriteString(output, history.FormatCounts(counts))
	return err
}

type checkCommand struct {
	checkFlags
	History string `arg:"" type:"existingfile" help:"JSON file of the history or faults command."`
}

func (c *checkCommand) Run(terminal console) error {
	var record history.Record
	if err := readJSON(c.History, &record); err != nil {
		return err
	}
	return writeVerdict(terminal, errors.Join(writeCounts(terminal.output, &record), record.Check(c.CheckTimeout)))
}

type faultsCommand struct {
	clusterFlags
	clientFlags
	Kinds       []faults.Kind     `default:"kill,kill-all,pause,wipe,wipe-zone,restore,rot" enum:"kill,kill-all,pause,wipe,wipe-zone,restore,rot,none" help:"Faults to inject: ${enum}."`
	Features    []faults.Feature  `enum:"versions,coding,events,replication,failover" help:"Further checks, with their own faults: ${enum}."`
	Setting     map[string]string `placeholder:"NAME=VALUE" help:"Cluster setting, as in --setting replace-after=1s. Repeatable."`
	Splits      int               `help:"Shard splits to request in each round and site, each just before a fault."`
	Delay       time.Duration     `default:"2s" help:"Mean time between two faults."`
	Round       time.Duration     `help:"Check and start with new keys after this time. Default: one round."`
	Soak        time.Duration     `placeholder:"INTERVAL" help:"Sample memory, goroutines, descriptors and disk use at this interval, and never restart node0."`
	RequireFlat bool              `help:"Fail if one of those still grows in the last third of the run."`
}

func (c *faultsCommand) Run(ctx context.Context, terminal console) error {
	if c.RequireFlat && c.Soak <= 0 || c.Round < 0 {
		return errors.New("--require-flat needs --soak, and --round must not be negative")
	}
	if c.Nodes == 0 && slices.Contains(c.Features, faults.FeatureCoding) {
		c.Nodes = codedFaultNodeCount
	}
	c.Nodes = cmp.Or(c.Nodes, defaultFaultNodeCount)
	config := faults.Config{
		Testbed: c.buildConfig(terminal), History: c.buildHistoryConfig(), Features: c.Features, Settings: c.Setting,
		Duration: c.Duration, RoundDuration: c.Round, MeanDelay: c.Delay, SplitCount: c.Splits, SampleInterval: c.Soak, CheckTimeout: c.CheckTimeout,
	}
	for _, kind := range c.Kinds {
		if kind != "none" {
			config.Kinds = append(config.Kinds, kind)
		}
	}
	result, err := faults.Run(ctx, config)
	if c.RequireFlat {
		err = errors.Join(err, result.CheckGrowth())
	}
	output := outputFlags{Output: c.Output}
	return writeVerdict(terminal, errors.Join(err, output.writeResult(terminal, result, result.WriteText)))
}

// writeVerdict prints the last line of a consistency command and returns err.
func writeVerdict(terminal console, err error) error {
	verdict := "pass"
	if err != nil {
		verdict = "fail"
	}
	fmt.Fprintln(terminal.output, "verdict", verdict)
	return err
}
