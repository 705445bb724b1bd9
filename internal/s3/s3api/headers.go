package s3api

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	amzPrefix          = "X-Amz-"
	userMetadataPrefix = "X-Amz-Meta-"
	aclHeader          = "X-Amz-Acl"
	copySourceHeader   = "X-Amz-Copy-Source"
	deleteMarkerHeader = "X-Amz-Delete-Marker"
	storageClassHeader = "X-Amz-Storage-Class"
	taggingHeader      = "X-Amz-Tagging"
	versionIDHeader    = "X-Amz-Version-Id"

	// maxMetadataBytes bounds the stored content headers and the names and values of user metadata together.
	maxMetadataBytes = 8 << 10
	// maxDateUnixMilli is the end of the year 9999 in UTC. Clients cannot parse a later date.
	maxDateUnixMilli = 253402300799999
)

// metadataField is a standard header that is stored with a version.
type metadataField struct {
	name string
	// overrideParameter is the query parameter that replaces the value in a response.
	overrideParameter string
	value             *string
}

func listMetadataFields(metadata *object.Metadata) [6]metadataField {
	return [...]metadataField{
		{"Content-Type", "response-content-type", &metadata.ContentType},
		{"Content-Encoding", "response-content-encoding", &metadata.ContentEncoding},
		{"Content-Disposition", "response-content-disposition", &metadata.ContentDisposition},
		{"Content-Language", "response-content-language", &metadata.ContentLanguage},
		{"Cache-Control", "response-cache-control", &metadata.CacheControl},
		{"Expires", "response-expires", &metadata.Expires},
	}
}

func listOverrideParameters() (names []string) {
	for _, field := range listMetadataFields(&object.Metadata{}) {
		names = append(names, field.overrideParameter)
	}
	return names
}

// checkHeaderText refuses a value that cannot be stored as text or sent back in a header.
func checkHeaderText(name, value string) error {
	if !utf8.ValidString(value) || !httpguts.ValidHeaderFieldValue(value) {
		return object.ErrInvalidArgument.WithMessage("The value of %s is not UTF-8 without control characters.", name)
	}
	return nil
}

func parseMetadata(header http.Header) (object.Metadata, error) {
	var metadata object.Metadata
	size := 0
	for _, field := range listMetadataFields(&metadata) {
		value := strings.Join(header[field.name], ",")
		*field.value = value
		size += len(value)
		if err := checkHeaderText(field.name, value); err != nil {
			return object.Metadata{}, err
		}
	}
	if encodings := splitList(metadata.ContentEncoding); slices.ContainsFunc(encodings, isChunkedEncoding) {
		metadata.ContentEncoding = strings.Join(slices.DeleteFunc(encodings, isChunkedEncoding), ", ")
	}
	for name, values := range header {
		if userName, isUserMetadata := strings.CutPrefix(name, userMetadataPrefix); isUserMetadata {
			value := strings.Join(values, ",")
			if err := checkHeaderText(name, value); err != nil {
				return object.Metadata{}, err
			}
			if metadata.User == nil {
				metadata.User = map[string]string{}
			}
			metadata.User[strings.ToLower(userName)] = value
			size += len(userName) + len(value)
		}
	}
	if size > maxMetadataBytes {
		return object.Metadata{}, errMetadataTooLarge
	}
	return metadata, nil
}

// parseAttributes returns the attributes that header gives a new version, without the bucket's default retention.
func (r *request) parseAttributes(header http.Header) (attributes object.Attributes, err error) {
	if attributes.Metadata, err = parseMetadata(header); err != nil {
		return attributes, err
	}
	if attributes.Tags, err = parseTaggingHeader(getFirstValue(header, taggingHeader)); err != nil {
		return attributes, err
	}
	// The bucket-owner-* ACLs are what AWS accepts in a bucket whose policy alone decides, so they restrict nothing.
	acl := getFirstValue(header, aclHeader)
	attributes.IsPrivate, attributes.IsPublic = acl == privateACL, acl == publicReadACL
	if attributes.StorageClass, err = r.parseStorageClass(getFirstValue(header, storageClassHeader)); err != nil {
		return attributes, err
	}
	if attributes.IsEncrypted, err = r.parseEncryption(header); err != nil {
		return attributes, err
	}
	attributes.Lock, err = r.parseLockHeaders(header)
	if err = cmp.Or(err, checkObjectACL(acl), r.authorizeAttributes(&attributes)); err == nil && attributes.IsPublic {
		err = r.preparePublicRead()
	}
	return attributes, err
}

