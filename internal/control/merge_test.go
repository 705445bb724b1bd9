package control

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// applyInTerm returns m after changes, and their merged delta.
func applyInTerm(t *testing.T, m *cluster.Map, term uint64, changes ...command) (*cluster.Map, *delta) {
	deltas := []*delta{}
	for _, change := range changes {
		result, refused := change.computeDelta(m)
		require.Nil(t, refused)
		result.trackHistory(m, cluster.Epoch{ID: generateEpochID(), Term: term})
		m, deltas = result.applyTo(m), append(deltas, result)
	}
	if len(deltas) == 0 {
		return m, nil
	}
	return m, mergeDeltas(deltas)
}

func makeKeyCreation(id, secret string) command {
	return command{CreateAccessKey: &cluster.AccessKey{ID: id, Secret: secret}}
}

func TestMapIsContinuedOnlyByItsDescendants(t *testing.T) {
	type vertex struct {
		m         *cluster.Map
		change    *delta
		ancestors []int
	}
	random := rand.New(rand.NewPCG(1, 2))
	vertices, hasChild, term := []vertex{{m: newTestMap(3, 3), ancestors: []int{0}}}, map[int]bool{}, uint64(1)
	for index := 1; index < 150; index++ {
		parent := max(index-1-random.IntN(4)/3*random.IntN(8), 0)
		childTerm := vertices[parent].m.Epoch.Term
		// A restored group elects a leader before its first change.
		if hasChild[parent] || random.IntN(4) == 0 {
			term++
			childTerm = term
		}
		hasChild[parent] = true
		m, change := applyInTerm(t, vertices[parent].m, childTerm, makeKeyCreation(strconv.Itoa(index), "secret"))
		vertices = append(vertices, vertex{m, change, append(slices.Clone(vertices[parent].ancestors), index)})
	}
	for _, later := range vertices[1:] {
		var deltas []*delta
		for _, ancestor := range later.ancestors[1:] {
			deltas = append(deltas, vertices[ancestor].change)
		}
		for index, earlier := range vertices {
			isAncestor := slices.Contains(later.ancestors, index)
			require.Equal(t, isAncestor, later.m.Includes(earlier.m.GetPosition()))
			if depth := len(earlier.ancestors) - 1; depth < len(deltas) {
				require.Equal(t, isAncestor, newFullDelta(later.m).continuesMap(earlier.m))
				require.Equal(t, isAncestor, mergeDeltas(deltas[random.IntN(depth+1):]).continuesMap(earlier.m))
			}
			common := slices.DeleteFunc(slices.Clone(later.ancestors), func(ancestor int) bool { return !slices.Contains(earlier.ancestors, ancestor) })
			if last := slices.Max(common); last > 0 {
				require.Equal(t, vertices[last].m.Version, findForkVersion(earlier.m, later.m))
			}
		}
	}
}

func TestEpochsAndChangesAreBounded(t *testing.T) {
	m := newTestMap(3, 3)
	first, _ := applyInTerm(t, m, 1, makeKeyCreation("first", "secret"))
	m = first
	for index := range cluster.MaxEpochCount + 10 {
		id := strconv.Itoa(index)
		m, _ = applyInTerm(t, m, uint64(2+index), makeKeyCreation(id, "secret"), command{RevokeAccessKey: &id})
		require.NotNil(t, m.Changes[cluster.MakeKeySubject(id)])
	}
	require.Len(t, m.Epochs, cluster.MaxEpochCount)
	require.LessOrEqual(t, len(m.Changes), len(m.AccessKeys)+maxChangeCount+1)
	require.True(t, m.Includes(first.GetPosition()))
}

