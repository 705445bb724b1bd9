package simcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// Volume names one of a machine's file systems.
type Volume uint8

// Volumes. VolumeRuntime holds the sync marker, which is written after each sync of the Raft log.
const (
	VolumeMetadata Volume = iota
	VolumeBodies
	VolumeRuntime
)

// Injector runs before each disk operation of a machine's process. It may kill the machine or cut its power, and
// the operation then has no effect. An error fails the operation; a failed metadata sync ends the process.
// It must not sleep for VolumeMetadata: Pebble holds mutexes across I/O, and a wait for one stops the simulated clock.
type Injector func(volume Volume, operation disktest.Operation, path string) error

// Machine is one host with its disks and at most one server process. Its methods are safe for concurrent use.
type Machine struct {
	Index int
	// Name is the host name, the node name and the zone.
	Name string

	cluster            *Cluster
	injector           atomic.Pointer[Injector]
	clockOffset        atomic.Pointer[time.Duration]
	addressChangeCount atomic.Int32
	// foreignBytes of the metadata volume belong to another program.
	foreignBytes   atomic.Int64
	stealStartTime atomic.Pointer[time.Time]

	// mutex also keeps disk operations from starting, so copies of several volumes show one instant.
	mutex         sync.Mutex
	disks         Disks
	runtime       *vfs.MemFS
	unusedRuntime *vfs.MemFS
	bootCount     int
	host          *transporttest.Host
	process       *process
	exitError     error
	// random gives the machine's node IDs, whatever the other machines draw meanwhile.
	random *rand.Rand
}

func newMachine(c *Cluster, index int) *Machine {
	return &Machine{
		Index: index, Name: transporttest.GetHostName(index), cluster: c, disks: NewDisks(), runtime: vfs.NewMem(), unusedRuntime: vfs.NewMem(),
		random: rand.New(rand.NewPCG(c.config.Seed, 2+uint64(index))),
	}
}

func (m *Machine) drawRandom() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.Uint64()
}

func (m *Machine) String() string { return m.Name }

// GetS3Address returns the HOST:PORT of the machine's S3 server.
func (m *Machine) GetS3Address() string { return net.JoinHostPort(m.Name, "9000") }

// GetAdminAddress returns the HOST:PORT of the machine's admin server.
func (m *Machine) GetAdminAddress() string { return net.JoinHostPort(m.Name, "9001") }

// Start powers the machine on and returns once its node serves. It does nothing if the process is running.
// Like the real server, the process restarts its node as a new incarnation when the cluster has replaced it.
func (m *Machine) Start() error {
	m.mutex.Lock()
	if m.process != nil {
		m.mutex.Unlock()
		return nil
	}
	m.host = m.cluster.Network.StartHost(m.Name)
	p := newProcessLocked(m)
	m.process, m.exitError = p, nil
	m.mutex.Unlock()
	m.cluster.Logf("start %s", m)
	started := make(chan error, 1)
	m.cluster.processes.Go(func() { p.run(started) })
	return <-started
}

// GetNode returns the running node, or nil. Its components are unusable once the process has ended.
func (m *Machine) GetNode() *node.Node {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process == nil {
		return nil
	}
	return m.process.node.Load()
}

// GetExitError returns the error with which the latest process exited by itself, or nil.
func (m *Machine) GetExitError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.exitError
}

// Stop ends the process gracefully, as SIGTERM does, and waits for it.
func (m *Machine) Stop() {
	m.mutex.Lock()
	p := m.process
	m.mutex.Unlock()
	if p != nil {
		m.cluster.Logf("stop %s", m)
		p.cancel()
		<-p.done
	}
}

// Kill ends the process as SIGKILL does: peers see their connections reset, and the marker and all writes survive.
// Writes that were unsynced count as durable from then on.
func (m *Machine) Kill() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killLocked()
}

func (m *Machine) killLocked() {
	if m.process != nil {
		m.cluster.Logf("the process of %s ends", m)
		m.host.Crash()
		// An SDK discards a pooled connection that was reset. This transport would spend an attempt on it.
		m.cluster.requests.CloseIdleConnections()
		m.disks, m.runtime = m.disks.clone(), cloneFileSystem(m.runtime)
		m.detachProcessLocked()
	}
}

