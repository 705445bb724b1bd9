package control

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func makeKeyCreation(id, secret string) command {
	return command{CreateAccessKey: &cluster.AccessKey{ID: id, Secret: secret}}
}

// newMachineAt returns a machine whose state is b.
func newMachineAt(t *testing.T, b Branch) *testMachine {
	s := newTestMachine(t)
	batch := s.store.NewBatch()
	defer batch.Close()
	require.NoError(t, writeBranch(batch, makeReplicatedMapPrefix(), Branch{}, b, newFullDelta(b.Map)))
	require.NoError(t, batch.Commit(pebble.NoSync))
	s.reload()
	return s
}

// newTestBranch returns the first map of a cluster at version, whose nodes support the newest.
func newTestBranch(version uint32) Branch {
	m := newTestMap(3, 3)
	m.ClusterVersion = version
	for _, node := range m.Nodes {
		node.SupportedVersion = cluster.SupportedVersion
	}
	return Branch{Map: m}
}

// applyInTerm applies changes as a leader in term proposes them.
func (s *testMachine) applyInTerm(term uint64, changes ...command) Branch {
	for _, change := range changes {
		if s.getMap().ClusterVersion == cluster.Version3 {
			change.Epoch = newEpoch(term)
		}
		require.Nil(s.t, s.apply(change))
	}
	return s.history.getBranch()
}

// installOn returns the error with which a node whose map is current refuses change, and else the stored result.
func installOn(t *testing.T, current Branch, change *delta) (Branch, error) {
	store := newTestMachine(t).store
	n, err := newLocalNode(Config{Metadata: store, Node: 1, Name: "node1"})
	require.NoError(t, err)
	defer n.cancel()
	require.NoError(t, n.install(t.Context(), current.makeFullDelta()))
	var received delta
	require.NoError(t, codec.Unmarshal(codec.Marshal(change), &received))
	if err := n.install(t.Context(), &received); err != nil {
		return Branch{}, err
	}
	stored, err := readBranch(store, makeLocalMapPrefix())
	require.NoError(t, err)
	require.Equal(t, codec.Marshal(n.history.getBranch()), codec.Marshal(stored))
	return stored, nil
}

func TestMapIsContinuedOnlyByItsDescendants(t *testing.T) {
	type vertex struct {
		Branch
		ancestors []int
		// deltas has the answer to each version that a peer may ask for.
		deltas map[uint64]*delta
	}
	random := rand.New(rand.NewPCG(1, 2))
	vertices, term := []vertex{{Branch: newTestBranch(cluster.Version3), ancestors: []int{0}}}, uint64(1)
	s := newMachineAt(t, vertices[0].Branch)
	for index := 1; index < 120; index++ {
		parent := max(index-1-random.IntN(4)/3*random.IntN(8), 0)
		if parent != index-1 {
			s = newMachineAt(t, vertices[parent].Branch)
		}
		// Only at version 3 does a restored group need a new term.
		if parent != index-1 && s.getMap().ClusterVersion == cluster.Version3 || random.IntN(4) == 0 {
			term++
		}
		change := makeKeyCreation(strconv.Itoa(index), "secret")
		if index > 40 && s.getMap().ClusterVersion == cluster.Version3 {
			change = command{RequestID: uint64(index), RaiseVersion: new(uint32(cluster.Version4))}
		}
		next := vertex{s.applyInTerm(term, change), append(slices.Clone(vertices[parent].ancestors), index), map[uint64]*delta{}}
		for version := range next.Map.Version {
			next.deltas[version] = s.history.getDeltaSince(version)
		}
		vertices = append(vertices, next)
	}
	require.NotZero(t, vertices[len(vertices)-1].Map.Hash)
	for _, later := range vertices[1:] {
		for index, earlier := range vertices {
			expected := map[bool]ancestry{true: ancestryProven, false: ancestryDisproven}[slices.Contains(later.ancestors, index)]
			require.Equal(t, expected == ancestryProven, later.Includes(earlier.Map.GetPosition()))
			if version := earlier.Map.Version; version < later.Map.Version {
				require.Equal(t, expected, later.deltas[version].compareBase(earlier.Map))
				require.Equal(t, expected, later.deltas[random.Uint64N(version+1)].compareBase(earlier.Map))
			}
		}
	}
}

// A leader that returns to a memory snapshot continues from the same map in the same term.
func TestBranchesOfOneTermAreAFork(t *testing.T) {
	const term = 1
	snapshot := newMachineAt(t, newTestBranch(cluster.Version4)).applyInTerm(term, makeKeyCreation("common", "secret"))
	lost := newMachineAt(t, snapshot).applyInTerm(term, makeKeyCreation("lost", "secret"))
	leader := newMachineAt(t, snapshot)
	restored := leader.applyInTerm(term, makeKeyCreation("first", "secret"), makeKeyCreation("second", "secret"))
	require.True(t, restored.Includes(snapshot.Map.GetPosition()))
	require.False(t, restored.coversPosition(lost.Map.GetPosition()))
	_, err := installOn(t, lost, leader.history.getDeltaSince(lost.Map.Version))
	require.ErrorIs(t, err, ErrForkedMap)
}

