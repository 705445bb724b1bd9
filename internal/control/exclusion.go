package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A node that sees a map with a recovery which its own lacks does one of three things:
//   - It takes that map, if it is a member there and the recovery has kept or replaced its own.
//   - It ignores that map, if its own history has another recovery or has ended the survivor. No node can tell which
//     side the operator keeps, so both report the other.
//   - Otherwise it is excluded. It keeps its data and its admin address, but serves no client and changes no map,
//     until the operator recovers its history too.

// removedNodeCheckInterval is the period of checkRemovedNodes.
const removedNodeCheckInterval = 10 * time.Second

var (
	// ErrExcluded means that a recovery has removed this node, or has discarded changes of its map.
	ErrExcluded = errors.New("a recovery has excluded this node; see `kavrel status`")
	// errOtherRecovery means that a map has a recovery which this node neither takes nor yields to.
	errOtherRecovery = fmt.Errorf("%w: it has another recovery", ErrForkedMap)
)

// Exclusion records the recovery that has excluded this node.
type Exclusion struct {
	// RecoveryID is zero for a recovery by the release of cluster.Version3. Such an exclusion is not stored.
	RecoveryID cluster.RecoveryID `cbor:"1,keyasint,omitempty"`
	Survivor   cluster.NodeID     `cbor:"2,keyasint,omitempty"`
	// IsRemoved means that the recovered map lists this node as removed.
	IsRemoved bool `cbor:"3,keyasint,omitempty"`
	// Position is that of this node's map when it was excluded.
	Position cluster.MapPosition `cbor:"4,keyasint,omitzero"`
}

func makeExclusionKey() []byte { return metastore.SpaceControl.MakeNamedKey("exclusion") }

func makeReplacedMapPrefix() []byte { return metastore.SpaceControl.MakeNamedKey("replaced") }

// GetExclusion returns nil unless a recovery has excluded this node. A recovery of its own history ends that, and so
// does a map that shows the end of the survivor, which the node may have missed.
func (n *localNode) GetExclusion() *Exclusion {
	exclusion := n.exclusion.Load()
	if exclusion == nil {
		return nil
	}
	if m := n.GetMap(); m == nil || !haveSameRecoveries(exclusion.Position, m.GetPosition()) || m.IsGone(exclusion.Survivor) {
		return nil
	}
	return exclusion
}

// ReadReplacedMap returns the last map of another history that a recovery has replaced on this node, or nil.
func (n *localNode) ReadReplacedMap() (*cluster.Map, error) {
	snapshot := n.config.Metadata.NewSnapshot()
	defer snapshot.Close()
	return readMap(snapshot, makeReplacedMapPrefix())
}

func haveSameRecoveries(a, b cluster.MapPosition) bool {
	return a.RecoveryID == b.RecoveryID && a.Version/recoveryVersionGap == b.Version/recoveryVersionGap
}

// lacksRecoveryOf reports whether a recovery that m lacks led to the map at position.
func lacksRecoveryOf(m *cluster.Map, position cluster.MapPosition) bool {
	return !m.HasRecovery(position.RecoveryID) || position.RecoveryID == m.RecoveryID && hasMoreRecoveries(position.Version, m.Version)
}

// checkRecovery returns nil if the node takes the result of change, which has a recovery that current lacks.
// The caller holds storeLock.
func (n *localNode) checkRecovery(current *cluster.Map, change *delta, base ancestry, isFromControlGroup bool) error {
	if base != ancestryProven && !change.isFull() {
		// Only the whole map can decide, and checkForeignNodes fetches that.
		return errOtherRecovery
	}
	next, position := change.applyTo(current), current.GetPosition()
	// The release of cluster.Version3 gives a recovery no ID, and expects every member to take its result.
	isReplaced := next.RecoveryID == current.RecoveryID && isFromControlGroup
	exclusion, firstVersion := &Exclusion{Position: position}, next.Version
	for id, recovery := range next.Recoveries {
		if current.HasRecovery(id) {
			continue
		}
		isReplaced = isReplaced || slices.Contains(recovery.ReplacedMaps, position.GetLink())
		if recovery.MapVersion <= firstVersion {
			exclusion.RecoveryID, exclusion.Survivor, firstVersion = id, recovery.Survivor, recovery.MapVersion
		}
	}
	record := next.Nodes[n.self.ID]
	exclusion.IsRemoved = record != nil && record.IsRemoved
	isMember := record != nil && !record.IsRemoved
	switch {
	case isMember && (base == ancestryProven || isReplaced):
		return nil
	case !next.HasRecovery(current.RecoveryID) || current.IsGone(exclusion.Survivor):
		return errOtherRecovery
	case isMember && (base == ancestryUnknown || exclusion.RecoveryID == 0):
		async.TrySend(n.unprovenMaps, next)
		if base == ancestryUnknown {
			return errUnprovenMap
		}
	}
	return errors.Join(ErrForkedMap, n.recordExclusion(exclusion))
}

