package shard

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func (f *fixture) becomeReplica() {
	f.bucket.Replication, f.bucket.Replica = nil, &cluster.Replica{Source: "source", Approval: 1, AwaitsComparison: true}
	f.bucket.Term++
	f.syncBucket()
}

func newImportOfVersion(version *object.Version, position uint64) *object.Import {
	operation := newImport(version.Sequence, position)
	operation.Version = *version
	return operation
}

func TestFencedQueueKeepsEachDeletionBeforeAnyVersionArrives(t *testing.T) {
	f := newFixture(t)
	queue := f.startReplication()
	id := f.put(importedKey, 10).VersionID
	stored := f.get(importedKey, id).Version
	for index := range object.MaxPageSize {
		f.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: fmt.Sprint(index)}}}})
	}
	f.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: importedKey, VersionID: id}}}})
	f.becomeReplica()
	require.ErrorIs(t, f.sendImport(newImportOfVersion(stored, 1), true), object.ErrServiceUnavailable)
	f.updateFeed(object.UpdateFeed{Queue: queue, KeepsDeletions: true})
	require.Zero(t, f.machine.GetState().FeedQueueCount)

	f.now = f.now.AddDate(1, 0, 0)
	f.runMaintenance()
	require.Nil(t, f.sendImport(newImportOfVersion(stored, 1), true))
	require.ErrorIs(t, f.get(importedKey, id).Error, object.ErrNoSuchVersion)

	updated := newImportOfVersion(stored, 2)
	updated.Updates.LegalHold = f.bucket.Term + 1
	require.Nil(t, f.sendImport(updated, true))
	require.Nil(t, f.get(importedKey, id).Error)
	f.requireConsistentRows()
}

// approveSource returns the paused queue of the replica.
func (f *fixture) approveSource(approval uint32) object.FeedQueueID {
	f.bucket.FailbackID = approval
	f.becomeReplica()
	return object.FeedQueueID{Bucket: f.bucket.ID, Target: uint64(approval)}
}

func (f *fixture) promoteReplica() {
	f.bucket.Replica = nil
	f.bucket.Term++
	f.syncBucket()
}

func (f *fixture) deleteVersionByID(id object.VersionID) {
	f.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: importedKey, VersionID: id}}}})
}

func TestPausedQueueRecordsOnlyRemovalsOfVersionsThatPrecedeThePromotion(t *testing.T) {
	f := newReplicaFixture(t)
	queue := f.approveSource(7)
	null := newImport(4, 1)
	null.Version.HasVersionID = false
	for _, operation := range []*object.Import{null, newImport(5, 1), newImport(6, 1), newImport(7, 1)} {
		require.Nil(t, f.sendImport(operation, true))
	}
	f.hideImported(5, 2)
	// The promotion has not been delivered yet.
	f.deleteVersionByID(6)
	f.promoteReplica()
	f.writeOffVersion(importedKey, 7)
	f.deleteVersionByID(f.put(importedKey, 10).VersionID)
	f.bucket.Versioning = cluster.VersioningSuspended
	f.syncBucket()
	f.put(importedKey, 10)

	var sequences []object.Sequence
	for _, event := range f.readEvents(queue) {
		require.True(t, event.Kind.IsDeletion())
		sequences = append(sequences, event.Sequence)
	}
	require.Equal(t, []object.Sequence{6, 4}, sequences)
	require.False(t, f.getQueue(queue).Scan.IsRunning)
	require.Empty(t, f.machine.TakeChangedQueues())
	f.requireConsistentRows()
}

func TestNewApprovalDiscardsThePausedQueue(t *testing.T) {
	f := newReplicaFixture(t)
	f.approveSource(7)
	require.Nil(t, f.sendImport(newImport(5, 1), true))
	f.promoteReplica()
	f.deleteVersionByID(5)
	f.approveSource(8)
	require.Equal(t, 1, f.machine.GetState().FeedQueueCount)
	require.Nil(t, f.sendImport(newImport(5, 1), true))
	require.Nil(t, f.get(importedKey, 5).Error)
}

