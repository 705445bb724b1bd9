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

	// These describe the message or the client, or offer something.
	add(headerRule{allowsEmpty: true}, "Authorization", "Content-Md5", "Content-Type", "Content-Disposition", "Expires", "X-Amz-Date",
		sigv4.PayloadHashHeader, "X-Amz-Api-Version", "X-Amz-Te", "X-Amz-Request-Payer")
	add(headerRule{allowsEmpty: true, isList: true}, "X-Amz-User-Agent", "X-Amz-Cf-Id", "X-Amz-Optional-Object-Attributes")
	add(headerRule{}, decodedLengthHeader, trailerHeader, sdkAlgorithmHeader, algorithmHeader)
	// No object has annotations and no rule has transitions, so every value holds.
	add(headerRule{allowsEmpty: true}, "X-Amz-Object-Annotation-Directive", "X-Amz-Transition-Default-Minimum-Object-Size")
	add(headerRule{allowsEmpty: true, checkValue: checkSessionToken}, "X-Amz-Security-Token")
	add(headerRule{checkValue: checkExpectedOwner}, "X-Amz-Expected-Bucket-Owner", "X-Amz-Source-Expected-Bucket-Owner")
	add(headerRule{checkValue: requireImplementedValue("BucketOwnerEnforced", "BucketOwnerPreferred")}, "X-Amz-Object-Ownership")
	add(headerRule{checkValue: requireImplementedValue(storageClass)}, storageClassHeader)

	add(headerRule{acceptsRoute: hasConditions, isList: true}, "If-Match", "If-None-Match")
	add(headerRule{acceptsRoute: readsObject, allowsEmpty: true}, "If-Modified-Since", "If-Unmodified-Since", "If-Range", "Range")
	add(headerRule{acceptsRoute: matchOperations()}, "Content-Range")
	add(headerRule{acceptsRoute: matchOperations("DeleteObject")}, "X-Amz-If-Match-Size", "X-Amz-If-Match-Last-Modified-Time")

	add(headerRule{acceptsRoute: copiesObject}, copySourceHeader)
	add(headerRule{acceptsRoute: copiesObject, isList: true}, copySourceHeader+"-If-Match", copySourceHeader+"-If-None-Match")
	add(headerRule{acceptsRoute: copiesObject, checkValue: checkHTTPDate}, copySourceHeader+"-If-Modified-Since", copySourceHeader+"-If-Unmodified-Since")
	add(headerRule{acceptsRoute: copiesObject}, copySourceHeader+"-Range")
	// Clients send the directives with the requests of a multipart copy too, whose creation has the attributes that result.
	add(headerRule{acceptsRoute: matchOperations("CopyObject", "UploadPartCopy", "CreateMultipartUpload")}, "X-Amz-Metadata-Directive", "X-Amz-Tagging-Directive")

	add(headerRule{acceptsRoute: createsVersion, isList: true, allowsEmpty: true}, userMetadataPrefix)
	add(headerRule{acceptsRoute: createsVersion, allowsEmpty: true}, taggingHeader)
	// s3cmd copies these from a response. They ask for nothing.
	add(headerRule{acceptsRoute: matchOperations("CopyObject", "CreateMultipartUpload")}, "X-Amz-Tagging-Count", "X-Amz-Expiration")
	add(headerRule{acceptsRoute: createsVersion}, lockModeHeader, retainUntilHeader, legalHoldHeader)
	add(headerRule{
		acceptsRoute: matchOperations("PutObject", "CopyObject", "CreateMultipartUpload", "CompleteMultipartUpload", "PutObjectAcl", "CreateBucket", "PutBucketAcl"),
		checkValue:   func(_, value string) error { return checkCannedACL(value) },
	}, aclHeader)
	add(headerRule{acceptsRoute: matchOperations("DeleteObject", "DeleteObjects", "PutObjectRetention"), checkValue: checkBoolean},
		"X-Amz-Bypass-Governance-Retention")
	add(headerRule{acceptsRoute: matchOperations("CreateBucket"), checkValue: checkBoolean}, "X-Amz-Bucket-Object-Lock-Enabled")
	add(headerRule{acceptsRoute: matchOperations("CreateBucket")}, prefixDepthHeader)

	for _, algorithm := range object.ListChecksumAlgorithms() {
		// parseChecksumHeader refuses an empty or repeated checksum with the code that clients expect.
		add(headerRule{acceptsRoute: hasChecksum, isList: true, allowsEmpty: true}, getChecksumHeader(algorithm))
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
		case !hasRule || isOptionalOnRead(name, operation):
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
	return (operation.method == http.MethodGet || operation.method == http.MethodHead) &&
		(name == "If-None-Match" || name == "If-Modified-Since" || name == "If-Range" || name == "Range")
}

// requireImplementedValue accepts each of values in any case.
func requireImplementedValue(values ...string) func(name, value string) error {
	return func(name, value string) error {
		if !slices.ContainsFunc(values, func(implemented string) bool { return strings.EqualFold(value, implemented) }) {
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

func checkSessionToken(_, value string) error {
	if value != "" {
		return errNotImplemented.WithMessage("Session tokens are not implemented.")
	}
	return nil
}

func checkExpectedOwner(_, value string) error {
	if value != ownerID {
		return object.ErrAccessDenied
	}
	return nil
}
