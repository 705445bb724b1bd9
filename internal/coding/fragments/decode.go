package fragments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// BackgroundTimeout bounds a transfer that may wait behind others at a node's rate limit.
	BackgroundTimeout = 2 * time.Minute
	// backgroundHedgeDelay is how long a decode in the background waits before it reads one more fragment.
	backgroundHedgeDelay = 5 * time.Second
)

// Decoding describes how the fragments of one stripe are read.
type Decoding struct {
	DecodeRequest
	// HedgeDelay is the wait for the sources before each further one is asked. Zero suits background work.
	HedgeDelay time.Duration
}

// verification selects whether a read hashes a whole fragment.
type verification bool

const (
	verifyHash verification = true
	// skipHash is for sources whose result is verified.
	skipHash verification = false
)

// GetSourceBytes returns the most memory that decoding size bytes of a fragment of stripe takes.
func GetSourceBytes(stripe *object.Stripe, size int) int64 {
	return int64(stripe.Code.GetDataCount()+1) * int64(size)
}

// GetParitySize returns the size of the longest fragment of stripe.
func GetParitySize(stripe *object.Stripe) int {
	return int(stripe.Fragments[len(stripe.Fragments)-1].Size)
}

// Validate returns an error unless r is well formed.
func (r *DecodeRequest) Validate() error {
	if r.Stripe == nil || len(r.Sources) != len(r.Stripe.Fragments) || r.Slot < 0 || r.Slot >= len(r.Sources) {
		return fmt.Errorf("decode request for slot %d with %d sources does not fit its stripe", r.Slot, len(r.Sources))
	}
	return r.getLayout().Validate()
}

func (r *DecodeRequest) getLayout() erasure.Stripe {
	layout := erasure.Stripe{Code: erasure.NewCode(r.Stripe.Code)}
	for _, fragment := range r.Stripe.Fragments {
		layout.Fragments = append(layout.Fragments, erasure.Fragment{Size: fragment.Size, Hash: fragment.Hash})
	}
	return layout
}

// ReadFrom returns the fragment of reference, or its ranges, from the first of nodes that has it. A whole fragment is
// verified, and ranges are not.
func (c *Client) ReadFrom(ctx context.Context, nodes []cluster.NodeID, request ReadRequest, reference chunk.Reference) (bodies []*buffer.Buffer, source cluster.NodeID, err error) {
	return c.readFrom(ctx, nodes, request, reference, verifyHash)
}

func (c *Client) readFrom(ctx context.Context, nodes []cluster.NodeID, request ReadRequest, reference chunk.Reference, check verification) (bodies []*buffer.Buffer, source cluster.NodeID, err error) {
	method, m := ReadMethod, c.maps.GetMap()
	if request.ID, err = reference.ID, chunk.ErrMissing; request.Priority != PriorityClient {
		method = FetchMethod
	}
	for _, node := range nodes {
		if c.isDown(m, node) {
			continue
		}
		call := func(ctx context.Context) (err error) {
			_, bodies, err = method.CallWithBodies(ctx, c.endpoint, node, &request)
			return err
		}
		if request.Priority == PriorityClient {
			err = call(ctx)
		} else {
			err = c.sources.trackCall(node, func() error {
				ctx, cancel := c.endpoint.WithRepairTimeout(ctx, node, BackgroundTimeout)
				defer cancel()
				return RetryOverloaded(ctx, func() error { return call(ctx) })
			})
		}
		if err != nil {
			continue
		}
		if err = checkAnswer(bodies, request.Ranges, reference, check); err == nil {
			return bodies, node, nil
		}
		buffer.ReleaseAll(bodies)
		if errors.Is(err, chunk.ErrCorrupt) {
			c.reportBadFragment(request.Shard, node, reference)
		}
	}
	return nil, 0, fmt.Errorf("read fragment %s: %w", reference.ID, err)
}

func checkAnswer(bodies []*buffer.Buffer, ranges []chunk.Range, reference chunk.Reference, check verification) error {
	switch {
	case len(bodies) == 0 || slices.Contains(bodies, nil):
		return chunk.ErrMissing
	case ranges == nil && check == skipHash:
	case ranges == nil:
		if err := reference.VerifyBuffer(bodies[0]); err != nil {
			return err
		}
		bodies[0].SetHash(reference.Hash)
	case !slices.EqualFunc(bodies, ranges, func(body *buffer.Buffer, part chunk.Range) bool { return body.Len() == part.End-part.Start }):
		return fmt.Errorf("the sizes of %d parts differ from ranges %v: %w", len(bodies), ranges, chunk.ErrCorrupt)
	}
	return nil
}

