package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

var testCode = cluster.NewCodeID(1, 3, 2)

func newCodingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.requireSuccess(&object.Command{Version: cluster.Version5, CollectGarbage: &object.CollectGarbage{}})
	return f
}

func (f *fixture) putCoded(key string, sizes ...int) []chunk.Reference {
	command := f.newPut(key, sizes...)
	command.Put.Attributes.StorageClass = object.ClassCoded
	f.requireSuccess(command)
	return listReferences(command.Put.Content)
}

func (f *fixture) newStripe(sequence uint64, members ...chunk.Reference) *object.Command {
	stripe := object.Stripe{ID: chunk.NewID(f.machine.GetState().Epoch, sequence, 0), Code: testCode, Fragments: make([]object.Fragment, 5)}
	for slot, member := range members {
		stripe.Fragments[slot] = object.Fragment{Size: member.Size, Hash: member.Hash, Member: member.ID}
	}
	stripe.Fragments[3].Size, stripe.Fragments[4].Size = 100, 100
	return &object.Command{CommitStripe: &object.CommitStripe{Stripe: stripe}}
}

func (f *fixture) readCoding() (usage StripeUsage, page QueuePage, stripes []*object.Stripe) {
	require.NoError(f.t, ReadStripes(f.store, testShard, func(r StripeReader) {
		usage, page, stripes = r.GetUsage()[testCode], r.ReadQueue(nil, 100), r.ListStripes(chunk.ID{}, 100)
	}))
	return usage, page, stripes
}

func TestStripeReplacesCopiesAndEndsWithItsLastMember(t *testing.T) {
	f := newCodingFixture(t)
	first, second := f.putCoded("a", 10, 20), f.putCoded("b", 30)
	f.put("standard", 40)
	_, page, _ := f.readCoding()
	require.Len(t, page.Chunks, 3)

	command := f.newStripe(1, first[0], first[1], second[0])
	_, changes := f.applyWithChanges(command)
	require.Equal(t, []chunk.ID{first[0].ID, first[1].ID, second[0].ID}, changes.Removed)
	require.EqualValues(t, 1, f.machine.GetState().ChunkCount)
	stripeID := command.CommitStripe.Stripe.ID
	require.Equal(t, chunk.Location{FragmentID: stripeID.GetFragmentID(1), Code: testCode}, f.get("a", 0).Extents[1].Location)
	require.Equal(t, "b", f.query("", object.Query{ChunkOwner: &second[0].ID}).ChunkOwner.Key)

	usage, page, _ := f.readCoding()
	require.Equal(t, StripeUsage{StripeCount: 1, FragmentCount: 5, FragmentBytes: 5 * 4096, ChunkCount: 3, ChunkBytes: 60}, usage)
	require.Empty(t, page.Chunks)
	f.requireSuccess(&object.Command{AdvanceCoding: &object.AdvanceCoding{Versions: page.Advanceable}})
	require.Equal(t, CodingState{CommitCount: 1}, f.machine.GetState().Coding)

	for index, key := range []string{"a", "b"} {
		f.delete(key, 0)
		f.advanceEpochs(OpenEpochCount)
		f.runMaintenance()
		_, _, stripes := f.readCoding()
		require.Len(t, stripes, 1-index)
	}
	usage, _, _ = f.readCoding()
	require.Zero(t, usage)
	require.EqualValues(t, 1, f.machine.GetState().ChunkCount)
	require.Empty(t, f.dumpRows(tableCodedChunk.makeKey(testShard)))
	f.requireCorrectDigest()
}

func TestStripeOfClosedEpochIsRefused(t *testing.T) {
	f := newCodingFixture(t)
	command := f.newStripe(1, f.putCoded("a", 10)...)
	f.advanceEpochs(OpenEpochCount)
	require.ErrorIs(t, f.apply(command).Error, object.ErrChunkEpoch)
	require.EqualValues(t, 1, f.machine.GetState().ChunkCount)
}

func TestStripeTakesNoMemberWithAnotherBody(t *testing.T) {
	f := newCodingFixture(t)
	members := f.putCoded("a", 10, 20)
	members[1].Hash[0]++
	_, changes := f.applyWithChanges(f.newStripe(1, members...))
	require.Equal(t, []chunk.ID{members[0].ID}, changes.Removed)
}

