package multiraft

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

// From cluster.Version4 on, each replica maintains a digest of its state rows in the batches that change them.
// Its sum depends only on the rows, so it is equal on all replicas at an applied index, whenever each began it.

const (
	// A scan of all rows pauses for sumPause after each sumStepBytes, which limits it to 32 MiB/s.
	sumStepBytes = 512 << 10
	sumPause     = time.Second / 64
)

var (
	// ErrWrongRows means that rows were lost, restored or altered although their checksums are valid.
	ErrWrongRows = errors.New("the rows differ from their digest")
	// ErrNoDigest means that the replica has not computed its first sum.
	ErrNoDigest = errors.New("the replica has no digest of its rows")
)

// TrackingMachine is a StateMachine that reports its reads to a tracker of its own, or that has sections.
type TrackingMachine interface {
	GetTracker() *rowdigest.Tracker
}

type digestRow struct {
	Digest *rowdigest.Digest `cbor:"1,keyasint"`
	// HasWrongRows is the value of the Status field.
	HasWrongRows bool `cbor:"2,keyasint,omitempty"`
}

// digestState belongs to the group's goroutine.
type digestState struct {
	// Digest is nil until the first sum has begun. It is not stored while it is partial.
	digestRow
	tracker *rowdigest.Tracker
	// cancelFirstSum ends the goroutine of startFirstSum, if there is one.
	cancelFirstSum context.CancelFunc
}

func (s *digestState) isComplete() bool { return s.Digest != nil && !s.Digest.IsPartial() }

// ReadSum returns the sum of the digest of the node's replica of group, or ErrNoDigest.
func ReadSum(reader pebble.Reader, group cluster.GroupID) (uint64, error) {
	var row digestRow
	if isFound, err := metastore.GetRow(reader, makeRowKey(group, rowDigest), &row); err != nil {
		return 0, err
	} else if !isFound {
		return 0, ErrNoDigest
	}
	return row.Digest.GetSum(), nil
}

// RebuildDigest stores the digest of the present rows of group, whose state machine is machine. No Host is open on store.
func RebuildDigest(store *metastore.Store, group cluster.GroupID, machine TrackingMachine) error {
	digest := &rowdigest.Digest{}
	if err := metastore.ScanPrefix(store, metastore.SpaceState.MakeGroupKey(group), func(key, value []byte) error {
		digest.AddRow(machine.GetTracker().GetLayout(), key, value)
		return nil
	}); err != nil {
		return err
	}
	return setRow(store, group, rowDigest, digestRow{Digest: digest})
}

func newTracker(group cluster.GroupID, machine StateMachine) *rowdigest.Tracker {
	if tracking, isTracking := machine.(TrackingMachine); isTracking {
		return tracking.GetTracker()
	}
	return rowdigest.NewTracker(group, nil)
}

// loadDigest adopts the stored digest, at a start and after the rows or their digest were replaced.
func (g *Group) loadDigest() error {
	if g.digest.cancelFirstSum != nil {
		g.digest.cancelFirstSum()
	}
	g.digest.tracker.ForgetRows()
	g.digest.digestRow = digestRow{}
	_, err := metastore.GetRow(g.host.config.Metadata, makeRowKey(g.id, rowDigest), &g.digest.digestRow)
	g.publishWrongRows()
	return err
}

func (g *Group) publishWrongRows() {
	if g.status.Load().HasWrongRows != g.digest.HasWrongRows {
		g.updateStatus(func(status *Status) { status.HasWrongRows = g.digest.HasWrongRows })
	}
}

// beginDigestBatch precedes the first entry of batch.
func (g *Group) beginDigestBatch(batch *pebble.Batch) {
	if g.digest.Digest != nil {
		g.digest.tracker.BeginBatch(batch)
	}
}

// finishDigestBatch follows the last entry of batch, and adds the new digest to it.
func (g *Group) finishDigestBatch(batch *pebble.Batch) error {
	if g.digest.Digest == nil {
		return nil
	}
	hasWrites, err := g.digest.tracker.FinishBatch(g.host.config.Metadata, g.digest.Digest)
	if err != nil || !hasWrites || g.digest.Digest.IsPartial() {
		return err
	}
	return setRow(batch, g.id, rowDigest, &g.digest.digestRow)
}

