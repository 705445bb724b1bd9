package s3api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

// repeatElement formats element with each number from 1 to count.
func repeatElement(count int, element string) string {
	var text strings.Builder
	for number := 1; number <= count; number++ {
		fmt.Fprintf(&text, element, number)
	}
	return text.String()
}

func TestLargestRequestsOfS3FitTheLimitsOnXML(t *testing.T) {
	f := newFixture(t)
	part := "\n  <Part>\n    <PartNumber>%d</PartNumber>\n    <ETag>&quot;" + strings.Repeat("0", 32) + "&quot;</ETag>\n    <Size>5368709120</Size>" +
		"\n    <LastModified>2027-01-01T00:00:00.000Z</LastModified>\n    <ChecksumSHA256>" + strings.Repeat("A", 43) + "=</ChecksumSHA256>"
	for _, algorithm := range []string{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA512", "MD5", "XXHASH3", "XXHASH64", "XXHASH128"} {
		part += "\n    <Checksum" + algorithm + "></Checksum" + algorithm + ">"
	}
	// Only the shard can tell that the parts were never uploaded.
	f.requireCode("InvalidPart", "POST", f.createUpload("a"),
		"<CompleteMultipartUpload>"+repeatElement(object.MaxPartCount, part+"\n  </Part>")+"</CompleteMultipartUpload>")

	key := "<Object><Key>%04d" + strings.Repeat("&quot;", object.MaxKeyLength-4) + "</Key><VersionId>null</VersionId></Object>"
	response := f.requireSuccess("POST", "/photos?delete", "<Delete>"+repeatElement(object.MaxPageSize, key)+"</Delete>")
	require.Equal(t, object.MaxPageSize, strings.Count(response.body, "<Deleted>"))

	tag := "<Tag><Key>%02d" + strings.Repeat("&#x20000;", maxTagKeyLength-2) + "</Key><Value>" + strings.Repeat("&#x20000;", maxTagValueLength) + "</Value></Tag>"
	f.requireSuccess("PUT", "/photos?tagging", "<Tagging><TagSet>"+repeatElement(maxBucketTagCount, tag)+"</TagSet></Tagging>")

	rule := "<Rule><ID>%0255[1]d</ID><Filter><Prefix>%01024[1]d</Prefix></Filter><Status>Enabled</Status><Expiration><Days>90</Days></Expiration>" +
		"<NoncurrentVersionExpiration><NoncurrentDays>30</NoncurrentDays><NewerNoncurrentVersions>5</NewerNoncurrentVersions></NoncurrentVersionExpiration>" +
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule>"
	f.requireSuccess("PUT", "/photos?lifecycle", "<LifecycleConfiguration>"+repeatElement(maxLifecycleRuleCount, rule)+"</LifecycleConfiguration>")
}

func TestSuffixOfAnEmptyObjectIsEmpty(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/empty", "")
	for _, method := range []string{"GET", "HEAD"} {
		response := f.requireSuccess(method, "/photos/empty", "", "Range", "bytes=-100")
		require.Equal(t, []any{200, "0", ""}, []any{response.status, response.header.Get("Content-Length"), response.header.Get("Content-Range")})
	}
	f.requireCode("InvalidRange", "GET", "/photos/empty", "", "Range", "bytes=-0")
	f.requireCode("InvalidRange", "GET", "/photos/empty", "", "Range", "bytes=0-99")
}
