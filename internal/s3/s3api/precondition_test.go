package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

func TestConditionThatCannotBeUnderstoodLetsNoWriteThrough(t *testing.T) {
	f := newFixture(t)
	etag := f.requireSuccess("PUT", "/photos/a", "data").header.Get("ETag")
	otherETag := f.requireSuccess("PUT", "/photos/b", "other").header.Get("ETag")
	upload := f.createUpload("a")
	completion := f.uploadOnlyPart(upload, "new")
	requireEachWriteFails := func(expectedCode, value string) {
		f.requireCode(expectedCode, "PUT", "/photos/a", "new", "If-None-Match", value)
		f.requireCode(expectedCode, "PUT", "/photos/a", "", "If-None-Match", value, copySourceHeader, "photos/b")
		f.requireCode(expectedCode, "POST", upload, completion, "If-None-Match", value)
		f.requireCode(expectedCode, "DELETE", "/photos/a", "", "If-None-Match", value)
		f.requireCode(expectedCode, "PUT", "/photos/a?acl", "", "If-None-Match", value, aclHeader, privateACL)
		require.Equal(t, expectedCode, f.postField("a", "If-None-Match", value).code)
	}
	for _, value := range []string{"*", `"*"`, etag, "W/" + etag, strings.Trim(etag, `"`), otherETag + ", " + etag} {
		requireEachWriteFails("PreconditionFailed", value)
	}
	malformed := []string{"'*'", "W/*", "true", ",", `""`, `"`, `"'*'"`, `"a b"`, `"%2A"`, `"&quot;` + strings.Trim(etag, `"`) + `&quot;"`, otherETag + " " + etag, otherETag + `, "*"`}
	for _, value := range malformed {
		requireEachWriteFails("InvalidArgument", value)
	}
	for _, value := range append(malformed, `"*"`) {
		f.requireCode("InvalidArgument", "PUT", "/photos/a", "", copySourceHeader, "photos/b", copySourceHeader+"-If-None-Match", value)
		f.requireSuccess("GET", "/photos/a", "", "If-None-Match", value)
		f.requireCode("PreconditionFailed", "PUT", "/photos/a", "new", "If-Match", value)
	}
	f.requireContents("a", "data")
	f.requireSuccess("PUT", "/photos/absent", "new", "If-None-Match", `"*"`)
	f.requireSuccess("PUT", "/photos/a", "new", "If-None-Match", otherETag+`,"`+strings.Repeat("0", 32)+`-12"`)
	for _, imported := range []string{strings.ToUpper(etag), strings.ToUpper(strings.Trim(etag, `"`)), `"0x8DC2F1A"`, `W/"CJ+5/w=="`} {
		f.requireSuccess("PUT", "/photos/a", "new", "If-None-Match", imported)
	}
}

func FuzzAcceptedETagListCanMatch(f *testing.F) {
	f.Add(`W/"8d777f385d3dfec8815d20f7496026dc-2", *`)
	f.Add(`"*"`)
	f.Fuzz(func(t *testing.T, value string) {
		err := checkETagList("If-None-Match", value)
		if requireClientError(t, err); err != nil || value == "" {
			return
		}
		for element := range strings.SplitSeq(value, ",") {
			etag := strings.Trim(strings.TrimPrefix(strings.Trim(element, " \t"), "W/"), `"`)
			require.True(t, object.MatchETag(element, etag) && (etag != "" && !strings.Contains(etag, "*") || object.MatchETag(element, "any")), element)
		}
	})
}