// CutPower stops the machine without closing its connections. The marker is lost, and each unsynced block and
// directory entry survives with probability unsyncedPercent/100. It also applies to a machine without a process.
func (m *Machine) CutPower(unsyncedPercent int) {
	seed := m.cluster.drawSeed()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cluster.Logf("%s loses power and keeps %d%% of its unsynced writes", m, unsyncedPercent)
	if m.host != nil {
		m.host.CrashSilently()
	}
	m.disks, m.runtime = m.disks.cloneAfterPowerLoss(seed, unsyncedPercent), vfs.NewMem()
	m.bootCount++
	m.detachProcessLocked()
}

// detachProcessLocked lets the process close its components, on file systems that the machine no longer uses.
func (m *Machine) detachProcessLocked() {
	if m.process != nil {
		m.process.isDetached.Store(true)
		m.process.cancel()
		m.process = nil
	}
}

// GetDisks returns the file systems in use, for example to damage or resize them. The end of a process replaces them.
func (m *Machine) GetDisks() Disks {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.disks
}

// CaptureImage returns a copy of the disks, like a volume snapshot. The process may be running.
func (m *Machine) CaptureImage() Disks {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.disks.clone()
}

// RestoreImage kills the process and replaces each volume for which image has a file system with a copy of that.
// The marker survives unless CutPower is called too.
func (m *Machine) RestoreImage(image Disks) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killLocked()
	m.cluster.Logf("replace disks of %s: metadata %t, bodies %t", m, image.Metadata != nil, image.Bodies != nil)
	if image.Metadata != nil {
		m.disks.Metadata, m.disks.birthTime = cloneFileSystem(image.Metadata), image.birthTime
	}
	if image.Bodies != nil {
		m.disks.Bodies = image.Bodies.Clone()
	}
}

// SwapRuntimeDirectory kills the process and exchanges its runtime directory with the machine's second one, which
// is empty at first. Two calls have the effect of volumes that move to another host and back.
func (m *Machine) SwapRuntimeDirectory() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.killLocked()
	m.cluster.Logf("%s changes its runtime directory", m)
	m.runtime, m.unusedRuntime = m.unusedRuntime, m.runtime
}

// Wipe kills the process and empties all disks.
func (m *Machine) Wipe() { m.RestoreImage(NewDisks()) }

// WipeMetadata kills the process and empties the metadata disk.
func (m *Machine) WipeMetadata() { m.RestoreImage(Disks{Metadata: NewDisks().Metadata}) }

// WipeBodies kills the process and empties the body disks.
func (m *Machine) WipeBodies() { m.RestoreImage(Disks{Bodies: NewDisks().Bodies}) }

// SetInjector replaces the injector, which outlasts restarts. Nil removes it.
func (m *Machine) SetInjector(injector Injector) {
	if injector == nil {
		m.injector.Store(nil)
	} else {
		m.injector.Store(&injector)
	}
}

// Pause approximates SIGSTOP, since goroutines cannot be suspended: until resume is called, all the machine's
// traffic is queued and its body I/O and log writer block. Its timers still fire. It replaces the injector.
func (m *Machine) Pause() (resume func()) {
	m.cluster.Logf("pause %s", m)
	resumed := make(chan struct{})
	m.cluster.Network.Isolate(m.Name)
	m.SetInjector(func(volume Volume, _ disktest.Operation, _ string) error {
		if volume != VolumeMetadata {
			<-resumed
		}
		return nil
	})
	return sync.OnceFunc(func() {
		m.cluster.Logf("resume %s", m)
		m.SetInjector(nil)
		m.cluster.Network.Reconnect(m.Name)
		close(resumed)
	})
}

// errProcessEnded is the result of a Start during which the process was killed.
var errProcessEnded = errors.New("process ended")

// recordExit ends p, unless a fault already has.
func (m *Machine) recordExit(p *process, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process != p {
		return
	}
	if err != nil {
		m.exitError = fmt.Errorf("%s exited: %w", m, err)
		m.cluster.Logf("%v", m.exitError)
	}
	m.killLocked()
}

// StartStealing makes the machine report from now on that its host withholds half of its processor time. It slows nothing down.
func (m *Machine) StartStealing() { m.stealStartTime.Store(new(time.Now())) }

func (m *Machine) readProcessorTimes() (node.ProcessorTimes, error) {
	times := node.ProcessorTimes{BusySeconds: float64(time.Now().UnixMicro()) / 1e6}
	if startTime := m.stealStartTime.Load(); startTime != nil {
		times.StealSeconds = time.Since(*startTime).Seconds()
	}
	return times, nil
}
