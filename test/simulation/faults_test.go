package simulation

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

type faultKind struct {
	name string
	// inject causes the fault and returns when it is over.
	inject func(*fault)
}

func listFaultKinds() []*faultKind {
	return []*faultKind{
		{"reset connections", (*fault).resetConnections},
		{"slow network", (*fault).slowDownNetwork},
		{"isolate a node", (*fault).isolateHost},
		{"partition", (*fault).partitionNetwork},
		{"block single links", (*fault).blockLinks},
		{"pause", (*fault).pauseHost},
		{"wrong clock", (*fault).setWrongClock},
		{"duplicated and delayed requests", (*fault).duplicateRequests},
		{"colliding invocation IDs", (*fault).collideInvocationIDs},
		{"stop", (*fault).stopProcess},
		{"crash", (*fault).crashHost},
		{"crash at a disk operation", (*fault).crashAtDiskOperation},
		{"power loss everywhere", (*fault).cutAllPower},
		{"crash loop", (*fault).crashRepeatedly},
		{"slow disks", (*fault).slowDownDisks},
		{"body disk errors", (*fault).failBodyDisk},
		{"failed metadata sync", (*fault).failMetadataSync},
		{"full disk", (*fault).fillDisk},
		{"lost holes", (*fault).loseHoles},
		{"full metadata volumes", (*fault).fillMetadataVolumes},
		{"wipe", (*fault).wipeDisks},
		{"rollback", (*fault).rollBackDisks},
		{"rollback while a node lags", (*fault).rollBackWhileHostLags},
		{"clean reboot", (*fault).rebootCleanly},
		{"rollback beside an old runtime directory", (*fault).rollBackToOldMarker},
		{"rollback to a clean stop", (*fault).rollBackToCleanStop},
		{"rot", (*fault).damageSegments},
		{"body read errors", (*fault).failBodyReads},
		{"read-only body disk", (*fault).makeBodyDiskReadOnly},
		{"descriptor limit", (*fault).exhaustFileDescriptors},
		{"unmounted body disk", (*fault).bootWithoutBodyDisk},
		{"foreign body disk", (*fault).mountForeignDisk},
		{"hung body disk", (*fault).hangBodyDisk},
		{"metadata rot", (*fault).damageMetadata},
		{"metadata table rot", (*fault).damageTable},
		{"quarantine replicas", (*fault).quarantineReplicas},
		{"wrong row", (*fault).writeWrongRow},
		{"replace a machine", (*fault).replaceMachine},
		{"change addresses", (*fault).changeAddresses},
		{"add a node", (*fault).addNode},
		{"drain a node", (*fault).drainNode},
		{"drain a disk", (*fault).drainDisk},
		{"crashes before body syncs", (*fault).crashBeforeBodySyncs},
		{"wipe beside a crashed leader", (*fault).wipeBesideCrashedLeader},
		{"leadership transfers", (*fault).transferLeaderships},
		{"kill of a stalled candidate", (*fault).killStalledCandidate},
		{"lost or old metadata markers", (*fault).replaceMarkerFiles},
		{"bad metadata sector", (*fault).failMetadataSector},
		{"metadata device outage", (*fault).startWithoutMetadataDevice},
		{"rollback with a copied marker", (*fault).rollBackWithMarker},
		{"copied data directory", (*fault).runCopyOfNode},
		{"empty data directory", (*fault).startWithEmptyDirectory},
		{"data directory of another node", (*fault).startWithForeignDirectory},
		{"unread rot before a move", (*fault).damageSegmentsBeforeMove},
	}
}

// fault is a running step.
type fault struct {
	*run
	// ctx ends when the fault should.
	ctx    context.Context
	random *rand.Rand
	target *host
}

func (r *run) injectFault(ctx context.Context, s step) {
	ctx, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	f := &fault{run: r, ctx: ctx, random: rand.New(rand.NewPCG(s.seed, 0))}
	hosts := r.listHosts()
	f.target = choose(f.random, hosts...)
	group := choose(f.random, cluster.ControlGroup, r.drawShard(f.random))
	if leader := r.cluster.FindLeader(group); f.random.IntN(3) == 0 {
		if index := slices.IndexFunc(hosts, func(h *host) bool { return h.Machine == leader }); index >= 0 {
			f.target = hosts[index]
		}
	}
	r.cluster.Logf("fault begins: %s, %s, %s", s.kind.name, f.target, s.duration)
	s.kind.inject(f)
	r.cluster.Logf("fault ends: %s, %s", s.kind.name, f.target)
}

