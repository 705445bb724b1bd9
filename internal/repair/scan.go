package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	scanPageSize = 4096
	// minScanInterval is the least time between the starts of two rounds of periodic scans.
	minScanInterval = time.Minute
	// A periodic scan pauses scanIdleFactor times as long as each page took, so a node spends 3% of a core on them.
	// maxScanPause keeps a page that has waited for a disk from stopping the scan.
	scanIdleFactor = 32
	maxScanPause   = time.Second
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

// scanIfRequired runs the reference scan if bodies may be missing without a row in the missing set.
func (w *worker) scanIfRequired() error {
	s := w.service
	basis, isRequired, err := s.readScanBasis(w.group)
	if err != nil || !isRequired {
		return err
	}
	if err := s.scans.Acquire(w.ctx, 1); err != nil {
		return err
	}
	defer s.scans.Release(1)
	if err := w.scan(true); err != nil {
		return err
	}
	return s.config.Metadata.Set(metastore.SpaceRepair.MakeGroupKey(w.group.ID()), codec.Marshal(basis), pebble.NoSync)
}

// runPeriodicScans scans one replica after another. They delete orphans, and find a missing body that no event announced.
func (s *Service) runPeriodicScans() {
	for delay := minScanInterval/2 + rand.N(minScanInterval); async.Sleep(s.ctx, delay); {
		start := time.Now()
		for _, w := range s.listWorkers() {
			if w.isBodyTarget() {
				appliedIndex := w.group.GetStatus().AppliedIndex
				s.logError("scan shard "+w.group.ID().String(), w.scan(false))
				w.endGracePeriod(appliedIndex)
				async.Signal(w.wakeup)
			}
		}
		delay = minScanInterval - time.Since(start)
	}
}

func (w *worker) scan(isRequired bool) (err error) {
	for after, isDone := (chunk.ID{}), false; !isDone && err == nil; {
		start := time.Now()
		after, isDone, err = w.service.scanPage(w.ctx, w.group.ID(), after, isRequired)
		if !isRequired {
			async.Sleep(w.ctx, min(scanIdleFactor*time.Since(start), maxScanPause))
		} else if !isDone && w.service.HasClientLoad() {
			yieldAfter(start)
		}
	}
	return err
}

// scanPage merge-joins a page of the chunk table with the body index. A reference without a counted body enters the
// missing set. A body without a reference is deleted if its epoch is closed in the same snapshot.
// An existing row of the missing set keeps its log index unless isRequired, when it may be from another log.
func (s *Service) scanPage(ctx context.Context, shardID cluster.GroupID, after chunk.ID, isRequired bool) (last chunk.ID, isDone bool, err error) {
	if err := ctx.Err(); err != nil {
		return last, false, err
	}
	view, err := s.openShardView(shardID, after)
	if err != nil {
		return last, false, err
	}
	defer func() { err = errors.Join(err, view.close()) }()
	batch := s.config.Metadata.NewBatch()
	defer batch.Close()
	var orphans []chunk.ID
	references, bodies := view.getReferences(), view.getBodies()
	missing := view.openCursor(metastore.SpaceMissing.MakeGroupKey(shardID))
	addMissing := func(id chunk.ID) {
		if isRequired || !missing.AdvanceTo(id) {
			err = errors.Join(err, setMissing(batch, shardID, id, 0))
		}
	}
	for count := 0; count < scanPageSize && (references.IsValid() || bodies.IsValid()); count++ {
		switch {
		case !bodies.IsValid() || references.IsValid() && references.GetID().Compare(bodies.GetID()) < 0:
			last = references.GetID()
			addMissing(last)
			references.Next()
		case references.IsValid() && references.GetID() == bodies.GetID():
			if last = references.GetID(); !bodies.IsCounted() {
				addMissing(last)
			}
			references.Next()
			bodies.Next()
		default:
			if last = bodies.GetID(); view.isEpochClosed(last) {
				orphans = append(orphans, last)
			}
			bodies.Next()
		}
	}
	if err = errors.Join(err, view.getError()); err != nil {
		return last, false, err
	}
	if len(orphans) > 0 && s.mayDeleteOrphans(ctx, shardID) {
		s.metrics.orphans.Add(float64(len(orphans)))
		err = s.bodies.DeleteNow(ctx, shardID, orphans...)
	}
	return last, !references.IsValid() && !bodies.IsValid(), errors.Join(err, batch.Commit(pebble.NoSync))
}
