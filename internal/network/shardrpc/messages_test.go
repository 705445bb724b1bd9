package shardrpc_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// A gateway or a leader can handle a part of a Delete before its own map has reached cluster.Version4.
func TestNodeWithAnOlderMapSendsTheBoundsOfADeletePart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 2)
		clusterMap := *c.Maps.GetMap()
		clusterMap.ClusterVersion = cluster.Version3
		c.Maps.SetMap(&clusterMap)
		received := make(chan *object.Delete, 1)
		shardrpc.Propose.Handle(c.Endpoints[1], func(_ context.Context, _ cluster.NodeID, request *shardrpc.ProposeRequest) (*shardrpc.ProposeResponse, error) {
			received <- request.Command.Delete
			return &shardrpc.ProposeResponse{Result: &object.Result{OmittedCount: 7}}, nil
		})
		part := &object.Delete{Items: []object.DeleteItem{{Key: "key"}}, OmittedCount: 7, IsContinuation: true}
		response, err := shardrpc.Propose.Call(t.Context(), c.Endpoints[0], 2, &shardrpc.ProposeRequest{Command: &object.Command{Delete: part}})
		require.NoError(t, err)
		require.Equal(t, part, <-received)
		require.Equal(t, 7, response.Result.OmittedCount)
	})
}
