package holder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// rehashReadCount bounds the reads of one check.
const rehashReadCount = 4

func (s *Service) registerPeerMethods() {
	endpoint := s.config.Endpoint
	fragments.ReadMethod.HandleWithBodies(endpoint, s.handleRead)
	fragments.FetchMethod.HandleWithBodies(endpoint, s.handleRead)
	fragments.StoreMethod.HandleWithBodies(endpoint, s.handleStore)
	fragments.DecodeMethod.HandleWithBodies(endpoint, s.handleDecode)
	fragments.VerifyParityMethod.Handle(endpoint, s.handleVerifyParity)
	fragments.LocateMethod.Handle(endpoint, s.handleLocate)
	fragments.CheckMethod.Handle(endpoint, s.handleCheck)
	fragments.FindMethod.Handle(endpoint, s.handleFind)
	fragments.IndexMethod.Handle(endpoint, s.handleIndex)
	completenessMethod.Handle(endpoint, s.handleCompleteness)
	InspectMethod.Handle(endpoint, s.handleInspect)
}

func checkIDCount(count int) error {
	if count > fragments.MaxIDCount {
		return fmt.Errorf("request has %d IDs, expected at most %d", count, fragments.MaxIDCount)
	}
	return nil
}

func (s *Service) handleRead(ctx context.Context, caller cluster.NodeID, request *fragments.ReadRequest, _ []*buffer.Buffer) (_ *peer.Empty, bodies []*buffer.Buffer, err error) {
	space, class := chunkstore.GetFragmentSpace(request.Shard), request.Priority.GetClass()
	s.config.Repair.GetStore().GetFragments(request.Shard).InheritBody(request.ID)
	read := func() (err error) {
		if request.Ranges != nil {
			bodies, err = s.bodies.GetRanges(ctx, class, space, request.ID, request.Ranges)
			return err
		}
		bodies = make([]*buffer.Buffer, 1)
		bodies[0], err = s.bodies.Get(ctx, class, space, request.ID)
		return err
	}
	if request.Priority == fragments.PriorityClient {
		startTime := time.Now()
		if err = read(); err == nil {
			s.config.Repair.RecordClientOperation(pace.BodyRead, startTime)
		}
	} else {
		// A fragment without an index entry costs nothing, and read says why it is absent.
		entry, _ := chunkstore.GetIndexEntry(s.config.Repair.GetStore().Metadata, space, request.ID)
		err = s.config.Pace(ctx, class, int(entry.Size), func() error {
			return s.admitResponse(ctx, caller, request.Priority, int(entry.Size), func() (*buffer.Buffer, error) {
				if err := read(); err != nil || len(bodies) == 0 {
					return nil, err
				}
				return bodies[len(bodies)-1], nil
			})
		})
	}
	if chunkstore.IsAbsentOrCorrupt(err) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	for _, body := range bodies {
		if request.IsCiphertext {
			body.MarkCiphertext()
		}
	}
	return nil, bodies, nil
}

// admitResponse runs produce once byteCount fits, and counts those bytes until the transport has released the body that
// it returns. Any number of nodes may ask this one for more than it can send. A local caller has admitted the body itself,
// and keeps it while it waits for other nodes.
func (s *Service) admitResponse(ctx context.Context, caller cluster.NodeID, priority fragments.Priority, byteCount int, produce func() (*buffer.Buffer, error)) error {
	if caller == s.config.Endpoint.Node() {
		_, err := produce()
		return err
	}
	release, err := s.reads.Acquire(ctx, priority, int64(byteCount))
	if err != nil {
		return err
	}
	body, err := produce()
	if body == nil {
		release()
	} else {
		body.SetReleaseHook(release)
	}
	return err
}

func (s *Service) handleStore(ctx context.Context, _ cluster.NodeID, request *fragments.StoreRequest, bodies []*buffer.Buffer) (*peer.Empty, []*buffer.Buffer, error) {
	reference := request.Fragment.Reference
	if slot, hasSlot := s.getSlots(s.config.Control.GetMap(), request.Shard)[request.Fragment.Code]; !hasSlot || slot != reference.ID.GetSlot() {
		return nil, nil, fmt.Errorf("the node's map does not give it slot %d of code %s in shard %s", reference.ID.GetSlot(), request.Fragment.Code, request.Shard)
	}
	if len(bodies) != 1 || bodies[0] == nil {
		return nil, nil, fmt.Errorf("store request has %d bodies, expected 1", len(bodies))
	}
	return nil, nil, s.storeFragment(ctx, request.Shard, reference, bodies[0], fragments.PriorityMove, true)
}

