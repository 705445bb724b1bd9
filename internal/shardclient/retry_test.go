package shardclient

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A lost connection fails all of its calls at once.
func TestConcurrentFirstFailuresStartANewOutage(t *testing.T) {
	routers := make([]Router, 10_000)
	var longOutageCount atomic.Int64
	for round := range time.Duration(200) {
		now := (round + 1) * time.Hour
		var callers sync.WaitGroup
		var callCount atomic.Int64
		for range 4 {
			callers.Go(func() {
				// Two consecutive calls share a router.
				for index := callCount.Add(1) / 2; index < int64(len(routers)); index = callCount.Add(1) / 2 {
					if routers[index].extendOutage(now) > 0 {
						longOutageCount.Add(1)
					}
				}
			})
		}
		callers.Wait()
	}
	require.Zero(t, longOutageCount.Load())
}
