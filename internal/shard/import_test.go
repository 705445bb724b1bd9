package shard

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const importedKey = "key"

func newReplicaFixture(t testingT) *fixture {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	f.bucket.Replica = &cluster.Replica{Source: "source", Approval: 1}
	return f
}

func newImport(sequence object.Sequence, position uint64) *object.Import {
	summary := object.Summary{Sequence: sequence, Size: 10, ETag: "etag", ModifiedUnixMilli: 1000, HasVersionID: true}
	return &object.Import{Version: object.Version{Summary: summary}, Stamp: object.Stamp{Approval: 1, Position: position}}
}

// sendImport follows the steps of siteapi.Store, and returns the final refusal.
func (f *fixture) sendImport(operation *object.Import, startsWithContent bool) *object.Error {
	for hasContent := startsWithContent; ; hasContent = !hasContent {
		command := object.Command{Import: operation}
		if hasContent {
			command = object.Command{Put: &object.Put{Content: f.newContent(int(operation.Version.Size)), Import: operation}}
		}
		if failure := f.apply(f.newCommand(importedKey, command)).Error; !failure.Is(object.ErrContentRequired) && !failure.Is(object.ErrContentUnneeded) {
			return failure
		}
	}
}

func (f *fixture) hideImported(sequence object.Sequence, position uint64) {
	operation := newImport(sequence, position)
	operation.IsDeletion = true
	require.Nil(f.t, f.sendImport(operation, false))
}

func (f *fixture) listSequences() (sequences []object.Sequence) {
	for index, entry := range f.listAll(object.ListQuery{Kind: object.ListVersions, Limit: 100}) {
		require.Equal(f.t, index > 0, entry.Version.IsNoncurrent)
		sequences = append(sequences, entry.Version.Sequence)
	}
	return sequences
}

func (f *fixture) undeleteAll() (restoredCount int) {
	for operation := (object.Undelete{}); ; {
		result := f.run("", object.Command{Undelete: new(operation)}).Undeleted
		if restoredCount, operation.After = restoredCount+result.RestoredCount, result.Next; result.Next.Key == "" {
			return restoredCount
		}
	}
}

func TestImportsConvergeInAnyOrderAndDestroyNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newReplicaFixture(t)
		var history []*object.Import
		expectedTags := map[object.Sequence][]object.Tag{}
		for position := range rapid.Uint64Range(1, 20).Draw(t, "count") {
			operation := newImport(object.Sequence(rapid.IntRange(2, 7).Draw(t, "sequence")), position+1)
			version := &operation.Version
			if version.HasVersionID = version.Sequence != 3; version.Sequence%4 == 1 {
				version.IsDeleteMarker, version.Size = true, 0
			}
			version.Attributes.Tags = []object.Tag{{Key: rapid.StringMatching("[a-c]").Draw(t, "tag")}}
			expectedTags[version.Sequence] = version.Attributes.Tags
			if operation.IsDeletion = rapid.Bool().Draw(t, "is deletion"); operation.IsDeletion {
				delete(expectedTags, version.Sequence)
			}
			history = append(history, operation)
		}
		everVisible := map[object.Sequence]bool{}
		for _, operation := range rapid.Permutation(slices.Concat(history, history)).Draw(t, "arrivals") {
			require.Nil(t, f.sendImport(operation, operation.Version.Size > 0 && rapid.Bool().Draw(t, "starts with content")))
			for _, sequence := range f.listSequences() {
				everVisible[sequence] = true
			}
		}
		f.requireConsistentRows()
		require.ElementsMatch(t, slices.Collect(maps.Keys(expectedTags)), f.listSequences())
		for _, entry := range f.listAll(object.ListQuery{Kind: object.ListVersions, Limit: 100}) {
			require.Equal(t, expectedTags[entry.Version.Sequence], f.get(importedKey, entry.Version.GetVersionID()).Version.Attributes.Tags)
		}
		require.Equal(t, len(everVisible)-len(expectedTags), f.undeleteAll())
		restored := f.listSequences()
		slices.Reverse(restored)
		require.Equal(t, slices.Sorted(maps.Keys(everVisible)), restored)
		f.requireConsistentRows()
	})
}