// storeFragment makes body, which it borrows, durable if it matches reference. A new stripe replaces copies or
// sparser stripes, so its fragments may use space that a rebuild may not. Otherwise a full holder would prevent that for ever.
func (s *Service) storeFragment(ctx context.Context, shard cluster.GroupID, reference chunk.Reference, body *buffer.Buffer, priority fragments.Priority, isNewStripe bool) error {
	if err := reference.VerifyBuffer(body); err != nil {
		return err
	}
	return s.config.Pace(ctx, priority.GetClass(), body.Len(), func() error {
		return s.bodies.Put(ctx, priority.GetClass(), chunkstore.Body{Space: chunkstore.GetFragmentSpace(shard), Reference: reference, Data: body, FreesSpace: isNewStripe})
	})
}

// admitDecode waits until the node has memory for the sources of request, which is valid, and for its results.
func (s *Service) admitDecode(ctx context.Context, request *fragments.DecodeRequest, decodesAllParity bool) (release func(), err error) {
	bodyCount := request.Stripe.Code.GetDataCount() + 1
	if decodesAllParity {
		bodyCount = request.Stripe.Code.GetSlotCount()
	}
	return s.decodes.Acquire(ctx, request.Priority, int64(bodyCount)*int64(fragments.GetParitySize(request.Stripe)))
}

func (s *Service) handleDecode(ctx context.Context, caller cluster.NodeID, request *fragments.DecodeRequest, _ []*buffer.Buffer) (*peer.Empty, []*buffer.Buffer, error) {
	if err := request.Validate(); err != nil {
		return nil, nil, err
	}
	if !request.Priority.IsUrgent() {
		if err := s.config.Repair.Pacer.WaitForAdmission(ctx, pace.Decode, int64(request.Stripe.Fragments[request.Slot].Size)); err != nil {
			return nil, nil, err
		}
	}
	release, err := s.admitDecode(ctx, request, false)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	body, err := s.config.Client.DecodeFragment(ctx, &fragments.Decoding{DecodeRequest: *request})
	if err != nil {
		return nil, nil, err
	}
	if request.Stripe.IsCiphertext {
		body.MarkCiphertext()
	}
	return nil, []*buffer.Buffer{body}, s.admitResponse(ctx, caller, request.Priority, body.Len(), func() (*buffer.Buffer, error) { return body, nil })
}

func (s *Service) handleVerifyParity(ctx context.Context, _ cluster.NodeID, request *fragments.DecodeRequest) (*peer.Empty, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	release, err := s.admitDecode(ctx, request, true)
	if err != nil {
		return nil, err
	}
	defer release()
	return nil, s.config.Client.VerifyParity(ctx, &fragments.Decoding{DecodeRequest: *request})
}

func (s *Service) handleLocate(_ context.Context, _ cluster.NodeID, request *fragments.LocateRequest) (*fragments.LocateResponse, error) {
	if err := checkIDCount(len(request.IDs)); err != nil {
		return nil, err
	}
	s.custody.RLock()
	defer s.custody.RUnlock()
	m, local := s.config.Control.GetMap(), s.config.Repair.GetStore().GetFragments(request.Shard)
	if err := local.InheritStripes(request.IDs); err != nil {
		return nil, err
	}
	response := &fragments.LocateResponse{CountedMasks: make([]uint32, len(request.IDs)), IndexedMasks: make([]uint32, len(request.IDs))}
	cursor := s.bodies.OpenCursor(local.Metadata, local.Space, chunk.ID{})
	for index, id := range request.IDs {
		for cursor.AdvanceTo(id); cursor.IsValid() && cursor.GetID().GetStripeID() == id; cursor.Next() {
			bit := uint32(1) << cursor.GetID().GetSlot()
			if response.IndexedMasks[index] |= bit; cursor.IsCounted() {
				response.CountedMasks[index] |= bit
			}
		}
	}
	if m != nil && !local.HasUnverifiedBodies() && !s.bodies.HasUnresolvedDamage() {
		response.MapVersion, response.SettledSlots = m.Version, s.getSlots(m, request.Shard)
		maps.DeleteFunc(response.SettledSlots, func(code cluster.CodeID, slot int) bool { return m.GetSlot(request.Shard, code, slot).Incoming != 0 })
	}
	return response, cursor.Close()
}

