package process

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

// addedHeaders are the response headers that this build sends and some release does not.
var addedHeaders = []string{"X-Kavrel-Acl", "X-Amz-Transition-Default-Minimum-Object-Size"}

// archive stores every kind of data, and remembers the response to each read of it. After the first error,
// its requests do nothing.
type archive struct {
	ctx  context.Context
	bed  *testbed.Testbed
	node *localcluster.Node
	root aws.Credentials
	err  error

	// buckets have objects. isTransitioned means that all of those have the class STANDARD_IA.
	buckets        []string
	isTransitioned bool

	reads []recordedRead
	// laterUses change what was stored, or check that a change is refused.
	laterUses []func()
}

type response struct {
	status int
	header http.Header
	body   []byte
}

type recordedRead struct {
	credentials aws.Credentials
	target      string
	expected    response
}

func newArchive(ctx context.Context, bed *testbed.Testbed) *archive {
	credentials := bed.GetConfig().Credentials
	return &archive{ctx: ctx, bed: bed, root: aws.Credentials{AccessKeyID: credentials.AccessKey, SecretAccessKey: credentials.SecretKey}}
}

// sendAs sends a request, anonymously if credentials are empty. Each header has the form "Name: value".
func (a *archive) sendAs(credentials aws.Credentials, expectedStatus int, method, target string, body []byte, headers ...string) (result response) {
	if a.err != nil {
		return result
	}
	result, err := a.roundTrip(credentials, method, target, body, headers)
	if err != nil || result.status != expectedStatus {
		a.err = errors.Join(err, fmt.Errorf("%s %s on %s: status %d, expected %d: %.300s", method, target, a.node.Name, result.status, expectedStatus, result.body))
	}
	return result
}

func (a *archive) roundTrip(credentials aws.Credentials, method, target string, body []byte, headers []string) (response, error) {
	request, err := http.NewRequestWithContext(a.ctx, method, a.node.GetEndpoint()+"/"+target, bytes.NewReader(body))
	if err != nil {
		return response{}, err
	}
	request.Close = true
	digest, hash := md5.Sum(body), sha256.Sum256(body)
	payloadHash := hex.EncodeToString(hash[:])
	for _, header := range append(headers, "Content-MD5: "+base64.StdEncoding.EncodeToString(digest[:]), "X-Amz-Content-Sha256: "+payloadHash) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	if credentials.HasKeys() {
		if err := v4.NewSigner().SignHTTP(a.ctx, credentials, request, payloadHash, "s3", "us-east-1", time.Now()); err != nil {
			return response{}, err
		}
	}
	received, err := http.DefaultClient.Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{received.StatusCode, received.Header, content}, err
}

func (a *archive) put(target, body string, headers ...string) response {
	return a.sendAs(a.root, http.StatusOK, http.MethodPut, target, []byte(body), headers...)
}

func (a *archive) getAs(credentials aws.Credentials, expectedStatus int, target string) response {
	return a.sendAs(credentials, expectedStatus, http.MethodGet, target, nil, "X-Amz-Checksum-Mode: ENABLED")
}

// recordAs reads target, requires that the body contains expected, and remembers the response.
func (a *archive) recordAs(credentials aws.Credentials, expectedStatus int, target, expected string) {
	actual := a.getAs(credentials, expectedStatus, target)
	if a.err == nil && !bytes.Contains(actual.body, []byte(expected)) {
		a.err = fmt.Errorf("GET %s: body %.300q, expected it to contain %.300q", target, actual.body, expected)
	}
	a.reads = append(a.reads, recordedRead{credentials, target, actual})
}

func (a *archive) record(target, expected string) {
	a.recordAs(a.root, http.StatusOK, target, expected)
}

func generateBody(size int) string {
	body := make([]byte, size)
	rand.Read(body)
	return string(body)
}

