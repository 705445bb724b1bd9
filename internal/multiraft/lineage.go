package multiraft

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

var errNotRegistered = errors.New("the peer has recorded another lineage of this replica")

// lineageRow identifies the part of a replica's history that one marker file has observed. A marker proves only
// that the disk holds the end of its own lineage, so the other members record which lineage is the latest.
type lineageRow struct {
	// ID is zero between a stop that left a token and the next start.
	ID uint64 `cbor:"1,keyasint,omitempty"`
	// Records has the latest lineage ID of the replica on each other node.
	Records map[cluster.NodeID]uint64 `cbor:"2,keyasint,omitempty"`
	Token   token                     `cbor:"3,keyasint"`
	// Sources has the voter from which each inherited record came. It needs cluster.Version5.
	Sources map[cluster.NodeID]cluster.NodeID `cbor:"190,keyasint,omitempty"`
}

// getRecord returns the row's own ID for a node without a record, since that is neither zero nor a lineage of node.
func (r *lineageRow) getRecord(node cluster.NodeID) uint64 { return cmp.Or(r.Records[node], r.ID) }

// makeSuccessor returns the row with which a full check begins.
func (r *lineageRow) makeSuccessor() lineageRow {
	return lineageRow{ID: drawLineageID(), Records: r.Records, Sources: r.Sources}
}

func drawLineageID() uint64 { return rand.Uint64() | 1 }

// lineageState is an immutable version of a replica's lineageRow.
type lineageState struct {
	lineageRow
	// isUnconfirmed means that a later lineage may exist, so the replica must not overwrite the records of it.
	isUnconfirmed bool
	// saved is closed when this version is durable.
	saved chan struct{}
}

func (g *Group) mayHaveLaterLineage() bool {
	return g.getState() == StateUnconfirmed || g.isTentative.Load()
}

// setLineage publishes row and queues its write.
func (g *Group) setLineage(row lineageRow) {
	state := &lineageState{lineageRow: row, isUnconfirmed: g.mayHaveLaterLineage(), saved: make(chan struct{})}
	g.lineage.Store(state)
	g.host.writer.submit(logWrite{group: g, lineage: state})
}

// ListRecordedNodes returns the nodes of whose replicas this one has recorded a lineage. It can confirm the start of no other.
func (g *Group) ListRecordedNodes() []cluster.NodeID {
	return slices.Sorted(maps.Keys(g.lineage.Load().Records))
}

// recordLineage is a compare-and-swap of the record of node, so a delayed message cannot restore an earlier lineage.
func (g *Group) recordLineage(node cluster.NodeID, expected, lineage uint64) {
	row := g.lineage.Load().lineageRow
	if record := row.getRecord(node); record == expected && record != lineage {
		if row.Records[node] != 0 {
			g.distrustTermViews(node)
		}
		row.Records = cloneWithEntry(row.Records, node, lineage)
		g.setLineage(row)
	}
}

// probeWithLineage probes node, after which each of the two replicas has recorded the lineage of the other.
// The lineage of an unconfirmed replica replaces no record other than its token.
func (g *Group) probeWithLineage(ctx context.Context, node cluster.NodeID, fenceTerm uint64) (*probeAnswer, error) {
	if g.isTentative.Load() {
		return g.host.probe(ctx, node, probeRequest{Group: g.id})
	}
	var observedRecord uint64
	// The first probe reads the record, and the second replaces it.
	for range 2 {
		state := g.lineage.Load()
		request := probeRequest{Group: g.id, FenceTerm: fenceTerm, Lineage: state.ID, ExpectedRecord: observedRecord}
		if _, isHolder := state.Token.Holders[node]; isHolder || state.Token.HasMarker {
			request.ExpectedRecord = state.Token.Lineage
		}
		if startupState := g.status.Load().State; startupState == StateQuarantined {
			request.QuarantinedReplica = g.replica
		} else if startupState.IsDiverged() {
			request.DivergedReplica = g.replica
		}
		answer, err := g.host.probe(ctx, node, request)
		if err != nil {
			return nil, err
		}
		if record := state.getRecord(node); answer.Lineage != 0 && answer.Lineage != record {
			g.post(func() { g.recordLineage(node, record, answer.Lineage) })
		}
		if state.isUnconfirmed || answer.Record == 0 || answer.Record == state.ID {
			return answer, nil
		}
		observedRecord = answer.Record
	}
	return nil, errNotRegistered
}

