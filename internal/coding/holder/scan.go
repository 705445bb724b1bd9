package holder

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// scanPage is one page of the stripe table, joined with the body index.
type scanPage struct {
	*fragments.ListResponse
	// missing have no fragment that counts. unexpected are stored, and are in none of the node's slots of any stripe.
	missing    []fragments.Expected
	unexpected []chunk.ID
}

// getEpochStart returns an ID that precedes every stripe of epoch, and follows those of earlier epochs.
func getEpochStart(epoch chunk.Epoch) (id chunk.ID) {
	binary.BigEndian.PutUint32(id[:], uint32(epoch))
	return id
}

// readPage lists the stripes before it reads the index. A fragment is stored before its stripe commits, so one that
// the page calls missing is not merely on its way.
func (w *worker) readPage(ctx context.Context, request *fragments.ListRequest) (page scanPage, err error) {
	page.ListResponse, err = w.service.config.Client.ListFragments(ctx, request)
	if err != nil {
		return page, err
	}
	stored := w.service.bodies.OpenCursor(w.local.Metadata, w.local.Space, page.Range.After)
	// The limit keeps a page bounded while a node has only garbage. The next scan continues with the rest.
	skipBelow := func(end chunk.ID) {
		for ; stored.IsValid() && stored.GetID().Compare(end) < 0 && len(page.unexpected) < fragments.ListPageSize; stored.Next() {
			page.unexpected = append(page.unexpected, stored.GetID())
		}
	}
	var absentIDs []chunk.ID
	for _, expected := range page.Fragments {
		skipBelow(expected.Reference.ID)
		isIndexed := stored.AdvanceTo(expected.Reference.ID)
		if !isIndexed || !stored.IsCounted() || !hasHash(stored, expected.Reference.Hash) {
			page.missing = append(page.missing, expected)
		}
		if isIndexed {
			stored.Next()
		} else {
			absentIDs = append(absentIDs, expected.Reference.ID)
		}
	}
	if page.IsDone {
		skipBelow(getEpochStart(^chunk.Epoch(0)))
	} else {
		skipBelow(page.Last)
	}
	inherited, err := w.inheritFragments(absentIDs)
	page.missing = slices.DeleteFunc(page.missing, func(missing fragments.Expected) bool { return inherited[missing.Reference.ID] })
	return page, errors.Join(err, stored.Close())
}

// inheritFragments returns those of ids that count as copies afterwards. A concurrent census may be the one that links them.
func (w *worker) inheritFragments(ids []chunk.ID) (map[chunk.ID]bool, error) {
	if _, err := w.local.InheritBodies(ids); err != nil || len(ids) == 0 {
		return nil, err
	}
	isCounted, err := w.service.bodies.HasCountedBodies(w.local.Space, ids)
	inherited := map[chunk.ID]bool{}
	for index := range isCounted {
		inherited[ids[index]] = isCounted[index]
	}
	return inherited, err
}

func hasHash(stored *chunkstore.BodyCursor, hash chunk.Hash) bool {
	entry, err := chunkstore.ParseIndexValue(stored.GetValue())
	return err == nil && entry.Hash == hash
}

// walkPages passes each page from epoch on to visit, until that returns an error.
func (w *worker) walkPages(ctx context.Context, slots map[cluster.CodeID]int, epoch chunk.Epoch, visit func(scanPage) error) error {
	return w.walkUnseenPages(ctx, slots, epoch, nil, visit)
}

// walkUnseenPages is walkPages, except that it can omit the ranges of seen whose stripes are unchanged.
func (w *worker) walkUnseenPages(ctx context.Context, slots map[cluster.CodeID]int, epoch chunk.Epoch, seen []shard.StripeRange, visit func(scanPage) error) error {
	for after := getEpochStart(epoch); ; {
		page, err := w.readPage(ctx, &fragments.ListRequest{Shard: w.shard, Slots: slots, After: after, Seen: seen})
		if err == nil {
			err = visit(page)
		}
		if err != nil || page.IsDone {
			return err
		}
		after = page.Last
	}
}

// census is the result of a scan that neither fetches nor deletes.
type census struct {
	// startEpoch is where the scan began. cursor may be stored if no fragment is missing.
	startEpoch chunk.Epoch
	cursor     inventory.FragmentCursor
	// first is the first page, whose state precedes that of the others.
	first    *fragments.ListResponse
	backlogs map[cluster.CodeID]Backlog
	// hasGarbage means that a fragment is unexpected, and is not one of a stripe that may yet commit.
	hasGarbage bool
}

var (
	errOutdatedCursor = errors.New("the shard's membership has changed")
	errNoNewStripe    = errors.New("the shard has committed no stripe since the cursor was stored")
)

// takeCensus counts the missing fragments from the stored cursor on, or from the start if isFull or the cursor no longer holds.
// If skipsSeenStripes, it omits the pages that are unchanged since the scan that stored the cursor,
// and ends after one page unless the shard has committed a stripe since.
func (w *worker) takeCensus(ctx context.Context, slots map[cluster.CodeID]int, isFull, skipsSeenStripes bool) (*census, error) {
	cursor, err := w.local.ReadCursor()
	if err != nil {
		return nil, err
	}
	c := &census{startEpoch: cursor.Epoch, backlogs: map[cluster.CodeID]Backlog{}}
	if isFull || !maps.Equal(slots, cursor.Slots) {
		c.startEpoch, skipsSeenStripes = 0, false
	}
	if !skipsSeenStripes {
		cursor.Seen = nil
	}
	err = w.walkUnseenPages(ctx, slots, c.startEpoch, cursor.Seen, func(page scanPage) error {
		if c.first == nil {
			c.first = page.ListResponse
			c.cursor = inventory.FragmentCursor{Epoch: page.OldestOpenEpoch, Slots: slots, Generation: page.Generation, LossToken: cursor.LossToken, CommitCount: page.Coding.CommitCount}
		}
		if c.startEpoch > 0 && page.Generation != cursor.Generation {
			return errOutdatedCursor
		}
		if page.Last != (chunk.ID{}) && page.Last.Epoch() >= c.cursor.Epoch {
			c.cursor.Seen = append(c.cursor.Seen, page.Range)
		}
		for _, missing := range page.missing {
			backlog := c.backlogs[missing.Code]
			backlog.MissingCount, backlog.MissingBytes = backlog.MissingCount+1, backlog.MissingBytes+int64(missing.Reference.Size)
			c.backlogs[missing.Code] = backlog
		}
		c.hasGarbage = c.hasGarbage || len(page.listGarbage(slots)) > 0
		if skipsSeenStripes && page.Generation == cursor.Generation && page.Coding.CommitCount == cursor.CommitCount {
			return errNoNewStripe
		}
		return nil
	})
	switch {
	case errors.Is(err, errOutdatedCursor):
		return w.takeCensus(ctx, slots, true, false)
	case errors.Is(err, errNoNewStripe):
		return c, nil
	}
	return c, err
}

// listGarbage omits the unexpected fragments that are in one of slots and whose stripe may yet commit.
func (p scanPage) listGarbage(slots map[cluster.CodeID]int) (ids []chunk.ID) {
	var slotMask uint64
	for _, slot := range slots {
		slotMask |= 1 << slot
	}
	for _, id := range p.unexpected {
		if id.Epoch() < p.OldestOpenEpoch || slotMask>>id.GetSlot()&1 == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}
