package object

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestErrorKeepsItsCodeThroughEncodingAndWrapping(t *testing.T) {
	var result Result
	require.NoError(t, codec.Unmarshal(codec.Marshal(Result{Error: ErrNoSuchKey.WithMessage("Key %q.", "a")}), &result))
	err := fmt.Errorf("get: %w", result.Error.AsError())
	require.ErrorIs(t, err, ErrNoSuchKey)
	require.NotErrorIs(t, err, ErrNoSuchVersion)
	require.NoError(t, new(Result).Error.AsError())
}

func TestRangeResolve(t *testing.T) {
	for _, test := range []struct {
		selection            *Range
		size, offset, length int64
		isSatisfiable        bool
	}{
		{nil, 0, 0, 0, true},
		{&Range{First: 0, Last: 0}, 10, 0, 1, true},
		{&Range{First: 4, Last: -1}, 10, 4, 6, true},
		{&Range{First: 9, Last: math.MaxInt64}, 10, 9, 1, true},
		{&Range{IsSuffix: true, SuffixLength: 3}, 10, 7, 3, true},
		{&Range{IsSuffix: true, SuffixLength: 30}, 10, 0, 10, true},
		{&Range{First: 10, Last: 20}, 10, 0, 0, false},
		{&Range{IsSuffix: true}, 10, 0, 0, false},
		{&Range{IsSuffix: true, SuffixLength: 1}, 0, 0, 0, true},
	} {
		offset, length, isSatisfiable := test.selection.Resolve(test.size)
		require.Equal(t, []any{test.offset, test.length, test.isSatisfiable}, []any{offset, length, isSatisfiable}, "%+v", test.selection)
	}
}

func TestMatchETag(t *testing.T) {
	for header, expected := range map[string]bool{"*": true, "ab": true, `"x", W/"ab"`: true, `"abc"`: false, `"*"`: false} {
		require.Equal(t, expected, MatchETag(header, "ab"), header)
	}
}

func TestDefaultRetentionDoesNotReplaceExplicitRetention(t *testing.T) {
	now := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	bucket := &cluster.Bucket{ObjectLock: cluster.ObjectLock{IsEnabled: true, DefaultMode: cluster.RetentionCompliance, DefaultDays: 2}}
	expected := Retention{Mode: cluster.RetentionCompliance, UntilUnixMilli: now.Add(48 * time.Hour).UnixMilli()}
	require.Equal(t, expected, Lock{}.WithDefaultRetention(bucket.ObjectLock, now).Retention)
	explicit := Lock{Retention: Retention{Mode: cluster.RetentionGovernance, UntilUnixMilli: 1}}
	require.Equal(t, explicit, explicit.WithDefaultRetention(bucket.ObjectLock, now))
}

func TestFindExpirationReturnsEarliestEnabledRule(t *testing.T) {
	rule, unixMilli := FindExpiration([]cluster.LifecycleRule{
		{ID: "late", IsEnabled: true, Prefix: "k", ExpirationDays: 3},
		{ID: "disabled", ExpirationUnixMilli: 1},
		{ID: "early", IsEnabled: true, Prefix: "k", ExpirationDays: 2},
		{ID: "no expiration", IsEnabled: true, Prefix: "k", NoncurrentDays: 1},
	}, "key", &Version{Summary: Summary{ModifiedUnixMilli: 1}})
	require.Equal(t, "early", rule.ID)
	require.EqualValues(t, 3*millisecondsPerDay, unixMilli)
}

func FuzzParseIDs(f *testing.F) {
	for _, text := range []string{"", "null", "0000000000001002", "0000000000000001", "1002", UploadID{1}.String()} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseVersionID(text); err == nil {
			require.Equal(t, text, id.String())
		}
		if id, err := ParseUploadID(text); err == nil {
			reparsed, err := ParseUploadID(id.String())
			require.NoError(t, err)
			require.Equal(t, id, reparsed)
		}
	})
}
