package scenarios

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// All durations are on the simulated clock.
const (
	// detectionTime is how long a slow node may affect requests, and maxPauseStall how long a silent one may delay one.
	detectionTime = 2 * time.Second
	maxPauseStall = 700 * time.Millisecond
	loadKeyCount  = 60
	loadInterval  = 20 * time.Millisecond
)

var slowLink = transporttest.Conditions{Delay: 100 * time.Millisecond, BytesPerSecond: 200_000}

func runSlowNodeScenario(t *testing.T, scenario func(t *testing.T, f *fixture, slowNode *machine, others []*machine)) {
	runScenario(t, simcluster.Config{NodeCount: 6, ShardCount: 12}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), loadKeyCount)
		slowNode := f.GetMachine(5)
		f.waitUntil("the slow node leads two shards", time.Minute, func() bool { return countLeaderships(slowNode) >= 2 })
		time.Sleep(10 * time.Second)
		scenario(t, f, slowNode, excludeMachines(f.ListMachines(), slowNode))
	})
}

func countLeaderships(m *machine) (count int) {
	for _, group := range m.GetNode().Host.ListGroups() {
		if group.GetStatus().IsLeader {
			count++
		}
	}
	return count
}

// sumTerms changes with every election.
func (f *fixture) sumTerms() (sum uint64) {
	for _, m := range f.ListRunningMachines() {
		for _, group := range m.GetNode().Host.ListGroups() {
			if status := group.GetStatus(); status.IsLeader {
				sum += status.Term
			}
		}
	}
	return sum
}

func isReady(m *machine) bool {
	return getReadiness(m).Code == http.StatusOK
}

// runLoad sends open-loop requests for duration, and returns the highest latency. Each PUT is read back through
// another gateway, whose cache cannot have it. Every request must succeed at its first attempt.
func (f *fixture) runLoad(gateways []*machine, duration time.Duration) (maxLatency time.Duration) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	sendTimed := func(index int, method, key string, body []byte) []byte {
		startTime := time.Now()
		response := send(gateways[index%len(gateways)], method, key, body)
		assert.Equal(f.t, http.StatusOK, response.Status, "%s %s: %.300q", method, key, response.Body)
		mutex.Lock()
		defer mutex.Unlock()
		if latency := time.Since(startTime); latency > maxLatency {
			maxLatency = latency
			f.Logf("%s %s on %s took %s", method, key, gateways[index%len(gateways)], latency)
		}
		return response.Body
	}
	for index := range int(duration / loadInterval) {
		key, body := fmt.Sprint("load", time.Now().UnixNano()), makeBody(objectSize)
		requests.Go(func() {
			sendTimed(index, http.MethodPut, key, body)
			assert.True(f.t, bytes.Equal(body, sendTimed(index+1, http.MethodGet, key, nil)), "body of %s", key)
		})
		if index%11 == 0 {
			requests.Go(func() { sendTimed(index, http.MethodGet, "?list-type=2&max-keys=1", nil) })
		}
		time.Sleep(loadInterval)
	}
	requests.Wait()
	return maxLatency
}

// repeatFault applies fault for faultDuration of each period, until the returned function is called.
func repeatFault(fault func() (undo func()), faultDuration, period time.Duration) (stop func()) {
	stopped := make(chan struct{})
	var task sync.WaitGroup
	task.Go(func() {
		for {
			undo := fault()
			time.Sleep(faultDuration)
			undo()
			select {
			case <-stopped:
				return
			case <-time.After(period - faultDuration):
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		task.Wait()
	})
}

func (f *fixture) slowDownLink(m *machine) (undo func()) {
	f.Network.SetConditions(slowLink, m.Name)
	return func() { f.Network.SetConditions(simcluster.NormalConditions(), m.Name) }
}

// slowDownVolumes delays each I/O. The marker in VolumeRuntime is part of each log sync.
func slowDownVolumes(m *machine, delay time.Duration, volumes ...simcluster.Volume) (undo func()) {
	m.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
		if slices.Contains(volumes, volume) && operation != disktest.OpInspect {
			time.Sleep(delay)
		}
		return nil
	})
	return func() { m.SetInjector(nil) }
}

