package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/bench/s3client"
)

const (
	defaultClientCount = 16
	defaultHotKeyCount = 4
	defaultMaxSize     = 16 << 10
	defaultInterval    = 10 * time.Millisecond
	// failureBackoff keeps a client from filling the history while nothing answers.
	failureBackoff   = 20 * time.Millisecond
	readBackAttempts = 16
	readBackWorkers  = 32
)

// Config configures a Recorder. Only Prefix is required.
type Config struct {
	// Prefix is the first path segment of all keys. No key may exist under it.
	Prefix string
	Seed   uint64
	// ClientCount defaults to 16.
	ClientCount int
	// HotKeyCount is the number of keys that the clients contend for at one time. It defaults to 4.
	HotKeyCount int
	// MaxSize is the largest body. It defaults to 16 KiB.
	MaxSize int64
	// Interval is a client's mean idle time between operations. It defaults to 10 ms.
	Interval time.Duration
	// HasCodedPuts makes every third PUT name the storage class STANDARD_IA.
	HasCodedPuts bool
	// AllowsReadOnly makes the refusal of a read-only bucket an unavailability instead of a wrong answer.
	AllowsReadOnly bool
}

// Recorder runs clients and keeps their history in memory. It never repeats a mutation.
type Recorder struct {
	config    Config
	client    *s3client.Client
	generator *payload.Generator
	start     time.Time
	// clock orders calls and returns, and numbers versions.
	clock atomic.Int64
	keys  *keySelector

	mutex   sync.Mutex
	history History
}

// NewRecorder returns a recorder with an empty history. The client's bucket must exist, and its ETags must be
// MD5 digests. s3client.Config.RoundTripper selects the network.
func NewRecorder(client *s3client.Client, config Config) (*Recorder, error) {
	config.ClientCount = cmp.Or(config.ClientCount, defaultClientCount)
	config.HotKeyCount = cmp.Or(config.HotKeyCount, defaultHotKeyCount)
	config.MaxSize = cmp.Or(config.MaxSize, defaultMaxSize)
	config.Interval = cmp.Or(config.Interval, defaultInterval)
	if config.Prefix == "" || config.ClientCount < 0 || config.HotKeyCount < 0 || config.Interval < 0 || config.MaxSize < payload.MinSize {
		return nil, fmt.Errorf("history configuration is %+v, expected a prefix, no negative value and a size of at least %d", config, payload.MinSize)
	}
	return &Recorder{
		config: config, client: client, generator: payload.NewGenerator(config.Seed), start: time.Now(),
		keys: newKeySelector(config.Prefix, config.HotKeyCount),
	}, nil
}

// Run runs the clients until ctx ends, and returns when their last requests have completed or timed out.
func (r *Recorder) Run(ctx context.Context) {
	requestContext := context.WithoutCancel(ctx)
	runSeed := payload.Mix(r.config.Seed, uint64(r.clock.Load()))
	var clients sync.WaitGroup
	for clientIndex := range r.config.ClientCount {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(runSeed, uint64(clientIndex)))
			for s3client.Sleep(ctx, time.Duration(1+random.Int64N(2*int64(r.config.Interval)))) == nil {
				operation := r.keys.chooseOperation(random)
				operation.Client, operation.Endpoint = clientIndex, random.IntN(r.client.GetEndpointCount())
				err := r.execute(requestContext, &operation)
				r.keys.recordResult(&operation)
				if s3client.IsTransient(err) || s3client.IsReadOnly(err) {
					_ = s3client.Sleep(ctx, failureBackoff)
				}
			}
		})
	}
	clients.Wait()
}

// ReadBack appends a successful GET of every key that was written, so that Check detects every lost write.
// It retries transient failures for about 25 seconds and returns an error if a key stays unreadable.
func (r *Recorder) ReadBack(ctx context.Context) error {
	writtenKeys := map[string]bool{}
	for _, operation := range r.GetHistory() {
		if operation.isMutation() {
			writtenKeys[operation.Key] = true
		}
	}
	balancer := r.client.NewBalancer(readBackAttempts)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(readBackWorkers)
	for index, key := range slices.Sorted(maps.Keys(writtenKeys)) {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			return balancer.Run(groupContext, func(endpoint int) error {
				return r.execute(groupContext, &Operation{Client: r.config.ClientCount + index%readBackWorkers, Endpoint: endpoint, Kind: KindGet, Key: key})
			})
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("read back %d keys: %w", len(writtenKeys), err)
	}
	return nil
}

