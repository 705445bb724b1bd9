package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func stopInTurn(machines ...*machine) {
	for _, m := range machines {
		m.Stop()
	}
}

func stopTogether(machines ...*machine) {
	var stops sync.WaitGroup
	for _, m := range machines {
		stops.Go(m.Stop)
	}
	stops.Wait()
}

func rebootMachines(machines ...*machine) {
	for _, m := range machines {
		m.CutPower(0)
	}
}

func TestShutdownServesWithoutOneNode(t *testing.T) {
	for _, test := range []struct {
		name                              string
		nodeCount, zoneCount, absentIndex int
		stop                              func(...*machine)
	}{
		{"together", 4, 4, 0, stopTogether},
		{"together", 6, 3, 0, stopTogether},
		{"in turn", 6, 6, 0, stopInTurn},
		{"in turn", 6, 3, 4, stopInTurn},
		{"in turn", 12, 3, 11, stopInTurn},
		{"after its failure", 6, 6, 0, func(machines ...*machine) { machines[0].Kill(); stopTogether(machines[1:]...) }},
	} {
		t.Run(fmt.Sprintf("%s,nodes=%d,zones=%d,absent=%d", test.name, test.nodeCount, test.zoneCount, test.absentIndex), func(t *testing.T) {
			setZone := func(m *machine, config *node.Config) { config.Zone = fmt.Sprint("zone", m.Index%test.zoneCount) }
			runScenario(t, simcluster.Config{NodeCount: test.nodeCount, ShardCount: 4 * test.nodeCount, ConfigureNode: setZone}, func(t *testing.T, f *fixture) {
				machines := slices.Clone(f.ListMachines())
				f.putObjects(machines[0], 48)
				f.requireHealed()
				test.stop(machines...)
				rebootMachines(machines...)
				returned := excludeMachines(machines, machines[test.absentIndex])
				f.startMachines(returned...)
				time.Sleep(5 * time.Second)
				f.requireObjects(returned[0])
				f.putObjects(returned[0], 48)
				f.startMachines(machines[test.absentIndex])
				f.requireHealed()
			})
		})
	}
}

// Each node has four witnesses, of which two return.
func TestMajorityOfNodesServesAfterAShutdownWithoutAReboot(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		absent, first, second := f.getShardMachines()
		f.putObjects(first, 3)
		f.requireHealed()
		stopTogether(f.ListMachines()...)
		f.startMachines(first, second, excludeMachines(f.ListMachines(), absent, first, second)[0])
		time.Sleep(5 * time.Second)
		f.requireObjects(first)
	})
}

// The first start redeems its tickets, and stops before a voter can confirm it.
func TestSecondCleanRebootServesBesideAFailedVoter(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 8}, func(t *testing.T, f *fixture) {
		rebooted, late, failed := f.getShardMachines()
		f.putObjects(rebooted, 3)
		f.requireHealed()
		rebooted.Stop()
		late.Kill()
		failed.Kill()
		f.startMachines(rebooted)
		time.Sleep(5 * time.Second)
		rebooted.Stop()
		rebootMachines(rebooted)
		f.startMachines(rebooted, late)
		time.Sleep(5 * time.Second)
		f.requireObjects(rebooted, late)
	})
}

// The copies are those of the shutdown. The witnesses start after the full checks have ended, and b has the only other copy of the write.
func TestCopiesOfAShutdownStartOnlyOnce(t *testing.T) {
	for _, restoredCount := range []int{1, 2} {
		runScenario(t, simcluster.Config{NodeCount: 6, ShardCount: 24}, func(t *testing.T, f *fixture) {
			key, clusterMap := formatKey(0), f.GetMap()
			voters := f.listVoters(clusterMap.LocatePosition(clusterMap.Buckets[bucketName].ComputePosition(key)))
			a, b, c := voters[0], voters[1], voters[2]
			f.requireHealed()
			stopTogether(f.ListMachines()...)
			rebootMachines(f.ListMachines()...)
			restored := []*machine{a, c}[:restoredCount]
			images := []simcluster.Disks{a.CaptureImage(), c.CaptureImage()}
			if restoredCount == 2 {
				f.startMachines(a, b, c)
				time.Sleep(5 * time.Second)
			}
			f.startMachines(excludeMachines(f.ListMachines(), append(f.ListRunningMachines(), c)...)...)
			time.Sleep(5 * time.Second)
			f.putObjects(b, 1)
			stopTogether(f.ListRunningMachines()...)
			for index, m := range restored {
				m.RestoreImage(images[index])
			}
			rebootMachines(f.ListMachines()...)
			f.startMachines(excludeMachines(f.ListMachines(), b)...)
			time.Sleep(5 * time.Second)
			f.requireStatus(http.StatusServiceUnavailable, a, http.MethodGet, key, nil)
			f.requireStatus(http.StatusServiceUnavailable, c, http.MethodPut, key, f.objects[key])
		})
	}
}

