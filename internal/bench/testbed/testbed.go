// Package testbed provides what the local benchmarks share: a temporary cluster with a bucket, and a monitor.
package testbed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	// BatchWorkerCount is the concurrency of preloads and read-backs.
	BatchWorkerCount = 128
	// BucketName is the bucket of every testbed.
	BucketName = "bench"

	startTimeout = 3 * time.Minute
	prefixCount  = 1000
)

// Config configures Run.
type Config struct {
	// Binary is the kavrel executable. If it is empty, Run builds one from the current module.
	Binary string
	// ParentDirectory receives the cluster's temporary directory. It defaults to os.TempDir.
	ParentDirectory string
	NodeCount       int
	ShardCount      int
	// ZoneCount, unless zero, replaces a zone for each node.
	ZoneCount   int
	ServerFlags []string
	// ServerLauncher is that of localcluster.Config.
	ServerLauncher []string
	// HealTimeout limits each wait for healing.
	HealTimeout time.Duration
	// ShouldKeepData makes Run preserve the data directories.
	ShouldKeepData bool
	// Progress receives one line per phase. It may be nil.
	Progress io.Writer
}

// Testbed is a running cluster with an empty bucket.
type Testbed struct {
	*localcluster.Cluster
	// AdminClients has one client per node.
	AdminClients []*adminapi.Client

	config    Config
	directory string
	startTime time.Time
	clients   []*s3client.Client
}

// Run starts a cluster in a new directory, calls benchmark and removes the cluster.
// It cancels the benchmark and fails if a node crashes or the file system has less than 1 GiB left.
// After a failure, the nodes' logs are preserved and the error names their directory.
func Run(ctx context.Context, config Config, benchmark func(context.Context, *Testbed) error) (err error) {
	bed := &Testbed{config: config, startTime: time.Now()}
	if bed.directory, err = os.MkdirTemp(config.ParentDirectory, "kavrel-bench-"); err != nil {
		return fmt.Errorf("create cluster directory: %w", err)
	}
	if err = bed.startCluster(ctx); err == nil {
		group, groupContext := errgroup.WithContext(ctx)
		watchContext, stopWatching := context.WithCancel(groupContext)
		group.Go(func() error { return bed.watchHealth(watchContext) })
		group.Go(func() error {
			defer stopWatching()
			return benchmark(groupContext, bed)
		})
		err = group.Wait()
	}
	return bed.close(err)
}

func (b *Testbed) startCluster(ctx context.Context) (err error) {
	config := localcluster.Config{
		Binary: b.config.Binary, Directory: b.directory, Environment: []string{localcluster.SmallReserveVariable},
		NodeCount: b.config.NodeCount, ShardCount: b.config.ShardCount, ServerFlags: b.config.ServerFlags, ServerLauncher: b.config.ServerLauncher,
	}
	if config.Binary == "" {
		b.Logf("building kavrel")
		if config.Binary, err = localcluster.BuildBinary(ctx, b.directory); err != nil {
			return err
		}
	}
	if err := config.ChooseFreeAddresses(); err != nil {
		return err
	}
	if b.Cluster, err = localcluster.New(config); err != nil {
		return err
	}
	var adminAddresses []string
	for _, node := range b.ListNodes() {
		if b.config.ZoneCount > 0 {
			node.Zone = fmt.Sprint("zone", node.Index%b.config.ZoneCount)
		}
		adminAddresses = append(adminAddresses, node.AdminAddress)
	}
	credentials := b.GetConfig().Credentials
	if b.AdminClients, err = monitor.NewClients(adminAddresses, credentials.AccessKey, credentials.SecretKey); err != nil {
		return err
	}
	b.Logf("starting %d nodes with %d shards in %s; admin address of node0: %s", config.NodeCount, b.GetConfig().ShardCount, b.directory, b.GetNode(0).AdminAddress)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := b.Start(ctx); err != nil {
		return err
	}
	client, err := b.NewClient(b.ListEndpoints(), 0)
	if err != nil {
		return err
	}
	return client.EnsureBucket(ctx)
}

// CloseIdleConnections closes those of every client.
func (b *Testbed) CloseIdleConnections() {
	for _, client := range b.clients {
		client.Close()
	}
	monitor.CloseClients(b.AdminClients)
}

