package s3api

import (
	"crypto/sha1"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const sampleHTTPDate = "Fri, 01 Jan 2100 00:00:00 GMT"

// createUpload returns the target of a new multipart upload.
func (f *fixture) createUpload(key string, header ...string) string {
	f.t.Helper()
	var upload uploadDescription
	require.NoError(f.t, xml.Unmarshal([]byte(f.requireSuccess("POST", "/photos/"+key+"?uploads", "", header...).body), &upload))
	return "/photos/" + key + "?uploadId=" + upload.UploadID
}

// uploadOnlyPart returns the document that completes the upload with that part.
func (f *fixture) uploadOnlyPart(target, body string, header ...string) string {
	f.t.Helper()
	f.requireSuccess("PUT", target+"&partNumber=1", body, header...)
	var page partPage
	require.NoError(f.t, xml.Unmarshal([]byte(f.requireSuccess("GET", target, "").body), &page))
	return "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + page.Parts[0].ETag + "</ETag></Part></CompleteMultipartUpload>"
}

func (f *fixture) setClusterVersion(version uint32) {
	require.NoError(f.t, f.backend.updateMap(func(m *cluster.Map) error { m.ClusterVersion = version; return nil }))
}

// sendRouteWithHeader sends a request that selects entry, with one field for each of values.
func (f *fixture) sendRouteWithHeader(entry route, name string, values ...string) testResponse {
	request := f.newRequest(entry.method, [...]string{"/?", "/photos?", "/photos/a?"}[entry.resource]+entry.selector, "")
	if entry.flags&isCopy != 0 {
		request.Header.Set(copySourceHeader, "photos/a")
	}
	request.Header[http.CanonicalHeaderKey(name)] = values
	require.NoError(f.t, f.signer.Sign(request, sigv4.EmptyPayloadHash, time.Now()))
	return f.roundTrip(request)
}

// The operations are listed by name, so a new one refuses each header until it is listed here.
func TestHeaderIsRefusedIfEmptyRepeatedOrOnAnotherOperation(t *testing.T) {
	const (
		newVersion = "PutObject CopyObject CreateMultipartUpload CompleteMultipartUpload"
		parts      = "UploadPart UploadPartCopy"
		attributes = newVersion + " " + parts
		reads      = "GetObject HeadObject"
		copies     = "CopyObject UploadPartCopy"
		// A list of operations that ignore a header may name methods too.
		storeNothing = "GET HEAD DELETE"
		noSource     = "CreateMultipartUpload UploadPart CompleteMultipartUpload ListParts AbortMultipartUpload"
	)
	f := newFixture(t)
	for _, testCase := range []struct {
		name, value, operations, ignoredBy string
		isList, allowsEmpty                bool
	}{
		{name: "If-Match", value: "*", isList: true, operations: newVersion + " " + reads + " PostObject DeleteObject" +
			" PutObjectAcl PutObjectTagging DeleteObjectTagging PutObjectRetention PutObjectLegalHold", ignoredBy: parts + " ListParts AbortMultipartUpload"},
		{name: "If-Unmodified-Since", value: sampleHTTPDate, allowsEmpty: true, operations: reads},
		{name: "Content-Range", value: "bytes 0-3/8"},
		{name: "x-amz-if-match-size", value: "1", operations: "DeleteObject"},
		{name: "x-amz-if-match-last-modified-time", value: sampleHTTPDate, operations: "DeleteObject"},
		{name: "x-amz-copy-source-if-match", value: "*", isList: true, operations: copies, ignoredBy: noSource},
		{name: "x-amz-copy-source-if-none-match", value: "*", isList: true, operations: copies, ignoredBy: noSource},
		{name: "x-amz-copy-source-if-modified-since", value: sampleHTTPDate, operations: copies, ignoredBy: noSource},
		{name: "x-amz-copy-source-if-unmodified-since", value: sampleHTTPDate, operations: copies, ignoredBy: noSource},
		{name: "x-amz-copy-source-range", value: "bytes=0-1", operations: copies},
		{name: "x-amz-meta-a", value: "1", isList: true, allowsEmpty: true, operations: attributes, ignoredBy: storeNothing},
		{name: "x-amz-tagging", value: "a=b", allowsEmpty: true, operations: attributes, ignoredBy: storeNothing},
		{name: lockModeHeader, value: "COMPLIANCE", operations: attributes, ignoredBy: storeNothing},
		{name: retainUntilHeader, value: "2100-01-01T00:00:00Z", operations: attributes, ignoredBy: storeNothing},
		{name: legalHoldHeader, value: "ON", operations: attributes, ignoredBy: storeNothing},
		{name: aclHeader, value: privateACL, operations: attributes + " PutObjectAcl CreateBucket PutBucketAcl", ignoredBy: storeNothing},
		{name: "x-amz-bucket-object-lock-enabled", value: "true", operations: "CreateBucket"},
		{name: prefixDepthHeader, value: "1", operations: "CreateBucket"},
		{name: "x-amz-mp-object-size", value: "1", operations: "CompleteMultipartUpload"},
		{name: "x-amz-object-attributes", value: "ETag", isList: true, operations: "GetObjectAttributes"},
		{name: "x-amz-max-parts", value: "1", operations: "GetObjectAttributes"},
		{name: "x-amz-part-number-marker", value: "1", operations: "GetObjectAttributes"},
	} {
		for _, entry := range listRoutes() {
			requireRefusal := func(expectedStatus int, values ...string) {
				callCount := f.backend.callCount.Load()
				require.Equal(t, expectedStatus, f.sendRouteWithHeader(entry, testCase.name, values...).status, "%s with %s: %q", entry.name, testCase.name, values)
				require.Equal(t, callCount, f.backend.callCount.Load())
			}
			if names := strings.Fields(testCase.ignoredBy); slices.Contains(names, entry.name) || slices.Contains(names, entry.method) {
				require.NotEqual(t, http.StatusNotImplemented, f.sendRouteWithHeader(entry, testCase.name, testCase.value).status, "%s with %s", entry.name, testCase.name)
				// The operation may have been DeleteBucket.
				f.requireSuccess("PUT", "/photos", "")
				continue
			}
			if !slices.Contains(strings.Fields(testCase.operations), entry.name) {
				requireRefusal(http.StatusNotImplemented, testCase.value)
				continue
			}
			require.NotEqual(t, http.StatusNotImplemented, f.sendRouteWithHeader(entry, testCase.name, testCase.value).status, "%s with %s", entry.name, testCase.name)
			if !testCase.allowsEmpty {
				requireRefusal(http.StatusBadRequest, "")
			}
			if !testCase.isList {
				requireRefusal(http.StatusBadRequest, testCase.value, testCase.value)
			}
		}
	}
}

func TestMalformedValueIsNotTakenForAnAbsentOne(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "data")
	f.requireCode("InvalidArgument", "PUT", "/photos/a", "new", "If-None-Match", "")
	f.requireCode("NotImplemented", "PUT", "/photos/a", "new", "Range", "bytes=0-2")
	f.requireCode("InvalidArgument", "PUT", "/photos/b", "", copySourceHeader, "photos/a", "x-amz-copy-source-if-unmodified-since", "2020-01-01")
	f.requireCode("NotImplemented", "PUT", "/photos/b", "", copySourceHeader, "photos/a", "x-amz-checksum-crc32", emptyBodyCRC32)
	f.requireCode("InvalidArgument", "PUT", "/vault", "", "x-amz-bucket-object-lock-enabled", "yes")
	f.requireCode("InvalidArgument", "GET", "/photos?list-type=2&fetch-owner=1", "")
	f.requireCode("NotImplemented", "GET", "/photos/a?versionid=0000000000001002", "")
	f.requireCode("InvalidArgument", "PUT", "/photos/a?x-amz-acl=private&X-Amz-Acl=public-read", "new")
	f.requireCode("InvalidArgument", "PUT", "/photos/a?x-amz-acl=private", "new", aclHeader, publicReadACL)
	for _, name := range []string{"VersionId", "ETag", "Size", "LastModifiedTime"} {
		response := f.requireSuccess("POST", "/photos?delete", "<Delete><Object><Key>a</Key><"+name+"/></Object></Delete>")
		require.Contains(t, response.body, "<Code>InvalidArgument</Code>", name)
	}
	f.requireContents("a", "data")
	f.requireSuccess("GET", "/photos/a", "", "If-None-Match", "", "If-Modified-Since", "")
}