func TestSourceCannotChangeContentOrShortenCompliance(t *testing.T) {
	f := newReplicaFixture(t)
	locked := newImport(5, 1)
	locked.Version.Attributes.Lock.Retention = object.Retention{Mode: cluster.RetentionCompliance, UntilUnixMilli: f.now.AddDate(1, 0, 0).UnixMilli()}
	require.Nil(t, f.sendImport(locked, true))
	expected := f.get(importedKey, 5)

	other := newImport(5, 2)
	other.Version.ETag = "other"
	require.ErrorIs(t, f.sendImport(other, true), object.ErrVersionConflict)
	downgrade := newImport(5, 2)
	downgrade.Version.Attributes.Lock.Retention = object.Retention{Mode: cluster.RetentionGovernance, UntilUnixMilli: f.now.AddDate(2, 0, 0).UnixMilli()}
	require.Nil(t, f.sendImport(downgrade, true))
	require.Nil(t, f.sendImport(newImport(5, 3), true))
	require.Equal(t, expected, f.get(importedKey, 5))
	require.ErrorIs(t, f.sendImport(newImport(object.MaxImportedSequence+1, 4), true), object.ErrInvalidArgument)

	f.hideImported(5, 5)
	f.now = f.now.AddDate(0, 11, 0)
	f.runMaintenance()
	require.Equal(t, 1, f.undeleteAll())
}

func TestReplacedNullVersionIsHidden(t *testing.T) {
	f := newReplicaFixture(t)
	for sequence := range object.Sequence(2) {
		operation := newImport(5+sequence, uint64(1+sequence))
		operation.Version.HasVersionID = false
		require.Nil(t, f.sendImport(operation, true))
	}
	require.Equal(t, []object.Sequence{6}, f.listSequences())
	require.Equal(t, 1, f.undeleteAll())
	require.Nil(t, f.get(importedKey, 5).Error)
	require.EqualValues(t, 6, f.get(importedKey, object.NullVersionID).Version.Sequence)
	f.requireConsistentRows()
}

func TestHiddenVersionLastsForTheDestinationsPeriod(t *testing.T) {
	f := newReplicaFixture(t)
	const versionCount = undeleteBudget + 10
	for sequence := range object.Sequence(versionCount) {
		require.Nil(t, f.sendImport(newImport(2+sequence, 1), true))
		f.hideImported(2+sequence, 2)
	}
	f.requireFailure(f.newCommand("", object.Command{SealBucket: &object.SealBucket{Attempt: 1}}), object.ErrBucketNotEmpty)
	f.now = f.now.Add(cluster.DefaultUndeleteDays*24*time.Hour - time.Minute)
	f.runMaintenance()
	require.Equal(t, versionCount, f.undeleteAll())

	f.hideImported(2, 3)
	f.bucket.UndeleteDays = 2
	f.now = f.now.Add(49 * time.Hour)
	f.runMaintenance()
	require.Zero(t, f.undeleteAll())
	f.advanceEpochs(OpenEpochCount + 1)
	f.runMaintenance()
	require.EqualValues(t, versionCount-1, f.machine.GetState().ChunkCount)
	f.requireConsistentRows()
}

func TestHiddenVersionSurvivesASalvageAndCanBeWrittenOff(t *testing.T) {
	f := newReplicaFixture(t)
	require.Nil(t, f.sendImport(newImport(5, 1), true))
	id := f.get(importedKey, 5).Extents[0].Reference.ID
	f.hideImported(5, 2)
	require.NoError(t, f.store.Delete(makeChunkKey(testShard, id), nil))
	require.NoError(t, RebuildDerivedRows(f.store, testShard))
	require.NoError(t, f.machine.Load(f.store))
	require.Zero(t, f.machine.GetState().ObjectCount)
	f.run("", object.Command{WriteOff: f.query("", object.Query{ChunkOwner: &id}).ChunkOwner})
	require.Zero(t, f.machine.GetState().ChunkCount)
	require.Zero(t, f.undeleteAll())
}

