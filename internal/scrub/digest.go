package scrub

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// pageSize is the number of row bytes after which a page ends. All replicas must use the same value.
const pageSize = 4 << 20

var (
	// sumMethod returns the sum that a replica maintains. It needs cluster.Version4, and reads no state row.
	sumMethod = peer.Method[checkpointRequest, Digest]{Name: "scrub.sum", Class: transport.ClassMetadata}
	// pageMethod hashes the stored rows of one page, which is a bounded step of a verification.
	pageMethod = peer.Method[checkpointRequest, Digest]{Name: "scrub.digest", Class: transport.ClassMetadata}
)

// checkpointRequest names one replica's view of a checkpoint, and the start of a page in it.
type checkpointRequest struct {
	Group   cluster.GroupID   `cbor:"1,keyasint,omitempty"`
	Replica cluster.ReplicaID `cbor:"2,keyasint,omitempty"`
	Index   uint64            `cbor:"3,keyasint,omitempty"`
	Start   []byte            `cbor:"4,keyasint,omitempty"`
}

// Digest describes one page, or the whole, of one voter's state at a checkpoint.
type Digest struct {
	Replica cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	// Error says why the voter gave no digest. The fields below it are then zero.
	Error string `cbor:"2,keyasint,omitempty"`
	// Hash covers the rows of the page and Next, or starts with the sum of the whole state.
	Hash [sha256.Size]byte `cbor:"3,keyasint"`
	// Next is the first key after the page, without the group's prefix. It is empty after the last row.
	Next      []byte `cbor:"4,keyasint,omitempty"`
	ByteCount int64  `cbor:"5,keyasint,omitempty"`
	// SnapshotIndex is the log index at which the voter last copied the state of another.
	SnapshotIndex uint64 `cbor:"6,keyasint,omitempty"`
	// MismatchIndex is the log index of the voter's first unresolved mismatch, or zero.
	MismatchIndex uint64 `cbor:"7,keyasint,omitempty"`
	// Index is that of the checkpoint. IsConfirmed means that other voters have confirmed the snapshot at SnapshotIndex.
	Index       uint64 `cbor:"8,keyasint,omitempty"`
	IsConfirmed bool   `cbor:"9,keyasint,omitempty"`
	// HasWrongRows is that of the voter's multiraft.Status. IsLeaving means that it is about to quarantine itself.
	HasWrongRows bool `cbor:"140,keyasint,omitempty" since:"4"`
	IsLeaving    bool `cbor:"141,keyasint,omitempty" since:"4"`
}

// isWitness reports whether the voter's state is more than a repetition of another's.
func (d Digest) isWitness() bool { return d.IsConfirmed }

func (s *Service) getReplica(request *checkpointRequest) (*multiraft.Group, error) {
	if group := s.config.Host.GetGroup(request.Group); group != nil && group.GetStatus().ID == request.Replica {
		return group, nil
	}
	return nil, fmt.Errorf("node has no replica %s of group %s", request.Replica, request.Group)
}

func (s *Service) handleSum(ctx context.Context, _ cluster.NodeID, request *checkpointRequest) (*Digest, error) {
	return s.readDigest(ctx, request, func(digest *Digest, rows pebble.Reader) error {
		sum, err := multiraft.ReadSum(rows, request.Group)
		binary.BigEndian.PutUint64(digest.Hash[:], sum)
		return err
	})
}

func (s *Service) handlePage(ctx context.Context, _ cluster.NodeID, request *checkpointRequest) (*Digest, error) {
	return s.readDigest(ctx, request, func(digest *Digest, rows pebble.Reader) error {
		return digest.hashPage(rows, request.Group, request.Start)
	})
}

func (s *Service) readDigest(ctx context.Context, request *checkpointRequest, setHash func(*Digest, pebble.Reader) error) (*Digest, error) {
	group, err := s.getReplica(request)
	if err != nil {
		return nil, err
	}
	mismatch, err := readMismatch(s.config.Metadata, group)
	if err != nil {
		return nil, err
	}
	digest := &Digest{Replica: request.Replica, Index: request.Index, MismatchIndex: mismatch.FirstIndex}
	err = group.ReadCheckpoint(ctx, request.Index, func(rows pebble.Reader) error {
		snapshot, err := readSnapshotRow(rows, group)
		digest.SnapshotIndex, digest.IsConfirmed = snapshot.Index, snapshot.Status == snapshotConfirmed
		return errors.Join(err, setHash(digest, rows))
	})
	r := s.findResolver(group)
	digest.HasWrongRows, digest.IsLeaving = group.GetStatus().HasWrongRows, r != nil && r.isLeaving.Load()
	// A replica that has left clears isLeaving, but stops before that.
	return digest, errors.Join(err, group.Context().Err())
}

// hashPage sets Hash, Next and ByteCount from the state rows of group, beginning at the key start.
func (d *Digest) hashPage(rows pebble.Reader, group cluster.GroupID, start []byte) error {
	iterator, err := metastore.NewPrefixIterator(rows, metastore.SpaceState.MakeGroupKey(group))
	if err != nil {
		return err
	}
	hasher := sha256.New()
	var encoded []byte
	for iterator.SeekGE(metastore.SpaceState.MakeGroupKey(group, start...)); iterator.Valid(); iterator.Next() {
		key, value := iterator.Key()[metastore.GroupPrefixSize:], iterator.Value()
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded[:0], uint64(len(key))), uint64(len(value)))
		encoded = append(append(encoded, key...), value...)
		// The first row of the next page is hashed too, so equal hashes imply equal values of Next.
		hasher.Write(encoded)
		if d.ByteCount >= pageSize {
			d.Next = bytes.Clone(key)
			break
		}
		d.ByteCount += int64(len(encoded))
	}
	hasher.Sum(d.Hash[:0])
	return errors.Join(iterator.Error(), iterator.Close())
}
