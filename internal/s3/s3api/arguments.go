package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// headerRule says where a request header takes effect, and in which forms.
type headerRule struct {
	// acceptsRoute is nil if the header suits every operation.
	acceptsRoute func(*route) bool
	// ignoresRoute, unless nil, selects the operations of which the header asks nothing.
	ignoresRoute func(*route) bool
	// isList allows several fields, whose values are joined.
	isList      bool
	allowsEmpty bool
	// checkValue is nil if the operation parses the value.
	checkValue func(name, value string) error
}

// headerRules holds the rule of each supported x-amz-* header, and of each standard one that changes what a request does.
// The key userMetadataPrefix stands for all names that start with it.
var headerRules = buildHeaderRules()

func matchOperations(names ...string) func(*route) bool {
	return func(o *route) bool { return slices.Contains(names, o.name) }
}

func buildHeaderRules() map[string]headerRule {
	rules := map[string]headerRule{}
	add := func(rule headerRule, names ...string) {
		for _, name := range names {
			rules[name] = rule
		}
	}
	createsVersion := matchOperations("PutObject", "CopyObject", "CreateMultipartUpload", "CompleteMultipartUpload")
	readsObject := matchOperations("GetObject", "HeadObject")
	copiesObject := matchOperations("CopyObject", "UploadPartCopy")
	hasConditions := matchOperations("GetObject", "HeadObject", "PutObject", "PostObject", "CopyObject",
		"CreateMultipartUpload", "CompleteMultipartUpload", "DeleteObject",
		"PutObjectAcl", "PutObjectTagging", "DeleteObjectTagging", "PutObjectRetention", "PutObjectLegalHold")
	// These check a checksum of their body, or of the object that they complete.
	hasChecksum := func(o *route) bool {
		return (o.method == http.MethodPut || o.method == http.MethodPost) && !copiesObject(o) && o.name != "CreateMultipartUpload" && o.name != "PostObject"
	}
	// The CRT client repeats the headers of a PutObject or CopyObject in each request of the multipart upload that it derives.
	storesPart := matchOperations("UploadPart", "UploadPartCopy")
	leavesObjectUnchanged := matchOperations("UploadPart", "UploadPartCopy", "ListParts", "AbortMultipartUpload")
	hasNoSource := matchOperations("CreateMultipartUpload", "UploadPart", "CompleteMultipartUpload", "ListParts", "AbortMultipartUpload")
	// checkRepeatedAttributes compares those of a part or a completion with the attributes of the upload.
	takesAttributes := func(o *route) bool { return createsVersion(o) || storesPart(o) }
	storesNothing := func(o *route) bool { return o.isRead() || o.method == http.MethodDelete }

	// These describe the message or the client, or offer something.
	add(headerRule{allowsEmpty: true}, "Authorization", "Content-Md5", "Content-Type", "Content-Disposition", "Expires", "X-Amz-Date",
		sigv4.PayloadHashHeader, "X-Amz-Api-Version", "X-Amz-Te", "X-Amz-Request-Payer")
	add(headerRule{allowsEmpty: true, isList: true}, "X-Amz-User-Agent", "X-Amz-Cf-Id", "X-Amz-Optional-Object-Attributes")
	add(headerRule{}, decodedLengthHeader, trailerHeader, sdkAlgorithmHeader, algorithmHeader)
	// These confirm or permit something that needs no confirmation here. s3cmd copies the last two from a response.
	add(headerRule{allowsEmpty: true}, "X-Amz-Bucket-Object-Lock-Token", "X-Amz-Confirm-Remove-Self-Bucket-Access", "X-Amz-Tagging-Count", "X-Amz-Expiration")
	add(headerRule{checkValue: checkBoolean}, "X-Amz-Bypass-Governance-Retention")
	// No object has annotations, so every value holds.
	add(headerRule{allowsEmpty: true}, "X-Amz-Object-Annotation-Directive")
	add(headerRule{checkValue: requireImplementedValue(defaultTransitionMinimum, variableTransitionMinimum)}, transitionMinimumHeader)
	// These values select the default, or turn off what is not implemented.
	add(headerRule{checkValue: requireImplementedValue("global")}, "X-Amz-Bucket-Namespace")
	add(headerRule{checkValue: requireImplementedValue("false")}, "X-Amz-Server-Side-Encryption-Bucket-Key-Enabled")
	add(headerRule{allowsEmpty: true, checkValue: requireEmptyValue}, "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id",
		"X-Amz-Website-Redirect-Location", "X-Amz-Grant-Full-Control", "X-Amz-Grant-Read", "X-Amz-Grant-Read-Acp", "X-Amz-Grant-Write", "X-Amz-Grant-Write-Acp")
	add(headerRule{allowsEmpty: true}, sessionTokenHeader)
	add(headerRule{allowsEmpty: true, checkValue: checkEncryptionAlgorithm}, encryptionHeader)
	add(headerRule{checkValue: checkExpectedOwner}, "X-Amz-Expected-Bucket-Owner", "X-Amz-Source-Expected-Bucket-Owner")
	add(headerRule{checkValue: requireImplementedValue(objectOwnerships...)}, ownershipHeader)
	add(headerRule{ignoresRoute: storesNothing, allowsEmpty: true, checkValue: checkStorageClass}, storageClassHeader)

	add(headerRule{acceptsRoute: hasConditions, ignoresRoute: leavesObjectUnchanged, isList: true}, "If-Match", "If-None-Match")
	add(headerRule{acceptsRoute: readsObject, allowsEmpty: true}, "If-Modified-Since", "If-Unmodified-Since", "If-Range", "Range")
	add(headerRule{acceptsRoute: matchOperations()}, "Content-Range")
	add(headerRule{acceptsRoute: matchOperations("DeleteObject")}, "X-Amz-If-Match-Size", "X-Amz-If-Match-Last-Modified-Time")

	add(headerRule{acceptsRoute: copiesObject}, copySourceHeader)
	add(headerRule{acceptsRoute: copiesObject, ignoresRoute: hasNoSource, isList: true}, copySourceHeader+"-If-Match", copySourceHeader+"-If-None-Match")
	add(headerRule{acceptsRoute: copiesObject, ignoresRoute: hasNoSource, checkValue: checkHTTPDate},
		copySourceHeader+"-If-Modified-Since", copySourceHeader+"-If-Unmodified-Since")
	add(headerRule{acceptsRoute: copiesObject}, copySourceHeader+"-Range")
	// A request without a copy source has no attributes but its own, whatever the directive.
	add(headerRule{}, "X-Amz-Metadata-Directive", "X-Amz-Tagging-Directive")

	add(headerRule{acceptsRoute: takesAttributes, ignoresRoute: storesNothing, isList: true, allowsEmpty: true}, userMetadataPrefix)
	add(headerRule{acceptsRoute: takesAttributes, ignoresRoute: storesNothing, allowsEmpty: true}, taggingHeader)
	add(headerRule{acceptsRoute: takesAttributes, ignoresRoute: storesNothing}, lockModeHeader, retainUntilHeader, legalHoldHeader)
	setsACL := matchOperations("PutObjectAcl", "CreateBucket", "PutBucketAcl")
	add(headerRule{
		acceptsRoute: func(o *route) bool { return takesAttributes(o) || setsACL(o) }, ignoresRoute: storesNothing,
		checkValue: func(_, value string) error { return checkCannedACL(value) },
	}, aclHeader)
	add(headerRule{acceptsRoute: matchOperations("CreateBucket"), checkValue: checkBoolean}, "X-Amz-Bucket-Object-Lock-Enabled")
	add(headerRule{acceptsRoute: matchOperations("CreateBucket")}, prefixDepthHeader)

	for _, algorithm := range object.ListChecksumAlgorithms() {
		// parseChecksumHeader refuses an empty or repeated checksum with the code that clients expect.
		add(headerRule{acceptsRoute: hasChecksum, ignoresRoute: storesNothing, isList: true, allowsEmpty: true}, getChecksumHeader(algorithm))
	}
	add(headerRule{checkValue: requireImplementedValue("ENABLED", "DISABLED")}, checksumModeHeader)
	add(headerRule{checkValue: requireImplementedValue(fullObjectChecksum, compositeChecksum)}, checksumTypeHeader)
	add(headerRule{acceptsRoute: matchOperations("CompleteMultipartUpload")}, "X-Amz-Mp-Object-Size")
	add(headerRule{acceptsRoute: matchOperations("GetObjectAttributes"), isList: true}, "X-Amz-Object-Attributes")
	add(headerRule{acceptsRoute: matchOperations("GetObjectAttributes")}, "X-Amz-Max-Parts", "X-Amz-Part-Number-Marker")
	return rules
}

