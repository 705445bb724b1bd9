package inventory_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/inventory/inventorytest"
)

type bodyList = []inventory.Body

func runWithFixture(t *testing.T, test func(*testing.T, *inventorytest.Fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, inventorytest.New(t, "/a")) })
}

func scanAll(t *testing.T, f *inventorytest.Fixture, isRequired bool) (unreferenced []inventory.ReferenceState) {
	for page := (inventory.ScannedPage{}); !page.IsDone; {
		var err error
		page, err = f.ScanPage(page.Last, isRequired)
		require.NoError(t, err)
		unreferenced = append(unreferenced, page.Unreferenced...)
	}
	return unreferenced
}

func TestScanEqualsTheSetDifferencesAcrossPages(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *inventorytest.Fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		f.OldestOpenEpoch = 2
		var expectedMissing bodyList
		var expectedUnreferenced []inventory.ReferenceState
		for index := range 6000 {
			body, isExpected, isStored := f.MakeBody(chunk.Epoch(1+index/3000), 1), random.IntN(20) > 0, random.IntN(10) == 0
			if isExpected {
				f.Expect(body)
			}
			if isStored {
				f.Put(body)
			}
			if isExpected && !isStored {
				expectedMissing = append(expectedMissing, body)
			} else if isStored && !isExpected {
				expectedUnreferenced = append(expectedUnreferenced, inventory.ReferenceState{ID: body.ID, IsEpochClosed: index < 3000})
			}
		}
		require.NotEmpty(t, expectedUnreferenced)
		require.Equal(t, expectedUnreferenced, scanAll(t, f, true))
		require.True(t, slices.Equal(expectedMissing, f.ListMissing()))
	})
}

func TestBodyOnADiskOutOfServiceIsMissing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *inventorytest.Fixture) {
		bodies := f.AddBodies(2, 10)
		f.MakeReadOnly("/a")
		require.Empty(t, scanAll(t, f, true))
		require.Equal(t, bodies, f.ListMissing())
	})
}

func TestOnlyARequiredScanResetsTheLogIndexOfAMissingBody(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *inventorytest.Fixture) {
		stored, absent := f.AddBodies(1, 10)[0], f.MakeBody(1, 10)
		f.Expect(absent)
		batch := f.Metadata.NewBatch()
		defer batch.Close()
		hasMissing, err := f.RecordReferences(batch, 9, []chunk.Reference{stored.Reference, absent.Reference})
		require.NoError(t, errors.Join(err, batch.Commit(pebble.NoSync)))
		require.True(t, hasMissing)
		require.EqualValues(t, uint64(math.MaxUint64), f.GetMissingIndex(stored.ID))
		scanAll(t, f, false)
		var resumeID chunk.ID
		require.True(t, f.IsMissingSetEmpty(t.Context(), inventory.LogRange{Last: 8}, &resumeID))
		require.False(t, f.IsMissingSetEmpty(t.Context(), inventory.LogRange{First: 9, Last: 9}, &resumeID))
		require.Equal(t, absent.ID, resumeID)
		scanAll(t, f, true)
		require.False(t, f.IsMissingSetEmpty(t.Context(), inventory.LogRange{}, &resumeID), "the only row is not after resumeID")
	})
}

func TestStaleRowsOfTheMissingSetAreDeletedUnlessTheirEpochIsOpen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *inventorytest.Fixture) {
		stored, closed, open := f.AddBodies(1, 10)[0], f.MakeBody(1, 10), f.MakeBody(2, 10)
		f.OldestOpenEpoch = 2
		for _, body := range (bodyList{stored, closed, open}) {
			require.NoError(t, f.RecordMissing(body.ID))
		}
		require.Empty(t, f.ListMissing())
		require.Equal(t, []uint64{math.MaxUint64, math.MaxUint64, 0}, []uint64{f.GetMissingIndex(stored.ID), f.GetMissingIndex(closed.ID), f.GetMissingIndex(open.ID)})
		f.Expect(open)
		require.Equal(t, bodyList{open}, f.ListMissing())
	})
}

func TestClearMissingRestoresTheRowOfABodyThatWasLostAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *inventorytest.Fixture) {
		body := f.MakeBody(1, 10)
		f.Expect(body)
		require.NoError(t, f.ClearMissing([]chunk.ID{body.ID}))
		require.Equal(t, bodyList{body}, f.ListMissing())
		require.EqualValues(t, 1, f.WakeCount.Load())
	})
}

func TestScanIsRequiredAfterEachChangeOfItsBasis(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *inventorytest.Fixture) {
		requireOneScan := func(replica cluster.ReplicaID, snapshotIndex uint64) {
			for _, isExpected := range []bool{true, false} {
				basis, isRequired, err := f.ReadScanBasis(replica, snapshotIndex)
				require.NoError(t, errors.Join(err, f.FinishScan(basis)))
				require.Equal(t, isExpected, isRequired)
			}
		}
		requireOneScan(1, 0)
		requireOneScan(1, 5)
		requireOneScan(2, 5)
		batch := f.Metadata.NewBatch()
		defer batch.Close()
		require.NoError(t, errors.Join(inventory.RecordLostBodies(batch), batch.Commit(pebble.NoSync)))
		requireOneScan(2, 5)
	})
}

func TestEachReplicaAdoptsTheStoredBodiesOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *inventorytest.Fixture) {
		id := f.AddBodies(1, 10)[0].ID
		for _, step := range []struct {
			replica   cluster.ReplicaID
			isAdopted bool
		}{{1, true}, {1, false}, {2, true}} {
			isAdopted, err := f.AdoptStoredBodies(t.Context(), step.replica)
			require.NoError(t, err)
			require.Equal(t, step.isAdopted, isAdopted)
			require.Equal(t, step.isAdopted, f.HasUnverifiedBodies())
			require.NoError(t, f.ClearUnverified(f.Metadata, id))
		}
	})
}

func TestWaitForBodiesStartsAFetchAndReturnsThoseThatStayAbsent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *inventorytest.Fixture) {
		fetched, absent := f.MakeBody(1, 10), f.MakeBody(1, 10)
		f.Expect(fetched, absent)
		remaining, err := f.WaitForBodies(t.Context(), bodyList{fetched, absent}, func() { f.Put(fetched) })
		require.NoError(t, err)
		require.Equal(t, bodyList{absent}, remaining)
	})
}
