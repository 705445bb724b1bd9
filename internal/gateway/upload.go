package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"slices"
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
	// transferBatchDelay replaces it in an object.Transfer, whose interruption loses the chunks without a reference.
	transferBatchDelay = 100 * time.Millisecond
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
	quota    quotaReservation
	// admission is nil if the upload bypasses quotas.
	admission *quotaAdmission
	// startTime is zero unless the version is dated at the start of the upload.
	startTime time.Time
	// measureUnwatched may be nil.
	measureUnwatched func() time.Duration
}

// Upload stores body and commits command, a Put or PutPart. It implements s3api.Backend.
func (g *Gateway) Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (result *object.Result, err error) {
	if err := g.writes.AdmitWrite(int64(chunk.GetSealedSize(g.getChunkSize(body.Size))), g.writeWindow); err != nil {
		return nil, err
	}
	defer g.writes.FinishRequest()
	u := &upload{gateway: g, bucket: bucket, command: command, target: shardclient.SelectKey(bucket, command.Key), measureUnwatched: body.MeasureUnwatched}
	u.content = object.Content{Attempt: body.Transfer.Attempt, Offset: body.Transfer.Offset, TransferID: body.Transfer.ID}
	defer u.startCallRenewal(ctx)()
	defer u.quota.release()
	if body.Source == nil {
		result, err = u.storeBody(ctx, body)
	} else if err = u.reserveQuota(ctx, &body); err == nil {
		result, err = u.copyContent(ctx, body.Source)
	}
	if u.content.Attempt != 0 && u.content.TransferID == 0 && (getResultError(result, err) != nil || result.IsFromOtherAttempt) {
		u.abortAttempt()
	}
	return result, err
}

func (u *upload) storeBody(ctx context.Context, body object.Body) (*object.Result, error) {
	source := &chunker{gateway: u.gateway, target: u.target, body: body, chunkSize: u.gateway.GetMap().ChunkSize, digest: md5.New()}
	defer source.finishHashing()
	if u.bucket.ID == 0 {
		return u.recordRefusal(ctx, source, object.ErrNoSuchBucket)
	}
	result, err := u.run(ctx, source)
	// A copy need not be read to its end. Its caller records the refusal.
	if refusal := findUnrecordedRefusal(u.command.Call, result, err); refusal != nil && err != nil && !body.IsCopy {
		return u.recordRefusal(ctx, source, refusal)
	}
	return result, err
}

func (u *upload) run(ctx context.Context, source *chunker) (*object.Result, error) {
	if err := u.reserveQuota(ctx, &source.body); err != nil {
		return nil, err
	}
	if u.command.Put != nil && !source.body.IsCopy {
		u.startTime = cmp.Or(source.body.StartTime, time.Now())
	}
	if err := u.checkSpace(ctx, source.body.Size); err != nil {
		return nil, err
	}
	last, err := source.readChunk(ctx)
	isStreamed := err == nil && !source.isFinished
	if isStreamed {
		last, err = u.streamChunks(ctx, source, last)
	}
	if err != nil {
		return nil, err
	}
	defer last.release()
	if err := u.confirmQuota(ctx, &source.body); err != nil {
		return nil, err
	}
	receivedTime := time.Now()
	commit := func() (*object.Result, error) { return u.storeLastChunk(ctx, source, last) }
	var result *object.Result
	if isStreamed {
		// Memory bounds the uploads of several chunks, and a refusal would waste the stored ones.
		result, err = commit()
	} else {
		result, err = u.gateway.runInWindow(ctx, commit)
	}
	if getResultError(result, err) == nil {
		u.gateway.metrics.commitDuration.Observe(time.Since(receivedTime).Seconds())
	}
	return result, err
}

// storeLastChunk stores last, the final chunk of source, and commits u.command.
func (u *upload) storeLastChunk(ctx context.Context, source *chunker, last *incomingChunk) (*object.Result, error) {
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
	return u.commitLastChunk(ctx, store)
}

