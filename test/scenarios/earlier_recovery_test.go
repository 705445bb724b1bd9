package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// Earlier releases force a membership without marking the selected history first.
func TestEarlierReleaseCannotRecoverADivergedGroup(t *testing.T) {
	type forceRequest struct {
		Group     cluster.GroupID     `cbor:"1,keyasint,omitempty"`
		Survivors []cluster.ReplicaID `cbor:"3,keyasint,omitempty"`
	}
	forceMethod := peer.Method[forceRequest, peer.Empty]{Name: "admin.force", Class: transport.ClassMetadata}
	runScenario(t, simcluster.Config{RetainedEntryCount: 1024}, func(t *testing.T, f *fixture) {
		f.createTwoHistories(func(m *machine) { f.putObjects(m, 10) }, func(m *machine) { f.putObject(m, "restored", objectSize) })
		group := f.GetMachine(1).GetNode().Host.GetGroup(onlyShard)
		status := group.GetStatus()
		request := &forceRequest{Group: onlyShard, Survivors: status.Membership.Voters}
		_, err := forceMethod.Call(t.Context(), f.GetMachine(0).GetNode().Endpoint, status.ID.Node(), request)
		require.ErrorContains(t, err, "has not selected its history")
		require.True(t, group.GetStatus().State.IsDiverged())
	})
}
