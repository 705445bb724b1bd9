package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// With cluster.Settings.SkipAbsentAfter, a start-up check skips a voter that has never answered this process, unless
// there is evidence of a restore or too little against one. That ends the wait after a power loss without an operator.
// It is off by default, because it accepts a disk that was rolled back in place to its last beacon, which weakens I6.
// Set it where no disk is ever rolled back in place. See journal/skip-absent-after.md.

// skipState is what the decision needs from the time before the start-up checks.
type skipState struct {
	// lineages has the stored row of each replica that had finished the check of its previous start. It is immutable.
	lineages map[cluster.GroupID]lineageRow
	// answeredNodes has a key for each node that has answered a probe, and so may have named a longer log.
	answeredNodes sync.Map
}

// loadSkipState precedes openMarker, which schedules the checks of this start.
func (h *Host) loadSkipState(groups []cluster.GroupID) error {
	h.skips.lineages = map[cluster.GroupID]lineageRow{}
	for _, group := range groups {
		var lineage lineageRow
		hasCheck, checkErr := metastore.GetRow(h.config.Metadata, makeRowKey(group, rowCheck), nil)
		hasLineage, err := metastore.GetRow(h.config.Metadata, makeRowKey(group, rowLineage), &lineage)
		if err = errors.Join(err, checkErr); err != nil {
			return err
		}
		// The beacons of a start that has not finished its check say nothing about the disk.
		if isTokenPending := lineage.Token.Lineage != 0 && lineage.ID != 0; hasLineage && !hasCheck && !isTokenPending {
			h.skips.lineages[group] = lineageRow{ID: lineage.ID, Token: lineage.Token}
		}
	}
	return h.loadBeacons()
}

func (h *Host) runBeacons() {
	for ok := true; ok; ok = async.WaitForTick(h.ctx, beaconInterval) {
		h.requireNoError(h.sendBeacon())
	}
}

// runSkips ends once no replica is in the check with which it started.
func (h *Host) runSkips() {
	groups := slices.DeleteFunc(slices.Clone(h.ListGroups()), func(group *Group) bool {
		_, isEligible := h.skips.lineages[group.id]
		return !isEligible
	})
	for loggedRefusal := ""; len(groups) > 0 && async.Sleep(h.ctx, beaconInterval); {
		groups = slices.DeleteFunc(groups, func(group *Group) bool {
			state := group.status.Load().State
			return group.ctx.Err() != nil || state != StateUnconfirmed && state != StateChecking
		})
		if timeout := h.getSkipTimeout(); timeout == 0 || time.Since(h.startTime) < timeout ||
			!slices.ContainsFunc(groups, func(group *Group) bool { return len(group.listAbsentVoters()) > 0 }) {
			continue
		}
		if err := h.checkDiskEvidence(); err == nil {
			async.Map(groups, (*Group).skipAbsentVoters)
		} else if err.Error() != loggedRefusal {
			loggedRefusal = err.Error()
			h.config.Logger.Warn("skip-absent-after does not apply to this start", "cause", err)
		}
	}
}

// checkDiskEvidence returns nil if the data directory is the original, and ends where other nodes last heard from it.
func (h *Host) checkDiskEvidence() error {
	if !h.config.IsOriginal {
		return errors.New("the origin file does not show that the data directory is the original")
	}
	switch own, heard := h.beacons.startSequence, h.fetchLastBeacon(); {
	case heard > own:
		return fmt.Errorf("the data directory ends at beacon %d, and another node has received beacon %d", own, heard)
	case heard == 0 || own-heard > maxBeaconLag:
		return fmt.Errorf("the data directory ends at beacon %d, and no answering node has received one after %d", own, heard)
	}
	return nil
}

func (g *Group) listAbsentVoters() []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(g.status.Load().AwaitedNodes), func(node cluster.NodeID) bool {
		_, hasAnswered := g.host.skips.answeredNodes.Load(node)
		return hasAnswered
	})
}

// skipAbsentVoters skips them, and returns true, if a majority has recorded no lineage after the one on the disk.
func (g *Group) skipAbsentVoters() bool {
	absentNodes, membership := g.listAbsentVoters(), g.status.Load().Membership
	if len(absentNodes) == 0 {
		return false
	}
	stored, current := g.host.skips.lineages[g.id], g.lineage.Load()
	lineages := []uint64{stored.ID, stored.Token.Lineage}
	if current.Token.Lineage != 0 {
		// This start may have replaced the record of a holder.
		lineages = append(lineages, current.ID)
	}
	if !membership.HasQuorum(slices.DeleteFunc(membership.ListMembers(), func(member cluster.ReplicaID) bool {
		if member == g.replica || slices.Contains(absentNodes, member.Node()) {
			return member != g.replica
		}
		// No record is zero, so this probe only reads it.
		answer, err := g.host.probe(g.ctx, member.Node(), probeRequest{Group: g.id, Lineage: current.ID})
		return err != nil || answer.IsRolledBack || answer.Record == 0 || !slices.Contains(lineages, answer.Record)
	})) {
		return false
	}
	for _, node := range absentNodes {
		g.logger.Warn("skipping an absent voter, as skip-absent-after allows", "node", node)
		g.SkipVoter(node)
	}
	return true
}
