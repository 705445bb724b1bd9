package holder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// maxFailureCount is the number of consecutive fragments after whose failure a pass ends, because no disk or peer works.
const maxFailureCount = 64

// healing is one attempt at each fragment that the slots of a shard lack.
type healing struct {
	*worker
	slots     map[cluster.CodeID]int
	jobs      sync.WaitGroup
	startTime time.Time

	resultMutex               sync.Mutex
	storedCount, failureCount int
	storedBytes               int64
	failure                   error

	// The remaining fields belong to the goroutine of healSlots.
	// undecodable counts, by code, the live members whose fragment can be neither read nor decoded.
	undecodable map[cluster.CodeID]Backlog
	// unmatched are the members that await decodeUnmatched.
	unmatched []unmatchedMember
}

// unmatchedMember is a live member of an undecodable stripe for which no node has a fragment with its hash.
type unmatchedMember struct {
	fragments.Expected
	hasSilentNode, isDecoded bool
}

// healSlots reports whether it has stored a fragment, and returns an error if one is still missing.
func (w *worker) healSlots(ctx context.Context, slots map[cluster.CodeID]int, startEpoch chunk.Epoch) (hasAdvanced bool, err error) {
	h := &healing{worker: w, slots: slots, startTime: time.Now(), undecodable: map[cluster.CodeID]Backlog{}}
	err = w.walkPages(ctx, slots, startEpoch, func(page scanPage) error {
		for missing := range slices.Chunk(page.missing, fragments.MaxIDCount) {
			if err := h.startJobs(ctx, missing); err != nil {
				return err
			}
		}
		return nil
	})
	h.decodeUnmatched(ctx)
	h.jobs.Wait()
	err = cmp.Or(err, h.failure)
	w.updateReports(func(report *SlotReport) {
		backlog, found := &report.Backlog, h.undecodable[report.Code]
		backlog.LostChunkCount, backlog.UnreachableChunkCount, backlog.StallReason = found.LostChunkCount, found.UnreachableChunkCount, ""
		if err != nil && h.storedCount == 0 {
			backlog.StallReason = err.Error()
		}
	})
	return h.storedCount > 0, err
}

// startJobs locates the stripes of missing, and starts to fetch each fragment once it is the node's nearest to loss.
func (h *healing) startJobs(ctx context.Context, missing []fragments.Expected) error {
	s, request := h.service, &fragments.StripesRequest{Shard: h.shard}
	for _, expected := range missing {
		request.IDs = append(request.IDs, expected.Reference.ID.GetStripeID())
		// The survey would count a fragment with another hash. The usual error says that there is none.
		_ = s.quarantineIfMismatched(h.local.Space, expected.Reference)
	}
	response, err := s.config.Client.GetStripes(ctx, request)
	if err != nil {
		return err
	}
	survey, undecodable := s.config.Client.SurveyStripes(ctx, h.shard, response.Stripes), &fragments.StripesRequest{Shard: h.shard}
	var jobs []*fragments.DecodeRequest
	var undecodableIndexes []int
	for index, stripe := range response.Stripes {
		if job := h.planJob(stripe, survey.Holdings[index]); job != nil {
			jobs = append(jobs, job)
		} else {
			undecodableIndexes, undecodable.IDs = append(undecodableIndexes, index), append(undecodable.IDs, stripe.ID)
		}
	}
	if len(undecodable.IDs) > 0 {
		for _, index := range h.restoreMovedMembers(ctx, response.Stripes, undecodableIndexes) {
			h.recordUndecodable(response.Stripes[index], survey, index)
		}
		if len(h.unmatched) >= fragments.MaxSearchCount {
			h.decodeUnmatched(ctx)
		}
		for _, node := range s.config.Control.GetMap().GetPlacement(h.shard).Nodes {
			// The next pass repeats the hint.
			_, _ = fragments.CallWithTimeout(ctx, s.config.Client, fragments.RecodeMethod, node, undecodable)
		}
	}
	slices.SortStableFunc(jobs, func(a, b *fragments.DecodeRequest) int { return cmp.Compare(a.Priority, b.Priority) })
	for _, job := range jobs {
		release, err := s.fetches.Acquire(ctx, job.Priority, int64(job.Stripe.Fragments[job.Slot].Size))
		if err != nil {
			return err
		}
		h.jobs.Go(func() {
			defer release()
			h.recordResult(fragments.Expected{Code: job.Stripe.Code, Reference: job.Stripe.GetReference(job.Slot)}, h.runJob(ctx, job))
		})
		if err := h.checkProgress(); err != nil {
			return err
		}
	}
	return nil
}

