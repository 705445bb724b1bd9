package scenarios

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The leader fails between two parts, and the retry meets no limit.
func TestRetryOfAnInterruptedSplitDeleteSparesNewerWritesAndSkipsNoKey(t *testing.T) {
	const keyCount = 500
	for _, isVersioned := range []bool{false, true} {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			if isVersioned {
				f.setVersioningStatus("Enabled")
			}
			call := f.newOversizedDelete(keyCount, uniqueIDAgent)
			leader, follower, _ := f.getShardMachines()
			countKeys := func() int { return strings.Count(f.fetchText("/bucket"), "<Key>") }
			group := leader.GetNode().Host.GetGroup(onlyShard)
			previousIndex := group.GetStatus().AppliedIndex
			var attempt sync.WaitGroup
			attempt.Go(func() { call.sendAttempt(3 + leader.Index) })
			for group.GetStatus().AppliedIndex < previousIndex+2 {
				time.Sleep(10 * time.Microsecond)
			}
			leader.Kill()
			attempt.Wait()
			for _, m := range f.ListMachines() {
				m.ClearMetadataVolume()
			}
			f.startMachines(leader)
			f.requireHealed()
			time.Sleep(5 * time.Second)
			deletedCount := keyCount - countKeys()
			require.Greater(t, deletedCount, 1)
			require.Less(t, deletedCount, keyCount)
			for index := range deletedCount {
				f.requireStatus(http.StatusOK, follower, http.MethodPut, formatLongKey(index), nil)
			}
			retry := call.requireAttempt(7, http.StatusOK)
			require.Equal(t, keyCount, strings.Count(string(retry.Body), "<Deleted>"))
			require.Equal(t, deletedCount, countKeys())
			f.requireStatus(http.StatusOK, follower, http.MethodHead, formatLongKey(deletedCount-1), nil)
			f.requireStatus(http.StatusNotFound, follower, http.MethodHead, formatLongKey(deletedCount), nil)
		})
	}
}

func TestOversizedDeleteIsNotSplitAtVersion3(t *testing.T) {
	const keyCount = 500
	limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = cluster.Version3 }
	runScenario(t, simcluster.Config{ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
		f.newOversizedDelete(keyCount, uniqueIDAgent).requireAttempt(1, http.StatusServiceUnavailable)
		require.Equal(t, keyCount, strings.Count(f.fetchText("/bucket"), "<Key>"))
	})
}

func TestListingOnFullVolumesIsCompleteOrFailsWhileShardsAreUnavailable(t *testing.T) {
	const keyCount = 100
	runScenario(t, simcluster.Config{NodeCount: 5, ShardCount: 8}, func(t *testing.T, f *fixture) {
		gateway := f.GetMachine(0)
		for index := range keyCount {
			require.Equal(t, http.StatusOK, f.putEmptyObject(gateway, index))
		}
		f.requireHealed()
		for _, m := range f.ListMachines() {
			m.FillMetadataVolume(0)
		}
		countsByStatus := map[int]int{}
		listRepeatedly := func() {
			for range 3 {
				for _, query := range []string{"", "?list-type=2", "?versions"} {
					response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/bucket" + query})
					require.NoError(t, err)
					if countsByStatus[response.Status]++; response.Status == http.StatusOK {
						require.Equal(t, keyCount, strings.Count(string(response.Body), "<Key>"))
					}
				}
				time.Sleep(time.Second)
			}
		}
		listRepeatedly()
		for index := 1; index < 4; index++ {
			resumeFirst, resumeSecond := f.GetMachine(index).Pause(), f.GetMachine(index+1).Pause()
			listRepeatedly()
			resumeFirst()
			resumeSecond()
			f.Partition(f.GetMachine(index), f.GetMachine(index+1))
			listRepeatedly()
			f.Network.Heal()
			listRepeatedly()
		}
		require.Positive(t, countsByStatus[http.StatusOK])
		require.Positive(t, countsByStatus[http.StatusServiceUnavailable])
		require.Len(t, countsByStatus, 2)
	})
}