func TestReplicaExpiresNothing(t *testing.T) {
	f := newReplicaFixture(t)
	f.bucket.LifecycleRules = []cluster.LifecycleRule{{IsEnabled: true, Prefix: importedKey, NoncurrentDays: 1}}
	require.Nil(t, f.sendImport(newImport(5, 1), true))
	require.Nil(t, f.sendImport(newImport(6, 2), true))
	f.runMaintenance()
	require.Len(t, f.listSequences(), 2)
	f.bucket.Replica = nil
	f.runMaintenance()
	require.Len(t, f.listSequences(), 1)
}

func TestNewVersionsSortAboveImportedOnesAndAboveEarlierTerms(t *testing.T) {
	f := newReplicaFixture(t)
	require.Nil(t, f.sendImport(newImport(1<<45, 1), true))
	require.Greater(t, f.put(importedKey, 1).VersionID, object.VersionID(1<<45))
	f.bucket.Term = 1
	f.run("", object.Command{SyncBucket: object.NewSyncBucket(f.bucket)})
	put := f.newPut(importedKey, 1)
	put.Put.ReservedID = f.run(importedKey, object.Command{ReserveVersion: &object.ReserveVersion{}}).VersionID
	require.Greater(t, f.requireSuccess(put).VersionID, object.VersionID(1<<object.TermShift))
}

func TestOperatorsImportSparesTheVersionsOfClients(t *testing.T) {
	f := newFixture(t)
	f.put(importedKey, 1)
	operation := newImport(1<<45, 0)
	operation.Stamp, operation.Version.HasVersionID, operation.Version.ModifiedUnixMilli = object.Stamp{}, false, f.now.UnixMilli()+1
	require.ErrorIs(t, f.sendImport(operation, true), object.ErrVersionConflict)
	f.setVersioning(cluster.VersioningEnabled)
	operation.Version.HasVersionID, operation.Version.ModifiedUnixMilli = true, 1000
	require.ErrorIs(t, f.sendImport(operation, true), object.ErrVersionConflict)
	require.EqualValues(t, 1, f.get(importedKey, 0).Version.Size)
}

func newOperatorImport(sequence object.Sequence, isDeleteMarker bool) *object.Import {
	operation := newImport(sequence, 0)
	if operation.Stamp = (object.Stamp{}); isDeleteMarker {
		operation.Version.Summary = object.Summary{Sequence: sequence, ModifiedUnixMilli: 2000, HasVersionID: true, IsDeleteMarker: true}
	}
	return operation
}

func TestImportRefusesAVersionThatAnExpirationWouldHide(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	require.Nil(t, f.sendImport(newOperatorImport(10, false), true))
	f.run("", object.Command{Expire: &object.Expire{Versions: []object.ExpiredVersion{{Key: importedKey, Sequence: 10, Revision: 1}}}})
	markerID := object.VersionID(f.listSequences()[0])
	require.ErrorContains(t, f.sendImport(newOperatorImport(20, false), true), markerID.String())

	f.delete(importedKey, 10)
	require.Nil(t, f.sendImport(newOperatorImport(10, false), true), "the expired version returns as noncurrent")
	f.delete(importedKey, markerID)
	require.Nil(t, f.sendImport(newOperatorImport(20, false), true))
	require.Equal(t, []object.Sequence{20, 10}, f.listSequences())

	f.delete(importedKey, 0)
	require.Nil(t, f.sendImport(newOperatorImport(30, false), true), "a client's delete marker stays current")
}

func TestImportRefusesACurrentDeleteMarkerBelowAnOlderVersion(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	require.Nil(t, f.sendImport(newOperatorImport(10, false), true))
	require.ErrorIs(t, f.sendImport(newOperatorImport(2, true), false), object.ErrVersionConflict)
	f.delete(importedKey, 0)
	require.Nil(t, f.sendImport(newOperatorImport(2, true), false))
}