// parseConditions returns the preconditions that header gives a write.
func (r *request) parseConditions(header http.Header) (conditions object.Conditions, err error) {
	conditions, err = newConditions(strings.Join(header["If-Match"], ","),
		getFirstValue(header, "X-Amz-If-Match-Size"), getFirstValue(header, "X-Amz-If-Match-Last-Modified-Time"))
	if err != nil {
		return conditions, err
	}
	conditions.IsOverwriteDenied = r.http.Method != http.MethodDelete && !r.hasRight(policy.OverwriteObject)
	if conditions.IfNoneMatch = strings.Join(header["If-None-Match"], ","); conditions.IfNoneMatch == `"*"` {
		// minio-go 7.0.70 quotes it.
		conditions.IfNoneMatch = "*"
	}
	return conditions, checkETagList("If-None-Match", conditions.IfNoneMatch)
}

// parseUpdateConditions returns the preconditions of a request that replaces no data.
func (r *request) parseUpdateConditions() (object.Conditions, error) {
	conditions, err := r.parseConditions(r.http.Header)
	conditions.IsOverwriteDenied = false
	return conditions, err
}

// newConditions requires an ETag, a size and a modification time, each unless its text is empty.
func newConditions(etag, sizeText, timeText string) (conditions object.Conditions, err error) {
	conditions.IfMatch = etag
	if conditions.IfMatchSize, err = parseOptionalSize(sizeText); err != nil {
		return conditions, err
	}
	if timeText != "" {
		modifiedTime, err := sigv4.ParseHTTPDate(timeText)
		if err != nil {
			return conditions, object.ErrInvalidArgument.WithMessage("Modification time %q is not an HTTP date.", timeText)
		}
		conditions.IfMatchModifiedUnixSecond = new(modifiedTime.Unix())
	}
	return conditions, checkHeaderText("If-Match", etag)
}

// parseOptionalSize returns nil for an empty text.
func parseOptionalSize(text string) (*int64, error) {
	if text == "" {
		return nil, nil
	}
	size, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return nil, object.ErrInvalidArgument.WithMessage("Size %q is not a non-negative integer.", text)
	}
	return new(int64(size)), nil
}

// parseContentMD5 returns nil if the header is absent.
func parseContentMD5(header http.Header) ([]byte, error) {
	values := header["Content-Md5"]
	if len(values) == 0 {
		return nil, nil
	}
	digest, err := base64.StdEncoding.DecodeString(values[0])
	if err != nil || len(digest) != md5.Size {
		return nil, errInvalidDigest
	}
	return digest, nil
}

// splitList returns the non-empty elements of comma-separated header values.
func splitList(values ...string) (elements []string) {
	for element := range strings.SplitSeq(strings.Join(values, ","), ",") {
		if element = strings.TrimSpace(element); element != "" {
			elements = append(elements, element)
		}
	}
	return elements
}

func quoteETag(etag string) string { return `"` + etag + `"` }

func formatHTTPTime(unixMilli int64) string {
	return time.UnixMilli(unixMilli).UTC().Format(http.TimeFormat)
}

func formatISOTime(unixMilli int64) string {
	// Earlier releases stored retentions that end in the year 10000.
	return time.UnixMilli(min(unixMilli, maxDateUnixMilli)).UTC().Format("2006-01-02T15:04:05.000Z")
}

// formatModifiedTime has whole seconds, so that a listing agrees with the Last-Modified header.
func formatModifiedTime(unixMilli int64) string {
	// Package time has a fast path for RFC3339, which has no fraction.
	return strings.TrimSuffix(time.UnixMilli(unixMilli).UTC().Format(time.RFC3339), "Z") + ".000Z"
}

// formatVersionID returns "" in a bucket that never had versioning.
func formatVersionID(bucket *cluster.Bucket, version *object.Version) string {
	if !version.HasVersionID && bucket.Versioning == cluster.VersioningOff {
		return ""
	}
	return version.GetVersionID().String()
}