func TestVersionThatPrecedesTheFenceIsRefused(t *testing.T) {
	f := newFixture(t)
	f.startReplication()
	id := f.put(importedKey, 10).VersionID
	stored := f.get(importedKey, id).Version
	f.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: importedKey, VersionID: id}}}})
	require.ErrorIs(t, f.sendImport(newImportOfVersion(stored, 1), true), object.ErrServiceUnavailable)
	f.becomeReplica()
	require.Nil(t, f.sendImport(newImportOfVersion(stored, 1), true))
	require.ErrorIs(t, f.get(importedKey, id).Error, object.ErrNoSuchVersion)
}

func TestEachPartOfAStateKeepsItsChangeOfTheLaterTerm(t *testing.T) {
	for sourceMask := range 16 {
		f := newReplicaFixture(t)
		require.Nil(t, f.sendImport(newImport(5, 1), true))
		retention := object.Retention{Mode: cluster.RetentionGovernance, UntilUnixMilli: f.now.AddDate(1, 0, 0).UnixMilli()}
		f.run(importedKey, object.Command{UpdateVersion: &object.UpdateVersion{
			ReplacesTags: true, Tags: []object.Tag{{Key: "own"}}, IsPrivate: new(true), Retention: &retention, LegalHold: object.LegalHoldOn,
		}})
		expected, operation := f.get(importedKey, 5).Version.Attributes, newImport(5, 2)
		if sourceMask&1 != 0 {
			operation.Updates.Tags, expected.Tags = 2, nil
		}
		if sourceMask&2 != 0 {
			operation.Updates.ACL, expected.IsPrivate = 2, false
		}
		if sourceMask&4 != 0 {
			operation.Updates.Retention, expected.Lock.Retention = 2, object.Retention{}
		}
		if sourceMask&8 != 0 {
			operation.Updates.LegalHold, expected.Lock.LegalHold = 2, ""
		}
		require.Nil(t, f.sendImport(operation, false))
		require.Equal(t, expected, f.get(importedKey, 5).Version.Attributes, "sourceMask %04b", sourceMask)
	}
}

func TestFirstWriteOfATermRefusesTheFormerSource(t *testing.T) {
	f := newReplicaFixture(t)
	require.Nil(t, f.sendImport(newImport(5, 1), true))
	deletion := newImport(5, 2)
	deletion.IsDeletion = true
	late := f.newCommand(importedKey, object.Command{Import: deletion})
	f.bucket.Revision++
	put := f.newPut(importedKey, 1)
	put.Term = 1
	require.Greater(t, f.requireSuccess(put).VersionID, object.VersionID(1<<object.TermShift))
	f.requireFailure(late, object.ErrStaleBucket)
}

func TestTransferSurvivesARequestWithAnotherOffset(t *testing.T) {
	f := newReplicaFixture(t)
	const id = object.TransferID(7)
	newAppend := func(transfer object.Transfer) *object.Command {
		content := f.newContent(4)
		content.TransferID, content.Attempt, content.Offset = transfer.ID, transfer.Attempt, transfer.Offset
		return f.newCommand(importedKey, object.Command{AppendChunks: &content})
	}
	findTransfer := func(key string) object.Transfer { return *f.query(key, object.Query{Transfer: new(id)}).Transfer }
	f.requireSuccess(newAppend(findTransfer(importedKey)))
	outdated := findTransfer(importedKey)
	f.requireSuccess(newAppend(outdated))
	f.requireFailure(newAppend(outdated), object.ErrTransferOffset)
	require.Equal(t, object.Transfer{ID: id, Attempt: outdated.Attempt, Offset: 8}, findTransfer(importedKey))
	require.Equal(t, object.Transfer{ID: id}, findTransfer("other"))
	f.requireFailure(newAppend(object.Transfer{ID: id + 1, Attempt: outdated.Attempt, Offset: 8}), object.ErrNoSuchAttempt)
	f.requireConsistentRows()
}

