package control

import (
	"maps"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// header holds the scalar fields of a map.
type header struct {
	Version          uint64           `cbor:"1,keyasint,omitempty"`
	ClusterID        cluster.ID       `cbor:"2,keyasint,omitempty"`
	ChunkSize        int              `cbor:"3,keyasint,omitempty"`
	Settings         cluster.Settings `cbor:"4,keyasint"`
	ClusterVersion   uint32           `cbor:"5,keyasint,omitempty"`
	ShardCount       int              `cbor:"6,keyasint,omitempty"`
	FormerVoterCount int              `cbor:"7,keyasint,omitempty"`
	Epoch            cluster.Epoch    `cbor:"8,keyasint,omitzero"`

	CallFenceUnixMilli int64 `cbor:"100,keyasint,omitempty"`

	Hash       uint64             `cbor:"150,keyasint,omitempty"`
	RecoveryID cluster.RecoveryID `cbor:"151,keyasint,omitempty"`
}

func getHeader(m *cluster.Map) header {
	return header{m.Version, m.ClusterID, m.ChunkSize, m.Settings, m.ClusterVersion, len(m.Shards), m.FormerVoterCount, m.Epoch, m.CallFenceUnixMilli, m.Hash, m.RecoveryID}
}

// delta holds the final value of each record that changed between two map versions. A nil record is a deletion.
// Because values are final, a delta applies to any version from BaseVersion up to Header.Version.
// It is immutable once shared.
type delta struct {
	// BaseVersion is zero if the delta holds a whole map.
	BaseVersion uint64                                 `cbor:"1,keyasint,omitempty"`
	Header      header                                 `cbor:"2,keyasint"`
	Nodes       map[cluster.NodeID]*cluster.Node       `cbor:"3,keyasint,omitempty"`
	Placements  map[cluster.GroupID]*cluster.Placement `cbor:"4,keyasint,omitempty"`
	Buckets     map[string]*cluster.Bucket             `cbor:"5,keyasint,omitempty"`
	AccessKeys  map[string]*cluster.AccessKey          `cbor:"6,keyasint,omitempty"`
	// BaseEpochID is that of the map with BaseVersion. Like Epochs and Changes, it is set only at cluster.Version3.
	BaseEpochID uint64                           `cbor:"7,keyasint,omitempty"`
	Epochs      map[uint64]*cluster.Epoch        `cbor:"8,keyasint,omitempty"`
	Changes     map[string]*cluster.RecordChange `cbor:"9,keyasint,omitempty"`

	// Chain ends with Header.Hash. With Ancestor, it lets the receiver check that the result descends from its map.
	Chain chain `cbor:"150,keyasint,omitempty"`
	// Ancestor, unless zero, is the sender's link at the version of a receiver that Chain does not reach.
	Ancestor    cluster.MapLink                          `cbor:"151,keyasint,omitzero"`
	Recoveries  map[cluster.RecoveryID]*cluster.Recovery `cbor:"152,keyasint,omitempty"`
	Revocations map[string]*cluster.Revocation           `cbor:"153,keyasint,omitempty"`
	Webhooks    map[string]*cluster.Webhook              `cbor:"215,keyasint,omitempty"`
	Remotes     map[string]*cluster.Remote               `cbor:"222,keyasint,omitempty"`
}

func newDelta(baseVersion uint64, target header) *delta {
	return &delta{
		BaseVersion: baseVersion,
		Header:      target,
		Nodes:       map[cluster.NodeID]*cluster.Node{},
		Placements:  map[cluster.GroupID]*cluster.Placement{},
		Buckets:     map[string]*cluster.Bucket{},
		AccessKeys:  map[string]*cluster.AccessKey{},
		Epochs:      map[uint64]*cluster.Epoch{},
		Changes:     map[string]*cluster.RecordChange{},
		Recoveries:  map[cluster.RecoveryID]*cluster.Recovery{},
		Revocations: map[string]*cluster.Revocation{},
		Webhooks:    map[string]*cluster.Webhook{},
		Remotes:     map[string]*cluster.Remote{},
	}
}

func newFullDelta(m *cluster.Map) *delta {
	placements := map[cluster.GroupID]*cluster.Placement{cluster.ControlGroup: m.Control}
	for index, placement := range m.Shards {
		placements[cluster.GroupID(index)] = placement
	}
	return &delta{
		Header:      getHeader(m),
		Nodes:       m.Nodes,
		Placements:  placements,
		Buckets:     m.Buckets,
		AccessKeys:  m.AccessKeys,
		Epochs:      m.Epochs,
		Changes:     m.Changes,
		Recoveries:  m.Recoveries,
		Revocations: m.Revocations,
		Webhooks:    m.Webhooks,
		Remotes:     m.Remotes,
	}
}

func (d *delta) isFull() bool { return d.BaseVersion == 0 }

func (d *delta) getPosition() cluster.MapPosition {
	return cluster.MapPosition{Version: d.Header.Version, Epoch: d.Header.Epoch, Hash: d.Header.Hash, RecoveryID: d.Header.RecoveryID}
}

func (d *delta) countRecords() int {
	return len(d.Nodes) + len(d.Placements) + len(d.Buckets) + len(d.AccessKeys) + len(d.Webhooks) + len(d.Remotes)
}

// mergeDeltas combines one or more consecutive deltas. The caller owns the result and sets its Chain, but shares its maps.
func mergeDeltas(deltas []*delta) *delta {
	if len(deltas) == 1 {
		return new(*deltas[0])
	}
	merged := newDelta(deltas[0].BaseVersion, deltas[len(deltas)-1].Header)
	merged.BaseEpochID = deltas[0].BaseEpochID
	for _, d := range deltas {
		maps.Copy(merged.Nodes, d.Nodes)
		maps.Copy(merged.Placements, d.Placements)
		maps.Copy(merged.Buckets, d.Buckets)
		maps.Copy(merged.AccessKeys, d.AccessKeys)
		maps.Copy(merged.Epochs, d.Epochs)
		maps.Copy(merged.Changes, d.Changes)
		maps.Copy(merged.Recoveries, d.Recoveries)
		maps.Copy(merged.Revocations, d.Revocations)
		maps.Copy(merged.Webhooks, d.Webhooks)
		maps.Copy(merged.Remotes, d.Remotes)
	}
	return merged
}

// applyTo returns the map after d. It shares every unchanged record and collection with base,
// which may be nil for a full delta.
func (d *delta) applyTo(base *cluster.Map) *cluster.Map {
	var next cluster.Map
	if !d.isFull() {
		next = *base
	}
	next.Version, next.ClusterID, next.ChunkSize = d.Header.Version, d.Header.ClusterID, d.Header.ChunkSize
	next.Settings, next.ClusterVersion, next.FormerVoterCount = d.Header.Settings, d.Header.ClusterVersion, d.Header.FormerVoterCount
	next.CallFenceUnixMilli = d.Header.CallFenceUnixMilli
	next.Nodes = applyRecords(next.Nodes, d.Nodes)
	next.Buckets = applyRecords(next.Buckets, d.Buckets)
	next.AccessKeys = applyRecords(next.AccessKeys, d.AccessKeys)
	next.Webhooks = applyRecords(next.Webhooks, d.Webhooks)
	next.Remotes = applyRecords(next.Remotes, d.Remotes)
	next.Epoch, next.Epochs, next.Changes = d.Header.Epoch, applyRecords(next.Epochs, d.Epochs), applyRecords(next.Changes, d.Changes)
	next.Hash, next.RecoveryID = d.Header.Hash, d.Header.RecoveryID
	next.Recoveries, next.Revocations = applyRecords(next.Recoveries, d.Recoveries), applyRecords(next.Revocations, d.Revocations)
	if len(d.Placements) == 0 {
		return &next
	}
	shards := make([]*cluster.Placement, d.Header.ShardCount)
	copy(shards, next.Shards)
	next.Shards = shards
	for group, placement := range d.Placements {
		if group == cluster.ControlGroup {
			next.Control = placement
		} else {
			next.Shards[group] = placement
		}
	}
	return &next
}

func applyRecords[Key comparable, Record any](records, changes map[Key]*Record) map[Key]*Record {
	if len(changes) == 0 {
		return records
	}
	next := maps.Clone(records)
	if next == nil {
		next = make(map[Key]*Record, len(changes))
	}
	for key, record := range changes {
		if record == nil {
			delete(next, key)
		} else {
			next[key] = record
		}
	}
	return next
}
