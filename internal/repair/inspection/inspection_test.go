package inspection

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/inventory/inventorytest"
)

type fakeBackfill struct{ prioritized []chunk.ID }

func (b *fakeBackfill) Prioritize(_ cluster.GroupID, id chunk.ID) {
	b.prioritized = append(b.prioritized, id)
}

func (*fakeBackfill) GetSettledIndex(cluster.GroupID) (uint64, bool) { return 10, true }

func runWithInspector(t *testing.T, test func(*testing.T, *inventorytest.Fixture, *Inspector, *fakeBackfill)) {
	synctest.Test(t, func(t *testing.T) {
		f, backfill := inventorytest.New(t, "/a"), &fakeBackfill{}
		test(t, f, &Inspector{Store: f.Store, Backfill: backfill}, backfill)
	})
}

func TestRehashReportsAndQueuesEachKindOfDamage(t *testing.T) {
	runWithInspector(t, func(t *testing.T, f *inventorytest.Fixture, inspector *Inspector, _ *fakeBackfill) {
		bodies, absent := f.AddBodies(3, 10), f.MakeBody(1, 10)
		good, rotted, mismatched := bodies[0], bodies[1], bodies[2]
		f.Corrupt(rotted)
		mismatched.Hash[0]++
		f.Expect(mismatched, absent)
		result, err := inspector.Inspect(t.Context(), &Request{Shard: f.Group, IsRehash: true})
		require.NoError(t, err)
		require.Equal(t, &Result{ChunkCount: 4, ByteCount: 40, Last: absent.ID, IsDone: true, Damaged: []inventory.Damage{
			rotted.DescribeDamage(chunk.ErrCorrupt), mismatched.DescribeDamage(chunk.ErrCorrupt), absent.DescribeDamage(chunk.ErrMissing),
		}}, result)
		require.Equal(t, []inventory.Body{rotted, mismatched, absent}, f.ListMissing())
		require.True(t, f.HasBody(good))
	})
}

func TestListingTellsACopyOutOfServiceFromAnAbsentOne(t *testing.T) {
	runWithInspector(t, func(t *testing.T, f *inventorytest.Fixture, inspector *Inspector, _ *fakeBackfill) {
		stored, absent, inOtherBucket := f.AddBodies(1, 10)[0], f.MakeBody(1, 10), f.MakeBody(1, 10)
		inOtherBucket.Bucket++
		f.Expect(absent, inOtherBucket)
		f.MakeReadOnly("/a")
		_, err := f.ScanPage(chunk.ID{}, true)
		require.NoError(t, err)
		result, err := inspector.Inspect(t.Context(), &Request{Shard: f.Group, Bucket: stored.Bucket})
		require.NoError(t, err)
		require.Equal(t, []inventory.Damage{stored.DescribeDamage(chunk.ErrUnreadable), absent.DescribeDamage(chunk.ErrMissing)}, result.Damaged)
	})
}

func TestBodyInFlightIsNoDamage(t *testing.T) {
	runWithInspector(t, func(t *testing.T, f *inventorytest.Fixture, inspector *Inspector, _ *fakeBackfill) {
		body := f.MakeBody(1, 10)
		f.Expect(body)
		require.NoError(t, f.AddMissing(f.Metadata, body.ID, 11))
		time.AfterFunc(100*time.Millisecond, func() { f.Put(body) })
		result, err := inspector.Inspect(t.Context(), &Request{Shard: f.Group})
		require.NoError(t, err)
		require.Empty(t, result.Damaged)
	})
}

func TestReportOfABadBodyRemovesOnlyABadOne(t *testing.T) {
	runWithInspector(t, func(t *testing.T, f *inventorytest.Fixture, inspector *Inspector, backfill *fakeBackfill) {
		bodies := f.AddBodies(2, 10)
		f.Corrupt(bodies[1])
		for index, body := range bodies {
			_, err := inspector.HandleBadBodyReport(t.Context(), 2, &shardrpc.BodyRequest{Shard: f.Group, ID: body.ID})
			require.NoError(t, err)
			require.Equal(t, index == 0, f.HasBody(body))
		}
		require.Equal(t, []chunk.ID{bodies[1].ID}, backfill.prioritized)
	})
}

func TestWrongReferenceCostsNoCopy(t *testing.T) {
	runWithInspector(t, func(t *testing.T, f *inventorytest.Fixture, inspector *Inspector, _ *fakeBackfill) {
		body := f.AddBodies(1, 10)[0]
		wrong := body
		wrong.Hash[0]++
		for _, expected := range []inventory.Body{wrong, body} {
			f.Expect(expected)
			result, err := inspector.Inspect(t.Context(), &Request{Shard: f.Group, IsRehash: true})
			require.NoError(t, err)
			require.Equal(t, expected == body, len(result.Damaged) == 0)
			time.Sleep(time.Hour)
			require.Equal(t, expected == body, f.HasBody(body))
		}
	})
}