func (s *Service) handleCheck(ctx context.Context, _ cluster.NodeID, request *fragments.CheckRequest) (*[]fragments.State, error) {
	if err := checkIDCount(len(request.References)); err != nil {
		return nil, err
	}
	var states []fragments.State
	rehash := func() error {
		states = s.rehashFragments(ctx, request.Shard, request.References)
		return ctx.Err()
	}
	if !request.IsPaced {
		return &states, rehash()
	}
	byteCount := 0
	for _, reference := range request.References {
		byteCount += int(reference.Size)
	}
	return &states, s.config.Pace(ctx, chunkstore.ClassMove, byteCount, rehash)
}

// rehashFragments reads each fragment from the device. The chunk store drops one that is bad, and records the loss.
func (s *Service) rehashFragments(ctx context.Context, shard cluster.GroupID, references []chunk.Reference) []fragments.State {
	states, space := make([]fragments.State, len(references)), chunkstore.GetFragmentSpace(shard)
	var reads errgroup.Group
	reads.SetLimit(rehashReadCount)
	for index, reference := range references {
		reads.Go(func() error {
			s.config.Repair.GetStore().GetFragments(shard).InheritBody(reference.ID)
			err := s.rehashFragment(ctx, shard, reference)
			if err == nil {
				err = s.quarantineIfMismatched(space, reference)
			}
			states[index] = convertReadError(err)
			return nil
		})
	}
	_ = reads.Wait()
	return states
}

func (s *Service) rehashFragment(ctx context.Context, shard cluster.GroupID, reference chunk.Reference) error {
	release, err := s.reads.Acquire(ctx, 0, int64(reference.Size))
	if err != nil {
		return err
	}
	defer release()
	return s.config.Repair.GetStore().GetFragments(shard).VerifyBody(ctx, reference.ID)
}

func convertReadError(err error) fragments.State {
	switch {
	case err == nil:
		return fragments.StateGood
	case errors.Is(err, chunk.ErrUnreadable):
		return fragments.StateUnreadable
	case errors.Is(err, chunk.ErrCorrupt):
		return fragments.StateCorrupt
	case errors.Is(err, chunk.ErrMissing):
		return fragments.StateMissing
	}
	return fragments.StateUnknown
}

func (s *Service) handleFind(ctx context.Context, _ cluster.NodeID, request *fragments.CheckRequest) (*[]chunk.ID, error) {
	if err := checkIDCount(len(request.References)); err != nil {
		return nil, err
	}
	ids, indexes := make([]chunk.ID, len(request.References)), map[chunk.Hash][]int{}
	for index, reference := range request.References {
		indexes[reference.Hash] = append(indexes[reference.Hash], index)
	}
	cursor := s.bodies.OpenCursor(s.config.Repair.GetStore().Metadata, chunkstore.GetFragmentSpace(request.Shard), chunk.ID{})
	for ; cursor.IsValid() && ctx.Err() == nil; cursor.Next() {
		entry, err := chunkstore.ParseIndexValue(cursor.GetValue())
		if err != nil {
			cursor.Fail(err)
		}
		for _, index := range indexes[entry.Hash] {
			ids[index] = cursor.GetID()
		}
	}
	return &ids, errors.Join(cursor.Close(), ctx.Err())
}

func (s *Service) handleIndex(_ context.Context, _ cluster.NodeID, request *fragments.ListRequest) (*[]chunk.Reference, error) {
	var references []chunk.Reference
	cursor := s.bodies.OpenCursor(s.config.Repair.GetStore().Metadata, chunkstore.GetFragmentSpace(request.Shard), request.After)
	for ; cursor.IsValid() && len(references) < fragments.ListPageSize; cursor.Next() {
		entry, err := chunkstore.ParseIndexValue(cursor.GetValue())
		if err != nil {
			cursor.Fail(err)
		}
		references = append(references, chunk.Reference{ID: cursor.GetID(), Size: entry.Size, Hash: entry.Hash})
	}
	return &references, cursor.Close()
}