func TestPurgeOfHiddenVersionsSparesComplianceAndCountsNoTombstone(t *testing.T) {
	f := newReplicaFixture(t)
	locked := newImport(5, 1)
	locked.Version.Attributes.Lock.Retention = object.Retention{Mode: cluster.RetentionCompliance, UntilUnixMilli: f.now.AddDate(1, 0, 0).UnixMilli()}
	require.Nil(t, f.sendImport(locked, true))
	require.Nil(t, f.sendImport(newImport(6, 1), true))
	purge := &object.PurgeHidden{UntilUnixMilli: math.MaxInt64, ReportsResults: true}
	for sequence := object.Sequence(5); sequence <= 7; sequence++ {
		f.hideImported(sequence, 2)
		purge.Versions = append(purge.Versions, object.VersionName{Key: importedKey, Sequence: sequence})
	}
	require.Equal(t, []object.DeleteResult{{Error: errLocked}, {}}, f.run("", object.Command{PurgeHidden: purge}).Deleted)
	require.Len(t, f.query("", object.Query{Hidden: &object.HiddenQuery{Limit: 10}}).Entries, 1)
}

func TestReplicatedVersionRefusesEarlierSettings(t *testing.T) {
	f := newReplicaFixture(t)
	late := f.newCommand(importedKey, object.Command{Import: newImport(6, 1)})
	f.bucket.Revision++
	require.Nil(t, f.sendImport(newImport(5, 1), true))
	f.requireFailure(late, object.ErrStaleBucket)
}

func TestUnreplicatedDeletionRefusesNoOtherContentWithItsSequence(t *testing.T) {
	f := newFixture(t)
	f.startReplication()
	id := f.put(importedKey, 20).VersionID
	f.deleteVersionByID(id)
	f.becomeReplica()
	require.Nil(t, f.sendImport(newImport(object.Sequence(id), 1), true))
	require.Nil(t, f.get(importedKey, id).Error)
	f.requireConsistentRows()
}

func TestFailbackDeletionKeepsOnlyAVersionWithAnUnreplicatedLock(t *testing.T) {
	now := newFixture(t).now
	newRetentionUpdate := func(mode cluster.RetentionMode, dayCount int) *object.UpdateVersion {
		return &object.UpdateVersion{Retention: &object.Retention{Mode: mode, UntilUnixMilli: now.AddDate(0, 0, dayCount).UnixMilli()}}
	}
	hold, release := &object.UpdateVersion{LegalHold: object.LegalHoldOn}, &object.UpdateVersion{LegalHold: object.LegalHoldOff}
	governance, extension := newRetentionUpdate(cluster.RetentionGovernance, 10), newRetentionUpdate(cluster.RetentionGovernance, 20)
	compliance := newRetentionUpdate(cluster.RetentionCompliance, 10)
	for name, test := range map[string]struct {
		replicated, unreplicated, promoted *object.UpdateVersion
		isKept                             bool
	}{
		"no lock":                 {},
		"unreplicated hold":       {unreplicated: hold, isKept: true},
		"unreplicated release":    {unreplicated: release},
		"released hold":           {replicated: hold, promoted: release},
		"unreplicated governance": {unreplicated: governance, isKept: true},
		"unreplicated extension":  {replicated: governance, unreplicated: extension, isKept: true},
		"bypassed governance":     {replicated: governance},
		"replaced governance":     {unreplicated: governance, promoted: extension},
		"replaced compliance":     {unreplicated: compliance, promoted: extension, isKept: true},
		"expired compliance":      {unreplicated: newRetentionUpdate(cluster.RetentionCompliance, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			updateLock := func(f *fixture, update *object.UpdateVersion) {
				if update != nil {
					f.run(importedKey, object.Command{UpdateVersion: new(*update)})
				}
			}
			first, second := newFixture(t), newReplicaFixture(t)
			first.startReplication()
			id := first.put(importedKey, 10).VersionID
			updateLock(first, test.replicated)
			queue := second.approveSource(7)
			require.Nil(t, second.sendImport(newImportOfVersion(first.get(importedKey, id).Version, 1), true))
			updateLock(first, test.unreplicated)
			second.promoteReplica()
			updateLock(second, test.promoted)
			second.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: importedKey, VersionID: id}}, BypassesGovernance: true}})

			first.now = first.now.AddDate(0, 0, 2)
			first.becomeReplica()
			deletion := newImport(object.Sequence(id), 2)
			deletion.IsDeletion, deletion.Deleted = true, second.readEvents(queue)[0].Deleted
			require.Nil(t, first.sendImport(deletion, false))
			kept := first.get(importedKey, id)
			require.Equal(t, test.isKept, kept.Error == nil)
			require.True(t, !test.isKept || kept.Version.Attributes.IsPrivate, "no grant to everyone may reach a deleted version")
		})
	}
}