func TestConditionOfAMultipartUploadHoldsAtItsCompletion(t *testing.T) {
	f := newFixture(t)
	absentTarget := f.createUpload("a", "If-None-Match", "*")
	etag := f.requireSuccess("PUT", "/photos/a", "first").header.Get("ETag")
	f.requireCode("PreconditionFailed", "POST", "/photos/a?uploads", "", "If-None-Match", "*")
	f.requireCode("PreconditionFailed", "POST", absentTarget, f.uploadOnlyPart(absentTarget, "lost"))
	f.requireContents("a", "first")

	winner, loser := f.createUpload("a", "If-Match", etag), f.createUpload("a", "If-Match", etag)
	document := f.uploadOnlyPart(winner, "second")
	f.requireSuccess("POST", winner, document)
	f.requireSuccess("POST", winner, document)
	f.requireCode("PreconditionFailed", "POST", loser, f.uploadOnlyPart(loser, "lost"))
	f.requireContents("a", "second")
}

func TestAttributeChangeHonoursConditions(t *testing.T) {
	f := newFixture(t)
	staleETag := f.requireSuccess("PUT", "/photos/a", "first").header.Get("ETag")
	etag := f.requireSuccess("PUT", "/photos/a", "second").header.Get("ETag")
	getACL := func() string {
		return f.requireSuccess("HEAD", "/photos/a?x-kavrel-acl", "").header.Get(storedACLHeader)
	}
	f.requireCode("PreconditionFailed", "PUT", "/photos/a?acl", "", aclHeader, privateACL, "If-Match", staleETag)
	f.requireCode("PreconditionFailed", "PUT", "/photos/a?acl", "", aclHeader, privateACL, "If-None-Match", etag)
	require.Equal(t, "none", getACL())
	f.requireSuccess("PUT", "/photos/a?acl", "", aclHeader, privateACL, "If-Match", etag)
	require.Equal(t, privateACL, getACL())
}

