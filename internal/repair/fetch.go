package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/schedule"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	// fetchTimeout bounds the lack of progress. It allows for the wait behind other receivers at a source's rate limit.
	fetchTimeout   = 5 * time.Minute
	recheckTimeout = 10 * time.Second
	// hashStepBytes is the hashing after which a fetch yields its core.
	hashStepBytes = 256 << 10
)

// batch obtains some bodies of one shard, from the sources that the scheduler names.
type batch struct {
	service   *Service
	inventory inventory.Inventory
	job       *schedule.Job
	// isUnlocated means that no peer said it has the chunks.
	isUnlocated bool
	// chunks are those that no source has supplied yet.
	chunks []inventory.Body
	// readFailures has the chunks that a source may have but could not read.
	readFailures             map[chunk.ID]*ReadFailure
	storedCount, storedBytes int64
	// hasAnswer means that a peer said which of the chunks it has, and hasSilentSource that one did not.
	hasAnswer, hasSilentSource bool
	fetchError, storeError     error
	// stagedWrites have been written, but may not be durable yet.
	stagedWrites []stagedWrite
}

type stagedWrite struct {
	ids         []chunk.ID
	byteCount   int64
	waitForSync func(context.Context) error
}

func (w *worker) newBatch(list peerList, location chunkLocation) *batch {
	job := &schedule.Job{Priority: location.priority}
	for index, node := range list.peers {
		if location.holders == 0 || location.holders&(1<<index) != 0 {
			job.Sources = append(job.Sources, node)
		} else {
			job.Fallbacks = append(job.Fallbacks, node)
		}
	}
	job.Fallbacks = append(job.Fallbacks, list.lastResorts...)
	return &batch{service: w.service, inventory: w.inventory, job: job, isUnlocated: location.holders == 0, readFailures: map[chunk.ID]*ReadFailure{}}
}

// getMemoryBytes returns the size of the body's buffer, which is aligned however small the body is.
func getMemoryBytes(row inventory.Body) int64 { return int64(buffer.AlignUp(int(row.Size))) }

func (b *batch) addChunk(row inventory.Body) {
	b.chunks = append(b.chunks, row)
	b.job.MemoryBytes += getMemoryBytes(row)
}

// fetchResult is the answer of one source.
type fetchResult struct {
	fetch    schedule.Fetch
	response *fetchResponse
	// verified are the bodies that match this replica's own references.
	verified []chunkstore.Body
	err      error
}

func (r *fetchResult) release() {
	for _, body := range r.verified {
		body.Data.Release()
	}
}

// run returns when every body is stored, every node has been asked, or a store has failed.
// It calls onStart before the first fetch.
func (b *batch) run(ctx context.Context, onStart func()) {
	stopwatch := async.StartStopwatch()
	b.fetchAndStage(ctx, sync.OnceFunc(func() {
		stopwatch.EndLap(b.service.metrics.queueSeconds)
		onStart()
	}))
	stopwatch = async.StartStopwatch()
	defer stopwatch.EndLap(b.service.metrics.syncSeconds)
	for _, write := range b.stagedWrites {
		b.storeError = cmp.Or(b.storeError, b.finishWrite(ctx, write))
	}
}

// fetchAndStage is the part of run that holds the job's memory.
func (b *batch) fetchAndStage(ctx context.Context, onStart func()) {
	s := b.service
	nodeCount := len(b.job.Sources) + len(b.job.Fallbacks)
	fetches, results := s.dispatcher.submit(b.job), make(chan fetchResult)
	defer func() {
		var bodyCount, byteCount int64
		for _, write := range b.stagedWrites {
			bodyCount, byteCount = bodyCount+int64(len(write.ids)), byteCount+write.byteCount
		}
		s.dispatcher.finish(b.job, bodyCount, byteCount)
	}()
	var calls sync.WaitGroup
	defer calls.Wait()
	fetchCtx, cancelFetches := context.WithCancel(ctx)
	defer cancelFetches()
	for nodeCount > 0 && len(b.chunks) > 0 && b.storeError == nil {
		select {
		case <-ctx.Done():
			return
		case fetch := <-fetches:
			onStart()
			if b.storeError = b.dropStoredChunks(); b.storeError != nil || len(b.chunks) == 0 {
				return
			}
			chunks := slices.Clone(b.chunks)
			calls.Go(func() {
				result := s.fetchBodies(fetchCtx, fetch, b.inventory, chunks)
				select {
				case results <- result:
				case <-fetchCtx.Done():
					result.release()
				}
			})
		case result := <-results:
			nodeCount--
			bodies := b.acceptResult(result)
			if len(b.chunks) == 0 {
				cancelFetches()
			}
			b.storeError = b.stageBodies(ctx, bodies)
			result.release()
		}
	}
}

// dropStoredChunks removes the chunks whose bodies have arrived while the batch was queued.
func (b *batch) dropStoredChunks() error {
	hasBody, err := b.inventory.Bodies.HasCountedBodies(b.inventory.Space, inventory.ListIDs(b.chunks))
	if err != nil {
		return err
	}
	remaining := b.chunks[:0]
	for index, row := range b.chunks {
		if !hasBody[index] {
			remaining = append(remaining, row)
		}
	}
	b.chunks = remaining
	return nil
}

