package s3api

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// Errors that only the protocol layer produces.
var (
	errAuthorizationHeader  = newError("AuthorizationHeaderMalformed", http.StatusBadRequest, "The Authorization header is malformed.")
	errAuthorizationQuery   = newError("AuthorizationQueryParametersError", http.StatusBadRequest, "The signature parameters are malformed.")
	errBadRequest           = newError("BadRequest", http.StatusBadRequest, "A preflight request needs Origin and Access-Control-Request-Method.")
	errClientDisconnected   = newError("ClientDisconnected", http.StatusServiceUnavailable, "The connection ended before the response did.")
	errContentSHA256        = newError("XAmzContentSHA256Mismatch", http.StatusBadRequest, "The SHA-256 of the body differs from x-amz-content-sha256.")
	errCORSForbidden        = newError("AccessForbidden", http.StatusForbidden, "No CORS rule of the bucket allows this request.")
	errIncompleteBody       = newError("IncompleteBody", http.StatusBadRequest, "The body does not have the declared length.")
	errInvalidBucketState   = newError("InvalidBucketState", http.StatusConflict, "Object lock requires versioning to be enabled.")
	errInvalidDigest        = newError("InvalidDigest", http.StatusBadRequest, "Content-MD5 is not the base64 form of 16 bytes.")
	errInvalidPolicy        = newError("InvalidPolicyDocument", http.StatusBadRequest, "The policy is invalid.")
	errInvalidRetention     = newError("InvalidRetentionPeriod", http.StatusBadRequest, "The default retention must be from 1 day to 100 years.")
	errInvalidTag           = newError("InvalidTag", http.StatusBadRequest, "A tag is invalid.")
	errInvalidURI           = newError("InvalidURI", http.StatusBadRequest, "The path or query is not validly encoded UTF-8.")
	errKeyTooLong           = newError("KeyTooLongError", http.StatusBadRequest, "The key is longer than 1,024 bytes.")
	errMalformedForm        = newError("MalformedPOSTRequest", http.StatusBadRequest, "The body is not multipart/form-data with a file after at most 64 KiB of fields.")
	errMalformedPolicy      = newError("MalformedPolicy", http.StatusBadRequest, "The bucket policy is malformed.")
	errMalformedTrailer     = newError("MalformedTrailerError", http.StatusBadRequest, "The trailer is malformed or differs from x-amz-trailer.")
	errMalformedXML         = newError("MalformedXML", http.StatusBadRequest, "The XML body is malformed or does not follow the schema.")
	errMetadataTooLarge     = newError("MetadataTooLarge", http.StatusBadRequest, "The metadata exceeds 8 KiB.")
	errMissingContentLength = newError("MissingContentLength", http.StatusLengthRequired, "The request does not declare the length of its body.")
	errNoCORS               = newError("NoSuchCORSConfiguration", http.StatusNotFound, "The bucket has no CORS configuration.")
	errNoLifecycle          = newError("NoSuchLifecycleConfiguration", http.StatusNotFound, "The bucket has no lifecycle configuration.")
	errNoBucketLock         = newError("ObjectLockConfigurationNotFoundError", http.StatusNotFound, "The bucket has no object lock configuration.")
	errNoVersionLock        = newError("NoSuchObjectLockConfiguration", http.StatusNotFound, "The version has no such object lock setting.")
	errNoPolicy             = newError("NoSuchBucketPolicy", http.StatusNotFound, "The bucket has no policy.")
	errNoTagSet             = newError("NoSuchTagSet", http.StatusNotFound, "The bucket has no tags.")
	errNotImplemented       = newError("NotImplemented", http.StatusNotImplemented, "The operation is not implemented.")
	errRequestTimeout       = newError("RequestTimeout", http.StatusBadRequest, "No data of the body arrived within the timeout.")
	errSignatureMismatch    = newError("SignatureDoesNotMatch", http.StatusForbidden, "The signature does not match.")
	errTimeSkewed           = newError("RequestTimeTooSkewed", http.StatusForbidden, "The request time differs from the server time by more than 15 minutes.")
)

