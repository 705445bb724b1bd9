package transport_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// startLoopbackPair returns two transports on operating system sockets. The second serves "echo".
func startLoopbackPair(t testing.TB) (client, server *transport.Transport) {
	maps := &transporttest.MapSource{}
	startNode := func(id cluster.NodeID) *transport.Transport {
		node, err := transport.New(transport.Config{
			Network: &transport.OSNetwork{}, ListenAddress: "127.0.0.1:0", Node: id, Secrets: [][]byte{[]byte("secret")}, Maps: maps,
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, node.Close()) })
		node.Start()
		return node
	}
	client, server = startNode(clientID), startNode(serverID)
	server.Handle("echo", handleEcho)
	maps.SetMap(&cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{serverID: {PeerAddress: server.Address()}}})
	return client, server
}

func makeRandomMessage(seed byte) transport.Message {
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	drawBytes := func() []byte {
		data := make([]byte, random.IntN(1<<random.IntN(21)))
		_, _ = source.Read(data)
		return data
	}
	message := transport.Message{Header: drawBytes(), Bodies: make([]*buffer.Buffer, random.IntN(6))}
	for index := range message.Bodies {
		if random.IntN(5) > 0 {
			message.Bodies[index] = buffer.Copy(drawBytes())
		}
	}
	return message
}

// listContents returns the header and each body, which is nil for a nil body.
func listContents(message transport.Message) []any {
	contents := []any{string(message.Header)}
	for _, body := range message.Bodies {
		if body == nil {
			contents = append(contents, nil)
		} else {
			contents = append(contents, string(body.Bytes()))
		}
	}
	return contents
}

func TestConcurrentCallsOnOSNetworkReturnTheirOwnResponses(t *testing.T) {
	client, _ := startLoopbackPair(t)
	var callers sync.WaitGroup
	for seed := range byte(96) {
		callers.Go(func() {
			request := makeRandomMessage(seed)
			defer buffer.ReleaseAll(request.Bodies)
			for class := range transport.ClassRepair + 1 {
				response, err := client.Call(t.Context(), serverID, class, "echo", request)
				assert.NoError(t, err)
				assert.True(t, assert.ObjectsAreEqual(listContents(request), listContents(response)), "seed %d, class %s", seed, class)
				buffer.ReleaseAll(response.Bodies)
			}
		})
	}
	callers.Wait()
}

func TestAbandonedCallCancelsOnlyItsHandler(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		otherResult := f.startCall(transport.ClassMetadata, "block", 0)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := f.client.Call(ctx, serverID, transport.ClassMetadata, "block", transport.Message{})
		require.ErrorIs(t, err, context.DeadlineExceeded, "a slow handler is not silence")
		synctest.Wait()
		require.EqualValues(t, 1, f.blockedCount.Load())

		require.NoError(t, f.client.Close())
		require.ErrorIs(t, <-otherResult, transport.ErrConnectionLost)
		synctest.Wait()
		require.Zero(t, f.blockedCount.Load())
		require.ErrorIs(t, f.pingServer(), transport.ErrUnreachable)
	})
}

func TestQueuedBodyOutlivesAbandonedCall(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		received := make(chan []any, 1)
		f.server.Handle("record", func(_ context.Context, _ cluster.NodeID, request transport.Message) transport.Message {
			received <- listContents(request)
			return transport.Message{}
		})
		f.Network.SetConditions(transporttest.Conditions{Delay: 100 * time.Millisecond})
		request := makeMessage(100_000)
		expected := listContents(request)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := f.client.Call(ctx, serverID, transport.ClassBody, "record", request)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		buffer.ReleaseAll(request.Bodies)
		require.NotPanics(t, func() { request.Bodies[0].Retain().Release() })
		require.Equal(t, expected, <-received)
		synctest.Wait()
		require.Panics(t, func() { request.Bodies[0].Retain() }, "the transport leaked a reference")
	})
}

