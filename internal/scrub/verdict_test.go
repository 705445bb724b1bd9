package scrub

import (
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// makeComparison gives the witness i+1 the hash hashes[i]. A '-' is a voter that does not answer, and a capital is
// a voter with wrong rows whose sum is that of the small letter.
func makeComparison(hashes string) (comparison Comparison) {
	for index, hash := range hashes {
		digest := Digest{Replica: cluster.ReplicaID(index + 1), Hash: [32]byte{byte(unicode.ToLower(hash))}, IsConfirmed: true, HasWrongRows: unicode.IsUpper(hash)}
		if hash == '-' {
			digest = Digest{Replica: digest.Replica, Error: "timeout"}
		}
		comparison = append(comparison, digest)
	}
	return comparison
}

func TestSuspectsAreTheVotersOutsideAMajority(t *testing.T) {
	for hashes, expected := range map[string][]cluster.ReplicaID{
		"a": nil, "aaa": nil, "aa-": nil, "a--": nil, "aab": {3}, "ab": {1, 2}, "ab-": {1, 2}, "abc": {1, 2, 3},
		"aaabb": {4, 5}, "aab--": {1, 2, 3}, "Aaa": {1}, "Ba-": {1}, "BBa": {1, 2}, "Aab": {1, 3}, "Cab": {1, 2, 3},
	} {
		require.Equal(t, expected, makeComparison(hashes).ListSuspects(), hashes)
	}
}

func TestVerdictOfTheFirstVoter(t *testing.T) {
	for expected, cases := range map[verdict][]string{
		verdictRefuted:   {"baa", "baaaa", "baA", "Aaa", "Baa", "BBa", "Ba-"},
		verdictConfirmed: {"a", "aaa", "aa-", "aab", "aA-", "aBB", "aBC"},
		verdictUndecided: {"ab", "abc", "ba-", "b--", "aB-", "A", "AAA", "AA-", "Aab", "abC"},
	} {
		for _, hashes := range cases {
			comparison := makeComparison(hashes)
			require.Equal(t, expected, comparison.decideVerdict(comparison[0]), hashes)
		}
	}
}

func TestOnePageOfSeveralDecidesNothing(t *testing.T) {
	for _, hashes := range []string{"aaa", "baa"} {
		comparison := makeComparison(hashes)
		comparison[1].Next = []byte("next")
		require.Equal(t, verdictUndecided, comparison.decideVerdict(comparison[0]), hashes)
	}
}

func TestUnconfirmedCopyOutvotesNoVoter(t *testing.T) {
	comparison := makeComparison("baa")
	comparison[2].IsConfirmed = false
	for _, digest := range comparison {
		require.Equal(t, verdictUndecided, comparison.decideVerdict(digest))
	}
}

func TestReplicaLeavesOnlyAMajorityThatStays(t *testing.T) {
	require.False(t, makeComparison("Aa-").hasMajorityWithout(1))
	comparison := makeComparison("AAa")
	comparison[0].IsLeaving = true
	require.True(t, comparison.hasMajorityWithout(1))
	require.False(t, comparison.hasMajorityWithout(2))
}

func TestNextPageSkipsNoRowOfAnyVoter(t *testing.T) {
	require.Equal(t, []byte("b"), Comparison{{}, {Next: []byte("c")}, {Next: []byte("b")}}.GetNext())
}