// recordExclusion makes exclusion durable, unless the node is already excluded. The caller holds storeLock.
func (n *localNode) recordExclusion(exclusion *Exclusion) error {
	if previous := n.GetExclusion(); previous != nil && (previous.RecoveryID != 0 || exclusion.RecoveryID == 0) {
		return nil
	}
	n.exclusion.Store(exclusion)
	n.config.Logger.Error("refusing S3 requests", "error", ErrExcluded, "recovery", exclusion.RecoveryID.String(), "is_removed", exclusion.IsRemoved)
	if exclusion.RecoveryID == 0 {
		return nil
	}
	n.services.Endpoint.CloseConnections(transport.ErrOtherRecovery)
	if err := n.config.Metadata.Set(makeExclusionKey(), codec.Marshal(exclusion), pebble.Sync); err != nil {
		err = fmt.Errorf("persist the exclusion by recovery %s: %w", exclusion.RecoveryID, err)
		n.fail(err)
		return err
	}
	return nil
}

// checkForeignNodes fetches the map of each node that has a recovery which this node lacks, until the agent closes.
func (n *localNode) checkForeignNodes() {
	// decided has the position of this node's map at which each recovery was refused.
	decided := map[cluster.RecoveryID]cluster.MapPosition{}
	for {
		var foreign transport.ForeignNode
		select {
		case <-n.ctx.Done():
			return
		case other := <-n.unprovenMaps:
			n.callLeaderOfBranch(n.ctx, other)
			continue
		case foreign = <-n.services.Endpoint.WatchForeignNodes():
		case foreign = <-n.foreignNodes:
		}
		m := n.GetMap()
		if foreign.RecoveryID != m.RecoveryID && m.HasRecovery(foreign.RecoveryID) || decided[foreign.RecoveryID] == m.GetPosition() {
			continue
		}
		// The changes alone suffice for a member that has merely missed the recovery.
		if response, err := callAddress(n.ctx, n, fetchMethod, foreign.Address, callTimeout, &fetchRequest{MapVersion: m.Version}); err == nil {
			if n.installOrLog(response.Delta, false); !lacksRecoveryOf(n.GetMap(), response.Position) {
				continue
			}
		}
		if other := n.fetchBranch(n.ctx, foreign.Address); other.Map != nil && n.installOrLog(other.makeFullDelta(), false) && foreign.RecoveryID != 0 {
			decided[foreign.RecoveryID] = m.GetPosition()
		}
	}
}

// checkRemovedNodes makes a control voter of a recovered cluster connect to the nodes that were removed recently.
// Those that still run may have a control leader of their own, and then call no member of this cluster.
func (n *localNode) checkRemovedNodes() {
	for async.WaitForTick(n.ctx, removedNodeCheckInterval) {
		m := n.GetMap()
		if m.RecoveryID == 0 || !slices.Contains(m.Control.Nodes, n.self.ID) {
			continue
		}
		var addresses []string
		memberAddresses := n.listPeerAddresses(m)
		for _, node := range m.Nodes {
			if node.IsRemoved && time.Since(time.UnixMilli(node.GoneUnixMilli)) < pruneAfter && !slices.Contains(memberAddresses, node.PeerAddress) {
				addresses = append(addresses, node.PeerAddress)
			}
		}
		// The handshake informs both sides.
		async.Map(addresses, func(address string) error {
			_, err := callAddress(n.ctx, n, fetchMethod, address, callTimeout, &fetchRequest{MapVersion: ^uint64(0)})
			return err
		})
	}
}
