package transport_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// recordingNetwork keeps what its dialled connections receive, and delivers that in parts of random sizes.
type recordingNetwork struct {
	transport.Network
	mutex    sync.Mutex
	received []byte
}

type recordingConnection struct {
	net.Conn
	network *recordingNetwork
	random  *rand.Rand
}

func (n *recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	raw, err := n.Network.Dial(ctx, address)
	return &recordingConnection{raw, n, rand.New(rand.NewPCG(1, 2))}, err
}

func (c *recordingConnection) Read(output []byte) (int, error) {
	count, err := c.Conn.Read(output[:min(len(output), 1<<c.random.IntN(16))])
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.network.received = append(c.network.received, output[:count]...)
	return count, err
}

func (n *recordingNetwork) hasReceived(data []byte) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return bytes.Contains(n.received, data)
}

func TestOnlyCiphertextBodiesAppearOnTheWire(t *testing.T) {
	for _, class := range []transport.Class{transport.ClassBody, transport.ClassRepair} {
		network := &recordingNetwork{}
		runSimulation(t, 2, func(t *testing.T, f *fixture) {
			random, request := rand.NewChaCha8([32]byte{}), transport.Message{Header: []byte("a private header")}
			for index, size := range []int{5000, 70_000, 16 << 10, 1 << 20, 300_000, 300_000, 5000} {
				body := buffer.Get(size)
				if _, _ = random.Read(body.Bytes()); index%3 != 2 {
					body.MarkCiphertext()
				}
				request.Bodies = append(request.Bodies, body)
			}
			f.server.Handle("mixed", func(ctx context.Context, from cluster.NodeID, _ transport.Message) transport.Message {
				return handleEcho(ctx, from, request)
			})
			for _, method := range []string{"mixed", "echo", "mixed"} {
				response, err := f.client.Call(t.Context(), serverID, class, method, request)
				require.NoError(t, err)
				require.False(t, network.hasReceived(request.Header))
				for index, body := range request.Bodies {
					require.True(t, bytes.Equal(body.Bytes(), response.Bodies[index].Bytes()), "body %d", index)
					require.Equal(t, body.IsCiphertext(), network.hasReceived(body.Bytes()[:32]), "body %d", index)
				}
			}
		}, func(index int, config *transport.Config) {
			if index == 0 {
				network.Network, config.Network = config.Network, network
			}
		})
	}
}

func TestRefusedRequestWithCiphertextLeavesTheConnectionUsable(t *testing.T) {
	runSimulation(t, 2, func(t *testing.T, f *fixture) {
		blockedCall := f.startCall(transport.ClassMetadata, "block", 0)
		request := transport.Message{Header: []byte("header"), Bodies: []*buffer.Buffer{buffer.Get(100_000), nil, buffer.Get(100_000)}}
		request.Bodies[0].MarkCiphertext()
		_, err := f.client.Call(t.Context(), serverID, transport.ClassMetadata, "unknown", request)
		require.ErrorContains(t, err, "no handler")
		require.NoError(t, f.pingServer())
		synctest.Wait()
		require.Empty(t, blockedCall)
	})
}

func TestPacedSlicesKeepTheOrderOfMixedBodies(t *testing.T) {
	client, server := startLoopbackPair(t)
	source := rand.NewChaCha8([32]byte{})
	random, expected := rand.New(source), transport.Message{Header: []byte("header")}
	for range 64 {
		body := buffer.Get(random.IntN(1 << (12 + random.IntN(9))))
		if _, _ = source.Read(body.Bytes()); random.IntN(8) > 0 {
			body.MarkCiphertext()
		}
		expected.Bodies = append(expected.Bodies, body)
	}
	server.Handle("mixed", func(ctx context.Context, from cluster.NodeID, _ transport.Message) transport.Message {
		return handleEcho(ctx, from, expected)
	})
	for _, bytesPerSecond := range []int64{0, 100 << 20, 10 << 30} {
		for _, windowBytes := range []int64{100_000, 10 << 20} {
			server.GetRepairPacer(clientID).SetRate(bytesPerSecond)
			client.SetRepairWindow(serverID, windowBytes)
			response, err := client.Call(t.Context(), serverID, transport.ClassRepair, "mixed", transport.Message{})
			require.NoError(t, err)
			require.True(t, slices.Equal(listContents(expected), listContents(response)), "rate %d, window %d", bytesPerSecond, windowBytes)
			buffer.ReleaseAll(response.Bodies)
		}
	}
}
