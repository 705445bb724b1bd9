package s3api

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestCORSRuleThatMatchesNoRequestIsRefused(t *testing.T) {
	f := newFixture(t)
	formatRule := func(origin, header string) string {
		return "<CORSConfiguration><CORSRule><AllowedMethod>PUT</AllowedMethod><AllowedOrigin>" + origin +
			"</AllowedOrigin><AllowedHeader>" + header + "</AllowedHeader></CORSRule></CORSConfiguration>"
	}
	for _, origin := range []string{"", "https://", "“*”", "https://bücher.example", "app.example/gallery", "a.example b.example"} {
		f.requireCode("InvalidRequest", "PUT", "/photos?cors", formatRule(origin, "*"))
	}
	for _, header := range []string{"Content-Type, Authorization", "Content-Type Range", "Content–Type"} {
		f.requireCode("InvalidRequest", "PUT", "/photos?cors", formatRule("*", header))
	}
	for _, origin := range []string{
		"*", "null", "*.example", "http*://app.example", "http://localhost:*", "http://[::1]:80", "capacitor://localhost",
		"file://", "chrome-extension*", "tauri*", "start*end", "com.example.app*", "com.example.*",
	} {
		f.requireSuccess("PUT", "/photos?cors", formatRule(origin, "x-amz-*"))
	}
}

func TestCORSOriginMatchesAsBrowsersSendIt(t *testing.T) {
	f := newFixture(t)
	for pattern, origin := range map[string]string{
		"https://app.example:443": "https://app.example", "HTTP://*.example:80/": "http://app.example", "http://app.example:80": "http://app.example:80",
		"https://app.example:80": "https://app.example:80", "https://*:443": "https://app.example", "file://": "file://", "chrome-extension*": "chrome-extension://abc",
		"com.example.app*": "com.example.app://localhost",
	} {
		f.requireSuccess("PUT", "/photos?cors",
			"<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>"+pattern+"</AllowedOrigin></CORSRule></CORSConfiguration>")
		f.requireSuccess("OPTIONS", "/photos/a", "", "Origin", origin, requestMethodHeader, "GET")
		require.Equal(t, 403, f.send("OPTIONS", "/photos/a", "", "Origin", "https://app.example:8443", requestMethodHeader, "GET").status, pattern)
	}
}

func TestReadOnlyKeyCanRepeatCreateBucketButCreatesNone(t *testing.T) {
	root := newFixture(t)
	reader := root.withKey(&cluster.AccessKey{IsReadOnly: true})
	reader.requireSuccess("PUT", "/photos", "")
	reader.requireCode("AccessDenied", "PUT", "/other", "")
	root.requireCode("NoSuchBucket", "GET", "/other", "")
}

func TestPragmaIsNotStoredAsCacheControl(t *testing.T) {
	f := newFixture(t)
	for _, expected := range []*string{nil, new("no-cache")} {
		_, err := f.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucketName), Key: new("a"), CacheControl: expected},
			s3.WithAPIOptions(smithyhttp.SetHeaderValue("Pragma", "no-cache")))
		require.NoError(t, err)
		require.Equal(t, getOrZero(expected), f.requireSuccess("GET", "/photos/a", "").header.Get("Cache-Control"))
	}
	// These requests share a connection, and the fixture signs neither header.
	for _, expected := range []string{"no-cache", "", "no-cache", "max-age=60", ""} {
		header := []string{"Pragma", "no-cache"}
		if expected != "" {
			header = append(header, "Cache-Control", expected)
		}
		f.requireSuccess("PUT", "/photos/a", "\r\nCache-Control: no-cache\r\n", header...)
		require.Equal(t, expected, f.requireSuccess("GET", "/photos/a", "").header.Get("Cache-Control"))
	}
}

func TestFileNameWithABackslashReplacesNoVariable(t *testing.T) {
	expandKey := func(key, encodedName string) (string, error) {
		upload, err := readForm("multipart/form-data; boundary=b", strings.NewReader("--b\r\nContent-Disposition: form-data; name=\"key\"\r\n\r\n"+
			key+"\r\n--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\""+encodedName+"\"\r\n\r\ndata\r\n--b--\r\n"))
		require.NoError(t, err)
		err = upload.expandFileName()
		return upload.fields.Get("Key"), err
	}
	for _, encodedName := range []string{`C:\Users\anna\a.jpg`, `a\\b`, `a\(1).txt`, `a\\(1).txt`, `a\b`, `a\`, `a\\`, `a\%22b`} {
		_, err := expandKey("inbox/${filename}", encodedName)
		require.ErrorIs(t, err, object.ErrInvalidArgument, encodedName)
		key, err := expandKey("inbox/1", encodedName)
		require.NoError(t, err)
		require.Equal(t, "inbox/1", key)
	}
	for encodedName, expected := range map[string]string{`a\"b`: `a"b`, `a\"`: `a"`, `a\b/c`: "c"} {
		key, err := expandKey("${filename}", encodedName)
		require.NoError(t, err)
		require.Equal(t, expected, key)
	}
}

func TestPipelinedUploadStoresNoPragma(t *testing.T) {
	f := newFixture(t)
	var messages bytes.Buffer
	require.NoError(t, f.newRequest("PUT", "/photos/a", "data").Write(&messages))
	require.NoError(t, f.newRequest("PUT", "/photos/b", "data", "Pragma", "no-cache").Write(&messages))
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(messages.Bytes())
	require.NoError(t, err)
	responses := bufio.NewReader(connection)
	for _, expectedCode := range []string{"", "ServiceUnavailable"} {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.Equal(t, expectedCode, readResponse(t, response).code)
	}
	f.requireCode("NoSuchKey", "GET", "/photos/b", "")
}
