package chunkstore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestBadCopyIsQuarantinedInEverySpaceThatLinksIt(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(1, 16<<10)
		linked, _ := f.linkBodies(bodies...)
		f.corrupt(bodies[0])
		require.ErrorIs(f.t, f.Verify(f.t.Context(), linkedSpace, bodies[0].Reference.ID), chunk.ErrCorrupt)
		f.requireAbsent(bodies[0], linked[0])
		require.EqualValues(f.t, 2, f.bodyLossCount.Load())

		// A second corruption of the byte restores it, as the end of a transient error does.
		f.corrupt(bodies[0])
		require.NoError(f.t, f.Verify(f.t.Context(), testSpace, bodies[0].Reference.ID))
		require.NoError(f.t, f.Verify(f.t.Context(), linkedSpace, bodies[0].Reference.ID))
		f.requireStored(bodies[0], linked[0])
		require.NoError(f.t, f.DeleteNow(f.t.Context(), linkedSpace, listIDs(linked)...))
		f.requireNoLeak()
	})
}

// A space has one row in the quarantine for each chunk, so the second copy displaces the first.
func TestBadCopiesOfTwoAncestorsAreEachLinkedOnce(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		first := f.putBodies(1, 16<<10)[0]
		second, id := first, first.Reference.ID
		second.Space = linkedSpace + 1
		require.NoError(f.t, f.Put(f.t.Context(), ClassClient, second))
		f.corrupt(first)
		f.corrupt(second)
		linkCount := 0
		for _, source := range []SpaceID{first.Space, second.Space, first.Space, second.Space} {
			require.NoError(f.t, f.Link(f.t.Context(), source, linkedSpace, []chunk.ID{id}, func(*pebble.Batch, chunk.ID) error {
				linkCount++
				return nil
			}))
			require.ErrorIs(f.t, f.Verify(f.t.Context(), linkedSpace, id), chunk.ErrCorrupt)
		}
		require.Equal(f.t, 2, linkCount)
	})
}

func TestUpdateIfAbsentExcludesALink(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		body := f.putBodies(1, 16<<10)[0]
		id, linkDone := body.Reference.ID, make(chan struct{})
		isAbsent, err := f.UpdateIfAbsent(linkedSpace, id, func(*pebble.Batch) error {
			go func() {
				defer close(linkDone)
				f.linkBodies(body)
			}()
			synctest.Wait()
			hasBody, err := HasBody(f.config.Metadata, linkedSpace, id)
			assert.False(f.t, hasBody)
			return err
		})
		require.NoError(f.t, err)
		require.True(f.t, isAbsent)
		<-linkDone
		isAbsent, err = f.UpdateIfAbsent(linkedSpace, id, func(*pebble.Batch) error { return assert.AnError })
		require.NoError(f.t, err)
		require.False(f.t, isAbsent)
	})
}
