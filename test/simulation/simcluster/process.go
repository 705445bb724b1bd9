package simcluster

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

const (
	nodeMemoryBytes      = 16 << 20
	repairBytesPerSecond = 400 << 20
)

// process is one run of the server on a machine.
type process struct {
	machine     *Machine
	environment node.Environment
	bodies      *disktest.FileSystem
	node        atomic.Pointer[node.Node]
	// isDetached is set once the process has ended as far as the machine is concerned.
	isDetached atomic.Bool
	ctx        context.Context
	cancel     context.CancelFunc
	done       chan struct{}
}

func newProcessLocked(m *Machine) *process {
	p := &process{machine: m, bodies: m.disks.Bodies, done: make(chan struct{})}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	m.disks.Bodies.SetInjector(func(operation disktest.Operation, path string) error { return p.inject(VolumeBodies, operation, path) })
	birthTime := m.disks.birthTime
	p.environment = node.Environment{
		Network: m.host, ServerNetwork: m.host, BodyFileSystem: m.disks.Bodies, BootID: strconv.Itoa(m.Index) + "-" + strconv.Itoa(m.bootCount),
		Dial:               m.dialOutside,
		ReadProcessorTimes: m.readProcessorTimes,
		MetadataFileSystem: p.wrapFileSystem(VolumeMetadata, metadataVolume{m.disks.Metadata, p}),
		RuntimeFileSystem:  p.wrapFileSystem(VolumeRuntime, m.runtime),
		ReadBirthTime:      func(string) (time.Time, error) { return birthTime, nil },
		DelayRetry:         newRetryDelayer(),
		DrawRandom:         m.drawRandom,
		ExitProcess:        func(err error) { m.recordExit(p, err) },
		OnFatalError: func(err error) {
			m.recordExit(p, err)
			runtime.Goexit()
		},
	}
	if m.cluster.config.HasSeparateMetadataDisk {
		p.environment.BodyFileSystem = separateBodyDisks{m.disks.Bodies}
	}
	return p
}

// separateBodyDisks gives DataDirectory a device of its own.
type separateBodyDisks struct{ *disktest.FileSystem }

func (d separateBodyDisks) GetUsage(directory string) (disk.Usage, error) {
	if directory == DataDirectory {
		return disk.Usage{DeviceNumber: 1}, nil
	}
	return d.FileSystem.GetUsage(directory)
}

func (p *process) wrapFileSystem(volume Volume, fileSystem vfs.FS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData:
			return p.inject(volume, disktest.OpSync, op.Path)
		case errorfs.OpFileRead, errorfs.OpFileReadAt:
			return p.inject(volume, disktest.OpRead, op.Path)
		case errorfs.OpFileClose, errorfs.OpFileSyncTo:
			return nil
		}
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return p.inject(volume, disktest.OpWrite, op.Path)
		}
		return p.inject(volume, disktest.OpInspect, op.Path)
	}))
}

func (p *process) inject(volume Volume, operation disktest.Operation, path string) (err error) {
	if injector := p.machine.injector.Load(); injector != nil && !p.isDetached.Load() {
		err = (*injector)(volume, operation, path)
	}
	// The operation waits for a copy of the disks that is in progress.
	p.machine.mutex.Lock()
	defer p.machine.mutex.Unlock()
	if p.isDetached.Load() {
		return nil
	}
	return err
}

func (p *process) makeNodeConfig() node.Config {
	m := p.machine
	config := node.Config{
		Name: m.Name, Zone: m.Name, DataDirectory: DataDirectory, RuntimeDirectory: runtimeDirectory,
		PeerAddress: m.GetPeerAddress(), S3Address: m.GetS3Address(), AdminAddress: m.GetAdminAddress(),
		MemoryBytes: nodeMemoryBytes, RepairBytesPerSecond: repairBytesPerSecond, RetainedEntryCount: m.cluster.config.RetainedEntryCount,
		ClusterSecrets: [][]byte{[]byte("simulated cluster secret")}, RootKeys: []cluster.AccessKey{{ID: AccessKey, Secret: SecretKey}},
		Logger: m.cluster.log.newLogger(m.Name, &p.isDetached), Clock: m.ReadClock,
		Destinations: map[string]destination.Destination{ModelRemoteName: &m.cluster.Destination},
	}
	for index := range m.cluster.config.BodyDirectoryCount {
		config.BodyDirectories = append(config.BodyDirectories, GetBodyDirectory(index))
	}
	for index := range max(m.cluster.config.NodeCount, len(m.cluster.ListMachines())) {
		config.JoinAddresses = append(config.JoinAddresses, transporttest.GetAddress(index))
	}
	if configure := m.cluster.config.ConfigureNode; configure != nil {
		configure(m, &config)
	}
	return config
}

// run serves until the process ends. It sends the result of the first start to started.
func (p *process) run(started chan<- error) {
	var err error
	var reportOnce sync.Once
	defer func() {
		if value := recover(); value != nil {
			// Pebble panics with its commit mutex locked, so closing it would block and hide the panic.
			panic(value)
		}
		if n := p.node.Load(); n != nil {
			// OnFatalError ended this goroutine while it closed the components that use the failed database.
			_ = n.Metadata.Close()
		}
		p.machine.recordExit(p, err)
		reportOnce.Do(func() { started <- cmp.Or(err, errProcessEnded) })
		close(p.done)
	}()
	for shouldStart := true; shouldStart && !p.isDetached.Load(); shouldStart = node.IsRestartRequired(err) {
		var n *node.Node
		if n, err = node.Start(p.makeNodeConfig(), p.environment); err != nil {
			return
		}
		p.machine.cluster.Logf("%s has node ID %s", p.machine, n.Endpoint.Node())
		p.node.Store(n)
		reportOnce.Do(func() { started <- nil })
		err = n.Serve(p.ctx)
		p.node.Store(nil)
		// The next process gets a copy of the disks, but a real one would meet the lock of a call that still hangs.
		if p.bodies.GetLockCount() > 0 {
			err = errors.New("the stopped node has left a body directory locked")
		}
	}
}
