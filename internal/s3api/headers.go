package s3api

import (
	"crypto/md5"
	"encoding/base64"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/sigv4"
)

const (
	amzPrefix          = "X-Amz-"
	userMetadataPrefix = "X-Amz-Meta-"
	aclHeader          = "X-Amz-Acl"
	copySourceHeader   = "X-Amz-Copy-Source"
	deleteMarkerHeader = "X-Amz-Delete-Marker"
	storageClassHeader = "X-Amz-Storage-Class"
	versionIDHeader    = "X-Amz-Version-Id"

	storageClass = "STANDARD"
	// maxMetadataBytes bounds the stored content headers and the names and values of user metadata together.
	maxMetadataBytes = 8 << 10
)

// checkHeadersSupported refuses every x-amz-* header that asks for something the store does not do.
func (r *request) checkHeadersSupported(header http.Header) error {
	for name, values := range header {
		if !strings.HasPrefix(name, amzPrefix) {
			continue
		}
		var isSupported bool
		switch value := values[0]; name {
		case "X-Amz-Date", sigv4.PayloadHashHeader, decodedLengthHeader, trailerHeader, sdkAlgorithmHeader,
			algorithmHeader, checksumModeHeader, checksumTypeHeader, "X-Amz-Mp-Object-Size",
			copySourceHeader, "X-Amz-Copy-Source-Range", "X-Amz-Copy-Source-If-Match", "X-Amz-Copy-Source-If-None-Match",
			"X-Amz-Copy-Source-If-Modified-Since", "X-Amz-Copy-Source-If-Unmodified-Since",
			"X-Amz-Metadata-Directive", "X-Amz-Tagging-Directive", "X-Amz-Tagging",
			lockModeHeader, retainUntilHeader, legalHoldHeader, "X-Amz-Bypass-Governance-Retention",
			"X-Amz-Bucket-Object-Lock-Enabled", "X-Amz-If-Match-Size", "X-Amz-If-Match-Last-Modified-Time",
			"X-Amz-Object-Attributes", "X-Amz-Max-Parts", "X-Amz-Part-Number-Marker":
			isSupported = true
		case "X-Amz-User-Agent", "X-Amz-Api-Version", "X-Amz-Te", "X-Amz-Cf-Id", "X-Amz-Request-Payer",
			"X-Amz-Optional-Object-Attributes":
			// These only describe the client or offer something.
			isSupported = true
		case "X-Amz-Object-Annotation-Directive", "X-Amz-Transition-Default-Minimum-Object-Size":
			// No object has annotations and no rule has transitions, so every value holds.
			isSupported = true
		case "X-Amz-Security-Token":
			if value != "" {
				return errNotImplemented.WithMessage("Session tokens are not implemented.")
			}
			isSupported = true
		case "X-Amz-Expected-Bucket-Owner", "X-Amz-Source-Expected-Bucket-Owner":
			if value != ownerID {
				return object.ErrAccessDenied
			}
			isSupported = true
		case "X-Amz-Object-Ownership":
			isSupported = value == "BucketOwnerEnforced" || value == "BucketOwnerPreferred"
		case storageClassHeader:
			isSupported = value == storageClass
		case aclHeader:
			if err := checkCannedACL(value); err != nil {
				return err
			}
			isSupported = true
		default:
			isSupported = strings.HasPrefix(name, userMetadataPrefix) || getHeaderAlgorithm(name) != 0
		}
		if !isSupported {
			return errNotImplemented.WithMessage("Header %s is not implemented, or not with this value.", strings.ToLower(name))
		}
	}
	return nil
}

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
	if strings.Contains(metadata.ContentEncoding, "aws-chunked") {
		encodings := slices.DeleteFunc(splitList(metadata.ContentEncoding), func(name string) bool { return name == "aws-chunked" })
		metadata.ContentEncoding = strings.Join(encodings, ", ")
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
	if attributes.Tags, err = parseTaggingHeader(getFirstValue(header, "X-Amz-Tagging")); err != nil {
		return attributes, err
	}
	// The bucket-owner-* ACLs are what AWS accepts in a bucket whose policy alone decides, so they restrict nothing.
	attributes.IsPrivate = getFirstValue(header, aclHeader) == privateACL
	attributes.Lock, err = r.parseLockHeaders(header)
	if err == nil && getFirstValue(header, aclHeader) == publicReadACL {
		attributes.IsPublic, err = r.preparePublicRead()
	}
	return attributes, err
}

// parseConditions returns the preconditions of a write, and refuses those that a shard cannot decide.
func (r *request) parseConditions() (conditions object.Conditions, err error) {
	for _, name := range [...]string{"If-Modified-Since", "If-Unmodified-Since", "Content-Range"} {
		if r.getHeader(name) != "" {
			return conditions, errNotImplemented.WithMessage("Header %s is not implemented for writes.", name)
		}
	}
	conditions, err = newConditions(strings.Join(r.http.Header["If-Match"], ","),
		r.getHeader("X-Amz-If-Match-Size"), r.getHeader("X-Amz-If-Match-Last-Modified-Time"))
	if err != nil {
		return conditions, err
	}
	conditions.IsOverwriteDenied = r.accessKey.IsDeleteDenied
	conditions.IfNoneMatch = strings.Join(r.http.Header["If-None-Match"], ",")
	return conditions, checkHeaderText("If-None-Match", conditions.IfNoneMatch)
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
	return time.UnixMilli(unixMilli).UTC().Format("2006-01-02T15:04:05.000Z")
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
