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
