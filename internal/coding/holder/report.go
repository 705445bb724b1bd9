package holder

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	// reportTimeout bounds the census of one report.
	reportTimeout = time.Second
	// inspectPageBytes bounds the fragments that one call of InspectMethod rehashes.
	inspectPageBytes = 128 << 20
)

// Backlog is the missing work of one slot.
type Backlog struct {
	MissingCount int64 `cbor:"1,keyasint,omitempty"`
	MissingBytes int64 `cbor:"2,keyasint,omitempty"`
	// LostChunkCount counts the missing fragments that are live members and that the latest pass could not decode,
	// although every storage node answered. UnreachableChunkCount counts those for which one did not.
	LostChunkCount        int64 `cbor:"3,keyasint,omitempty"`
	UnreachableChunkCount int64 `cbor:"4,keyasint,omitempty"`
	// StallReason says why the latest pass obtained nothing. It is empty otherwise.
	StallReason string `cbor:"5,keyasint,omitempty"`
	// FragmentsPerSecond and BytesPerSecond are the means of the running pass.
	FragmentsPerSecond float64 `cbor:"6,keyasint,omitempty"`
	BytesPerSecond     float64 `cbor:"7,keyasint,omitempty"`
}

// SlotReport describes one slot of which a node is the holder or the incoming holder.
type SlotReport struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Code  cluster.CodeID  `cbor:"2,keyasint,omitempty"`
	Slot  int             `cbor:"3,keyasint,omitempty"`
	// IsComplete means that the node has a verified fragment of every stripe.
	IsComplete bool `cbor:"4,keyasint,omitempty"`
	// ByteCount estimates the size of the whole slot.
	ByteCount int64   `cbor:"5,keyasint,omitempty"`
	Backlog   Backlog `cbor:"6,keyasint"`
}

func (w *worker) describeSlot(c *census, code cluster.CodeID, slot int) SlotReport {
	return SlotReport{Shard: w.shard, Code: code, Slot: slot, ByteCount: c.first.Usage[code].FragmentBytes / int64(code.GetSlotCount()), Backlog: c.backlogs[code]}
}

// publishCensus keeps what the latest healing has found out about the fragments that are still missing.
func (w *worker) publishCensus(slots map[cluster.CodeID]int, c *census) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	reports := map[cluster.CodeID]SlotReport{}
	for code, slot := range slots {
		report, previous := w.describeSlot(c, code, slot), w.reports[code].Backlog
		if backlog := &report.Backlog; backlog.MissingCount > 0 {
			backlog.LostChunkCount, backlog.UnreachableChunkCount, backlog.StallReason = previous.LostChunkCount, previous.UnreachableChunkCount, previous.StallReason
		}
		reports[code] = report
	}
	w.slots, w.reports = slots, reports
}

func (w *worker) updateReports(update func(*SlotReport)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for code, report := range w.reports {
		update(&report)
		w.reports[code] = report
	}
}

// getLatestReports returns nothing if the latest census was for other slots.
func (w *worker) getLatestReports() (reports []SlotReport, slots map[cluster.CodeID]int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasSlots(w.slots) {
		return nil, nil
	}
	return slices.Collect(maps.Values(w.reports)), w.slots
}

// ListLatestReports describes the slots as their workers last saw them. It asks no peer.
func (s *Service) ListLatestReports() (reports []SlotReport) {
	for _, w := range s.listWorkers() {
		latest, _ := w.getLatestReports()
		reports = append(reports, latest...)
	}
	return reports
}

// BuildReports is ListLatestReports, except that IsComplete covers every stripe that was committed before the call.
// It takes at most reportTimeout.
func (s *Service) BuildReports(ctx context.Context) []SlotReport {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return slices.Concat(async.Map(s.listWorkers(), func(w *worker) []SlotReport { return w.buildReports(ctx, true) })...)
}

func (w *worker) buildReports(ctx context.Context, skipsSeenStripes bool) []SlotReport {
	reports, slots := w.getLatestReports()
	// The slots of a new child are complete before the worker's first census has ended.
	isFirstCensus := len(reports) == 0
	if isFirstCensus {
		slots = w.service.getSlots(w.service.config.Control.GetMap(), w.shard)
	}
	if len(slots) == 0 || slices.ContainsFunc(reports, func(report SlotReport) bool { return report.Backlog.MissingCount > 0 }) {
		return reports
	}
	// The order matters: resolving damage invalidates the cursor before it ends.
	defect := w.findLocalDefect()
	c, err := w.takeCensus(ctx, slots, isFirstCensus, skipsSeenStripes)
	if isFirstCensus && err == nil {
		for code, slot := range slots {
			reports = append(reports, w.describeSlot(c, code, slot))
		}
	}
	for index := range reports {
		reports[index].IsComplete = defect == nil && err == nil && c.backlogs[reports[index].Code].MissingCount == 0
		if !reports[index].IsComplete {
			async.Signal(w.wakeup)
		}
	}
	return reports
}

