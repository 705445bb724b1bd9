package gateway

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	// pipelineDepth is the number of chunks of one upload that may wait between the reader and the committer.
	pipelineDepth = 1
	// maxBatchDelay bounds the time from a chunk's receipts to the commit of its reference, far below an epoch.
	maxBatchDelay = 3 * time.Second
	// maxRestoreCount bounds how often one command's chunks are stored again after a refusal.
	maxRestoreCount = 8
)

// upload is the state of one Put or PutPart.
type upload struct {
	gateway *Gateway
	bucket  *cluster.Bucket
	command *object.Command
	target  shardclient.Target
	// content lacks its chunks, which are those that have a quorum but no committed reference.
	content  object.Content
	chunks   []storedChunk
	renewals callRenewals
	// startTime is zero unless the version is dated at the start of the upload.
	startTime time.Time
}

// Upload stores body and commits command, a Put or PutPart. It implements s3api.Backend.
func (g *Gateway) Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (*object.Result, error) {
	if err := g.writes.AdmitRequest(); err != nil {
		return nil, err
	}
	defer g.writes.FinishRequest()
	u := &upload{gateway: g, bucket: bucket, command: command, target: shardclient.SelectKey(bucket, command.Key)}
	source := &chunker{gateway: g, target: u.target, body: body, chunkSize: g.GetMap().ChunkSize, digest: md5.New()}
	defer source.finishHashing()
	defer u.startCallRenewal(ctx)()
	if bucket.ID == 0 {
		return u.recordRefusal(ctx, source, object.ErrNoSuchBucket)
	}
	result, err := u.run(ctx, source)
	// A copy need not be read to its end. Its caller records the refusal.
	if refusal := findUnrecordedRefusal(command.Call, result, err); refusal != nil && err != nil && !body.IsCopy {
		result, err = u.recordRefusal(ctx, source, refusal)
	}
	if u.content.Attempt != 0 && (getResultError(result, err) != nil || result.IsFromOtherAttempt) {
		u.abortAttempt()
	}
	return result, err
}

func (u *upload) run(ctx context.Context, source *chunker) (*object.Result, error) {
	if u.command.Put != nil && !source.body.IsCopy {
		u.startTime = time.Now()
	}
	last, err := source.readChunk(ctx)
	if err == nil && !source.isFinished {
		last, err = u.streamChunks(ctx, source, last)
	}
	if err != nil {
		return nil, err
	}
	defer last.release()
	receivedTime := time.Now()
	store := &bodyStore{}
	if last.body != nil {
		store = last.startStore(ctx)
	}
	// The MD5 of the last piece overlaps with the copies.
	source.finishHashing()
	if err := u.setDigests(source.body, source.digest.Sum(nil)); err != nil {
		store.abandon()
		return nil, err
	}
	result, err := u.commitLastChunk(ctx, store)
	if getResultError(result, err) == nil {
		u.gateway.metrics.commitDuration.Observe(time.Since(receivedTime).Seconds())
	}
	return result, err
}

// commitLastChunk waits for store, which has no body if the last chunk is empty, and commits u.command.
func (u *upload) commitLastChunk(ctx context.Context, store *bodyStore) (*object.Result, error) {
	if store.body != nil {
		if err := u.finishChunk(ctx, store); err != nil {
			return nil, err
		}
	}
	if result, err := u.gateway.findPredecessorResult(ctx, u.bucket, u.command, &u.renewals); result != nil || err != nil {
		return result, err
	}
	return u.commitContent(ctx, u.gateway.newMutation(u.target, u.bucket, u.command), store.body)
}

// pendingChunk is a chunk in flight from the reader to the committer.
type pendingChunk struct {
	incoming *incomingChunk
	store    *bodyStore
}

// streamChunks stores first and every later chunk but the last, which it returns.
func (u *upload) streamChunks(ctx context.Context, source *chunker, first *incomingChunk) (*incomingChunk, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pending, finished := make(chan pendingChunk, pipelineDepth), make(chan struct{})
	go func() {
		defer close(finished)
		if err := u.commitBatches(ctx, pending); err != nil {
			cancel(err)
		}
		for next := range pending {
			next.store.abandon()
			next.incoming.release()
		}
	}()
	incoming := first
	for ctx.Err() == nil && !source.isFinished {
		pending <- pendingChunk{incoming, incoming.startStore(ctx)}
		var err error
		if incoming, err = source.readChunk(ctx); err != nil {
			cancel(err)
		}
	}
	close(pending)
	<-finished
	if err := context.Cause(ctx); err != nil {
		if incoming != nil {
			incoming.release()
		}
		return nil, err
	}
	return incoming, nil
}

// commitBatches consumes pending until it is closed. It leaves capacity in u.chunks for the last chunk.
func (u *upload) commitBatches(ctx context.Context, pending <-chan pendingChunk) error {
	var batchDue <-chan time.Time
	for {
		select {
		case next, isOpen := <-pending:
			if !isOpen {
				return nil
			}
			err := u.finishChunk(ctx, next.store)
			next.incoming.release()
			if err != nil {
				return err
			}
			if batchDue == nil {
				batchDue = time.After(maxBatchDelay)
			}
			if len(u.chunks) < object.MaxChunksPerCommand {
				continue
			}
		case <-batchDue:
		}
		batchDue = nil
		if err := u.appendChunks(ctx); err != nil {
			return err
		}
	}
}

