package control

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func describeAccess(m *cluster.Map) string {
	var words []string
	for _, id := range slices.Sorted(maps.Keys(m.AccessKeys)) {
		words = append(words, id+"="+m.AccessKeys[id].Secret)
	}
	for _, name := range slices.Sorted(maps.Keys(m.Buckets)) {
		words = append(words, fmt.Sprint(name, m.Buckets[name].PublicPrefixes))
	}
	if m.Shards[0].IsOrphanDeletionSuspended {
		words = append(words, "suspended")
	}
	return strings.Join(words, " ")
}

func TestMergeTakesOnlyRestrictions(t *testing.T) {
	revoke := func(id string) command { return command{RevokeAccessKey: &id} }
	publish := func(prefixes ...string) command {
		return command{UpdateBucket: &cluster.Bucket{Name: "photos", ID: 1, Revision: 2, PublicPrefixes: prefixes}}
	}
	const unchanged = "old=1 rotated=2 photos[a/]"
	for name, test := range map[string]struct {
		own, other  []command
		expected    string
		effectCount int
	}{
		"creations":                  {nil, []command{makeKeyCreation("new", "1"), {CreateBucket: &cluster.Bucket{Name: "new", ID: 2}}}, unchanged, 0},
		"own creation":               {[]command{makeKeyCreation("new", "1")}, nil, "new=1 " + unchanged, 0},
		"revocation":                 {nil, []command{revoke("old")}, "rotated=2 photos[a/]", 1},
		"own revocation":             {[]command{revoke("old")}, nil, "rotated=2 photos[a/]", 0},
		"second revocation":          {nil, []command{revoke("rotated")}, "old=1 photos[a/]", 1},
		"rotation":                   {nil, []command{revoke("old"), makeKeyCreation("old", "2")}, "rotated=2 photos[a/]", 1},
		"own reuse of a revoked ID":  {[]command{revoke("old"), makeKeyCreation("old", "2")}, nil, "old=2 rotated=2 photos[a/]", 0},
		"wider policy":               {nil, []command{publish("")}, unchanged, 0},
		"narrower policy":            {nil, []command{publish("a/b/")}, "old=1 rotated=2 photos[]", 1},
		"suspended orphan deletions": {nil, []command{{SetOrphanDeletion: &orphanDeletionChange{IsSuspended: true}}}, unchanged + " suspended", 1},
	} {
		for _, version := range []uint32{cluster.Version4, cluster.Version3} {
			t.Run(fmt.Sprint(name, " at version ", version), func(t *testing.T) {
				common := newMachineAt(t, newTestBranch(version)).applyInTerm(1, makeKeyCreation("old", "1"),
					makeKeyCreation("rotated", "1"), revoke("rotated"), makeKeyCreation("rotated", "2"),
					command{CreateBucket: &cluster.Bucket{Name: "photos", ID: 1, Revision: 1, PublicPrefixes: []string{"a/"}}})
				own, other := newMachineAt(t, common).applyInTerm(2, test.own...).Map, newMachineAt(t, common).applyInTerm(3, test.other...).Map
				if version == cluster.Version3 && name == "own reuse of a revoked ID" {
					// Such a map records a creation as it records a revocation.
					test.expected, test.effectCount = "rotated=2 photos[a/]", 1
				}
				encoded := codec.Marshal(own)
				merged, effects := MergeRestrictions(own, []*cluster.Map{other})
				require.Equal(t, test.expected, describeAccess(merged))
				require.Len(t, effects, test.effectCount)
				require.Equal(t, encoded, codec.Marshal(own))

				// A later recovery may keep the common map, and discard the merged one.
				again, _ := MergeRestrictions(common.Map, []*cluster.Map{merged})
				for id := range common.Map.AccessKeys {
					require.True(t, merged.AccessKeys[id] != nil || again.AccessKeys[id] == nil, "key %s is valid again", id)
				}
			})
		}
	}
}

func TestRevocationsAreBounded(t *testing.T) {
	s := newMachineAt(t, newTestBranch(cluster.Version4))
	for index := range maxRevocationCount + 10 {
		id := strconv.Itoa(index)
		m := s.applyInTerm(1, makeKeyCreation(id, "secret"), command{RevokeAccessKey: &id}).Map
		require.LessOrEqual(t, len(m.Revocations), maxRevocationCount)
		require.NotNil(t, m.Revocations[strconv.Itoa(max(index+1-maxRevocationCount*7/8, 0))])
	}
}
