package scenarios

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) getUsedBytes(m *machine) int64 {
	usage, err := m.GetDisks().Bodies.GetUsage(simcluster.GetBodyDirectory(0))
	require.NoError(f.t, err)
	return usage.CapacityBytes - usage.FreeBytes
}

// fillDisks writes until a write is refused for lack of space, and returns the number of objects.
func (f *fixture) fillDisks(m *machine, size int) (count int) {
	for ; ; count++ {
		body := makeBody(size)
		response := send(m, http.MethodPut, formatKey(count), body)
		if response.Status != http.StatusOK {
			require.Equal(f.t, http.StatusInsufficientStorage, response.Status, "%s", response.Body)
			return count
		}
		f.objects[formatKey(count)] = body
	}
}

func TestFullDisksRefuseWritesUntilDeletesReturnSpace(t *testing.T) {
	const capacityBytes, size = 16 << 20, 256 << 10
	runScenario(t, simcluster.Config{ChunkSize: size}, func(t *testing.T, f *fixture) {
		machines := f.ListMachines()
		for _, m := range machines {
			m.GetDisks().Bodies.SetCapacity(capacityBytes)
		}
		count := f.fillDisks(machines[0], size)
		require.Greater(t, count*size, capacityBytes*3/4)
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("disk_nearly_full")))
		machines[1].Kill()
		f.startMachines(machines[1])
		f.requireHealed()

		// Every segment keeps some live bodies, so only hole punching can return the space.
		for index := 0; index < count; index += 2 {
			f.deleteObject(machines[index%len(machines)], formatKey(index))
		}
		for _, m := range machines {
			f.waitUntil("the space is returned", healTimeout, func() bool { return f.getUsedBytes(m) < capacityBytes*6/10 })
		}
		for index := 0; index < count/2; index += 2 {
			f.putObject(machines[0], formatKey(index), size)
		}
		f.requireHealed()
	})
}

func TestOneFullDiskFailsNoWriteAndCatchesUpOnceItHasSpace(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(_ *testing.T, f *fixture) {
		full, follower, _ := f.getShardMachines()
		full.GetDisks().Bodies.SetCapacity(64 << 10)
		f.putObjects(full, 20)
		f.requireObjects(full)
		f.requireNotHealed(follower, time.Minute)
		full.GetDisks().Bodies.SetCapacity(1 << 30)
		f.requireHealed()
	})
}

func TestLossOfOneOfThreeBodyDisksIsRefilled(t *testing.T) {
	const keyCount = 30
	directory := simcluster.GetBodyDirectory(1)
	failDisk := func(kinds ...disktest.Operation) func(*fixture, *machine) {
		return func(_ *fixture, m *machine) {
			fail := disktest.FailOperations(directory, kinds...)
			m.SetInjector(func(_ simcluster.Volume, kind disktest.Operation, path string) error { return fail(kind, path) })
		}
	}
	for name, loseDisk := range map[string]func(*fixture, *machine){
		"failed":       failDisk(disktest.OpRead, disktest.OpWrite, disktest.OpSync, disktest.OpInspect),
		"failing sync": failDisk(disktest.OpSync),
		"emptied":      func(_ *fixture, m *machine) { m.GetDisks().Bodies.DeleteAll(directory) },
		"replaced while down": func(f *fixture, m *machine) {
			m.Kill()
			m.GetDisks().Bodies.DeleteAll(directory)
			f.startMachines(m)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{BodyDirectoryCount: 3}, func(t *testing.T, f *fixture) {
				target, follower, _ := f.getShardMachines()
				f.putObjects(follower, keyCount)
				f.requireHealed()
				lostCount := 0
				for _, body := range f.objects {
					for path := range f.findCopies(target, f.getSealedBody(body)) {
						if strings.HasPrefix(path, directory) {
							lostCount++
						}
					}
				}
				require.Positive(t, lostCount)
				require.Less(t, lostCount, keyCount)
				id := target.GetNode().Endpoint.Node()

				loseDisk(f, target)
				for index := range keyCount {
					f.putObject(target, formatKey(keyCount+index), objectSize)
				}
				f.requireObjects(target)
				f.waitUntil("the lost bodies are fetched", time.Minute, func() bool {
					return f.getMetric(target, "kavrel_repair_fetched_bodies_total") >= lostCount
				})
				f.requireHealed()
				require.Equal(t, id, target.GetNode().Endpoint.Node())
			})
		})
	}
}