// commitLastChunk waits for store, which has no body if the last chunk is empty, and commits u.command.
func (u *upload) commitLastChunk(ctx context.Context, store *bodyStore) (*object.Result, error) {
	if store.body != nil {
		stored, err := store.waitForQuorum(ctx)
		if err != nil {
			return nil, err
		}
		u.chunks = append(u.chunks, stored)
	}
	if result, err := u.gateway.findPredecessorResult(ctx, u.bucket, u.command, &u.renewals); result != nil || err != nil {
		return result, err
	}
	return u.commitContent(ctx, u.gateway.newMutation(u.target, u.bucket, u.command), store.body)
}

// pendingChunk waits for the quorum of a chunk, and releases its memory. It is called once, and returns promptly if ctx has ended.
type pendingChunk func(ctx context.Context) (storedChunk, error)

// commitInOrder adds the chunks that produce sends to the upload. At most depth of them wait for an earlier one.
// The context of produce ends at the first failure.
func (u *upload) commitInOrder(ctx context.Context, depth int, produce func(context.Context, chan<- pendingChunk) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pending, finished := make(chan pendingChunk, depth), make(chan struct{})
	go func() {
		defer close(finished)
		if err := u.commitBatches(ctx, pending); err != nil {
			cancel(err)
		}
		for next := range pending {
			_, _ = next(ctx)
		}
	}()
	if err := produce(ctx, pending); err != nil {
		cancel(err)
	}
	close(pending)
	<-finished
	return context.Cause(ctx)
}

// streamChunks stores first and every later chunk but the last, which it returns.
func (u *upload) streamChunks(ctx context.Context, source *chunker, first *incomingChunk) (*incomingChunk, error) {
	latest := first
	err := u.commitInOrder(ctx, pipelineDepth, func(ctx context.Context, pending chan<- pendingChunk) (err error) {
		for err == nil && ctx.Err() == nil && !source.isFinished {
			incoming, store := latest, latest.startStore(ctx)
			pending <- func(ctx context.Context) (storedChunk, error) {
				defer incoming.release()
				return store.waitForQuorum(ctx)
			}
			latest, err = source.readChunk(ctx)
		}
		return err
	})
	if err == nil {
		return latest, nil
	}
	if latest != nil {
		latest.release()
	}
	return nil, err
}

// commitBatches consumes pending until it is closed. It leaves capacity in u.chunks for the last chunk.
func (u *upload) commitBatches(ctx context.Context, pending <-chan pendingChunk) error {
	var batchDue <-chan time.Time
	for {
		m, mapChanged := u.gateway.control.WatchMap()
		if u.hasChunkOfMovingShard(m) {
			batchDue = time.After(0)
		}
		select {
		case <-mapChanged:
			continue
		case next, isOpen := <-pending:
			if !isOpen {
				return nil
			}
			stored, err := next(ctx)
			if err != nil {
				return err
			}
			u.chunks = append(u.chunks, stored)
			if batchDue == nil && u.content.TransferID != 0 {
				batchDue = time.After(transferBatchDelay)
			} else if batchDue == nil {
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

// hasChunkOfMovingShard reports whether a move may delete a chunk of u.chunks. It copies only the bodies that have a reference.
func (u *upload) hasChunkOfMovingShard(m *cluster.Map) bool {
	return slices.ContainsFunc(u.chunks, func(stored storedChunk) bool {
		placement := m.GetPlacement(stored.shard.GetShard())
		return placement != nil && !placement.IsSettled()
	})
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
	u.content, u.chunks = object.Content{Attempt: result.Attempt, Offset: offset, TransferID: u.content.TransferID}, nil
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
	if request.Command == u.command {
		request.admit = u.readmitQuota
	}
	request.PrepareAttempt = func(shard cluster.GroupID) {
		*request.Command.GetContent() = u.makeContent(shard)
		// Last-Modified has whole seconds, so a shorter upload keeps the date of its commit.
		if request.Command.Put != nil && !u.startTime.IsZero() && time.Since(u.startTime) >= time.Second {
			request.Command.Put.TransferMillis = time.Since(u.startTime).Milliseconds()
		}
		if u.measureUnwatched != nil && request.Command == u.command && u.gateway.GetMap().ClusterVersion >= cluster.Version5 {
			request.Command.UnwatchedMillis = u.measureUnwatched().Milliseconds()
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
			body, err = u.gateway.fetchBody(ctx, u.target, bodyRead{reference: stored.Reference, holders: stored.Receipts})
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
