package control

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func newTestNode(id cluster.NodeID) cluster.Node {
	return cluster.Node{ID: id, Name: fmt.Sprint("node", uint64(id)), Zone: fmt.Sprint(uint64(id) % 10), SupportedVersion: 1}
}

func newTestMap(nodeCount, shardCount int) *cluster.Map {
	nodes := map[cluster.NodeID]*cluster.Node{}
	for id := cluster.NodeID(1); int(id) <= nodeCount; id++ {
		nodes[id] = new(newTestNode(id))
	}
	return (&initializer{options: InitOptions{ShardCount: shardCount, ChunkSize: defaultChunkSize, AutoSplit: "off"}}).buildFirstMap(nodes)
}

type testMachine struct {
	*machine
	t     testing.TB
	store *metastore.Store
	index uint64
}

func newEmptyTestMachine(t testing.TB) *testMachine {
	store, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	s := &testMachine{t: t, store: store}
	s.reload()
	return s
}

// newTestMachine returns the initialized machine of a cluster with the nodes 1 to 4.
func newTestMachine(t testing.TB) *testMachine {
	s := newEmptyTestMachine(t)
	require.Nil(t, s.apply(command{Initialize: newTestMap(4, 8)}))
	return s
}

func (s *testMachine) reload() {
	s.machine = newMachine(func() {})
	require.NoError(s.t, s.Load(s.store))
}

func (s *testMachine) getMap() *cluster.Map { return s.history.getMap() }

func (s *testMachine) apply(change command) *refusal {
	s.index++
	return s.applyEntry(s.index, codec.Marshal(&change))
}

func (s *testMachine) applyEntry(index uint64, data []byte) *refusal {
	batch := s.store.NewIndexedBatch()
	defer batch.Close()
	result, err := s.Apply(batch, multiraft.Entry{Index: index, Data: data})
	require.NoError(s.t, err)
	require.NoError(s.t, batch.Commit(pebble.NoSync))
	return result.(*outcome).Refusal
}

func TestRetryGetsTheFirstResultAfterARestart(t *testing.T) {
	s := newTestMachine(t)
	create := command{RequestID: 1, CreateAccessKey: &cluster.AccessKey{ID: "key", Secret: "secret"}}
	require.Nil(t, s.apply(create))
	require.Nil(t, s.apply(command{RequestID: 2, RevokeAccessKey: new("key")}))
	s.reload()
	require.Nil(t, s.apply(create))
	require.Empty(t, s.getMap().AccessKeys, "a late retry restored a revoked key")

	for id := range uint64(maxOutcomeCount) {
		require.ErrorIs(t, s.apply(command{RequestID: 3 + id, RevokeAccessKey: new("key")}), ErrNoSuchKey)
	}
	s.reload()
	require.Len(t, s.outcomes, maxOutcomeCount)
}

func TestSecondInitializeDoesNothing(t *testing.T) {
	s := newTestMachine(t)
	expected := s.getMap()
	require.Nil(t, s.apply(command{Initialize: newTestMap(3, 3)}))
	require.Same(t, expected, s.getMap())
}

func TestClusterVersionRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	m := newTestMap(3, 3)
	apply := func(change command) *refusal {
		result, refused := change.computeDelta(m)
		if result != nil {
			m = result.applyTo(m)
		}
		return refused
	}
	newCommand := command{RequiredVersion: 2, CreateBucket: &cluster.Bucket{Name: "photos"}}
	for id := range cluster.NodeID(3) {
		require.ErrorIs(t, apply(newCommand), ErrUnsupported)
		upgraded := newTestNode(id + 1)
		upgraded.SupportedVersion = 2
		require.Nil(t, apply(command{Register: &registration{Node: upgraded}}))
		require.Nil(t, apply(command{RaiseVersion: new(uint32(2))}))
	}
	require.Nil(t, apply(newCommand))
	require.ErrorIs(t, apply(command{}), ErrUnsupported)
	require.ErrorIs(t, apply(command{Register: &registration{Node: newTestNode(4)}}), ErrReleaseTooOld)

	m.ClusterVersion = cluster.SupportedVersion + 1
	store := newTestMachine(t).store
	require.NoError(t, (&localNode{config: Config{Metadata: store}}).persist(Branch{}, Branch{Map: m}, newFullDelta(m), false))
	_, err := NewAgent(Config{Metadata: store, Node: 1, Name: "node1"})
	require.ErrorIs(t, err, ErrReleaseTooOld)
}

func TestGoneNodeIsPrunedLateAndNeverReturns(t *testing.T) {
	s := newTestMachine(t)
	goneTime := time.Now()
	require.Nil(t, s.apply(command{UnixMilli: goneTime.UnixMilli(), RemoveNode: &nodeRemoval{Name: "node1", IsForced: true}}))
	require.Nil(t, s.apply(command{SetLiveness: []livenessChange{{Node: 1}}}))
	require.Nil(t, s.apply(command{Moves: placement.Plan(s.getMap(), placement.Options{})}))
	require.Nil(t, s.apply(command{PruneNodes: []cluster.NodeID{1}}))
	require.True(t, s.getMap().IsGone(1))
	for group, current := range s.getMap().IteratePlacements {
		require.Nil(t, s.apply(command{Settle: &settlement{Group: group, Version: current.Version - 1}}))
		require.Equal(t, current, s.getMap().GetPlacement(group))
		require.Nil(t, s.apply(command{Settle: &settlement{Group: group, Version: current.Version}}))
	}
	require.Empty(t, listPrunableNodes(s.getMap(), goneTime.Add(pruneAfter)), "the record keeps a removed node out")
	s.getMap().Nodes[1].IsRemoved = false
	require.Empty(t, listPrunableNodes(s.getMap(), goneTime.Add(pruneAfter/2)))
	require.Nil(t, s.apply(command{PruneNodes: listPrunableNodes(s.getMap(), goneTime.Add(pruneAfter))}))
	require.NotContains(t, s.getMap().Nodes, cluster.NodeID(1))
	require.ErrorIs(t, s.apply(command{Register: &registration{Node: newTestNode(1), HasJoined: true}}), ErrNodeReplaced)
}

