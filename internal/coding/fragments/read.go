package fragments

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// maxHedgeCount bounds the degraded reads of a node whose holder may still answer. Each reads K fragments, so
	// without that bound one slow disk would multiply the load on the others.
	maxHedgeCount = 2
	// lateHolderTimeout is how long a read that cannot hedge waits for its holder.
	lateHolderTimeout = time.Second
	// admissionTimeout is how long a degraded read waits for memory.
	admissionTimeout = 5 * time.Second
)

// ErrNotCoded means that a chunk has full copies.
var ErrNotCoded = errors.New("chunk is not coded")

// ChunkRead describes a client's read of a chunk that may be coded.
type ChunkRead struct {
	Shard     cluster.GroupID
	Reference chunk.Reference
	// Location is a hint, and may be zero.
	Location chunk.Location
	// Ranges is nil for the whole body.
	Ranges []chunk.Range
	// Priority is PriorityClient or PriorityBackgroundRead.
	Priority Priority
	// HedgeDelay is the time after which one source counts as late.
	HedgeDelay time.Duration
	// FindStripe runs a linearizable object.Query.ChunkStripe.
	FindStripe func(context.Context) (*object.QueryResult, error)
	// Verify checks an answer, which it borrows and may overwrite. It runs on the goroutine of ReadChunk, which
	// returns after its first success.
	Verify func(bodies []*buffer.Buffer) error
	// Source is set to the holder whose answer was accepted. It stays zero if that was decoded.
	Source cluster.NodeID
}

// chunkAnswer is the unverified result of one way to read a chunk. source is zero if it was decoded.
type chunkAnswer struct {
	bodies []*buffer.Buffer
	source cluster.NodeID
	err    error
}

// startRead runs read in the background. Its result is released unless it is received before ctx ends.
func (c *Client) startRead(ctx context.Context, read func() chunkAnswer) <-chan chunkAnswer {
	results := make(chan chunkAnswer)
	c.tasks.Go(func() {
		result := read()
		select {
		case results <- result:
		case <-ctx.Done():
			buffer.ReleaseAll(result.bodies)
		}
	})
	return results
}

// ReadChunk reads the data fragment of a chunk from its holder. If that fails or is late, it decodes the same ranges
// from other fragments. The error is ErrNotCoded, that of FindStripe, object.ErrSlowDown, or wraps erasure.ErrTooFewFragments.
func (c *Client) ReadChunk(ctx context.Context, read *ChunkRead) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var direct <-chan chunkAnswer
	// waitForHolder reports whether the holder has supplied the chunk. It leaves direct set if the holder is late.
	waitForHolder := func(timeout time.Duration) bool {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		select {
		case result := <-direct:
			direct = nil
			return c.acceptAnswer(read, result) == nil
		case <-timer.C:
		case <-ctx.Done():
		}
		return false
	}
	var stripe *object.Stripe
	for isCurrent := false; !isCurrent; {
		if read.Location.IsCoded() {
			if direct = c.startDirectRead(ctx, *read); waitForHolder(read.HedgeDelay) {
				return nil
			}
		}
		if stripe != nil {
			break
		}
		previous := read.Location
		var err error
		if stripe, err = read.updateLocation(ctx); err != nil {
			return err
		}
		isCurrent = read.Location == previous
	}
	if direct != nil && read.Priority == PriorityClient && c.hedges.TryAcquire(1) {
		defer c.hedges.Release(1)
	} else if direct != nil && waitForHolder(lateHolderTimeout) {
		return nil
	}
	return c.readDegraded(ctx, read, stripe, direct)
}

// updateLocation returns the current stripe of the chunk.
func (r *ChunkRead) updateLocation(ctx context.Context) (*object.Stripe, error) {
	result, err := r.FindStripe(ctx)
	switch {
	case err != nil:
		return nil, err
	case result.Error != nil:
		return nil, result.Error
	case result.Stripe == nil || result.Stripe.FindMember(r.Reference.ID) < 0:
		return nil, ErrNotCoded
	}
	r.Location = chunk.Location{FragmentID: result.Stripe.ID.GetFragmentID(result.Stripe.FindMember(r.Reference.ID)), Code: result.Stripe.Code}
	return result.Stripe, nil
}

func (r *ChunkRead) getFragmentReference() chunk.Reference {
	return chunk.Reference{ID: r.Location.FragmentID, Size: r.Reference.Size, Hash: r.Reference.Hash}
}

