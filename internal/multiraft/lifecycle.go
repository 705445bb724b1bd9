package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const removalCheckInterval = 5 * time.Second

// Bootstrap creates this node's replica of a new group. It does nothing if the node has or had a replica of it.
// writeInitialState, if not nil, must write the same rows on every voter.
func (h *Host) Bootstrap(group cluster.GroupID, membership cluster.Membership, writeInitialState func(*pebble.Batch) error) error {
	replica := membership.FindMember(h.node)
	if replica == 0 {
		return fmt.Errorf("bootstrap group %s: node %s is not among %v", group, h.node, membership.Voters)
	}
	return h.createReplica(group, replica, func(batch *pebble.Batch) error {
		term := getGenerationTerm(membership) + 1
		err := setInitialRows(batch, group, EntryID{Term: term, Index: 1}, hardState{Term: term}, membership)
		if err != nil || writeInitialState == nil {
			return err
		}
		return writeInitialState(batch)
	})
}

// RunWithoutReplica calls action unless the node has a replica of group, and creates none until action returns.
func (h *Host) RunWithoutReplica(group cluster.GroupID, action func() error) error {
	return h.runLifecycleStep(func() error {
		if h.GetGroup(group) != nil {
			return nil
		}
		return action()
	})
}

func (h *Host) runLifecycleStep(step func() error) error {
	select {
	case <-h.ctx.Done():
		return ErrStopped
	case h.lifecycle <- struct{}{}:
	}
	defer func() { <-h.lifecycle }()
	return step()
}

// runCreations creates an empty replica for each leader that addresses a new replica ID on this node.
func (h *Host) runCreations() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case received := <-h.creations:
			replica := cluster.ReplicaID(received.message.GetTo())
			if existing := h.GetGroup(received.group); existing != nil && existing.replica < replica && existing.requiresHistoryComparison() {
				existing.startHistoryComparison(cluster.ReplicaID(received.message.GetFrom()).Node(), func(result historyVerdict) {
					if result == historyRemoved {
						async.TrySend(h.creations, received)
					}
				})
				continue
			}
			if err := h.createReplica(received.group, replica, nil); !errors.Is(err, ErrStopped) {
				h.requireNoError(err)
			}
			if group := h.GetGroup(received.group); group != nil && group.replica == replica {
				group.deliver(received.message)
			}
		}
	}
}

// createReplica does nothing if the node has or had that replica or a later one. Every new replica runs the
// start-up check, because a disk that was restored to before the replica's creation looks the same.
func (h *Host) createReplica(id cluster.GroupID, replica cluster.ReplicaID, writeState func(*pebble.Batch) error) error {
	return h.runLifecycleStep(func() error {
		if existing := h.GetGroup(id); existing != nil {
			if existing.replica >= replica {
				return nil
			}
			// A leader adds a node only after the node's previous replica has been removed.
			if err := h.destroyReplica(existing); err != nil {
				return err
			}
		}
		var destroyedGeneration uint32
		_, err := metastore.GetRow(h.config.Metadata, makeRowKey(id, rowTombstone), &destroyedGeneration)
		if err != nil || replica.Generation() <= destroyedGeneration {
			return err
		}
		if err := deleteOrphanedRows(h.config.Metadata, id); err != nil {
			return fmt.Errorf("delete the orphaned rows of group %s: %w", id, err)
		}
		// Only a replica that an operator's recovery creates is known not to be one whose rows were lost.
		isRolledBack := h.hasLostReplicas && (writeState == nil || replica.Generation() == 1)
		state := StateChecking
		// The first ID that a leader addresses is taken for the lost one, and the next for its replacement.
		if isRolledBack && destroyedGeneration == 0 {
			state = StateQuarantined
		} else if isRolledBack {
			state = StateRolledBack
		}
		batch := h.config.Metadata.NewBatch()
		defer batch.Close()
		err = errors.Join(setRow(batch, id, rowReplica, replica), setRow(batch, id, rowCheck, state.encode()))
		if err == nil && writeState != nil && !isRolledBack {
			err = writeState(batch)
		}
		if err == nil {
			// The replica's first message depends on a later, synced write.
			err = batch.Commit(pebble.NoSync)
		}
		if err != nil {
			return fmt.Errorf("create replica %s of group %s: %w", replica, id, err)
		}
		return h.startReplica(id)
	})
}

