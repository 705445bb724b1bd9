package multiraft

import (
	"context"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const probeTimeout = 3 * time.Second

var probeMethod = peer.Method[probeRequest, probeAnswer]{Name: "raft.probe", Class: transport.ClassMetadata}

type probeRequest struct {
	Group cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// FenceTerm, unless zero, is a term that the replica must reach before it answers.
	FenceTerm uint64 `cbor:"2,keyasint,omitempty"`
	// Lineage, unless zero, is the sender's. It replaces the receiver's record of the sender if that is ExpectedRecord.
	Lineage        uint64 `cbor:"3,keyasint,omitempty"`
	ExpectedRecord uint64 `cbor:"4,keyasint,omitempty"`
	// QuarantinedReplica is the sender if it awaits its replacement, and otherwise zero.
	QuarantinedReplica cluster.ReplicaID `cbor:"5,keyasint,omitempty"`
	// DivergedReplica is the sender if it has stopped because the group has two histories, and otherwise zero.
	DivergedReplica cluster.ReplicaID `cbor:"6,keyasint,omitempty"`
	// History, unless nil, is the sender's. It stops a replica whose own contradicts it.
	History *appliedHistory `cbor:"7,keyasint,omitempty"`
	// AbsentNode, unless zero, is a voter whose record the sender would inherit.
	AbsentNode cluster.NodeID `cbor:"190,keyasint,omitempty" since:"5"`
	// Series is the sender's syncPosition.Series.
	Series uint64 `cbor:"191,keyasint,omitempty" since:"5"`
}

// probeAnswer is a node's state in one group. Without a replica, its term, log and membership are zero.
type probeAnswer struct {
	Term       uint64             `cbor:"1,keyasint,omitempty"`
	Last       EntryID            `cbor:"2,keyasint"`
	Membership cluster.Membership `cbor:"3,keyasint"`
	// IsRolledBack means that the replica has forgotten writes and has not caught up, or is in StateCopied.
	IsRolledBack bool `cbor:"4,keyasint,omitempty"`
	// IsFenced means that the replica accepts no further entry from a leader of a term below the request's FenceTerm.
	IsFenced bool `cbor:"5,keyasint,omitempty"`
	// Record is the replica's durable record of the sender's lineage. It is zero if the node keeps no records.
	Record uint64 `cbor:"6,keyasint,omitempty"`
	// Lineage is the replica's own, or zero while that is unconfirmed.
	Lineage uint64 `cbor:"7,keyasint,omitempty"`
	// IsStopping means that the node has begun a clean stop.
	IsStopping bool `cbor:"8,keyasint,omitempty"`
	// RemovedGeneration means that the group has removed every replica on the node up to that generation.
	RemovedGeneration uint32 `cbor:"9,keyasint,omitempty"`
	// Placement is the group's in the node's cluster map, or nil.
	Placement *cluster.Placement `cbor:"10,keyasint,omitempty"`
	// Applied is the latest entry that the replica has applied.
	Applied EntryID `cbor:"11,keyasint"`
	// History is the replica's if the request has one.
	History *appliedHistory `cbor:"12,keyasint,omitempty"`
	// IsCopy means that the replica was copied, and that its log has not changed since.
	IsCopy bool `cbor:"160,keyasint,omitempty" since:"4"`
	// Predecessor, unless zero, is the lineage that the replica ended at a shutdown, whose witnesses have admitted this start.
	Predecessor uint64 `cbor:"190,keyasint,omitempty" since:"5"`
	// AbsentRecord is the replica's own record of the request's AbsentNode, or zero.
	AbsentRecord uint64 `cbor:"191,keyasint,omitempty" since:"5"`
	// RecordSource, unless zero, is the voter from which the replica has inherited its record of the sender.
	RecordSource cluster.NodeID `cbor:"192,keyasint,omitempty" since:"5"`
	// Series is the node's syncPosition.Series.
	Series uint64 `cbor:"193,keyasint,omitempty" since:"5"`
}

func (h *Host) probe(ctx context.Context, node cluster.NodeID, request probeRequest) (*probeAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+h.queueDelays.getAllowance(node))
	defer cancel()
	request.Series = h.writer.marker.position.Series
	answer, err := probeMethod.Call(ctx, h.config.Endpoint, node, &request)
	if err != nil {
		return nil, err
	}
	h.skips.answeredNodes.LoadOrStore(node, nil)
	return answer, h.bindLoadedTicket(node, answer.Series)
}

