package shard

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

var (
	lowerRange = cluster.PositionRange{Last: math.MaxUint64 / 2}
	upperRange = cluster.PositionRange{First: math.MaxUint64/2 + 1, Last: math.MaxUint64}
)

// splitFixture does what the parent's leader does. Each side has its own store, so both have the ID testShard.
type splitFixture struct {
	parent, child      *fixture
	copier             Copier
	attempt, pageCount uint64
	// deletedPrefixes and writtenKeys are the parent's changes since the previous page.
	deletedPrefixes, writtenKeys []string
}

func (f *fixture) newSplitCommand(operation object.Split) *object.Command {
	return &object.Command{UnixMilli: f.now.UnixMilli(), Split: &operation}
}

func (f *fixture) beginSplit() *splitFixture {
	s := &splitFixture{parent: f, child: newFixture(f.t), copier: Copier{Shard: testShard}}
	s.child.bucket, s.child.clusterMap = f.bucket, f.clusterMap
	f.onCommit = s.recordWrites
	s.attempt = uint64(f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitBegin})).Attempt)
	s.child.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitReset, Attempt: s.attempt}))
	return s
}

func (s *splitFixture) recordWrites(batch *pebble.Batch) {
	for records := batch.Reader(); len(records) > 0; {
		kind, key, _, _, err := records.Next()
		require.NoError(s.parent.t, err)
		if kind == pebble.InternalKeyKindRangeDelete {
			s.deletedPrefixes = append(s.deletedPrefixes, string(key))
		} else {
			s.writtenKeys = append(s.writtenKeys, string(key))
		}
	}
}

// copyPage returns the command that it has applied to the child.
func (s *splitFixture) copyPage(operation object.Split, maxBytes int) *object.Command {
	changes, err := s.copier.ReadChanges(s.parent.store, s.deletedPrefixes, s.writtenKeys, maxBytes)
	require.NoError(s.parent.t, err)
	operation.Attempt, operation.PageIndex, operation.Rows = s.attempt, s.pageCount, changes
	s.deletedPrefixes, s.writtenKeys, s.pageCount = nil, nil, s.pageCount+1
	command := s.parent.newSplitCommand(operation)
	s.child.requireSuccess(command)
	return command
}

func (s *splitFixture) cutParent() {
	f := s.parent
	f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitAddRoutes, Routes: []object.BucketRoute{{Bucket: f.bucket.ID, Routing: f.bucket.GetRouting()}}}))
	f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitCut, Attempt: s.attempt, Range: lowerRange}))
	f.position = object.OwnPosition
}

func (s *splitFixture) activateChild() {
	f := s.parent
	state, _, err := ReadStateRow(f.store, testShard)
	require.NoError(f.t, err)
	base := ComputeSequenceLimit(f.machine.GetState(), f.membership.Generation, f.index)
	s.copyPage(object.Split{Step: object.SplitActivate, Range: upperRange, ParentState: state, SequenceBase: base}, math.MaxInt)
	f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitConfirm, Attempt: s.attempt}))
	s.child.position, s.child.counter, s.child.now = object.OwnPosition, f.counter, f.now
}

func (f *fixture) purgeForeignRows() {
	for state := f.machine.GetState().Split; state.HasForeignRows(); state = f.machine.GetState().Split {
		f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitPurge, Attempt: state.Attempt, RowCount: 3}))
	}
}

// findKey returns a key whose position is in served.
func (f *fixture) findKey(served cluster.PositionRange) (key string) {
	for key = "k"; !served.Contains(f.bucket.ComputePosition(key)); {
		key += "k"
	}
	return key
}

// A table without a rule would keep the rows of both sides on both.
func TestEveryTableHasASplitRule(t *testing.T) {
	for id, descriptor := range tableDescriptors {
		require.NotZero(t, descriptor.splitRule, "table %q", id)
		require.False(t, descriptor.hasNames && descriptor.splitRule == splitKeeps, "table %q has keys of objects", id)
	}
}

