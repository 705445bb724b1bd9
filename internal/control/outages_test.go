package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestReplaceAfterCountsOnlyTheTimeInWhichANodeRuns(t *testing.T) {
	for name, stopsCluster := range map[string]bool{"voters restart": false, "cluster stops": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 5, func(t *testing.T, c *testCluster) {
				restarted, others := c.splitByControlRole()
				stopped, observer := others[0], others[1]
				replaceAfter := observer.GetMap().Settings.ReplaceAfter
				stopped.stop()
				time.Sleep(replaceAfter * 3 / 4)
				if stopsCluster {
					restarted = append(slices.Clip(restarted), observer)
				}
				for _, node := range restarted {
					node.stop()
				}
				if stopsCluster {
					time.Sleep(2 * replaceAfter)
				}
				for _, node := range restarted {
					c.start(node)
				}
				time.Sleep(replaceAfter / 5)
				require.Equal(t, cluster.NodeActive, observer.GetMap().Nodes[stopped.config.Node].State)
				time.Sleep(replaceAfter / 5)
				require.Equal(t, cluster.NodeLost, observer.GetMap().Nodes[stopped.config.Node].State)
			})
		})
	}
}
