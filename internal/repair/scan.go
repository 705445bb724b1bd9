package repair

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/codec"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/multiraft"
)

const (
	scanPageSize = 4096
	// minScanInterval and scanIdleFactor space the periodic scans, so that they take at most 1% of the time.
	minScanInterval = time.Minute
	scanIdleFactor  = 100
)

// scanBasis is everything whose change can make bodies missing without a row in the missing set.
// A replica requires a scan while its basis differs from the one at the start of its last finished scan.
type scanBasis struct {
	Replica       cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	SnapshotIndex uint64            `cbor:"2,keyasint,omitempty"`
	// LossToken changes with each loss of a disk or a segment.
	LossToken uint64 `cbor:"3,keyasint,omitempty"`
}

func makeLossTokenKey() []byte { return metastore.SpaceNode.MakeNamedKey("body-loss-token") }

func (s *Service) readScanBasis(group *multiraft.Group) (basis scanBasis, isScanRequired bool, err error) {
	var scanned scanBasis
	_, scannedErr := metastore.GetRow(s.config.Metadata, metastore.SpaceRepair.MakeGroupKey(group.ID()), &scanned)
	_, tokenErr := metastore.GetRow(s.config.Metadata, makeLossTokenKey(), &basis.LossToken)
	basis.Replica = group.GetStatus().ID
	basis.SnapshotIndex, err = multiraft.GetSnapshotIndex(s.config.Metadata, group.ID())
	err = errors.Join(err, scannedErr, tokenErr)
	return basis, err != nil || basis != scanned, err
}

// scanIfDue runs the reference scan if it is required or its interval has passed.
func (w *worker) scanIfDue(ctx context.Context) error {
	s := w.service
	basis, isRequired, err := s.readScanBasis(w.group)
	if err != nil || !isRequired && time.Now().Before(w.nextScan) {
		return err
	}
	if err := s.scans.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.scans.Release(1)
	start := time.Now()
	for after, isDone := (chunk.ID{}), false; !isDone; {
		pageStart := time.Now()
		if after, isDone, err = s.scanPage(ctx, w.group.ID(), after); err != nil {
			return err
		}
		if !isDone && (!isRequired || s.Foreground.HasClientLoad()) {
			yieldAfter(pageStart)
		}
	}
	w.nextScan = time.Now().Add(max(minScanInterval, scanIdleFactor*time.Since(start)))
	if !isRequired {
		return nil
	}
	return s.config.Metadata.Set(metastore.SpaceRepair.MakeGroupKey(w.group.ID()), codec.Marshal(basis), pebble.NoSync)
}

// scanPage merge-joins a page of the chunk table with the body index. A reference without a counted body enters the
// missing set. A body without a reference is deleted if its epoch is closed in the same snapshot.
func (s *Service) scanPage(ctx context.Context, shardID cluster.GroupID, after chunk.ID) (last chunk.ID, isDone bool, err error) {
	if err := ctx.Err(); err != nil {
		return last, false, err
	}
	view, err := openShardView(s.config.Metadata, shardID, after)
	if err != nil {
		return last, false, err
	}
	defer func() { err = errors.Join(err, view.close()) }()
	batch := s.config.Metadata.NewBatch()
	defer batch.Close()
	var orphans []chunk.ID
	references, bodies := view.getReferences(), view.getBodies()
	for count := 0; count < scanPageSize && (references.isValid() || bodies.isValid()); count++ {
		switch {
		case !bodies.isValid() || references.isValid() && references.getID().Compare(bodies.getID()) < 0:
			last = references.getID()
			err = errors.Join(err, setMissing(batch, shardID, last, 0))
			references.next()
		case references.isValid() && references.getID() == bodies.getID():
			if last = references.getID(); !s.isCounted(bodies) {
				err = errors.Join(err, setMissing(batch, shardID, last, 0))
			}
			references.next()
			bodies.next()
		default:
			if last = bodies.getID(); view.isEpochClosed(last) {
				orphans = append(orphans, last)
			}
			bodies.next()
		}
	}
	if err = errors.Join(err, view.getError()); err != nil {
		return last, false, err
	}
	if len(orphans) > 0 && s.mayDeleteOrphans(ctx, shardID) {
		s.metrics.orphans.Add(float64(len(orphans)))
		err = s.bodies.DeleteNow(ctx, shardID, orphans...)
	}
	return last, !references.isValid() && !bodies.isValid(), errors.Join(err, batch.Commit(pebble.NoSync))
}
