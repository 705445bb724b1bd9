package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// duplicateFileName names a file in a refused copy of a data directory. It has the address of the holder.
const duplicateFileName = "duplicate"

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
	if err := n.checkDuplicateFile(); err != nil {
		return holder, err
	}
	if _, err := metastore.GetRow(n.Metadata, makeEpochKey(), &holder.PreviousEpoch); err != nil {
		return holder, err
	}
	holder.Process, holder.Epoch = rand.Uint64()|1, max(holder.PreviousEpoch+1, uint64(max(n.config.Clock.Now().UnixMilli(), 0)))
	return holder, n.saveEpoch(holder.Epoch)
}

// handleRefusal returns the error with which the node stops, or nil if it continues.
// No peer pins a gateway-only node, so that is refused only for a holder that answers.
func (n *Node) handleRefusal(refusal transport.Refusal) error {
	if !refusal.IsHolderAnswering {
		if !n.isRollbackRequired(refusal.Sender) && n.Endpoint.SucceedHolder(refusal.Holder) {
			n.config.Logger.Info("replacing a peer's record of an unreachable earlier process of this node", "address", refusal.Holder.Address)
			return nil
		}
		n.config.Logger.Warn("restarting to replace an unreachable process that had this node's ID and a newer data directory", "address", refusal.Holder.Address)
		if err := n.Host.RecordRollback(); err != nil {
			return err
		}
		if err := n.saveEpoch(refusal.Holder.Epoch); err != nil {
			return err
		}
		return errEpochTooLow
	}
	// The next process on this directory must not pass as the holder's successor.
	return errors.Join(n.makeDuplicateError(refusal.Holder.Address), n.saveEpoch(0), n.writeDuplicateFile(refusal.Holder.Address))
}

// isRollbackRequired reports whether a refusal by peer must make the replicas count as rolled back. Otherwise every
// replica has passed its start-up check in a group of which peer is no member.
func (n *Node) isRollbackRequired(peer cluster.NodeID) bool {
	return slices.ContainsFunc(n.Host.ListGroups(), func(group *multiraft.Group) bool {
		status := group.GetStatus()
		return status.State.IsChecking() || slices.Contains(n.Host.ListPeers(group.ID(), status.Membership), peer)
	})
}

func (n *Node) makeDuplicateError(holderAddress string) error {
	return fmt.Errorf("%w: node %q ran at %s while %s, a copy of its data directory, was started; the copy is kept; to use it once the other is gone for good, delete %s",
		ErrDuplicateNode, n.config.Name, holderAddress, n.config.DataDirectory, n.getDataPath(duplicateFileName))
}

func (n *Node) writeDuplicateFile(holderAddress string) error {
	fileSystem := n.environment.MetadataFileSystem
	file, err := fileSystem.Create(n.getDataPath(duplicateFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, holderAddress)
	return errors.Join(err, file.Sync(), file.Close(), metastore.SyncDirectory(fileSystem, n.config.DataDirectory))
}

func (n *Node) checkDuplicateFile() error {
	file, err := n.environment.MetadataFileSystem.Open(n.getDataPath(duplicateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	holderAddress, err := io.ReadAll(file)
	return errors.Join(n.makeDuplicateError(string(holderAddress)), err, file.Close())
}
