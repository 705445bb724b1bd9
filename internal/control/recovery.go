package control

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Recovery describes how the control group starts again after the loss of its majority.
type Recovery struct {
	// Voter is the only member. Its generation exceeds all that the group has had.
	Voter cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	// LostNodes are removed in the first map.
	LostNodes []cluster.NodeID `cbor:"3,keyasint,omitempty"`
	// Source, unless nil, supplies the state and the log in place of the node's replica.
	Source *multiraft.QuarantinedReplica `cbor:"4,keyasint,omitempty"`
	// AnsweringNodes are members and up in the first map. The stopped group could not record their return.
	AnsweringNodes []cluster.NodeID `cbor:"9,keyasint,omitempty"`

	// ID is zero in a request of the release of cluster.Version3.
	ID cluster.RecoveryID `cbor:"150,keyasint,omitempty"`
	// Kept is the newest map of the history that continues.
	Kept Branch `cbor:"151,keyasint"`
	// Discarded has the newest map of each other history, and ReplacedMaps the cluster.Recovery.ReplacedMaps.
	Discarded    []*cluster.Map    `cbor:"152,keyasint,omitempty"`
	ReplacedMaps []cluster.MapLink `cbor:"153,keyasint,omitempty"`
}

// recoveryRecord adds a cluster.Recovery, and removes the nodes that it gives up in the same map.
type recoveryRecord struct {
	ID           cluster.RecoveryID `cbor:"1,keyasint,omitempty"`
	Survivor     cluster.NodeID     `cbor:"2,keyasint,omitempty"`
	LostNodes    []cluster.NodeID   `cbor:"3,keyasint,omitempty"`
	ReplacedMaps []cluster.MapLink  `cbor:"4,keyasint,omitempty"`
}

func (u *update) recordRecovery(record *recoveryRecord) *refusal {
	if u.m.HasRecovery(record.ID) {
		return nil
	}
	for _, id := range record.LostNodes {
		if node := u.m.Nodes[id]; node != nil && !u.m.IsGone(id) {
			removed := *node
			removed.IsRemoved = true
			u.putGoneNode(removed)
		}
	}
	u.Header.RecoveryID = record.ID
	u.Recoveries[record.ID] = &cluster.Recovery{MapVersion: u.m.Version + 1, Survivor: record.Survivor, ReplacedMaps: record.ReplacedMaps}
	return nil
}

// NewRecoveryID returns a random ID.
func NewRecoveryID() cluster.RecoveryID { return cluster.RecoveryID(rand.Uint64N(math.MaxUint64) + 1) }

// RecordRecovery removes lostNodes for a recovery of shards alone, and returns its ID. That is zero at cluster.Version3.
func (c *Client) RecordRecovery(ctx context.Context, lostNodes, answeringNodes []cluster.NodeID) (cluster.RecoveryID, error) {
	m, err := c.SyncMembership(ctx)
	if err != nil {
		return 0, err
	}
	if m.ClusterVersion < cluster.Version4 {
		for _, id := range lostNodes {
			// A later incarnation may have taken the name since the plan was made.
			if m.Nodes[id] != nil && !m.IsGone(id) {
				err = errors.Join(err, c.RemoveNode(ctx, m.Nodes[id].Name, true))
			}
		}
		return 0, err
	}
	record := &recoveryRecord{ID: NewRecoveryID(), Survivor: c.self.ID, LostNodes: lostNodes}
	if err := c.execute(ctx, &command{RequiredVersion: cluster.Version4, RecordRecovery: record}); err != nil {
		return 0, err
	}
	c.distributeRecovery(ctx, answeringNodes)
	return record.ID, nil
}

// distributeRecovery waits, for a bounded time, until nodes have this node's map. Until then they refuse its new connections.
func (c *Client) distributeRecovery(ctx context.Context, nodes []cluster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	for {
		if nodes = c.confirmMap(ctx, c.GetMap(), nodes); len(nodes) == 0 || !async.Sleep(ctx, offerRetryDelay) {
			return
		}
	}
}

