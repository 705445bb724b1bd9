package fragments

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func selectNode(b *balancer, nodes ...cluster.NodeID) cluster.NodeID {
	sortByCost(b, nodes, func(node cluster.NodeID) cluster.NodeID { return node })
	return nodes[0]
}

func simulateCall(b *balancer, node cluster.NodeID, latency time.Duration, err error) {
	_ = b.trackCall(node, func() error {
		time.Sleep(latency)
		return err
	})
}

func TestSlowOrFailingNodeIsAvoidedAndLaterTriedAgain(t *testing.T) {
	for latency, err := range map[time.Duration]error{time.Second: nil, 0: errors.New("refused")} {
		synctest.Test(t, func(t *testing.T) {
			var b balancer
			simulateCall(&b, 1, latency, err)
			startTime := time.Now()
			for selectNode(&b, 1, 2) == 2 {
				simulateCall(&b, 2, 10*time.Millisecond, nil)
			}
			require.InDelta(t, 7, time.Since(startTime).Seconds(), 1, "latency=%s", latency)
		})
	}
}

func TestNodeThatDoesNotAnswerIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b balancer
		go simulateCall(&b, 1, 3*loadLifetime, nil)
		synctest.Wait()
		require.EqualValues(t, 2, selectNode(&b, 1, 2))
		for range 2 * loadLifetime / time.Second {
			simulateCall(&b, 2, time.Second, nil)
			require.EqualValues(t, 2, selectNode(&b, 1, 2))
		}
		time.Sleep(3 * loadLifetime)
		simulateCall(&b, 3, 0, nil)
		require.Len(t, b.loads, 1)
	})
}
