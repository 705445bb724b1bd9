package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestReplaceAfterOutlastsControlLeadersButNotAStopOfTheCluster(t *testing.T) {
	for name, expected := range map[string]cluster.NodeState{"voters restart": cluster.NodeLost, "cluster stops": cluster.NodeActive} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 5, func(t *testing.T, c *testCluster) {
				restarted, others := c.splitByControlRole()
				stopped, observer := others[0], others[1]
				replaceAfter := observer.GetMap().Settings.ReplaceAfter
				stopped.stop()
				time.Sleep(replaceAfter * 3 / 4)
				if expected == cluster.NodeActive {
					restarted = append(slices.Clip(restarted), observer)
				}
				for _, node := range restarted {
					node.stop()
				}
				for _, node := range restarted {
					c.start(node)
				}
				time.Sleep(replaceAfter / 5)
				require.Equal(t, cluster.NodeActive, observer.GetMap().Nodes[stopped.config.Node].State)
				time.Sleep(replaceAfter / 5)
				require.Equal(t, expected, observer.GetMap().Nodes[stopped.config.Node].State)
				time.Sleep(replaceAfter)
				require.Equal(t, cluster.NodeLost, observer.GetMap().Nodes[stopped.config.Node].State)
			})
		})
	}
}
