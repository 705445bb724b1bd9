package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	// recoveryScheduleRatio is the number of schedules of TestSchedules for each one of TestRecoverySchedules.
	recoveryScheduleRatio = 4
	recoveryRoundCount    = 2
	// replicationDelay is the time in which a write reaches every replica of a cluster without faults.
	replicationDelay = 3 * time.Second
	// responseDelay is the time in which a response that a node sent before its end reaches the client.
	responseDelay = 100 * time.Millisecond
	// detectionDelay is the time in which a node notices that a group has lost its majority.
	detectionDelay = 15 * time.Second
	// exclusionTimeout bounds the time until a running node has met the recovered cluster.
	exclusionTimeout = time.Minute
)

// TestRecoverySchedules checks `cluster recover`, whose losses the models of TestSchedules do not allow.
func TestRecoverySchedules(t *testing.T) {
	if *scheduleCount > 1 {
		runSchedules(t, max(*scheduleCount/recoveryScheduleRatio, 1), generateRecoverySchedule)
		return
	}
	s, overrides := generateRecoverySchedule(*firstSeed), &nodeOverrides{}
	overrides.hasPreviousRelease.Store(hasUpgrade(*firstSeed))
	s.cluster.ConfigureNode = func(machine *simcluster.Machine, config *node.Config) {
		overrides.configureNode(machine, config)
		config.IsGatewayOnly = machine.Index == s.cluster.NodeCount
	}
	w := startWatchdog(t)
	simcluster.Run(t, s.cluster, func(t *testing.T, c *simcluster.Cluster) {
		r := newRun(t, c, s, overrides)
		r.services.Go(func() { w.recordSimulatedTime(r.ctx) })
		r.executeRecoveries()
	})
}

func generateRecoverySchedule(seed uint64) *schedule {
	s := generateSchedule(seed)
	s.steps, s.duration, s.isLong = nil, 0, false
	return s
}

// recoveryRun has rounds that each begin and end with a healed cluster.
type recoveryRun struct {
	*recoveryModel
	random *rand.Rand
	// recoveryID is that of the last recovery that the operator keeps.
	recoveryID string
	// historyNodes are for a plan that requires --keep-history-of.
	historyNodes []string
}

func (r *run) executeRecoveries() {
	defer r.services.Wait()
	defer r.cancel()
	model := &recoveryModel{run: r, objectMutex: make(chan struct{}, 1), expectations: map[string]*expectation{}}
	s := &recoveryRun{recoveryModel: model, random: rand.New(rand.NewPCG(r.schedule.cluster.Seed, 3))}
	r.cluster.NewS3Client(registerBucket).Close()
	isHeld := r.overrides.hasPreviousRelease.Swap(false)
	_, err := runCommand(r.ctx, r, adminapi.UpdateSettings, adminapi.Settings{ReplaceAfterMillis: new(r.schedule.replaceAfter.Milliseconds()), IsUpgradeHeld: &isHeld})
	r.requireSuccess("configure", err)
	if s.random.IntN(2) == 0 {
		// This is the gateway.
		r.cluster.AddMachine()
	}
	for _, machine := range r.cluster.ListMachines() {
		if isHeld {
			machine.Stop()
		}
		r.addHost(machine)
	}
	for range recoveryRoundCount {
		s.runRound(s.loseMajority, s.loseMajority, s.loseMajority, s.recoverIsolatedNode, s.restoreMajority, s.forkHistory)
	}
	if s.random.IntN(3) == 0 {
		s.runRound(s.quarantineAllMetadata)
	}
}