// startReplica runs the stored replica of id in place of a stopped one, if any. The caller holds h.lifecycle.
func (h *Host) startReplica(id cluster.GroupID) error {
	group, err := loadGroup(h, id)
	if err != nil {
		return err
	}
	h.setGroup(id, group)
	group.start()
	return nil
}

// destroyReplica deletes the log and the state of a removed replica. The caller holds h.lifecycle.
func (h *Host) destroyReplica(group *Group) error {
	group.stop()
	h.setGroup(group.id, nil)
	batch := h.config.Metadata.NewBatch()
	defer batch.Close()
	if err := errors.Join(deleteReplicaRows(batch, group.id), setRow(batch, group.id, rowTombstone, group.replica.Generation())); err != nil {
		return err
	}
	group.logger.Info("destroying a removed replica")
	return batch.Commit(pebble.Sync)
}

// runRemovalChecks destroys the replicas that a committed membership no longer contains.
// A removed replica is usually not sent the entry that removes it, so it has to ask.
func (h *Host) runRemovalChecks() {
	ticker := time.NewTicker(removalCheckInterval)
	defer ticker.Stop()
	for _, mapChanged := h.config.Maps.WatchMap(); ; {
		isPeriodic := false
		select {
		case <-h.ctx.Done():
			return
		case <-mapChanged:
			_, mapChanged = h.config.Maps.WatchMap()
		case <-ticker.C:
			isPeriodic = true
		}
		for _, group := range h.ListGroups() {
			if (isPeriodic || h.isSettledElsewhere(group.id)) && h.isRemoved(group) {
				h.destroyRemovedReplica(group)
			}
		}
	}
}

// destroyRemovedReplica does nothing if another replica has replaced group.
func (h *Host) destroyRemovedReplica(group *Group) {
	err := h.runLifecycleStep(func() error {
		if h.GetGroup(group.id) != group {
			return nil
		}
		return h.destroyReplica(group)
	})
	if !errors.Is(err, ErrStopped) {
		h.requireNoError(err)
	}
}

// isSettledElsewhere is only a reason to ask, because the node's map may be old.
func (h *Host) isSettledElsewhere(group cluster.GroupID) bool {
	placement := h.getPlacement(group)
	return placement != nil && placement.IsSettled() && !slices.Contains(placement.Nodes, h.node) || placement.GetSplitPhase() == cluster.SplitAbandoned
}

func (g *Group) isExcludedBy(membership cluster.Membership) bool {
	return membership.Generation >= g.replica.Generation() && membership.FindMember(g.host.node) != g.replica
}

func (h *Host) isRemoved(group *Group) bool {
	status := group.GetStatus()
	// An abandoned child has served nothing.
	if group.isExcludedBy(status.Membership) || h.getPlacement(group.id).GetSplitPhase() == cluster.SplitAbandoned {
		return true
	}
	return (status.Leader == 0 || h.isSettledElsewhere(group.id)) && slices.ContainsFunc(h.ListPeers(group.id, status.Membership), func(node cluster.NodeID) bool {
		if group.requiresHistoryComparison() {
			return group.compareHistory(node) == historyRemoved
		}
		answer, err := h.probe(h.ctx, node, probeRequest{Group: group.id})
		return err == nil && group.isExcludedBy(answer.Membership)
	})
}

// ListPeers returns the other nodes that membership or the cluster map associates with group.
func (h *Host) ListPeers(group cluster.GroupID, membership cluster.Membership) []cluster.NodeID {
	var nodes []cluster.NodeID
	for _, member := range membership.ListMembers() {
		nodes = append(nodes, member.Node())
	}
	if placement := h.getPlacement(group); placement != nil {
		nodes = append(nodes, placement.ListHosts()...)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node cluster.NodeID) bool { return node == h.node })
}
