package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestVerificationOmitsTheOutgoingVoterOfAJointConfiguration(t *testing.T) {
	nodes := []cluster.NodeID{2, 3, 4}
	membership := cluster.NewMembership(nodes)
	membership.OutgoingVoters = cluster.NewMembership([]cluster.NodeID{1, 2, 3}).Voters
	membership.Retiring = membership.OutgoingVoters[:1]

	var nodeIDs []cluster.NodeID
	for _, cursor := range listCursors(&cluster.Map{}, &health.Group{Placement: &cluster.Placement{Nodes: nodes}, Membership: membership}) {
		nodeIDs = append(nodeIDs, cluster.NodeID(cursor.NodeID))
	}
	require.Equal(t, nodes, nodeIDs)
}