// putObject stores and records a random body, and returns the target of its version.
func (a *archive) putObject(target string, size int, headers ...string) string {
	body := generateBody(size)
	if version := a.put(target, body, headers...).header.Get("X-Amz-Version-Id"); version != "" {
		target += "?versionId=" + version
	}
	a.record(target, body)
	return target
}

// uploadParts starts a multipart upload. The returned function completes it and records the object.
func (a *archive) uploadParts(target string, sizes ...int) (uploadTarget string, complete func()) {
	var upload struct {
		ID string `xml:"UploadId"`
	}
	if created := a.sendAs(a.root, http.StatusOK, http.MethodPost, target+"?uploads", nil); a.err == nil {
		a.err = xml.Unmarshal(created.body, &upload)
	}
	uploadTarget = target + "?uploadId=" + upload.ID
	var content, parts string
	for index, size := range sizes {
		body := generateBody(size)
		etag := a.put(fmt.Sprint(uploadTarget, "&partNumber=", index+1), body).header.Get("ETag")
		content, parts = content+body, parts+fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, etag)
	}
	return uploadTarget, func() {
		a.sendAs(a.root, http.StatusOK, http.MethodPost, uploadTarget, []byte("<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>"))
		a.record(target, content)
	}
}

// extend stores new buckets, whose names start with name, through node.
func (a *archive) extend(name string, node *localcluster.Node) error {
	a.node = node
	a.storePublicBucket(name + "-public")
	a.storeLockedBucket(name + "-locked")
	a.buckets = append(a.buckets, name+"-public", name+"-locked")
	return a.err
}

func (a *archive) putConfiguration(target, root, content, expected string) {
	a.put(target, "<"+root+">"+content+"</"+root+">")
	a.record(target, expected)
}

func (a *archive) storePublicBucket(bucket string) {
	_, err := a.node.RunAdminCommand(a.ctx, "bucket", "create", bucket, "--prefix-depth", "1")
	a.err = errors.Join(a.err, err)
	a.put(bucket+"?acl", "", "X-Amz-Acl: public-read")
	a.record(bucket+"?acl", "AllUsers")
	a.putConfiguration(bucket+"?cors", "CORSConfiguration", "<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>https://photos.test</AllowedOrigin></CORSRule>", "photos.test")
	a.putConfiguration(bucket+"?lifecycle", "LifecycleConfiguration", "<Rule><ID>temporary</ID><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter><Expiration><Days>30</Days></Expiration></Rule>", "tmp/")
	a.putObject(bucket+"/empty", 0)
	a.putObject(bucket+"/tmp/expiring", 10)
	a.putObject(bucket+"/user/chunks", 4<<20+1)
	photo := a.putObject(bucket+"/user/photo", 160<<10, "Content-Type: image/jpeg", "X-Amz-Meta-Camera: compact", "X-Amz-Tagging: album=summer")
	a.record(photo+"?tagging", "summer")
	a.put(bucket+"/other/copy", "", "X-Amz-Copy-Source: "+photo)
	a.record(bucket+"/other/copy", string(a.getAs(a.root, http.StatusOK, photo).body))
	// A bucket that became public before cluster version 4 stays readable in every later release.
	if a.getAs(a.root, http.StatusOK, bucket+"?acl").header.Get("X-Kavrel-Acl") == "public-list" {
		a.recordAs(aws.Credentials{}, http.StatusForbidden, photo, "AccessDenied")
	} else {
		a.recordAs(aws.Credentials{}, http.StatusOK, photo, "")
	}
	a.recordAs(aws.Credentials{}, http.StatusForbidden, a.putObject(bucket+"/user/private", 100, "X-Amz-Acl: private"), "AccessDenied")
	a.put(bucket+"/deleted", "body")
	a.sendAs(a.root, http.StatusNoContent, http.MethodDelete, bucket+"/deleted", nil)
	a.recordAs(a.root, http.StatusNotFound, bucket+"/deleted", "NoSuchKey")
	_, complete := a.uploadParts(bucket+"/user/video", 5<<20, 1000)
	complete()
	pending, complete := a.uploadParts(bucket+"/user/pending", 70<<10)
	a.record(pending, "<PartNumber>1</PartNumber>")
	a.record(bucket+"?uploads", "user/pending")
	a.record(bucket+"?list-type=2", "<KeyCount>7</KeyCount>")
	a.laterUses = append(a.laterUses, complete)
}

