package node

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/codec"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/transport"
)

var (
	// ErrDuplicateNode means that another running process has a copy of the data directory, and holds its node ID.
	ErrDuplicateNode = errors.New("another process holds this node's ID")
	// errEpochTooLow means that the node starts again, with an epoch above that of an unreachable holder.
	errEpochTooLow = errors.New("a peer has recorded a later start of this node")
)

func makeEpochKey() []byte { return metastore.SpaceNode.MakeNamedKey("holder-epoch") }

func (n *Node) saveEpoch(epoch uint64) error {
	return n.Metadata.Set(makeEpochKey(), codec.Marshal(epoch), pebble.Sync)
}

// createHolder returns the identity of this process. The clock only spares a restored disk a refusal and a restart.
func (n *Node) createHolder() (holder transport.Holder, err error) {
	if n.config.IsGatewayOnly {
		return holder, nil
	}
	if _, err := metastore.GetRow(n.Metadata, makeEpochKey(), &holder.PreviousEpoch); err != nil {
		return holder, err
	}
	holder.Process, holder.Epoch = rand.Uint64()|1, max(holder.PreviousEpoch+1, uint64(max(n.config.Clock.Now().UnixMilli(), 0)))
	return holder, n.saveEpoch(holder.Epoch)
}

// handleRefusal returns the error with which the node stops.
func (n *Node) handleRefusal(refusal transport.Refusal) error {
	if !refusal.IsHolderAnswering {
		n.config.Logger.Warn("restarting to replace an unreachable process that had this node's ID and a newer data directory", "address", refusal.Holder.Address)
		if err := n.saveEpoch(refusal.Holder.Epoch); err != nil {
			return err
		}
		return errEpochTooLow
	}
	// The next process on this directory must not pass as the holder's successor.
	return errors.Join(fmt.Errorf("%w: node %q runs at %s, and %s at %s is a copy of its data directory; the copy is kept, but only one may run",
		ErrDuplicateNode, n.config.Name, refusal.Holder.Address, n.config.DataDirectory, n.Endpoint.Address()), n.saveEpoch(0))
}