// runRound draws one of losses.
func (s *recoveryRun) runRound(losses ...func()) {
	s.waitUntilSettled()
	s.setServingHosts(s.listHosts())
	ctx, cancel := context.WithCancel(s.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	clients.Go(func() { s.writeObjects(ctx) })
	clients.Go(func() { s.changeMap(ctx) })
	clients.Go(func() { s.requestSplitsAtRandom(ctx) })
	if s.random.IntN(3) == 0 && s.addMachine() {
		// The round can begin while replicas move to the new node.
		s.sleep(time.Second, time.Minute)
	}
	restored := choose(s.random, s.listHosts()...)
	image := restored.CaptureImage()
	choose(s.random, losses...)()
	s.waitUntilSettled()
	if s.random.IntN(2) == 0 {
		s.restoreHost(restored, image)
	}
	cancel()
	clients.Wait()
	s.requireSuccess("end splits", s.waitForSplits())
	s.requireSuccess("check acknowledged changes", s.checkExpectations(s.listHosts()))
	for _, h := range s.listHosts() {
		request := simcluster.Request{Method: http.MethodPut, Target: "/" + registerBucket + "/" + h.Name, Header: http.Header{cluster.RecoveryHeader: {s.recoveryID}}}
		if response := s.send(h, request); response.Status != http.StatusOK {
			s.fail("%s answers a write for recovery %q with status %d: %s", h, s.recoveryID, response.Status, response.Body)
		}
	}
	s.waitUntilSettled()
	s.requireSuccess("verify", s.cluster.Verify(s.ctx))
}

// waitUntilSettled accepts either cluster version, because only a recovery of the control group ends a held upgrade.
func (s *recoveryRun) waitUntilSettled() {
	hostCount := len(s.listHosts())
	s.requireSuccess("heal", s.cluster.WaitForStatus(healTimeout, func(status *adminapi.Status) bool {
		return s.t.Failed() || isSettled(status) && status.NodeCount == hostCount && status.AnsweringNodeCount == hostCount
	}))
}

func (s *recoveryRun) sleep(low, high time.Duration) {
	async.Sleep(s.ctx, drawDuration(s.random, low, high))
}

func excludeHosts(hosts []*host, excluded ...*host) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return slices.Contains(excluded, h) })
}