func (a *archive) storeLockedBucket(bucket string) {
	a.put(bucket, "", "X-Amz-Bucket-Object-Lock-Enabled: true")
	unlocked := a.putObject(bucket+"/user/edited", 1000)
	held := a.putObject(bucket+"/user/edited", 2000, "X-Amz-Object-Lock-Legal-Hold: ON")
	a.record(held+"&legal-hold", "ON")
	a.sendAs(a.root, http.StatusNoContent, http.MethodDelete, bucket+"/user/edited", nil)
	a.putConfiguration(bucket+"?object-lock", "ObjectLockConfiguration", "<ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>30</Days></DefaultRetention></Rule>", "COMPLIANCE")
	retained := a.putObject(bucket+"/retained", 3000)
	a.record(retained+"&retention", "COMPLIANCE")
	a.record(bucket+"?versions", "<DeleteMarker>")

	reader := a.createKey("--bucket", bucket, "--prefix", "user/", "--read-only")
	a.recordAs(reader, http.StatusOK, held, "")
	a.recordAs(reader, http.StatusForbidden, retained, "AccessDenied")
	a.laterUses = append(a.laterUses, func() {
		a.sendAs(reader, http.StatusForbidden, http.MethodDelete, unlocked, nil)
		a.sendAs(a.root, http.StatusForbidden, http.MethodDelete, held, nil)
		a.sendAs(a.root, http.StatusForbidden, http.MethodDelete, retained, nil)
		a.sendAs(a.root, http.StatusNoContent, http.MethodDelete, unlocked, nil)
		a.getAs(a.root, http.StatusNotFound, unlocked)
	})
}

// extendWithVersion2Data is like extend, for the kinds of data that need cluster version 2.
func (a *archive) extendWithVersion2Data(name string, node *localcluster.Node) error {
	a.node = node
	bucket := name + "-policy"
	a.buckets = append(a.buckets, bucket)
	a.put(bucket, "")
	policy := `{"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::` + bucket + `/thumbnails/*"}]}`
	a.sendAs(a.root, http.StatusNoContent, http.MethodPut, bucket+"?policy", []byte(policy))
	a.record(bucket+"?policy", "thumbnails/*")
	private := a.putObject(bucket+"/private", 100)
	a.recordAs(aws.Credentials{}, http.StatusForbidden, private, "AccessDenied")
	a.recordAs(aws.Credentials{}, http.StatusOK, a.putObject(bucket+"/thumbnails/photo", 100), "")
	a.recordAs(aws.Credentials{}, http.StatusOK, a.putObject(bucket+"/published", 100, "X-Amz-Acl: public-read"), "")
	writer := a.createKey("--bucket", bucket, "--no-delete")
	a.recordAs(writer, http.StatusOK, private, "")
	a.laterUses = append(a.laterUses, func() { a.sendAs(writer, http.StatusForbidden, http.MethodDelete, private, nil) })
	return a.err
}