func TestControlReplicaComparesMapsThatAreOlderThanANodesChain(t *testing.T) {
	leader := newMachineAt(t, newTestBranch(cluster.Version4))
	common := leader.applyInTerm(1, makeKeyCreation("common", "secret"))
	forked := newMachineAt(t, common).applyInTerm(1, makeKeyCreation("forked", "secret"))
	ancestor := leader.applyInTerm(1, makeKeyCreation("ancestor", "secret"))
	for index := range maxRecentLinkCount + 10 {
		leader.applyInTerm(1, command{SetMaintenance: &nodeFlag{Name: "node1", IsSet: index%2 == 0}})
	}
	leader.reload()
	recent := leader.history.getBranch()
	newest := leader.applyInTerm(1, makeKeyCreation("first", "secret"), makeKeyCreation("second", "secret"))
	require.Len(t, newest.Chain, int(newest.Map.Version))
	require.False(t, newest.Includes(forked.Map.GetPosition()))

	copied, err := installOn(t, recent, leader.history.getDeltaSince(recent.Map.Version))
	require.NoError(t, err)
	require.Equal(t, newest.Chain[len(newest.Chain)-maxRecentLinkCount:], copied.Chain)
	_, err = installOn(t, ancestor, copied.makeFullDelta())
	require.ErrorIs(t, err, errUnprovenMap)
	_, err = installOn(t, ancestor, leader.history.getDeltaSince(ancestor.Map.Version))
	require.NoError(t, err)
	_, err = installOn(t, forked, leader.history.getDeltaSince(forked.Map.Version))
	require.ErrorIs(t, err, ErrForkedMap)
}

func TestChainOfAControlReplicaIsBounded(t *testing.T) {
	b := newTestBranch(cluster.Version5)
	for version := range uint64(maxReplicaLinkCount + maxDroppedLinkCount) {
		b.Map.Version, b.Map.Hash = version+1, version+1
		b.Chain = append(b.Chain, b.Map.GetPosition().GetLink())
	}
	leader := newMachineAt(t, b)
	newest := leader.applyInTerm(1, makeKeyCreation("first", "secret"), makeKeyCreation("second", "secret"), makeKeyCreation("third", "secret"))
	require.Equal(t, newest.Map.Version-maxReplicaLinkCount+1, newest.Chain[0].Version)
	leader.reload()
	require.True(t, slices.Equal(newest.Chain, leader.history.getBranch().Chain), "the stored chain differs")

	oldest := newTestBranch(cluster.Version5)
	oldest.Map.ClusterID, oldest.Map.Hash, oldest.Chain = b.Map.ClusterID, b.Chain[0].Hash, b.Chain[:1]
	_, err := installOn(t, oldest, leader.history.getDeltaSince(oldest.Map.Version))
	require.ErrorIs(t, err, errUnprovenMap, "only installFromControlGroup accepts a map without a proof")
	require.True(t, newest.Includes(oldest.Map.GetPosition()))
}

func TestUpgradeConvertsTheBoundedRecordsOfVersion3(t *testing.T) {
	s := newMachineAt(t, newTestBranch(cluster.Version3))
	first := s.applyInTerm(1, makeKeyCreation("first", "secret"))
	var last Branch
	var id string
	for index := range maxEpochCount + 10 {
		id = strconv.Itoa(index)
		last = s.applyInTerm(uint64(2+index), makeKeyCreation(id, "secret"), command{RevokeAccessKey: &id})
	}
	require.Len(t, last.Map.Epochs, maxEpochCount)
	require.LessOrEqual(t, len(last.Map.Changes), len(last.Map.AccessKeys)+maxChangeCount+1)
	require.Zero(t, last.Map.Hash)
	require.Empty(t, last.Map.Revocations)

	s.applyInTerm(1, command{RaiseVersion: new(uint32(cluster.Version4))})
	// The leader proposed this command before the raise was applied.
	require.Nil(t, s.apply(command{Epoch: newEpoch(1), RevokeAccessKey: new("first")}))
	s.reload()
	upgraded := s.history.getBranch()
	require.Zero(t, upgraded.Map.Epoch)
	require.Empty(t, upgraded.Map.Epochs)
	require.Empty(t, upgraded.Map.Changes)
	require.Subset(t, upgraded.Map.Revocations, map[string]*cluster.Revocation{id: {MapVersion: last.Map.Version}, "first": {MapVersion: upgraded.Map.Version}})
	require.True(t, upgraded.Includes(first.Map.GetPosition()))
	require.True(t, upgraded.Includes(last.Map.GetPosition()))
	continued := last.Map.GetPosition()
	continued.Version++
	require.False(t, upgraded.Includes(continued), "a later change in the last epoch is of another history")
}
