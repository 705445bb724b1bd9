package sigv4

import (
	"crypto/hmac"
	"crypto/sha256"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

const (
	testAccessKeyID = "AKID"
	testSecret      = "test-secret"
)

func getSigningTime() time.Time { return time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC) }

func newRequest(path, rawQuery string) *http.Request {
	return &http.Request{
		Method: http.MethodPut,
		URL:    &url.URL{Scheme: "http", Host: "store.test:9000", Path: path, RawPath: EscapePath(path), RawQuery: rawQuery},
		Header: http.Header{},
	}
}

func newSDKSigner() *v4.Signer {
	return v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
}

func verifyRequest(verifier *Verifier, request *http.Request, secret string, now time.Time) error {
	query, err := ParseQuery(nil, request.URL.RawQuery)
	if err != nil {
		return err
	}
	authorization, err := Parse(request, query)
	if err != nil {
		return err
	}
	return verifier.Verify(request, query, &authorization, secret, now)
}

func TestSignaturesAgreeWithSDK(t *testing.T) {
	credentials := aws.Credentials{AccessKeyID: testAccessKeyID, SecretAccessKey: testSecret}
	signer := &Signer{AccessKeyID: testAccessKeyID, Secret: testSecret}
	rapid.Check(t, func(generator *rapid.T) {
		query := url.Values{"prefix": {rapid.String().Draw(generator, "prefix")}, "uploads": {""}}
		request := newRequest("/"+rapid.String().Draw(generator, "path"), query.Encode())
		request.Header["X-Amz-Meta-A"] = rapid.SliceOfN(rapid.StringMatching(`[a-z ,]{0,9}`), 1, 3).Draw(generator, "values")
		request.Header.Set(PayloadHashHeader, EmptyPayloadHash)
		sdkRequest := request.Clone(t.Context())
		require.NoError(generator, newSDKSigner().SignHTTP(t.Context(), credentials, sdkRequest, EmptyPayloadHash, "s3", "us-east-1", getSigningTime()))
		require.NoError(generator, signer.Sign(request, EmptyPayloadHash, getSigningTime()))
		require.Equal(generator, sdkRequest.Header.Get("Authorization"), request.Header.Get("Authorization"))
		require.NoError(generator, verifyRequest(&Verifier{}, sdkRequest, testSecret, getSigningTime()))
	})
}

func TestVerifyRefusesChangedRequest(t *testing.T) {
	for name, testCase := range map[string]struct {
		change          func(*http.Request)
		expectedMessage string
	}{
		"method":          {func(r *http.Request) { r.Method = http.MethodDelete }, "differs from the one"},
		"path":            {func(r *http.Request) { r.URL.Path += "/" }, "differs from the one"},
		"query":           {func(r *http.Request) { r.URL.RawQuery = "tagging" }, "differs from the one"},
		"host":            {func(r *http.Request) { r.Host = "other.test" }, "differs from the one"},
		"payload hash":    {func(r *http.Request) { r.Header.Set(PayloadHashHeader, UnsignedPayload) }, "differs from the one"},
		"unsigned header": {func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "b/k") }, "x-amz-copy-source"},
		"no signature":    {func(r *http.Request) { r.Header.Del("Authorization") }, ErrUnsigned.Error()},
		"no date":         {func(r *http.Request) { r.Header.Del(dateHeader) }, ErrInvalidDate.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			var verifier Verifier
			request := newRequest("/bucket/key", "")
			require.NoError(t, (&Signer{AccessKeyID: testAccessKeyID, Secret: testSecret}).Sign(request, EmptyPayloadHash, getSigningTime()))
			require.NoError(t, verifyRequest(&verifier, request, testSecret, getSigningTime()))
			require.ErrorAs(t, verifyRequest(&verifier, request, "other", getSigningTime()), new(*MismatchError))
			require.ErrorIs(t, verifyRequest(&verifier, request, testSecret, getSigningTime().Add(16*time.Minute)), ErrTimeSkewed)
			testCase.change(request)
			require.ErrorContains(t, verifyRequest(&verifier, request, testSecret, getSigningTime()), testCase.expectedMessage)
			require.Len(t, verifier.cache.keys, 1)
		})
	}
}

func TestPresignedValidity(t *testing.T) {
	for _, testCase := range []struct {
		expires       string
		age           time.Duration
		expectedError error
	}{
		{"3600", time.Hour, nil},
		{"3600", time.Hour + time.Second, ErrExpired},
		{"3600", -MaxClockSkew, nil},
		{"3600", -MaxClockSkew - time.Second, ErrTimeSkewed},
		{"604800", maxValidity, nil},
		{"604801", 0, ErrExpired},
		{"-1", 0, ErrExpired},
	} {
		credentials := aws.Credentials{AccessKeyID: testAccessKeyID, SecretAccessKey: testSecret}
		request := newRequest("/bucket/a b+c", "X-Amz-Expires="+testCase.expires)
		signedURL, _, err := newSDKSigner().PresignHTTP(t.Context(), credentials, request, UnsignedPayload, "s3", "any", getSigningTime())
		require.NoError(t, err)
		request.URL, err = url.Parse(signedURL)
		require.NoError(t, err)
		err = verifyRequest(&Verifier{}, request, testSecret, getSigningTime().Add(testCase.age))
		require.ErrorIs(t, err, testCase.expectedError, "%+v", testCase)
	}
}

func FuzzComputeHMAC(f *testing.F) {
	f.Add([]byte("key"), []byte("message"))
	f.Add([]byte(strings.Repeat("k", 65)), []byte(strings.Repeat("m", 600)))
	f.Fuzz(func(t *testing.T, key, message []byte) {
		expected := hmac.New(sha256.New, key)
		expected.Write(message)
		actual := computeHMAC(key, message)
		require.Equal(t, expected.Sum(nil), actual[:])
	})
}

func FuzzAuthorization(f *testing.F) {
	f.Add(Algorithm+" Credential=AKID/20270108/r/s3/aws4_request, SignedHeaders=host, Signature=00", "a=b", "20270108T120000Z")
	f.Add("", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=A%2F20270108%2F%2Fs3%2Faws4_request"+
		"&X-Amz-Date=20270108T120000Z&X-Amz-Expires=9&X-Amz-SignedHeaders=host&X-Amz-Signature=0", "")
	f.Fuzz(func(t *testing.T, header, rawQuery, date string) {
		request := newRequest("/bucket/key", rawQuery)
		request.Header = http.Header{"Authorization": {header}, dateHeader: {date}, PayloadHashHeader: {UnsignedPayload}}
		require.Error(t, verifyRequest(&Verifier{}, request, testSecret, getSigningTime()))
	})
}

func BenchmarkVerify(b *testing.B) {
	request := newRequest("/bucket/user-17/photo-123456.jpg", "")
	request.Header.Set("Content-Type", "image/jpeg")
	require.NoError(b, (&Signer{AccessKeyID: testAccessKeyID, Secret: testSecret}).Sign(request, UnsignedPayload, getSigningTime()))
	var verifier Verifier
	b.ReportAllocs()
	for b.Loop() {
		if err := verifyRequest(&verifier, request, testSecret, getSigningTime()); err != nil {
			b.Fatal(err)
		}
	}
}