func newError(code string, httpStatus int, message string) *object.Error {
	return &object.Error{Code: code, HTTPStatus: httpStatus, Message: message}
}

type errorDocument struct {
	Code             string
	Message          string
	BucketName       string `xml:",omitempty"`
	Key              string `xml:",omitempty"`
	RangeRequested   string `xml:",omitempty"`
	ActualObjectSize string `xml:",omitempty"`
	ServerTime       string `xml:",omitempty"`
	StringToSign     string `xml:",omitempty"`
	CanonicalRequest string `xml:",omitempty"`
	RequestID        string `xml:"RequestId"`
}

// convertError returns the error that the client sees. isExpected is false if err has no S3 code of its own.
func (r *request) convertError(err error) (converted *object.Error, isExpected bool) {
	converted, isExpected = r.classifyError(err)
	if r.isTimeAmbiguous.Load() && (converted.HTTPStatus == http.StatusForbidden || converted.Is(errExpiredToken)) {
		// A signature, a form or a key may have expired only by the wrong clock.
		converted = object.ErrExpiryUnknown
	}
	return r.convertRefusalOfRetry(converted), isExpected
}

func (r *request) classifyError(err error) (converted *object.Error, isExpected bool) {
	if coded, isCoded := errors.AsType[*object.Error](err); isCoded {
		// SDKs retry by error code, and they do not know the codes of the shards' refusals.
		if coded.IsRetryable() && !coded.Is(object.ErrSlowDown) && !coded.Is(errClientDisconnected) {
			return object.ErrServiceUnavailable.WithMessage("%s", coded.Message), true
		}
		return coded, true
	}
	_, isMismatch := errors.AsType[*sigv4.MismatchError](err)
	switch {
	case isMismatch:
		converted = errSignatureMismatch
	case errors.Is(err, sigv4.ErrTimeSkewed):
		converted = errTimeSkewed
	case errors.Is(err, sigv4.ErrMalformed) && r.getHeader("Authorization") == "":
		converted = errAuthorizationQuery
	case errors.Is(err, sigv4.ErrMalformed):
		converted = errAuthorizationHeader
	case errors.Is(err, sigv4.ErrExpired), errors.Is(err, sigv4.ErrInvalidDate), errors.Is(err, sigv4.ErrUnsignedHeader):
		converted = object.ErrAccessDenied
	case r.ctx.Err() != nil:
		return errClientDisconnected, true
	default:
		return object.ErrServiceUnavailable, false
	}
	return converted.WithMessage("%s", err), true
}

// writeError sends converted, with the details that its cause provides.
func (r *request) writeError(converted *object.Error, cause error) {
	document := errorDocument{
		Code: converted.Code, Message: converted.Message, BucketName: r.bucketName, Key: r.getXMLKey(), RequestID: r.id,
	}
	if mismatch, isMismatch := errors.AsType[*sigv4.MismatchError](cause); isMismatch {
		document.StringToSign = mismatch.StringToSign
		// A script could otherwise read the host's HttpOnly cookies, such as the console's, by naming them as a signed header.
		if r.http.Header["Cookie"] == nil {
			document.CanonicalRequest = mismatch.CanonicalRequest
		}
	}
	if errors.Is(cause, sigv4.ErrTimeSkewed) || errors.Is(cause, sigv4.ErrExpired) {
		document.ServerTime = r.startTime.UTC().Format(time.RFC3339)
	}
	// The CRT client starts a download with a range, and recognizes an empty object by this size.
	if size, isUnsatisfied := strings.CutPrefix(getFirstValue(r.responseHeader, "Content-Range"), unsatisfiedRangePrefix); isUnsatisfied {
		document.RangeRequested, document.ActualObjectSize = r.getHeader("Range"), size
	}
	if converted.IsRetryable() {
		r.setHeader("Retry-After", "1")
	}
	if !r.body.discardRemainder() {
		r.setHeader("Connection", "close")
	}
	// A client that cannot receive the error needs no other handling.
	if r.isSTS() {
		_ = r.writeSTSError(converted)
		return
	}
	_ = r.writeDocument(converted.HTTPStatus, newRootElement("", "Error"), document)
}