// checkHeadersSupported refuses every header that asks operation for something that it does not do.
func checkHeadersSupported(header http.Header, operation *route) error {
	for name, values := range header {
		ruleName := name
		if strings.HasPrefix(name, userMetadataPrefix) {
			ruleName = userMetadataPrefix
		}
		switch rule, hasRule := headerRules[ruleName]; {
		case !hasRule && strings.HasPrefix(name, amzPrefix):
			return errNotImplemented.WithMessage("Header %s is not implemented.", strings.ToLower(name))
		case !hasRule || isOptionalOnRead(name, operation) || rule.ignoresRoute != nil && rule.ignoresRoute(operation):
		case rule.acceptsRoute != nil && !rule.acceptsRoute(operation):
			return errNotImplemented.WithMessage("Header %s is not implemented for %s.", strings.ToLower(name), operation.name)
		case len(values) > 1 && !rule.isList:
			return object.ErrInvalidArgument.WithMessage("Header %s has %d values, expected one.", strings.ToLower(name), len(values))
		case !rule.allowsEmpty && slices.Contains(values, ""):
			return object.ErrInvalidArgument.WithMessage("Header %s is empty.", strings.ToLower(name))
		case rule.checkValue != nil:
			if err := rule.checkValue(strings.ToLower(name), values[0]); err != nil {
				return err
			}
		}
	}
	return nil
}