// finishChunk waits for the quorum of store and adds its chunk to u.chunks.
func (u *upload) finishChunk(ctx context.Context, store *bodyStore) error {
	stored, err := store.waitForQuorum(ctx)
	if err == nil {
		u.chunks = append(u.chunks, stored)
	}
	return err
}

func (u *upload) appendChunks(ctx context.Context) error {
	request := u.gateway.newMutation(u.target, u.bucket, &object.Command{Key: u.command.Key, AppendChunks: &object.Content{}})
	result, err := u.commitContent(ctx, request, nil)
	if err := getResultError(result, err); err != nil {
		return err
	}
	offset := u.content.Offset
	for _, stored := range u.chunks {
		offset += int64(stored.Reference.GetContentSize())
	}
	u.content, u.chunks = object.Content{Attempt: result.Attempt, Offset: offset}, nil
	return nil
}

func (u *upload) setDigests(body object.Body, sum []byte) error {
	if body.ExpectedMD5 != nil && !bytes.Equal(sum, body.ExpectedMD5) {
		return object.ErrBadDigest.WithMessage("The MD5 of the data is %x, but Content-MD5 is %x.", sum, body.ExpectedMD5)
	}
	etag, checksum := hex.EncodeToString(sum), body.Reader.GetChecksum()
	if put := u.command.Put; put != nil {
		put.ETag, put.Checksum = etag, checksum
	} else {
		u.command.PutPart.ETag, u.command.PutPart.Checksum = etag, checksum
	}
	u.completeCall(sum, body.IsCopy)
	return nil
}

// makeContent returns u.content with u.chunks, for a proposal to shard.
func (u *upload) makeContent(shard cluster.GroupID) object.Content {
	content := u.content
	content.Chunks = make([]chunk.Stored, len(u.chunks))
	for index := range u.chunks {
		content.Chunks[index] = chunk.Stored{Reference: u.chunks[index].Reference, Receipts: u.chunks[index].listReceipts(shard)}
	}
	return content
}

// commitContent commits request with u.chunks, and stores the chunks again if the shard refuses their receipts
// or IDs. lastBody, unless nil, is that of the final chunk; the other bodies are fetched from their holders.
func (u *upload) commitContent(ctx context.Context, request *mutation, lastBody *buffer.Buffer) (*object.Result, error) {
	request.PrepareAttempt = func(shard cluster.GroupID) {
		*request.Command.GetContent() = u.makeContent(shard)
		// Last-Modified has whole seconds, so a shorter upload keeps the date of its commit.
		if request.Command.Put != nil && !u.startTime.IsZero() && time.Since(u.startTime) >= time.Second {
			request.Command.Put.TransferMillis = time.Since(u.startTime).Milliseconds()
		}
	}
	for restoreCount := 0; ; restoreCount++ {
		result, err := request.commit(ctx)
		if err != nil {
			return nil, err
		}
		u.bucket = request.bucket
		needsNewIDs := errors.Is(result.Error, object.ErrChunkEpoch) || errors.Is(result.Error, object.ErrChunkReferenced)
		if restoreCount == maxRestoreCount || !needsNewIDs && !errors.Is(result.Error, object.ErrNoReceiptQuorum) {
			return result, nil
		}
		u.gateway.metrics.restores.Inc()
		restored := make([]storedChunk, len(u.chunks))
		for index, stored := range u.chunks {
			var body *buffer.Buffer
			if index == len(restored)-1 {
				body = lastBody
			}
			if restored[index], err = u.restoreChunk(ctx, stored, body, needsNewIDs); err != nil {
				return nil, err
			}
		}
		u.chunks = restored
	}
}

// restoreChunk sends the same sealed bytes again, so no nonce is used for other content.
func (u *upload) restoreChunk(ctx context.Context, stored storedChunk, body *buffer.Buffer, needsNewID bool) (storedChunk, error) {
	if shard := u.gateway.shards.Resolve(u.target); !needsNewID && shard.GetRoute().Membership.HasQuorum(stored.listReceipts(shard.GetShard())) {
		return stored, nil
	}
	if body == nil {
		// The read budget, because this upload's own pipeline may hold the rest of the write budget.
		memory := u.gateway.reads.Memory.NewReservation()
		defer memory.Release()
		err := memory.Grow(ctx, int(stored.Reference.Size))
		if err == nil {
			body, err = u.gateway.fetchBody(ctx, u.target, stored.Reference, stored.Receipts)
		}
		if err != nil {
			return storedChunk{}, err
		}
		defer body.Release()
	}
	if needsNewID {
		return u.gateway.startStore(ctx, u.target, body, stored.Reference, nil).waitForQuorum(ctx)
	}
	return u.gateway.resumeStore(u.target, body, stored, nil, false).waitForQuorum(ctx)
}

// abortAttempt releases the committed chunks of a failed upload in the background. If it fails, they expire.
func (u *upload) abortAttempt() {
	g := u.gateway
	command := &object.Command{
		Bucket: object.NewBucketState(u.bucket), Key: u.command.Key,
		AbortAttempt: &object.AbortAttempt{Attempt: u.content.Attempt},
	}
	g.tasks.Go(func() {
		if _, err := g.shards.Propose(g.tasks.Context(), &shardclient.Proposal{Target: u.target, Command: command}); err != nil {
			g.logger.Debug("abort of upload attempt failed", "key", command.Key, "attempt", command.AbortAttempt.Attempt, "error", err)
		}
	})
}
