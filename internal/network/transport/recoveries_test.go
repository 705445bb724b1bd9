package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// runWithSeparateMaps calls test with a function that gives one node's map a recovery, and the client a state in it.
func runWithSeparateMaps(t *testing.T, test func(t *testing.T, f *fixture, setRecovery func(index int, id cluster.RecoveryID, clientState cluster.NodeState))) {
	sources := []*transporttest.MapSource{{}, {}}
	setRecovery := func(index int, id cluster.RecoveryID, clientState cluster.NodeState) {
		sources[index].SetMap(&cluster.Map{ClusterID: 1, RecoveryID: id, Nodes: map[cluster.NodeID]*cluster.Node{
			clientID: {ID: clientID, State: clientState, PeerAddress: transporttest.GetAddress(0)},
			serverID: {ID: serverID, PeerAddress: transporttest.GetAddress(serverIndex)},
		}})
	}
	setRecovery(0, 0, cluster.NodeActive)
	setRecovery(serverIndex, 0, cluster.NodeActive)
	runSimulation(t, 2, func(t *testing.T, f *fixture) { test(t, f, setRecovery) }, func(index int, config *transport.Config) { config.Maps = sources[index] })
}

func TestNodeWithAnotherRecoveryCanCallOnlyTheAllowedMethods(t *testing.T) {
	runWithSeparateMaps(t, func(t *testing.T, f *fixture, setRecovery func(int, cluster.RecoveryID, cluster.NodeState)) {
		setRecovery(serverIndex, 7, cluster.NodeActive)
		f.server.AllowAcrossRecoveries("download")
		callAddress := func(method string) error {
			_, err := f.client.CallAddress(t.Context(), f.server.Address(), transport.ClassMetadata, method, transport.Message{})
			return err
		}
		require.ErrorIs(t, f.pingServer(), transport.ErrOtherRecovery)
		require.ErrorIs(t, callAddress("echo"), transport.ErrConnectionLost)
		require.NoError(t, callAddress("download"))
		require.EqualValues(t, 7, (<-f.client.WatchForeignNodes()).RecoveryID)
		require.Len(t, f.server.ListForeignNodes(), 1)

		setRecovery(0, 7, cluster.NodeActive)
		time.Sleep(time.Second)
		require.NoError(t, f.pingServer())
		require.Empty(t, f.server.ListForeignNodes())
	})
}

func TestRecoveryEndsOnlyTheConnectionsOfFormerMembers(t *testing.T) {
	runWithSeparateMaps(t, func(t *testing.T, f *fixture, setRecovery func(int, cluster.RecoveryID, cluster.NodeState)) {
		require.NoError(t, f.pingServer())
		setRecovery(serverIndex, 7, cluster.NodeActive)
		require.NoError(t, f.pingServer())
		setRecovery(serverIndex, 8, cluster.NodeGone)
		require.ErrorIs(t, f.pingServer(), transport.ErrConnectionLost)
		require.ErrorIs(t, f.pingServer(), transport.ErrOtherRecovery)
	})
}
