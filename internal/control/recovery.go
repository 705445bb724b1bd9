package control

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/codec"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/multiraft"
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
}

// FetchNewestMap installs the newest map of the members, the seeds and the unknown nodes that have connected to this
// one. It does not need the control group.
func (c *Client) FetchNewestMap(ctx context.Context) {
	isAsked := map[string]bool{c.self.PeerAddress: true}
	for m := c.GetMap(); m != nil && ctx.Err() == nil; m = c.GetMap() {
		var addresses []string
		addAddress := func(address string) {
			if !isAsked[address] {
				isAsked[address], addresses = true, append(addresses, address)
			}
		}
		for _, node := range listNodes(m, func(*cluster.Node) bool { return true }) {
			addAddress(m.Nodes[node].PeerAddress)
		}
		for _, unknown := range c.services.Endpoint.ListUnknownNodes() {
			addAddress(unknown.Address)
		}
		for _, seed := range c.config.JoinAddresses {
			addAddress(seed)
		}
		if len(addresses) == 0 {
			return
		}
		offers := async.Map(addresses, func(address string) *delta {
			if response, err := callAddress(ctx, c.localNode, fetchMethod, address, callTimeout, &fetchRequest{MapVersion: m.Version}); err == nil {
				return response.Delta
			}
			return nil
		})
		for index, offered := range offers {
			c.installWholeMap(ctx, addresses[index], offered)
		}
	}
}

// RecoverControlGroup makes this node the only voter of the control group in one atomic step. The first map continues
// recovery.MapVersion, which mapSource has, and supersedes the maps of absent nodes.
func (c *Client) RecoverControlGroup(ctx context.Context, mapSource cluster.NodeID, recovery *Recovery) error {
	if getVersion(c.GetMap()) < recovery.MapVersion {
		if err := c.obtainMap(ctx, mapSource, 0, recovery.MapVersion); err != nil {
			return fmt.Errorf("fetch map version %d: %w", recovery.MapVersion, err)
		}
	}
	state := newRecoveryMachine(c.GetMap(), recovery, c.config.Clock.Now().UnixMilli())
	membership := cluster.Membership{Generation: recovery.Voter.Generation(), Voters: []cluster.ReplicaID{recovery.Voter}}
	if err := c.services.Host.ReplaceReplica(ctx, cluster.ControlGroup, membership, recovery.Source, state); err != nil {
		return err
	}
	if err := c.install(ctx, newFullDelta(state.first)); err != nil {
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
	s.includesNewest = getVersion(s.history.getMap()) > s.newest.Version || s.hasNewestMap()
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
	var changes []command
	for _, node := range s.recovery.LostNodes {
		if m.Nodes[node] != nil && !m.IsGone(node) {
			changes = append(changes, command{UnixMilli: s.unixMilli, RemoveNode: &nodeRemoval{Name: m.Nodes[node].Name, IsForced: true}})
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
	s.first = m
	return writeDelta(batch, makeReplicatedMapPrefix(), newFullDelta(m))
}

// IsRecovered reports whether a recovery of the control group, which may have lost changes, led to m.
func IsRecovered(m *cluster.Map) bool { return countRecoveries(m) > 0 }

// countRecoveries returns the number of recoveries of the control group that led to m.
func countRecoveries(m *cluster.Map) uint64 { return m.Version / recoveryVersionGap }