// ListEarlierReleases returns the sorted names of the nodes of m that answer with a release which lacks cluster.Version4.
func (c *Client) ListEarlierReleases(ctx context.Context, m *cluster.Map) []string {
	if m.ClusterVersion >= cluster.Version4 {
		return nil
	}
	names := async.Map(listNodes(m, func(*cluster.Node) bool { return true }), func(id cluster.NodeID) string {
		found, err := callAddress(ctx, c.localNode, inspectMethod, m.Nodes[id].PeerAddress, callTimeout, &peer.Empty{})
		if errors.Is(err, transport.ErrObsoleteRelease) || err == nil && found.Node.SupportedVersion < cluster.Version4 {
			return m.Nodes[id].Name
		}
		return ""
	})
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// AddAnsweringNodes returns m with each answering node that only a discarded map has, because it may host replicas.
// It takes a name of m only from a silent predecessor. The result has the highest version of all these maps.
func AddAnsweringNodes(m *cluster.Map, discarded []*cluster.Map, hasAnswered func(cluster.NodeID) bool) *cluster.Map {
	next := *m
	next.Nodes = maps.Clone(m.Nodes)
	for _, other := range discarded {
		next.Version = max(next.Version, other.Version)
		for _, id := range listNodes(other, func(node *cluster.Node) bool { return next.Nodes[node.ID] == nil && hasAnswered(node.ID) }) {
			switch holder := next.FindNode(other.Nodes[id].Name); {
			case holder == nil:
				next.Nodes[id] = other.Nodes[id]
			case other.IsGone(holder.ID) && !hasAnswered(holder.ID):
				next.Nodes[id], next.Nodes[holder.ID] = other.Nodes[id], other.Nodes[holder.ID]
			}
		}
	}
	return &next
}

// RecoverControlGroup makes this node the only voter of the control group in one atomic step. The first map continues
// recovery.Kept, and has cluster.Version4 or a later one.
func (c *Client) RecoverControlGroup(ctx context.Context, recovery Recovery) error {
	if recovery.ID == 0 || recovery.Kept.Map == nil {
		return fmt.Errorf("the release of the asked node gives a recovery no ID; upgrade every running node, and send the command to %s", c.self.Name)
	}
	// A leader that the plan gives up may have changed this node's map since.
	if own := c.history.getBranch(); !recovery.Kept.Includes(own.Map.GetPosition()) && !slices.Contains(recovery.ReplacedMaps, own.Map.GetPosition().GetLink()) {
		return fmt.Errorf("group control: the map of %s has changed to version %d since the plan was made; another recovery may have run, so repeat the command with --dry-run",
			c.self.Name, own.Map.Version)
	}
	state := newRecoveryMachine(&recovery, c.config.Clock.Now().UnixMilli())
	membership := cluster.Membership{Generation: recovery.Voter.Generation(), Voters: []cluster.ReplicaID{recovery.Voter}}
	if err := c.services.Host.ReplaceReplica(ctx, cluster.ControlGroup, membership, recovery.Source, state); err != nil {
		return err
	}
	if err := c.installFromControlGroup(ctx, state.first.makeFullDelta()); err != nil {
		return err
	}
	if _, err := c.SyncMembership(ctx); err != nil {
		return err
	}
	c.distributeRecovery(ctx, recovery.AnsweringNodes)
	return nil
}

// recoveryMachine keeps the result of a replica's log only if that log leads through Recovery.Kept.
// Another log is behind that map, of another history, or ends with entries that a later leader replaced.
type recoveryMachine struct {
	*machine
	recovery  *Recovery
	unixMilli int64
	// includesKept means that the machine's map has every change of Recovery.Kept.
	includesKept bool
	// first is the result of FinishState.
	first Branch
}

func newRecoveryMachine(recovery *Recovery, unixMilli int64) *recoveryMachine {
	return &recoveryMachine{machine: newMachine(func() {}), recovery: recovery, unixMilli: unixMilli}
}

// Load implements multiraft.StateMachine. The stored state has only committed changes.
func (s *recoveryMachine) Load(reader pebble.Reader) error {
	err := s.machine.Load(reader)
	b, kept := s.history.getBranch(), s.recovery.Kept.Map
	s.includesKept = getVersion(b.Map) > kept.Version && b.Includes(kept.GetPosition()) || s.hasKeptMap()
	return err
}

// Apply implements multiraft.StateMachine.
func (s *recoveryMachine) Apply(batch *pebble.Batch, entry multiraft.Entry) (any, error) {
	result, err := s.machine.Apply(batch, entry)
	s.includesKept = s.includesKept || s.hasKeptMap()
	return result, err
}

func (s *recoveryMachine) hasKeptMap() bool {
	m, kept := s.history.getMap(), s.recovery.Kept.Map
	return getVersion(m) == kept.Version && bytes.Equal(codec.Marshal(m), codec.Marshal(kept))
}

// FinishState implements multiraft.RecoveryMachine.
func (s *recoveryMachine) FinishState(batch *pebble.Batch) error {
	base := s.history.getBranch()
	if !s.includesKept {
		// The outcomes of the log's requests and calls do not describe the kept map.
		if err := metastore.DeletePrefix(batch, metastore.SpaceState.MakeGroupKey(cluster.ControlGroup)); err != nil {
			return err
		}
		base = Branch{s.recovery.Kept.Map, prependOlderLinks(base.Chain, s.recovery.Kept.Chain)}
	}
	m, err := s.computeFirstMap(base.Map)
	if err != nil {
		return err
	}
	full := base.appendHash(newFullDelta(m), binary.BigEndian.AppendUint64(nil, uint64(s.recovery.ID)))
	s.first = base.applyDelta(full)
	return writeBranch(batch, makeReplicatedMapPrefix(), base, s.first, full)
}

// prependOlderLinks returns recent, after the links of older that precede it. It adds none unless older has its first.
func prependOlderLinks(older, recent chain) chain {
	if len(recent) == 0 || older.compareLink(recent[0]) != ancestryProven {
		return recent
	}
	return slices.Concat(older[:older.findIndex(recent[0].Version)], recent)
}

// computeFirstMap returns the recovered map without its hash.
func (s *recoveryMachine) computeFirstMap(m *cluster.Map) (*cluster.Map, error) {
	recovery := s.recovery
	m, _ = MergeRestrictions(m, recovery.Discarded)
	m = AddAnsweringNodes(m, recovery.Discarded, func(node cluster.NodeID) bool { return slices.Contains(recovery.AnsweringNodes, node) })
	for _, other := range recovery.Discarded {
		m = mergeSplits(m, other)
	}
	// No earlier version can record a recovery.
	changes := listForcedUpgradeCommands(m, cluster.Version4)
	for _, node := range recovery.AnsweringNodes {
		changes = append(changes, command{SetLiveness: []livenessChange{{Node: node}}})
	}
	changes = append(changes,
		command{ResetPlacement: &placementReset{Group: cluster.ControlGroup, Voters: []cluster.NodeID{recovery.Voter.Node()}}},
		command{RecordRecovery: &recoveryRecord{ID: recovery.ID, Survivor: recovery.Voter.Node(), LostNodes: recovery.LostNodes, ReplacedMaps: recovery.ReplacedMaps}})
	return applyCommands(m, changes, s.unixMilli)
}

// applyCommands returns the result of changes outside the log, without its hash.
func applyCommands(m *cluster.Map, changes []command, unixMilli int64) (*cluster.Map, error) {
	for _, change := range changes {
		change.UnixMilli = unixMilli
		result, refused := change.computeDelta(m)
		if refused != nil {
			return nil, refused
		}
		if result != nil {
			m = result.applyTo(m)
		}
	}
	return m, nil
}

// IsRecovered reports whether a recovery of the control group, which may have lost changes, led to m.
func IsRecovered(m *cluster.Map) bool { return m.Version >= recoveryVersionGap }

// hasMoreRecoveries reports whether more recoveries of the control group led to version than to otherVersion.
func hasMoreRecoveries(version, otherVersion uint64) bool {
	return version/recoveryVersionGap > otherVersion/recoveryVersionGap
}
