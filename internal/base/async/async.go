// Package async has the small concurrency functions that the standard library lacks.
package async

import (
	"context"
	"sync"
	"time"
)

// Sleep reports whether duration passed before ctx ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// GetTickDelay returns the time until a multiple of interval on the wall clock, at least an eighth of interval from now.
// Periodic work that waits for it shares one wake-up of the process with other such work and with its peers' messages.
func GetTickDelay(interval time.Duration) time.Duration {
	now := time.Now()
	return now.Add(interval + interval/8).Truncate(interval).Sub(now)
}

// WaitForTick sleeps for GetTickDelay(interval) and reports whether that passed before ctx ended.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, GetTickDelay(interval))
}

// Signal leaves one token in a channel of capacity one, without blocking.
func Signal(channel chan<- struct{}) { TrySend(channel, struct{}{}) }

// TrySend sends value unless that would block.
func TrySend[Value any](channel chan<- Value, value Value) {
	select {
	case channel <- value:
	default:
	}
}

// Map calls transform for all items concurrently and returns the results in order.
func Map[Item, Result any](items []Item, transform func(Item) Result) []Result {
	results := make([]Result, len(items))
	var calls sync.WaitGroup
	for index, item := range items {
		calls.Go(func() { results[index] = transform(item) })
	}
	calls.Wait()
	return results
}