func (b *Testbed) close(benchmarkErr error) error {
	b.CloseIdleConnections()
	if b.Cluster == nil {
		return errors.Join(benchmarkErr, os.RemoveAll(b.directory))
	}
	err := errors.Join(benchmarkErr, b.CheckCrashes())
	if b.config.ShouldKeepData {
		b.Logf("data and logs are in %s", b.directory)
		return errors.Join(err, b.Close())
	}
	if logDirectory := b.directory + "-logs"; err != nil && os.Rename(filepath.Dir(b.GetNode(0).LogPath), logDirectory) == nil {
		err = fmt.Errorf("%w\nnode logs are in %s", err, logDirectory)
	}
	return errors.Join(err, b.Destroy())
}

// Logf writes one progress line, prefixed with the seconds since the start.
func (b *Testbed) Logf(format string, arguments ...any) {
	fmt.Fprintf(cmp.Or(b.config.Progress, io.Discard), "[%6.1f s] %s\n", time.Since(b.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// NewClient returns a client of the bucket that Run closes. A timeout of 0 selects the client's default.
func (b *Testbed) NewClient(endpoints []string, timeout time.Duration) (*s3client.Client, error) {
	return b.ConnectClient(s3client.Config{Endpoints: endpoints, Timeout: timeout})
}

// ConnectClient is NewClient for any config. It sets the bucket and the keys.
func (b *Testbed) ConnectClient(config s3client.Config) (*s3client.Client, error) {
	credentials := b.GetConfig().Credentials
	config.Bucket, config.AccessKey, config.SecretKey = BucketName, credentials.AccessKey, credentials.SecretKey
	client, err := s3client.New(config)
	if err == nil {
		b.clients = append(b.clients, client)
	}
	return client, err
}

// NewGenerator returns a load generator with a new seed and body sizes from minSize to maxSize.
func (b *Testbed) NewGenerator(endpoints []string, minSize, maxSize int64, maxAttempts int) (*load.Generator, error) {
	client, err := b.NewClient(endpoints, 0)
	if err != nil {
		return nil, err
	}
	config := NewLoadConfig(minSize, maxSize)
	config.MaxAttempts = maxAttempts
	return load.NewGenerator(client, config)
}

// NewLoadConfig returns the defaults of a generator with a new seed.
func NewLoadConfig(minSize, maxSize int64) load.Config {
	dataset := load.DatasetConfig{Seed: rand.Uint64(), MinSize: minSize, MaxSize: maxSize, PrefixCount: prefixCount}
	return load.Config{DatasetConfig: dataset, MaxAttempts: load.DefaultMaxAttempts}
}

// Preload writes keyCount keys in a closed loop, waits until every copy exists and returns the writes per second.
func (b *Testbed) Preload(ctx context.Context, generator *load.Generator, keyCount int) (float64, error) {
	b.Logf("preloading %d objects", keyCount)
	report := generator.Preload(ctx, keyCount, BatchWorkerCount)
	if err := report.Check(); err != nil {
		return 0, fmt.Errorf("preload: %w", err)
	}
	total := report.Totals[load.KindPut]
	b.Logf("preloaded at %.0f objects/s, %.0f MiB/s, with %d retries", total.PerSecond, total.MiBPerSecond, total.Retries)
	return total.PerSecond, b.WaitHealed(ctx, b.config.HealTimeout)
}

// SettleDisk flushes the page cache and idles for duration, so that earlier writes and deletions do not
// inflate the latencies of the next phase.
func (b *Testbed) SettleDisk(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		b.Logf("syncing the disk and idling for %s", duration)
		syscall.Sync()
	}
	return s3client.Sleep(ctx, duration)
}

// VerifyHealed waits until the cluster is healed, and then rereads and rehashes every copy.
func (b *Testbed) VerifyHealed(ctx context.Context) error {
	b.Logf("verifying every copy")
	if err := b.WaitHealed(ctx, b.config.HealTimeout); err != nil {
		return err
	}
	return b.Verify(ctx)
}

// RepairCorruption makes the cluster find and replace corrupt copies sooner than its scrub would,
// and verifies that none is left.
func (b *Testbed) RepairCorruption(ctx context.Context) error {
	_ = b.Verify(ctx) // It fails if it finds a corrupt copy, which is expected here.
	return b.VerifyHealed(ctx)
}