// isOptionalOnRead reports whether HTTP lets operation answer the header with the whole, current response.
func isOptionalOnRead(name string, operation *route) bool {
	return operation.isRead() && (name == "If-None-Match" || name == "If-Modified-Since" || name == "If-Range" || name == "Range")
}

func (o *route) isRead() bool { return o.method == http.MethodGet || o.method == http.MethodHead }

// requireImplementedValue accepts each of values in any case, and an empty value, which asks for none.
func requireImplementedValue(values ...string) func(name, value string) error {
	return func(name, value string) error {
		if value != "" && !slices.ContainsFunc(values, func(implemented string) bool { return strings.EqualFold(value, implemented) }) {
			return errNotImplemented.WithMessage("Header %s is implemented only with the value %s.", name, strings.Join(values, " or "))
		}
		return nil
	}
}

func checkBoolean(name, value string) error {
	if !strings.EqualFold(value, "true") && !strings.EqualFold(value, "false") {
		return object.ErrInvalidArgument.WithMessage("Value %q of %s is not true or false.", value, name)
	}
	return nil
}

func checkHTTPDate(name, value string) error {
	if _, err := sigv4.ParseHTTPDate(value); err != nil {
		return object.ErrInvalidArgument.WithMessage("Value %q of %s is not an HTTP date.", value, name)
	}
	return nil
}

func requireEmptyValue(name, value string) error {
	if value != "" {
		return errNotImplemented.WithMessage("Header %s is not implemented.", name)
	}
	return nil
}

func checkExpectedOwner(_, value string) error {
	if value != ownerID {
		return object.ErrAccessDenied
	}
	return nil
}
