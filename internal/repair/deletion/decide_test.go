package deletion

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/inventory/inventorytest"
)

// newShard returns shard 0 as node self sees it. The shard is settled on nodes 1 to 3.
func newShard(self cluster.NodeID) Shard {
	m := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}, Shards: []*cluster.Placement{{Nodes: []cluster.NodeID{1, 2, 3}, Version: 5}}}
	for id := range cluster.NodeID(4) {
		m.Nodes[id+1] = &cluster.Node{ID: id + 1}
	}
	return Shard{Self: self, Map: m, HasCompleteVoter: true}
}

func TestOrphanIsDeletedOnlyWithAllEvidence(t *testing.T) {
	for name, removeEvidence := range map[string]func(*Shard, *Body){
		"referenced":        func(_ *Shard, b *Body) { b.IsReferenced = true },
		"open epoch":        func(_ *Shard, b *Body) { b.IsEpochClosed = false },
		"no map":            func(s *Shard, _ *Body) { s.Map = nil },
		"unknown shard":     func(s *Shard, _ *Body) { s.ID = 1 },
		"no replica":        func(s *Shard, _ *Body) { s.Replica = nil },
		"untrusted replica": func(s *Shard, _ *Body) { s.Replica.IsTrusted = false },
		"retiring replica":  func(s *Shard, _ *Body) { s.Replica.IsBodyTarget = false },
		"unproven log":      func(s *Shard, _ *Body) { s.HasUnprovenLog = true },
		"outdated map":      func(s *Shard, _ *Body) { s.Replica.PlacementVersion++ },
		"suspended":         func(s *Shard, _ *Body) { s.Map.GetPlacement(0).IsOrphanDeletionSuspended = true },
	} {
		shard, body := newShard(1), Body{ReferenceState: inventory.ReferenceState{IsEpochClosed: true}}
		shard.Replica = &Replica{IsTrusted: true, IsBodyTarget: true, PlacementVersion: 5}
		require.Equal(t, DeleteOrphan, Decide(shard, body))
		removeEvidence(&shard, &body)
		require.Equal(t, Keep, Decide(shard, body), name)
	}
}

func TestMovedShardIsDeletedOnlyWithAllEvidence(t *testing.T) {
	for name, removeEvidence := range map[string]func(*Shard){
		"no map":            func(s *Shard) { s.Map = nil },
		"unknown shard":     func(s *Shard) { s.ID = 1 },
		"unknown self":      func(s *Shard) { delete(s.Map.Nodes, 4) },
		"placed here":       func(s *Shard) { s.Self = 3 },
		"local replica":     func(s *Shard) { s.Replica = &Replica{} },
		"unsettled":         func(s *Shard) { s.Map.GetPlacement(0).PreviousNodes = []cluster.NodeID{4} },
		"suspended":         func(s *Shard) { s.Map.GetPlacement(0).IsOrphanDeletionSuspended = true },
		"unproven log":      func(s *Shard) { s.HasUnprovenLog = true },
		"unknown host":      func(s *Shard) { delete(s.Map.Nodes, 2) },
		"host is down":      func(s *Shard) { s.Map.Nodes[2].IsDown = true },
		"host is lost":      func(s *Shard) { s.Map.Nodes[2].State = cluster.NodeLost },
		"host is gone":      func(s *Shard) { s.Map.Nodes[2].State = cluster.NodeGone },
		"no complete voter": func(s *Shard) { s.HasCompleteVoter = false },
	} {
		shard := newShard(4)
		require.Equal(t, DeleteMoved, Decide(shard, Body{IsRehashed: true}))
		require.Equal(t, Keep, Decide(shard, Body{}))
		removeEvidence(&shard)
		require.Equal(t, Keep, Decide(shard, Body{IsRehashed: true}), name)
	}
}