// InspectMethod rehashes one page of the fragments that a node's slots of a shard should have.
var InspectMethod = peer.Method[InspectRequest, InspectResponse]{Name: "fragment.inspect", Class: transport.ClassMetadata}

// InspectRequest is the argument of InspectMethod.
type InspectRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// After is zero, or the Last of the previous page.
	After chunk.ID `cbor:"2,keyasint"`
	// Bucket, unless zero, selects the stripes with a member in that bucket.
	Bucket cluster.BucketID `cbor:"3,keyasint,omitempty"`
}

// BadFragment is a fragment that failed an inspection. It is already queued for repair.
type BadFragment struct {
	ID    chunk.ID        `cbor:"1,keyasint"`
	State fragments.State `cbor:"2,keyasint,omitempty"`
	// Owner is that of its member or, if it has none, of another member of its stripe.
	Owner fragments.Owner `cbor:"3,keyasint"`
}

// InspectResponse is the result of InspectMethod.
type InspectResponse struct {
	FragmentCount int64         `cbor:"1,keyasint,omitempty"`
	ByteCount     int64         `cbor:"2,keyasint,omitempty"`
	Bad           []BadFragment `cbor:"3,keyasint,omitempty"`
	Last          chunk.ID      `cbor:"4,keyasint"`
	IsDone        bool          `cbor:"5,keyasint,omitempty"`
	// Slots are those that the page covers. It has none if it found a bad fragment and they changed meanwhile.
	Slots map[cluster.CodeID]int `cbor:"6,keyasint,omitempty"`
}

// listVerifiedSlots omits the slots that the node receives in a planned move, which are not expected to be complete.
func (s *Service) listVerifiedSlots(shard cluster.GroupID) map[cluster.CodeID]int {
	m := s.config.Control.GetMap()
	slots := s.getSlots(m, shard)
	maps.DeleteFunc(slots, func(code cluster.CodeID, slot int) bool {
		return m.GetSlot(shard, code, slot).GetResponsibleNode() != s.config.Endpoint.Node()
	})
	return slots
}

func (s *Service) handleInspect(ctx context.Context, _ cluster.NodeID, request *InspectRequest) (*InspectResponse, error) {
	page, err := s.config.Client.GetStripes(ctx, &fragments.StripesRequest{Shard: request.Shard, After: request.After, IncludesOwners: true})
	if err != nil {
		return nil, err
	}
	response := &InspectResponse{Slots: s.listVerifiedSlots(request.Shard), IsDone: len(page.Stripes) < fragments.MaxIDCount}
	var references []chunk.Reference
	var owners []fragments.Owner
	for index, stripe := range page.Stripes {
		if response.ByteCount >= inspectPageBytes {
			response.IsDone = false
			break
		}
		slot, hasSlot := response.Slots[stripe.Code]
		isSelected := func(owner fragments.Owner) bool {
			return owner.Key != "" && (request.Bucket == 0 || owner.Bucket == request.Bucket)
		}
		candidates := append([]fragments.Owner{page.Owners[index][slot]}, page.Owners[index]...)
		if response.Last = stripe.ID; hasSlot && stripe.Fragments[slot].Size > 0 && slices.ContainsFunc(candidates, isSelected) {
			references, owners = append(references, stripe.GetReference(slot)), append(owners, candidates[slices.IndexFunc(candidates, isSelected)])
			response.FragmentCount, response.ByteCount = response.FragmentCount+1, response.ByteCount+int64(stripe.Fragments[slot].Size)
		}
	}
	for index, state := range s.rehashFragments(ctx, request.Shard, references) {
		if state != fragments.StateGood {
			response.Bad = append(response.Bad, BadFragment{references[index].ID, state, owners[index]})
		}
	}
	return response, s.confirmBadFragments(ctx, request.Shard, response)
}

// confirmBadFragments drops the fragments whose stripe has been removed since it was listed, and has the others rebuilt.
func (s *Service) confirmBadFragments(ctx context.Context, shard cluster.GroupID, response *InspectResponse) error {
	if len(response.Bad) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	// The node deletes the fragments of a slot only after its map has given that to another.
	if !maps.Equal(response.Slots, s.listVerifiedSlots(shard)) {
		response.Slots, response.Bad = nil, nil
		return nil
	}
	request := &fragments.StripesRequest{Shard: shard}
	for _, bad := range response.Bad {
		request.IDs = append(request.IDs, bad.ID.GetStripeID())
	}
	current, err := s.config.Client.GetStripes(ctx, request)
	if err != nil {
		return err
	}
	response.Bad = slices.DeleteFunc(response.Bad, func(bad BadFragment) bool {
		return buildEvidence(bad.ID.GetStripeID(), []*fragments.StripesResponse{current}).Code == 0
	})
	local := s.config.Repair.GetStore().GetFragments(shard)
	defer s.Wake(local.Space)
	for _, bad := range response.Bad {
		if err := local.AddMissing(local.Metadata, bad.ID, 0); err != nil {
			return err
		}
	}
	// Reported damage must stay known after a crash.
	return local.Metadata.Sync()
}