func (h *Host) probeAddress(ctx context.Context, address string, group cluster.GroupID) (*probeAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return probeMethod.CallAddress(ctx, h.config.Endpoint, address, &probeRequest{Group: group})
}

func (h *Host) getPlacement(group cluster.GroupID) *cluster.Placement {
	if clusterMap := h.config.Maps.GetMap(); clusterMap != nil {
		return clusterMap.GetPlacement(group)
	}
	return nil
}

// hasLeftGroup reports whether group has removed this node's replica and is no longer placed here. It is false after a read error.
func (h *Host) hasLeftGroup(group cluster.GroupID) bool {
	placement := h.getPlacement(group)
	if h.GetGroup(group) != nil || placement == nil || slices.Contains(placement.ListHosts(), h.node) {
		return false
	}
	isRemoved, err := metastore.GetRow(h.config.Metadata, makeRowKey(group, rowTombstone), nil)
	return isRemoved && err == nil
}

func (h *Host) handleProbe(ctx context.Context, from cluster.NodeID, request *probeRequest) (*probeAnswer, error) {
	if err := h.bindLoadedTicket(from, request.Series); err != nil {
		return nil, err
	}
	series := h.writer.marker.position.Series
	// The sender may be an outdated copy of a node that this one no longer hears from, and must not become its record.
	if request.Lineage != 0 && !h.hasLeftGroup(request.Group) {
		if err := h.saveHolder(ctx, from); err != nil {
			return nil, err
		}
	}
	group := h.GetGroup(request.Group)
	if group == nil {
		// A replica that is created later runs the check itself.
		answer := &probeAnswer{IsFenced: request.FenceTerm != 0, IsRolledBack: h.hasLostReplicas, Placement: h.getPlacement(request.Group), Series: series}
		_, err := metastore.GetRow(h.config.Metadata, makeRowKey(request.Group, rowTombstone), &answer.RemovedGeneration)
		return answer, err
	}
	var lineage *lineageState
	answer, err := callInGroup(ctx, group, func() *probeAnswer {
		if group.isMember(request.DivergedReplica) {
			group.stopForDivergence(request.DivergedReplica)
		}
		var history *appliedHistory
		if request.History != nil {
			history = group.answerHistory(from, *request.History)
		}
		if request.Lineage != 0 {
			group.recordLineage(from, request.ExpectedRecord, request.Lineage)
			group.recordQuarantine(from, request.QuarantinedReplica)
			lineage = group.lineage.Load()
			// A restarted member would otherwise hear nothing from its leader until the next tick.
			group.sendHeartbeats([]cluster.NodeID{from})
		}
		isFenced := request.FenceTerm != 0 && group.advanceTerm(request.FenceTerm)
		return &probeAnswer{
			Term: group.storage.state.Term, Last: group.storage.state.Last, Membership: group.storage.membership,
			IsRolledBack: group.getState() >= StateCopied, IsFenced: isFenced, IsStopping: h.isStopping.Load(),
			RemovedGeneration: group.replica.Generation() - 1, Placement: h.getPlacement(request.Group), Applied: group.storage.applied,
			History: history, IsCopy: group.hasCopiedLog(), AbsentRecord: group.getOwnRecord(request.AbsentNode), RecordSource: group.lineage.Load().Sources[from],
			Series: series,
		}
	})
	if err != nil || lineage == nil {
		return answer, err
	}
	if answer.Record = lineage.getRecord(from); !lineage.isUnconfirmed {
		answer.Lineage = lineage.ID
	}
	answer.Predecessor = h.redeemer.getPredecessor(request.Group, lineage.ID)
	_, err = awaitResult(ctx, group, lineage.saved)
	return answer, err
}
