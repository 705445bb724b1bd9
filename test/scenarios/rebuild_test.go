package scenarios

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// wipeAndHeal returns the simulated time from the wipe of target until `wait-healed` succeeds on observer.
func (f *fixture) wipeAndHeal(target, observer *machine) time.Duration {
	startTime := time.Now()
	target.Wipe()
	f.startMachines(target)
	for !requireAdminCall(f.t, observer, adminapi.WaitHealed, adminapi.WaitRequest{MaxWaitMillis: 1000}).IsHealed {
		require.Less(f.t, time.Since(startTime), healTimeout)
	}
	return time.Since(startTime)
}

// rebuildStage is a state that all shards of a wiped node reach within limit of the previous stage. The limits of
// 300 ms allow for a split vote or for a body that is in flight.
type rebuildStage struct {
	name      string
	limit     time.Duration
	isReached func() bool
}

func (f *fixture) listRebuildStages(wiped cluster.NodeID) []rebuildStage {
	before := f.GetMap()
	isPlanned := func(m *cluster.Map) bool {
		return m != nil && !slices.ContainsFunc(m.Shards, func(p *cluster.Placement) bool { return slices.Contains(p.Nodes, wiped) })
	}
	checkNewReplicas := func(isReached func(*node.Node, *multiraft.Group) bool) func() bool {
		return func() bool {
			m := f.GetMap()
			for _, host := range f.ListRunningMachines() {
				n := host.GetNode()
				for index, p := range m.Shards {
					isNew := slices.Contains(p.Nodes, n.Endpoint.Node()) && !slices.Contains(before.Shards[index].Nodes, n.Endpoint.Node())
					if group := n.Host.GetGroup(cluster.GroupID(index)); isNew && (group == nil || !isReached(n, group)) {
						return false
					}
				}
			}
			return isPlanned(m)
		}
	}
	return []rebuildStage{
		{"rejoined", 300 * time.Millisecond, func() bool { return f.GetMap().IsGone(wiped) }},
		{"planned", 20 * time.Millisecond, func() bool { return isPlanned(f.GetMap()) }},
		{"distributed", 20 * time.Millisecond, func() bool {
			return !slices.ContainsFunc(f.ListRunningMachines(), func(m *machine) bool { return !isPlanned(m.GetNode().Control.GetMap()) })
		}},
		{"created", 300 * time.Millisecond, checkNewReplicas(func(*node.Node, *multiraft.Group) bool { return true })},
		{"installed", 50 * time.Millisecond, checkNewReplicas(func(_ *node.Node, group *multiraft.Group) bool {
			return group.GetStatus().Membership.Generation > 0
		})},
		{"promoted", 50 * time.Millisecond, checkNewReplicas(func(_ *node.Node, group *multiraft.Group) bool {
			status := group.GetStatus()
			return status.Membership.IsVoter(status.ID) && !status.Membership.IsJoint()
		})},
		{"settled", 300 * time.Millisecond, checkNewReplicas(func(n *node.Node, group *multiraft.Group) bool {
			return n.Control.GetMap() != nil && isPlanned(n.Control.GetMap()) && n.Control.GetMap().Shards[group.ID()].IsSettled()
		})},
	}
}

// The simulated disks and processors take no time, so the timeline consists of round trips of 1 ms and of waits.
func TestRebuildTimelineHasNoIdleWait(t *testing.T) {
	for _, nodeCount := range []int{3, 8} {
		for _, hasLoad := range []bool{false, true} {
			for _, isControlLeader := range []bool{false, true} {
				t.Run(fmt.Sprintf("nodes=%d,load=%t,control-leader=%t", nodeCount, hasLoad, isControlLeader), func(t *testing.T) {
					config := simcluster.Config{NodeCount: nodeCount, ShardCount: 4 * nodeCount, RetainedEntryCount: 8192}
					runScenario(t, config, func(t *testing.T, f *fixture) { checkRebuildTimeline(t, f, hasLoad, isControlLeader) })
				})
			}
		}
	}
}

func checkRebuildTimeline(t *testing.T, f *fixture, hasLoad, isControlLeader bool) {
	observer := f.waitForLeader(cluster.ControlGroup)
	target := excludeMachines(f.ListMachines(), observer)[1]
	if isControlLeader {
		observer, target = target, observer
	}
	f.putObjects(observer, 100)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var client, stages sync.WaitGroup
	defer client.Wait()
	defer cancel()
	client.Go(func() {
		for index := 0; hasLoad && async.Sleep(ctx, 2*time.Millisecond); index++ {
			client.Go(func() { send(observer, http.MethodPut, fmt.Sprint("load", index), []byte("body")) })
		}
	})
	time.Sleep(300 * time.Millisecond)
	timeline := f.listRebuildStages(target.GetNode().Endpoint.Node())
	stages.Go(func() {
		for _, stage := range timeline {
			startTime := time.Now()
			simcluster.WaitUntil(ctx, time.Millisecond, stage.isReached)
			t.Log(stage.name, time.Since(startTime))
			assert.Less(t, time.Since(startTime), stage.limit, stage.name)
		}
	})
	duration := f.wipeAndHeal(target, observer)
	stages.Wait()
	t.Log("healed", duration.Round(time.Millisecond))
	require.Less(t, duration, 700*time.Millisecond)
}