// drawVoters returns the voters of a random group in random order.
func (s *recoveryRun) drawVoters() (voters []*host) {
	m := s.cluster.GetMap()
	for _, id := range m.GetPlacement(choose(s.random, cluster.ControlGroup, choose(s.random, m.ListShards()...))).Nodes {
		voters = append(voters, s.listHosts()[slices.IndexFunc(s.listHosts(), func(h *host) bool { return h.Name == m.Nodes[id].Name })])
	}
	s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

// powerOff keeps hosts off until the first call of the result.
func (s *recoveryRun) powerOff(hosts ...*host) (powerOn func()) {
	for _, h := range hosts {
		s.cluster.Logf("power off %s", h)
		h.downCount.Add(1)
		choose(s.random, h.Kill, h.Stop, func() { h.CutPower(0) })()
	}
	return sync.OnceFunc(func() {
		for _, h := range hosts {
			s.cluster.Logf("power on %s", h)
			h.downCount.Add(-1)
		}
	})
}

// drawAbsentHosts returns at most one host that is none of voters.
func (s *recoveryRun) drawAbsentHosts(voters []*host) []*host {
	if others := excludeHosts(s.listHosts(), voters...); len(others) > 0 && s.random.IntN(2) == 0 {
		return []*host{choose(s.random, others...)}
	}
	return nil
}

// suspendObjectWrites returns when every replica has every object, at checkpointTime.
func (s *recoveryRun) suspendObjectWrites() (checkpointTime time.Time, resume func()) {
	s.sleep(time.Second, 20*time.Second)
	s.objectMutex <- struct{}{}
	checkpointTime = time.Now()
	async.Sleep(s.ctx, replicationDelay)
	return checkpointTime, func() { <-s.objectMutex }
}

// loseMajority takes two voters of a group away, by a power loss or a partition. They return after the recovery.
func (s *recoveryRun) loseMajority() {
	checkpointTime, resume := s.suspendObjectWrites()
	voters := s.drawVoters()
	lost, absent := voters[:2], s.drawAbsentHosts(voters)
	s.cluster.Logf("round: %v are lost, and %v are absent", lost, absent)
	// The survivor can miss the last changes of the map.
	powerOnSurvivor := s.powerOff(voters[2 : 2+s.random.IntN(2)]...)
	s.sleep(time.Millisecond, 900*time.Millisecond)
	powerOnAbsent := s.powerOff(absent...)
	var reconnect func()
	if s.random.IntN(2) == 0 {
		reconnect = s.powerOff(lost...)
	} else {
		reconnect = s.partition(lost)
	}
	s.setServingHosts(excludeHosts(s.listHosts(), lost...))
	powerOnSurvivor()
	async.Sleep(s.ctx, detectionDelay)
	hasFaults, lossTime := s.random.IntN(2) == 0, time.Now()
	// A change must remain if the node that acknowledged it answers the recovery.
	s.dropExpectations(func(e *expectation) bool {
		return e.time.After(checkpointTime) && e.time.Before(lossTime) && (hasFaults || slices.Contains(lost, e.host) || slices.Contains(absent, e.host))
	})
	resume()
	if s.random.IntN(4) == 0 {
		// One machine is replaced before the recovery.
		powerOn := s.powerOff(lost[1])
		lost[0].Wipe()
		reconnect()
		reconnect = powerOn
	}
	s.recoveryID = s.recoverCluster(excludeHosts(s.listHosts(), lost...), lost, hasFaults, powerOnAbsent)
	s.sleep(10*time.Millisecond, time.Minute)
	reconnect()
	powerOnAbsent()
	s.rejoinExcludedHosts(lost, absent)
}

// recoverIsolatedNode recovers a node that is merely cut off, and then returns to the history of the other nodes.
func (s *recoveryRun) recoverIsolatedNode() {
	_, resume := s.suspendObjectWrites()
	voters := s.drawVoters()
	isolated, absent := voters[0], s.drawAbsentHosts(voters)
	s.cluster.Logf("round: %s is recovered by mistake, and %v are absent", isolated, absent)
	others := excludeHosts(s.listHosts(), append(absent, isolated)...)
	s.setServingHosts(others)
	async.Sleep(s.ctx, requestTimeout+commandTimeout)
	powerOnAbsent, reconnect := s.powerOff(absent...), s.partition(voters[:1])
	resume()
	async.Sleep(s.ctx, detectionDelay)
	plan, err := runCommandOn(s.ctx, s.run, isolated.Machine, adminapi.Recover, adminapi.RecoverRequest{IsDryRun: true})
	s.requireSuccess("plan the mistaken recovery", err)
	plan, err = runCommandOn(s.ctx, s.run, isolated.Machine, adminapi.Recover, adminapi.RecoverRequest{LostNodes: plan.LostNodes, ShouldRecreate: true})
	s.requireSuccess("recover by mistake", err)
	s.sleep(10*time.Millisecond, time.Minute)
	reconnectTime := time.Now()
	reconnect()
	powerOnAbsent()
	// After a short contact, only some nodes are excluded.
	s.sleep(time.Millisecond, choose(s.random, 100*time.Millisecond, 2*time.Minute))

	powerOnIsolated := s.powerOff(isolated)
	// A node whose map precedes the recovery has taken it, and may have passed it on.
	async.Sleep(s.ctx, detectionDelay)
	recovered := slices.DeleteFunc(excludeHosts(s.listHosts(), isolated), func(h *host) bool {
		return h.GetNode() == nil || h.GetNode().Control.GetMap().RecoveryID.String() != plan.RecoveryID
	})
	powerOnRecovered := s.powerOff(recovered...)
	recovered = append(recovered, isolated)
	async.Sleep(s.ctx, detectionDelay)
	s.dropExpectations(func(e *expectation) bool { return e.time.After(reconnectTime) && slices.Contains(recovered, e.host) })
	s.recoveryID = s.recoverCluster(excludeHosts(s.listHosts(), recovered...), recovered, false, func() {})
	for _, h := range recovered {
		h.WipeMetadata()
	}
	powerOnIsolated()
	powerOnRecovered()
}

// restoreMajority restores two voters of a group from copies of their files.
func (s *recoveryRun) restoreMajority() {
	restored := s.drawVoters()[:2]
	s.cluster.Logf("round: %v are restored from copies", restored)
	images := []simcluster.Disks{restored[0].CaptureImage().CopyFiles(), restored[1].CaptureImage().CopyFiles()}
	checkpointTime, resume := s.suspendObjectWrites()
	powerOn := s.powerOff(restored...)
	async.Sleep(s.ctx, responseDelay)
	for index, h := range restored {
		h.RestoreImage(images[index])
	}
	s.dropExpectations(func(e *expectation) bool { return e.time.After(checkpointTime) && slices.Contains(restored, e.host) })
	powerOn()
	resume()
	async.Sleep(s.ctx, detectionDelay)
	s.recoveryID = s.recoverCluster(s.listHosts(), nil, s.random.IntN(2) == 0, func() {})
}

// quarantineAllMetadata has the effect of a check that fails on every storage node for one cause. A gateway may pass it.
func (s *recoveryRun) quarantineAllMetadata() {
	_, resume := s.suspendObjectWrites()
	s.cluster.Logf("round: all metadata is quarantined")
	powerOn := s.powerOff(s.listHosts()...)
	for _, h := range s.listHosts() {
		if h.Index != s.schedule.cluster.NodeCount || s.random.IntN(2) == 0 {
			disk := h.GetDisks().Metadata
			directory := disk.PathJoin(simcluster.DataDirectory, "metadata")
			s.requireSuccess("quarantine", disk.Rename(directory, directory+".suspect-"+multiraft.GenerateQuarantineLabel()))
			s.requireSuccess("sync", metastore.SyncDirectory(disk, simcluster.DataDirectory))
		}
	}
	powerOn()
	resume()
	async.Sleep(s.ctx, detectionDelay)
	s.recoveryID = s.recoverCluster(s.listHosts(), nil, s.random.IntN(2) == 0, func() {})
}

// forkHistory returns two voters of a group to memory images, and runs them alone for a time.
func (s *recoveryRun) forkHistory() {
	restored := s.drawVoters()[:2]
	others := excludeHosts(s.listHosts(), restored...)
	s.cluster.Logf("round: %v return to memory images", restored)
	imageTime, resume := s.suspendObjectWrites()
	restoreImages := []func(){restored[0].CaptureMemoryImage(), restored[1].CaptureMemoryImage()}
	resume()
	checkpointTime, resume := s.suspendObjectWrites()
	powerOnOthers, powerOnRestored := s.powerOff(others...), s.powerOff(restored...)
	async.Sleep(s.ctx, responseDelay)
	s.dropExpectations(func(e *expectation) bool { return e.time.After(checkpointTime) })
	for _, restoreImage := range restoreImages {
		restoreImage()
	}
	powerOnRestored()
	resume()
	s.sleep(time.Second, time.Minute)
	powerOnOthers()
	async.Sleep(s.ctx, exclusionTimeout)
	s.historyNodes = []string{restored[0].Name, restored[1].Name}
	// Shards can stop once the nodes share a map.
	for range 2 {
		s.recoveryID = s.recoverCluster(s.listHosts(), nil, false, func() {})
		async.Sleep(s.ctx, exclusionTimeout)
	}
	s.historyNodes = nil
	// Two histories can end with an equal entry. Only a comparison of the states finds those, so the manual requires
	// a verification here. It may report that difference, which the cluster must then heal.
	s.cluster.Logf("verify after the recovery: error %v", s.cluster.Verify(s.ctx))
	// Either history may be discarded, except for its restrictions.
	s.dropExpectations(func(e *expectation) bool {
		e.mayLackBucket = e.mayLackBucket || e.time.After(imageTime) && e.status == http.StatusForbidden
		return e.time.After(imageTime) && e.status == http.StatusOK
	})
}

// restoreHost returns one machine to its image from before the recovery, which must not disturb the others.
func (s *recoveryRun) restoreHost(h *host, image simcluster.Disks) {
	s.cluster.Logf("round: %s returns to before the recovery", h)
	s.setServingHosts(excludeHosts(s.listHosts(), h))
	h.RestoreImage(choose(s.random, image, image.CopyFiles()))
	s.rejoinExcludedHosts([]*host{h}, nil)
	s.waitUntilSettled()
}

func (s *recoveryRun) partition(side []*host) (reconnect func()) {
	isInSide := func(index int) bool { return slices.ContainsFunc(side, func(h *host) bool { return h.Index == index }) }
	s.cluster.Logf("cut off %v", side)
	return (&fault{run: s.run}).block(func(from, to int) bool { return isInSide(from) != isInSide(to) })
}

// injectHarmlessFaults starts faults on hosts that destroy no data, and returns a channel that is closed when they are over.
func (s *recoveryRun) injectHarmlessFaults(hosts []*host, count int) <-chan struct{} {
	var faults sync.WaitGroup
	for range count {
		kind := choose(s.random, faultKind{"reset connections", (*fault).resetConnections}, faultKind{"crash", (*fault).crashHost},
			faultKind{"stop", (*fault).stopProcess}, faultKind{"crash at a disk operation", (*fault).crashAtDiskOperation},
			faultKind{"pause", (*fault).pauseHost}, faultKind{"slow network", (*fault).slowDownNetwork})
		start, duration := drawDuration(s.random, 10*time.Millisecond, 20*time.Second), drawDuration(s.random, 50*time.Millisecond, 10*time.Second)
		f := &fault{run: s.run, random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), target: choose(s.random, hosts...)}
		faults.Go(func() {
			async.Sleep(s.ctx, start)
			var cancel context.CancelFunc
			f.ctx, cancel = context.WithTimeout(s.ctx, duration)
			defer cancel()
			s.cluster.Logf("fault begins: %s, %s, %s", kind.name, f.target, duration)
			kind.inject(f)
		})
	}
	done := make(chan struct{})
	s.services.Go(func() { faults.Wait(); close(done) })
	return done
}