func (c *Client) startDirectRead(ctx context.Context, read ChunkRead) <-chan chunkAnswer {
	return c.startRead(ctx, func() (result chunkAnswer) {
		holders := c.maps.GetMap().GetSlot(read.Shard, read.Location.Code, read.Location.FragmentID.GetSlot())
		if holders.Holder == 0 {
			return chunkAnswer{err: chunk.ErrMissing}
		}
		request := ReadRequest{Shard: read.Shard, Ranges: read.Ranges, IsCiphertext: read.Reference.IsSealed(), Priority: read.Priority}
		result.bodies, result.source, result.err = c.ReadFrom(ctx, holders.ListNodes(), request, read.getFragmentReference())
		return result
	})
}

// acceptAnswer verifies and releases result.
func (c *Client) acceptAnswer(read *ChunkRead, result chunkAnswer) error {
	if result.err != nil {
		return result.err
	}
	defer buffer.ReleaseAll(result.bodies)
	err := read.Verify(result.bodies)
	if err == nil {
		read.Source = result.source
	} else if result.source != 0 {
		c.reportBadFragment(read.Shard, result.source, read.getFragmentReference())
	}
	return err
}

// readDegraded decodes only the ranges first. If those are wrong or their sources too few, it reads whole fragments,
// whose hashes name a corrupt one, from any node that has them. late, unless nil, is the holder's pending answer.
func (c *Client) readDegraded(ctx context.Context, read *ChunkRead, stripe *object.Stripe, late <-chan chunkAnswer) (err error) {
	d := Decoding{DecodeRequest{
		Shard: read.Shard, Stripe: stripe, Sources: ListHolders(c.maps.GetMap(), read.Shard, stripe.Code),
		Slot: read.Location.FragmentID.GetSlot(), Priority: read.Priority,
	}, 2 * read.HedgeDelay}
	ranges := read.Ranges
	if ranges == nil {
		ranges = []chunk.Range{{End: int(read.Reference.Size)}}
	}
	rangeBytes := 0
	for _, part := range ranges {
		rangeBytes += part.End - part.Start
	}
	decodeParts := func() ([]*buffer.Buffer, error) { return c.decodeRanges(ctx, &d, ranges) }
	if d.Priority != PriorityClient {
		decodeParts = func() ([]*buffer.Buffer, error) {
			body, err := c.requestDecode(ctx, &d.DecodeRequest)
			return copyRanges(body, ranges), err
		}
	}
	for _, attempt := range []struct {
		size   int
		decode func() ([]*buffer.Buffer, error)
	}{
		{rangeBytes, decodeParts},
		{GetParitySize(stripe), func() ([]*buffer.Buffer, error) { return c.fetchRangesFromAnyNode(ctx, d, ranges) }},
	} {
		decoded := c.startRead(ctx, func() (result chunkAnswer) {
			if d.Priority == PriorityClient {
				return c.runAdmitted(ctx, GetSourceBytes(stripe, attempt.size), attempt.decode)
			}
			// Another node decodes, so a paced read never occupies the memory for those of clients.
			result.bodies, result.err = attempt.decode()
			return result
		})
		for decoded != nil {
			select {
			case result := <-late:
				if late = nil; c.acceptAnswer(read, result) == nil {
					return nil
				}
			case result := <-decoded:
				if decoded, err = nil, c.acceptAnswer(read, result); err == nil {
					c.degradedReads.Inc()
					return nil
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if errors.Is(err, object.ErrSlowDown) {
			return err
		}
	}
	return fmt.Errorf("read chunk %s: %w", read.Reference.ID, errors.Join(erasure.ErrTooFewFragments, err))
}

func (c *Client) runAdmitted(ctx context.Context, byteCount int64, decode func() ([]*buffer.Buffer, error)) (result chunkAnswer) {
	admissionCtx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	release, err := c.degradedMemory.Acquire(admissionCtx, PriorityClient, byteCount)
	if err != nil {
		return chunkAnswer{err: object.ErrSlowDown.WithMessage("Too many reads are being decoded from other fragments.")}
	}
	defer release()
	result.bodies, result.err = decode()
	return result
}

func (c *Client) fetchRangesFromAnyNode(ctx context.Context, d Decoding, ranges []chunk.Range) ([]*buffer.Buffer, error) {
	d.Sources = c.SurveyStripes(ctx, d.Shard, []*object.Stripe{d.Stripe}).Holdings[0].Indexed
	body, err := c.FetchFragment(ctx, &d)
	return copyRanges(body, ranges), err
}

// copyRanges releases body, and returns nil if that is nil.
func copyRanges(body *buffer.Buffer, ranges []chunk.Range) (parts []*buffer.Buffer) {
	if body == nil {
		return nil
	}
	defer body.Release()
	for _, part := range ranges {
		parts = append(parts, buffer.Copy(body.Bytes()[part.Start:part.End]))
	}
	return parts
}