// registerWithMembers exchanges lineages with every other member in the background, so that any of them can confirm
// this replica after a crash. It also drops the records of former members.
func (g *Group) registerWithMembers() {
	if g.mayHaveLaterLineage() {
		return
	}
	membership, state := g.storage.membership, g.lineage.Load()
	row := lineageRow{ID: state.ID, Records: maps.Clone(state.Records), Sources: maps.Clone(state.Sources)}
	maps.DeleteFunc(row.Records, func(node cluster.NodeID, _ uint64) bool { return membership.FindMember(node) == 0 })
	maps.DeleteFunc(row.Sources, func(node, _ cluster.NodeID) bool { return row.Records[node] == 0 })
	if len(row.Records) < len(state.Records) {
		g.setLineage(row)
	}
	g.cancelRegistration()
	ctx, cancel := context.WithCancel(g.ctx)
	g.cancelRegistration = cancel
	maps.DeleteFunc(g.registrations, func(member cluster.ReplicaID, lineage uint64) bool {
		return lineage != state.ID || g.check != nil || !g.isMember(member) || row.Records[member.Node()] == 0
	})
	for _, member := range membership.ListMembers() {
		// A member that loses its record, by a restart or by an earlier membership, registers with this replica in turn.
		if node := member.Node(); node != g.host.node && g.registrations[member] == 0 {
			g.tasks.Go(func() { g.registerWithMember(ctx, membership, member) })
		}
	}
}

func (g *Group) registerWithMember(ctx context.Context, membership cluster.Membership, member cluster.ReplicaID) {
	for interval := minProbeRetryInterval; ; interval = min(2*interval, maxProbeRetryInterval) {
		answer, err := g.probeWithLineage(ctx, member.Node(), 0)
		if err == nil && answer.Record != 0 && answer.RemovedGeneration == member.Generation()-1 {
			g.post(func() { g.registrations[member] = answer.Record })
		}
		if err == nil {
			return
		}
		if g.inheritRecord(ctx, membership, member); !async.Sleep(ctx, interval) {
			return
		}
	}
}

// inheritRecord takes the record of an absent voter that this one has never reached from another voter. That one must have
// applied membership, so that a full check which it answers later also asks this voter.
func (g *Group) inheritRecord(ctx context.Context, membership cluster.Membership, absent cluster.ReplicaID) {
	node, state := absent.Node(), g.lineage.Load()
	if state.Records[node] != 0 || membership.IsJoint() || !membership.IsVoter(absent) || !membership.IsVoter(g.replica) ||
		!g.host.hasClusterVersion(cluster.Version5) {
		return
	}
	for _, source := range membership.Voters {
		if source == g.replica || source == absent {
			continue
		}
		answer, err := g.host.probe(ctx, source.Node(), probeRequest{Group: g.id, AbsentNode: node})
		if err != nil || answer.AbsentRecord == 0 || answer.Membership.Generation < membership.Generation {
			continue
		}
		g.post(func() {
			if row := g.lineage.Load().lineageRow; row.Records[node] == 0 && ctx.Err() == nil {
				row.Records, row.Sources = cloneWithEntry(row.Records, node, answer.AbsentRecord), cloneWithEntry(row.Sources, node, source.Node())
				g.setLineage(row)
			}
		})
		return
	}
}

// getOwnRecord returns the record of node, or zero if it is inherited or this replica is in its start-up check.
func (g *Group) getOwnRecord(node cluster.NodeID) uint64 {
	if state := g.lineage.Load(); g.check == nil && state.Sources[node] == 0 {
		return state.Records[node]
	}
	return 0
}

func cloneWithEntry[Value any](entries map[cluster.NodeID]Value, node cluster.NodeID, value Value) map[cluster.NodeID]Value {
	clone := map[cluster.NodeID]Value{}
	maps.Copy(clone, entries)
	clone[node] = value
	return clone
}