func TestMergeKeepsOrNamesEachChange(t *testing.T) {
	createBucket := func(name string, id cluster.BucketID) command {
		return command{CreateBucket: &cluster.Bucket{Name: name, ID: id, Revision: 1, IsPublicRead: true}}
	}
	updateOld := func(isPublic bool, tag string) command {
		return command{UpdateBucket: &cluster.Bucket{Name: "old", ID: 1, Revision: 2, IsPublicRead: isPublic, Tags: []cluster.Tag{{Key: tag}}}}
	}
	deleteOld := []command{
		{UpdateBucket: &cluster.Bucket{Name: "old", ID: 1, Revision: 2, DeletionAttempt: 2}},
		{DeleteBucket: &cluster.Bucket{Name: "old", ID: 1, DeletionAttempt: 2}},
	}
	revokeKey := func(id string) command { return command{RevokeAccessKey: &id} }
	var manyChanges []command
	for index := range maxChangeCount + 10 {
		manyChanges = append(manyChanges, makeKeyCreation(strconv.Itoa(index), "0"), revokeKey(strconv.Itoa(index)))
	}
	for name, test := range map[string]struct {
		own, other       []command
		usedBuckets      []cluster.BucketID
		expected         string
		expectedConflict string
	}{
		"creations": {
			own: []command{makeKeyCreation("a", "1"), createBucket("x", 2)}, other: []command{makeKeyCreation("b", "1"), createBucket("y", 3)},
			expected: "a=1 b=1 k=0 old=1,public x=2,public y=3,public",
		},
		"own revocation":   {own: []command{revokeKey("k")}, expected: "old=1,public"},
		"other revocation": {other: []command{revokeKey("k")}, expected: "old=1,public"},
		"new secret":       {other: []command{revokeKey("k"), makeKeyCreation("k", "1")}, expected: "k=1 old=1,public"},
		"key is created again and revoked": {
			own: []command{makeKeyCreation("a", "1"), revokeKey("a")}, other: []command{makeKeyCreation("a", "1")},
			expected: "k=0 old=1,public", expectedConflict: "Access key a",
		},
		"own deletion": {own: deleteOld, other: []command{updateOld(true, "t")}, expected: "k=0 old=1,t", expectedConflict: "is undone"},
		"own deletion and creation, other used": {
			own: append(slices.Clone(deleteOld), createBucket("old", 2)), usedBuckets: []cluster.BucketID{1}, expected: "k=0 old=1", expectedConflict: "is undone",
		},
		"other deletion before many changes":   {other: slices.Concat(deleteOld, manyChanges), expected: "k=0 old=1", expectedConflict: "is undone"},
		"other revocation before many changes": {other: slices.Concat([]command{revokeKey("k")}, manyChanges), expected: "old=1,public", expectedConflict: "Access key k"},
		"own update, other deletion before many changes": {
			own: []command{updateOld(true, "t")}, other: slices.Concat(deleteOld, manyChanges), expected: "k=0 old=1,t", expectedConflict: "is undone",
		},
		"creation and update": {other: []command{createBucket("x", 2), {UpdateBucket: &cluster.Bucket{Name: "x", ID: 2, Revision: 2, IsPublicRead: true}}},
			expected: "k=0 old=1,public x=2,public",
		},
		"both update before many changes": {
			own: []command{updateOld(true, "t")}, other: slices.Concat([]command{updateOld(false, "u")}, manyChanges),
			expected: "k=0 old=1,t", expectedConflict: "becomes private",
		},
		"other deletion": {other: deleteOld, expected: "k=0 old=1", expectedConflict: "is undone"},
		"own update":     {own: []command{updateOld(true, "t")}, expected: "k=0 old=1,public,t"},
		"other update":   {other: []command{updateOld(false, "t")}, expected: "k=0 old=1,t"},
		"both update": {
			own: []command{updateOld(true, "t")}, other: []command{updateOld(false, "u")}, expected: "k=0 old=1,t", expectedConflict: "becomes private",
		},
		"one name, both used": {
			own: []command{createBucket("x", 2)}, other: []command{createBucket("x", 3)}, usedBuckets: []cluster.BucketID{2, 3},
			expected: "k=0 old=1,public x=2,public", expectedConflict: "ALL its objects",
		},
		"one name, other used": {
			own: []command{createBucket("x", 2)}, other: []command{createBucket("x", 3)}, usedBuckets: []cluster.BucketID{3},
			expected: "k=0 old=1,public x=3,public", expectedConflict: "It has no objects",
		},
		"removal of a host": {
			other: []command{{RemoveNode: &nodeRemoval{Name: newTestNode(1).Name, IsForced: true}}}, expected: "k=0 old=1,public", expectedConflict: "The removal of",
		},
	} {
		t.Run(name, func(t *testing.T) {
			markDown := command{SetLiveness: []livenessChange{{Node: 2, IsDown: true}}}
			common, _ := applyInTerm(t, newTestMap(3, 3), 1, makeKeyCreation("k", "0"), createBucket("old", 1))
			own, _ := applyInTerm(t, common, 2, append(test.own, markDown)...)
			other, _ := applyInTerm(t, common, 1, append(test.other, markDown)...)
			merge := MergeBranches(own, []*cluster.Map{own, other}, test.usedBuckets)
			var records []string
			for id, key := range merge.Map.AccessKeys {
				records = append(records, id+"="+key.Secret)
			}
			for bucket := range maps.Values(merge.Map.Buckets) {
				record := bucket.Name + "=" + strconv.Itoa(int(bucket.ID))
				if bucket.IsPublicRead {
					record += ",public"
				}
				for _, tag := range bucket.Tags {
					record += "," + tag.Key
				}
				records = append(records, record)
			}
			slices.Sort(records)
			require.Equal(t, test.expected, strings.Join(records, " "))
			require.Equal(t, test.expectedConflict == "", len(merge.Conflicts) == 0, "conflicts: %q", merge.Conflicts)
			require.Contains(t, strings.Join(merge.Conflicts, "\n"), test.expectedConflict)
			require.False(t, merge.Map.IsGone(1))
		})
	}
}
