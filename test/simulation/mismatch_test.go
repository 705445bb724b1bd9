package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

// wrongRowPrefix starts the key, after the group's prefix, of a row that no state machine reads.
// The name of the machine on which a fault has written it follows.
const wrongRowPrefix = "~"

// wrongRow has no value.
type wrongRow struct {
	hostName string
	group    cluster.GroupID
}

func (w wrongRow) makeKey() []byte {
	return metastore.SpaceState.MakeGroupKey(w.group, []byte(wrongRowPrefix+w.hostName)...)
}

// isExpectedSum reports whether sum, the digest of replica, covers rowSum, the sum of its rows without the wrong one.
// Each attempt of a split deletes all rows of the child. That subtracts a wrong row, so that the replica stays suspect.
func (r *run) isExpectedSum(replica replicaSample, sum, rowSum uint64) bool {
	if sum == rowSum || len(r.cluster.GetMap().ListAncestors(replica.group)) == 0 {
		return sum == rowSum
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var deleted rowdigest.Digest
	for _, row := range r.wrongRows {
		if row == (wrongRow{replica.name, replica.group}) {
			if deleted.AddRow(nil, row.makeKey(), nil); sum == rowSum-deleted.GetSum() {
				return true
			}
		}
	}
	return false
}

// writeWrongRow adds a row to a replica without its digest, and may then check the replica as the scrub does.
// It runs in a peer method, because a node that closes waits for its handlers.
func (f *fault) writeWrongRow() {
	if !f.beginDamage() {
		return
	}
	target, name := f.target.GetNode(), f.target.Name
	if target == nil || target.Host == nil {
		return
	}
	id, isChecked := choose(f.random, cluster.ControlGroup, 0, f.drawShard(f.random)), f.random.IntN(2) == 0
	f.wrongRowHosts.Store(name, true)
	method := peer.Method[peer.Empty, peer.Empty]{Name: "simulation.wrong-row", Class: transport.ClassMetadata}
	method.Handle(target.Endpoint, func(ctx context.Context, _ cluster.NodeID, _ *peer.Empty) (*peer.Empty, error) {
		group := target.Host.GetGroup(id)
		if _, err := multiraft.ReadSum(target.Metadata, id); err != nil || group == nil {
			return nil, multiraft.ErrNoDigest
		}
		f.mutex.Lock()
		f.wrongRows = append(f.wrongRows, wrongRow{name, id})
		f.mutex.Unlock()
		err := target.Metadata.Set(wrongRow{name, id}.makeKey(), nil, pebble.NoSync)
		if err == nil && isChecked {
			_, err = group.CheckRows(ctx)
		}
		return &peer.Empty{}, err
	})
	for _, h := range f.listHosts() {
		if caller := h.GetNode(); caller != nil && h != f.target {
			_, err := method.Call(f.ctx, caller.Endpoint, target.Endpoint.Node(), &peer.Empty{})
			f.cluster.Logf("write a wrong row of group %s on %s, checked %t: error %v", id, f.target, isChecked, err)
			return
		}
	}
}

// checkAllRows does the work of one pass of the scrub, which a short schedule does not reach.
func (r *run) checkAllRows() error {
	for _, machine := range r.cluster.ListRunningMachines() {
		if host := machine.GetNode().Host; host != nil {
			for _, group := range host.ListGroups() {
				if _, err := group.CheckRows(r.ctx); err != nil && !errors.Is(err, multiraft.ErrNoDigest) && group.Context().Err() == nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkNoReplicaDiverged keeps the scrub from hiding a fault of apply. Only writeWrongRow changes a row silently.
func (r *run) checkNoReplicaDiverged() error {
	for _, machine := range r.cluster.ListRunningMachines() {
		replicas, err := machine.GetNode().Host.ListQuarantinedReplicas()
		if err != nil {
			return err
		}
		_, hadWrongRow := r.wrongRowHosts.Load(machine.Name)
		for _, replica := range replicas {
			isExpected := hadWrongRow && strings.Contains(replica.Cause, multiraft.ErrWrongRows.Error())
			if strings.Contains(replica.Cause, scrub.ErrDiverged.Error()) && !isExpected {
				return fmt.Errorf("%s quarantined its replica of group %s: %s", machine, replica.Group, replica.Cause)
			}
		}
	}
	return nil
}
