package multiraft

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A node makes its record of a peer's transport.Holder durable before it answers that peer's probe. A process with a
// copied disk needs answers that intersect every majority, so its check excludes the previous holder across restarts.

func makeHolderPrefix() []byte { return metastore.SpaceNode.MakeNamedKey("holders/") }

func makeRollbackKey() []byte { return metastore.SpaceNode.MakeNamedKey("rolled-back") }

// RecordRollback makes every replica count as rolled back at the next Open.
func (h *Host) RecordRollback() error {
	return h.config.Metadata.Set(makeRollbackKey(), nil, pebble.Sync)
}

// loadHolders restores the transport's records, and deletes those of nodes that are gone.
func (h *Host) loadHolders() error {
	clusterMap, prefix := h.config.Maps.GetMap(), makeHolderPrefix()
	return metastore.ScanPrefix(h.config.Metadata, prefix, func(key, value []byte) error {
		node := cluster.NodeID(binary.BigEndian.Uint64(key[len(prefix):]))
		if clusterMap != nil && clusterMap.IsGone(node) {
			return h.config.Metadata.Delete(key, pebble.NoSync)
		}
		var holder transport.Holder
		if err := codec.Unmarshal(value, &holder); err != nil {
			return err
		}
		h.config.Endpoint.RestoreHolder(node, holder)
		return nil
	})
}

// saveHolder returns once the transport's record of node is durable.
func (h *Host) saveHolder(ctx context.Context, node cluster.NodeID) error {
	holder := h.config.Endpoint.PinHolder(node)
	if saved, _ := h.savedHolders.Load(node); holder.Process == 0 || saved == holder {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case h.holderWrite <- struct{}{}:
	}
	// Reading the record again under holderWrite keeps an earlier one from overwriting a later one.
	holder = h.config.Endpoint.PinHolder(node)
	err := h.config.Metadata.Set(binary.BigEndian.AppendUint64(makeHolderPrefix(), uint64(node)), codec.Marshal(&holder), pebble.NoSync)
	<-h.holderWrite
	if err = errors.Join(err, h.syncMetadata()); err == nil {
		h.savedHolders.Store(node, holder)
	}
	return err
}

// distrustTermViews runs when the replica on node has begun a new lineage. Its previous process may still run and
// report this term to a gateway, while its successor votes in a later one.
func (g *Group) distrustTermViews(node cluster.NodeID) {
	g.suspectLeader(node)
	if member := g.storage.membership.FindMember(node); g.status.Load().IsLeader && g.storage.membership.IsVoter(member) {
		g.restartedVoters[member] = true
		g.publishTerm()
	}
}
