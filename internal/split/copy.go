package split

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// pageBytes is about the size of one entry in the child's log.
	pageBytes = 128 << 10
	// The parent is cut once a round has at most maxFinalBytes of changes, or after maxCatchUpCount rounds.
	maxFinalBytes   = 32 << 10
	maxCatchUpCount = 16
)

// rowCopy is one attempt to make a child equal to its parent.
type rowCopy struct {
	*driver
	journal            *replica.Journal
	copier             shard.Copier
	attempt, pageCount uint64
}

// copyRows returns nil once the parent is cut and the child is activated with the rows of one later state of the parent.
// isCut means that an earlier attempt has cut the parent, so an activated child may have served.
func (d *driver) copyRows(ctx context.Context, m *cluster.Map, isCut bool) (err error) {
	c, childID := &rowCopy{driver: d, copier: shard.Copier{Shard: d.shard.ID()}}, d.progress.child.id
	var stop func()
	c.journal, stop = d.shard.StartJournal()
	defer stop()
	if c.attempt, err = d.shard.ProposeSplit(ctx, &object.Split{Step: object.SplitBegin}); err != nil {
		return err
	}
	child, kept := m.Shards[childID], m.GetRange(d.shard.ID())
	if state := d.shard.GetShardState().Split; isCut != (state.HasRange() && !state.Range.Contains(child.StartPosition)) {
		return errors.New("another step has changed the shard's range")
	}
	// From here on, no earlier attempt can activate the child.
	if _, err := d.progress.child.call(ctx, &object.Split{Step: object.SplitReset, Attempt: c.attempt, KeepsActivated: isCut}); err != nil {
		return err
	}
	if isCut && !child.IsServing() {
		if err := d.reopenRange(ctx, m, c.attempt); err != nil {
			return err
		}
	}
	if _, err := d.addRoutes(ctx); err != nil && !child.IsServing() {
		return err
	}
	if err := c.copyAndVerify(ctx); err != nil {
		return err
	}
	if kept.Last = child.StartPosition - 1; !child.IsServing() {
		if err := c.cutParent(ctx, kept); err != nil {
			return err
		}
	}
	return c.activateChild(ctx, &object.Split{Step: object.SplitActivate, Range: m.GetRange(childID), SequenceBase: child.Split.SequenceBase, IsRecovery: child.IsServing()})
}

// copyAndVerify copies every row. The child's rows then have the sum that the parent's voters have maintained and agree on,
// so an error in this replica's rows does not become the truth of a new group.
func (c *rowCopy) copyAndVerify(ctx context.Context) error {
	var expectedSum uint64
	for !c.copier.IsDone() {
		if _, err := c.copyRound(ctx, func(rows pebble.Reader) (err error) {
			expectedSum, err = readRowSum(rows, c.shard.ID())
			return err
		}); err != nil {
			return err
		}
	}
	status, err := c.progress.child.call(ctx, nil)
	switch {
	case err != nil:
		return err
	case status.RowSum == nil:
		return multiraft.ErrNoDigest
	case *status.RowSum != expectedSum:
		// If the rows are wrong here, the check hands the leadership over.
		_, err := c.shard.CheckRows(ctx)
		return errors.Join(fmt.Errorf("the copied rows have the sum %016x, expected %016x", *status.RowSum, expectedSum), err)
	}
	return scrub.ConfirmSums(ctx, c.config.Endpoint, c.shard.ID())
}