func TestReleasedBodyIsDeletedOnlyWithAllEvidence(t *testing.T) {
	for name, removeEvidence := range map[string]func(*Shard, *Body){
		"not released":      func(_ *Shard, b *Body) { b.IsReleased = false },
		"no map":            func(s *Shard, _ *Body) { s.Map = nil },
		"no replica":        func(s *Shard, _ *Body) { s.Replica = nil },
		"untrusted replica": func(s *Shard, _ *Body) { s.Replica.IsTrusted = false },
		"unproven log":      func(s *Shard, _ *Body) { s.HasUnprovenLog = true },
		"outdated map":      func(s *Shard, _ *Body) { s.Replica.PlacementVersion++ },
		"suspended":         func(s *Shard, _ *Body) { s.Map.GetPlacement(0).IsOrphanDeletionSuspended = true },
	} {
		shard, body := newShard(1), Body{IsReleased: true}
		shard.Replica = &Replica{IsTrusted: true, PlacementVersion: 5}
		require.Equal(t, DeleteReleased, Decide(shard, body))
		removeEvidence(&shard, &body)
		require.Equal(t, Keep, Decide(shard, body), name)
	}
}

func TestNoOtherPackageDeletesBodies(t *testing.T) {
	var callers []string
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		if bytes.Contains(source, []byte(".DeleteNow(")) || bytes.Contains(source, []byte(".DeleteLater(")) {
			callers = append(callers, path)
		}
		return err
	}))
	require.Equal(t, []string{"../../repair/deletion/deleter.go", "../../repair/deletion/fragments.go"}, callers)
}

func TestInheritedBodyIsKeptUntilTheDescendantsAreComplete(t *testing.T) {
	shard, orphan := newShard(1), Body{ReferenceState: inventory.ReferenceState{ID: chunk.NewID(7, 1, 0), IsEpochClosed: true}}
	shard.Replica = &Replica{IsTrusted: true, IsBodyTarget: true, PlacementVersion: 5}
	parent := shard.Map.Shards[0]
	child := &cluster.Placement{Nodes: parent.Nodes, Version: 5, Split: &cluster.Split{Phase: cluster.SplitInheriting, Epoch: 7}}
	parent.Children, shard.Map.Shards = []cluster.GroupID{1}, append(shard.Map.Shards, child)
	childShard := shard
	childShard.ID = 1
	require.Equal(t, Keep, Decide(childShard, orphan), "the child may receive its rows again")
	child.Split.Phase = cluster.SplitFinished
	require.Equal(t, DeleteOrphan, Decide(childShard, orphan))

	require.Equal(t, Keep, Decide(shard, orphan))
	later := orphan
	later.ID = chunk.NewID(8, 1, 0)
	require.Equal(t, DeleteOrphan, Decide(shard, later))
	shard.AreDescendantsComplete = true
	require.Equal(t, DeleteOrphan, Decide(shard, orphan))
	child.Nodes = []cluster.NodeID{2, 3, 4}
	require.Equal(t, Keep, Decide(shard, orphan), "the child's copies are on other nodes")
	orphan.IsRehashed = true
	require.Equal(t, DeleteOrphan, Decide(shard, orphan))
	child.IsOrphanDeletionSuspended = true
	require.Equal(t, Keep, Decide(shard, orphan))
}

func TestDescendantOnOtherNodesMustBeSettledAndInService(t *testing.T) {
	deleter := New(Config{
		Store:           inventorytest.New(t, "bodies").Store,
		IsCompleteVoter: func(context.Context, cluster.NodeID, cluster.GroupID) bool { return true },
	})
	shard := newShard(1)
	child := &cluster.Placement{Nodes: []cluster.NodeID{2, 3, 4}, Split: &cluster.Split{Phase: cluster.SplitFinished}}
	shard.Map.Shards[0].Children, shard.Map.Shards = []cluster.GroupID{1}, append(shard.Map.Shards, child)
	require.True(t, deleter.areDescendantsComplete(t.Context(), shard))
	shard.Map.Nodes[4].IsDown = true
	require.False(t, deleter.areDescendantsComplete(t.Context(), shard))
	shard.Map.Nodes[4].IsDown, child.PreviousNodes = false, []cluster.NodeID{1}
	require.False(t, deleter.areDescendantsComplete(t.Context(), shard))
}
