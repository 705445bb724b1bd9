package repair

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A replica adopts the bodies that its node had before it, and those that are indexed from a segment's footer.
// They are in the unverified set until they are hashed, and the replica is not complete meanwhile.

const (
	maxAdoptedReadCount = 8
	// adoptedReadTimeout keeps a hung disk from stopping the verification of the others.
	adoptedReadTimeout = time.Minute
)

// makeAdopterKey names the latest replica that has added the node's bodies of the shard to the unverified set.
func makeAdopterKey(shardID cluster.GroupID) []byte {
	return metastore.SpaceUnverified.MakeGroupKey(shardID)
}

func makeUnverifiedPrefix(shardID cluster.GroupID) []byte {
	return metastore.SpaceUnverified.MakeGroupKey(shardID, 'c')
}

func makeUnverifiedKey(shardID cluster.GroupID, id chunk.ID) []byte {
	return append(makeUnverifiedPrefix(shardID), id[:]...)
}

// RecordAdoptedBody is the chunk store's OnBodyAdopted hook.
func (s *Service) RecordAdoptedBody(batch *pebble.Batch, shardID cluster.GroupID, id chunk.ID) {
	s.logError("record an adopted body", batch.Set(makeUnverifiedKey(shardID, id), nil, nil))
	if w := s.getWorker(shardID); w != nil {
		async.Signal(w.adopted)
	}
}

// hasUnverifiedBodies is true after a read error.
func (s *Service) hasUnverifiedBodies(shardID cluster.GroupID) bool {
	rows := metastore.OpenChunkCursor(s.config.Metadata, makeUnverifiedPrefix(shardID), chunk.ID{})
	hasRow := rows.IsValid()
	return rows.Close() != nil || hasRow
}

// adoptStoredBodies precedes each required scan, and has an effect only before the replica's first.
func (w *worker) adoptStoredBodies() error {
	s, shardID, replica := w.service, w.group.ID(), w.group.GetStatus().ID
	var adopter cluster.ReplicaID
	if _, err := metastore.GetRow(s.config.Metadata, makeAdopterKey(shardID), &adopter); err != nil || adopter == replica {
		return err
	}
	// A replica that an earlier release has scanned adopts nothing, or an upgrade would reread every body.
	var scanned scanBasis
	_, err := metastore.GetRow(s.config.Metadata, metastore.SpaceRepair.MakeGroupKey(shardID), &scanned)
	for ids := []chunk.ID{{}}; len(ids) > 0 && err == nil && scanned.Replica != replica; {
		ids, err = s.listBodies(shardID, ids[len(ids)-1])
		for _, id := range ids {
			err = errors.Join(err, s.config.Metadata.Set(makeUnverifiedKey(shardID, id), nil, pebble.NoSync))
		}
		err = errors.Join(err, w.ctx.Err())
	}
	if err != nil {
		return err
	}
	async.Signal(w.adopted)
	return s.config.Metadata.Set(makeAdopterKey(shardID), codec.Marshal(replica), pebble.NoSync)
}

// runVerifier empties the unverified set. It runs beside backfill, which is more urgent.
func (w *worker) runVerifier() {
	for w.ctx.Err() == nil {
		var retry <-chan time.Time
		// The hook signals before its batch is committed.
		w.service.bodies.WaitForIndexUpdate(w.ctx)
		if w.service.hasUnverifiedBodies(w.group.ID()) {
			w.service.logError("verify the adopted bodies of shard "+w.group.ID().String(), w.verifyAdoptedBodies())
			retry = time.After(maxRetryDelay)
		}
		select {
		case <-w.ctx.Done():
		case <-w.adopted:
		case <-retry:
		}
	}
}

func (w *worker) verifyAdoptedBodies() error {
	s, shardID := w.service, w.group.ID()
	for after := (chunk.ID{}); ; {
		var ids []chunk.ID
		rows := metastore.OpenChunkCursor(s.config.Metadata, makeUnverifiedPrefix(shardID), after)
		for ; rows.IsValid() && len(ids) < missingPageSize; rows.Next() {
			ids = append(ids, rows.GetID())
		}
		if err := rows.Close(); err != nil || len(ids) == 0 {
			return err
		}
		for _, id := range ids {
			isDecided, err := w.verifyAdoptedBody(id)
			if err == nil && isDecided {
				err = s.config.Metadata.Delete(makeUnverifiedKey(shardID, id), pebble.NoSync)
			}
			if err != nil {
				return err
			}
		}
		after = ids[len(ids)-1]
	}
}

// verifyAdoptedBody reports whether the body is good, or can never count as a copy without being hashed.
func (w *worker) verifyAdoptedBody(id chunk.ID) (isDecided bool, err error) {
	s, shardID := w.service, w.group.ID()
	reads := s.scrubber.adoptedReads
	if err := reads.Acquire(w.ctx, 1); err != nil {
		return false, err
	}
	defer reads.Release(1)
	ctx, cancel := context.WithTimeout(w.ctx, adoptedReadTimeout)
	defer cancel()
	// The chunk store removes a bad copy from the index and records it as missing.
	if isCounted, err := s.bodies.HasCountedBody(shardID, id); err != nil || isCounted && s.bodies.Verify(ctx, shardID, id) == nil {
		return true, err
	}
	if isIndexed, err := chunkstore.HasBody(s.config.Metadata, shardID, id); err != nil || !isIndexed {
		return true, err
	}
	// Backfill replaces the copy on a failed disk unless it is an orphan.
	orphans, err := s.selectOrphans(shardID, []chunk.ID{id})
	return len(orphans) > 0, err
}