// extendWithVersion4Data is like extend, for the kinds of data that cluster version 4 adds or version 5 treats differently.
func (a *archive) extendWithVersion4Data(name string, node *localcluster.Node) error {
	a.node = node
	bucket := name + "-suspended"
	a.buckets = append(a.buckets, bucket)
	a.put(bucket, "<CreateBucketConfiguration><Tags><Tag><Key>team</Key><Value>archive</Value></Tag></Tags></CreateBucketConfiguration>")
	a.record(bucket+"?tagging", "archive")
	a.putConfiguration(bucket+"?lifecycle", "LifecycleConfiguration", "<Rule><ID>form</ID><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter>"+
		"<Expiration><Days>30</Days><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration></Rule>", "ExpiredObjectDeleteMarker")
	a.put(bucket+"/key", "replaced null version")
	a.put(bucket+"?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	tagged := a.putObject(bucket+"/key", 1000)
	a.put(bucket+"/tagged", "body")
	a.putConfiguration(bucket+"/tagged?tagging", "Tagging", "<TagSet><Tag><Key>state</Key><Value>updated</Value></Tag></TagSet>", "updated")
	a.putConfiguration(bucket+"?versioning", "VersioningConfiguration", "<Status>Suspended</Status>", "Suspended")
	a.putObject(bucket+"/key", 2000)

	_, complete := a.uploadParts(bucket+"/parts", 5<<20, 10)
	complete()
	for target, source := range map[string]string{bucket + "/copied-parts": bucket + "/parts", bucket + "/copied-version": tagged} {
		a.put(target, "", "X-Amz-Copy-Source: "+source)
		a.record(target, string(a.getAs(a.root, http.StatusOK, source).body))
	}
	a.put(bucket+"/checksum", "123456789", "X-Amz-Checksum-Crc32: y/Q5Jg==")
	a.put(bucket+"/checksum", "", "X-Amz-Copy-Source: "+bucket+"/checksum", "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-State: replaced")
	a.record(bucket+"/checksum", "123456789")
	a.record(bucket+"?versions", "<VersionId>null</VersionId>")
	a.recordAs(a.createKey("--bucket", bucket, "--ambiguous-sigv2"), http.StatusOK, tagged, "")
	return a.err
}

func (a *archive) createKey(flags ...string) aws.Credentials {
	var key adminapi.Key
	output, err := a.node.RunAdminCommand(a.ctx, append([]string{"key", "create", "--json"}, flags...)...)
	a.err = errors.Join(a.err, err, json.Unmarshal(output, &key))
	return aws.Credentials{AccessKeyID: key.AccessKey, SecretAccessKey: key.SecretKey}
}

// check repeats every recorded read through node.
func (a *archive) check(node *localcluster.Node) error {
	a.node = node
	for _, read := range a.reads {
		actual := a.getAs(read.credentials, read.expected.status, read.target)
		if a.err != nil || actual.status != http.StatusOK {
			continue
		}
		if a.isTransitioned {
			actual.body = bytes.ReplaceAll(actual.body, []byte(">STANDARD_IA<"), []byte(">STANDARD<"))
			if actual.header.Get("Content-Length") != "" {
				actual.header.Set("Content-Length", strconv.Itoa(len(actual.body)))
			}
			actual.header.Del("X-Amz-Storage-Class")
		}
		if !bytes.Equal(actual.body, read.expected.body) {
			return fmt.Errorf("GET %s on %s: body %.2000q, expected %.2000q", read.target, node.Name, actual.body, read.expected.body)
		}
		for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(actual.header)), maps.Keys(read.expected.header)) {
			expected := read.expected.header[name]
			// Releases omit Vary from some responses, and tell anonymous readers the number of tags.
			mayDiffer := name == "Date" || name == "X-Amz-Request-Id" || name == "Vary" && expected == nil ||
				(slices.Contains(addedHeaders, name) || name == "X-Amz-Tagging-Count" && !read.credentials.HasKeys()) && (expected == nil || actual.header[name] == nil)
			if !mayDiffer && !slices.Equal(actual.header[name], expected) {
				return fmt.Errorf("GET %s on %s: header %s is %q, expected %q", read.target, node.Name, name, actual.header[name], expected)
			}
		}
	}
	return a.err
}

// checkContinuedUse completes the pending uploads, and checks that locks and key limits still apply.
func (a *archive) checkContinuedUse(node *localcluster.Node) error {
	a.node = node
	for _, use := range a.laterUses {
		use()
	}
	return a.err
}