func TestFailbackReportsTheLossOfItsPausedQueue(t *testing.T) {
	for _, reason := range []object.GapReason{object.GapRecovery, object.GapLostShard} {
		f := newReplicaFixture(t)
		queue := f.approveSource(7)
		f.promoteReplica()
		require.Empty(t, f.getQueue(queue).GapReason)
		operation := object.NewSyncBucket(f.bucket)
		if operation.IsRepair = reason == object.GapLostShard; operation.IsRepair {
			f.updateFeed(object.UpdateFeed{Queue: queue, IsDiscarded: true})
		} else {
			f.machine.SetTerm(f.machine.feed.term + cluster.RecoveryTermGap)
		}
		f.run("", object.Command{SyncBucket: operation})
		require.False(t, f.getQueue(queue).Scan.IsRunning)

		f.bucket.Replication, f.bucket.FailbackID = &cluster.Replication{ID: 7}, 0
		f.syncBucket()
		require.Equal(t, reason, f.getQueue(queue).GapReason)
	}
}

func newNullImport(sequence object.Sequence, position uint64) *object.Import {
	operation := newImport(sequence, position)
	operation.Version.HasVersionID = false
	return operation
}

func TestReplicatedNullVersionKeepsTheDestinationsOwn(t *testing.T) {
	for _, sequence := range []object.Sequence{2, 1 << 45} {
		for _, isNoncurrent := range []bool{false, true} {
			f := newFixture(t)
			f.put("other", 1)
			f.put(importedKey, 20)
			f.delete("other", 0)
			own := f.get(importedKey, 0).Version.Sequence
			expected := []object.Sequence{own, sequence}
			if f.setVersioning(cluster.VersioningEnabled); isNoncurrent {
				expected = append(expected, object.Sequence(f.put(importedKey, 1).VersionID))
			}
			f.becomeReplica()
			require.Nil(t, f.sendImport(newNullImport(sequence, 1), true))
			require.ElementsMatch(t, expected, f.listSequences())
			require.EqualValues(t, 20, f.get(importedKey, object.VersionID(own)).Version.Size)
			require.Equal(t, sequence, f.get(importedKey, object.NullVersionID).Version.Sequence)
			f.requireConsistentRows()
		}
	}
}

func TestFailbackOverwriteKeepsOnlyANullVersionWithAnUnreplicatedLock(t *testing.T) {
	for index := range 8 {
		isLocked, isFromSource, isDeletionFirst := index&1 != 0, index&2 != 0, index&4 != 0
		t.Run(fmt.Sprintf("locked=%t,from source=%t,deletion first=%t", isLocked, isFromSource, isDeletionFirst), func(t *testing.T) {
			f := newFixture(t)
			if isFromSource {
				f.becomeReplica()
				require.Nil(t, f.sendImport(newNullImport(5, 1), true))
				f.promoteReplica()
			} else {
				f.put(importedKey, 20)
			}
			f.startReplication()
			stored, replacement := f.get(importedKey, 0).Version, newNullImport(1<<55, 2)
			expected := []object.Sequence{replacement.Version.Sequence}
			if isLocked {
				f.run(importedKey, object.Command{UpdateVersion: &object.UpdateVersion{LegalHold: object.LegalHoldOn}})
				expected = append(expected, stored.Sequence)
			}
			f.becomeReplica()
			deletion := newImport(stored.Sequence, 2)
			deletion.IsDeletion, deletion.Deleted.Digest = true, stored.ComputeContentDigest()
			operations := []*object.Import{replacement, deletion}
			if isDeletionFirst {
				slices.Reverse(operations)
			}
			for _, operation := range operations {
				require.Nil(t, f.sendImport(operation, false))
			}
			require.Equal(t, expected, f.listSequences())
			f.requireConsistentRows()
		})
	}
}