func TestFormHonoursConditionsAndExpandsTheFileName(t *testing.T) {
	f := newFixture(t)
	etag := f.requireSuccess("PUT", "/photos/a", "data").header.Get("ETag")
	require.Equal(t, "PreconditionFailed", f.postField("a", "If-None-Match", "*").code)
	require.Equal(t, "PreconditionFailed", f.postField("a", "If-Match", `"00"`).code)
	require.Equal(t, "InvalidArgument", f.postField("a", "If-Match", "").code)
	require.Equal(t, "NotImplemented", f.postField("a", "x-amz-copy-source", "photos/b").code)
	f.requireContents("a", "data")
	require.Equal(t, http.StatusNoContent, f.postField("a", "If-Match", etag).status)
	f.requireContents("a", "posted")

	readFields := func(value, fileName string) (http.Header, error) {
		upload, err := readForm("multipart/form-data; boundary=b", strings.NewReader("--b\r\nContent-Disposition: form-data; name=\"x-amz-meta-a\"\r\n\r\n"+
			value+"\r\n--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\""+fileName+"\"\r\n\r\ndata\r\n--b--\r\n"))
		require.NoError(t, err)
		return upload.fields, upload.expandFileName()
	}
	fields, err := readFields("original ${filename}", "cat.jpg")
	require.NoError(t, err)
	require.Equal(t, "original cat.jpg", fields.Get("x-amz-meta-a"))
	_, err = readFields(strings.Repeat("${filename}", 1000), strings.Repeat("x", 1000))
	require.ErrorIs(t, err, errMalformedForm)
}

func TestChunkFramingIsNeverStored(t *testing.T) {
	f := newFixture(t)
	const framed = "5\r\nphoto\r\n0\r\n\r\n"
	f.requireCode("InvalidRequest", "PUT", "/photos/a", framed, decodedLengthHeader, "5", sigv4.PayloadHashHeader, sigv4.UnsignedPayload)
	f.requireCode("InvalidRequest", "PUT", "/photos/a", framed, "Content-Encoding", "gzip, AWS-chunked")
	f.requireCode("NoSuchKey", "GET", "/photos/a", "")
	f.requireSuccess("PUT", "/photos/a", "photo", decodedLengthHeader, "5")
}

func TestMultipartChecksumIsThatWhichWasRequested(t *testing.T) {
	f := newFixture(t)
	crc := f.requireSuccess("PUT", "/photos/b", "video", algorithmHeader, "CRC32").header.Get("x-amz-checksum-crc32")
	target := f.createUpload("a", algorithmHeader, "CRC32", checksumTypeHeader, fullObjectChecksum)
	document := f.uploadOnlyPart(target, "video")
	f.requireCode("BadDigest", "POST", target, document, checksumTypeHeader, compositeChecksum)
	f.requireCode("InvalidPart", "POST", target, strings.Replace(document, "<ETag>", "<ETag>0", 1))
	for range 2 {
		f.requireSuccess("POST", target, document, checksumTypeHeader, fullObjectChecksum, "x-amz-checksum-crc32", crc)
	}
	require.Equal(t, crc, f.requireSuccess("HEAD", "/photos/a", "", checksumModeHeader, "ENABLED").header.Get("x-amz-checksum-crc32"))

	target = f.createUpload("a", algorithmHeader, "SHA1")
	f.requireSuccess("POST", target, f.uploadOnlyPart(target, "video", algorithmHeader, "SHA1"))
	f.requireSuccess("PUT", "/photos/a", "", copySourceHeader, "photos/a", algorithmHeader, "SHA1")
	digest := sha1.Sum([]byte("video"))
	require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]),
		f.requireSuccess("HEAD", "/photos/a", "", checksumModeHeader, "ENABLED").header.Get("x-amz-checksum-sha1"))
}

