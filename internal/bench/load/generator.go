// Package load generates open- and closed-loop S3 load and checks every answer.
package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// maxBatchBytes limits the bodies in flight per endpoint during a preload or a read-back, so that it admits them all.
const maxBatchBytes = 128 << 20

// Config configures a Generator.
type Config struct {
	DatasetConfig
	// MaxAttempts limits the attempts of one operation. Each goes to another endpoint.
	MaxAttempts int
	// PrefersLeastBusy sets the field of s3client.Balancer.
	PrefersLeastBusy bool
	// ShouldCheckETags compares each ETag with the body's MD5, which costs about 0.25 CPU-ms per 160 KiB.
	ShouldCheckETags bool
	// ShouldTimeFirstByte adds KindFirstByte to the reports.
	ShouldTimeFirstByte bool
}

// Generator runs workloads one after another on one set of keys, and remembers every acknowledged write.
type Generator struct {
	config   Config
	client   *s3client.Client
	balancer *s3client.Balancer
	dataset  *dataset
	// preloadCount is the number of keys that reads and overwrites choose from, or 0 for all keys.
	preloadCount int
}

// NewGenerator validates config and returns a generator without keys.
func NewGenerator(client *s3client.Client, config Config) (*Generator, error) {
	if config.MinSize < payload.MinSize || config.MaxSize < config.MinSize {
		return nil, fmt.Errorf("sizes are %d to %d bytes, expected an ascending range from at least %d", config.MinSize, config.MaxSize, payload.MinSize)
	}
	if config.PrefixCount < 1 || config.MaxAttempts < 1 {
		return nil, fmt.Errorf("prefix count %d and attempt limit %d must be at least 1", config.PrefixCount, config.MaxAttempts)
	}
	bodies := payload.NewGenerator(config.Seed)
	if client.IsThrottled() {
		bodies.ReadBufferSize = s3client.ThrottledBufferSize
	}
	generator := &Generator{config: config, dataset: &dataset{DatasetConfig: config.DatasetConfig, generator: bodies}}
	generator.SetClient(client)
	return generator, nil
}

// SetClient selects the client of later runs.
func (g *Generator) SetClient(client *s3client.Client) {
	g.client, g.balancer = client, client.NewBalancer(g.config.MaxAttempts)
	g.balancer.PrefersLeastBusy = g.config.PrefersLeastBusy
}

// Preload writes keyCount new keys in a closed loop. Later reads and overwrites choose among them.
// It stops at the first failure.
func (g *Generator) Preload(ctx context.Context, keyCount, workerCount int) *Report {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	report := g.runBatch(ctx, keyCount, workerCount, func(int) outcome {
		result := g.mutateKey(ctx, -1)
		if result.err != nil {
			cancel()
		}
		return result
	})
	g.preloadCount = g.dataset.getKeyCount()
	return report
}

// AssumePreloaded registers the keyCount keys that an earlier Preload with the same DatasetConfig has written.
// Later writes create keys that no other run on that preload has used.
func (g *Generator) AssumePreloaded(keyCount int) {
	for range keyCount {
		keyIndex, _ := g.dataset.beginMutation(-1)
		g.dataset.endMutation(keyIndex, true, false)
	}
	g.preloadCount = g.dataset.getKeyCount()
	// The tag sorts after the preloaded keys and before the tags of earlier runs, so listings start with known keys.
	g.dataset.reusedKeyCount, g.dataset.runTag = g.preloadCount, fmt.Sprintf("r%016x-", math.MaxInt64-time.Now().UnixNano())
}

// ReadBack reads every key. A lost write, or a deleted key that exists, is a wrong answer in the report.
func (g *Generator) ReadBack(ctx context.Context, workerCount int) *Report {
	return g.runBatch(ctx, g.dataset.getKeyCount(), workerCount, func(keyIndex int) outcome { return g.readKey(ctx, keyIndex) })
}

// ReadRanges reads rangeSize bytes at a random offset of every key, one after another.
func (g *Generator) ReadRanges(ctx context.Context, rangeSize int64) *Report {
	random := rand.New(rand.NewPCG(g.config.Seed, 0))
	return g.runBatch(ctx, g.dataset.getKeyCount(), 1, func(keyIndex int) outcome { return g.readRange(ctx, keyIndex, rangeSize, random) })
}

// runBatch calls operation for each index below count. If ctx ends first, the report has a failure.
func (g *Generator) runBatch(ctx context.Context, count, workerCount int, operation func(index int) outcome) *Report {
	collector := newCollector(time.Now())
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range max(min(workerCount, int(maxBatchBytes*int64(g.client.GetEndpointCount())/g.config.MaxSize)), 1) {
		workers.Go(func() {
			for ctx.Err() == nil {
				index := int(nextIndex.Add(1) - 1)
				if index >= count {
					return
				}
				scheduled := collector.getElapsed()
				collector.record(scheduled, operation(index))
			}
		})
	}
	workers.Wait()
	report := collector.buildReport()
	if unsentCount := count - int(nextIndex.Load()); unsentCount > 0 {
		report.Failures = append(report.Failures, fmt.Sprintf("stopped before %d of %d operations: %v", unsentCount, count, context.Cause(ctx)))
	}
	return report
}
