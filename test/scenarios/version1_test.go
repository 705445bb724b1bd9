package scenarios

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func runScenarioAtVersion1(t *testing.T, scenario func(t *testing.T, f *fixture)) {
	limitVersion := func(_ *machine, config *node.Config) { config.MaxClusterVersion = cluster.Version1 }
	runScenario(t, simcluster.Config{ConfigureNode: limitVersion}, func(t *testing.T, f *fixture) {
		scenario(t, f)
		require.EqualValues(t, cluster.Version1, f.GetMap().ClusterVersion)
	})
}

func TestVersion1TellsANewCallFromARetryAndAReplay(t *testing.T) {
	runScenarioAtVersion1(t, func(t *testing.T, f *fixture) {
		f.setVersioningStatus("Enabled")
		call := f.newCall(http.MethodPut, "/bucket/key", "content")
		forwarded := call.copyWithProxyID()
		for index, step := range []struct {
			call                        *sdkCall
			attemptNumber, versionCount int
		}{{call, 2, 1}, {call, 1, 1}, {call, 1, 2}, {call, 3, 2}, {forwarded, 1, 3}, {forwarded, 1, 3}} {
			step.call.requireAttempt(step.attemptNumber, http.StatusOK)
			require.Equal(t, step.versionCount, strings.Count(f.fetchText("/bucket?versions"), "<Version>"), "step %d", index)
		}
	})
}

func TestOneWrongClockEndsNoRetentionAndExpiresNothingAtVersion1(t *testing.T) {
	runScenarioAtVersion1(t, func(_ *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		f.enableDefaultRetention(leader)
		f.configureBucket(leader, "lifecycle", strings.Replace(expiryDocument, "<Filter>", "<Filter><Prefix>key</Prefix>", 1))
		version := f.putVersion(leader, "key")
		leader.SetClockOffset(year)
		f.startLifecycleScan(leader)
		f.requireStatus(http.StatusForbidden, leader, http.MethodDelete, version, nil)
		f.requireStatus(http.StatusOK, follower, http.MethodGet, "key", nil)
	})
}

func TestGatewayThatMissedTheDefaultRetentionCannotOmitItAtVersion1(t *testing.T) {
	runScenarioAtVersion1(t, func(_ *testing.T, f *fixture) {
		gateway := f.GetMachine(0)
		f.Partition(gateway)
		time.Sleep(time.Minute)
		f.enableDefaultRetention(f.GetMachine(1))
		time.AfterFunc(10*time.Millisecond, f.Network.Heal)
		f.requireCurrentTimestamps(gateway, "key")
	})
}

func TestVersion1TellsANewCallFromAReplayWhileTheLeaderIsPaused(t *testing.T) {
	for name, isReplay := range map[string]bool{"replay": true, "new call": false} {
		t.Run(name, func(t *testing.T) {
			runScenarioAtVersion1(t, func(t *testing.T, f *fixture) {
				leader, _, _ := f.getShardMachines()
				// The attempt number selects the gateway.
				attemptNumber := 1
				if f.GetMachine(attemptNumber) == leader {
					attemptNumber++
				}
				call, expected := f.newCall(http.MethodPut, "/bucket/key", "repeated"), "repeated"
				if isReplay {
					call, expected = call.copyWithProxyID(), "newer"
				}
				call.requireAttempt(attemptNumber, http.StatusOK)
				f.newCall(http.MethodPut, "/bucket/key", "newer").requireAttempt(1, http.StatusOK)
				resume := leader.Pause()
				response := call.sendAttempt(attemptNumber)
				resume()
				require.Equal(t, http.StatusOK, response.Status)
				require.Equal(t, expected, f.fetchText("/bucket/key"))
			})
		})
	}
}

func TestVersion1TellsRetriesApartByTheirHeaders(t *testing.T) {
	runScenarioAtVersion1(t, func(t *testing.T, f *fixture) {
		call := f.newCall(http.MethodPut, "/bucket/key", "content")
		call.requireAttempt(1, http.StatusOK)
		call.request.Header.Set("X-Amz-Tagging", "call=second")
		call.requireAttempt(2, http.StatusOK)
		require.Contains(t, f.fetchText("/bucket/key?tagging"), "second")
	})
}
