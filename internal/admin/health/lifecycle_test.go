package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestStatusNamesOnlyTheSuspendedLifecycleRule(t *testing.T) {
	o := &Observation{Map: &cluster.Map{Buckets: map[string]*cluster.Bucket{"photos": {LifecycleRules: []cluster.LifecycleRule{
		{ID: "mistyped", IsEnabled: true}, {ID: "disabled"}, {ID: "logs", IsEnabled: true, Prefix: "logs/"}, {ID: "all", IsEnabled: true, IsEmptyFilterConfirmed: true},
	}}}}}
	list := &problemList{counts: map[string]int{}}
	o.addLifecycleProblems(list)
	require.Len(t, list.problems, 1)
	require.Contains(t, list.problems[0].Message, `"mistyped" of bucket photos`)
}