func (f *fault) wait() { <-f.ctx.Done() }

// increment raises counter until the returned function is called.
func increment(counter *atomic.Int32) (decrement func()) {
	counter.Add(1)
	return func() { counter.Add(-1) }
}

func (f *fault) resetConnections() {
	for interval := drawDuration(f.random, 100*time.Millisecond, 5*time.Second); ; {
		f.cluster.Network.ResetConnections(f.target.Name)
		if !async.Sleep(f.ctx, time.Duration(f.random.Int64N(int64(2*interval)))) {
			return
		}
	}
}

func (f *fault) slowDownNetwork() {
	delay := drawDuration(f.random, 2*time.Millisecond, time.Second)
	f.cluster.Network.SetConditions(transporttest.Conditions{Delay: delay / 4, Jitter: delay, BytesPerSecond: choose[int64](f.random, 0, 100_000)}, f.target.Name)
	f.wait()
	f.cluster.Network.SetConditions(simcluster.NormalConditions(), f.target.Name)
}

// block blocks the selected links between all machines, also those that are added later, until unblock is called.
func (f *fault) block(isBlocked func(from, to int) bool) (unblock func()) {
	var links [][2]string
	for from := range maxMachineCount {
		for to := range maxMachineCount {
			if from != to && isBlocked(from, to) {
				links = append(links, [2]string{transporttest.GetHostName(from), transporttest.GetHostName(to)})
				f.cluster.Network.Block(links[len(links)-1][0], links[len(links)-1][1])
			}
		}
	}
	return func() {
		for _, link := range links {
			f.cluster.Network.Unblock(link[0], link[1])
		}
	}
}

func (f *fault) isTargetLink(from, to int) bool {
	return from == f.target.Index || to == f.target.Index
}

// isolateHost also checks that a node without peers acknowledges no write and answers no read.
func (f *fault) isolateHost() {
	defer f.block(f.isTargetLink)()
	async.Map([]string{http.MethodPut, http.MethodGet, http.MethodDelete}, func(method string) struct{} {
		request := simcluster.Request{Method: method, Target: "/" + registerBucket + "/isolated"}
		// The address of a retired host is redirected to another one.
		if response, err := f.target.SendS3Request(f.ctx, request); err == nil && response.Status < http.StatusInternalServerError &&
			!f.target.isRetired.Load() && !strings.Contains(string(response.Body), "RequestTimeout") {
			f.fail("isolated %s answered %s with status %d: %s", f.target, method, response.Status, response.Body)
		}
		return struct{}{}
	})
	f.wait()
}

func (f *fault) partitionNetwork() {
	sideMask, isOneWay := f.random.Uint64(), f.random.IntN(2) == 0
	isInSide := func(index int) bool { return sideMask>>index&1 == 1 }
	f.cluster.Logf("partition with side mask %012b, one-way %t", sideMask%(1<<maxMachineCount), isOneWay)
	defer f.block(func(from, to int) bool { return isInSide(from) != isInSide(to) && (isInSide(from) || !isOneWay) })()
	f.wait()
}

func (f *fault) blockLinks() {
	defer f.block(func(from, to int) bool { return f.isTargetLink(from, to) && f.random.IntN(3) == 0 })()
	f.wait()
}

// pauseHost queues the target's peer traffic and stalls its disks.
func (f *fault) pauseHost() {
	defer f.block(f.isTargetLink)()
	defer f.target.addInjector(func(volume simcluster.Volume, _ disktest.Operation, _ string) error {
		if volume != simcluster.VolumeMetadata {
			f.wait()
		}
		return nil
	})()
	f.wait()
}

func (f *fault) stopProcess() {
	defer increment(&f.target.downCount)()
	f.target.Stop()
	f.wait()
}

