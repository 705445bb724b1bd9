package transport_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

const (
	clientID cluster.NodeID = 1
	serverID cluster.NodeID = 2
	// The host names and the index of the client and the server.
	clientHost, serverHost = "node0", "node1"
	serverIndex            = 1
)

// fixture is a cluster whose first node calls the second.
type fixture struct {
	*transporttest.Cluster
	t              *testing.T
	client, server *peer.Endpoint
	registries     map[int]*prometheus.Registry
	// blockedCount counts the running handlers of the method "block", which return when they are cancelled.
	blockedCount    atomic.Int32
	disconnectCount atomic.Int32
}

// runSimulation runs test in simulated time on nodeCount nodes.
func runSimulation(t *testing.T, nodeCount int, test func(*testing.T, *fixture), options ...transporttest.Option) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, registries: map[int]*prometheus.Registry{}}
		f.Cluster = transporttest.NewCluster(t, nodeCount, append(options, func(index int, config *transport.Config) {
			f.registries[index] = prometheus.NewRegistry()
			config.Registerer = f.registries[index]
		})...)
		f.client, f.server = f.Endpoints[0], f.Endpoints[serverIndex]
		for _, endpoint := range f.Endpoints {
			f.registerHandlers(endpoint.Transport)
		}
		test(t, f)
	})
}

func handleEcho(_ context.Context, _ cluster.NodeID, request transport.Message) transport.Message {
	for _, body := range request.Bodies {
		if body != nil {
			body.Retain()
		}
	}
	return request
}

func (f *fixture) registerHandlers(node *transport.Transport) {
	node.Handle("echo", handleEcho)
	node.Handle("block", func(ctx context.Context, _ cluster.NodeID, _ transport.Message) transport.Message {
		f.blockedCount.Add(1)
		defer f.blockedCount.Add(-1)
		<-ctx.Done()
		return transport.Message{}
	})
	node.Handle("download", func(context.Context, cluster.NodeID, transport.Message) transport.Message {
		return makeMessage(downloadSize)
	})
	node.OnDisconnect(func(cluster.NodeID) { f.disconnectCount.Add(1) })
}

const downloadSize = 1 << 20

func makeMessage(bodySize int) transport.Message {
	return transport.Message{Header: []byte("header"), Bodies: []*buffer.Buffer{buffer.Get(bodySize)}}
}

func (f *fixture) restartServer(options ...transporttest.Option) {
	f.server = f.RestartNode(f.t, serverIndex, options...)
	f.registerHandlers(f.server.Transport)
}

// callServer calls method with a body of bodySize bytes.
func (f *fixture) callServer(class transport.Class, method string, bodySize int) error {
	_, err := f.client.Call(f.t.Context(), serverID, class, method, makeMessage(bodySize))
	return err
}

func (f *fixture) pingServer() error { return f.callServer(transport.ClassMetadata, "echo", 0) }

// startCall is like callServer, but returns when all goroutines are blocked.
func (f *fixture) startCall(class transport.Class, method string, bodySize int) <-chan error {
	result := make(chan error, 1)
	go func() { result <- f.callServer(class, method, bodySize) }()
	synctest.Wait()
	return result
}

// getMetric returns the sum of a counter or gauge of the node at index over all its labels.
func (f *fixture) getMetric(index int, name string) (sum int) {
	families, err := f.registries[index].Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
		for _, metric := range family.GetMetric() {
			sum += int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
		}
		return sum
	}
	require.FailNow(f.t, "metric is not registered", name)
	return 0
}

// measureDuration returns the simulated time that action takes.
func measureDuration(action func()) time.Duration {
	startTime := time.Now()
	action()
	return time.Since(startTime)
}
