package multiraft

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// While cluster.Settings.SkipAbsentAfter is set, each node syncs a counter once a second and then sends it to its ring
// successors, which save it with their own. A disk that is behind a saved counter has been rolled back.

const (
	beaconMethod   = "raft.beacon"
	beaconInterval = time.Second
	// maxBeaconLag is the number of beacons that a receiver can lack if both nodes lose power together.
	maxBeaconLag           = 2
	maxBeaconReceiverCount = 8
)

// lastBeaconMethod returns the last Sequence that the node has received from a process of the sender other than
// the given one, or zero.
var lastBeaconMethod = peer.Method[uint64, uint64]{Name: "raft.last-beacon", Class: transport.ClassMetadata}

type beacon struct {
	ProcessID uint64 `cbor:"1,keyasint,omitempty"`
	Sequence  uint64 `cbor:"2,keyasint,omitempty"`
	// EarlierSequence is the last one of the sender's previous process. Only the receiver sets it.
	EarlierSequence uint64 `cbor:"3,keyasint,omitempty"`
}

type beaconRow struct {
	Sequence uint64                    `cbor:"1,keyasint,omitempty"`
	Received map[cluster.NodeID]beacon `cbor:"2,keyasint,omitempty"`
}

type beaconState struct {
	processID uint64
	// startSequence is the Sequence that the disk had at the start of this process.
	startSequence uint64
	mutex         sync.Mutex
	row           beaconRow
}

func makeBeaconKey() []byte { return metastore.SpaceNode.MakeNamedKey("beacons") }

func (h *Host) loadBeacons() error {
	h.beacons.processID, h.beacons.row.Received = drawLineageID(), map[cluster.NodeID]beacon{}
	_, err := metastore.GetRow(h.config.Metadata, makeBeaconKey(), &h.beacons.row)
	h.beacons.startSequence = h.beacons.row.Sequence
	return err
}

func (h *Host) getSkipTimeout() time.Duration {
	if clusterMap := h.config.Maps.GetMap(); clusterMap != nil {
		return clusterMap.Settings.SkipAbsentAfter
	}
	return 0
}

func (h *Host) listBeaconReceivers() []cluster.NodeID {
	records := h.config.Maps.GetMap().Nodes
	ring := slices.DeleteFunc(slices.Sorted(maps.Keys(records)), func(id cluster.NodeID) bool {
		return id == h.node || records[id].IsGatewayOnly || records[id].State == cluster.NodeGone
	})
	start, _ := slices.BinarySearch(ring, h.node)
	return slices.Concat(ring[start:], ring[:start])[:min(len(ring), maxBeaconReceiverCount)]
}

// sendBeacon deletes the row while the setting is off, because the disk then changes without a beacon.
func (h *Host) sendBeacon() error {
	state, clusterMap := &h.beacons, h.config.Maps.GetMap()
	state.mutex.Lock()
	if clusterMap == nil || clusterMap.Settings.SkipAbsentAfter == 0 {
		isObsolete := clusterMap != nil && state.row.Sequence != 0
		if isObsolete {
			state.row = beaconRow{Received: map[cluster.NodeID]beacon{}}
		}
		state.mutex.Unlock()
		if isObsolete {
			return h.config.Metadata.Delete(makeBeaconKey(), pebble.Sync)
		}
		return nil
	}
	maps.DeleteFunc(state.row.Received, func(node cluster.NodeID, _ beacon) bool { return clusterMap.IsGone(node) })
	state.row.Sequence++
	row, payload := codec.Marshal(&state.row), codec.Marshal(&beacon{ProcessID: h.beacons.processID, Sequence: state.row.Sequence})
	state.mutex.Unlock()
	if err := h.config.Metadata.Set(makeBeaconKey(), row, pebble.Sync); err != nil {
		return err
	}
	for _, node := range h.listBeaconReceivers() {
		h.config.Endpoint.Send(node, beaconMethod, payload)
	}
	return nil
}

func (h *Host) receiveBeacon(from cluster.NodeID, payload []byte) {
	var received beacon
	if err := codec.Unmarshal(payload, &received); err != nil {
		h.config.Logger.Warn("dropped a beacon", "from", from, "error", err)
		return
	}
	h.beacons.mutex.Lock()
	defer h.beacons.mutex.Unlock()
	received.EarlierSequence = h.beacons.row.Received[from].getSequenceBefore(received.ProcessID)
	h.beacons.row.Received[from] = received
}

func (b beacon) getSequenceBefore(processID uint64) uint64 {
	if b.ProcessID == processID {
		return b.EarlierSequence
	}
	return b.Sequence
}

func (h *Host) handleLastBeacon(_ context.Context, from cluster.NodeID, processID *uint64) (*uint64, error) {
	h.beacons.mutex.Lock()
	defer h.beacons.mutex.Unlock()
	return new(h.beacons.row.Received[from].getSequenceBefore(*processID)), nil
}

// fetchLastBeacon returns the highest Sequence of an earlier process of this node that a receiver reports.
func (h *Host) fetchLastBeacon() uint64 {
	ctx, cancel := context.WithTimeout(h.ctx, probeTimeout)
	defer cancel()
	return slices.Max(append(async.Map(h.listBeaconReceivers(), func(node cluster.NodeID) uint64 {
		if sequence, err := lastBeaconMethod.Call(ctx, h.config.Endpoint, node, &h.beacons.processID); err == nil {
			return *sequence
		}
		return 0
	}), 0))
}
