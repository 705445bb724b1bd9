package shard

import (
	"fmt"
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueWriteOfARecreatedShardOutranksThePromotedSite(t *testing.T) {
	var violation error
	if earlier, later := writeAtBothSites(t, 32); later < earlier {
		violation = fmt.Errorf("the promoted site's version has ID %s, expected one above %s", later, earlier)
	}
	knownissues.ExpectFailure(t, violation)
}
