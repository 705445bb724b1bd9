package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
)

// Nodes 1, 4 and 5 have the original history: a minority of shard 0, and a majority of shard 3.
func TestKnownIssueRecoveryMixesTheHistoriesOfDisjointGroups(t *testing.T) {
	f := newFixture(7, 4)
	f.divergeShard(0, [3]uint64{50, 10, 10})
	f.divergeShard(3, [3]uint64{20, 20, 15})
	recovery, err := f.PlanRecovery()
	require.NoError(t, err)
	var violation error
	if first, second := recovery.Survivors[0].Node(), recovery.Survivors[3].Node(); (first == 1) == (second == 6) {
		violation = fmt.Errorf("survivors %s and %s have different histories", first, second)
	}
	knownissues.ExpectFailure(t, violation)
}
