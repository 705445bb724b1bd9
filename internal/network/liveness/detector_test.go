package liveness

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestSuccessorsSkipGoneNodesAndContinuePastDownNodes(t *testing.T) {
	m := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}}
	for id := cluster.NodeID(1); id <= 1000; id++ {
		m.Nodes[id] = &cluster.Node{ID: id, IsDown: id == 1000 || id > 100 && id < 200}
	}
	m.Nodes[1].State = cluster.NodeGone
	upNodes, downNodes := listSuccessors(m, 999)
	require.Equal(t, []*cluster.Node{m.Nodes[2], m.Nodes[3]}, upNodes)
	require.Equal(t, []*cluster.Node{m.Nodes[1000]}, downNodes)
	upNodes, downNodes = listSuccessors(m, 100)
	require.Equal(t, []*cluster.Node{m.Nodes[200], m.Nodes[201]}, upNodes)
	require.Len(t, downNodes, 99)
}

func TestOnlyRepeatedFailuresAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := transporttest.NewCluster(t, 3)
		reports := make(chan []cluster.NodeID, 100)
		probeCount := 0
		NewDetector(Config{Links: NewLinks(nil), Endpoint: nodes.Endpoints[1]})
		NewDetector(Config{Links: NewLinks(nil), Endpoint: nodes.Endpoints[2], HasUsableDisk: func() bool {
			probeCount++
			return probeCount%2 == 0
		}})
		detector := NewDetector(Config{
			Endpoint: nodes.Endpoints[0], Maps: nodes.Maps, Links: NewLinks(nodes.Maps),
			Report: func(_ context.Context, changed []cluster.NodeID) { reports <- changed },
		})
		go detector.Run(t.Context())
		time.Sleep(10 * time.Second)
		require.Empty(t, reports)
		nodes.Hosts[1].CrashSilently()
		require.Equal(t, []cluster.NodeID{2}, <-reports)
	})
}
