package chunkstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBodyThatALaterImageHasPunchedDoesNotCount(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(8, 10*blockSize)
		f.sealSegments()
		earlier := f.bodyFiles.CrashClone(0, 100)
		f.deleteBodies(bodies[3])
		waitForMaintenance()
		later := f.bodyFiles.CrashClone(0, 100)
		f.restartFrom(earlier, vfs.NewCrashableMem())
		require.True(f.t, f.hasBody(bodies[3]))
		f.restartFrom(later, f.metadataFiles)
		waitForMaintenance()
		require.False(f.t, f.hasBody(bodies[3]))
		f.requireStored(append(bodies[:3:3], bodies[4:]...)...)
	})
}
