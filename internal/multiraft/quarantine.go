package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A quarantined replica is saved to a file and emptied. Its start-up check never ends: it only answers probes as
// rolled back, and its own probes ask the leader to replace it with a replica of a new ID.

// recordQuarantine updates Status.QuarantinedMembers with the QuarantinedReplica of a probe from node.
func (g *Group) recordQuarantine(node cluster.NodeID, replica cluster.ReplicaID) {
	previous := g.status.Load().QuarantinedMembers
	members := slices.DeleteFunc(g.storage.membership.ListMembers(), func(member cluster.ReplicaID) bool {
		return member != replica && (member.Node() == node || !slices.Contains(previous, member))
	})
	if !slices.Equal(members, previous) {
		g.updateStatus(func(status *Status) { status.QuarantinedMembers = members })
	}
}

// makeLostReplicasKey names a row whose presence means that the node may have had a replica of which no row is left.
func makeLostReplicasKey() []byte { return metastore.SpaceNode.MakeNamedKey("lost-replicas") }

// QuarantineReplica durably quarantines the node's replica of id, unless it has no state. A new Group replaces the
// running one, whose goroutine must not be the caller.
func (h *Host) QuarantineReplica(id cluster.GroupID, cause error) error {
	return h.runLifecycleStep(func() error {
		group := h.GetGroup(id)
		if group == nil || group.GetStatus().Membership.Generation == 0 {
			return nil
		}
		group.logger.Warn("quarantining a replica", "cause", cause)
		// The stopped group stays registered, so a probe fails instead of reporting that the node has no replica.
		group.stop()
		group.withdrawTerm()
		group.incomingSnapshot <- nil
		err := quarantineRows(h.config.Metadata, QuarantinedReplica{Node: h.node, Group: id, Cause: cause.Error()})
		h.requireNoError(h.startReplica(id))
		return err
	})
}

// QuarantineDamagedReplicas quarantines the replicas in store that have lost rows in a salvage, and returns their
// groups. No Host is open on store.
func QuarantineDamagedReplicas(store *metastore.Store, node cluster.NodeID, result *metastore.SalvageResult) (groups []cluster.GroupID, err error) {
	if result.Unreadable.OverlapsSpace(metastore.SpaceGroup) || len(result.Unreadable.Intersect(makeLostReplicasKey())) > 0 {
		if err := store.Set(makeLostReplicasKey(), nil, pebble.NoSync); err != nil {
			return nil, err
		}
	}
	for _, group := range result.Groups {
		unreadable := result.Unreadable.Intersect(metastore.ListReplicaPrefixes(group)...)
		hasReplica, err := metastore.GetRow(store, makeRowKey(group, rowReplica), nil)
		switch {
		case err != nil || len(unreadable) == 0:
		case hasReplica || unreadable.OverlapsSpace(metastore.SpaceGroup):
			groups = append(groups, group)
			err = quarantineRows(store, QuarantinedReplica{Node: node, Group: group, Cause: "unreadable metadata", Unreadable: unreadable})
		default:
			// After the salvage, nothing would show that these rows are incomplete.
			err = deleteOrphanedRows(store, group)
		}
		if err != nil {
			return nil, err
		}
	}
	return groups, nil
}

// SaveFormerReplicas writes a quarantine file for each replica in store, a salvaged copy of an earlier incarnation's metadata.
func SaveFormerReplicas(store *metastore.Store, clusterID cluster.ID, cause string, result *metastore.SalvageResult) (err error) {
	for _, group := range result.Groups {
		err = errors.Join(err, saveReplica(store, QuarantinedReplica{
			Group: group, FormerCluster: &clusterID, Cause: cause,
			Unreadable: result.Unreadable.Intersect(metastore.ListReplicaPrefixes(group)...),
		}))
	}
	return err
}

// quarantineRows saves and empties a replica that is not running. It keeps the replica's ID, term and vote.
func quarantineRows(store *metastore.Store, record QuarantinedReplica) error {
	var replica cluster.ReplicaID
	var state hardState
	group := record.Group
	if _, err := readRows(store, group, namedRow{rowReplica, &replica}, namedRow{rowHardState, &state}); err != nil {
		return err
	}
	if err := saveReplica(store, record); err != nil {
		return fmt.Errorf("quarantine the replica of group %s: %w", group, err)
	}
	batch := store.NewBatch()
	defer batch.Close()
	err := deleteReplicaRows(batch, group)
	if replica != 0 {
		err = errors.Join(err, setRow(batch, group, rowReplica, replica), setRow(batch, group, rowCheck, StateQuarantined.encode()),
			setRow(batch, group, rowHardState, hardState{Term: state.Term, Vote: state.Vote}))
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

func deleteReplicaRows(writer pebble.Writer, group cluster.GroupID) (err error) {
	for _, prefix := range metastore.ListReplicaPrefixes(group) {
		err = errors.Join(err, metastore.DeletePrefix(writer, prefix))
	}
	return err
}

// readRows decodes those of rows that exist, and reports whether all do.
func readRows(reader pebble.Reader, group cluster.GroupID, rows ...namedRow) (areFound bool, err error) {
	areFound = true
	for _, row := range rows {
		isFound, readErr := metastore.GetRow(reader, makeRowKey(group, row.name), row.value)
		areFound, err = areFound && isFound, errors.Join(err, readErr)
	}
	return areFound, err
}
