package repair

import (
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/inventory/inventorytest"
	"github.com/kavrel/kavrel/internal/repair/schedule"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

// testNode is a service without replicas, which serves fetches.
type testNode struct {
	*inventorytest.Fixture
	*Service
	network *transporttest.Network
}

func runWithNodes(t *testing.T, nodeCount int, test func(*testing.T, []testNode)) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, nodeCount)
		clusterMap := *c.Maps.GetMap()
		clusterMap.Version, clusterMap.ClusterVersion = clusterMap.Version+1, cluster.Version5
		c.Maps.SetMap(&clusterMap)
		var nodes []testNode
		for _, endpoint := range c.Endpoints {
			f := inventorytest.New(t, "/a")
			s := New(Config{
				Endpoint: endpoint, Metadata: f.Metadata, Maps: c.Maps, UploadLimiter: rate.NewLimiter(rate.Inf, 0), UploadBytesPerSecond: 1 << 30,
				Logger: slog.New(slog.DiscardHandler),
			})
			s.SetBodies(f.Bodies)
			s.store.GetTable = f.GetTable
			s.registerPeerMethods()
			t.Cleanup(s.Close)
			nodes = append(nodes, testNode{f, s, c.Network})
		}
		test(t, nodes)
	})
}

// runBatch fetches bodies, which it adds to the missing set, from sources.
func (n testNode) runBatch(t *testing.T, bodies []inventory.Body, sources ...cluster.NodeID) *batch {
	b := (&worker{service: n.Service, inventory: n.Inventory}).newBatch(peerList{peers: sources}, chunkLocation{priority: schedule.PriorityTwoCopies})
	for _, body := range bodies {
		n.Expect(body)
		require.NoError(t, n.RecordMissing(body.ID))
		b.addChunk(body)
	}
	b.run(t.Context(), func() {})
	return b
}

func TestBatchCombinesSourcesAndRefusesABadBody(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, nodes []testNode) {
		bodies := nodes[1].AddBodies(3, 5000)
		bodies = append(bodies, nodes[1].MakeBody(1, 10))
		nodes[1].Corrupt(bodies[2])
		nodes[2].Put(bodies[3])
		b := nodes[0].runBatch(t, bodies, 2, 3)
		require.Equal(t, bodies[2:3], b.chunks)
		require.Equal(t, bodies[2:3], nodes[0].ListMissing())
		require.EqualValues(t, 3, b.storedCount)
		require.False(t, b.shouldAbortPass())
		require.False(t, nodes[1].HasBody(bodies[2]), "the holder keeps counting its bad copy")
	})
}

func TestSourceTellsAnUnreadableBodyFromAnAbsentOne(t *testing.T) {
	runWithNodes(t, 2, func(t *testing.T, nodes []testNode) {
		bodies := append(nodes[1].AddBodies(1, 10), nodes[1].MakeBody(1, 10))
		nodes[1].Files.SetInjector(disktest.FailOperations("/a", disktest.OpRead))
		b := nodes[0].runBatch(t, bodies, 2)
		require.Equal(t, []chunk.ID{bodies[0].ID}, slices.Collect(maps.Keys(b.readFailures)))
		require.Equal(t, bodies, b.chunks)
	})
}

func TestPassEndsIfNoSourceAnswersOrNoDiskTakesBodies(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, nodes []testNode) {
		bodies := nodes[1].AddBodies(1, 10)
		require.NoError(t, nodes[2].config.Endpoint.Close())
		b := nodes[0].runBatch(t, bodies, 3)
		require.True(t, b.hasSilentSource && b.shouldAbortPass())
		nodes[0].MakeReadOnly("/a")
		b = nodes[0].runBatch(t, bodies, 2)
		require.ErrorIs(t, b.storeError, chunkstore.ErrNoDisk)
		require.True(t, b.shouldAbortPass())
	})
}

func TestExactlyOneFetcherPrioritizesAChunkWithOneCopy(t *testing.T) {
	holder, fetcher := &holders.Response{HasBody: []bool{true}}, &holders.Response{HasBody: []bool{false}, CanFetch: true}
	for second := range uint64(4) {
		id, responses := chunk.NewID(1, second*uint64(time.Second), 0), []*holders.Response{holder, fetcher}
		require.ElementsMatch(t, []chunkLocation{{schedule.PriorityOneCopy, 1}, {schedule.PriorityTwoCopies, 1}}, []chunkLocation{
			peerList{peers: []cluster.NodeID{1, 3}}.locateChunk(2, id, 0, responses), peerList{peers: []cluster.NodeID{1, 2}}.locateChunk(3, id, 0, responses),
		})
	}
	list := peerList{peers: []cluster.NodeID{1, 2, 3}}
	require.Equal(t, chunkLocation{schedule.PriorityTwoCopies, 0b101}, list.locateChunk(4, chunk.ID{}, 0, []*holders.Response{holder, fetcher, holder}))
	require.Equal(t, chunkLocation{schedule.PriorityMove, 0b111}, list.locateChunk(4, chunk.ID{}, 0, []*holders.Response{holder, holder, holder}))
}
