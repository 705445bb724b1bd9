package scenarios

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestRebuildStaggersItsShardsOnlyUnderClientLoad(t *testing.T) {
	const shardCount = 24
	for name, hasLoad := range map[string]bool{"idle": false, "loaded": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{ShardCount: shardCount}, func(t *testing.T, f *fixture) {
				ctx, cancel := context.WithCancel(t.Context())
				var client sync.WaitGroup
				defer client.Wait()
				defer cancel()
				client.Go(func() {
					for index := 0; hasLoad && async.Sleep(ctx, 20*time.Millisecond); index++ {
						send(f.GetMachine(0), http.MethodPut, formatKey(index), []byte("body"))
					}
				})
				time.Sleep(5 * time.Second)
				target := f.GetMachine(2)
				target.Wipe()
				f.startMachines(target)
				// The control group is one of the node's groups.
				countShards := func() int { return len(target.GetNode().Host.ListGroups()) - 1 }
				f.waitUntil("the first shard arrives", 10*time.Second, func() bool { return countShards() > 0 })
				time.Sleep(time.Second)
				require.Equal(t, hasLoad, countShards() < shardCount)
				time.Sleep(3 * time.Second)
				require.Equal(t, shardCount, countShards())
			})
		})
	}
}
