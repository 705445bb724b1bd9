package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	restartInterval = 250 * time.Millisecond
	// usageCheckInterval is how often a node measures its free space.
	usageCheckInterval = 2 * time.Second
	// A volume of this size has the smallest segments.
	volumeBytes     = 128 << 20
	fullVolumeBytes = 256 << 10
)

// host is a machine with the faults that apply to it and a service manager that restarts its process.
type host struct {
	*simcluster.Machine
	// downCount faults keep the process from starting, and fullCount faults keep the body volume full.
	downCount, fullCount atomic.Int32
	// bodyFaultCount faults may have taken a body disk out of service, which hides its bodies until a restart.
	bodyFaultCount atomic.Int32
	// metadataOutageCount faults fail every read of the metadata volume. A node with an empty one starts nevertheless.
	metadataOutageCount atomic.Int32
	// isRetired means that the machine never starts again.
	isRetired atomic.Bool
	// hasOldIndex means that a fault may have restored the index rows of deleted bodies.
	hasOldIndex       atomic.Bool
	hadMetadataDamage atomic.Bool
	// copyCount other machines run with a copy of the disks.
	copyCount atomic.Int32
	hadCopy   atomic.Bool

	mutex         sync.Mutex
	injectors     []*simcluster.Injector
	damagedRanges []damagedRange
	damagedTables []damagedTable
	// firstShardCounts has the number of shards at the time when each replica on the machine was first seen.
	firstShardCounts map[groupReplica]int
	// replacedBodies has the body volumes that a fault has replaced without the index.
	replacedBodies []*disktest.FileSystem

	// hadForeignDisk means that another node's body disk was mounted, on which a start fails.
	hadForeignDisk atomic.Bool
}

// addHost installs the injectors of machine and starts its supervisor.
func (r *run) addHost(machine *simcluster.Machine) {
	h := &host{Machine: machine, firstShardCounts: map[groupReplica]int{}}
	machine.SetInjector(h.inject)
	h.addInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
		if isSync(volume, operation) {
			time.Sleep(rand.N(r.schedule.diskLatency))
		}
		return nil
	})
	r.mutex.Lock()
	r.hosts = append(r.hosts, h)
	r.mutex.Unlock()
	r.services.Go(func() { r.supervise(r.ctx, h) })
	r.services.Go(func() { r.runRejoinProcedure(h) })
}

// isSync reports whether a delay of the operation acts as a slow sync. The metadata volume cannot be delayed,
// but the log writer updates the marker before it acknowledges a sync.
func isSync(volume simcluster.Volume, operation disktest.Operation) bool {
	return volume == simcluster.VolumeBodies && operation == disktest.OpSync || volume == simcluster.VolumeRuntime && operation == disktest.OpWrite
}

func (h *host) addInjector(injector simcluster.Injector) (remove func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.injectors = append(slices.Clip(h.injectors), &injector)
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.injectors = slices.DeleteFunc(slices.Clone(h.injectors), func(other *simcluster.Injector) bool { return other == &injector })
	}
}

func (h *host) inject(volume simcluster.Volume, operation disktest.Operation, path string) error {
	h.mutex.Lock()
	injectors := h.injectors
	h.mutex.Unlock()
	for _, injector := range injectors {
		if err := (*injector)(volume, operation, path); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) supervise(ctx context.Context, h *host) {
	for isRunning := true; isRunning && !h.isRetired.Load(); isRunning = async.Sleep(ctx, restartInterval) {
		h.recordReplicas(r.cluster.GetMap())
		capacity := int64(volumeBytes)
		if h.fullCount.Load() > 0 {
			capacity = fullVolumeBytes
		}
		h.GetDisks().Bodies.SetCapacity(capacity)
		if err := h.GetExitError(); err != nil && !h.isExpectedExit(err) {
			r.fail("%v", err)
		} else if errors.Is(err, control.ErrNodeRemoved) && h.hadMetadataDamage.Load() {
			// A rollback has restored a removed predecessor, and the error asks for an empty directory.
			h.WipeMetadata()
		} else if errors.Is(err, node.ErrDuplicateNode) && h.copyCount.Load() == 0 {
			// The error asks for this once the copy is gone. A wipe may have deleted the file already.
			h.EditDisks(func(disks simcluster.Disks) { _ = disks.Metadata.Remove(simcluster.DataDirectory + "/duplicate") })
		}
		if h.downCount.Load() == 0 {
			// A failed start is also the exit error.
			_ = h.Start()
		}
	}
}

func (h *host) isExpectedExit(err error) bool {
	if h.hadForeignDisk.Load() && errors.Is(err, chunkstore.ErrForeignDisk) {
		return true
	}
	hadOtherAddress := h.hadCopy.Load() || h.GetPeerAddress() != transporttest.GetAddress(h.Index)
	if h.hadCopy.Load() && errors.Is(err, node.ErrDuplicateNode) ||
		hadOtherAddress && h.hadMetadataDamage.Load() && errors.Is(err, control.ErrDuplicateName) {
		return true
	}
	// Pebble passes on only the text of a fatal error.
	return strings.Contains(err.Error(), disktest.ErrInjected.Error()) || errors.Is(err, disk.ErrNoSpace) || errors.Is(err, control.ErrNodeRemoved)
}
