package scenarios

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestRevocationIsCommittedInEveryShardWhileANodeIsCutOff(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 6}, func(t *testing.T, f *fixture) {
		isolated, m, _ := f.getShardMachines()
		key := requireAdminCall(t, m, adminapi.CreateKey, adminapi.Key{})
		f.Partition(isolated)
		result := requireAdminCall(t, m, adminapi.RevokeKey, adminapi.RevokeRequest{AccessKey: key.AccessKey})
		require.Equal(t, []string{isolated.Name}, result.UnconfirmedNodes)
		staleMap := isolated.GetNode().Control.GetMap()
		require.Contains(t, staleMap.AccessKeys, key.AccessKey)
		for id := range staleMap.IterateShards {
			var minKeyMapVersion uint64
			for _, voter := range excludeMachines(f.ListMachines(), isolated) {
				state, err := shard.ReadState(voter.GetNode().Metadata, id)
				require.NoError(t, err)
				minKeyMapVersion = max(minKeyMapVersion, state.MinKeyMapVersion)
			}
			require.Greater(t, minKeyMapVersion, staleMap.Version, "shard %s", id)
		}
	})
}

// The shard has the revocation of a map version that no node has yet.
func TestLeaderThatMissedARevocationServesNoKeyUntilItHasTheMap(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, gateway, _ := f.getShardMachines()
		f.putObject(leader, "key", objectSize)
		key := requireAdminCall(t, leader, adminapi.CreateKey, adminapi.Key{})
		requireStatuses := func(expected int) {
			for _, request := range []simcluster.Request{
				{Method: http.MethodPut, Target: "/bucket/other"}, {Method: http.MethodGet, Target: "/bucket/key"}, {Method: http.MethodGet, Target: "/bucket?list-type=2"},
			} {
				request.Key = key
				response, err := gateway.SendS3Request(t.Context(), request)
				require.NoError(t, err)
				require.Equal(t, expected, response.Status, "%s %s: %s", request.Method, request.Target, response.Body)
			}
		}
		m := f.GetMap()
		result, err := leader.GetNode().Shards.ProposeCommand(t.Context(), shardclient.SelectRange(m, onlyShard), &object.Command{FenceKeys: new(m.Version + 1)})
		require.NoError(t, err)
		require.Nil(t, result.Error)
		requireStatuses(http.StatusServiceUnavailable)
		f.requireStatus(http.StatusNotFound, gateway, http.MethodGet, "other", nil)
		requireAdminCall(t, leader, adminapi.CreateKey, adminapi.Key{})
		requireStatuses(http.StatusOK)
	})
}
