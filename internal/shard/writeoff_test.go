package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestWriteOffKeepsOtherRemovedVersionsForTheirWholeRetention(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		for _, version := range []uint32{cluster.Version2, cluster.Version3} {
			f := newFixture(t)
			f.version = version
			f.put("downloaded", 1)
			lost := f.newPut("lost", 1)
			if isUpload {
				f.putPart("lost", f.createUpload("lost"), 1, lost.Put.Content)
			} else {
				f.requireSuccess(lost)
			}
			f.delete("downloaded", 0)
			f.run("", object.Command{WriteOff: f.query("", object.Query{ChunkOwner: &lost.Put.Content.Chunks[0].Reference.ID}).ChunkOwner})
			if version == cluster.Version2 {
				require.Zero(t, f.machine.GetState().ChunkCount, "an entry of version 2 must keep its effect")
				continue
			}
			for range OpenEpochCount {
				f.runMaintenance()
				require.EqualValues(t, 1, f.machine.GetState().ChunkCount)
				f.advanceEpochs(1)
			}
			f.runMaintenance()
			require.Zero(t, f.machine.GetState().ChunkCount)
			f.requireConsistentRows()
		}
	}
}

func TestWriteOffsKeepTheResultsOfCalls(t *testing.T) {
	f := newFixture(t)
	f.version = cluster.Version3
	f.setVersioning(cluster.VersioningEnabled)
	first := f.applyAttempt(1, 1, f.now)
	for range 40 {
		content := f.newContent(1)
		f.putPart("lost", f.createUpload("lost"), 1, content)
		f.run("", object.Command{WriteOff: f.query("", object.Query{ChunkOwner: &content.Chunks[0].Reference.ID}).ChunkOwner})
	}
	require.Equal(t, first.VersionID, f.applyAttempt(1, 2, f.now).VersionID)
}