// GetHistory returns the completed operations. It is a valid input of Check only while Run is not running.
func (r *Recorder) GetHistory() History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.history)
}

// execute sends operation, fills in its result and appends it to the history.
func (r *Recorder) execute(ctx context.Context, operation *Operation) (err error) {
	var body *payload.Body
	if operation.Kind == KindPut {
		version := uint64(r.clock.Add(1))
		size := payload.MinSize + int64(payload.Mix(r.config.Seed, version)%uint64(r.config.MaxSize-payload.MinSize+1))
		body = r.generator.NewBody(operation.Key, version, size)
		if operation.ETag = body.ComputeETag(); r.config.HasCodedPuts && version%3 == 0 {
			operation.StorageClass = s3client.CodedStorageClass
		}
	}
	operation.CallUnixMilli = time.Now().UnixMilli()
	operation.Start, operation.Call = time.Since(r.start), r.clock.Add(1)
	etag := ""
	switch operation.Kind {
	case KindPut:
		etag, operation.VersionID, err = r.client.PutVersion(ctx, operation.Endpoint, operation.Key, body, operation.Condition, operation.StorageClass)
	case KindDelete:
		operation.VersionID, err = r.client.DeleteVersion(ctx, operation.Endpoint, operation.Key, "")
	case KindRemove:
		_, err = r.client.DeleteVersion(ctx, operation.Endpoint, operation.Key, operation.VersionID)
	case KindGet:
		body, etag, err = r.client.Get(ctx, operation.Endpoint, operation.Key, r.generator)
	case KindList:
		operation.Entries, err = r.listAllPages(ctx, operation)
	}
	operation.Return, operation.Duration = r.clock.Add(1), time.Since(r.start)-operation.Start
	operation.ReturnUnixMilli = time.Now().UnixMilli() + 1
	if operation.Kind == KindGet && body != nil {
		operation.ETag = body.ComputeETag()
	}
	if err == nil && etag != operation.ETag {
		err = fmt.Errorf("%w: ETag is %q, expected the body's MD5 %q", payload.ErrMismatch, etag, operation.ETag)
	}
	if operation.Outcome = classifyResult(operation, err); err != nil && operation.Outcome != OutcomeConditionFailed {
		operation.Error = err.Error()
	}
	if r.config.AllowsReadOnly && operation.isMutation() && s3client.IsReadOnly(err) {
		operation.Outcome = OutcomeUnavailable
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history = append(r.history, *operation)
	return err
}

// listAllPages varies the page size, so that some listings span several pages.
func (r *Recorder) listAllPages(ctx context.Context, operation *Operation) (entries []s3client.Entry, err error) {
	pageSize := 1 + int(payload.Mix(r.config.Seed, uint64(operation.Call))%uint64(2*r.config.HotKeyCount))
	token := ""
	for range 2 * (r.config.HotKeyCount + 1) {
		page, err := r.client.ListPage(ctx, operation.Endpoint, operation.Key, token, pageSize)
		if err != nil {
			return nil, err
		}
		entries, token = append(entries, page.Contents...), page.NextContinuationToken
		if !page.IsTruncated {
			return entries, nil
		}
	}
	return entries, fmt.Errorf("%w: listing of at most %d keys does not end", payload.ErrMismatch, r.config.HotKeyCount)
}

func classifyResult(operation *Operation, err error) Outcome {
	isConditional := operation.Condition != s3client.Condition{}
	switch {
	case err == nil:
		return OutcomeOK
	case isConditional && s3client.GetStatus(err) == http.StatusPreconditionFailed,
		operation.Condition.IfMatch != "" && s3client.HasCode(err, "NoSuchKey"):
		return OutcomeConditionFailed
	case isConditional && s3client.HasCode(err, "ConditionalRequestConflict"):
		return OutcomeUnavailable
	case !s3client.IsTransient(err):
		return OutcomeWrong
	case operation.isMutation() && !errors.Is(err, s3client.ErrNotSent):
		return OutcomeUnknown
	default:
		return OutcomeUnavailable
	}
}