func TestReplicaTakesTheVersionIDsOfANewSourceInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newReplicaFixture(t)
		var nullSequence object.Sequence
		for approval := range uint32(3) {
			// Each source has the same versions, and only a newer one becomes its null version.
			nullSequence = object.Sequence(rapid.IntRange(max(int(nullSequence), 2), 5).Draw(t, "null sequence"))
			for _, sequence := range rapid.Permutation([]object.Sequence{2, 3, 4, 5, 6}).Draw(t, "arrivals") {
				if sequence > nullSequence && sequence != 6 {
					continue
				}
				operation := newImport(sequence, rapid.Uint64Range(1, 2).Draw(t, "position"))
				operation.Stamp.Approval, operation.Version.HasVersionID = approval+1, sequence != nullSequence
				require.Nil(t, f.sendImport(operation, false))
				f.requireConsistentRows()
			}
			require.Len(t, f.listSequences(), int(nullSequence))
			require.Equal(t, nullSequence, f.get(importedKey, object.NullVersionID).Version.Sequence)
			for sequence := object.Sequence(2); sequence < nullSequence; sequence++ {
				require.Nil(t, f.get(importedKey, object.VersionID(sequence)).Error)
			}
		}
	})
}

func TestHiddenVersionReturnsWithTheIDThatItsSourceSends(t *testing.T) {
	for _, hadID := range []bool{false, true} {
		f := newReplicaFixture(t)
		operation := newImport(5, 1)
		operation.Version.HasVersionID = hadID
		require.Nil(t, f.sendImport(operation, true))
		f.hideImported(5, 2)
		require.Nil(t, f.sendImport(newNullImport(6, 3), true))
		operation.Stamp.Position, operation.Version.HasVersionID = 4, !hadID
		require.Nil(t, f.sendImport(operation, false))
		require.EqualValues(t, 5, f.get(importedKey, operation.Version.GetVersionID()).Version.Sequence)
		f.requireConsistentRows()
	}
}

func TestOperatorsImportGivesANullVersionItsIDAndReplicatesThat(t *testing.T) {
	f := newFixture(t)
	queue := f.startReplication()
	operation := newOperatorImport(5, false)
	operation.Version.HasVersionID, operation.Version.Attributes.IsPrivate = false, true
	require.Nil(t, f.sendImport(operation, true))
	position := f.getQueue(queue).LastPosition
	operation = newOperatorImport(5, false)
	operation.KeepsState = true
	require.Nil(t, f.sendImport(operation, true))
	require.True(t, f.get(importedKey, 5).Version.Attributes.IsPrivate)
	require.Greater(t, f.getQueue(queue).LastPosition, position)
	f.requireConsistentRows()
}

func TestImportRefusesACurrentVersionBelowOneThatIsNotNewer(t *testing.T) {
	for name, test := range map[string]struct {
		storedSequence            object.Sequence
		storedUnixMilli           int64
		isDeleteMarker, isRefused bool
	}{
		"older object":        {storedSequence: 1 << 48, storedUnixMilli: 999, isRefused: true},
		"same date":           {storedSequence: 1 << 48, storedUnixMilli: 1000, isRefused: true},
		"older delete marker": {storedSequence: 1 << 48, storedUnixMilli: 999, isDeleteMarker: true, isRefused: true},
		"newer object":        {storedSequence: 1 << 48, storedUnixMilli: 1001},
		"later term":          {storedSequence: 1 << object.TermShift, storedUnixMilli: 999},
	} {
		f := newFixture(t)
		f.setVersioning(cluster.VersioningEnabled)
		stored := newOperatorImport(test.storedSequence, test.isDeleteMarker)
		stored.Version.ModifiedUnixMilli = test.storedUnixMilli
		require.Nil(t, f.sendImport(stored, false))
		require.Equal(t, test.isRefused, f.sendImport(newOperatorImport(5, false), true).Is(object.ErrVersionConflict), name)
	}
}
