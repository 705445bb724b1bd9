package shard

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// EpochDuration is the period of the wall clock in which the Planner opens one epoch. Safety does not depend on it.
	EpochDuration = time.Minute
	// minEpochDuration is the length of an epoch that began late, or in a shard that is behind the others.
	minEpochDuration = EpochDuration * 9 / 10
	// OpenEpochCount is the number of epochs, the current one included, whose chunks and requests are accepted.
	OpenEpochCount = 5

	// maxClockSkew is the difference between clocks that request signatures tolerate.
	maxClockSkew = 15 * time.Minute
)

// State summarises a shard. The zero value is the state of a new shard.
type State struct {
	Epoch chunk.Epoch `cbor:"1,keyasint,omitempty"`
	// OldestOpenEpoch bounds future references: no chunk of an earlier epoch is ever added to the chunk table.
	OldestOpenEpoch chunk.Epoch `cbor:"2,keyasint,omitempty"`
	// ObjectCount and ObjectBytes cover current and noncurrent versions, but not delete markers.
	ObjectCount int64 `cbor:"3,keyasint,omitempty"`
	ObjectBytes int64 `cbor:"4,keyasint,omitempty"`
	// ChunkCount and ChunkBytes cover the chunk table, which includes pending uploads and uncollected garbage.
	ChunkCount int64 `cbor:"5,keyasint,omitempty"`
	ChunkBytes int64 `cbor:"6,keyasint,omitempty"`
	// Version is the cluster version whose behavior Apply has. Zero means cluster.Version1.
	Version uint32 `cbor:"11,keyasint,omitempty"`
	// CountedObjectCount is the part of ObjectCount that the usage rows include.
	CountedObjectCount int64 `cbor:"22,keyasint,omitempty"`
	// MinKeyMapVersion is the highest object.Command.FenceKeys.
	MinKeyMapVersion uint64 `cbor:"120,keyasint,omitempty"`
	// FeedQueueCount is the number of event queues. FeedBytes is the size of their events, and MaxFeedBytes its limit, or zero.
	FeedQueueCount int   `cbor:"215,keyasint,omitempty"`
	FeedBytes      int64 `cbor:"216,keyasint,omitempty"`
	MaxFeedBytes   int64 `cbor:"217,keyasint,omitempty"`
	// FeedTerm is the term of the latest entry that found a queue.
	FeedTerm uint64      `cbor:"218,keyasint,omitempty"`
	Coding   CodingState `cbor:"200,keyasint,omitzero"`
	Split    SplitState  `cbor:"245,keyasint,omitzero"`
}

// IsEpochOpen reports whether the shard accepts chunks and requests of epoch.
func (s State) IsEpochOpen(epoch chunk.Epoch) bool {
	return s.OldestOpenEpoch <= epoch && epoch <= s.Epoch
}

// IsKeyStale reports whether a revocation may have followed keyMapVersion, an object.Command.KeyMapVersion.
func (s State) IsKeyStale(keyMapVersion uint64) bool {
	return keyMapVersion != 0 && keyMapVersion < s.MinKeyMapVersion
}

func (t *transaction) fenceKeys() {
	t.state.MinKeyMapVersion = max(t.state.MinKeyMapVersion, *t.command.FenceKeys)
}

type stateRow struct {
	State
	EpochStartUnixMilli int64 `cbor:"7,keyasint,omitempty"`
	// DeletedUnixMilli is the latest modification time of a deleted version. No new version is older,
	// so the modification time of a key does not go backwards when it is deleted and written again.
	DeletedUnixMilli int64 `cbor:"8,keyasint,omitempty"`
	// SkippedEpochs counts the epochs that write-offs have opened early, from cluster.Version3 on. The key of a garbage row
	// has its due epoch minus this count, so those epochs do not shorten the time for which a removed version is readable.
	SkippedEpochs chunk.Epoch `cbor:"70,keyasint,omitempty"`
	// No garbage row precedes (GarbageEpoch, GarbageSequence). Seeking there skips the tombstones of collected rows.
	GarbageEpoch    uint64 `cbor:"9,keyasint,omitempty"`
	GarbageSequence uint64 `cbor:"10,keyasint,omitempty"`
	// Calls describes tableCall.
	Calls object.CallWindow `cbor:"20,keyasint,omitzero"`
	// Until IsUsageExact, the usage rows include exactly the versions whose position is at most UsageCursor.
	UsageCursor string `cbor:"23,keyasint,omitempty"`
	// PurgeCursor is the key, without the group's prefix, at which the next object.SplitPurge continues.
	PurgeCursor string `cbor:"246,keyasint,omitempty"`
}

// ReadState returns the state of shard as of reader.
func ReadState(reader pebble.Reader, shard cluster.GroupID) (State, error) {
	v := view{reader: reader, shard: shard}
	row := v.getState()
	return row.State, v.err
}

func (v *view) getState() (row stateRow) {
	v.get(tableState.makeKey(v.shard), &row)
	return row
}

func (t *transaction) advanceEpoch(operation *object.AdvanceEpoch) {
	if operation.From != t.state.Epoch {
		return
	}
	t.state.Epoch++
	t.rotateCalls()
	// A deletion can end the count, which leaves the name of a key in the cursor.
	if t.state.Version >= cluster.Version5 && t.state.IsUsageExact() {
		t.state.UsageCursor = ""
	}
	t.filters[t.state.Epoch] = &keyFilter{}
	t.state.EpochStartUnixMilli = t.command.UnixMilli
	// One version written under a wrong clock must not postdate all later versions of the shard.
	t.state.DeletedUnixMilli = min(t.state.DeletedUnixMilli, t.command.UnixMilli+maxClockSkew.Milliseconds())
	if t.state.Epoch-t.state.OldestOpenEpoch >= OpenEpochCount {
		t.deletePrefix(tableRequest.makeKey(t.shard, uint64(t.state.OldestOpenEpoch)))
		delete(t.filters, t.state.OldestOpenEpoch)
		t.state.OldestOpenEpoch++
	}
}
