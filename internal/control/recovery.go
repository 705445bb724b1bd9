package control

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Recovery describes how the control group starts again after the loss of its majority.
type Recovery struct {
	// Voter is the only member. Its generation exceeds all that the group has had.
	Voter cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	// MapVersion is that of the newest map that any answering node has.
	MapVersion uint64 `cbor:"2,keyasint,omitempty"`
	// LostNodes are removed in the first map.
	LostNodes []cluster.NodeID `cbor:"3,keyasint,omitempty"`
	// Source, unless nil, supplies the state and the log in place of the node's replica.
	Source *multiraft.QuarantinedReplica `cbor:"4,keyasint,omitempty"`
	// IsDiverged means that the replica's log supplies the map, because the newest map may be of another history.
	IsDiverged bool `cbor:"5,keyasint,omitempty"`
	// Base, unless nil, is the newest map in place of the node's. Heads and UsedBuckets are then the other arguments of MergeBranches.
	Base        *cluster.Map       `cbor:"6,keyasint,omitempty"`
	Heads       []*cluster.Map     `cbor:"7,keyasint,omitempty"`
	UsedBuckets []cluster.BucketID `cbor:"8,keyasint,omitempty"`
	// AnsweringNodes are up in the first map, so that they confirm it. The stopped group could not record their return.
	AnsweringNodes []cluster.NodeID `cbor:"9,keyasint,omitempty"`
}

// RecoverControlGroup makes this node the only voter of the control group in one atomic step. The first map continues
// recovery.MapVersion, which mapSource has, and supersedes the maps of absent nodes.
func (c *Client) RecoverControlGroup(ctx context.Context, mapSource cluster.NodeID, recovery *Recovery) error {
	if recovery.Base == nil && getVersion(c.GetMap()) < recovery.MapVersion {
		response, err := fetchMethod.Call(ctx, c.services.Endpoint, mapSource, &fetchRequest{})
		if err == nil {
			err = c.install(ctx, response.Delta)
		}
		if err != nil {
			return fmt.Errorf("fetch map version %d: %w", recovery.MapVersion, err)
		}
	}
	state := newRecoveryMachine(cmp.Or(recovery.Base, c.GetMap()), recovery, c.config.Clock.Now().UnixMilli())
	membership := cluster.Membership{Generation: recovery.Voter.Generation(), Voters: []cluster.ReplicaID{recovery.Voter}}
	if err := c.services.Host.ReplaceReplica(ctx, cluster.ControlGroup, membership, recovery.Source, state); err != nil {
		return err
	}
	if err := c.installFromControlGroup(ctx, newFullDelta(state.first)); err != nil {
		return err
	}
	// A node of another branch confirms the map only once the group has a leader.
	if _, err := c.SyncMap(ctx); err != nil {
		return err
	}
	c.confirmOnLiveNodes(ctx)
	return nil
}

// recoveryMachine keeps the result of a replica's log only if that log leads through the newest map of the nodes.
// Another log is behind that map, or ends with entries that a later leader replaced.
type recoveryMachine struct {
	*machine
	newest    *cluster.Map
	recovery  *Recovery
	unixMilli int64
	// includesNewest means that the machine's map has every change of newest.
	includesNewest bool
	// first is the result of FinishState.
	first *cluster.Map
}

func newRecoveryMachine(newest *cluster.Map, recovery *Recovery, unixMilli int64) *recoveryMachine {
	return &recoveryMachine{machine: newMachine(func() {}), newest: newest, recovery: recovery, unixMilli: unixMilli}
}

// Load implements multiraft.StateMachine. The stored state has only committed changes.
func (s *recoveryMachine) Load(reader pebble.Reader) error {
	err := s.machine.Load(reader)
	m := s.history.getMap()
	s.includesNewest = getVersion(m) > s.newest.Version && coversPosition(m, s.newest.GetPosition()) || s.hasNewestMap()
	return err
}

// Apply implements multiraft.StateMachine.
func (s *recoveryMachine) Apply(batch *pebble.Batch, entry multiraft.Entry) (any, error) {
	result, err := s.machine.Apply(batch, entry)
	s.includesNewest = s.includesNewest || s.hasNewestMap()
	return result, err
}

func (s *recoveryMachine) hasNewestMap() bool {
	m := s.history.getMap()
	return getVersion(m) == s.newest.Version && bytes.Equal(codec.Marshal(m), codec.Marshal(s.newest))
}

// FinishState implements multiraft.RecoveryMachine.
func (s *recoveryMachine) FinishState(batch *pebble.Batch) error {
	m := s.history.getMap()
	if !s.includesNewest && !s.recovery.IsDiverged {
		// The outcomes of the log's requests and calls do not describe the newest map.
		if err := metastore.DeletePrefix(batch, metastore.SpaceState.MakeGroupKey(cluster.ControlGroup)); err != nil {
			return err
		}
		m = s.newest
	}
	m = MergeBranches(m, s.recovery.Heads, s.recovery.UsedBuckets).Map
	var changes []command
	for _, node := range s.recovery.LostNodes {
		if m.Nodes[node] != nil && !m.IsGone(node) {
			changes = append(changes, command{UnixMilli: s.unixMilli, RemoveNode: &nodeRemoval{Name: m.Nodes[node].Name, IsForced: true}})
		}
	}
	for _, node := range s.recovery.AnsweringNodes {
		if m.Nodes[node] != nil && m.Nodes[node].IsDown && !m.IsGone(node) {
			changes = append(changes, command{SetLiveness: []livenessChange{{Node: node}}})
		}
	}
	reset := &placementReset{Group: cluster.ControlGroup, Voters: []cluster.NodeID{s.recovery.Voter.Node()}, KnownMapVersion: s.newest.Version}
	for _, change := range append(changes, command{ResetPlacement: reset}) {
		result, refused := change.computeDelta(m)
		if refused != nil {
			return refused
		}
		m = result.applyTo(m)
	}
	if m.ClusterVersion >= cluster.Version3 {
		m = s.startEpoch(m)
	}
	s.first = m
	return writeDelta(batch, makeReplicatedMapPrefix(), newFullDelta(m))
}

// startEpoch returns m, the first map, in a new epoch.
func (s *recoveryMachine) startEpoch(m *cluster.Map) *cluster.Map {
	first := *m
	first.Epoch = cluster.Epoch{ID: generateEpochID(), StartUnixMilli: s.unixMilli}
	first.Epochs = applyRecords(m.Epochs, map[uint64]*cluster.Epoch{m.Version: new(first.Epoch)})
	return &first
}

// IsRecovered reports whether a recovery of the control group, which may have lost changes, led to m.
func IsRecovered(m *cluster.Map) bool { return countRecoveries(m) > 0 }

// countRecoveries returns the number of recoveries of the control group that led to m.
func countRecoveries(m *cluster.Map) uint64 { return m.Version / recoveryVersionGap }