func TestSecondStripeTakesMembersAndRemovesTheFirst(t *testing.T) {
	f := newCodingFixture(t)
	members := f.putCoded("a", 10, 20)
	first, second := f.newStripe(1, members...), f.newStripe(2, members[1], members[0])
	for _, command := range []*object.Command{first, first, second, second} {
		f.requireSuccess(command)
	}
	usage, _, stripes := f.readCoding()
	require.Equal(t, []*object.Stripe{&second.CommitStripe.Stripe}, stripes)
	require.EqualValues(t, 2, usage.ChunkCount)
	require.Equal(t, stripes[0], f.query("", object.Query{ChunkStripe: &members[0].ID}).Stripe)
}

func TestCodedChunkCannotBeReferencedAgain(t *testing.T) {
	f := newCodingFixture(t)
	put := f.newPut("a", 10)
	put.Put.Attributes.StorageClass = object.ClassCoded
	f.requireSuccess(put)
	f.requireSuccess(f.newStripe(1, listReferences(put.Put.Content)...))
	f.requireFailure(f.newCommand("b", object.Command{Put: put.Put}), object.ErrChunkReferenced)
}

func TestCodedVersionBecomesStandardOnlyByCopy(t *testing.T) {
	f := newCodingFixture(t)
	f.putCoded("a", 10)
	f.requireFailure(f.newCommand("a", object.Command{ReplaceMetadata: &object.ReplaceMetadata{Sequence: f.get("a", 0).Version.Sequence}}), object.ErrCopyRequired)
}

func TestSalvageRestoresCodingRows(t *testing.T) {
	for _, lostTable := range []table{tableCodedChunk, tableStripe, tableStripeUsage, tableCodingQueue} {
		f := newCodingFixture(t)
		members := f.putCoded("a", 10, 20)
		f.requireSuccess(f.newStripe(1, members[0]))
		for key := range f.dumpRows(lostTable.makeKey(testShard)) {
			require.NoError(t, f.store.Delete([]byte(key), nil))
		}
		require.NoError(t, RebuildDerivedRows(f.store, testShard))
		usage, page, _ := f.readCoding()
		expectedCodedCount := 1
		if lostTable == tableStripe {
			expectedCodedCount = 0
		}
		require.EqualValues(t, expectedCodedCount, usage.ChunkCount, "table %c", lostTable)
		require.Len(t, page.Chunks, 2-expectedCodedCount, "table %c", lostTable)
		require.Len(t, f.readChunkTable(), 2-expectedCodedCount, "table %c", lostTable)
	}
}

func TestTransitionRules(t *testing.T) {
	f := newCodingFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	oldest, older := f.put("a", 10).VersionID, f.put("a", 10).VersionID
	f.put("a", 10)
	setTransitions := func(form cluster.LifecycleRuleForm, transitions ...cluster.LifecycleTransition) (classes []object.StorageClass) {
		f.bucket.LifecycleRules = []cluster.LifecycleRule{{IsEnabled: true, Prefix: "a", Form: form, Transitions: transitions}}
		f.bucket.Revision++
		f.clusterMap.Version++
		f.runMaintenance()
		for _, id := range []object.VersionID{oldest, older, 0} {
			classes = append(classes, f.get("a", id).Version.StorageClass)
		}
		return classes
	}
	const standard, coded, anySize = object.ClassStandard, object.ClassCoded, cluster.FormVariableTransitionMinimum
	require.Equal(t, []object.StorageClass{standard, standard, standard}, setTransitions(0, cluster.LifecycleTransition{}))
	require.Equal(t, []object.StorageClass{standard, standard, standard}, setTransitions(anySize, cluster.LifecycleTransition{Days: 1}))
	require.Equal(t, []object.StorageClass{coded, standard, standard},
		setTransitions(anySize, cluster.LifecycleTransition{IsNoncurrent: true, NewerNoncurrentVersions: 1}))
	f.now = f.now.Add(48 * time.Hour)
	require.Equal(t, []object.StorageClass{coded, standard, coded}, setTransitions(anySize, cluster.LifecycleTransition{Days: 1}))
	require.EqualValues(t, 2, f.machine.GetState().Coding.QueuedVersionCount)
}