// answer is the result of reading one slot.
type answer struct {
	slot   int
	node   cluster.NodeID
	bodies []*buffer.Buffer
	err    error
}

func releaseAnswers(answers []answer) {
	for _, a := range answers {
		buffer.ReleaseAll(a.bodies)
	}
}

// gather reads ranges, or the whole fragments if that is nil, from the first requiredCount of slots that supply them.
func (c *Client) gather(ctx context.Context, d *Decoding, slots []int, requiredCount int, ranges []chunk.Range, check verification) (answers []answer, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	layout, results, pendingCount := d.getLayout(), make(chan answer), 0
	startNext := func() {
		slot := slots[0]
		slots, pendingCount = slots[1:], pendingCount+1
		request := ReadRequest{Shard: d.Shard, Ranges: layout.ClipRanges(slot, ranges), IsCiphertext: d.Stripe.IsCiphertext, Priority: d.Priority}
		c.tasks.Go(func() {
			bodies, node, err := c.readFrom(ctx, d.Sources[slot], request, d.Stripe.GetReference(slot), check)
			select {
			case results <- answer{slot, node, bodies, err}:
			case <-ctx.Done():
				buffer.ReleaseAll(bodies)
			}
		})
	}
	hedges := time.NewTicker(cmp.Or(d.HedgeDelay, backgroundHedgeDelay))
	defer hedges.Stop()
	for failure := chunk.ErrMissing; len(answers) < requiredCount && err == nil; {
		if len(answers)+pendingCount+len(slots) < requiredCount {
			err = fmt.Errorf("stripe %s of shard %s: %w: %w", d.Stripe.ID, d.Shard, erasure.ErrTooFewFragments, failure)
			break
		}
		for len(answers)+pendingCount < requiredCount {
			startNext()
		}
		select {
		case result := <-results:
			if pendingCount--; result.err == nil {
				answers = append(answers, result)
			} else {
				failure = result.err
			}
		case <-hedges.C:
			if len(slots) > 0 {
				startNext()
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		releaseAnswers(answers)
		return nil, err
	}
	return answers, nil
}

// gatherSources reads what determines the bytes of d.Slot from startOffset on. A fragment that ends earlier counts as zeros.
func (c *Client) gatherSources(ctx context.Context, d *Decoding, startOffset int, ranges []chunk.Range, check verification) (answers []answer, slots []int, err error) {
	m, requiredCount := c.maps.GetMap(), d.Stripe.Code.GetDataCount()
	for _, slot := range rand.Perm(len(d.Sources)) {
		switch {
		case slot == d.Slot:
		case int(d.Stripe.Fragments[slot].Size) <= startOffset:
			requiredCount--
		case len(d.Sources[slot]) > 0:
			slots = append(slots, slot)
		}
	}
	if d.Priority != PriorityClient {
		sortByCost(&c.sources, slots, func(slot int) cluster.NodeID { return d.Sources[slot][0] })
	}
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(c.rankNode(m, d.Sources[a][0]), c.rankNode(m, d.Sources[b][0])) })
	answers, err = c.gather(ctx, d, slots, requiredCount, ranges, check)
	slots = slots[:0]
	for _, a := range answers {
		slots = append(slots, a.slot)
	}
	return answers, slots, err
}

// sourceSink is the part that the decoders of package erasure share.
type sourceSink interface {
	AddSource(slot int, bodies ...*buffer.Buffer) error
}

func addSources(decoder sourceSink, answers []answer) (err error) {
	for _, a := range answers {
		err = errors.Join(err, decoder.AddSource(a.slot, a.bodies...))
	}
	return err
}

// DecodeFragment returns the verified fragment of d.Slot, from the other slots. It skips and reports corrupt sources.
func (c *Client) DecodeFragment(ctx context.Context, d *Decoding) (*buffer.Buffer, error) {
	remaining := *d
	remaining.Sources = slices.Clone(d.Sources)
	for {
		answers, slots, err := c.gatherSources(ctx, &remaining, 0, nil, skipHash)
		if err != nil {
			return nil, err
		}
		body, err := rebuildFromAnswers(d.getLayout(), d.Slot, answers, slots)
		releaseAnswers(answers)
		corrupt, isCorrupt := errors.AsType[*erasure.FragmentError](err)
		if !isCorrupt {
			return body, err
		}
		source := answers[slices.Index(slots, corrupt.Slot)].node
		c.reportBadFragment(d.Shard, source, d.Stripe.GetReference(corrupt.Slot))
		remaining.Sources[corrupt.Slot] = slices.DeleteFunc(slices.Clone(remaining.Sources[corrupt.Slot]), func(node cluster.NodeID) bool { return node == source })
	}
}