func TestImportRestoresAPlacementThatRecoveryDiscarded(t *testing.T) {
	s := newTestMachine(t)
	exported := newFullDelta(s.getMap()).applyTo(nil)
	exported.Shards[0] = exported.Shards[0].Retarget([]cluster.NodeID{4, 3}, cluster.MoveDrain)
	require.Nil(t, s.apply(command{ResetPlacement: &placementReset{Group: cluster.ControlGroup, Voters: []cluster.NodeID{1}}}))
	require.Nil(t, s.apply(command{Import: exported}))
	require.Equal(t, exported.Shards[0].Nodes, s.getMap().Shards[0].Nodes)
}

func TestDeltasAndRowsReproduceTheMap(t *testing.T) {
	s := newTestMachine(t)
	versions := []*cluster.Map{s.getMap()}
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "name")
		node := cluster.NodeID(rapid.IntRange(1, 8).Draw(t, "node"))
		_ = s.apply(rapid.SampledFrom([]command{
			{CreateAccessKey: &cluster.AccessKey{ID: name}},
			{RevokeAccessKey: &name},
			{CreateBucket: &cluster.Bucket{Name: name, DeletionAttempt: 1}},
			{DeleteBucket: &cluster.Bucket{Name: name, DeletionAttempt: 1}},
			{Register: &registration{Node: newTestNode(node)}},
			{SetLiveness: []livenessChange{{Node: node, IsDown: name != "a", IsLost: true}}},
			{Moves: placement.Plan(s.getMap(), placement.Options{})},
		}).Draw(t, "command"))
		expected := codec.Marshal(s.getMap())
		versions = append(versions, s.getMap())
		older := rapid.SampledFrom(versions).Draw(t, "older")
		if change := s.history.getDeltaSince(older.Version); change != nil {
			var received delta
			require.NoError(t, codec.Unmarshal(codec.Marshal(change), &received))
			require.False(t, received.isFull())
			older = received.applyTo(older)
		}
		require.Equal(t, expected, codec.Marshal(older))
		stored, err := readMap(s.store, makeReplicatedMapPrefix())
		require.NoError(t, err)
		require.Equal(t, expected, codec.Marshal(stored))
	})
}

func TestHistoryIsBoundedAndFallsBackToTheWholeMap(t *testing.T) {
	s := newTestMachine(t)
	shards := s.getMap().Shards
	for step := range maxHistoryRecords {
		require.Nil(t, s.apply(command{SetMaintenance: &nodeFlag{Name: "node1", IsSet: step%2 == 0}}))
	}
	require.True(t, s.history.getDeltaSince(1).isFull())
	require.Equal(t, 1, s.history.getDeltaSince(s.getMap().Version-100).countRecords())
	require.Same(t, &shards[0], &s.getMap().Shards[0], "a node update copied the placements")
}

func FuzzImport(f *testing.F) {
	m := newTestMap(4, 8)
	exported := *m
	exported.Buckets = map[string]*cluster.Bucket{"photos": {ID: 1, Name: "photos"}}
	exported.AccessKeys = map[string]*cluster.AccessKey{"key": {ID: "key", Secret: "secret"}}
	f.Add(codec.Marshal(&exported))
	exported.Buckets["empty"], exported.Shards = nil, make([]*cluster.Placement, 8)
	f.Add(codec.Marshal(&exported))
	f.Fuzz(func(t *testing.T, data []byte) {
		change := command{Import: &cluster.Map{}}
		if codec.Unmarshal(data, change.Import) != nil {
			return
		}
		if result, _ := change.computeDelta(m); result != nil {
			next := result.applyTo(m)
			placement.Plan(next, placement.Options{})
			require.Len(t, next.Buckets, len(change.Import.Buckets))
			require.GreaterOrEqual(t, next.Settings.ReplaceAfter, minReplaceAfter)
		}
	})
}

func BenchmarkApplyDelta(b *testing.B) {
	m := newTestMap(1000, 8000)
	move := placement.Move{Nodes: []cluster.NodeID{1, 2, 3}, Reason: cluster.MoveDrain}
	for name, change := range map[string]command{
		"placement": {Moves: []placement.Move{move}},
		"node":      {SetLiveness: []livenessChange{{Node: 1, IsDown: true}}},
		"bucket":    {CreateBucket: &cluster.Bucket{Name: "photos"}},
	} {
		result, _ := change.computeDelta(m)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				result.applyTo(m)
			}
			b.ReportMetric(float64(len(codec.Marshal(result))), "delta-bytes")
			b.ReportMetric(float64(len(codec.Marshal(newFullDelta(m)))), "map-bytes")
		})
	}
}