func TestSplitDuringRandomOperationsDividesEveryRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fixture: newFixture(t), replica: newFixture(t), versions: map[string][]*modelVersion{}, referenced: map[chunk.ID]bool{}}
		m.onApply = m.observeEntry
		m.bucket.ID = cluster.BucketID(rapid.IntRange(1, 1000).Draw(t, "bucket"))
		s, actions := m.beginSplit(), rapid.StateMachineActions(m)
		actions["CopyPage"] = func(t *rapid.T) {
			s.copyPage(object.Split{Step: object.SplitImport}, rapid.IntRange(1, 4000).Draw(t, "maxBytes"))
		}
		t.Repeat(actions)
		m.onApply = nil
		s.cutParent()
		s.activateChild()
		for served, f := range map[cluster.PositionRange]*fixture{lowerRange: s.parent, upperRange: s.child} {
			isForeign := func(key string) bool { return !served.Contains(m.bucket.ComputePosition(key)) }
			side := &model{fixture: f, versions: maps.Clone(m.versions)}
			maps.DeleteFunc(side.versions, func(key string, _ []*modelVersion) bool { return isForeign(key) })
			side.uploads = slices.DeleteFunc(slices.Clone(m.uploads), func(upload *modelUpload) bool { return isForeign(upload.key) })
			side.requireListedVersions()
			side.purgeForeignRows()
			side.requireListedVersions()
			for _, epochCount := range []int{maxRetentionEpochs, OpenEpochCount} {
				side.advanceEpochs(epochCount)
				side.runMaintenance()
			}
			state := side.machine.GetState()
			require.Equal(t, served, state.Split.Range)
			side.requireConsistentRows()
			require.Equal(t, side.listLiveChunks(), side.readChunkTable())
		}
	})
}

func (m *model) requireListedVersions() {
	for _, kind := range []object.ListKind{object.ListObjects, object.ListVersions, object.ListUploads} {
		var expected, actual []string
		for _, item := range m.listItems(kind) {
			expected = append(expected, item.marker.Key)
		}
		for _, entry := range m.listAll(object.ListQuery{Kind: kind, Limit: 3}) {
			actual = append(actual, entry.GetMarker().Key)
		}
		require.Equal(m.t, expected, actual)
	}
}

func TestCutShardRefusesThePositionsOfItsChild(t *testing.T) {
	f := newFixture(t)
	keptKey, movedKey := f.findKey(lowerRange), f.findKey(upperRange)
	applied := f.newPut(movedKey, 1)
	version := f.requireSuccess(applied).VersionID
	s := f.beginSplit()
	s.child.requireFailure(f.newPut(movedKey), object.ErrWrongShard)
	s.cutParent()
	// Zero is the position of a sender whose map has no split.
	for _, f.position = range []uint64{0, f.bucket.ComputePosition(movedKey)} {
		f.requireFailure(f.newPut(movedKey), object.ErrWrongShard)
		f.requireFailure(applied, object.ErrWrongShard)
		require.ErrorIs(t, f.query("", object.Query{List: &object.ListQuery{Limit: 1}}).Error.AsError(), object.ErrWrongShard)
	}
	f.position = f.bucket.ComputePosition(keptKey)
	f.put(keptKey)
	s.activateChild()
	repeated := s.child.requireSuccess(applied)
	require.True(t, repeated.IsRepeated)
	require.Equal(t, version, repeated.VersionID)
}

func TestChildContinuesAboveTheSequencesOfItsParent(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	key := f.findKey(upperRange)
	for range 20 {
		f.put(key)
	}
	latest := f.put(key).VersionID
	s := f.beginSplit()
	s.cutParent()
	s.activateChild()
	require.Less(t, s.child.index, f.index)
	require.Greater(t, s.child.put(key).VersionID, latest)
}

func TestStepsOfAnEarlierAttemptHaveNoEffect(t *testing.T) {
	f := newFixture(t)
	f.put(f.findKey(upperRange), 1)
	s := f.beginSplit()
	page, earlier := s.copyPage(object.Split{Step: object.SplitImport}, 1), s.attempt
	s.child.requireSuccess(page)
	require.EqualValues(t, 1, s.child.machine.GetState().Split.PageCount)

	later := uint64(f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitBegin})).Attempt)
	s.child.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitReset, Attempt: later}))
	f.requireFailure(f.newSplitCommand(object.Split{Step: object.SplitCut, Attempt: earlier, Range: lowerRange}), object.ErrStaleCommand)
	s.child.requireFailure(f.newSplitCommand(object.Split{Step: object.SplitReset, Attempt: earlier}), object.ErrStaleCommand)
	s.child.requireFailure(page, object.ErrStaleCommand)
	f.requireFailure(f.newSplitCommand(object.Split{Step: object.SplitCut, Attempt: later, Range: lowerRange}), ErrUnroutedBucket)
}

func TestReopenedShardServesEveryKeyAgain(t *testing.T) {
	f := newFixture(t)
	key := f.findKey(upperRange)
	f.put(key, 1)
	s := f.beginSplit()
	s.cutParent()
	f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitPurge, Attempt: s.attempt}))
	f.requireSuccess(f.newSplitCommand(object.Split{Step: object.SplitReopen, Attempt: s.attempt}))
	f.position = 0
	require.Nil(t, f.get(key, 0).Error)
	f.runMaintenance()
	f.requireConsistentRows()
}
