package s3api

import (
	"bytes"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func requireClientError(t *testing.T, err error) {
	var coded *object.Error
	if err != nil {
		require.ErrorAs(t, err, &coded)
		require.True(t, coded.HTTPStatus/100 == 4 || coded.Is(errNotImplemented), coded)
	}
}

func FuzzChunkedReader(f *testing.F) {
	f.Add([]byte("3\r\nabc\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n"), uint8(2))
	f.Add([]byte("7fffffffffffffff;chunk-signature=00\r\n"), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, chunkSize uint8) {
		_, err := io.ReadAll(newChunkedReader(bytes.NewReader(data), nil))
		requireClientError(t, err)

		var encoded []byte
		for piece := range slices.Chunk(data, int(chunkSize)+1) {
			encoded = fmt.Appendf(encoded, "%x\r\n%s\r\n", len(piece), piece)
		}
		decoded, err := io.ReadAll(newChunkedReader(iotest.DataErrReader(bytes.NewReader(append(encoded, "0\r\n\r\n"...))), nil))
		require.NoError(t, err)
		require.Equal(t, string(data), string(decoded))
		_, err = io.ReadAll(newChunkedReader(bytes.NewReader(encoded[:len(encoded)*int(chunkSize)/255]), nil))
		require.ErrorIs(t, err, errIncompleteBody)
	})
}

func FuzzRange(f *testing.F) {
	for _, text := range []string{"bytes=0-1", "bytes=-5", "bytes=9-", "bytes=0-99999999999999999999", "bytes=+1--2"} {
		f.Add(text, uint32(10))
	}
	f.Fuzz(func(t *testing.T, text string, size uint32) {
		if offset, length, isSatisfiable := ParseRange(text).Resolve(int64(size)); isSatisfiable {
			require.True(t, offset >= 0 && length >= 0 && offset+length <= int64(size))
		}
	})
}

func FuzzCopySource(f *testing.F) {
	f.Add("/bucket/a%20b+c?versionId=null")
	f.Add("bucket//%FF")
	f.Fuzz(func(t *testing.T, text string) {
		_, err := parseCopySource(text)
		requireClientError(t, err)
		if utf8.ValidString(text) && text != "" && len(text) <= object.MaxKeyLength {
			source, err := parseCopySource("bucket/" + url.QueryEscape(text))
			require.NoError(t, err)
			require.Equal(t, copySource{bucketName: "bucket", key: text}, source)
		}
	})
}

func FuzzPostPolicy(f *testing.F) {
	f.Add(`{"expiration":"2100-01-01T00:00:00Z","conditions":[{"bucket":"b"},["starts-with","$key",""],["content-length-range",0,"9"]]}`)
	f.Fuzz(func(t *testing.T, text string) {
		policy, err := parsePostPolicy(base64.StdEncoding.EncodeToString([]byte(text)))
		if err == nil {
			require.True(t, policy.minSize >= 0 && policy.maxSize <= maxUploadBytes)
			err = policy.checkFields(http.Header{"Bucket": {"b"}, "Key": {"k"}}, time.Time{})
		}
		requireClientError(t, err)
	})
}

func FuzzForm(f *testing.F) {
	f.Add("--b\r\nContent-Disposition: form-data; name=key\r\n\r\nk\r\n--b\r\nContent-Disposition: form-data; name=file\r\n\r\ndata\r\n--b--")
	f.Fuzz(func(t *testing.T, body string) {
		upload, err := readForm("multipart/form-data; boundary=b", strings.NewReader(body))
		if err == nil {
			_, err = io.ReadAll(upload)
		}
		requireClientError(t, err)
	})
}

func FuzzXMLBodies(f *testing.F) {
	for _, sample := range listSampleDocuments() {
		f.Add(sample.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		data := []byte(text)
		_, err := parseCompletedParts(data)
		requireClientError(t, err)
		_, err = parseTaggingDocument(data, maxObjectTagCount)
		requireClientError(t, err)
		_, err = parseGrants(data)
		requireClientError(t, err)
		var cors corsConfiguration
		var lock lockConfiguration
		var lifecycle lifecycleConfiguration
		for _, document := range []requestDocument{&cors, &lock, &lifecycle, &deleteRequest{}, &retentionDocument{}, &versioningConfiguration{}} {
			requireClientError(t, decodeXML(data, document))
		}
		_, err = cors.parse()
		requireClientError(t, err)
		_, err = lock.parse()
		requireClientError(t, err)
		rules, err := lifecycle.parse()
		requireClientError(t, err)
		for _, rule := range rules {
			var encoded bytes.Buffer
			described := lifecycleConfiguration{Rules: []lifecycleRule{describeLifecycleRule(rule)}}
			require.NoError(t, xml.NewEncoder(&encoded).EncodeElement(described, newRootElement(s3Namespace, "LifecycleConfiguration")))
			var decoded lifecycleConfiguration
			require.NoError(t, decodeXML(encoded.Bytes(), &decoded))
			reparsed, err := decoded.parse()
			require.NoError(t, err)
			require.Equal(t, []cluster.LifecycleRule{rule}, reparsed)
		}
	})
}

// FuzzUnsignedRequest covers addressing, routing and both signature versions: no guess reaches the backend.
func FuzzUnsignedRequest(f *testing.F) {
	f.Add("GET", "/photos/a", "AWSAccessKeyId=root&Expires=99999999999&Signature=a&x-amz-meta-a=b", "")
	f.Add("PUT", "/photos", "acl", "AWS root:a")
	f.Add("POST", "//", "delete&%", "AWS4-HMAC-SHA256 Credential=root/20270108/r/s3/aws4_request")
	backend := newFakeBackend(f)
	require.NoError(f, backend.CreateBucket(f.Context(), nil, &cluster.Bucket{Name: bucketName}))
	server, err := NewServer(Config{Backend: backend, RootKeys: []cluster.AccessKey{{ID: rootKeyID, Secret: rootSecret}}})
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, method, path, query, authorization string) {
		recorder := httptest.NewRecorder()
		header := http.Header{"Authorization": {authorization}, "Date": {time.Now().UTC().Format(http.TimeFormat)}}
		server.serveHTTP(recorder, &http.Request{Method: method, URL: &url.URL{Path: path, RawQuery: query}, Header: header})
		require.True(t, recorder.Code/100 == 4 || recorder.Code == http.StatusNotImplemented, recorder.Body)
		require.EqualValues(t, 1, backend.callCount.Load())
	})
}
