package backup

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilterRulesHaveEveryKeyAndFitALineOfRclone(t *testing.T) {
	var input, keys, rules strings.Builder
	input.WriteString(`{"attributes_format":2,"bucket":"photos"}`)
	const keyCount = 300
	formatKey := func(index int) string { return fmt.Sprintf("%03d//%s", index, strings.Repeat("|", index%2*1019)) }
	for index := range keyCount {
		fmt.Fprintf(&input, `{"key":%q,"size":1,"acl":"none"}`, formatKey(index))
	}
	_, err := ListSavedKeys(strings.NewReader(input.String()+`{"end":true}`), "photos", &keys, &rules)
	require.NoError(t, err)
	require.Empty(t, keys.String())
	index := 0
	for rule := range strings.Lines(strings.TrimSuffix(rules.String(), "- **\n")) {
		require.Less(t, len(rule), 64<<10)
		pattern := regexp.MustCompile("^(" + strings.TrimSuffix(strings.TrimPrefix(rule, "+ /{{"), "}}\n") + ")$")
		require.False(t, pattern.MatchString(""))
		for pattern.MatchString(formatKey(index)) {
			index++
		}
	}
	require.Equal(t, keyCount, index)
}

func TestKeyWithLargeMetadataIsCopiedWithoutIt(t *testing.T) {
	var keys, rules strings.Builder
	input := fmt.Sprintf(`{"attributes_format":2,"bucket":"photos"} {"key":"a","acl":"none","metadata":{"X-Amz-Meta-Exif":%q}}
		{"key":"b","acl":"none","metadata":{"X-Amz-Meta-Exif":%q}} {"end":true}`, strings.Repeat("x", 8100), strings.Repeat("x", 2000))
	_, err := ListSavedKeys(strings.NewReader(input), "photos", &keys, &rules)
	require.NoError(t, err)
	require.Equal(t, "b\n", keys.String())
	require.Equal(t, "+ /{{a}}\n- **\n", rules.String())
}