// restoreMovedMembers searches by hash for the node's live members of the stripes at indexes, and returns the indexes
// without a match. A recovery can bring back a stripe that was deleted after its members had been coded again. Their
// later fragments then have no stripe, and stay only while the orphan deletion is suspended.
func (h *healing) restoreMovedMembers(ctx context.Context, stripes []*object.Stripe, indexes []int) (remaining []int) {
	s := h.service
	if !s.config.Control.GetMap().GetPlacement(h.shard).IsOrphanDeletionSuspended {
		return indexes
	}
	references := make([]chunk.Reference, len(indexes))
	for position, index := range indexes {
		references[position] = stripes[index].GetReference(h.slots[stripes[index].Code])
	}
	for position, matches := range s.config.Client.FindByHash(ctx, h.shard, references) {
		stripe, reference := stripes[indexes[position]], references[position]
		var body *buffer.Buffer
		if stripe.Fragments[reference.ID.GetSlot()].IsLive() {
			body = s.config.Client.ReadMatch(ctx, h.shard, reference, matches)
		}
		if body == nil {
			remaining = append(remaining, indexes[position])
			continue
		}
		h.storeMovedMember(ctx, fragments.Expected{Code: stripe.Code, Reference: reference}, body)
		body.Release()
	}
	return remaining
}

// storeMovedMember borrows body.
func (h *healing) storeMovedMember(ctx context.Context, member fragments.Expected, body *buffer.Buffer) {
	h.recordResult(member, h.service.storeFragment(ctx, h.shard, member.Reference, body, 0, false))
}

// decodeUnmatched restores the members whose later fragment is lost too, and counts the others as undecodable.
func (h *healing) decodeUnmatched(ctx context.Context) {
	references := make([]chunk.Reference, len(h.unmatched))
	for index, member := range h.unmatched {
		references[index] = member.Reference
	}
	err := h.service.config.Client.DecodeOrphans(ctx, h.shard, references, func(index int, body *buffer.Buffer) error {
		h.unmatched[index].isDecoded = true
		h.storeMovedMember(ctx, h.unmatched[index].Expected, body)
		return nil
	})
	for _, member := range h.unmatched {
		found := h.undecodable[member.Code]
		switch {
		case member.isDecoded:
		case member.hasSilentNode || err != nil:
			found.UnreachableChunkCount++
		default:
			found.LostChunkCount++
		}
		h.undecodable[member.Code] = found
	}
	h.unmatched = nil
}

// planJob returns nil if the node's fragment of stripe is nowhere, and too few others are known.
func (h *healing) planJob(stripe *object.Stripe, holding fragments.Holding) *fragments.DecodeRequest {
	job := &fragments.DecodeRequest{Shard: h.shard, Stripe: stripe, Sources: holding.Indexed, Slot: h.slots[stripe.Code]}
	spareCount := holding.Counted.CountSpare(stripe)
	if job.Priority = fragments.Priority(max(spareCount, 0)); spareCount == stripe.Code.GetParityCount() {
		job.Priority = fragments.PriorityMove
	}
	if len(job.Sources[job.Slot]) == 0 && job.Sources.CountSpare(stripe) < 0 {
		return nil
	}
	return job
}

func (h *healing) runJob(ctx context.Context, job *fragments.DecodeRequest) error {
	body, err := h.service.config.Client.FetchFragment(ctx, &fragments.Decoding{DecodeRequest: *job})
	if err != nil {
		return err
	}
	defer body.Release()
	return h.service.storeFragment(ctx, h.shard, job.Stripe.GetReference(job.Slot), body, job.Priority, false)
}

func (h *healing) recordResult(fragment fragments.Expected, err error) {
	h.resultMutex.Lock()
	defer h.resultMutex.Unlock()
	if err != nil {
		h.failureCount, h.failure = h.failureCount+1, err
		return
	}
	size := int64(fragment.Reference.Size)
	h.storedCount, h.storedBytes, h.failureCount = h.storedCount+1, h.storedBytes+size, 0
	// The slots of a pass share its rate.
	seconds := max(time.Since(h.startTime), time.Millisecond).Seconds() * float64(len(h.slots))
	h.service.metrics.rebuiltFragments.Inc()
	h.service.metrics.rebuiltBytes.Add(float64(size))
	h.updateReports(func(report *SlotReport) {
		report.Backlog.FragmentsPerSecond, report.Backlog.BytesPerSecond = float64(h.storedCount)/seconds, float64(h.storedBytes)/seconds
		if backlog := &report.Backlog; report.Code == fragment.Code {
			backlog.MissingCount, backlog.MissingBytes, backlog.StallReason = max(backlog.MissingCount-1, 0), max(backlog.MissingBytes-size, 0), ""
		}
	})
}

func (h *healing) recordUndecodable(stripe *object.Stripe, survey *fragments.Survey, index int) {
	h.resultMutex.Lock()
	defer h.resultMutex.Unlock()
	h.failure = fmt.Errorf("a stripe of code %s lacks %d fragments", stripe.Code, stripe.Code.GetParityCount()-survey.Holdings[index].Indexed.CountSpare(stripe))
	if slot := h.slots[stripe.Code]; stripe.Fragments[slot].IsLive() {
		member := fragments.Expected{Code: stripe.Code, Reference: stripe.GetReference(slot)}
		h.unmatched = append(h.unmatched, unmatchedMember{Expected: member, hasSilentNode: len(survey.SilentNodes) > 0})
	}
}

// checkProgress returns an error if further jobs would fail too, or are for slots that the node no longer has.
func (h *healing) checkProgress() error {
	h.resultMutex.Lock()
	defer h.resultMutex.Unlock()
	if h.failureCount >= maxFailureCount {
		return h.failure
	}
	if !h.hasSlots(h.slots) {
		return errors.New("the node's slots have changed")
	}
	return nil
}
