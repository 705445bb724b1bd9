package transport_test

import (
	"crypto/tls"
	"io"
	"maps"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func useSecrets(secrets ...string) transporttest.Option {
	return func(_ int, config *transport.Config) {
		config.Secrets = nil
		for _, secret := range secrets {
			config.Secrets = append(config.Secrets, []byte(secret))
		}
	}
}

func useMap(clusterMap *cluster.Map) transporttest.Option {
	maps := &transporttest.MapSource{}
	maps.SetMap(clusterMap)
	return func(_ int, config *transport.Config) { config.Maps = maps }
}

func TestEachSideChecksTheSecretOfTheOther(t *testing.T) {
	for name, test := range map[string]struct {
		client, server transporttest.Option
		isAccepted     bool
	}{
		"different secrets":          {useSecrets("old"), useSecrets("new"), false},
		"only the server refuses":    {useSecrets("new", "old"), useSecrets("old"), false},
		"only the client refuses":    {useSecrets("old"), useSecrets("new", "old"), false},
		"rotation adds the secret":   {useSecrets("old"), useSecrets("old", "new"), true},
		"rotation swaps the secrets": {useSecrets("old", "new"), useSecrets("new", "old"), true},
		"rotation drops the secret":  {useSecrets("new", "old"), useSecrets("new"), true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 2, func(t *testing.T, f *fixture) {
				f.restartServer(test.server)
				if test.isAccepted {
					require.NoError(t, f.pingServer())
				} else {
					require.ErrorIs(t, f.pingServer(), transport.ErrUnreachable)
				}
			}, test.client)
		})
	}
}

func TestSecretIsRequired(t *testing.T) {
	for _, secrets := range [][][]byte{nil, {[]byte("secret"), {}}} {
		_, err := transport.New(transport.Config{Secrets: secrets})
		require.ErrorContains(t, err, "cluster secret")
	}
}

func TestClientWithoutCertificateIsRefused(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		raw, err := f.Network.StartHost("outsider").Dial(t.Context(), f.server.Address())
		require.NoError(t, err)
		_, err = tls.Client(raw, &tls.Config{InsecureSkipVerify: true}).Read(make([]byte, 1))
		require.ErrorContains(t, err, "certificate required")
	})
}

func TestStalledHandshakeIsClosed(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		raw, err := f.Network.StartHost("outsider").Dial(t.Context(), f.server.Address())
		require.NoError(t, err)
		require.NoError(t, raw.SetDeadline(time.Now().Add(11*time.Second)))
		_, err = raw.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestHandshakeWaitsForPermitOnEachSide(t *testing.T) {
	// A dialer does not count its own delay as silence of the peer.
	for index, delay := range []time.Duration{8 * time.Second, time.Second} {
		runSimulation(t, 2, func(t *testing.T, f *fixture) {
			unblock := transport.BlockHandshakes(f.Endpoints[index].Transport)
			result := f.startCall(transport.ClassMetadata, "echo", 0)
			time.Sleep(delay)
			require.Empty(t, result)
			unblock()
			require.NoError(t, <-result)
		})
	}
}

func TestCloseEndsWaitForPermit(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		transport.BlockHandshakes(f.client.Transport)
		result := f.startCall(transport.ClassMetadata, "echo", 0)
		require.NoError(t, f.client.Close())
		require.ErrorIs(t, <-result, transport.ErrUnreachable)
	})
}

func TestStalledHandshakesHoldNoPermit(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		outsider := f.Network.StartHost("outsider")
		listener, err := outsider.Listen("outsider:1")
		require.NoError(t, err)
		defer listener.Close()
		for range 2 * runtime.GOMAXPROCS(0) {
			raw, err := outsider.Dial(t.Context(), f.server.Address())
			require.NoError(t, err)
			const handshakeRecordType = 22
			_, err = raw.Write([]byte{handshakeRecordType})
			require.NoError(t, err)
			go func() {
				_, _ = f.client.CallAddress(t.Context(), "outsider:1", transport.ClassMetadata, "echo", transport.Message{})
			}()
		}
		time.Sleep(100 * time.Millisecond)
		require.Less(t, measureDuration(func() { require.NoError(t, f.pingServer()) }), 100*time.Millisecond)
	})
}