// cutParent first catches up, and checks that the control group answers. So the keys of the child pause for few commits.
func (c *rowCopy) cutParent(ctx context.Context, kept cluster.PositionRange) error {
	for roundCount := 1; ; roundCount++ {
		absent, err := c.addRoutes(ctx)
		if err != nil {
			return err
		}
		m, err := c.config.Control.SyncMap(ctx)
		if err != nil || m.GetPlacement(c.progress.child.id).GetSplitPhase() != cluster.SplitPending {
			return cmp.Or(err, errors.New("the child is no longer pending"))
		}
		byteCount, err := c.copyRound(ctx, nil)
		if err != nil {
			return err
		}
		if byteCount > maxFinalBytes && roundCount < maxCatchUpCount {
			continue
		}
		err = c.propose(ctx, &object.Split{Step: object.SplitCut, Attempt: c.attempt, Range: kept, AbsentBuckets: absent})
		if !errors.Is(err, shard.ErrUnroutedBucket) || roundCount >= 2*maxCatchUpCount {
			return err
		}
	}
}

// activateChild adds the routes that the copied rows lack. The parent serves its own keys after the cut, so a bucket
// can get its first rows then. Without a route, the child would list those rows as its own, and never purge them.
func (c *rowCopy) activateChild(ctx context.Context, activation *object.Split) error {
	var unrouted []shard.UnroutedBucket
	changes, err := c.readChanges(ctx, func(rows pebble.Reader) (err error) {
		if unrouted, err = shard.ListUnroutedBuckets(rows, c.shard.ID()); err == nil {
			activation.ParentState, _, err = shard.ReadStateRow(rows, c.shard.ID())
		}
		return err
	})
	if err != nil {
		return err
	}
	// An orphaned bucket does not prevent the refill of a published child. Any other split has checked for one before its cut.
	routes, _, err := c.findRoutes(ctx, unrouted)
	if err != nil && !errors.As(err, new(fatalError)) {
		return err
	}
	changes = append(changes, shard.MakeRouteChanges(routes)...)
	activation.SequenceBase = max(activation.SequenceBase, c.computeSequenceLimit())
	return c.sendChanges(ctx, changes, activation)
}

// copyRound copies the changed rows and the next page, and returns their size.
func (c *rowCopy) copyRound(ctx context.Context, inspect func(pebble.Reader) error) (byteCount int, err error) {
	changes, err := c.readChanges(ctx, inspect)
	if err != nil {
		return 0, err
	}
	for _, change := range changes {
		byteCount += len(change.Key) + len(change.Value)
	}
	send := func() error { return c.sendChanges(ctx, changes, &object.Split{Step: object.SplitImport}) }
	if c.copier.IsDone() {
		return byteCount, send()
	}
	return byteCount, c.runPaced(ctx, byteCount, maxPaceDelay, send)
}

// readChanges calls inspect, unless that is nil, with the rows that the changes lead to.
func (c *rowCopy) readChanges(ctx context.Context, inspect func(pebble.Reader) error) ([]object.RowChange, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	taken, err := c.journal.TakeChanges(ctx)
	if err != nil {
		return nil, err
	}
	defer taken.Rows.Close()
	changes, err := c.copier.ReadChanges(taken.Rows, taken.DeletedPrefixes, taken.WrittenKeys, pageBytes)
	if err == nil && inspect != nil {
		err = inspect(taken.Rows)
	}
	// A follower may have installed a snapshot, and a replica that has stopped may have lost its rows.
	if err == nil && (!c.shard.CanServe() || c.shard.Context().Err() != nil) {
		err = multiraft.ErrNotLeader
	}
	return changes, err
}

// sendChanges commits changes in pages, of which last is the final one.
func (c *rowCopy) sendChanges(ctx context.Context, changes []object.RowChange, last *object.Split) error {
	for page := (*object.Split)(nil); page != last; c.pageCount++ {
		count := 0
		for byteCount := 0; count < len(changes) && byteCount < 2*pageBytes; count++ {
			byteCount += len(changes[count].Key) + len(changes[count].Value)
		}
		if page = last; count < len(changes) {
			page = &object.Split{Step: object.SplitImport}
		}
		page.Attempt, page.PageIndex, page.Rows, changes = c.attempt, c.pageCount, changes[:count], changes[count:]
		if _, err := c.progress.child.call(ctx, page); err != nil {
			return err
		}
	}
	return nil
}
