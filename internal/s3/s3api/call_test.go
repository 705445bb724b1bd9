package s3api

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

const uniqueIDAgent = "Boto3/1.43.0 md/Botocore#1.43.0 ua/2.1 Botocore/1.43.0"

func TestOnlyArgumentHeadersDistinguishCalls(t *testing.T) {
	f := newFixture(t)
	headers := []string{"If-None-Match", "*", "amz-sdk-invocation-id", "1", "User-Agent", uniqueIDAgent}
	f.requireSuccess("PUT", "/photos/a", "data", append(headers, "amz-sdk-request", "attempt=1")...)
	f.requireSuccess("PUT", "/photos/a", "data", append(headers, "amz-sdk-request", "attempt=2", "x-amzn-trace-id", "other")...)
	f.requireCode("PreconditionFailed", "PUT", "/photos/a", "data", append(headers, "amz-sdk-request", "attempt=3", "x-amz-meta-name", "other")...)
}

func TestPlusInCopySourceIsASpace(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a%20b", "space")
	f.requireSuccess("PUT", "/photos/a%2Bb", "plus")
	for source, expected := range map[string]string{"a+b": "space", "a%20b": "space", "a%2Bb": "plus"} {
		f.requireSuccess("PUT", "/photos/copy", "", copySourceHeader, "photos/"+source)
		f.requireContents("copy", expected)
	}
}

func FuzzParseAttemptNumber(f *testing.F) {
	f.Add(uint32(2), "max=3")
	f.Add(uint32(0), "attempt=99999999999;=")
	f.Fuzz(func(t *testing.T, number uint32, text string) {
		require.Equal(t, number, parseAttemptNumber(fmt.Sprintf("ttl=20270108T120000Z; attempt=%d;%s", number, text)))
		if parsed := parseAttemptNumber(text); parsed != 0 {
			require.Contains(t, text, fmt.Sprint(parsed))
		}
	})
}

func TestAttemptKindFollowsTheClient(t *testing.T) {
	const cppAgent, crtProduct = "aws-sdk-cpp/1.11.833 ua/2.1 api/S3", " CRTS3NativeClient/0.1.x platform/unknown"
	for _, test := range []struct {
		header   []string
		expected object.AttemptKind
	}{
		{[]string{"User-Agent", uniqueIDAgent}, object.AttemptOfUniqueCall},
		{[]string{"User-Agent", "aws-cli/2.36.47 md/awscrt#0.36.2" + crtProduct}, object.AttemptOfUniqueCall},
		{[]string{"User-Agent", "aiobotocore/3.1.0 md/Botocore#1.42.0 ua/2.1 botocore/1.42.0"}, object.AttemptOfUniqueCall},
		{[]string{"User-Agent", "rclone/v1.71.0"}, object.AttemptOfUniqueCall},
		{[]string{"User-Agent", "Mozilla/5.0", "X-Amz-User-Agent", "aws-sdk-js/3.900.0 ua/2.1"}, object.AttemptOfUniqueCall},
		{[]string{"User-Agent", cppAgent, "Amz-Sdk-Invocation-Id", "", proxyRequestIDHeader, "1"}, object.AttemptOfUniqueCall},
		{[]string{"User-Agent", cppAgent}, object.FirstAttemptWithSharedID},
		{[]string{"User-Agent", "aws-sdk-rust/1.3.0"}, object.FirstAttemptWithSharedID},
		{[]string{"User-Agent", cppAgent, "Amz-Sdk-Request", "attempt=2"}, object.OtherAttemptWithSharedID},
		{[]string{"User-Agent", cppAgent, "Amz-Sdk-Request", ""}, object.OtherAttemptWithSharedID},
		{[]string{"User-Agent", cppAgent, "Authorization", ""}, object.OtherAttemptWithSharedID},
		{[]string{"User-Agent", cppAgent + crtProduct}, object.OtherAttemptWithSharedID},
	} {
		header := http.Header{"Amz-Sdk-Invocation-Id": {"1"}, "Amz-Sdk-Request": {"attempt=1"}, "Authorization": {"signature"}}
		for pair := range slices.Chunk(test.header, 2) {
			header.Set(pair[0], pair[1])
		}
		r := &request{server: &Server{backend: newFakeBackend(t)}, http: &http.Request{Header: header}, route: &route{}}
		require.Equal(t, test.expected, r.newCall().Kind, "%v", test.header)
	}
}

func TestRetryOfTheSDKsForPHPAndAndroidUndoesNoNewerWrite(t *testing.T) {
	for agent, expectedCode := range map[string]string{"aws-sdk-php/3.391.0": "ServiceUnavailable", "aws-sdk-android/2.22.5": ""} {
		f := newFixture(t)
		newHeader := func(retry string) []string {
			return []string{"User-Agent", agent, "aws-sdk-invocation-id", "1", "aws-sdk-retry", retry}
		}
		f.requireSuccess("PUT", "/photos/a", "old", newHeader("0/0")...)
		f.requireSuccess("PUT", "/photos/a", "old", newHeader("1/120")...)
		f.requireSuccess("PUT", "/photos/a", "new")
		f.requireCode(expectedCode, "PUT", "/photos/a", "old", newHeader("0/0")...)
		f.requireCode(expectedCode, "PUT", "/photos/a", "old", newHeader("2/480")...)
		f.requireContents("a", "new")
		f.signer.Secret = "revoked"
		f.requireCode("SignatureDoesNotMatch", "PUT", "/photos/b", "", newHeader("0/0")...)
		f.requireCode("ServiceUnavailable", "PUT", "/photos/b", "", newHeader("1/120")...)
	}
}