func TestTicketResumesSessionOnlyWithItsSecret(t *testing.T) {
	runSimulation(t, 3, func(t *testing.T, f *fixture) {
		require.NoError(t, f.pingServer())
		require.Zero(t, transport.CountResumedConnections(f.client.Transport))
		_, err := f.client.Call(t.Context(), serverID+1, transport.ClassMetadata, "echo", transport.Message{})
		require.NoError(t, err)
		require.Equal(t, 1, transport.CountResumedConnections(f.client.Transport), "another node accepts the ticket")

		f.restartServer(useSecrets("new"))
		synctest.Wait()
		_, err = f.client.CallAddress(t.Context(), f.server.Address(), transport.ClassMetadata, "echo", transport.Message{})
		require.ErrorContains(t, err, "accepted cluster secret")
	}, useSecrets("old"))
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.restartServer(useMap(&cluster.Map{ClusterID: 0xabc}))
		err := f.pingServer()
		require.ErrorIs(t, err, transport.ErrIncompatible)
		require.ErrorContains(t, err, "cluster 0000000000000abc")
		_, err = f.server.Call(t.Context(), clientID, transport.ClassMetadata, "echo", transport.Message{})
		require.ErrorContains(t, err, "address is unknown", "the refused handshake was recorded")
	})
}

func TestUnexpectedNodeIsNotCalled(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.restartServer(func(_ int, config *transport.Config) { config.Node = 9 })
		require.ErrorIs(t, f.pingServer(), transport.ErrReplaced)

		f.restartServer(func(_ int, config *transport.Config) { config.Node, config.Name = 9, "other" })
		time.Sleep(time.Second)
		err := f.pingServer()
		require.ErrorIs(t, err, transport.ErrUnreachable)
		require.NotErrorIs(t, err, transport.ErrReplaced)
	})
}

func TestNodeOfALargeClusterRarelyDialsAReplacedNode(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		m := *f.Maps.GetMap()
		m.Nodes = maps.Clone(m.Nodes)
		for id := cluster.NodeID(100); len(m.Nodes) < 1000; id++ {
			m.Nodes[id] = &cluster.Node{ID: id, Name: id.String()}
		}
		f.Maps.SetMap(&m)
		f.restartServer(func(_ int, config *transport.Config) { config.Node = 9 })
		for range 80 {
			require.ErrorIs(t, f.pingServer(), transport.ErrReplaced)
			time.Sleep(100 * time.Millisecond)
		}
		require.Equal(t, 2, f.countClientHandshakes())
	})
}

func TestJoiningNodeIsCallableAtItsAdvertisedAddress(t *testing.T) {
	for _, advertisedAddress := range []string{"node1:7001", "0.0.0.0:7001"} {
		runSimulation(t, 2, func(t *testing.T, f *fixture) {
			for _, id := range []cluster.NodeID{9, serverID} {
				f.restartServer(useMap(nil), func(_ int, config *transport.Config) {
					config.Node, config.ListenAddress, config.AdvertiseAddress = id, ":7001", advertisedAddress
				})
				_, err := f.server.CallAddress(t.Context(), f.client.Address(), transport.ClassMetadata, "echo", transport.Message{})
				require.NoError(t, err)
				_, err = f.client.Call(t.Context(), id, transport.ClassMetadata, "echo", transport.Message{})
				require.NoError(t, err)
			}

			f.restartServer()
			_ = f.pingServer()
			_ = f.pingServer()
			time.Sleep(time.Second)
			require.NoError(t, f.pingServer(), "the map's address is tried when the advertised one fails")
		})
	}
}