// startFirstSum computes the digest of a replica that has rows but no digest, once the cluster version allows one.
// Apply continues meanwhile, and collects its changes in a partial digest. After a restart the sum begins again.
func (g *Group) startFirstSum() {
	if g.digest.Digest != nil || g.storage.applied.Index == 0 {
		return
	}
	ctx, cancel := context.WithCancel(g.ctx)
	g.digest.cancelFirstSum = cancel
	g.tasks.Go(func() {
		for m, changed := g.host.config.Maps.WatchMap(); m == nil || m.ClusterVersion < cluster.Version4; m, changed = g.host.config.Maps.WatchMap() {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
		}
		select {
		case <-ctx.Done():
			return
		case g.host.firstSumSlot <- struct{}{}:
		}
		defer func() { <-g.host.firstSumSlot }()
		base, _, err := g.sumRows(ctx, func() error {
			g.digest.Digest = rowdigest.NewPartial()
			return nil
		})
		g.post(func() {
			if ctx.Err() == nil {
				g.host.requireNoError(err)
				g.digest.Digest.Complete(base)
				g.host.requireNoError(setRow(g.host.config.Metadata, g.id, rowDigest, &g.digest.digestRow))
			}
		})
	})
}

// sumRows calls prepare on the group's goroutine unless ctx has ended, and then scans the rows as of that call.
func (g *Group) sumRows(ctx context.Context, prepare func() error) (_ *rowdigest.Digest, byteCount int64, _ error) {
	type sumResult struct {
		digest    rowdigest.Digest
		byteCount int64
		err       error
	}
	results := make(chan *sumResult, 1)
	g.post(func() {
		result := &sumResult{err: ctx.Err()}
		if result.err == nil {
			result.err = prepare()
		}
		if result.err != nil {
			results <- result
			return
		}
		rows, layout := g.openStateSnapshot(), g.digest.tracker.GetLayout()
		g.tasks.Go(func() {
			nextPauseBytes := int64(sumStepBytes)
			result.err = errors.Join(metastore.ScanPrefix(rows, metastore.SpaceState.MakeGroupKey(g.id), func(key, value []byte) error {
				result.digest.AddRow(layout, key, value)
				if result.byteCount += int64(len(key) + len(value)); result.byteCount < nextPauseBytes {
					return nil
				}
				nextPauseBytes += sumStepBytes
				async.Sleep(g.ctx, sumPause)
				return errors.Join(ctx.Err(), g.ctx.Err())
			}), rows.Close())
			results <- result
		})
	})
	result, err := awaitResult(ctx, g, results)
	if err != nil {
		return nil, 0, err
	}
	return &result.digest, result.byteCount, result.err
}

// CheckRows compares the replica's rows with their digest, and returns their size. If they differ, it sets
// Status.HasWrongRows durably, and returns no error.
func (g *Group) CheckRows(ctx context.Context) (byteCount int64, err error) {
	var checked *rowdigest.Digest
	var expectedSum uint64
	actual, byteCount, err := g.sumRows(ctx, func() error {
		if !g.digest.isComplete() {
			return ErrNoDigest
		}
		checked, expectedSum = g.digest.Digest, g.digest.Digest.GetSum()
		return nil
	})
	if err != nil || actual.GetSum() == expectedSum {
		return byteCount, err
	}
	if _, err := callInGroup(ctx, g, func() bool { g.recordWrongRows(checked, actual.GetSum(), expectedSum); return true }); err != nil {
		return byteCount, err
	}
	return byteCount, g.host.config.Metadata.Sync()
}

// recordWrongRows does nothing if a snapshot or AcceptRows has replaced checked since.
func (g *Group) recordWrongRows(checked *rowdigest.Digest, actualSum, expectedSum uint64) {
	if g.digest.Digest != checked || g.digest.HasWrongRows {
		return
	}
	g.logger.Error("the replica's rows differ from their digest", "sum", fmt.Sprintf("%016x", actualSum), "expected_sum", fmt.Sprintf("%016x", expectedSum))
	g.digest.HasWrongRows = true
	g.host.requireNoError(setRow(g.host.config.Metadata, g.id, rowDigest, &g.digest.digestRow))
	g.publishWrongRows()
}

// AcceptRows discards the replica's digest, and starts to compute that of its present rows, whatever they are.
func (g *Group) AcceptRows(ctx context.Context) error {
	_, err := callInGroup(ctx, g, func() bool {
		if g.digest.HasWrongRows {
			g.logger.Warn("accepting rows that differ from their digest")
		}
		g.host.requireNoError(g.host.config.Metadata.Delete(makeRowKey(g.id, rowDigest), pebble.NoSync))
		g.host.requireNoError(g.loadDigest())
		g.startFirstSum()
		return true
	})
	if err != nil {
		return err
	}
	return g.host.config.Metadata.Sync()
}

// GetTruncatedIndex returns the index before the first entry of the log. A member whose log ends below it needs a snapshot.
func (g *Group) GetTruncatedIndex(ctx context.Context) (uint64, error) {
	return callInGroup(ctx, g, func() uint64 { return g.storage.truncated.Index })
}
