package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
)

func TestCallReachesTheControlLeaderDespiteABlockedLink(t *testing.T) {
	runWithCluster(t, 6, func(t *testing.T, c *testCluster) {
		voters, others := c.splitByControlRole()
		for _, voter := range voters {
			c.network.Partition([]string{others[0].hostName}, []string{voter.hostName})
			_, err := others[0].client.CreateBucket(t.Context(), nil, cluster.Bucket{Name: voter.hostName})
			require.NoError(t, err)
			c.network.Heal()
		}
	})
}
