package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func TestRecoveryPlanShowsUnreadableRangesAndTheAlternative(t *testing.T) {
	source := &adminapi.QuarantinedSource{Node: "node1", LastIndex: 90, IsStateUsed: true, UnreadableRanges: []string{"from chunks to extents"}}
	plan := &adminapi.RecoveryPlan{Groups: []adminapi.GroupRecovery{
		{Group: "3", Survivor: "node2", RecreatedOn: "node1", Quarantined: source}, {Group: "4", RecreatedOn: "node1", Quarantined: source},
	}}
	var output strings.Builder
	printRecoveryPlan(&output, plan)
	for _, expected := range []string{"UNREADABLE: from chunks to extents", "resume-orphan-deletion 4", "node2 instead, pass --ignore-quarantined"} {
		require.Contains(t, output.String(), expected)
	}
	require.NotContains(t, output.String(), "ALL objects")
}
