package encoder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/erasure/stripeplan"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	// stripeTimeout ends a stripe while its epoch is still open.
	stripeTimeout = 3 * time.Minute
	// maxFailureCount is the number of consecutive stripes after whose failure a step starts no further one.
	maxFailureCount = 4
	// maxRetryDelay bounds the backoff of a shard whose stripes are abandoned.
	maxRetryDelay = time.Minute
	// maxDeferrableStepDuration ends a step that the slow start prolongs, so that the next finds damaged stripes and a new map.
	maxDeferrableStepDuration = time.Minute
)

// errMemberNotRead is the cause of a failure that has stored no fragment.
var errMemberNotRead = errors.New("read a member")

// backoff limits the garbage of a shard whose stripes fail, as all do while one holder cannot store or read.
// Each attempt leaves fragments on the other holders until its epoch has closed.
type backoff struct {
	// cause is nil unless a stripe has been abandoned and none has been committed since.
	cause     error
	delay     time.Duration
	retryTime time.Time
}

// codeStripes returns the number of stripes that it has committed, and the error of the last that failed.
// Unless they restore redundancy, they wait for the slow start and for rebuilds, and some may be left to a later step.
func (r *round) codeStripes(ctx context.Context, stripes []stripeplan.Members, members map[chunk.ID]member, cause stripeCause) (committedCount int, err error) {
	if len(stripes) > 0 && time.Now().Before(r.backoff.retryTime) {
		return 0, r.backoff.cause
	}
	stripes = slices.DeleteFunc(stripes, func(planned stripeplan.Members) bool {
		byteCount := planned.ComputeStoredBytes(r.code)
		if byteCount > r.config.MaxStripeBytes {
			err = fmt.Errorf("a stripe of code %s needs more than the %s that the --memory of %s allows; raise that, or select a code with fewer fragments",
				r.code, humanize.IBytes(uint64(r.config.MaxStripeBytes)), r.getNodeName(r.config.Endpoint.Node()))
		}
		return byteCount > r.config.MaxStripeBytes
	})
	var abandonErr, admitErr error
	var mutex sync.Mutex
	var jobs sync.WaitGroup
	failureCount := 0
	shouldContinue := func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return failureCount < maxFailureCount && r.group.GetStatus().IsLeader
	}
	// Stripes that always fail must not keep the others from their turn.
	rand.Shuffle(len(stripes), func(i, j int) { stripes[i], stripes[j] = stripes[j], stripes[i] })
	if r.backoff.cause != nil {
		stripes = stripes[:min(len(stripes), 1)]
	}
	startTime := time.Now()
	for _, planned := range stripes {
		if !cause.isUrgent && time.Since(startTime) > maxDeferrableStepDuration {
			break
		}
		var release func()
		if release, admitErr = r.admitStripe(ctx, planned.ComputeStoredBytes(r.code), cause); admitErr != nil {
			break
		}
		if admitErr = r.checkTargets(); admitErr != nil || !shouldContinue() {
			release()
			break
		}
		jobs.Go(func() {
			stripeErr := r.codeStripe(ctx, planned, members, cause.label, sync.OnceFunc(release))
			mutex.Lock()
			defer mutex.Unlock()
			if stripeErr == nil {
				committedCount, failureCount = committedCount+1, 0
			} else {
				err, failureCount = stripeErr, failureCount+1
				if !errors.Is(stripeErr, errMemberNotRead) {
					abandonErr = stripeErr
				}
				r.metrics.failedStripes.Inc()
				r.config.Logger.Debug("abandoned a stripe", "shard", r.group.ID().String(), "error", stripeErr)
			}
		})
	}
	jobs.Wait()
	if committedCount > 0 {
		r.backoff = backoff{}
	} else if abandonErr != nil {
		delay := min(max(2*r.backoff.delay, roundInterval), maxRetryDelay)
		r.backoff = backoff{abandonErr, delay, time.Now().Add(delay)}
	}
	return committedCount, cmp.Or(err, admitErr)
}