// acceptResult reports a fetch to the scheduler, and returns those of its bodies that the batch still lacked.
func (b *batch) acceptResult(result fetchResult) (bodies []chunkstore.Body) {
	source := result.fetch.Source
	if result.err != nil {
		b.hasSilentSource, b.fetchError = true, fmt.Errorf("fetch from node %s: %w", source, result.err)
		b.service.dispatcher.endFetch(result.fetch, schedule.SuppliedNone)
		return nil
	}
	b.hasAnswer = b.hasAnswer || source != b.service.config.Endpoint.Node() || len(result.verified) > 0
	for _, id := range result.response.UnreadableIDs {
		b.readFailures[id] = &ReadFailure{Node: source, Error: result.response.ReadError}
	}
	// Both lists are in ID order, so going backwards removes each chunk from near the end.
	for _, body := range slices.Backward(result.verified) {
		if index, isLacking := slices.BinarySearchFunc(b.chunks, body.Reference.ID, compareRowID); isLacking {
			b.chunks, bodies = slices.Delete(b.chunks, index, index+1), append(bodies, body)
		}
	}
	slices.Reverse(bodies)
	switch {
	case len(b.chunks) == 0:
		b.service.dispatcher.endFetch(result.fetch, schedule.SuppliedAll)
	case len(result.verified) > 0:
		b.service.dispatcher.endFetch(result.fetch, schedule.SuppliedSome)
	default:
		b.service.dispatcher.endFetch(result.fetch, schedule.SuppliedNone)
	}
	return bodies
}

func compareRowID(row inventory.Body, id chunk.ID) int { return row.ID.Compare(id) }

// stageBodies holds the job's memory while it waits for the disk, which delays further fetches.
func (b *batch) stageBodies(ctx context.Context, bodies []chunkstore.Body) error {
	if len(bodies) == 0 {
		return nil
	}
	s := b.service
	write := stagedWrite{ids: make([]chunk.ID, len(bodies))}
	for index, body := range bodies {
		write.ids[index], write.byteCount = body.Reference.ID, write.byteCount+int64(body.Reference.Size)
	}
	s.Pacer.RecordBackfill(write.byteCount, int64(len(bodies)))
	stopwatch := async.StartStopwatch()
	defer stopwatch.EndLap(s.metrics.writeSeconds)
	var err error
	write.waitForSync, err = s.store.Bodies.Stage(ctx, getDiskClass(b.job.Priority), bodies...)
	if err != nil {
		return fmt.Errorf("store fetched bodies: %w", err)
	}
	b.stagedWrites = append(b.stagedWrites, write)
	return nil
}

func (b *batch) finishWrite(ctx context.Context, write stagedWrite) error {
	if err := write.waitForSync(ctx); err != nil {
		return fmt.Errorf("sync fetched bodies: %w", err)
	}
	metrics, bodyCount := b.service.metrics, int64(len(write.ids))
	b.storedCount, b.storedBytes = b.storedCount+bodyCount, b.storedBytes+write.byteCount
	metrics.fetchedBodies.Add(float64(bodyCount))
	metrics.fetchedBytes.Add(float64(write.byteCount))
	if b.job.Priority == schedule.PriorityOneCopy {
		metrics.oneCopyBodies.Add(float64(bodyCount))
	}
	return b.inventory.ClearMissing(write.ids)
}

// shouldAbortPass reports whether further batches would fail too, because no source answers or no disk takes bodies.
func (b *batch) shouldAbortPass() bool {
	return b.storeError != nil || len(b.chunks) > 0 && !b.hasAnswer && b.hasSilentSource && !errors.Is(b.fetchError, transport.ErrOverloaded)
}

func (s *Service) fetchBodies(ctx context.Context, fetch schedule.Fetch, target inventory.Inventory, chunks []inventory.Body) fetchResult {
	ctx, cancel := s.config.Endpoint.WithRepairTimeout(ctx, fetch.Source, fetchTimeout)
	defer cancel()
	request := &fetchRequest{Shard: target.Group, IDs: inventory.ListIDs(chunks), Priority: fetch.Job.Priority, Pace: fetch.Pace}
	request.IsCiphertext = !slices.ContainsFunc(chunks, func(row inventory.Body) bool { return !row.IsCiphertext })
	stopwatch := async.StartStopwatch()
	response, bodies, err := fetchMethod.CallWithBodies(ctx, s.config.Endpoint, fetch.Source, request)
	stopwatch.EndLap(s.metrics.fetchSeconds)
	defer stopwatch.EndLap(s.metrics.hashSeconds)
	defer buffer.ReleaseAll(bodies)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	} else if len(bodies) != len(chunks) {
		err = fmt.Errorf("response has %d bodies, expected %d", len(bodies), len(chunks))
	}
	result := fetchResult{fetch: fetch, response: response, err: err}
	for index, hashedBytes := 0, 0; index < len(chunks) && result.err == nil; index++ {
		row, body := chunks[index], bodies[index]
		if body == nil || body.Len() == 0 {
			continue
		}
		if hashedBytes += body.Len(); hashedBytes >= hashStepBytes {
			hashedBytes = 0
			async.YieldCore()
		}
		if err := row.Verify(body.Bytes()); err != nil {
			s.reportBadBody(fetch.Source, shardrpc.BodyRequest{Shard: target.Group, ID: row.ID}, err)
		} else {
			result.verified = append(result.verified, chunkstore.Body{Space: target.Space, Reference: row.Reference, Data: body.Retain()})
		}
	}
	return result
}

// reportBadBody tells the holder. If the message is lost, the holder's scrub finds the copy.
func (s *Service) reportBadBody(holder cluster.NodeID, body shardrpc.BodyRequest, cause error) {
	s.metrics.rejectedBodies.Inc()
	s.config.Logger.Warn("refused a bad body from a peer", "peer", holder.String(), "shard", body.Shard.String(), "error", cause)
	ctx, cancel := context.WithTimeout(s.ctx, recheckTimeout)
	defer cancel()
	_, _ = shardrpc.ReportBadBody.Call(ctx, s.config.Endpoint, holder, &body)
}
