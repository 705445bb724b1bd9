package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// A map below cluster.MinServingVersion is obsolete. This release serves no client with one, and runs beside no earlier
// release. Its first control leader raises the version directly to the one that it supports.

var (
	// ErrObsoleteVersion means that the control group has not yet raised the version of an obsolete map.
	ErrObsoleteVersion = errors.New("the cluster's data is of an earlier release, and is opened once a majority of the control group runs; see `kavrel status`")
	// ErrObsoletePeer means that a node of an earlier release runs at a cluster version that this release does not serve.
	ErrObsoletePeer = errors.New("a cluster of version 1 or 2 cannot be upgraded node by node")
)

// CheckMap returns ErrObsoleteVersion or ErrForkedMap while the node must serve no client.
func (a *Agent) CheckMap() error {
	if a.GetMap().IsObsolete() {
		return ErrObsoleteVersion
	}
	return a.localNode.CheckMap()
}

// CheckObsoletePeers returns an error wrapping ErrObsoletePeer if the persisted map is obsolete and one of its nodes
// answers with an earlier release. It may be called before Start, and stores nothing.
func (a *Agent) CheckObsoletePeers(endpoint *peer.Endpoint) error {
	if m := a.GetMap(); m.IsObsolete() {
		return a.checkReleases(a.ctx, endpoint, a.listPeerAddresses(m)...)
	}
	return nil
}

func (n *localNode) listPeerAddresses(m *cluster.Map) (addresses []string) {
	for _, id := range listNodes(m, func(node *cluster.Node) bool { return node.ID != n.self.ID }) {
		addresses = append(addresses, m.Nodes[id].PeerAddress)
	}
	return addresses
}

// checkReleases returns an error wrapping ErrObsoletePeer if a node at one of addresses has an earlier release, and none
// has a map that is not obsolete. It ignores those that do not answer.
func (n *localNode) checkReleases(ctx context.Context, endpoint *peer.Endpoint, addresses ...string) error {
	answers := async.Map(addresses, func(address string) peerRelease {
		release, _ := n.fetchRelease(ctx, endpoint, address)
		return release
	})
	if slices.ContainsFunc(answers, func(answer peerRelease) bool { return answer.isServing }) {
		return nil
	}
	for index, answer := range answers {
		if answer.isObsolete {
			return newObsoletePeerError(addresses[index])
		}
	}
	return nil
}

func newObsoletePeerError(address string) error {
	return fmt.Errorf("%w: the node at %s runs an earlier release. This node has changed nothing, so it can return to that release. "+
		"To upgrade, stop all nodes, and then start each with this release; that cannot be undone, even with hold-upgrade (docs/upgrade.md)",
		ErrObsoletePeer, address)
}

// peerRelease is zero for a node without a map, and for one of this release with an obsolete map.
type peerRelease struct {
	// isObsolete means that the node has an earlier release, and supports or has only an obsolete version.
	isObsolete bool
	// isServing means that the node's map is not obsolete.
	isServing bool
}

func (n *localNode) fetchRelease(ctx context.Context, endpoint *peer.Endpoint, address string) (peerRelease, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	found, err := inspectMethod.CallAddress(ctx, endpoint, address, &peer.Empty{})
	switch {
	case errors.Is(err, transport.ErrObsoleteRelease):
		return peerRelease{isObsolete: true}, nil
	case err != nil || found.ClusterID == 0:
		return peerRelease{}, err
	case found.Node.SupportedVersion >= n.self.SupportedVersion:
		return peerRelease{isServing: found.HasServingVersion}, nil
	}
	// An earlier release may have an obsolete version, which only its map shows.
	response, err := fetchMethod.CallAddress(ctx, endpoint, address, &fetchRequest{})
	if err != nil || response.Delta == nil {
		return peerRelease{}, err
	}
	isObsolete := response.Delta.Header.ClusterVersion < cluster.MinServingVersion
	return peerRelease{isObsolete: isObsolete, isServing: !isObsolete}, nil
}

// checkSeed stops a node that would join a running cluster of an obsolete version through the seed at address.
func (b *Bootstrap) checkSeed(ctx context.Context, address string) error {
	if address == b.self.PeerAddress {
		return nil
	}
	release, err := b.fetchRelease(ctx, b.services.Endpoint, address)
	if release.isObsolete {
		err = newObsoletePeerError(address)
		b.fail(err)
	}
	return err
}

// raiseObsoleteVersion raises the version of m, which is obsolete, unless an earlier release answers.
func (r *reconciler) raiseObsoleteVersion(ctx context.Context, m *cluster.Map) error {
	if r.self.SupportedVersion < cluster.Version4 {
		return nil
	}
	if err := r.checkReleases(ctx, r.services.Endpoint, r.listPeerAddresses(m)...); err != nil {
		async.Sleep(ctx, maxRetryDelay)
		return err
	}
	if m.Settings.IsUpgradeHeld {
		r.config.Logger.Warn("clearing hold-upgrade, because this release serves no cluster of this version", "cluster_version", m.ClusterVersion)
	}
	r.config.Logger.Info("opening the data of an earlier release", "cluster_version", m.ClusterVersion)
	for _, change := range listForcedUpgradeCommands(m, r.self.SupportedVersion) {
		if err := propose(ctx, r.group, change); err != nil {
			return err
		}
	}
	return nil
}

// listForcedUpgradeCommands returns the commands that raise m to version, whatever its absent nodes support.
// Each earlier release applies them alike, so a replica of one stops after the last.
func listForcedUpgradeCommands(m *cluster.Map, version uint32) (changes []command) {
	if m.ClusterVersion >= version {
		return nil
	}
	for _, id := range listNodes(m, func(node *cluster.Node) bool { return node.SupportedVersion < version }) {
		// The record becomes true, because the raise excludes each earlier release. A running node corrects its other fields.
		record := *m.Nodes[id]
		record.SupportedVersion = version
		changes = append(changes, command{Register: &registration{Node: record, HasJoined: true}})
	}
	settings := &settingsChange{Expected: m.Settings, Next: m.Settings}
	settings.Next.IsUpgradeHeld = false
	return append(changes, command{SetSettings: settings}, command{RaiseVersion: &version})
}

// fenceObsoleteCalls sets Map.CallFenceUnixMilli if the update ends an obsolete version. No release before that of
// cluster.Version4 raises a version that far, so the entries of those keep their effect.
func (u *update) fenceObsoleteCalls() {
	if u.m.IsObsolete() && u.Header.ClusterVersion >= cluster.Version4 {
		// A signature has whole seconds.
		u.Header.CallFenceUnixMilli = time.UnixMilli(u.unixMilli).Truncate(time.Second).UnixMilli()
	}
}
