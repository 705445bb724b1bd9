package repair

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// RecordReferences adds the references that lack a body to the missing set, in the batch that applies them.
func (s *Service) RecordReferences(batch *pebble.Batch, shard cluster.GroupID, logIndex uint64, references []chunk.Reference) error {
	hasMissing, err := s.store.GetShard(shard).RecordReferences(batch, logIndex, references)
	if hasMissing {
		if w := s.getWorker(shard); w != nil {
			w.beginGracePeriod(logIndex)
		}
	}
	return err
}

// ReleaseBodies is deletion.Deleter.QueueReleased. It leaves the bodies to the reference scan until the replica has a worker.
func (s *Service) ReleaseBodies(shard cluster.GroupID, placementVersion uint64, ids []chunk.ID) {
	if w := s.getWorker(shard); w != nil {
		s.Deleter.QueueReleased(w.group, placementVersion, ids)
	}
}

// RecordLostBody is the chunk store's OnBodyLost hook.
func (s *Service) RecordLostBody(batch *pebble.Batch, space chunkstore.SpaceID, id chunk.ID) {
	s.metrics.lostBodies.Inc()
	s.logError("record a bad body", errors.Join(s.store.GetShard(space.GetShard()).AddMissing(batch, id, 0), s.scrubber.SuspectDiskOf(space, id)))
	s.Wake(space.GetShard())
}

// RecordLostBodies is the chunk store's OnBodiesLost hook. It makes every replica require a scan.
func (s *Service) RecordLostBodies(batch *pebble.Batch) {
	s.indexEventCount.Add(1)
	s.logError("record lost bodies", inventory.RecordLostBodies(batch))
	for _, w := range s.listWorkers() {
		w.requestPass()
	}
}

// RecordAdoptedBody is the chunk store's OnBodyAdopted hook.
func (s *Service) RecordAdoptedBody(batch *pebble.Batch, space chunkstore.SpaceID, id chunk.ID) {
	s.logError("record an adopted body", s.store.GetShard(space.GetShard()).AddUnverified(batch, id))
	s.announceUnverifiedBody(space.GetShard())
}

// announceUnverifiedBody must be called before the commit of the index update that makes the body count.
func (s *Service) announceUnverifiedBody(shard cluster.GroupID) {
	s.indexEventCount.Add(1)
	if w := s.getWorker(shard); w != nil {
		w.verifierTask.Wake()
	}
}