func TestRetentionDateCanBeReadBack(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/vault", "", "x-amz-bucket-object-lock-enabled", "true")
	f.requireCode("InvalidArgument", "PUT", "/vault/a", "data", lockModeHeader, "COMPLIANCE", retainUntilHeader, "9999-12-31T23:59:59-05:00")
	f.requireSuccess("PUT", "/vault/a", "data", lockModeHeader, "COMPLIANCE", retainUntilHeader, "9999-12-31T23:59:59Z")
	require.Equal(t, "9999-12-31T23:59:59.999Z", formatISOTime(time.Date(10000, 1, 1, 4, 0, 0, 0, time.UTC).UnixMilli()))
}

func TestLargestNumberOfLifecycleRulesIsAccepted(t *testing.T) {
	var rules strings.Builder
	for index := range maxLifecycleRuleCount {
		fmt.Fprintf(&rules, "<Rule><ID>expire-user-%d</ID><Filter><Prefix>users/%[1]d/trash/</Prefix></Filter><Status>Enabled</Status>"+
			"<Expiration><Days>30</Days></Expiration></Rule>", index)
	}
	newFixture(t).requireSuccess("PUT", "/photos?lifecycle", "<LifecycleConfiguration>"+rules.String()+"</LifecycleConfiguration>")
}

func TestCORSOriginMatchesAsTypedOrIsRefused(t *testing.T) {
	f := newFixture(t)
	for origin, expectedCode := range map[string]string{
		" https://app.test\n": "", "https://app.test/": "", "https://app.test/gallery": "InvalidRequest", "https://app.test, https://b.test": "InvalidRequest",
	} {
		f.requireCode(expectedCode, "PUT", "/photos?cors",
			"<CORSConfiguration><CORSRule><AllowedOrigin>"+origin+"</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
		if expectedCode == "" {
			f.withKey(nil).requireSuccess("OPTIONS", "/photos/a", "", "Origin", "https://app.test", requestMethodHeader, "GET")
		}
	}
}

// The CRT client sends these values in lower case.
func TestChecksumModeAndTypeMatchInAnyCase(t *testing.T) {
	f := newFixture(t)
	crc := f.requireSuccess("PUT", "/photos/b", "video", algorithmHeader, "crc32").header.Get("x-amz-checksum-crc32")
	for checksumType, otherType := range map[string]string{"full_object": "composite", "Composite": "Full_Object"} {
		target := f.createUpload("a", algorithmHeader, "crc32", checksumTypeHeader, checksumType)
		document := f.uploadOnlyPart(target, "video")
		f.requireCode("BadDigest", "POST", target, document, checksumTypeHeader, otherType)
		f.requireSuccess("POST", target, document, checksumTypeHeader, checksumType)
		require.Equal(t, strings.ToUpper(checksumType), f.requireSuccess("HEAD", "/photos/a", "", checksumModeHeader, "ENABLED").header.Get(checksumTypeHeader))
	}
	for mode, expected := range map[string]string{"enabled": crc, "Enabled": crc, "DISABLED": "", "disabled": ""} {
		require.Equal(t, expected, f.requireSuccess("GET", "/photos/b", "", checksumModeHeader, mode).header.Get("x-amz-checksum-crc32"), mode)
	}
	f.requireCode("NotImplemented", "GET", "/photos/b", "", checksumModeHeader, "enable")
}

func TestChecksumThatThePartsLackIsNoBadDigest(t *testing.T) {
	f := newFixture(t)
	crc := f.requireSuccess("PUT", "/photos/b", "video", algorithmHeader, "crc32").header.Get("x-amz-checksum-crc32")
	for _, header := range [][]string{nil, {algorithmHeader, "crc64nvme"}} {
		target := f.createUpload("a", header...)
		document := f.uploadOnlyPart(target, "video")
		require.Contains(t, f.requireCode("InvalidRequest", "POST", target, document, "x-amz-checksum-crc32", crc).body, "CreateMultipartUpload")
		f.requireSuccess("POST", target, document)
	}
}