// recoverCluster repeats `cluster recover` on hosts until a dry run after the last fault has no group, and returns the
// recovery's ID. It gives up only lost, and calls powerOnAbsent if a plan names another node.
func (s *recoveryRun) recoverCluster(hosts, lost []*host, hasFaults bool, powerOnAbsent func()) string {
	faultCount := 0
	if hasFaults {
		faultCount = 1 + s.random.IntN(4)
	}
	faultsEnded := s.injectHarmlessFaults(hosts, faultCount)
	isPresent := func(name string) bool {
		return !slices.ContainsFunc(lost, func(h *host) bool { return h.Name == name })
	}
	err := errors.New("every plan had a group")
	for deadline := time.Now().Add(healTimeout); time.Now().Before(deadline) && s.ctx.Err() == nil; s.sleep(10*time.Millisecond, 5*time.Second) {
		isQuiet, asked := isClosed(faultsEnded), choose(s.random, hosts...).Machine
		if asked.GetNode() == nil {
			continue
		}
		var plan *adminapi.RecoveryPlan
		if plan, err = s.callRecover(asked, time.Minute, adminapi.RecoverRequest{IsDryRun: true}); err != nil {
			continue
		}
		switch {
		case len(plan.Groups) == 0 && isQuiet && s.cluster.FindLeader(cluster.ControlGroup) != nil:
			return plan.RecoveryID
		case slices.ContainsFunc(plan.LostNodes, isPresent):
			powerOnAbsent()
			err = fmt.Errorf("the plan removes %v, expected at most %v", plan.LostNodes, lost)
			continue
		case len(plan.Groups) > 0:
			timeout := time.Minute
			if !isQuiet {
				timeout = drawDuration(s.random, 10*time.Millisecond, timeout)
			}
			request := adminapi.RecoverRequest{LostNodes: plan.LostNodes}
			var secondOperator sync.WaitGroup
			if other, delay := choose(s.random, hosts...).Machine, drawDuration(s.random, 10*time.Microsecond, 5*time.Second); s.random.IntN(3) == 0 {
				secondOperator.Go(func() {
					async.Sleep(s.ctx, delay)
					_, _ = s.callRecover(other, time.Minute, request)
				})
			}
			_, err = s.callRecover(asked, timeout, request)
			if secondOperator.Wait(); err == nil {
				continue
			}
		}
		// A voter that has restarted waits for the lost ones.
		for _, h := range lost {
			_, _ = runCommandOn(s.ctx, s.run, asked, adminapi.SkipNode, adminapi.NodeRequest{Node: h.Name})
		}
		if isQuiet {
			powerOnAbsent()
		}
	}
	s.requireSuccess("recover", errors.Join(context.DeadlineExceeded, err))
	return ""
}

