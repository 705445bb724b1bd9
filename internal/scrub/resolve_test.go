package scrub

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// makePage gives replica i+1 the hash hashes[i]. A '-' is a voter that does not answer.
func makePage(hashes string) (page Comparison) {
	for index, hash := range []byte(hashes) {
		digest := Digest{Replica: cluster.ReplicaID(index + 1), Hash: [32]byte{hash}, SnapshotIndex: 1}
		if hash == '-' {
			digest = Digest{Replica: digest.Replica, Error: "timeout"}
		}
		page = append(page, digest)
	}
	return page
}

func TestSuspectsAreTheVotersOutsideAMajority(t *testing.T) {
	for hashes, expected := range map[string][]cluster.ReplicaID{
		"a": nil, "aaa": nil, "aa-": nil, "a--": nil, "aab": {3}, "ab": {1, 2}, "ab-": {1, 2}, "abc": {1, 2, 3},
		"aaabb": {4, 5}, "aab--": {1, 2, 3},
	} {
		require.Equal(t, expected, makePage(hashes).ListSuspects(), hashes)
	}
}

func TestVerdictNeedsOneMajorityOnAllPages(t *testing.T) {
	for expected, cases := range map[verdict][][]string{
		verdictRefuted:   {{"baa"}, {"aaa", "baa", "aaa"}, {"baaaa", "aaaab"}},
		verdictConfirmed: {{"a"}, {"aaa", "aa-"}, {"aab", "aaa"}},
		verdictUndecided: {{"ab"}, {"abc"}, {"ba-"}, {"b--"}, {"-aa"}, {"baa", "aba"}, {"aa-", "baa"}, {"aa", "baa"}},
	} {
		for _, pages := range cases {
			var total Comparison
			for _, hashes := range pages {
				total = total.appendPage(makePage(hashes))
			}
			require.Equal(t, expected, total.decideVerdict(1), pages)
		}
	}
}

func TestNextPageSkipsNoRowOfAnyVoter(t *testing.T) {
	require.Equal(t, []byte("b"), Comparison{{}, {Next: []byte("c")}, {Next: []byte("b")}}.GetNext())
}
