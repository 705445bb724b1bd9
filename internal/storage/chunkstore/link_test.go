package chunkstore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

const linkedSpace = testSpace + 1

// linkBodies links bodies into linkedSpace, and returns them as bodies of that space with the number of new rows.
func (f *fixture) linkBodies(bodies ...Body) (linked []Body, addedCount int) {
	require.NoError(f.t, f.Link(f.t.Context(), testSpace, linkedSpace, listIDs(bodies), func(*pebble.Batch, chunk.ID) error {
		addedCount++
		return nil
	}))
	for _, body := range bodies {
		body.Space = linkedSpace
		linked = append(linked, body)
	}
	return linked, addedCount
}

func TestLinkedBodyIsFreedOnlyWithItsLastSpace(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(8, 16<<10)
		f.sealSegments()
		usedBytes := f.getUsedBytes()
		linked, addedCount := f.linkBodies(append(slices.Clip(bodies), f.makeBody(1))...)
		require.Equal(f.t, len(bodies), addedCount)
		_, addedCount = f.linkBodies(bodies...)
		require.Zero(f.t, addedCount)
		require.Equal(f.t, usedBytes, f.getUsedBytes())

		f.deleteBodies(bodies[:4]...)
		require.NoError(f.t, f.DeleteNow(f.t.Context(), linkedSpace, listIDs(linked[4:])...))
		waitForMaintenance()
		f.restart()
		f.requireStored(slices.Concat(linked[:4], bodies[4:])...)
		f.requireAbsent(slices.Concat(bodies[:4], linked[4:])...)

		require.NoError(f.t, f.DeleteNow(f.t.Context(), linkedSpace, listIDs(linked)...))
		f.requireNoLeak()
		_, err := tableLink.scan(f.config.Metadata, nil, func(key, _ []byte) (bool, error) { return false, fmt.Errorf("link row %x remains", key) })
		require.NoError(f.t, err)
	})
}

func TestLinkOfManyBodiesKeepsTheirEarlierLinks(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		const thirdSpace = linkedSpace + 1
		bodies := f.putBodies(6*minDenseKeyCount, 100)
		slices.SortFunc(bodies, func(a, b Body) int { return a.Reference.ID.Compare(b.Reference.ID) })
		f.sealSegments()
		selected, _ := splitBodies(bodies, 2)
		linked, _ := f.linkBodies(selected...)
		require.NoError(f.t, f.config.Metadata.Flush())
		require.NoError(f.t, f.DeleteNow(f.t.Context(), testSpace, listIDs(bodies[10:20])...))

		var linkedIDs []chunk.ID
		ids := slices.Insert(listIDs(bodies), 1, bodies[0].Reference.ID)
		require.NoError(f.t, f.Link(f.t.Context(), testSpace, thirdSpace, ids, func(_ *pebble.Batch, id chunk.ID) error {
			linkedIDs = append(linkedIDs, id)
			return nil
		}))
		require.Equal(f.t, listIDs(slices.Concat(bodies[:10], bodies[20:])), linkedIDs)
		hasBody, err := f.HasCountedBodies(testSpace, listIDs(bodies))
		require.NoError(f.t, err)
		for index := range bodies {
			require.Equal(f.t, index < 10 || index >= 20, hasBody[index], "body %d", index)
		}

		require.NoError(f.t, f.DeleteNow(f.t.Context(), testSpace, ids...))
		require.NoError(f.t, f.DeleteNow(f.t.Context(), thirdSpace, ids...))
		waitForMaintenance()
		f.restart()
		f.requireStored(linked...)
		require.NoError(f.t, f.DeleteNow(f.t.Context(), linkedSpace, ids...))
		f.requireNoLeak()
	})
}

func TestCompactionMovesBodiesThatOnlyALinkNames(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		f.bodyFiles.SetCapacity(1 << 30)
		f.restart()
		bodies := f.putBodies(4000, 1000)
		survivors, _ := splitBodies(bodies, 20)
		linked, _ := f.linkBodies(survivors...)
		f.deleteBodies(bodies...)
		time.Sleep(3 * writerIdleTimeout)
		require.Equal(f.t, len(linked)*1000, f.getCompactedBytes())
		f.restartFrom(f.bodyFiles, vfs.NewCrashableMem())
		f.requireStored(linked...)
	})
}

func TestQuarantinedLinkIsNotLinkedAgain(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(1, 16<<10)
		linked, _ := f.linkBodies(bodies...)
		f.corrupt(bodies[0])
		require.ErrorIs(f.t, f.Verify(f.t.Context(), linkedSpace, bodies[0].Reference.ID), chunk.ErrCorrupt)
		_, addedCount := f.linkBodies(bodies...)
		require.Zero(f.t, addedCount)
		f.requireAbsent(linked...)
	})
}
