package scenarios

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Apply, the leader's maintenance and the reference scan all run on the wrong rows before the scrub finds them.
func TestReplicaThatLosesATableDamagesNoOtherReplica(t *testing.T) {
	for description, table := range map[string]byte{"chunks": 'c', "garbage": 'g'} {
		for _, isLeader := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s leader=%t", description, isLeader), func(t *testing.T) {
				runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
					wrong, intact, _ := f.getShardMachines()
					if !isLeader {
						wrong, intact = intact, wrong
					}
					f.putObjects(intact, 6)
					// The epoch of those chunks closes, so that they can look like orphans.
					time.Sleep(scrubInterval)
					f.putObjects(intact, 3)
					// A follower applies those overwrites in one later batch, and has no garbage until then.
					_, err := wrong.GetNode().Host.GetGroup(onlyShard).ReadIndex(t.Context())
					require.NoError(t, err)
					require.NoError(t, metastore.DeletePrefix(wrong.GetNode().Metadata, metastore.SpaceState.MakeGroupKey(onlyShard, table)))
					f.putObjects(intact, 1)
					f.deleteObject(intact, formatKey(1))
					time.Sleep(scrubInterval)
					f.requireHealed()
					f.requireQuarantined(wrong)
				})
			})
		}
	}
}

func TestFaultsDuringTheFirstSumsQuarantineNoReplica(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			maxVersion := uint32(cluster.Version3)
			limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = maxVersion }
			runScenario(t, simcluster.Config{ConfigureNode: limitVersion, RetainedEntryCount: 16}, func(t *testing.T, f *fixture) {
				random, asked := rand.New(rand.NewPCG(seed, 0)), f.GetMachine(0)
				f.putObjects(asked, 3)
				requireAdminCall(t, asked, adminapi.UpdateSettings, adminapi.Settings{IsUpgradeHeld: new(true)})
				// A sum of these 8 MiB takes 250 ms.
				for _, m := range f.ListMachines() {
					for index := range 128 {
						f.writeUnhashedRow(m, onlyShard, fmt.Sprint("padding", index), 64<<10)
					}
				}
				maxVersion = cluster.Version4
				for _, m := range f.ListMachines() {
					m.Stop()
					f.startMachines(m)
					require.NoError(t, f.WaitHealed(healTimeout))
				}
				var isDone atomic.Bool
				var writers sync.WaitGroup
				writers.Go(func() {
					for index := 0; !isDone.Load(); index++ {
						send(asked, []string{http.MethodPut, http.MethodDelete}[index%3/2], fmt.Sprint("written", index%7), nil)
						time.Sleep(5 * time.Millisecond)
					}
				})
				requireAdminCall(t, asked, adminapi.UpdateSettings, adminapi.Settings{IsUpgradeHeld: new(false)})
				f.waitUntil("the version has risen", time.Minute, func() bool { return f.GetMap().ClusterVersion == cluster.Version4 })
				_, err := multiraft.ReadSum(asked.GetNode().Metadata, onlyShard)
				require.ErrorIs(t, err, multiraft.ErrNoDigest)
				for range 4 {
					time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
					m := f.GetMachine(1 + random.IntN(2))
					m.CutPower(0)
					time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
					f.startMachines(m)
				}
				time.Sleep(time.Second)
				isDone.Store(true)
				writers.Wait()
				time.Sleep(scrubInterval)
				require.NoError(t, f.WaitHealed(healTimeout))
				f.requireObjects(asked)
				f.requireQuarantined()
				for _, m := range f.ListMachines() {
					_, err := m.GetNode().Host.GetGroup(onlyShard).CheckRows(t.Context())
					require.NoError(t, err)
					require.False(t, hasWrongRows(m, onlyShard))
				}
			})
		})
	}
}