// rebuildFromAnswers returns the verified fragment of slot from the result of gatherSources.
func rebuildFromAnswers(layout erasure.Stripe, slot int, answers []answer, slots []int) (*buffer.Buffer, error) {
	rebuilder, err := erasure.NewRebuilder(layout, slot, slots)
	if err != nil {
		return nil, err
	}
	defer rebuilder.Release()
	if err := addSources(rebuilder, answers); err != nil {
		return nil, err
	}
	return rebuilder.Finish()
}

// decodeRanges returns ranges of the fragment of d.Slot, which are NOT verified.
func (c *Client) decodeRanges(ctx context.Context, d *Decoding, ranges []chunk.Range) ([]*buffer.Buffer, error) {
	answers, slots, err := c.gatherSources(ctx, d, ranges[0].Start, ranges, skipHash)
	if err != nil {
		return nil, err
	}
	defer releaseAnswers(answers)
	return decodeAnswers(d.getLayout(), d.Slot, ranges, answers, slots)
}

// decodeAnswers returns ranges of slot, which are NOT verified, from the result of gatherSources.
func decodeAnswers(layout erasure.Stripe, slot int, ranges []chunk.Range, answers []answer, slots []int) ([]*buffer.Buffer, error) {
	decoder, err := erasure.NewRangeDecoder(layout, slot, ranges, slots)
	if err != nil {
		return nil, err
	}
	defer decoder.Release()
	if err := addSources(decoder, answers); err != nil {
		return nil, err
	}
	return decoder.Finish()
}

// VerifyParity reads all parity of a stripe and its data slots from the M-th on, and returns nil if they decode to the
// other members.
func (c *Client) VerifyParity(ctx context.Context, d *Decoding) error {
	verifier, err := erasure.NewParityVerifier(d.getLayout())
	if err != nil {
		return err
	}
	defer verifier.Release()
	var slots []int
	for _, read := range verifier.ListReads() {
		slots = append(slots, read.Slot)
	}
	answers, err := c.gather(ctx, d, slots, len(slots), nil, verifyHash)
	defer releaseAnswers(answers)
	if err = errors.Join(err, addSources(verifier, answers)); err != nil {
		return err
	}
	return verifier.Finish()
}

// FetchFragment returns the verified fragment of d.Slot: from a node that has it, or else decoded.
// The caller has admitted the sources of a client's read, and only the result of any other.
func (c *Client) FetchFragment(ctx context.Context, d *Decoding) (*buffer.Buffer, error) {
	request := ReadRequest{Shard: d.Shard, IsCiphertext: d.Stripe.IsCiphertext, Priority: d.Priority}
	if bodies, _, err := c.ReadFrom(ctx, d.Sources[d.Slot], request, d.Stripe.GetReference(d.Slot)); err == nil {
		return bodies[0], nil
	}
	if d.Priority == PriorityClient {
		return c.DecodeFragment(ctx, d)
	}
	return c.requestDecode(ctx, &d.DecodeRequest)
}

// requestDecode has the least loaded holder of a source decode a fragment, so that all nodes share the K reads, their memory
// and the arithmetic, and this one receives only the result.
func (c *Client) requestDecode(ctx context.Context, request *DecodeRequest) (*buffer.Buffer, error) {
	// The timeout bounds only the retries. This node sees no progress of an admitted decode, whose reads have timeouts of their own.
	retryCtx, cancel := context.WithTimeout(ctx, 2*BackgroundTimeout)
	defer cancel()
	m := c.maps.GetMap()
	decoders := slices.DeleteFunc(slices.Concat(request.Sources...), func(node cluster.NodeID) bool {
		return c.isDown(m, node) || c.endpoint.IsSuspected(node) || slices.Contains(request.Sources[request.Slot], node)
	})
	if len(decoders) == 0 {
		return nil, fmt.Errorf("stripe %s of shard %s: %w", request.Stripe.ID, request.Shard, erasure.ErrTooFewFragments)
	}
	var bodies []*buffer.Buffer
	err := RetryOverloaded(retryCtx, func() error {
		rand.Shuffle(len(decoders), func(i, j int) { decoders[i], decoders[j] = decoders[j], decoders[i] })
		sortByCost(&c.decoders, decoders, func(node cluster.NodeID) cluster.NodeID { return node })
		return c.decoders.trackCall(decoders[0], func() (err error) {
			if _, bodies, err = DecodeMethod.CallWithBodies(ctx, c.endpoint, decoders[0], request); err != nil {
				return err
			}
			return checkAnswer(bodies, nil, request.Stripe.GetReference(request.Slot), verifyHash)
		})
	})
	if err != nil {
		buffer.ReleaseAll(bodies)
		return nil, err
	}
	buffer.ReleaseAll(bodies[1:])
	return bodies[0], nil
}
