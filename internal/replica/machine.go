package replica

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/intents"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// stateMachine connects a shard's references to the node's bodies. It never waits for a body.
type stateMachine struct {
	*shard.Machine
	writes   *writeTracker
	shard    cluster.GroupID
	repair   *repair.Service
	intents  *intents.Table
	mismatch scrub.MismatchCache
	// placementVersion is that of the latest entry's membership.
	placementVersion uint64
	// changes are those of the current batch.
	changes     shard.ChunkChanges
	journal     atomic.Pointer[Journal]
	feedWatcher atomic.Pointer[func([]object.FeedQueueID)]
}

// NewStateMachine returns the state machine of the node's replica of a shard.
func NewStateMachine(id cluster.GroupID, repairService *repair.Service) multiraft.StateMachine {
	return &stateMachine{Machine: shard.NewMachine(id), writes: &writeTracker{}, shard: id, repair: repairService, intents: intents.NewTable()}
}

// Load wakes repair, because a snapshot brings references without their bodies.
func (m *stateMachine) Load(reader pebble.Reader) error {
	m.writes.recordWriteOfAllRows()
	m.journal.Load().markIncomplete()
	defer m.repair.Wake(m.shard)
	defer m.publishIntents()
	return m.Machine.Load(reader)
}

func (m *stateMachine) Apply(batch *pebble.Batch, entry multiraft.Entry) (any, error) {
	defer m.writes.recordWrites(batch, batch.Len())
	defer m.journal.Load().recordWrites(batch, batch.Len())
	command, err := object.DecodeEntry(entry.Data)
	if err == nil && command.Version > m.GetState().Version {
		// The entry may arrive before the map that has its version.
		err = metastore.RaiseFormat(batch, batch, command.Version)
	}
	if err != nil {
		return nil, err
	}
	m.SetTerm(entry.Term)
	result, changes, err := m.Machine.Apply(batch, entry.Index, entry.Membership, command)
	if err != nil {
		return nil, err
	}
	m.changes.Added, m.changes.Removed = append(m.changes.Added, changes.Added...), append(m.changes.Removed, changes.Removed...)
	m.placementVersion = entry.Membership.PlacementVersion
	m.intents.RecordEntry(entry.Index, command)
	return result, m.repair.RecordReferences(batch, m.shard, entry.Index, changes.Added)
}

func (m *stateMachine) publishIntents() { m.intents.Publish(m.ListOpenIntents()) }

// GetMismatchCache serves scrub.HasMismatch.
func (m *stateMachine) GetMismatchCache() *scrub.MismatchCache { return &m.mismatch }

// GetIntentTable serves intents.GetTable.
func (m *stateMachine) GetIntentTable() *intents.Table { return m.intents }

// NotifyCommitted hints that bodies are garbage. The reference scan deletes those whose hint is dropped.
func (m *stateMachine) NotifyCommitted() {
	m.writes.finishBatch()
	m.journal.Load().finishBatch()
	m.notifyFeedWatcher()
	m.publishIntents()
	if len(m.changes.Removed) > 0 {
		m.repair.ReleaseBodies(m.shard, m.placementVersion, m.changes.Removed)
	}
	m.changes = shard.ChunkChanges{}
}

// GetEpoch implements multiraft.EpochMachine.
func (m *stateMachine) GetEpoch() uint32 { return uint32(m.GetState().Epoch) }

// getShardState returns the zero state for the control group.
func getShardState(group *multiraft.Group) shard.State {
	if machine, isShard := group.GetStateMachine().(*stateMachine); isShard {
		return machine.GetState()
	}
	return shard.State{}
}
