package multiraft

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

// The term in which a history begins has no record, and its first epoch has not begun.
func TestKnownIssueWritesJustAfterAnUpgradeAreUnproven(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		c := startObsoleteCluster(t)
		c.setClusterVersion(cluster.SupportedVersion)
		c.write("applied")
		c.replaceCrashedFollower()
		if values := c.readUnprovenValues(0); len(values) > 0 {
			violation = fmt.Errorf("the applied writes %q are unproven", values)
		}
	})
	knownissues.ExpectFailure(t, violation)
}
