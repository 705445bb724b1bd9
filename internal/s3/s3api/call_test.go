package s3api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyArgumentHeadersDistinguishCalls(t *testing.T) {
	f := newFixture(t)
	headers := []string{"If-None-Match", "*", "amz-sdk-invocation-id", "1"}
	f.requireSuccess("PUT", "/photos/a", "data", append(headers, "amz-sdk-request", "attempt=1")...)
	f.requireSuccess("PUT", "/photos/a", "data", append(headers, "amz-sdk-request", "attempt=2", "x-amz-user-agent", "other")...)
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

func TestRepeatedAttemptNumberIsARetryOnlyFromTheCRTClient(t *testing.T) {
	const crtProduct = " CRTS3NativeClient/0.1.x platform/unknown"
	for userAgent, expected := range map[string]string{
		"aws-cli/2.36.47 md/awscrt#0.36.2" + crtProduct: "newer",
		"aws-cli/2.36.47 md/awscrt#0.36.2":              "older",
		"aws-sdk-cpp/1.11.600 md/aws-crt#0.32.8":        "older",
		"aws-sdk-cpp/1.11.600" + crtProduct:             "older",
	} {
		t.Run(userAgent, func(t *testing.T) {
			f := newFixture(t)
			header := []string{"User-Agent", userAgent, "amz-sdk-invocation-id", "1", "amz-sdk-request", "attempt=1"}
			f.requireSuccess("PUT", "/photos/a", "older", header...)
			for _, proxyID := range []string{"", "", "1", "2"} {
				f.requireSuccess("PUT", "/photos/a", "newer")
				f.requireSuccess("PUT", "/photos/a", "older", append(header, proxyRequestIDHeader, proxyID)...)
				f.requireContents("a", expected)
			}
		})
	}
}

func TestRequestThatABrowserResendsIsARetry(t *testing.T) {
	f := newFixture(t)
	for _, method := range []string{"PUT", "DELETE"} {
		header := []string{"User-Agent", "Mozilla/5.0 (X11; Linux x86_64) Chrome/156.0.0.0", "amz-sdk-invocation-id", method, "amz-sdk-request", "attempt=1"}
		f.requireSuccess(method, "/photos/a", "", header...)
		f.requireSuccess("PUT", "/photos/a", "newer")
		f.requireSuccess(method, "/photos/a", "", header...)
		f.requireContents("a", "newer")
	}
}

func TestConnectionOfTheSDKForCppIsNotReused(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "")
	for userAgent, isClosed := range map[string]bool{
		"aws-sdk-cpp/1.11.833 ua/2.1 api/S3": true, "aws-sdk-cpp/1.11.833 CRTS3NativeClient/0.1.x": false, "Boto3/1.40.0": false,
	} {
		for _, target := range []string{"/photos/a", "/absent/a"} {
			response, err := http.DefaultClient.Do(f.newRequest("HEAD", target, "", "User-Agent", userAgent))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, isClosed, response.Close, "%s of %s", target, userAgent)
		}
	}
}
