package scrub

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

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

// MismatchCache saves each request the read of a row that almost no replica has. A state machine offers one through the
// method GetMismatchCache.
type MismatchCache struct {
	isAbsent, wasWritten atomic.Bool
	// checkedIndex is that of the latest snapshot that is known not to be snapshotUnchecked, or zero.
	checkedIndex atomic.Uint64
}

func getMismatchCache(group *multiraft.Group) *MismatchCache {
	if machine, hasCache := group.GetStateMachine().(interface{ GetMismatchCache() *MismatchCache }); hasCache {
		return machine.GetMismatchCache()
	}
	return &MismatchCache{}
}

// readMismatch returns the zero row unless the node's present replica has an unresolved mismatch.
func readMismatch(reader pebble.Reader, group *multiraft.Group) (row mismatchRow, err error) {
	cache := getMismatchCache(group)
	if cache.isAbsent.Load() && !cache.wasWritten.Load() {
		return mismatchRow{}, nil
	}
	if _, err = metastore.GetRow(reader, makeMismatchKey(group), &row); row.Replica != group.GetStatus().ID {
		cache.isAbsent.Store(err == nil)
		return mismatchRow{}, err
	}
	return row, err
}

// HasMismatch reports whether the replica's rows differ from their digest, or whether its state differed from another
// voter's and was not confirmed or discarded since.
func HasMismatch(reader pebble.Reader, group *multiraft.Group) (bool, error) {
	row, err := readMismatch(reader, group)
	return row.Replica != 0 || group.GetStatus().HasWrongRows, err
}

func (s *Service) handleMismatch(_ context.Context, _ cluster.NodeID, request *checkpointRequest) (*peer.Empty, error) {
	group, err := s.getReplica(request)
	if err != nil {
		return nil, err
	}
	if group.GetStatus().HasWrongRows {
		return &peer.Empty{}, nil
	}
	defer func() {
		if r := s.findResolver(group); r != nil {
			r.isComparisonDue.Store(true)
			r.task.Wake()
		}
	}()
	return &peer.Empty{}, s.updateMismatch(group, func(row mismatchRow) mismatchRow {
		if row.Replica == 0 {
			s.config.Logger.Error("the replica's state differs from that of another voter", "group", request.Group.String(), "index", request.Index)
		}
		return mismatchRow{Replica: request.Replica, FirstIndex: cmp.Or(row.FirstIndex, request.Index), LastIndex: request.Index}
	})
}

// clearMismatch removes resolved, which may be the zero row. It fails if a comparison has found a new difference since.
func (s *Service) clearMismatch(group *multiraft.Group, resolved mismatchRow) (changeErr error) {
	if resolved.Replica == 0 {
		return nil
	}
	err := s.updateMismatch(group, func(row mismatchRow) mismatchRow {
		if row != resolved {
			changeErr = errors.New("the replica differed again during its comparison")
			return row
		}
		return mismatchRow{}
	})
	return errors.Join(err, changeErr)
}

// updateMismatch durably replaces the replica's row with the result of update.
func (s *Service) updateMismatch(group *multiraft.Group, update func(mismatchRow) mismatchRow) error {
	s.mismatchMutex.Lock()
	row, err := readMismatch(s.config.Metadata, group)
	if err == nil {
		if row = update(row); row.Replica != 0 {
			getMismatchCache(group).wasWritten.Store(true)
		}
		err = s.config.Metadata.Set(makeMismatchKey(group), codec.Marshal(row), pebble.NoSync)
	}
	s.mismatchMutex.Unlock()
	if err != nil {
		return err
	}
	return s.config.Metadata.Sync()
}