// The witnesses of a1 are b1, b2 and a node of zone c. b2 shares no group with b1, and so heals without it before a1 is restored.
func TestRestoredWitnessRevivesNoTicketAfterItHasHealed(t *testing.T) {
	setZone := func(m *machine, config *node.Config) { config.Zone = fmt.Sprint("zone", m.Index%3) }
	runScenario(t, simcluster.Config{NodeCount: 6, ShardCount: 24, ConfigureNode: setZone}, func(t *testing.T, f *fixture) {
		machines := slices.Clone(f.ListMachines())
		a1, b1, c1, a2, b2, c2 := machines[0], machines[1], machines[2], machines[3], machines[4], machines[5]
		f.requireHealed()
		stopInTurn(c1, c2, a2, a1, b2, b1)
		rebootMachines(machines...)
		images := map[*machine]simcluster.Disks{a1: a1.CaptureImage(), b2: b2.CaptureImage()}
		restoreMachine := func(m *machine) {
			m.Kill()
			m.RestoreImage(images[m])
			rebootMachines(m)
		}
		f.startMachines(a1, a2, b2, c1, c2)
		time.Sleep(5 * time.Second)
		f.putObjects(c2, 48)
		restoreMachine(b2)
		f.startMachines(b2)
		time.Sleep(15 * time.Second)
		f.requireObjects(b2)
		restoreMachine(a1)
		c1.Kill()
		f.startMachines(a1, b1)
		time.Sleep(8 * time.Second)
		for key := range f.objects {
			require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, send(c2, http.MethodGet, key, nil).Status, key)
		}
		f.startMachines(c1)
		f.requireHealed()
		f.requireObjects(a1)
	})
}

// The witnesses refuse the copy, because the original has started and committed with b.
func TestRefusedCopyGetsNoNewTicketsFromACleanStop(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 6}, func(t *testing.T, f *fixture) {
		a, b, c := f.getShardMachines()
		a.Stop()
		image := a.CaptureImage()
		c.Kill()
		f.startMachines(a)
		f.putObjects(b, 1)
		b.Kill()
		a.RestoreImage(image)
		rebootMachines(a)
		f.startMachines(a)
		time.Sleep(5 * time.Second)
		a.Stop()
		f.startMachines(a, c)
		f.requireUnavailable(formatKey(0), a, c)
	})
}

// Nodes 0 and 3 are the absent zone. Node 1 then has two running witnesses, and must leave tokens for its remaining voters.
func TestCleanRebootServesBesideAnAbsentZone(t *testing.T) {
	for _, hasZoneCrashed := range []bool{false, true} {
		setZone := func(m *machine, config *node.Config) { config.Zone = fmt.Sprint("zone", m.Index%3) }
		runScenario(t, simcluster.Config{NodeCount: 5, ShardCount: 10, ConfigureNode: setZone}, func(_ *testing.T, f *fixture) {
			rebooted, zone := f.GetMachine(1), []*machine{f.GetMachine(0), f.GetMachine(3)}
			f.putObjects(rebooted, 24)
			f.requireHealed()
			stopInTurn(zone...)
			if hasZoneCrashed {
				f.startMachines(zone...)
				f.requireHealed()
				rebootMachines(zone...)
				time.Sleep(10 * time.Second)
			} else {
				time.Sleep(3 * time.Minute)
			}
			rebooted.Stop()
			rebootMachines(rebooted)
			f.startMachines(rebooted)
			time.Sleep(5 * time.Second)
			f.requireObjects(rebooted)
		})
	}
}
