package multiraft

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueOrphanedSnapshotKeepsItsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := newClusterWithOrphanedSnapshot(t)
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = nil }))
		c.startNode(orphanNodeIndex)
		time.Sleep(10 * time.Minute)
		node := c.nodes[orphanNodeIndex]
		require.Nil(t, node.host.GetGroup(testGroup))
		var violation error
		if len(listStateValues(t, node.store)) > 0 {
			violation = errors.New("a node without a replica of the group has its state rows")
		}
		knownissues.ExpectFailure(t, violation)
	})
}
