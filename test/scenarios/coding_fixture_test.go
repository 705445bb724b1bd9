package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// codingTimeout exceeds the time in which a deleted chunk is collected, coded again, and its old stripe's epoch closes.
const codingTimeout = 20 * time.Minute

// runCodingScenario puts the machines into zoneCount zones. An empty code leaves the setting at auto.
func runCodingScenario(t *testing.T, config simcluster.Config, zoneCount int, code string, scenario func(t *testing.T, f *fixture)) {
	configureNode := config.ConfigureNode
	config.ConfigureNode = func(m *machine, config *node.Config) {
		if configureNode != nil {
			configureNode(m, config)
		}
		var number int
		_, err := fmt.Sscanf(m.Name, "node%d", &number)
		require.NoError(t, err)
		config.Zone = fmt.Sprint("zone", number%zoneCount)
	}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		if code != "" {
			requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{ErasureCode: &code})
		}
		scenario(t, f)
	})
}

// runSmallCodingScenario has the code 3+2, and a zone for each machine.
func runSmallCodingScenario(t *testing.T, nodeCount int, scenario func(t *testing.T, f *fixture)) {
	runCodingScenario(t, simcluster.Config{NodeCount: nodeCount}, 100, "3+2", scenario)
}

func (f *fixture) putCodedObject(key string, size int) {
	f.t.Helper()
	body := makeBody(size)
	response, err := f.ListRunningMachines()[0].SendS3Request(f.t.Context(), simcluster.Request{
		Method: http.MethodPut, Target: "/" + bucketName + "/" + key, Body: body, Header: http.Header{"X-Amz-Storage-Class": {"STANDARD_IA"}},
	})
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, response.Status, "%s", response.Body)
	f.objects[key] = body
}

// putCodedObjects returns once no replica has a copy of them.
func (f *fixture) putCodedObjects(count, size int) {
	f.t.Helper()
	for index := range count {
		f.putCodedObject(formatKey(index), size)
	}
	f.waitUntilCoded()
}

func (f *fixture) waitUntilCoded() {
	f.t.Helper()
	f.waitUntil("every chunk is coded", codingTimeout, func() bool {
		for _, m := range f.ListRunningMachines() {
			if state, err := shard.ReadState(m.GetNode().Metadata, onlyShard); err != nil || state.Coding.QueuedVersionCount > 0 || len(f.listBodies(m)) > 0 {
				return false
			}
		}
		return true
	})
}

func (f *fixture) listStripes() (stripes []*object.Stripe) {
	require.NoError(f.t, shard.ReadStripes(f.waitForLeader(onlyShard).GetNode().Metadata, onlyShard, func(r shard.StripeReader) {
		stripes = r.ListStripes(chunk.ID{}, -1)
	}))
	return stripes
}

func (f *fixture) listFragments(m *machine) []chunk.ID {
	ids, err := m.GetNode().Repair.GetStore().GetFragments(onlyShard).ListStored(chunk.ID{})
	require.NoError(f.t, err)
	return ids
}

func (f *fixture) countFragments() (count int) {
	for _, m := range f.ListRunningMachines() {
		count += len(f.listFragments(m))
	}
	return count
}

func (f *fixture) countExpectedFragments() (count int) {
	for _, stripe := range f.listStripes() {
		count += int(shard.MeasureFragments(stripe, 1).FragmentCount)
	}
	return count
}

// listHolders is indexed by slot. It needs every holder of the only set to run.
func (f *fixture) listHolders() (holders []*machine) {
	for _, slot := range f.GetMap().Shards[onlyShard].HolderSets[0].Slots {
		holders = append(holders, f.findMachine(cluster.NewReplicaID(slot.Holder, 1)))
	}
	return holders
}

// requireStripesHealed is requireHealed that also rehashes every holder's fragments directly.
func (f *fixture) requireStripesHealed() {
	f.t.Helper()
	require.NoError(f.t, f.WaitHealed(healTimeout))
	for _, stripe := range f.listStripes() {
		for slot, fragment := range stripe.Fragments {
			m := f.findMachine(cluster.NewReplicaID(f.GetMap().GetSlot(onlyShard, stripe.Code, slot).Holder, 1))
			if fragment.Size > 0 {
				require.NoError(f.t, m.GetNode().Bodies.Verify(f.t.Context(), chunkstore.GetFragmentSpace(onlyShard), stripe.ID.GetFragmentID(slot)), "on %s", m)
			}
		}
	}
	require.NoError(f.t, f.Verify(f.t.Context()))
	f.requireObjects(f.ListRunningMachines()[0])
}

func (f *fixture) waitUntilNoGarbage() {
	f.t.Helper()
	f.waitUntil("only the fragments of stripes remain", codingTimeout, func() bool { return f.countFragments() == f.countExpectedFragments() })
}

func (f *fixture) wipeBodies(machines ...*machine) {
	for _, m := range machines {
		m.Kill()
		m.WipeBodies()
	}
	f.startMachines(machines...)
}

func (f *fixture) sumMetric(name string) (sum int) {
	for _, m := range f.ListRunningMachines() {
		sum += f.getMetric(m, name)
	}
	return sum
}
