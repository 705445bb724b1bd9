package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// startObsoleteCluster returns a settled cluster of cluster.Version2, which node 1 leads and has written to.
func startObsoleteCluster(t *testing.T) *testCluster {
	c := newClusterOfVersion(t, 3, 3, cluster.Version2)
	c.transferLeadership(1)
	c.write("first", "second")
	time.Sleep(time.Second)
	return c
}

// replaceCrashedFollower removes node 0, and returns once that has returned and destroyed its replica.
func (c *testCluster) replaceCrashedFollower() {
	c.waitForRegistrations()
	require.NoError(c.t, c.nodes[0].store.Sync())
	c.crashNode(0)
	c.removeFirstVoter()
	c.startNode(0)
	c.waitUntil("the former voter is destroyed", func() bool { return c.nodes[0].host.GetGroup(testGroup) == nil })
}

func TestEntriesFromBeforeAnUpgradeAreProven(t *testing.T) {
	for name, afterUpgrade := range map[string]func(*testCluster){
		"absent during the upgrade": func(*testCluster) {},
		"without a later write":     func(c *testCluster) { c.transferLeadership(2) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startObsoleteCluster(t)
				c.setClusterVersion(cluster.SupportedVersion)
				afterUpgrade(c)
				c.replaceCrashedFollower()
				require.Empty(t, c.readUnprovenValues(0))
			})
		})
	}
}

// The later history has only the entries through index 10 from before the upgrade, as after a restore of its voters.
func TestEntriesBeyondThoseOfTheUpgradedHistoryAreUnproven(t *testing.T) {
	former := &storage{state: hardState{Last: EntryID{Term: 3, Index: 20}}, applied: EntryID{Term: 3, Index: 20}}
	own := appliedHistory{Applied: former.applied}
	later := appliedHistory{Applied: EntryID{Term: 4, Index: 30}, BaseTerm: 4, RecoveryTerm: 4, BaseIndex: 10}
	require.EqualValues(t, 11, former.findFirstUnprovenIndex(own, later))
	later.RecoveryTerm += skippedTermCount
	require.EqualValues(t, firstAppendedIndex, former.findFirstUnprovenIndex(own, later))
}
