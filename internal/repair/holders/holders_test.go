package holders

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/inventory/inventorytest"
)

func TestFormerHoldersIncludeNodesThatAreMarkedDownAndDisksOutOfService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const excluded, active, readOnly, gone, silent = 1, 2, 3, 4, 5
		c := transporttest.NewCluster(t, 5)
		m := *c.Maps.GetMap()
		m.ClusterVersion = cluster.Version4
		c.Maps.SetMap(&m)
		var bodies []inventory.Body
		for index, endpoint := range c.Endpoints {
			f := inventorytest.New(t, "/a")
			bodies = []inventory.Body{f.MakeBody(1, 10), f.MakeBody(1, 10), f.MakeBody(1, 10)}
			f.Put(bodies[0])
			if index+1 == readOnly {
				f.Put(bodies[2])
				f.MakeReadOnly("/a")
			}
			Method.Handle(endpoint, func(_ context.Context, _ cluster.NodeID, request *Request) (*Response, error) {
				return BuildResponse(f.Inventory, request.IDs)
			})
		}
		c.Network.Isolate(transporttest.GetHostName(silent - 1))
		observed := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{
			excluded: {}, active: {}, readOnly: {IsDown: true}, gone: {State: cluster.NodeGone}, silent: {IsDown: true}, 6: {IsGatewayOnly: true},
		}}
		require.Equal(t, []cluster.NodeID{active, readOnly, silent}, ListCandidates(observed, []cluster.NodeID{excluded}))
		request := &Request{Shard: inventorytest.Shard, IDs: inventory.ListIDs(bodies)}
		require.Equal(t, [][]cluster.NodeID{{active, readOnly}, nil, {readOnly}}, FindFormer(t.Context(), c.Endpoints[0], observed, []cluster.NodeID{excluded}, request))
		responses, _ := Locate(t.Context(), c.Endpoints[0], []cluster.NodeID{readOnly}, request)
		require.NotContains(t, responses[0].HasBody, true)
	})
}