// drawCrash returns a function that kills a process, which keeps the marker, or cuts a machine's power.
func (f *fault) drawCrash() func(*host) {
	if f.random.IntN(3) == 0 {
		return func(h *host) { h.Kill() }
	}
	unsyncedPercent := choose(f.random, 0, 0, 50, 90)
	return func(h *host) { h.CutPower(unsyncedPercent) }
}

func (f *fault) crashHost() {
	defer increment(&f.target.downCount)()
	f.drawCrash()(f.target)
	f.wait()
}

// runAtDiskOperation calls action before one of the target's next writes or syncs, if that occurs in time.
func (f *fault) runAtDiskOperation(action func()) {
	var remainingCount atomic.Int32
	remainingCount.Store(1 + f.random.Int32N(choose[int32](f.random, 4, 16, 128)))
	selectedVolume := choose(f.random, simcluster.VolumeMetadata, simcluster.VolumeBodies)
	defer f.target.addInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
		if volume == selectedVolume && (operation == disktest.OpWrite || operation == disktest.OpSync) && remainingCount.Add(-1) == 0 {
			action()
		}
		return nil
	})()
	f.wait()
}

func (f *fault) crashAtDiskOperation() {
	crash := f.drawCrash()
	f.runAtDiskOperation(func() { crash(f.target) })
}

func (f *fault) cutAllPower() {
	unsyncedPercent := choose(f.random, 0, 0, 50)
	f.runAtDiskOperation(func() {
		for _, h := range f.listHosts() {
			h.CutPower(unsyncedPercent)
		}
	})
}

// crashRepeatedly crashes random machines while they recover.
func (f *fault) crashRepeatedly() {
	for range 6 {
		f.drawCrash()(choose(f.random, f.listHosts()...))
		if !async.Sleep(f.ctx, choose(f.random, 0, restartInterval)+drawDuration(f.random, time.Millisecond, restartInterval)) {
			return
		}
	}
}

func (f *fault) slowDownDisks() {
	latency := drawDuration(f.random, 20*time.Millisecond, 8*time.Second)
	defer f.target.addInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
		if isSync(volume, operation) || volume == simcluster.VolumeBodies && operation == disktest.OpRead {
			async.Sleep(f.ctx, rand.N(latency))
		}
		return nil
	})()
	f.wait()
}

// failBodyDisk destroys nothing. It ends with the restart that returns a failed disk to service.
func (f *fault) failBodyDisk() {
	defer increment(&f.target.bodyFaultCount)()
	fail := disktest.FailOperations(simcluster.GetBodyDirectory(0), choose(f.random, disktest.OpSync, disktest.OpSync, disktest.OpWrite))
	remove := f.target.addInjector(func(volume simcluster.Volume, operation disktest.Operation, path string) error {
		if volume != simcluster.VolumeBodies {
			return nil
		}
		return fail(operation, path)
	})
	f.wait()
	remove()
	f.drawCrash()(f.target)
}

// failMetadataSync fails one sync of the write-ahead log, and checks that the process exits within exitTimeout.
// It skips a starting node, which would leave its components open.
func (f *fault) failMetadataSync() {
	const exitTimeout = time.Microsecond
	var hasFailed atomic.Bool
	defer f.target.addInjector(func(volume simcluster.Volume, operation disktest.Operation, path string) error {
		if volume != simcluster.VolumeMetadata || operation != disktest.OpSync || !strings.HasSuffix(path, ".log") {
			return nil
		}
		n := f.target.GetNode()
		if n == nil || hasFailed.Swap(true) {
			return nil
		}
		f.services.Go(func() {
			if async.Sleep(f.run.ctx, exitTimeout) && f.target.GetNode() == n {
				f.fail("%s still runs %s after a failed sync of %s", f.target, exitTimeout, path)
			}
		})
		return disktest.ErrInjected
	})()
	f.wait()
}

func (f *fault) fillDisk() {
	decrement := increment(&f.target.fullCount)
	f.wait()
	decrement()
	// The fault lasts until the supervisor has resized the volume and the node has measured it again.
	time.Sleep(restartInterval + usageCheckInterval)
}