func TestImportedHoldOutranksASourceOnlyInAReplicatedBucket(t *testing.T) {
	for name, test := range map[string]struct {
		steps []string
		// releaseTerm is zero for a source that has never changed the hold, and 1 for the remote of the import.
		releaseTerm uint32
		isKept      bool
	}{
		"released by the remote": {steps: []string{"add replication", "import", "remove replication", "import hold"}, releaseTerm: 1},
		"seeded replica":         {steps: []string{"import", "import hold"}},
		"client's hold":          {steps: []string{"import", "client hold", "import hold"}, releaseTerm: 1, isKept: true},
		"replicated bucket":      {steps: []string{"import", "add replication", "import hold"}, isKept: true},
		"removed replication":    {steps: []string{"add replication", "import", "remove replication", "import hold"}, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.setVersioning(cluster.VersioningEnabled)
			f.bucket.Term = 1
			f.syncBucket()
			for _, step := range test.steps {
				switch operation := newOperatorImport(5, false); step {
				case "add replication":
					f.startReplication()
				case "remove replication":
					f.bucket.Replication = nil
					f.syncBucket()
				case "client hold":
					f.run(importedKey, object.Command{UpdateVersion: &object.UpdateVersion{LegalHold: object.LegalHoldOn}})
				case "import hold":
					operation.Version.Attributes.Lock.LegalHold = object.LegalHoldOn
					fallthrough
				default:
					require.Nil(t, f.sendImport(operation, false))
				}
			}
			f.becomeReplica()
			release := newImport(5, 1)
			release.Version.Attributes.Lock.LegalHold, release.Updates.LegalHold = object.LegalHoldOff, test.releaseTerm
			require.Nil(t, f.sendImport(release, false))
			require.Equal(t, test.isKept, f.get(importedKey, 5).Version.Attributes.Lock.LegalHold == object.LegalHoldOn)
			f.hideImported(5, 2)
			require.Equal(t, test.isKept, f.get(importedKey, 5).Error == nil)
		})
	}
}

func TestUpdateTermsFollowAChainOfSites(t *testing.T) {
	first, second, third := newFixture(t), newReplicaFixture(t), newReplicaFixture(t)
	queue := first.startReplication()
	id := first.put(importedKey, 10).VersionID
	setACL := func(f *fixture, isPrivate bool) {
		f.run(importedKey, object.Command{UpdateVersion: &object.UpdateVersion{IsPrivate: &isPrivate, IsPublic: !isPrivate}})
	}
	send := func(source, destination *fixture, position uint64, hasContent bool) {
		version, _, err := source.getFeed().ReadVersion(queue, object.VersionName{Key: importedKey, Sequence: object.Sequence(id)})
		require.NoError(t, err)
		operation := newImportOfVersion(&version.Version, position)
		operation.Updates = version.Updates
		require.Nil(t, destination.sendImport(operation, hasContent))
	}
	setACL(first, false)
	first.putTags(importedKey, id)
	send(first, second, 1, true)
	first.putTags(importedKey, id)
	unreplicatedTags := first.get(importedKey, id).Version.Attributes.Tags

	second.promoteReplica()
	setACL(second, true)
	second.startReplication()
	send(second, third, 2, true)
	third.promoteReplica()
	third.startReplication()
	first.becomeReplica()
	send(third, first, 3, false)
	attributes := first.get(importedKey, id).Version.Attributes
	require.True(t, attributes.IsPrivate)
	require.Equal(t, unreplicatedTags, attributes.Tags)
}