func (s *recoveryRun) callRecover(machine *simcluster.Machine, timeout time.Duration, request adminapi.RecoverRequest) (*adminapi.RecoveryPlan, error) {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	plan, err := simcluster.CallAdmin(ctx, machine, adminapi.Recover, &request)
	if err != nil && strings.Contains(err.Error(), "--keep-history-of") && s.historyNodes != nil {
		request.HistoryNodes = s.historyNodes
		plan, err = simcluster.CallAdmin(ctx, machine, adminapi.Recover, &request)
	}
	s.cluster.Logf("recover %+v on %s: %+v, error %v", request, machine, plan, err)
	return plan, err
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// rejoinExcludedHosts requires each removed node to stop serving, and adds it again. Of the other nodes, only absent may be excluded.
func (s *recoveryRun) rejoinExcludedHosts(lost, absent []*host) {
	async.Sleep(s.ctx, exclusionTimeout)
	for _, h := range s.listHosts() {
		// A removed node that lacks no recovery exits after each start.
		ctx, cancel := context.WithTimeout(s.ctx, 4*restartInterval)
		hasExited := slices.Contains(lost, h) && simcluster.WaitUntil(ctx, restartInterval/50, func() bool { return errors.Is(h.GetExitError(), control.ErrNodeRemoved) })
		cancel()
		n := h.GetNode()
		switch isExcluded := n != nil && errors.Is(n.Control.CheckMap(), control.ErrExcluded); {
		case isExcluded && !slices.Contains(lost, h) && !slices.Contains(absent, h):
			s.fail("%s has answered the recovery, and is excluded", h)
		case isExcluded || hasExited:
			s.cluster.Logf("wipe the metadata of %s", h)
			h.WipeMetadata()
		case n != nil && s.cluster.GetMap().IsGone(n.Endpoint.Node()):
			s.fail("%s is removed, and is not excluded after %s", h, exclusionTimeout)
		}
	}
}
