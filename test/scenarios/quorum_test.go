package scenarios

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// A write is on A and B only. B forgets it while A is down.
func TestWriteOnOneDownNodeIsNeitherLostNorHidden(t *testing.T) {
	for name, forget := range map[string]func(b *machine, image simcluster.Disks){
		"wiped":                func(b *machine, _ simcluster.Disks) { b.Wipe() },
		"metadata wiped":       func(b *machine, _ simcluster.Disks) { b.WipeMetadata() },
		"old image":            func(b *machine, image simcluster.Disks) { b.RestoreImage(image) },
		"old image and reboot": func(b *machine, image simcluster.Disks) { b.RestoreImage(image); b.CutPower(100) },
		"old metadata":         func(b *machine, image simcluster.Disks) { b.RestoreImage(simcluster.Disks{Metadata: image.Metadata}) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				a, b, c := f.getShardMachines()
				f.putObjects(a, 2)
				f.requireHealed()
				image := b.CaptureImage()
				c.Kill()
				f.putObject(a, formatKey(0), objectSize)
				f.deleteObject(a, formatKey(1))
				a.Kill()
				forget(b, image)
				f.startMachines(b, c)
				// The second round ends past replace-after, and the marker then matches the old image.
				for range 2 {
					f.requireUnavailable(formatKey(0), b, c)
					f.requireStatus(http.StatusServiceUnavailable, c, http.MethodGet, formatKey(1), nil)
					f.requireNotHealed(c, 3*time.Minute)
					b.Kill()
					f.startMachines(b)
				}
				f.startMachines(a)
				f.requireHealed()
				a.Kill()
				f.putObject(b, "after", objectSize)
				f.requireObjects(b, c)
			})
		})
	}
}

func TestMinorityRefusesReadsAndWrites(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		f.putObjects(leader, 2)
		f.requireHealed()
		f.Partition(leader)
		f.putObject(follower, formatKey(0), objectSize)
		f.requireUnavailable(formatKey(0), leader)
		f.Network.Heal()
		f.requireHealed()
	})
}

// A leader that has lost its connections is replaced immediately, long before it notices that it has no quorum.
func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		f.putObjects(leader, 1)
		f.requireHealed()
		f.Partition(leader)
		f.Network.ResetConnections(leader.Name)
		f.client.Close()
		f.putObject(follower, formatKey(0), objectSize)
		require.True(t, leader.GetNode().Host.GetGroup(onlyShard).GetStatus().IsLeader, "the old leader has already stepped down")
		f.requireUnavailable(formatKey(0), leader)
		f.Network.Heal()
		f.requireHealed()
	})
}

func TestGatewayThatReachesBothLeadersReadsNothingStale(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		outsider := excludeMachines(f.ListMachines(), leader, first, second)[0]
		f.putObjects(outsider, 1)
		f.requireHealed()
		f.Network.Partition([]string{leader.Name}, []string{first.Name, second.Name})
		f.putObject(first, formatKey(0), objectSize)
		require.True(t, leader.GetNode().Host.GetGroup(onlyShard).GetStatus().IsLeader, "the old leader has already stepped down")
		f.requireObjects(outsider)
		f.Network.Heal()
		f.requireHealed()
	})
}

func TestLeaderServesNoCachedRowAfterAWriteOrASnapshot(t *testing.T) {
	// The cache is direct-mapped with a random seed, so another row can evict that of a single key before each read.
	const keyCount = 12
	runScenario(t, simcluster.Config{RetainedEntryCount: 4}, func(_ *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		for range 2 {
			f.putObjects(leader, keyCount)
			f.requireObjects(leader)
			f.requireHealed()
			f.requireObjects(leader)
		}
		f.moveLeadership(follower)
		f.Partition(leader)
		// A connection that outlasted the partition would deliver the write as a log entry.
		time.Sleep(10 * time.Second)
		f.putObjects(follower, 30)
		f.Network.Heal()
		f.requireHealed()
		f.moveLeadership(leader)
		for index := range keyCount {
			f.requireObject(leader, formatKey(index))
		}
	})
}

func TestWriteIsRefusedWhileOnlyOneReplicaStoresBodies(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		syncs := f.stallSegments(disktest.OpSync, first, second)
		f.requireStatus(http.StatusServiceUnavailable, leader, http.MethodPut, "key", makeBody(objectSize))
		f.objects["key"] = nil
		f.requireObjects(leader)
		syncs.release()
		f.requireHealed()
	})
}

func TestPowerLossOnEveryNodeUnderLoadLosesNoAcknowledgedWrite(t *testing.T) {
	const clientCount = 6
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		machines := f.ListMachines()
		for round, unsyncedPercent := range []int{0, 30, 70, 0} {
			var mutex sync.Mutex
			var clients sync.WaitGroup
			isPowerCut, previousCount := false, len(f.objects)
			for client := range clientCount {
				machines[client%len(machines)].GetDisks().Bodies.SetLatency(time.Millisecond)
				clients.Go(func() {
					for index, isDone := 0, false; !isDone; index++ {
						key, body := fmt.Sprint(round, "-", client, "-", index), makeBody(1+client*objectSize/2)
						response := send(machines[client%len(machines)], http.MethodPut, key, body)
						mutex.Lock()
						if isDone = isPowerCut; response.Status == http.StatusOK {
							f.objects[key] = body
						}
						mutex.Unlock()
					}
				})
			}
			time.Sleep(60 * time.Millisecond)
			mutex.Lock()
			isPowerCut = true
			mutex.Unlock()
			for _, m := range machines {
				m.CutPower(unsyncedPercent)
			}
			clients.Wait()
			require.Greater(t, len(f.objects), previousCount)
			f.startMachines(machines...)
			f.requireHealed()
		}
	})
}
