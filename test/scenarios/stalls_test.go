package scenarios

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// maxSilentStall is the longest delay, in simulated time, that a node which fails silently may cause.
const maxSilentStall = 3 * time.Second

func TestLeaderThatFailsSilentlyOnlyDelaysRequests(t *testing.T) {
	for name, fail := range map[string]func(f *fixture, leader *machine){
		"power loss":        func(_ *fixture, leader *machine) { leader.CutPower(0) },
		"body reads hang":   func(f *fixture, leader *machine) { f.stallSegments(disktest.OpRead, leader) },
		"body syncs hang":   func(f *fixture, leader *machine) { f.stallSegments(disktest.OpSync, leader) },
		"log writes hang":   func(f *fixture, leader *machine) { f.stallLog(leader) },
		"receives nothing":  func(f *fixture, leader *machine) { f.blockOneWay(leader, true) },
		"transmits nothing": func(f *fixture, leader *machine) { f.blockOneWay(leader, false) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
				leader, follower, _ := f.getShardMachines()
				outsider := excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)[0]
				f.putObjects(leader, 3)
				require.NoError(t, f.WaitHealed(time.Minute))
				fail(f, leader)
				gateways := []*machine{outsider, follower}
				if strings.Contains(name, "hang") {
					gateways = append(gateways, leader)
				}
				for index := range 12 {
					gateway, key := gateways[index%len(gateways)], formatKey(index%3)
					start := time.Now()
					f.requireObject(gateway, key)
					require.Less(t, time.Since(start), maxSilentStall)
					start = time.Now()
					f.putObject(gateway, formatKey((index+1)%3), objectSize)
					require.Less(t, time.Since(start), maxSilentStall)
					time.Sleep(time.Second)
				}
				f.releaseStalls()
				f.Network.Heal()
				f.startMachines(leader)
				f.requireHealed()
			})
		})
	}
}

func (f *fixture) blockOneWay(m *machine, isInbound bool) {
	for _, other := range excludeMachines(f.ListMachines(), m) {
		if isInbound {
			f.Network.Block(other.Name, m.Name)
		} else {
			f.Network.Block(m.Name, other.Name)
		}
	}
}

func TestSourceWhoseDiskHangsDoesNotHoldUpBackfill(t *testing.T) {
	const keyCount, size = 100, 256 << 10
	for index := range 2 {
		runScenario(t, simcluster.Config{ChunkSize: size}, func(t *testing.T, f *fixture) {
			leader, follower, receiver := f.getShardMachines()
			for key := range keyCount {
				f.putObject(leader, formatKey(key), size)
			}
			require.NoError(t, f.WaitHealed(time.Minute))
			reads := f.stallSegments(disktest.OpRead, []*machine{leader, follower}[index])
			receiver.WipeBodies()
			f.startMachines(receiver)
			f.waitUntil("the receiver has every body", 30*time.Second, func() bool { return len(f.listBodies(receiver)) == keyCount })
			reads.release()
			f.requireHealed()
		})
	}
}
