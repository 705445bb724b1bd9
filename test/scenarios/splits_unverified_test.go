package scenarios

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The first check of completeness links the parent's corrupt copy, and the later ones find it linked.
func TestChildIsNotCompleteWithAnInheritedBodyThatIsNotHashed(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		const readDuration = 400 * time.Millisecond
		_, _, target := f.getShardMachines()
		requireAdminCall(t, target, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0))})
		key := f.findChildKey("key")
		f.putObject(target, key, objectSize)
		f.splitShard(onlyShard)
		f.requireSplitCluster()
		time.Sleep(closedEpochsDuration)

		node := target.GetNode()
		group, bodies := node.Host.GetGroup(firstChild), node.Repair.GetStore().GetShard(firstChild)
		ids, err := bodies.ListStored(chunk.ID{})
		require.NoError(t, err)
		for path, offset := range f.findCopies(target, f.objects[key]) {
			require.True(t, target.GetDisks().Bodies.CorruptByte(path, offset))
		}
		target.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
			if volume == simcluster.VolumeBodies && operation == disktest.OpRead {
				time.Sleep(readDuration)
			}
			return nil
		})
		f.removeLinks(target, func(id cluster.GroupID) chunkstore.SpaceID { return bodies.GetShard(id).Space })
		for _, id := range ids {
			require.NoError(t, bodies.AddMissing(node.Metadata, id, 0))
		}
		for index := range 3 {
			assert.False(t, node.Repair.HasAllBodies(t.Context(), group, math.MaxUint64), "check %d", index)
			require.True(t, bodies.HasUnverifiedBodies())
			time.Sleep(readDuration / 4)
		}
		target.SetInjector(nil)
		f.requireSplitCluster()
	})
}