func TestSlowNodeIsAvoidedAndNamed(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture, *machine) (undo func()){
		"link": (*fixture).slowDownLink,
		"disk": func(_ *fixture, m *machine) func() {
			return slowDownVolumes(m, 150*time.Millisecond, simcluster.VolumeRuntime, simcluster.VolumeBodies)
		},
		"CPU quota": func(_ *fixture, m *machine) func() {
			return repeatFault(m.Pause, 190*time.Millisecond, 200*time.Millisecond)
		},
		"flapping link": func(f *fixture, m *machine) func() {
			return repeatFault(func() func() { return f.slowDownLink(m) }, 2*time.Second, 9*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
				baseline := f.runLoad(others, 3*time.Second)
				undo := injectFault(f, slowNode)
				defer undo()
				firstLatency := f.runLoad(others, detectionTime)
				latency := f.runLoad(others, 25*time.Second)
				t.Logf("highest latency: %s before, %s in the first %s, %s after that", baseline, firstLatency, detectionTime, latency)
				require.Less(t, latency, 2*baseline)
				require.Zero(t, countLeaderships(slowNode))
				require.Equal(t, others, slices.DeleteFunc(f.ListMachines(), func(m *machine) bool { return !isReady(m) }))
				status := requireAdminCall(t, others[0], adminapi.GetStatus, adminapi.Empty{})
				require.Contains(t, []adminapi.Health{adminapi.HealthHealed, adminapi.HealthHealing}, status.Health)
				require.True(t, hasProblem("node_slow")(status), "problems: %v", status.Problems)
				for _, node := range status.Nodes {
					require.Equal(t, node.Name == slowNode.Name, node.IsSlow, node.Name)
				}

				undo()
				f.waitUntil("the slow node is ready and leads again", time.Minute, func() bool { return isReady(slowNode) && countLeaderships(slowNode) >= 2 })
				require.NoError(t, f.WaitHealed(healTimeout))
				require.NoError(t, f.Verify(t.Context()))
			})
		})
	}
}

func TestOneLateCopyStartsTheExaminationOfAFollowerWithPeriodicPauses(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		gateway := excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)[0]
		time.Sleep(10 * time.Second)
		f.putObject(gateway, "key", objectSize)
		leader, follower, slowNode := f.getShardMachines()
		defer repeatFault(slowNode.Pause, 190*time.Millisecond, 200*time.Millisecond)()
		synctest.Wait()
		f.putObject(gateway, "key", objectSize)
		time.Sleep(detectionTime)
		for _, m := range []*machine{gateway, leader, follower} {
			require.True(t, m.GetNode().Endpoint.IsSlow(slowNode.GetNode().Endpoint.Node()), "verdict of %s", m)
		}
	})
}

// No probe of this node is late, because its round trips stay below transport.MinSlowDelay.
func TestOverloadedNodeLosesItsLeadershipsAndKeepsItsCopies(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
		baseline := f.runLoad(others, 3*time.Second)
		f.Network.SetConditions(transporttest.Conditions{Delay: 15 * time.Millisecond, Jitter: 4 * time.Millisecond}, slowNode.Name)
		require.Greater(t, f.runLoad(others, 10*time.Second), max(2*15*time.Millisecond, 2*baseline), "the fault must delay a request twice")
		require.Zero(t, countLeaderships(slowNode))
		require.Less(t, f.runLoad(others, 25*time.Second), 2*baseline)
		require.False(t, isReady(slowNode))
		for _, m := range others {
			require.Zero(t, f.getMetric(m, "kavrel_gateway_dropped_copies_total"))
		}
		f.Network.SetConditions(simcluster.NormalConditions(), slowNode.Name)
		f.waitUntil("the node is ready and leads again", time.Minute, func() bool { return isReady(slowNode) && countLeaderships(slowNode) >= 2 })
	})
}

func TestSlowBodyDiskDelaysNoRequest(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
		const delay = 500 * time.Millisecond
		f.runLoad(others, time.Second)
		terms := f.sumTerms()
		defer slowDownVolumes(slowNode, delay, simcluster.VolumeBodies)()
		require.Less(t, f.runLoad(others, 5*time.Second), delay/10)
		require.Equal(t, terms, f.sumTerms())
	})
}

func TestBodyDiskIsNamedWhileItIsSlowerThanTheOthers(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
		const delay = 100 * time.Millisecond
		listSlowDisks := func() []adminapi.Problem {
			f.runLoad(others, 4*time.Second)
			status := requireAdminCall(t, others[0], adminapi.GetStatus, adminapi.Empty{})
			return slices.DeleteFunc(status.Problems, func(problem adminapi.Problem) bool { return problem.Code != "disk_slow" })
		}
		undo := slowDownVolumes(slowNode, delay, simcluster.VolumeBodies)
		problems := listSlowDisks()
		require.NotEmpty(t, problems)
		for _, problem := range problems {
			require.Contains(t, problem.Message, " of "+slowNode.Name+" is slow: a write took")
		}
		undo()
		require.Empty(t, listSlowDisks(), "after the fault")
		for _, m := range f.ListMachines() {
			defer slowDownVolumes(m, delay, simcluster.VolumeBodies)()
		}
		require.Empty(t, listSlowDisks(), "while all disks are slow")
	})
}

func TestSilentNodeDelaysRequestsBriefly(t *testing.T) {
	for name, injectFault := range map[string]func(*machine) (undo func()){
		"pause":      (*machine).Pause,
		"power loss": func(m *machine) func() { m.CutPower(0); return func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
				f.runLoad(others, time.Second)
				defer injectFault(slowNode)()
				var statusCall sync.WaitGroup
				defer statusCall.Wait()
				statusCall.Go(func() {
					if status, err := simcluster.CallAdmin(t.Context(), others[0], adminapi.GetStatus, &adminapi.Empty{}); assert.NoError(t, err) {
						assert.Equal(t, adminapi.HealthHealing, status.Health, "health during the elections")
					}
				})
				latency := f.runLoad(others, 6*time.Second)
				t.Logf("highest latency: %s", latency)
				require.Less(t, latency, maxPauseStall)
			})
		})
	}
}