// checkTargets returns an error unless r.targets are those of the current map.
func (r *round) checkTargets() error {
	current, err := r.listTargets()
	if err == nil && !slices.EqualFunc(current, r.targets, slices.Equal) {
		return errors.New("the holders changed during the coding of a stripe")
	}
	return err
}

// codeStripe changes no row until its last step. So after a failure or a crash at any point, the members are as they
// were, and the fragments are garbage once the stripe's epoch has closed.
func (r *round) codeStripe(ctx context.Context, planned stripeplan.Members, members map[chunk.ID]member, cause string, releaseMemory func()) error {
	defer releaseMemory()
	ctx, cancel := context.WithTimeout(ctx, stripeTimeout)
	defer cancel()
	shape := erasure.NewShape(planned, func(candidate stripeplan.Candidate) bool { return candidate.Size > 0 })
	stripe := &object.Stripe{
		ID:   shape.GetStripeID(chunk.NewID(getState(r.group).Epoch, uint64(time.Now().UnixNano()), rand.Uint64())),
		Code: r.code.GetID(), Fragments: make([]object.Fragment, r.code.GetSlotCount()), IsCiphertext: true,
	}
	memberBytes := 0
	for slot, candidate := range planned {
		if row, isMember := members[candidate.ID]; isMember {
			stripe.Fragments[slot] = object.Fragment{Size: row.Size, Hash: row.Hash, Member: row.ID}
			stripe.IsCiphertext, memberBytes = stripe.IsCiphertext && row.IsCiphertext, memberBytes+int(row.Size)
		}
	}
	if err := r.encodeAndStore(ctx, stripe, members); err != nil {
		return err
	}
	if err := r.verifyStoredStripe(ctx, stripe); err != nil {
		return err
	}
	releaseMemory()
	if err := r.checkTargets(); err != nil {
		return err
	}
	if err := r.propose(ctx, &object.Command{CommitStripe: &object.CommitStripe{Stripe: *stripe}}); err != nil {
		return err
	}
	r.metrics.memberBytes.WithLabelValues(cause).Add(float64(memberBytes))
	r.metrics.writtenBytes.WithLabelValues(cause).Add(float64(memberBytes + r.code.ParityCount*fragments.GetParitySize(stripe)))
	return nil
}

