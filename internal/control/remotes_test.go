package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestRecoveryKeepsFencesAndGrantsNoRole(t *testing.T) {
	writable, replica := cluster.Bucket{}, cluster.Bucket{Replica: &cluster.Replica{Source: "first", Approval: 1}}
	promoted, demoted := cluster.Bucket{Term: 1, FormerSource: "first"}, cluster.Bucket{Replica: &cluster.Replica{}}
	fenced := cluster.Bucket{Term: 1, FormerSource: "first", Replica: &cluster.Replica{}}
	for name, buckets := range map[string][3]cluster.Bucket{
		"lost promotion":       {replica, promoted, fenced},
		"kept promotion":       {promoted, replica, promoted},
		"lost demotion":        {writable, demoted, demoted},
		"lost approval":        {writable, replica, {Term: cluster.TermsPerPromotion, Replica: &cluster.Replica{}}},
		"kept approval":        {replica, writable, replica},
		"lost undelete period": {writable, {UndeleteDays: 90}, {UndeleteDays: 90}},
		"shortened period":     {writable, {UndeleteDays: 1}, writable},
	} {
		newMap := func(bucket cluster.Bucket) *cluster.Map {
			return &cluster.Map{Buckets: map[string]*cluster.Bucket{"photos": &bucket}}
		}
		merged, _ := MergeRestrictions(newMap(buckets[0]), []*cluster.Map{newMap(buckets[1])})
		require.Equal(t, &buckets[2], merged.Buckets["photos"], name)
	}
}
