// Package object defines object metadata, S3 errors, and the commands and queries of a shard.
package object

import (
	"fmt"
	"net/http"
)

// Error is an error with an S3 error code. It is encodable and immutable, and errors.Is compares codes.
type Error struct {
	Code       string `cbor:"1,keyasint,omitempty"`
	HTTPStatus int    `cbor:"2,keyasint,omitempty"`
	Message    string `cbor:"3,keyasint,omitempty"`
}

// Errors that clients see.
var (
	ErrAccessDenied       = &Error{"AccessDenied", http.StatusForbidden, "Access denied."}
	ErrBadDigest          = &Error{"BadDigest", http.StatusBadRequest, "The digest does not match the data."}
	ErrBucketNotEmpty     = &Error{"BucketNotEmpty", http.StatusConflict, "The bucket is not empty."}
	ErrEntityTooLarge     = &Error{"EntityTooLarge", http.StatusBadRequest, "The upload exceeds the maximum size."}
	ErrEntityTooSmall     = &Error{"EntityTooSmall", http.StatusBadRequest, "A part other than the last is smaller than 5 MiB."}
	ErrInternal           = &Error{"InternalError", http.StatusInternalServerError, "Internal error."}
	ErrInvalidArgument    = &Error{"InvalidArgument", http.StatusBadRequest, "An argument is invalid."}
	ErrInvalidPart        = &Error{"InvalidPart", http.StatusBadRequest, "A part does not exist or does not match."}
	ErrInvalidPartOrder   = &Error{"InvalidPartOrder", http.StatusBadRequest, "The parts are not in ascending order."}
	ErrInvalidRange       = &Error{"InvalidRange", http.StatusRequestedRangeNotSatisfiable, "The range is not satisfiable."}
	ErrInvalidRequest     = &Error{"InvalidRequest", http.StatusBadRequest, "The request is invalid."}
	ErrMethodNotAllowed   = &Error{"MethodNotAllowed", http.StatusMethodNotAllowed, "The method is not allowed on this resource."}
	ErrNoSuchBucket       = &Error{"NoSuchBucket", http.StatusNotFound, "The bucket does not exist."}
	ErrNoSuchKey          = &Error{"NoSuchKey", http.StatusNotFound, "The key does not exist."}
	ErrNoSuchUpload       = &Error{"NoSuchUpload", http.StatusNotFound, "The multipart upload does not exist."}
	ErrNoSuchVersion      = &Error{"NoSuchVersion", http.StatusNotFound, "The version does not exist."}
	ErrPreconditionFailed = &Error{"PreconditionFailed", http.StatusPreconditionFailed, "A precondition does not hold."}
	ErrServiceUnavailable = &Error{"ServiceUnavailable", http.StatusServiceUnavailable, "The service is unavailable. Retry the request."}
	ErrSlowDown           = &Error{"SlowDown", http.StatusServiceUnavailable, "Reduce the request rate."}
)

// Refusals that a shard addresses to the gateway. The command had no effect and its result is not remembered,
// so the gateway may correct the command and propose it again under the same request ID.
var (
	// ErrChunkEpoch requires storing the chunks again under new IDs of an open epoch.
	ErrChunkEpoch = newRefusal("ChunkEpochNotOpen", "A chunk ID is not from an open epoch.")
	// ErrChunkReferenced requires storing the chunks again under new IDs.
	ErrChunkReferenced = newRefusal("ChunkAlreadyReferenced", "A chunk ID is already referenced.")
	// ErrNoReceiptQuorum requires receipts from the current voters.
	ErrNoReceiptQuorum = newRefusal("NoReceiptQuorum", "A chunk has no receipts from a quorum of the voters.")
	// ErrRequestEpoch means that Command.Epoch is not open, so the outcome of earlier proposals of the request is
	// unknown. Only a request with no such proposal may be repeated with another epoch.
	ErrRequestEpoch = newRefusal("RequestEpochNotOpen", "The request is not from an open epoch.")
	// ErrBucketSealed means that the bucket is deleted or a deletion is in progress. A fresh map tells which.
	ErrBucketSealed = newRefusal("BucketSealed", "The bucket is being deleted.")
	// ErrStaleBucket means that a SyncBucket has delivered a later revision of the bucket than the request carries.
	ErrStaleBucket = newRefusal("StaleBucketRevision", "The settings of the bucket changed during the request.")
	// ErrNoSuchAttempt means that the pending attempt was aborted, expired or committed.
	ErrNoSuchAttempt = newRefusal("NoSuchAttempt", "The upload attempt no longer exists.")
	// ErrVersionChanged means that the version named by ReplaceMetadata is no longer current,
	// or that a newer version or a change of versioning has superseded Put.ReservedID.
	ErrVersionChanged = newRefusal("VersionChanged", "The object changed during the request.")
	// ErrCopyRequired means that ReplaceMetadata would have to keep the old version, so the data must be copied.
	ErrCopyRequired = newRefusal("CopyRequired", "The new version needs its own chunks.")
	// ErrContentCollected means that the retention of a pinned version has ended.
	ErrContentCollected = newRefusal("ContentCollected", "The version was replaced and its data is collected.")
	// ErrStaleCommand means that a newer bucket revision or deletion attempt supersedes the command.
	ErrStaleCommand = newRefusal("StaleCommand", "A newer bucket revision supersedes the command.")
)

func newRefusal(code, message string) *Error {
	return &Error{code, http.StatusServiceUnavailable, message}
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Is reports whether target is an *Error with the same code.
func (e *Error) Is(target error) bool {
	other, isError := target.(*Error)
	return isError && e != nil && other != nil && e.Code == other.Code
}

// IsRetryable reports whether the same request may succeed later.
func (e *Error) IsRetryable() bool { return e.HTTPStatus == http.StatusServiceUnavailable }

// WithMessage returns a copy of e with a formatted message.
func (e *Error) WithMessage(format string, values ...any) *Error {
	return &Error{e.Code, e.HTTPStatus, fmt.Sprintf(format, values...)}
}

// AsError converts e to the error interface, so that a nil *Error becomes a nil error.
func (e *Error) AsError() error {
	if e == nil {
		return nil
	}
	return e
}