func TestOneWayMessagesArriveInOrder(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.Network.SetConditions(transporttest.Conditions{Delay: time.Millisecond, Jitter: 20 * time.Millisecond})
		const messageCount = 500
		received := make(chan string, messageCount)
		f.server.Receive("note", func(from cluster.NodeID, payload []byte) { received <- fmt.Sprint(from, string(payload)) })
		var payload []byte
		for index := range messageCount {
			payload = strconv.AppendInt(payload[:0], int64(index), 10)
			require.True(t, f.client.Send(serverID, "unknown", payload))
			require.True(t, f.client.Send(serverID, "note", payload))
			time.Sleep(time.Millisecond)
		}
		for index := range messageCount {
			require.Equal(t, fmt.Sprint(clientID, strconv.Itoa(index)), <-received)
		}
	})
}

func TestInvalidCallsLeaveTheConnectionUsable(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		oversized := transport.Message{Bodies: make([]*buffer.Buffer, 1<<16)}
		f.server.Handle("oversized", func(context.Context, cluster.NodeID, transport.Message) transport.Message { return oversized })
		pendingResult := f.startCall(transport.ClassBody, "block", 0)
		require.ErrorContains(t, f.callServer(transport.ClassBody, "unknown", 100_000), `no handler for method "unknown"`)
		require.ErrorContains(t, f.callServer(transport.ClassBody, "oversized", 0), "too large")
		_, err := f.client.Call(t.Context(), serverID, transport.ClassBody, "echo", oversized)
		require.ErrorContains(t, err, "too large")
		require.NoError(t, f.callServer(transport.ClassBody, "echo", 0))
		require.Empty(t, pendingResult)
	})
}

func TestBodiesOverBudgetAreRefusedWhileMetadataIsServed(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		require.NoError(t, f.callServer(transport.ClassBody, "echo", 9<<20), "a lone request may exceed the budget")
		for range 5 {
			f.startCall(transport.ClassBody, "block", 1<<20)
		}
		require.EqualValues(t, 5, f.blockedCount.Load())
		require.ErrorIs(t, f.callServer(transport.ClassBody, "echo", 2<<20), transport.ErrOverloaded)
		require.NoError(t, f.callServer(transport.ClassBody, "echo", 1000))
		require.NoError(t, f.pingServer())

		// A reset during the handshake of a further body connection would start the dial backoff.
		synctest.Wait()
		f.Network.ResetConnections(clientHost)
		synctest.Wait()
		require.NoError(t, f.callServer(transport.ClassBody, "echo", 2<<20))
	}, func(_ int, config *transport.Config) { config.MemoryBytes = 8 << 20 })
}

func TestHandlerCountIsBounded(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		const callCount = 8200
		results := make(chan error, callCount)
		for range callCount {
			go func() {
				_, err := f.client.Call(t.Context(), serverID, transport.ClassRepair, "block", transport.Message{})
				results <- err
			}()
		}
		synctest.Wait()
		require.ErrorIs(t, <-results, transport.ErrOverloaded)
		require.EqualValues(t, 8192, f.blockedCount.Load())
		require.NoError(t, f.pingServer())
	})
}

func TestSendQueueIsBounded(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		f.Network.Isolate(serverHost)
		f.startCall(transport.ClassMetadata, "echo", buffer.MaxSize)
		require.False(t, f.client.Send(serverID, "note", nil))
		require.ErrorIs(t, f.pingServer(), transport.ErrOverloaded)
	})
}

func TestUnreadResponsesStopAdmission(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		require.NoError(t, f.pingServer())
		f.Network.Block(serverHost, clientHost)
		for range 80 {
			f.startCall(transport.ClassMetadata, "download", 0)
		}
		require.InDelta(t, 15, f.getMetric(serverIndex, "kavrel_peer_overloads_total"), 2)
	})
}

func TestBusyBodyConnectionsGrowToTheirLimit(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		for _, step := range []struct{ callCount, expectedConnectionCount int }{{8, 1}, {1, 2}, {60, 4}} {
			for range step.callCount {
				f.startCall(transport.ClassBody, "block", 0)
			}
			require.Equal(t, step.expectedConnectionCount, f.getMetric(0, "kavrel_peer_connections"))
		}
	})
}
