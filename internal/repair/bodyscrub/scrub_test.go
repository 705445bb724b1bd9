package bodyscrub

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/inventory/inventorytest"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
)

type fixture struct {
	*inventorytest.Fixture
	*Scrubber
	maps *transporttest.MapSource
}

func runWithScrubber(t *testing.T, settings cluster.Settings, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{Fixture: inventorytest.New(t, "/a"), maps: &transporttest.MapSource{}}
		f.maps.SetMap(&cluster.Map{Settings: settings})
		f.Scrubber = New(Config{Store: f.Store, Maps: f.maps, HasClientLoad: func() bool { return false }, Logger: slog.New(slog.DiscardHandler)})
		test(t, f)
	})
}

func TestPassFindsRotAtTheConfiguredRate(t *testing.T) {
	runWithScrubber(t, cluster.Settings{ScrubBytesPerSecond: minIdleScrubCost}, func(t *testing.T, f fixture) {
		bodies := f.AddBodies(scrubPageSize+44, 10)
		_, estimate := f.GetProgress()
		require.Equal(t, 300*time.Second, estimate)
		f.Corrupt(bodies[299])
		startTime := time.Now()
		require.NoError(t, f.runPeriodicPass(t.Context()))
		require.InDelta(t, 300, time.Since(startTime).Seconds(), 1)
		require.Equal(t, bodies[299:], f.ListMissing())
		lastPassUnixMilli, _ := f.GetProgress()
		require.Equal(t, time.Now().UnixMilli(), lastPassUnixMilli)
	})
}

func TestSmallBodiesShareTheOpeningOfTheirSegment(t *testing.T) {
	runWithScrubber(t, cluster.Settings{ScrubBytesPerSecond: maxBatchCost}, func(t *testing.T, f fixture) {
		bodies := f.AddBodies(scrubPageSize, 10)
		var openCount atomic.Int64
		f.Files.SetInjector(func(operation disktest.Operation, path string) error {
			if operation == disktest.OpInspect && strings.HasSuffix(path, ".segment") {
				openCount.Add(1)
			}
			return nil
		})
		require.NoError(t, f.runPeriodicPass(t.Context()))
		paths := f.Files.ListFiles(".segment")
		require.Positive(t, openCount.Load())
		require.Less(t, openCount.Load(), int64(scrubPageSize/4))

		for _, path := range paths {
			require.NoError(t, f.Files.Remove(path))
		}
		require.NoError(t, f.runPeriodicPass(t.Context()))
		require.False(t, slices.ContainsFunc(bodies, f.HasBody), "the pass must notice the removal of %v", paths)
	})
}

func TestInterruptedPassResumesBehindItsLastPage(t *testing.T) {
	runWithScrubber(t, cluster.Settings{ScrubBytesPerSecond: minIdleScrubCost}, func(t *testing.T, f fixture) {
		bodies := f.AddBodies(scrubPageSize+44, 10)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc((scrubPageSize+10)*time.Second, cancel)
		require.ErrorIs(t, f.runPeriodicPass(ctx), context.Canceled)
		f.Corrupt(bodies[scrubPageSize-1])
		f.Corrupt(bodies[scrubPageSize])
		require.NoError(t, f.runPeriodicPass(t.Context()))
		require.Equal(t, bodies[scrubPageSize:scrubPageSize+1], f.ListMissing())
	})
}

func TestPausedScrubReadsOnlyAdoptedBodies(t *testing.T) {
	runWithScrubber(t, cluster.Settings{}, func(t *testing.T, f fixture) {
		bodies := f.AddBodies(2, 10)
		f.Corrupt(bodies[1])
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		f.Run(ctx)
		require.Empty(t, f.ListMissing())
		_, err := f.AdoptStoredBodies(t.Context(), 1)
		require.NoError(t, errors.Join(err, f.VerifyAdoptedBodies(t.Context(), f.Inventory)))
		require.Equal(t, bodies[1:], f.ListMissing())
		require.False(t, f.HasUnverifiedBodies())
	})
}

func TestAdoptedBodyOutOfServiceStaysUnverifiedUnlessItIsAnOrphan(t *testing.T) {
	runWithScrubber(t, cluster.Settings{}, func(t *testing.T, f fixture) {
		referenced := f.AddBodies(1, 10)
		f.Put(f.MakeBody(0, 10))
		f.MakeReadOnly("/a")
		_, err := f.AdoptStoredBodies(t.Context(), 1)
		require.NoError(t, errors.Join(err, f.VerifyAdoptedBodies(t.Context(), f.Inventory)))
		ids, err := f.ListUnverified(chunk.ID{}, 10)
		require.NoError(t, err)
		require.Equal(t, inventory.ListIDs(referenced), ids)
	})
}

// Each disk has a contiguous range of the index, so the disks never work at the same time.
func TestPassEndsWithinItsPeriodHoweverTheBodiesAreSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, maps := inventorytest.New(t, "/a", "/b"), &transporttest.MapSource{}
		scrubber := New(Config{Store: f.Store, Maps: maps, HasClientLoad: func() bool { return false }})
		require.NoError(t, f.Bodies.DrainDisk(t.Context(), "/b"))
		f.AddBodies(2*scrubPageSize, 10)
		require.NoError(t, f.Bodies.CancelDrain("/b"))
		f.MakeReadOnly("/a")
		f.AddBodies(scrubPageSize, 10)
		for _, test := range []struct {
			settings         cluster.Settings
			expectedDuration time.Duration
		}{
			{cluster.Settings{ScrubBytesPerSecond: 1, ScrubPeriod: time.Hour}, time.Hour},
			{cluster.Settings{ScrubBytesPerSecond: minIdleScrubCost, ScrubPeriod: time.Hour}, 3 * scrubPageSize * time.Second},
		} {
			maps.SetMap(&cluster.Map{Settings: test.settings})
			startTime := time.Now()
			require.NoError(t, scrubber.runPeriodicPass(t.Context()))
			require.InEpsilon(t, test.expectedDuration, time.Since(startTime), 0.01)
		}
	})
}

func TestRateOfADiskOf20TB(t *testing.T) {
	const week, defaultRate = 7 * 24 * time.Hour, cluster.DefaultScrubBytesPerSecond
	for settings, expectedRate := range map[cluster.Settings]float64{
		{ScrubBytesPerSecond: defaultRate}:                                     20e12 / week.Seconds(),
		{ScrubBytesPerSecond: defaultRate, ScrubPeriod: cluster.NoScrubPeriod}: defaultRate,
		{ScrubBytesPerSecond: 5e6}:                                             5e6,
		{ScrubBytesPerSecond: 5e6, ScrubPeriod: 2 * week}:                      10e12 / week.Seconds(),
		{ScrubPeriod: week}:                                                    0,
	} {
		runWithScrubber(t, settings, func(t *testing.T, f fixture) {
			require.InDelta(t, expectedRate, (&scrubPass{scrubber: f.Scrubber, rateFactor: 1}).getRate(20e12), 1, "%+v", settings)
		})
	}
}

func TestAdoptedCopyThatDiffersFromItsReferenceIsMissing(t *testing.T) {
	runWithScrubber(t, cluster.Settings{}, func(t *testing.T, f fixture) {
		body := f.AddBodies(1, 10)[0]
		body.Hash[0]++
		f.Expect(body)
		require.NoError(t, f.AddUnverified(f.Metadata, body.ID))
		require.NoError(t, f.VerifyAdoptedBodies(t.Context(), f.Inventory))
		require.False(t, f.HasUnverifiedBodies())
		require.Equal(t, []inventory.Body{body}, f.ListMissing())
	})
}
