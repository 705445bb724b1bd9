package shard

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// queryChunkOwner searches the versions and uploads of the chunk's key. It is meant for rare operator requests.
func (v *view) queryChunkOwner(id chunk.ID) *object.QueryResult {
	target, _, isFound := v.findReferencedChunk(id)
	if !isFound {
		return &object.QueryResult{Error: object.ErrNoSuchKey.WithMessage("Chunk %s is not referenced.", id)}
	}
	owner := &object.ChunkOwner{Bucket: target.Bucket, Key: target.Key}
	if row := v.findOwningVersion(&target); row != nil {
		owner.Sequence, owner.VersionID = row.Sequence, row.GetVersionID()
	} else {
		owner.UploadID = v.findOwningUpload(&target)
	}
	return &object.QueryResult{ChunkOwner: owner}
}

func (v *view) findOwningVersion(target *ChunkRow) *versionRow {
	n := name{target.Bucket, target.Key}
	if row := v.findObject(n); row != nil && v.ownsChunk(row, target) {
		return row
	}
	for row := range v.scanHistory(n, 0) {
		if v.ownsChunk(row, target) {
			return row
		}
	}
	for _, value := range v.scan(tableHidden.makeNameKey(v.shard, n), nil) {
		if row := v.decodeVersion(value); row != nil && v.ownsChunk(row, target) {
			return row
		}
	}
	return nil
}

func (v *view) ownsChunk(row *versionRow, target *ChunkRow) bool {
	if target.attempt == 0 {
		return slices.ContainsFunc(row.Chunks, func(reference chunk.Reference) bool { return reference.RemoveSeal() == target.Reference })
	}
	if row.Pin.IsMultipart {
		for part := range v.scanPartsByOffset(row.Pin.ContentID, 0) {
			if part.Attempt == target.attempt {
				return true
			}
		}
	}
	return !row.Pin.IsMultipart && row.Pin.ContentID == uint64(target.attempt)
}

func (v *view) findOwningUpload(target *ChunkRow) object.UploadID {
	prefix := tableUpload.makeNameKey(v.shard, name{target.Bucket, target.Key})
	for key := range v.scan(prefix, nil) {
		id := object.UploadID(key[len(prefix):])
		for part := range v.scanUploadParts(id, 0) {
			if part.Attempt == target.attempt {
				return id
			}
		}
	}
	return object.UploadID{}
}

// writeOff removes a damaged version or upload and starts to collect its chunks. A chunk stays referenced while
// its epoch is open, which would keep the shard lost for minutes, so writeOff closes those epochs first.
func (t *transaction) writeOff(owner *object.ChunkOwner) *object.Result {
	n := name{owner.Bucket, owner.Key}
	dueEpoch := t.state.Epoch + OpenEpochCount
	row, upload := t.findBySequence(n, owner.Sequence), t.findUpload(n, owner.UploadID)
	hidden := t.findHidden(n, owner.Sequence)
	if hidden != nil {
		row = hidden
	}
	if row != nil {
		dueEpoch = max(t.state.Epoch, row.Epoch+OpenEpochCount)
	} else if upload == nil {
		return newFailure(object.ErrNoSuchVersion)
	}
	if t.state.Version >= cluster.Version3 {
		t.state.SkippedEpochs += dueEpoch - t.state.Epoch
	}
	if hidden != nil {
		t.discardHidden(n, hidden, dueEpoch)
	} else if row != nil {
		t.removeVersion(n, row, dueEpoch)
	} else {
		t.removeUpload(n, upload)
	}
	for t.state.Epoch < dueEpoch {
		t.advanceEpoch(&object.AdvanceEpoch{From: t.state.Epoch})
	}
	t.collectGarbage()
	return &object.Result{}
}
