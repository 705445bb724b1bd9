package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

const (
	leadershipTransferTimeout = 3 * time.Second
	// requestDrainTimeout is how long a graceful stop lets S3 requests run while none of them transfers a body.
	requestDrainTimeout = 20 * time.Second
	// defaultStopTransferTimeout is the default of Config.StopTransferTimeout. The stop timeouts in deploy/ exceed it by stopTimeout.
	defaultStopTransferTimeout = 10 * time.Minute
	transferPollInterval       = time.Second
)

// Run serves on the operating system's disks and network until ctx ends, and then stops gracefully.
// It calls exit, which must end the process, where it cannot stop.
func Run(ctx context.Context, config Config, exit func(status int)) error {
	if err := cluster.CheckClockRange(time.Now()); err != nil {
		return err
	}
	defer enforceClockRange(config.Logger, exit)()
	defer enforceClockLimit(cluster.GetClockRangeEnd(), config.Logger, exit)()
	if disk.IsInsideDirectory(config.RuntimeDirectory, config.DataDirectory) {
		return fmt.Errorf("--runtime-dir %s is inside --data-dir %s, so a restored disk would go unnoticed; choose another directory",
			config.RuntimeDirectory, config.DataDirectory)
	}
	bootID, err := readBootID()
	if err != nil {
		return fmt.Errorf("read the machine's boot ID: %w", err)
	}
	// The data directory holds users' objects and the secrets of their access keys.
	syscall.Umask(0o077)
	exitProcess := func(err error) {
		config.Logger.Error("stopping, because the metadata disk failed", "error", err)
		exit(1)
	}
	watchdog := &diskWatchdog{}
	go watchdog.run(ctx, exitProcess)
	lock, err := watchCall(watchdog, func() (io.Closer, error) { return lockDataDirectory(config.DataDirectory, fstabPath) })
	if err != nil {
		return err
	}
	defer lock.Close()
	stopProgress := make(chan struct{}, 1)
	defer enforceStopTimeout(ctx, config.StopDelay, stopProgress, config.Logger, exit)()
	mounts, err := checkMounts(config, fstabPath)
	if err != nil {
		return err
	}
	fileSystem := watchedFileSystem{vfs.Default, watchdog}
	return runIncarnations(ctx, config, watchdog, Environment{
		DrawRandom: rand.Uint64,
		Network:    &transport.OSNetwork{}, ServerNetwork: &transport.OSNetwork{},
		MetadataFileSystem: inodeAwareFileSystem{fileSystem}, RuntimeFileSystem: fileSystem, BodyFileSystem: mountGuard{disk.OS{}, mounts},
		BootID: strings.TrimSpace(bootID), ReadBirthTime: readBirthTime, ReadProcessorTimes: readProcessorTimes,
		OnFatalError: exitProcess, ExitProcess: exitProcess, stopProgress: stopProgress,
	})
}

// runIncarnations restarts the node whenever the cluster has replaced it or its metadata is corrupt.
func runIncarnations(ctx context.Context, config Config, watchdog *diskWatchdog, environment Environment) error {
	for {
		n, err := Start(config, environment)
		if err != nil {
			return err
		}
		config.Logger.Info("node started", "name", config.Name, "id", n.Endpoint.Node().String(), "peer", n.Endpoint.Address(), "s3", config.S3Address)
		watchdog.isServing.Store(true)
		// This runs before the other closers, because a restart waits for them.
		n.deferClose(func() { watchdog.isServing.Store(false) })
		if err = n.Serve(ctx); !IsRestartRequired(err) {
			return err
		}
	}
}

// Serve waits until ctx ends or the node fails, and closes the node. If IsRestartRequired holds for the result,
// the caller starts the node again.
func (n *Node) Serve(ctx context.Context) error {
	err := n.waitForStop(ctx)
	closeErr := n.Close()
	if errors.Is(err, control.ErrNodeReplaced) {
		if err := n.quarantineMetadata(err); err != nil {
			return err
		}
	}
	return errors.Join(err, closeErr)
}

// waitForStop returns the node's failure, or nil after ctx has ended and the node has drained.
func (n *Node) waitForStop(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			n.leaveLoadBalancers()
			n.drainAndTransferLeaderships()
			return nil
		case err := <-n.Control.Failure():
			return err
		case refusal := <-n.Endpoint.WatchRefusal():
			if err := n.handleRefusal(refusal); err != nil {
				return err
			}
		case err := <-n.serveErrors:
			return err
		case err := <-n.Metadata.WatchCorruption():
			n.config.Logger.Warn("restarting to salvage the metadata", "cause", err)
			return err
		}
	}
}

// drainAndTransferLeaderships lets running requests finish and transfers the node's leaderships.
func (n *Node) drainAndTransferLeaderships() {
	if err := n.drainRequests(); err != nil {
		n.config.Logger.Warn("stopping before all requests have finished", "error", err)
	}
	if n.Replicas != nil {
		ctx, cancel := context.WithTimeout(context.Background(), leadershipTransferTimeout)
		defer cancel()
		n.Replicas.TransferLeaderships(ctx)
		n.Host.PrepareStop()
	}
}