// In a large cluster a request finds an old route and no open connection, and no other request has met the fault.
func TestSingleRequestOfIdleGatewayReplacesSilentLeader(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
			gateway := excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)[0]
			f.putObject(gateway, "key", objectSize)
			time.Sleep(90 * time.Second)
			defer f.waitForLeader(onlyShard).Pause()()
			startTime := time.Now()
			if method == http.MethodPut {
				f.putObject(gateway, "key", objectSize)
			} else {
				f.requireObject(gateway, "key")
			}
			t.Logf("latency of %s: %s", method, time.Since(startTime))
			require.Less(t, time.Since(startTime), maxPauseStall, method)
		})
	}
}

func TestGatewayReachesLeaderThroughFollower(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
		baseline, terms := f.runLoad(others, 3*time.Second), f.sumTerms()
		// Some of these gateways are followers of the slow node, and some host no replica of its shards.
		for _, gateway := range others {
			f.Network.Partition([]string{gateway.Name}, []string{slowNode.Name})
			require.Less(t, f.runLoad(others, detectionTime), maxPauseStall)
			require.Less(t, f.runLoad(others, 4*time.Second), 2*baseline)
			require.True(t, isReady(slowNode) && isReady(gateway))
			f.Network.Heal()
			time.Sleep(30 * time.Second)
		}
		require.Equal(t, terms, f.sumTerms())
	})
}

func TestNothingMovesWhenAllNodesAreSlow(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, _ *machine, _ []*machine) {
		machines, terms := f.ListMachines(), f.sumTerms()
		f.runLoad(machines, time.Second)
		f.Network.SetConditions(transporttest.Conditions{Delay: 20 * time.Millisecond, Jitter: 200 * time.Millisecond})
		for _, m := range machines {
			defer slowDownVolumes(m, 300*time.Millisecond, simcluster.VolumeRuntime)()
		}
		f.runLoad(machines, 20*time.Second)
		require.Equal(t, terms, f.sumTerms())
		for _, m := range machines {
			require.NotZero(t, f.getMetric(m, "kavrel_peer_delay_probes_total"))
			require.Zero(t, f.getMetric(m, "kavrel_peer_slow_verdicts_total"))
		}
	})
}

func TestSeparateStallsOfBothFollowersLinksCauseNoElection(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		leader, first, second := f.getShardMachines()
		for _, follower := range []*machine{first, second} {
			f.Network.Block(leader.Name, follower.Name)
			time.AfterFunc(600*time.Millisecond, f.Network.Heal)
			f.runLoad([]*machine{follower}, 3*time.Second)
			require.Equal(t, 1, f.getMetric(follower, "kavrel_peer_slow_verdicts_total"))
		}
		require.Equal(t, leader.Name, f.waitForLeader(onlyShard).Name)
	})
}

func TestSlowGatewayMarksNoPeerAsSlow(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
		f.runLoad(others, time.Second)
		probeCount := f.getMetric(slowNode, "kavrel_peer_delay_probes_total")
		transferCount := f.getMetric(slowNode, "kavrel_node_elections_won_total") - countLeaderships(slowNode)
		require.Equal(t, transferCount, probeCount, "a healthy node sends one probe before each leadership transfer, and no other")
		f.Network.SetConditions(transporttest.Conditions{Delay: 400 * time.Millisecond}, slowNode.Name)
		f.runLoad(f.ListMachines(), 6*time.Second)
		f.Network.Block(others[0].Name, slowNode.Name)
		time.AfterFunc(4*time.Second, f.Network.Heal)
		f.runLoad(f.ListMachines(), 4*time.Second)
		require.Greater(t, f.getMetric(slowNode, "kavrel_peer_delay_probes_total"), probeCount)
		require.Zero(t, f.getMetric(slowNode, "kavrel_peer_slow_verdicts_total"))
	})
}

// The slow node receives few copies directly, so it always lacks more new bodies than its queue of urgent fetches holds.
func TestClusterIsHealedUnderLoadWhileUploadsSkipARecoveredNode(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, others []*machine) {
		resume := slowNode.Pause()
		f.runLoad(others, time.Second)
		resume()
		var requests sync.WaitGroup
		defer requests.Wait()
		for round := range 3 {
			time.Sleep(3 * time.Second)
			for index := range 400 {
				requests.Go(func() {
					send(others[index%len(others)], http.MethodPut, fmt.Sprint("burst", round, "-", index), []byte("body"))
				})
			}
			requests.Wait()
			require.True(t, others[0].GetNode().Endpoint.IsSlow(slowNode.GetNode().Endpoint.Node()))
			status := requireAdminCall(t, others[0], adminapi.GetStatus, adminapi.Empty{})
			require.True(t, status.IsHealed, "%d missing bodies", status.Repair.MissingBodies)
		}
	})
}