// encodeAndStore adds the parity to stripe, and makes every fragment durable on each of its targets.
func (r *round) encodeAndStore(ctx context.Context, stripe *object.Stripe, members map[chunk.ID]member) error {
	dataCount := r.code.DataCount
	bodies, layout := make([]*buffer.Buffer, len(stripe.Fragments)), make([]erasure.Fragment, dataCount)
	defer buffer.ReleaseAll(bodies)
	reads, readCtx := errgroup.WithContext(ctx)
	for slot, fragment := range stripe.Fragments[:dataCount] {
		if layout[slot] = (erasure.Fragment{Size: fragment.Size, Hash: fragment.Hash}); fragment.IsLive() {
			reads.Go(func() (err error) {
				bodies[slot], err = r.readMember(readCtx, members[fragment.Member])
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("%w: %w", errMemberNotRead, err)
	}
	encoder, err := erasure.NewEncoder(r.code, layout)
	if err != nil {
		return err
	}
	defer encoder.Release()
	for slot, body := range bodies {
		if body != nil {
			err = errors.Join(err, encoder.AddMember(slot, body))
		}
	}
	encoded, parity, finishErr := encoder.Finish()
	if copy(bodies[dataCount:], parity); err != nil || finishErr != nil {
		return errors.Join(err, finishErr)
	}
	for _, body := range bodies {
		if body != nil && stripe.IsCiphertext {
			body.MarkCiphertext()
		}
	}
	for slot := dataCount; slot < len(bodies); slot++ {
		stripe.Fragments[slot] = object.Fragment{Size: encoded.Fragments[slot].Size, Hash: encoded.Fragments[slot].Hash}
	}
	return r.visitTargets(ctx, stripe, func(ctx context.Context, slot int, node cluster.NodeID) error {
		request := &fragments.StoreRequest{Shard: r.group.ID(), Fragment: fragments.Expected{Code: stripe.Code, Reference: stripe.GetReference(slot)}}
		return fragments.RetryOverloaded(ctx, func() error {
			_, _, err := fragments.StoreMethod.CallWithBodies(ctx, r.config.Endpoint, node, request, bodies[slot])
			return err
		})
	})
}

// readMember returns the verified body of a chunk, from this node's copy or from its stripe.
func (r *round) readMember(ctx context.Context, row member) (body *buffer.Buffer, err error) {
	id := r.group.ID()
	if row.stripe != nil {
		return r.config.Client.FetchFragment(ctx, &fragments.Decoding{DecodeRequest: fragments.DecodeRequest{
			Shard: id, Stripe: row.stripe, Sources: fragments.ListHolders(r.clusterMap, id, row.stripe.Code),
			Slot: row.stripe.FindMember(row.ID), Priority: fragments.PriorityMove,
		}})
	}
	copies := r.config.Repair.GetStore().GetShard(id)
	if err := r.config.Pace(ctx, chunkstore.ClassMove, int(row.Size), func() (err error) {
		body, err = copies.Bodies.Get(ctx, chunkstore.ClassMove, copies.Space, row.ID)
		return err
	}); err != nil {
		return nil, err
	}
	if err := row.Verify(body.Bytes()); err != nil {
		body.Release()
		// That drops the bad copy, and backfill replaces it.
		return nil, errors.Join(err, copies.Bodies.Verify(ctx, copies.Space, row.ID))
	}
	body.SetHash(row.Hash)
	return body, nil
}

// visitTargets calls visit concurrently for each target of each slot of stripe that has a fragment.
func (r *round) visitTargets(ctx context.Context, stripe *object.Stripe, visit func(ctx context.Context, slot int, node cluster.NodeID) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for slot, nodes := range r.targets {
		for index := 0; index < len(nodes) && stripe.Fragments[slot].Size > 0; index++ {
			calls.Go(func() error {
				if err := visit(ctx, slot, nodes[index]); err != nil {
					return fmt.Errorf("holder %s: %w", r.getNodeName(nodes[index]), err)
				}
				return nil
			})
		}
	}
	return calls.Wait()
}

func (r *round) getNodeName(node cluster.NodeID) string {
	if record := r.config.Control.GetMap().Nodes[node]; record != nil {
		return record.Name
	}
	return node.String()
}

// verifyStoredStripe has every fragment read back from its holder's disk (P6). Another node decodes the stripe from
// the stored parity, because a hash cannot show that this node has computed it wrongly. It reads the slots from the
// M-th on, and the other fragments are rehashed where they are.
func (r *round) verifyStoredStripe(ctx context.Context, stripe *object.Stripe) error {
	request := &fragments.DecodeRequest{Shard: r.group.ID(), Stripe: stripe, Priority: fragments.PriorityMove}
	var verifiers []cluster.NodeID
	for slot, nodes := range r.targets {
		if request.Sources = append(request.Sources, nodes[:1]); slot >= r.code.ParityCount && nodes[0] != r.config.Endpoint.Node() {
			verifiers = append(verifiers, nodes[0])
		}
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.Go(func() error {
		verifier := verifiers[rand.N(len(verifiers))]
		if _, err := fragments.VerifyParityMethod.Call(ctx, r.config.Endpoint, verifier, request); err != nil {
			return fmt.Errorf("decode the stored parity on %s: %w", r.getNodeName(verifier), err)
		}
		return nil
	})
	checks.Go(func() error {
		return r.visitTargets(ctx, stripe, func(ctx context.Context, slot int, node cluster.NodeID) error {
			if slot >= r.code.ParityCount && node == request.Sources[slot][0] {
				return nil
			}
			if state := r.config.Client.CheckNewFragment(ctx, r.group.ID(), node, stripe.GetReference(slot)); state != fragments.StateGood {
				return fmt.Errorf("the stored fragment is %s", state)
			}
			return nil
		})
	})
	return checks.Wait()
}
