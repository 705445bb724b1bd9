package scrub

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

var mismatchMethod = peer.Method[checkpointRequest, peer.Empty]{Name: "scrub.mismatch", Class: transport.ClassMetadata}

// mismatchRow says that Replica was a suspect at the checkpoints FirstIndex and LastIndex.
type mismatchRow struct {
	Replica    cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	FirstIndex uint64            `cbor:"2,keyasint,omitempty"`
	LastIndex  uint64            `cbor:"3,keyasint,omitempty"`
}

func makeMismatchKey(group *multiraft.Group) []byte {
	return metastore.SpaceMismatch.MakeGroupKey(group.ID())
}

// readMismatch returns the zero row unless the node's present replica has an unresolved mismatch.
func readMismatch(reader pebble.Reader, group *multiraft.Group) (row mismatchRow, err error) {
	if _, err = metastore.GetRow(reader, makeMismatchKey(group), &row); row.Replica != group.GetStatus().ID {
		return mismatchRow{}, err
	}
	return row, err
}

// HasMismatch reports whether the replica's state differed from another voter's, and was not confirmed or discarded since.
func HasMismatch(reader pebble.Reader, group *multiraft.Group) (bool, error) {
	row, err := readMismatch(reader, group)
	return row.Replica != 0, err
}

func (s *Service) handleMismatch(_ context.Context, _ cluster.NodeID, request *checkpointRequest) (*peer.Empty, error) {
	group, err := s.getReplica(request)
	if err != nil {
		return nil, err
	}
	defer async.Signal(s.mismatchAdded)
	return &peer.Empty{}, s.updateMismatch(group, func(row mismatchRow) mismatchRow {
		if row.Replica == 0 {
			s.config.Logger.Error("the replica's state differs from that of another voter", "group", request.Group.String(), "index", request.Index)
		}
		return mismatchRow{Replica: request.Replica, FirstIndex: cmp.Or(row.FirstIndex, request.Index), LastIndex: request.Index}
	})
}

// updateMismatch durably replaces the replica's row with the result of update.
func (s *Service) updateMismatch(group *multiraft.Group, update func(mismatchRow) mismatchRow) error {
	s.mismatchMutex.Lock()
	row, err := readMismatch(s.config.Metadata, group)
	if err == nil {
		err = s.config.Metadata.Set(makeMismatchKey(group), codec.Marshal(update(row)), pebble.NoSync)
	}
	s.mismatchMutex.Unlock()
	if err != nil {
		return err
	}
	return s.config.Metadata.Sync()
}
